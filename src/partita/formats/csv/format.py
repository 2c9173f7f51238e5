"""Reads CSV files."""

from collections.abc import Collection, Iterable, Mapping, Sequence

import duckdb
from msgspec.structs import replace

from partita.formats.csv.checker import CsvChecker
from partita.formats.csv.detection import find_unproven_header
from partita.formats.csv.dialect import parse_dialect_options
from partita.formats.csv.options import StatedOptions
from partita.formats.csv.pieces import PieceFileSystem, format_piece_call, format_version_option
from partita.formats.csv.resolution import resolve_csv_schema
from partita.formats.schema import ResolvedSchema
from partita.formats.text_format import TextFormat
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.plan import Source
from partita.model.task import FileSplit

_INTERNAL_OPTIONS = ("has_doubled_quotes", "header_names", "match_by", "missing_value", "types", "union_names")
"""DuckDB lacks them, or rejects types beside columns."""


class CsvFormat(TextFormat):
    name = "csv"

    def resolve_schema(
        self, connection: duckdb.DuckDBPyConnection, paths: Sequence[str], options: Mapping[str, str]
    ) -> ResolvedSchema:
        PieceFileSystem.register_once(connection)
        return resolve_csv_schema(StatedOptions(connection, options), paths)

    def create_checker(self, connection: duckdb.DuckDBPyConnection, source: Source) -> CsvChecker:
        return CsvChecker(connection, source)

    def check_column_names(
        self, connection: duckdb.DuckDBPyConnection, source: Source, paths: Iterable[str], script_names: Collection[str]
    ) -> None:
        """Refuses a first line of words that nothing proves to be a header."""
        dialect = parse_dialect_options(source.options)
        columns = source.columns[: len(dialect.header_names)]
        names = {fold_case(column.name) for column in columns}
        is_text = all(column.type == "VARCHAR" for column in columns)
        if not (source.call and dialect.header and is_text and names.isdisjoint(script_names)):
            return
        stated = StatedOptions(connection, source.call.options)
        if stated.header is not None or stated.names or not (header := find_unproven_header(paths, dialect)):
            return
        path, line = header
        raise PlanningError(
            f"input file {path} is unusable: {line} may be a row or a header, and the script names no such column. "
            "Pass header = false or header = true, or name the column."
        )

    def select_duckdb_options(self, source: Source) -> Mapping[str, str]:
        return {name: text for name, text in source.options.items() if name not in _INTERNAL_OPTIONS}

    def format_scan(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> str:
        options = source.options | format_version_option({split.file.path: split.file.version for split in splits})
        return super().format_scan(replace(source, options=options), splits, numbers_rows=numbers_rows)

    def _format_reader(self, options: Mapping[str, str], paths: Sequence[str]) -> str:
        return format_piece_call(options, paths)
