"""Divides a task's rows among the hive directories of PARTITION_BY."""

from collections.abc import Iterator

import pyarrow as pa
import pyarrow.compute as pc

from partita.execution.arrow.batches import group_batches, group_by_first_column, zip_batches
from partita.execution.arrow.cursor import Cursor
from partita.execution.arrow.row_sizes import compute_row_sizes
from partita.execution.arrow.string_views import compact_views, is_view_type
from partita.execution.context import TaskContext
from partita.execution.external_sort import sort_batches
from partita.execution.ledger import check_equal
from partita.ir.quoting import quote_identifier, quote_string
from partita.model import thresholds
from partita.model.errors import OutputValueError
from partita.model.plan import Column

_RELATION = "__partita_partition_values"
_NULL_VALUE = "__HIVE_DEFAULT_PARTITION__"
_MAX_NAME_BYTES = 255
_CHECKED_BATCH_COUNT = 64


def divide_rows(
    batches: Iterator[pa.RecordBatch], columns: tuple[Column, ...], cursor: Cursor, context: TaskContext
) -> Iterator[tuple[str, Iterator[pa.RecordBatch]]]:
    """Yields each directory once, with its rows in their original order. Sorting needs only one open file."""
    keyed_batches = _add_directories(batches, columns, cursor, context.budget.batch_bytes)
    for directory, pieces in group_by_first_column(map(_join_buffers, sort_batches(keyed_batches, context))):
        if len(name := max(directory.split("/"), key=len)) > _MAX_NAME_BYTES:
            raise OutputValueError(f"the PARTITION_BY directory {name[:60]}... exceeds {_MAX_NAME_BYTES} bytes")
        yield directory, pieces


class DirectoryCheck:
    """Computes the directory of each written row again. One query covers many small files."""

    def __init__(self, columns: tuple[Column, ...], cursor: Cursor) -> None:
        self._columns = columns
        self._cursor = cursor
        self._batches: list[pa.RecordBatch] = []
        self._directories: list[pa.Array] = []

    def add_rows(self, batches: list[pa.RecordBatch], directory: str) -> None:
        for batch in batches if self._columns else ():
            self._batches.append(batch.select([column.name for column in self._columns]))
            self._directories.append(pa.repeat(pa.scalar(directory, pa.string()), len(batch)))
        if len(self._batches) >= _CHECKED_BATCH_COUNT:
            self.check_rows()

    def check_rows(self) -> None:
        if self._batches:
            self._cursor.define_stream_view(_RELATION, self._columns, self._batches.copy)
            actual = self._cursor.read_table(f"SELECT {_format_directory(self._columns)} FROM {_RELATION}")[0]
            wrong = actual.filter(pc.not_equal(actual, pa.chunked_array(self._directories)))
            check_equal("the PARTITION_BY values of rows in other directories are", wrong[:1].to_pylist(), [])
            self._batches, self._directories = [], []


def _join_buffers(batch: pa.RecordBatch) -> pa.RecordBatch:
    """Every slice of string views lists all buffers, so the text is copied if many directories share many buffers."""
    buffer_count = sum(len(array.buffers()) for array in batch.columns if is_view_type(array.type))
    listing_bytes = len(pc.unique(batch.column(0))) * buffer_count * thresholds.VIEW_BUFFER_COST_BYTES
    return compact_views(batch) if listing_bytes > compute_row_sizes(batch).sum() else batch


def _format_directory(columns: tuple[Column, ...]) -> str:
    return " || '/' || ".join(map(_format_directory_name, columns))


def _add_directories(
    batches: Iterator[pa.RecordBatch], columns: tuple[Column, ...], cursor: Cursor, group_bytes: int
) -> Iterator[pa.RecordBatch]:
    directory = _format_directory(columns)
    for group in group_batches(batches, group_bytes):
        cursor.define_stream_view(_RELATION, columns, group.copy)
        directories = cursor.read_table(f"SELECT {directory} AS __partita_directory FROM {_RELATION}")
        for batch in zip_batches(group, iter(directories.to_batches())):
            yield batch.select([batch.num_columns - 1, *range(batch.num_columns - 1)])


def _format_directory_name(column: Column) -> str:
    """Returns the SQL for the name that DuckDB's COPY gives the directory."""
    value = f"url_encode(CAST({quote_identifier(column.name)} AS VARCHAR))"
    escaped = f"CASE WHEN upper({value}) = '{_NULL_VALUE}' THEN '%5F' || substr({value}, 2) ELSE {value} END"
    return f"url_encode({quote_string(column.name)}) || '=' || coalesce({escaped}, '{_NULL_VALUE}')"
