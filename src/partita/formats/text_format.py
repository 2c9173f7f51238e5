"""What CSV and JSON share: a file may be compressed, has no row groups, and is read by one task."""

from collections.abc import Mapping, Sequence
from itertools import groupby

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.reader_options import evaluate_option
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list, get_filename_column
from partita.formats.file_format import FILE_NUMBER, ROW_NUMBER, FileFormat
from partita.formats.schema import is_union_call
from partita.formats.text_streams import get_codec_options
from partita.ir.quoting import quote_identifier, quote_string, quote_string_list
from partita.model.plan import Source
from partita.model.task import FileSplit

_FILENAME_COLUMN = "__partita_filename"


class TextFormat(FileFormat):
    def format_call(self, source: Source, paths: Sequence[str], *, numbers_files: bool = False) -> str:
        """numbers_files adds FILE_NUMBER, and requires one list of group_splits."""
        runs = [list(run) for _, run in groupby(paths, lambda path: get_codec_options(path, source.options))]
        if len(runs) > 1:
            return f"({' UNION ALL '.join(f'FROM {self.format_call(source, run)}' for run in runs)})"
        source = replace(source, options=source.options | get_codec_options(paths[0], source.options))
        if not numbers_files:
            return self._format_reader(source.options, paths)
        options = {"filename": quote_string(_FILENAME_COLUMN), **source.options}
        filename = quote_identifier(get_filename_column(source) if "filename" in source.options else _FILENAME_COLUMN)
        columns = [quote_identifier(column.name) for column in source.columns]
        columns.append(f"list_position({quote_string_list(paths)}, {filename}) AS {FILE_NUMBER}")
        return f"(SELECT {', '.join(columns)} FROM {self._format_reader(options, paths)})"

    def _format_reader(self, options: Mapping[str, str], paths: Sequence[str]) -> str:
        return format_function_call(self.name, format_path_list(paths), options)

    def format_scan(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> str:
        if not numbers_rows or len(splits) == 1:
            return super().format_scan(source, splits, numbers_rows=numbers_rows)
        return _number_rows(self.format_call(source, [split.file.path for split in splits], numbers_files=True))

    def group_splits(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> list[list[FileSplit]]:
        has_repeated_path = len({split.file.path for split in splits}) < len(splits)
        groups = super().group_splits(source, splits, numbers_rows=numbers_rows and has_repeated_path)
        return [
            list(run)
            for group in groups
            for _, run in groupby(group, lambda split: get_codec_options(split.file.path, source.options))
        ]


def count_sampled_files(
    connection: duckdb.DuckDBPyConnection,
    options: Mapping[str, str],
    option_name: str,
    default_count: int,
    file_count: int,
) -> int:
    """Returns the number of leading files that determine the schema. option_name is the option that limits it."""
    limit = evaluate_option(connection, options, option_name, "BIGINT") or default_count
    return file_count if is_union_call(connection, options) or limit < 0 else min(limit, file_count)


def _number_rows(rows_sql: str) -> str:
    """A window with PARTITION BY would hold all rows, whereas these stream. A running max takes 3 times as long."""
    is_first_row = f"{FILE_NUMBER} IS DISTINCT FROM lag({FILE_NUMBER}) OVER ()"
    first_row_number = f"CASE WHEN {is_first_row} THEN row_number() OVER () END"
    rows_sql = f"(SELECT *, {first_row_number} AS {ROW_NUMBER} FROM {rows_sql})"
    row_number = f"row_number() OVER () - last_value({ROW_NUMBER} IGNORE NULLS) OVER (ROWS UNBOUNDED PRECEDING)"
    return f"(SELECT * REPLACE ({row_number} AS {ROW_NUMBER}) FROM {rows_sql})"
