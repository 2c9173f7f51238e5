"""Reads key ranges of exchange files with few, large, concurrent reads."""

import os
import resource
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from typing import Self

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from partita.execution.context import TaskContext
from partita.execution.exchange.bundle import BundleReader
from partita.execution.exchange.file_reader import ExchangeFileReader, FileTail, select_blocks
from partita.execution.exchange.format import INDEX_ENTRY, BlockIndex
from partita.execution.exchange.retained_rows import MapCache
from partita.execution.read_errors import translate_read_errors
from partita.files.parallel import run_parallel
from partita.model import thresholds
from partita.model.ledger import RowSetChecksum
from partita.model.plan import KeyRange
from partita.model.task import ExchangeFile

_TAIL_CACHE_BYTES = 16 << 20
_READ_THREAD_COUNT = 32
"""A task reads small slices of hundreds of files."""
_read_pool = ThreadPoolExecutor(_READ_THREAD_COUNT, "exchange-read")  # Starts its threads on first use, after the fork.


class TailCache:
    """Consecutive tasks of a stage read the same files, so an executor keeps their indexes and the small files."""

    def __init__(self) -> None:
        self._tails: dict[tuple[str, str], FileTail] = {}
        self._size_bytes = 0
        self._lock = threading.Lock()
        self.maps = MapCache()

    def load_tail(self, reader: ExchangeFileReader) -> None:
        if (tail := self._tails.get(key := (reader.file.path, reader.file.checksum))) is None:
            tail = reader.read_tail()
            with self._lock:
                if self._size_bytes + tail.size_bytes > _TAIL_CACHE_BYTES:
                    self._tails, self._size_bytes = {}, 0
                self._tails[key] = tail
                self._size_bytes += tail.size_bytes
        reader.set_tail(tail)


@dataclass(frozen=True, slots=True)
class Extent:
    file: ExchangeFileReader
    blocks: BlockIndex
    decoded_bytes: int


