"""Streams the rows of a source whose files a user's Python generator parses."""

import io
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.ledger import check_equal
from partita.execution.pipeline import Pipeline
from partita.execution.read_errors import track_read
from partita.execution.scan.snapshot import open_version, translate_input_errors
from partita.files.interface import FileReader
from partita.files.streams import RawStream
from partita.formats.scan_sql import ROW_INDEX_BITS, describe_row_limit
from partita.model.errors import BadFileError, PermanentTaskError
from partita.model.plan import POSITION_COLUMN, ROW_GROUP_ID_COLUMN, Column, Source
from partita.model.task import FileSplit
from partita.udf.calls import call_state
from partita.udf.generators import FileGenerator

_READ_BYTES = 1 << 20
_COMPRESSED_EXTENSIONS = (".gz", ".tgz", ".zst", ".zstd", ".bz2", ".xz", ".lz4", ".br", ".zip", ".7z")
"""No such file has 0 bytes, but most decompressors take one for a stream without content."""
_ADDED_NAMES = (POSITION_COLUMN, ROW_GROUP_ID_COLUMN)


class GeneratedRows:
    """The rows of whole files, for one query."""

    def __init__(self, source: Source, splits: Sequence[FileSplit], pipeline: Pipeline) -> None:
        function = next(item for item in pipeline.plan.functions if item.name == source.generator_name)
        self._generator = FileGenerator(function, pipeline.context.job_directory)
        self._source = source
        self._splits = splits
        self._context = pipeline.context
        self._row_count: int | None = None

    def define_view(self, cursor: Cursor, name: str, column_names: Sequence[str]) -> None:
        source = self._source
        columns = (*source.columns, *(Column(added_name, "UBIGINT") for added_name in _ADDED_NAMES))
        schema = pa.schema([*self._generator.schema, *((added_name, pa.uint64()) for added_name in _ADDED_NAMES)])
        size_bytes = sum(split.file.size_bytes for split in self._splits)
        row_count = source.estimated_row_count * size_bytes // max(source.estimated_bytes, 1)
        cursor.define_arrow_view(name, columns, column_names, schema, self._read_batches, row_count)

    def count_rows(self) -> int:
        """Runs the generator only if the query has not read all rows."""
        return sum(map(len, self._read_batches())) if self._row_count is None else self._row_count

    def _read_batches(self) -> Iterator[pa.RecordBatch]:
        row_count, names = 0, [*(column.name for column in self._source.columns), *_ADDED_NAMES]
        for split in self._splits:
            position = split.first_routing_key << ROW_INDEX_BITS
            for batch in self._read_file(split, position):
                positions = np.arange(position, position := position + len(batch), dtype=np.uint64)
                if position >> ROW_INDEX_BITS > split.first_routing_key:
                    raise PermanentTaskError(split.file.path + describe_row_limit())
                row_group_ids = np.full(len(batch), split.file.version_id, np.uint64)
                row_count += len(batch)
                yield pa.record_batch([*batch.columns, positions, row_group_ids], names)
        if self._row_count is not None:
            check_equal(f"the rows of a second read of {self._source.description} are", row_count, self._row_count)
        self._row_count = row_count

    def _read_file(self, split: FileSplit, first_position: int) -> Iterator[pa.RecordBatch]:
        with open_version(split.file.path, split.file.version, self._context) as reader:
            if not reader.version.size_bytes and split.file.path.lower().endswith(_COMPRESSED_EXTENSIONS):
                raise BadFileError({split.file.path: "it is empty, which no compressed file is. Restore the file."})
            stream = _InputStream(reader, split.file.path, self._context)
            try:
                file = io.BufferedReader(stream, _READ_BYTES)
                yield from self._generator.read_batches(file, first_position, self._context.budget.batch_bytes)
            finally:
                if stream.error:  # A parser may take it for a damaged file, or for the end of the file.
                    raise stream.error


class _InputStream(RawStream):
    def __init__(self, reader: FileReader, path: str, context: TaskContext) -> None:
        super().__init__(reader, path)
        self.error: Exception | None = None
        self._context = context

    def readinto(self, buffer: Any) -> int:
        try:
            with translate_input_errors(self.name, self._context), track_read(self.name):
                byte_count = super().readinto(buffer)
        except Exception as error:
            self.error = self.error or error
            raise
        self._context.counters.progress_bytes += byte_count
        if byte_count:
            call_state.record.count_read()
        return byte_count
