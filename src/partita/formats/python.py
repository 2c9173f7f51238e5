"""Files that a user's Python generator parses. Tasks stream its rows (execution/scan/generated_rows.py)."""

from collections.abc import Mapping, Sequence
from typing import NoReturn

import duckdb

from partita.formats.file_format import FileFormat
from partita.formats.schema import ResolvedSchema
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Column, Source


class PythonFormat(FileFormat):
    name = "python"

    def resolve_schema(
        self, connection: duckdb.DuckDBPyConnection, paths: Sequence[str], options: Mapping[str, str]
    ) -> ResolvedSchema:
        """The option generator is the name of a PythonFunction, and columns a struct of type names."""
        if options.keys() != {"generator", "columns"}:
            raise PlanningError("read_files needs a Python generator: call Session.read_files")
        ((types,),) = connection.execute(f"SELECT {options['columns']}").fetchall()
        return ResolvedSchema(tuple(map(Column, types, types.values())), dict(options), (), {})

    def create_checker(self, connection: duckdb.DuckDBPyConnection, source: Source) -> NoReturn:
        """Only the client asks for one. In a job, a bad file is found by the scan."""
        raise UnsupportedQueryError(
            "read_files in SET VARIABLE",
            "only a job's tasks run its generator",
            "write the value as a subquery of the main query",
        )