class ExchangeReader:
    """The rows of some exchange files within a key range."""

    def __init__(
        self,
        files: Sequence[ExchangeFile],
        key_range: KeyRange,
        schema: pa.Schema,
        context: TaskContext,
        cache: TailCache | None = None,
        reader_count: int = 1,
    ) -> None:
        """schema starts with the routing key, as do the returned batches.

        The reader_count readers of a task keep files open within three quarters of the process's descriptor limit.
        """
        self.key_range = key_range
        self.schema = schema
        self._directory = context.job_directory
        self._directory_descriptor: int | None = None
        self._bundles: BundleReader | None = None
        self._prefetch_bytes = context.budget.prefetch_bytes
        self._counters = context.counters
        self._cache = cache or TailCache()
        files = [file for file in files if file.key_range.overlaps(key_range)]
        max_open_count = resource.getrlimit(resource.RLIMIT_NOFILE)[0] * 3 // (4 * reader_count)
        self._files = [
            ExchangeFileReader(file, key_range, can_stay_open=index < max_open_count)
            for index, file in enumerate(files)
        ]
        self._running_reads: set[Future[pa.Buffer]] = set()
        self.blocks: BlockIndex = np.empty(0, INDEX_ENTRY)
        """The index entries that overlap key_range, of all files."""

    def __enter__(self) -> Self:
        try:
            if self._files:
                self._load_indexes()
        except BaseException:
            self.__exit__()
            raise
        self._collect_blocks()
        return self

    def __exit__(self, *exception: object) -> None:
        # The reads of an abandoned scan must not outlive their descriptors.
        wait([future for future in self._running_reads if not future.cancel()])
        for file in self._files:
            self._counters.shuffle_read_bytes += file.read_bytes
            self._counters.files_opened += file.open_count
            file.close()
        if self._bundles:
            self._counters.files_opened += self._bundles.open_count
            self._bundles.close()
        descriptor, self._directory_descriptor = self._directory_descriptor, None
        if descriptor is not None:
            os.close(descriptor)

    @property
    def row_bytes(self) -> float:
        """The mean over the blocks, in which wide rows weigh more than in the mean over the rows."""
        return float((self.blocks["decoded_bytes"] / self.blocks["row_count"]).mean()) if len(self.blocks) else 0

    def skip_blocks(self, routing_keys: NDArray[np.uint32]) -> RowSetChecksum:
        """Removes the blocks that span none of the sorted routing_keys, and returns the checksum of their rows.

        A block that crosses a boundary of the key range stays, because its fingerprint covers another task's rows too.
        """
        checksum = RowSetChecksum()
        for file in (file for file in self._files if file.position_map is None):
            first_keys, last_keys = file.blocks["first_key"], file.blocks["last_key"]
            is_skipped = routing_keys.searchsorted(first_keys) == routing_keys.searchsorted(last_keys, "right")
            is_skipped &= (first_keys >= self.key_range.start) & (last_keys < self.key_range.end)
            is_skipped &= file.blocks["fingerprint"] != 0
            skipped, file.blocks = file.blocks[is_skipped], file.blocks[~is_skipped]
            checksum += RowSetChecksum(int(skipped["row_count"].sum()), int(skipped["fingerprint"].sum()))
        self._collect_blocks()
        return checksum

    def read_batches(self, key_range: KeyRange) -> Iterator[pa.RecordBatch]:
        for extent, content in self.read_extents(key_range):
            yield from extent.file.decode_extent(content, extent.blocks, key_range, self.schema)

    def read_extents(self, key_range: KeyRange) -> Iterator[tuple[Extent, pa.Buffer]]:
        """Yields the stored blocks that overlap key_range, file by file, while threads read the following ones.

        The threads do not decode: their contention for the GIL would cost more than it saves.
        """
        pending: deque[tuple[Extent, Future[pa.Buffer] | None]] = deque()
        pending_bytes = 0
        for extent in self._list_extents(key_range):
            while pending and pending_bytes + extent.decoded_bytes > self._prefetch_bytes:
                pending_bytes -= pending[0][0].decoded_bytes
                yield self._finish_read(*pending.popleft())
            future = None
            if not extent.file.is_in_memory:
                future = _read_pool.submit(extent.file.prepare_read(extent.blocks))
                self._running_reads.add(future)
            pending.append((extent, future))
            pending_bytes += extent.decoded_bytes
        while pending:
            yield self._finish_read(*pending.popleft())

    def estimate_row_count(self, key_range: KeyRange) -> int:
        return self._interpolate_total("row_count", key_range)

    def estimate_size(self, key_range: KeyRange) -> int:
        """Returns decoded bytes."""
        return self._interpolate_total("decoded_bytes", key_range)

    def count_rows(self, key_range: KeyRange) -> int:
        """Counts exactly, and reads only the blocks that cross a boundary of key_range or may have masked rows."""
        row_count = 0
        for file in self._files:
            blocks = select_blocks(file.blocks, key_range)
            is_inside = (blocks["first_key"] >= key_range.start) & (blocks["last_key"] < key_range.end)
            is_inside &= file.position_map is None
            row_count += int(blocks["row_count"][is_inside].sum())
            for index in np.flatnonzero(~is_inside):
                extent, content = self._finish_read(Extent(file, blocks[index : index + 1], 0), None)
                row_count += sum(map(len, file.decode_extent(content, extent.blocks, key_range, self.schema)))
        return row_count

    def _interpolate_total(self, field: str, key_range: KeyRange) -> int:
        """Sums an index field over key_range, assuming that the keys of a block are uniform."""
        starts, ends = self.blocks["first_key"].astype(np.int64), self.blocks["last_key"].astype(np.int64) + 1
        overlaps = np.maximum(np.minimum(ends, key_range.end) - np.maximum(starts, key_range.start), 0)
        return int((overlaps / (ends - starts) * self.blocks[field]).sum())

    def _collect_blocks(self) -> None:
        self.blocks = np.frombuffer(b"".join(file.blocks.tobytes() for file in self._files), INDEX_ENTRY)

    def _load_indexes(self) -> None:
        with translate_read_errors(self._files[0].file.path):
            self._directory_descriptor = os.open(self._directory, os.O_PATH | os.O_DIRECTORY)
        self._bundles = BundleReader(self._directory_descriptor)
        for file in self._files:
            file.directory_descriptor, file.bundles = self._directory_descriptor, self._bundles
            if (reference := file.file.position_map) is not None:
                file.position_map = self._cache.maps.load_map(reference, self._directory_descriptor, self._counters)
        # Tasks start at different files, which spreads their reads over the servers and finds lost files sooner.
        start = hash(self.key_range) % len(self._files)
        files = self._files[start:] + self._files[:start]
        run_parallel(self._cache.load_tail, files, lambda _: str(self._directory))

    def _finish_read(self, extent: Extent, future: Future[pa.Buffer] | None) -> tuple[Extent, pa.Buffer]:
        content = extent.file.prepare_read(extent.blocks)() if future is None else future.result()
        self._running_reads.discard(future)
        self._counters.progress_bytes += extent.decoded_bytes
        return extent, content

    def _list_extents(self, key_range: KeyRange) -> Iterator[Extent]:
        max_extent_bytes = min(thresholds.MAX_EXTENT_BYTES, self._prefetch_bytes // 4)
        for file in self._files:
            blocks = file.blocks if key_range == self.key_range else select_blocks(file.blocks, key_range)
            start = extent_bytes = 0
            end_offset = 0
            for index, (offset, stored_bytes, block_bytes) in enumerate(
                blocks[["offset", "stored_bytes", "decoded_bytes"]].tolist()
            ):
                has_gap, end_offset = offset - end_offset > thresholds.MAX_READ_GAP_BYTES, offset + stored_bytes
                if extent_bytes and (has_gap or extent_bytes + block_bytes > max_extent_bytes):
                    yield Extent(file, blocks[start:index], extent_bytes)
                    start, extent_bytes = index, 0
                extent_bytes += block_bytes
            if extent_bytes:
                yield Extent(file, blocks[start:], extent_bytes)
