"""Refuses a dataset whose relative paths would name other files than they did when it was defined."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress

import duckdb

from partita.api.catalog import Catalog
from partita.api.definition import Definition, get_working_directory
from partita.duckdb_adapter.script import Script, parse_setup_statements
from partita.model.errors import PlanningError, UsageError
from partita.model.plan import InputFile, ParquetOptions, Source
from partita.model.settings import JobSettings
from partita.planner.planner import open_logical_plan
from partita.sources.listing import is_relative_path
from partita.sources.resolve import resolve_source


def check_working_directory(outputs: Iterable[Definition], catalog: Catalog) -> None:
    # list_dependencies would merge equal queries of different directories.
    definitions, directory = list(outputs), get_working_directory()
    for definition in definitions:
        definitions += [item for item in definition.inputs if item not in definitions]
        if definition.working_directory != directory and (paths := _list_relative_paths(definition, catalog)):
            raise UsageError(
                f"a dataset with the relative path {paths[0]} was defined in the working directory "
                f"{definition.working_directory}, which has changed to {directory}. Use an absolute path."
            )


def _list_relative_paths(definition: Definition, catalog: Catalog) -> list[str]:
    """Includes the paths of the session's views and macros, but not those of definition.inputs."""
    relative_paths: list[str] = []

    def resolve_and_record(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        relative_paths.extend(filter(is_relative_path, paths))
        return resolve_source(connection, function_name, paths, options)

    text = ";\n".join([*catalog.statements, *(item.format_empty_view() for item in definition.inputs)])
    functions = catalog.capture_functions(f"{text};\n{definition.query}")
    script = Script(parse_setup_statements(text), definition.query, "", ParquetOptions(), functions)
    # The job's own planning reports any error that remains in its whole query.
    with suppress(PlanningError), open_logical_plan(script, JobSettings(), resolve_and_record):
        pass
    return relative_paths
