"""Reads and verifies the index and the blocks of one exchange file."""

import os
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from typing import TypeVar

import numpy as np
import pyarrow as pa

from partita.execution.direct_io import allocate_pages, read_pages
from partita.execution.exchange.bundle import BundleReader
from partita.execution.exchange.format import (
    INDEX_ENTRY,
    BlockIndex,
    CorruptDataError,
    decode_block,
    get_routing_keys,
    read_index,
    verify_block,
)
from partita.execution.exchange.retained_rows import translate_rows
from partita.execution.read_errors import track_read, translate_read_errors
from partita.files.interface import PAGE_BYTES
from partita.files.posix.direct_io import bypass_page_cache
from partita.model import thresholds
from partita.model.errors import IntermediateFileError
from partita.model.plan import ALL_KEYS, KeyRange
from partita.model.position_map import PositionMap
from partita.model.task import ExchangeFile

_Result = TypeVar("_Result")


@dataclass(frozen=True, slots=True)
class FileTail:
    """What the first read of a file yields. It stays valid, because a committed file never changes."""

    index: BlockIndex
    content: pa.Buffer | None
    """The whole file, if it is small."""

    @property
    def size_bytes(self) -> int:
        return self.index.nbytes + (0 if self.content is None else self.content.size + PAGE_BYTES)


