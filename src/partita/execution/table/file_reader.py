"""Reads the files of a table's previous version."""

import itertools
import math
import os
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import xxhash
from pyroaring import BitMap64

from partita.execution.arrow.fingerprint import attach_digests, digest_rows, hash_summaries
from partita.execution.direct_io import PageFiller
from partita.execution.failures import classify_error
from partita.execution.parquet.footer import MAGIC, ParquetFooter, fetch_footer
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.file_check import StoredRows
from partita.files.parallel import run_parallel
from partita.files.posix.direct_io import fill_pages
from partita.files.stores import select_store
from partita.files.streams import open_stream
from partita.formats.scan_sql import ROW_INDEX_BITS
from partita.ir.quoting import quote_identifier
from partita.model.errors import InputFileError, IntegrityError, PermanentTaskError, StorageUnavailableError
from partita.model.paths import is_object_url
from partita.model.plan import POSITION_COLUMN, Column
from partita.model.table import KEY_HASH_COLUMN, ORIGIN_ROW_GROUP_COLUMN, DeletionVector, TableFile
from partita.model.task import FileSnapshot, FileSplit, RowGroups
from partita.storage.delta import deletion_vectors
from partita.storage.delta.file_suffix import parse_file_suffix
from partita.storage.delta.log import resolve_log_path
from partita.storage.trees import open_tree

_BATCH_BYTES = 3 << 20
_PREFETCHED_ROW_GROUP_COUNT = 16
_BUFFERED_VALUE_BYTES = 16
_MAX_OPEN_FILE_COUNT = 32
_PLACEHOLDER_BATCH_ROW_COUNT = 1 << 16
_MISMATCH = "its size or row count differs from the log"
_Converter = Callable[[pa.RecordBatch, int], pa.RecordBatch]
"""Takes a batch as PyArrow returns it, and the index of its first row. It must digest the rows."""


