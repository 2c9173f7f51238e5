"""Runs the generator of Session.read_files over one file, and converts what it yields to Arrow batches."""

import sys
import traceback
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any, BinaryIO

import duckdb
import pyarrow as pa

from partita.model.errors import BadFileError
from partita.model.functions import PythonFunction
from partita.udf.calls import FunctionCaller, ResultTypeError, can_depend_on_row, check_result, is_adapter_frame
from partita.udf.registration import build_column_converters, convert_table, load_function

_MAX_BATCH_ROW_COUNT = 2048
_MAX_MESSAGE_LENGTH = 300
_END = object()
_BATCH_TYPES = (pa.RecordBatch, pa.Table)
_SEQUENCE_TYPES = (tuple, list)


class FileGenerator:
    def __init__(self, function: PythonFunction, job_directory: Path | None = None) -> None:
        (self._generator, self.schema), file_paths = load_function(function, job_directory)
        self._names = dict.fromkeys(self.schema.names).keys()
        self._converters = build_column_converters(duckdb.sqltype(function.return_type))
        self._caller = FunctionCaller(function, lambda step, *arguments: step(*arguments), file_paths)

    def read_batches(self, file: BinaryIO, first_position: int, batch_bytes: int) -> Iterator[pa.RecordBatch]:
        """Raises BadFileError for an exception that the content of file may have caused, and else FunctionError."""
        position = first_position
        rows: list[tuple[Any, ...]] = []
        # _estimate_size misses the buffers of some objects, so the converted batches limit the row count too.
        size_bytes, max_row_count = 0, 1
        try:
            items = self._caller.call_implementation([self._generator, file], position, position)
            items = check_result(iter, items)
            while True:
                item = self._caller.call_implementation([next, items, _END], position + len(rows), position + len(rows))
                if is_row := item is not _END and not isinstance(item, _BATCH_TYPES):
                    rows.append(self._convert_row(item))
                    size_bytes += _estimate_size(rows[-1])
                    if size_bytes < batch_bytes and len(rows) < max_row_count:
                        continue
                values = [dict(zip(self._names, map(list, zip(*rows, strict=True)), strict=True))] if rows else []
                for value in values if is_row or item is _END else [*values, item]:
                    table = check_result(self._convert_table, value)
                    position += len(table)
                    fitting_count = batch_bytes * len(table) // max(table.nbytes, 1)
                    max_row_count = max(min(fitting_count, 4 * len(table), _MAX_BATCH_ROW_COUNT), 1)
                    yield from table.to_batches()
                if item is _END:
                    return
                rows, size_bytes = [], 0
        except (Exception, SystemExit) as cause:
            if isinstance(cause, Exception) and can_depend_on_row(cause):
                raise BadFileError({file.name: _describe_exception(cause)}) from cause
            positions = position, position + max(len(rows) - 1, 0)
            raise self._caller.build_error(cause, positions, repr(file.name), is_fatal=True) from None

    def _convert_row(self, row: Any) -> tuple[Any, ...]:
        if type(row) is tuple and len(row) == len(self._names):
            return row
        if isinstance(row, tuple) and set(getattr(row, "_fields", ())) == self._names:
            return tuple(getattr(row, name) for name in self._names)
        if isinstance(row, Mapping) and row.keys() == self._names:
            return tuple(map(row.__getitem__, self._names))
        if isinstance(row, _SEQUENCE_TYPES) and len(row) == len(self._names):
            return tuple(row)
        raise ResultTypeError(
            f"{row!r:.200} is not a tuple, dictionary, RecordBatch or Table with the columns {list(self._names)}"
        )

    def _convert_table(self, value: Any) -> pa.Table:
        if not isinstance(value, dict):
            value.validate(full=True)  # DuckDB assumes valid UTF-8.
        return convert_table(value, self.schema, self._converters)


def _estimate_size(value: Any) -> int:
    if isinstance(value, _SEQUENCE_TYPES):
        return sum(map(_estimate_size, value))
    return sum(map(_estimate_size, value.items())) if isinstance(value, dict) else sys.getsizeof(value)


def _describe_exception(error: Exception) -> str:
    """Returns one line, with the outermost and the innermost frame."""
    frames = [frame for frame in traceback.extract_tb(error.__traceback__) if not is_adapter_frame(frame.filename)]
    locations = dict.fromkeys(f"{frame.filename}, line {frame.lineno}" for frame in frames[:1] + frames[-1:])
    message = " ".join(f"{type(error).__name__}: {error}"[:_MAX_MESSAGE_LENGTH].split())
    return f"the generator raised {message} ({'; '.join(locations)})".encode(errors="backslashreplace").decode()
