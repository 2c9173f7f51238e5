"""What Partita needs to know about a file format: its schema, its checks and its scan."""

from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import ClassVar

import duckdb

from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.formats.file_checker import FileChecker
from partita.formats.schema import ResolvedSchema
from partita.model.plan import Source
from partita.model.task import FileSplit

FILE_NUMBER = "__partita_file_number"
"""Within one reader call, counted from 1."""
ROW_NUMBER = "__partita_row_number"
"""Within its file, counted from 0."""


class FileFormat(ABC):
    """A stateless description of one format. What planning decides is stored in the Source."""

    name: ClassVar[str]
    """The value of Source.format."""

    @abstractmethod
    def resolve_schema(
        self, connection: duckdb.DuckDBPyConnection, paths: Sequence[str], options: Mapping[str, str]
    ) -> ResolvedSchema:
        """paths are the whole listing as the script spells it. The returned options are for absolute paths."""

    @abstractmethod
    def create_checker(self, connection: duckdb.DuckDBPyConnection, source: Source) -> FileChecker: ...

    def check_column_names(
        self, connection: duckdb.DuckDBPyConnection, source: Source, paths: Iterable[str], script_names: Collection[str]
    ) -> None:
        """Raises PlanningError if the detected column names may be data.

        script_names are the script's column references, in lower case.
        """
        return None

    def select_duckdb_options(self, source: Source) -> Mapping[str, str]:
        """Returns the pinned options that DuckDB's own reader accepts."""
        return source.options

    def format_call(self, source: Source, paths: Sequence[str]) -> str:
        """Returns a FROM item over whole files. source.column_expressions still have to be applied to it."""
        return format_function_call(self.name, format_path_list(paths), source.options)

    def format_scan(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> str:
        """Returns a FROM item over the whole files of splits, with FILE_NUMBER and ROW_NUMBER if numbers_rows.

        splits is one of the lists of group_splits.
        """
        rows_sql = self.format_call(source, [split.file.path for split in splits])
        if not numbers_rows:
            return rows_sql
        # The connection has one thread, so the window counts the rows of the one file in their order.
        return f"(SELECT *, 1 AS {FILE_NUMBER}, row_number() OVER () - 1 AS {ROW_NUMBER} FROM {rows_sql})"

    def group_splits(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> list[list[FileSplit]]:
        """Divides consecutive splits of whole files into the lists that one format_scan can read."""
        return [[split] for split in splits] if numbers_rows else [list(splits)]