class ExchangeFileReader:
    """Opens the file at its first read. Unless can_stay_open, it closes the file whenever no read is running."""

    def __init__(self, file: ExchangeFile, key_range: KeyRange, can_stay_open: bool) -> None:
        self.file = file
        self.blocks: BlockIndex = np.empty(0, INDEX_ENTRY)
        """The index entries that overlap key_range."""
        self.read_bytes = 0
        self.open_count = 0
        self.directory_descriptor: int | None = None
        """Set before the first read. On a network mount, each component of a path costs a round trip."""
        self.bundles: BundleReader | None = None
        self.position_map: PositionMap | None = None
        """Set before the first read, if the file refers to one."""
        self._can_stay_open = can_stay_open
        self._running_read_count = 0
        self._key_range = key_range
        self._descriptor: int | None = None
        self._content: pa.Buffer | None = None
        self._should_bypass_cache = self._is_direct = False
        self._lock = threading.Lock()

    @property
    def is_in_memory(self) -> bool:
        return self._content is not None

    def read_tail(self) -> FileTail:
        if self.bundles and self.file.bundle_entry:
            with suppress(IntermediateFileError):  # Another bundle may have taken the name.
                return self._read_tail()
            self.bundles = None
        return self._read_tail()

    def _read_tail(self) -> FileTail:
        size_bytes = self.file.size_bytes
        tail_bytes = (
            size_bytes if size_bytes <= thresholds.SMALL_EXCHANGE_FILE_BYTES else thresholds.EXCHANGE_TAIL_BYTES
        )
        with translate_read_errors(self.file.path):
            index, tail = read_index(self._read_range, size_bytes, self.file.checksum, tail_bytes)
        return FileTail(index, tail if tail.size == size_bytes else None)

    def set_tail(self, tail: FileTail) -> None:
        self.blocks = select_blocks(tail.index, self._key_range).copy()
        self._content = tail.content
        if self.is_in_memory:
            self.close()
        elif self._key_range != ALL_KEYS and not os.path.isabs(self.file.path):
            # No other task reads these bytes, and filling the page cache costs more than the read.
            self._should_bypass_cache = self.blocks["stored_bytes"].sum() >= thresholds.MIN_DIRECT_READ_BYTES

    def prepare_read(self, blocks: BlockIndex) -> Callable[[], pa.Buffer]:
        """Returns a function that reads the stored bytes of adjacent blocks, on any thread.

        The buffer is allocated now, because the allocator reuses memory only within a thread.
        """
        start, end = int(blocks["offset"][0]), int(blocks["offset"][-1] + blocks["stored_bytes"][-1])
        if (content := self._content) is not None:
            return lambda: content.slice(start, end - start)
        buffer = allocate_pages(start, end)
        return lambda: self._read_range(start, end, buffer)

    def decode_extent(
        self, extent: pa.Buffer, blocks: BlockIndex, key_range: KeyRange, schema: pa.Schema
    ) -> list[pa.RecordBatch]:
        """Verifies the blocks, and returns their rows in key_range."""
        offsets, sizes = blocks["offset"].tolist(), blocks["stored_bytes"].tolist()

        def decode_blocks(content: pa.Buffer) -> list[pa.RecordBatch]:
            return [
                decode_block(content.slice(offset - offsets[0], size), entry, schema)
                for entry, offset, size in zip(blocks.tolist(), offsets, sizes, strict=True)
            ]

        batches = self._check_extent(decode_blocks, extent, blocks)
        stored_row_count = sum(map(len, batches))
        for index in {0, len(batches) - 1}:
            batches[index] = _trim_batch(batches[index], key_range)
        batches = list(filter(len, batches))
        if batches and 2 * sum(map(len, batches)) < stored_row_count:
            batches = [pa.concat_batches(batches)]  # A slice would keep the whole extent in memory.
        if (reference := self.file.position_map) is None:
            return batches
        assert self.position_map is not None
        return list(filter(len, (translate_rows(batch, reference, self.position_map) for batch in batches)))

    def verify_extent(self, extent: pa.Buffer, blocks: BlockIndex) -> pa.Buffer:
        """Returns the verified bytes of the blocks, which the caller must use in place of extent."""

        def verify_blocks(content: pa.Buffer) -> pa.Buffer:
            for offset, size_bytes, block_hash in blocks[["offset", "stored_bytes", "hash"]].tolist():
                verify_block(content.slice(offset - int(blocks["offset"][0]), size_bytes), offset, block_hash)
            return content

        return self._check_extent(verify_blocks, extent, blocks)

    def _check_extent(self, check: Callable[[pa.Buffer], _Result], extent: pa.Buffer, blocks: BlockIndex) -> _Result:
        """Only bytes that were read from the file itself can show that it is corrupt."""
        if self.file.bundle_entry:
            with suppress(CorruptDataError):
                return check(extent)
            self.bundles, start = None, int(blocks["offset"][0])
            extent = self._read_range(start, start + extent.size)
        with translate_read_errors(self.file.path):
            return check(extent)

    def close(self) -> None:
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)

    @contextmanager
    def _open_file(self) -> Iterator[int]:
        with self._lock:
            if self._descriptor is None:
                self._descriptor = os.open(self.file.path, os.O_RDONLY, dir_fd=self.directory_descriptor)
                self.open_count += 1
                self._is_direct = False
                # MooseFS would otherwise read 2 MiB ahead of each extent.
                os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)
            if self._should_bypass_cache and not self._is_direct:
                self._is_direct = True
                bypass_page_cache(self._descriptor)
            self._running_read_count += 1
        try:
            yield self._descriptor
        finally:
            with self._lock:
                self._running_read_count -= 1
                if not self._can_stay_open and not self._running_read_count:
                    self.close()

    def _read_range(self, start: int, end: int, buffer: pa.Buffer | None = None) -> pa.Buffer:
        path = self.file.path
        with translate_read_errors(path, (start, end)), track_read(path, (start, end)):
            content = None
            if (bundles := self.bundles) and (entry := self.file.bundle_entry):
                content = bundles.read_range(entry, start, end, buffer, self._should_bypass_cache)
            if content is None:
                with self._open_file() as descriptor:
                    content = read_pages(descriptor, start, end, buffer)
            if content.size < end - start:
                raise CorruptDataError(f"it is shorter than the manifest's {self.file.size_bytes} bytes")
        self.read_bytes += content.size
        return content


def select_blocks(blocks: BlockIndex, key_range: KeyRange) -> BlockIndex:
    """Returns the entries of one file that overlap key_range."""
    start = blocks["last_key"].searchsorted(np.uint32(key_range.start))
    return blocks[start : blocks["first_key"].searchsorted(np.uint32(key_range.end - 1), "right")]


def _trim_batch(batch: pa.RecordBatch, key_range: KeyRange) -> pa.RecordBatch:
    keys = get_routing_keys(batch)
    start = int(keys.searchsorted(np.uint32(key_range.start)))
    return batch.slice(start, int(keys.searchsorted(np.uint32(key_range.end - 1), "right")) - start)
