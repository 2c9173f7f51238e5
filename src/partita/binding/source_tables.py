"""Resolves the files that a script reads, keeps an empty table for each reader, and evaluates variables over files."""

import re
from collections.abc import Callable, Collection, Mapping, Sequence
from contextlib import nullcontext
from functools import partial

import duckdb

from partita.binding.definitions import (
    list_column_references,
    list_names,
)
from partita.binding.variable_inputs import check_unchanged, check_variable_input
from partita.binding.variable_readers import create_reader_view, inline_csv_readers, is_excluded_file
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.field_usage import add_field_usage, check_refused_fields
from partita.duckdb_adapter.reader_calls import ReaderCall
from partita.duckdb_adapter.reader_options import infer_reader_name
from partita.duckdb_adapter.readers import SOURCE_TABLE_PREFIX
from partita.duckdb_adapter.script import Script, SetupStatement
from partita.duckdb_adapter.tokens import TABLE_KEYWORDS
from partita.duckdb_adapter.variable_settings import ignore_float_bounds
from partita.formats.registry import get_format
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.functions import PythonFunction
from partita.model.plan import InputFile, Source
from partita.model.table import HIDDEN_COLUMN_PREFIX
from partita.udf.arguments import (
    list_shadowing_macros,
)

SourceResolver = Callable[
    [duckdb.DuckDBPyConnection, str, Sequence[str], Mapping[str, str]], tuple[Source, tuple[InputFile, ...]]
]
"""Has the signature of resolve_source."""

_MISSING_SOURCE_ERROR = re.compile(rf'{SOURCE_TABLE_PREFIX}\d+"? does not exist')


class SourceTables:
    def __init__(self, binder: Binder, resolve: SourceResolver) -> None:
        self._resolve = resolve
        self._binder = binder
        self._table_names: dict[ReaderCall, str] = {}
        self.sources: list[Source] = []
        self.listings: list[tuple[InputFile, ...]] = []
        self.variable_files: list[InputFile] = []
        self.warnings: list[str] = []
        self._path_function_files: list[InputFile] = []

    def record_paths(self, call: ReaderCall) -> Sequence[str]:
        """call is one of PATH_FUNCTION_NAMES. Returns Source.expanded_paths."""
        if not call.paths:
            return ()
        function_name = str(call.function_name)
        source, listing = self._resolve(self._binder.connection, function_name, call.paths, dict(call.options))
        self._path_function_files += (file for file in listing if file.planned_version and function_name != "glob")
        self.variable_files += listing
        return source.expanded_paths or ()

    def create_table(self, call: ReaderCall) -> str:
        if call not in self._table_names:
            name = f"{SOURCE_TABLE_PREFIX}{len(self.sources)}"
            source, listing = create_source_table(self._binder, self._resolve, call, name)
            self._table_names[call] = name
            self.sources.append(source)
            self.listings.append(listing)
        return self._table_names[call]

    def check_variable_inputs(self, query: str, script: Script) -> None:
        """query is that of a variable, over the empty tables."""
        names = list_names(query)
        sources = add_field_usage(
            self.sources, SOURCE_TABLE_PREFIX, [query], script, self._binder, has_text_result=True
        )
        for index, source in enumerate(sources):
            if (name := f"{SOURCE_TABLE_PREFIX}{index}") in names:
                check_refused_fields(source)
                self.warnings += check_column_names(self._binder.connection, source, self.listings[index], [query], ())
                paths = [file.path for file in self.listings[index]]
                is_excluded = partial(is_excluded_file, self._binder, query, name, source, paths)
                check_variable_input(self._binder.connection, source, paths, is_excluded)

    def set_variable(self, statement: SetupStatement, functions: Sequence[PythonFunction], query: str = "") -> None:
        """Runs statement without the empty tables, so that it fails instead of reading one.

        query is its value over those tables. It reads their listings, since DuckDB's own could have other files.
        """
        names, sql = list_names(query), statement.sql
        self._binder.run_statement("BEGIN" + "".join(f"; DROP TABLE {name}" for name in self._table_names.values()))
        try:
            for macro in list_shadowing_macros(self._binder.connection, functions):
                self._binder.run_statement(macro)
            for name, source, listing in zip(self._table_names.values(), self.sources, self.listings, strict=True):
                if name in names:
                    self.variable_files += listing
                    create_reader_view(self._binder, name, source, [file.path for file in listing])
            if query not in ("", f"SELECT {statement.body}"):
                value = inline_csv_readers(query, self.sources, self.listings)
                sql = f"SET VARIABLE {quote_identifier(statement.name)} = ({value}\n)"
            with ignore_float_bounds(self._binder.connection) if is_file_variable(statement) else nullcontext():
                self._binder.run_statement(sql)
        except PlanningError as error:
            if _MISSING_SOURCE_ERROR.search(str(error)):
                raise refuse_reading_variable() from error
            if isinstance(error.__cause__, duckdb.OutOfMemoryException):
                raise UnsupportedQueryError(
                    f"The query of SET VARIABLE {statement.name}",
                    "it exceeds the memory of the client, which does not spill",
                    "write the value as a subquery of the main query",
                ) from error
            raise
        self._binder.run_statement("ROLLBACK")  # It restores the tables, drops the macros and keeps the variable.
        check_unchanged(self._binder.connection, self._path_function_files, lambda _: False)
        self._path_function_files.clear()
        for name, source, listing in zip(self._table_names.values(), self.sources, self.listings, strict=True):
            if name in names:
                is_excluded = partial(is_excluded_file, self._binder, query, name, source, [f.path for f in listing])
                check_unchanged(self._binder.connection, listing, is_excluded)


def check_column_names(
    connection: duckdb.DuckDBPyConnection,
    source: Source,
    listing: Sequence[InputFile],
    texts: Sequence[str],
    output_names: Collection[str],
) -> list[str]:
    """Returns warnings."""
    if not (listing and source.is_text):
        return []
    names = {name for text in texts for name in list_column_references(text)}
    paths = (file.path for file in listing)
    return get_format(source.format).check_column_names(connection, source, paths, names, output_names)


def create_source_table(
    binder: Binder, resolve: SourceResolver, call: ReaderCall, name: str
) -> tuple[Source, tuple[InputFile, ...]]:
    function_name = call.function_name or infer_reader_name(call.paths[0])
    if function_name is None:
        raise PlanningError(
            f"{call.paths[0]} is neither a view nor the path of a Parquet, CSV or JSON file. "
            "For a directory, add /*.parquet; for another extension, call the reader, such as read_csv."
        )
    source, listing = resolve(binder.connection, function_name, call.paths, dict(call.options))
    if any(column.name.lower().startswith(HIDDEN_COLUMN_PREFIX) for column in source.columns):
        raise PlanningError(
            f"{source.description} has a column named like one of Partita's own, __partita_*: rename it"
        )
    columns = ", ".join(f"{quote_identifier(column.name)} {column.type}" for column in source.columns)
    binder.run_statement(f"CREATE OR REPLACE TABLE {name} ({columns})")
    return source, listing


def refuse_reading_variable() -> UnsupportedQueryError:
    return UnsupportedQueryError(
        "SET VARIABLE from a view or a macro that reads files",
        "the job has not run when the variable is set",
        "write the value as a subquery of the main query",
    )


def is_file_variable(statement: SetupStatement) -> bool:
    return statement.kind == "variable" and not TABLE_KEYWORDS.isdisjoint(list_names(statement.body))