class TableFileReader:
    def __init__(self, table_path: str, pipeline: Pipeline) -> None:
        self._storage = open_tree(table_path)
        self._pipeline = pipeline
        self._batch_indexes = itertools.count()

    def read_deleted_rows(self, files: Sequence[TableFile]) -> list[BitMap64 | None]:
        """Returns None for a damaged vector. Opens each intact file of deletion vectors once."""

        def read_group(group: dict[DeletionVector, TableFile]) -> Sequence[BitMap64 | None]:
            with self.translate_errors(next(iter(group.values()))), suppress(ValueError):
                return deletion_vectors.read_vector_file(self._storage, self._storage.directory, list(group))
            return [read_group(dict([item]))[0] for item in group.items()] if len(group) > 1 else [None]

        groups: defaultdict[str, dict[DeletionVector, TableFile]] = defaultdict(dict)
        for file in files:
            if vector := file.deletion_vector:
                groups[vector.path_or_inline_dv][vector] = file
        self._pipeline.context.counters.files_opened += len(groups)
        results = run_parallel(read_group, list(groups.values()), lambda _: self._storage.directory)
        bitmaps = dict(zip(itertools.chain(*groups.values()), itertools.chain(*results), strict=True))
        return [bitmaps[file.deletion_vector] if file.deletion_vector else BitMap64() for file in files]

    def has_valid_checksum(self, file: TableFile) -> bool:
        """Reads the whole file."""
        checksum, path = xxhash.xxh3_64(), resolve_log_path(self._storage.directory, file.log_path)
        with self.translate_errors(file), open_stream(path) as stream:
            while block := stream.read(_BATCH_BYTES):
                checksum.update(block)
                self._pipeline.context.counters.progress_bytes += len(block)
        return checksum.hexdigest() == parse_file_suffix(file.log_path).checksum

    def read_snapshot(self, file: TableFile) -> FileSnapshot:
        """Unlike the job's snapshot of the table, it has the file's row groups. Their sizes are estimates."""
        path = resolve_log_path(self._storage.directory, file.log_path)
        with self.translate_errors(file), select_store(path).open_file(path, None) as reader:
            version, footer = reader.version, _read_verified_footer(reader.fill_pages, reader.version.size_bytes, file)
            metadata = footer.parse_metadata()
            if metadata.num_rows != file.row_count:
                raise ValueError(_MISMATCH)
        counts = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
        sizes = [(file.size_bytes - len(footer.content)) // len(counts)] * len(counts)
        return FileSnapshot(
            path,
            file.size_bytes,
            version.weaken().token,
            footer.compute_hash(),
            RowGroups.pack(counts, sizes),
            table_file=file,
        )

    def scan_files(
        self, splits: Sequence[FileSplit], columns: tuple[Column, ...], column_indexes: Mapping[str, int]
    ) -> Batches:
        """Yields the position and the other columns for every row, even of a deleted one.

        The rows of a damaged file of rejected rows match nothing, so the refresh removes it and fetches them again.
        """
        schema = self._pipeline.session.get_cursor("stage").get_transport(columns).schema

        def add_positions(first_position: int, batch: pa.RecordBatch, first_row: int) -> pa.RecordBatch:
            positions = pa.array(first_position + first_row + np.arange(len(batch), dtype=np.uint64))
            batch = batch.append_column(POSITION_COLUMN, positions).select(schema.names).cast(schema)
            return attach_digests(batch, digest_rows(batch, column_indexes))

        def start_scan(split: FileSplit) -> Batches:
            """Reads the first batch, and with it the first _PREFETCHED_ROW_GROUP_COUNT row groups."""
            file, start = split.file.table_file, split.first_routing_key << ROW_INDEX_BITS
            assert file is not None
            if file.is_rejected and not self.has_valid_checksum(file):
                placeholders = _build_unmatched_rows(schema.remove(0), file.row_count)
                return (add_positions(start, batch, first_row) for batch, first_row in placeholders)
            batches = self.read_rows(file, partial(add_positions, start), schema.names[1:])
            batches = itertools.chain(list(itertools.islice(batches, 1)), batches)
            expressions = [f"row_number() OVER () - 1 + {start}", *map(quote_identifier, schema.names[1:])]
            return self.check_rows(batches, file, columns, expressions)

        row_count = max((sum(split.file.row_group_row_counts) for split in splits), default=0)
        file_bytes = row_count * len(columns) * _BUFFERED_VALUE_BYTES
        step = min(1 + self._pipeline.context.budget.prefetch_bytes // (1 + file_bytes), _MAX_OPEN_FILE_COUNT)
        for index in range(0, len(splits), step):
            scans = run_parallel(start_scan, splits[index : index + step], lambda split: split.file.path)
            yield from itertools.chain.from_iterable(scans)

    def check_rows(
        self, batches: Batches, file: TableFile, columns: tuple[Column, ...], expressions: Sequence[str] = ()
    ) -> Batches:
        """Yields batches, which are all rows of file, and compares a sample with DuckDB's reader."""
        rows = StoredRows(columns, self._pipeline.session.get_cursor("check"), self._pipeline, expressions)
        for batch in batches:
            rows.add_batches([batch], self._pipeline.is_sampled(next(self._batch_indexes)))
            yield batch
        with self.translate_errors(file):
            rows.check_file(resolve_log_path(self._storage.directory, file.log_path), file.size_bytes, file.row_count)

    def read_rows(self, file: TableFile, convert: _Converter, column_names: Sequence[str] | None = None) -> Batches:
        counters, row_index = self._pipeline.context.counters, 0
        path = resolve_log_path(self._storage.directory, file.log_path)
        with self.translate_errors(file), _open_parquet_file(path, file, bool(column_names)) as (stream, footer):
            # The hidden columns of many row groups are requested concurrently. Whole rows are streamed.
            step = _PREFETCHED_ROW_GROUP_COUNT if column_names else 1
            metadata = pq.read_metadata(pa.BufferReader(MAGIC + footer.content))
            is_buffered = step > 1 and not is_object_url(path)  # PyArrow's threads would take turns in a Python stream.
            reader = pq.ParquetFile(
                stream, metadata=metadata, pre_buffer=is_buffered, buffer_size=1 << 20, page_checksum_verification=True
            )
            if metadata.num_rows != file.row_count:
                raise ValueError(_MISMATCH)
            if missing_names := set(column_names or ()).difference(reader.schema_arrow.names):
                raise ValueError(f"it lacks the columns {sorted(missing_names)}")
            counters.files_opened += 1
            for start in range(0, reader.num_row_groups, step):
                indexes = range(start, min(start + step, reader.num_row_groups))
                row_groups = list(map(reader.metadata.row_group, indexes))
                chunks = [item.column(index) for item in row_groups for index in range(item.num_columns)]
                chunks = [chunk for chunk in chunks if column_names is None or chunk.path_in_schema in column_names]
                counters.input_bytes += sum(chunk.total_compressed_size for chunk in chunks)
                share = min(_BATCH_BYTES / sum(chunk.total_uncompressed_size for chunk in chunks), 1)
                row_count = math.ceil(share * sum(item.num_rows for item in row_groups))
                for batch in reader.iter_batches(row_count, list(indexes), column_names, use_threads=False):
                    counters.progress_bytes += batch.nbytes
                    yield convert(batch, row_index)
                    row_index += len(batch)
            if row_index != file.row_count:
                raise ValueError(_MISMATCH)

    @contextmanager
    def translate_errors(self, file: TableFile) -> Iterator[None]:
        remedy = f"Move {file.log_path} out of the table and submit a new job, which computes its rows again."
        try:
            yield
        except IntegrityError as error:
            raise type(error)(f"{error.args[0]}\n{remedy}") from error
        except Exception as error:
            classified = classify_error(error, self._pipeline.context)  # DuckDB's decoder names no file.
            if not isinstance(error, OSError | ValueError) and not isinstance(classified, InputFileError):
                raise
            message = f"the file {file.log_path} of the table {self._storage.directory} is unreadable: {error}"
            if getattr(error, "errno", None) and not isinstance(error, FileNotFoundError | PermissionError):
                raise StorageUnavailableError(message) from error
            is_denied = isinstance(error, PermissionError)
            raise PermanentTaskError(message if is_denied else f"{message}. {remedy}") from error


def _build_unmatched_rows(schema: pa.Schema, row_count: int) -> Iterator[tuple[pa.RecordBatch, int]]:
    """Yields each batch with the index of its first row. Without ORIGIN_ROW_COLUMN, each row is stale."""
    for start in range(0, row_count, _PLACEHOLDER_BATCH_ROW_COUNT):
        indexes = np.arange(start, min(start + _PLACEHOLDER_BATCH_ROW_COUNT, row_count), dtype=np.uint64)
        hashes = pa.array(hash_summaries(indexes, 0))  # They spread the rows over the key ranges.
        arrays = [
            hashes if field.name in (ORIGIN_ROW_GROUP_COLUMN, KEY_HASH_COLUMN) else pa.nulls(len(hashes), field.type)
            for field in schema
        ]
        yield pa.record_batch(arrays, schema.names), start


@contextmanager
def _open_parquet_file(path: str, file: TableFile, is_sparse: bool) -> Iterator[tuple[Any, ParquetFooter]]:
    """Yields a stream for PyArrow, and the verified footer."""
    if is_object_url(path):
        with select_store(path).open_file(path, None) as reader, open_stream(path, reader.version) as stream:
            yield stream, _read_verified_footer(reader.fill_pages, reader.version.size_bytes, file)
        return
    with pa.OSFile(path) as native_file:
        if is_sparse:
            os.posix_fadvise(native_file.fileno(), 0, 0, os.POSIX_FADV_RANDOM)
        fill = partial(fill_pages, native_file.fileno())
        yield native_file, _read_verified_footer(fill, os.fstat(native_file.fileno()).st_size, file)


def _read_verified_footer(fill: PageFiller, size_bytes: int, file: TableFile) -> ParquetFooter:
    """Raises ValueError if it is damaged. The pages have their own checksums."""
    if size_bytes != file.size_bytes:
        raise ValueError(_MISMATCH)
    footer = fetch_footer(fill, size_bytes)
    if footer.compute_hash() != parse_file_suffix(file.log_path).footer_hash:
        raise ValueError("the hash of its footer does not match")
    return footer
