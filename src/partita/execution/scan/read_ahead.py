"""Serves a task's reads of Parquet input, and reads the following ranges on threads while the task computes."""

import bisect
import functools
import itertools
from collections import OrderedDict, defaultdict, deque
from collections.abc import Hashable, Iterable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from operator import attrgetter
from typing import Protocol

import pyarrow as pa

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages
from partita.files.s3.reader import S3Reader
from partita.model import thresholds

_MAX_REQUESTED_BYTES = 32 << 20
_MIN_BLOCK_WEIGHT = 256 << 10
"""A smaller block counts as this many bytes, which limits the number of requests."""
_read_pool = ThreadPoolExecutor(8, "input-read")  # Starts its threads on first use, after the fork.


class RandomAccessFile(Protocol):
    is_object: bool
    """Whether each read is a request to an object store."""

    def read_pages(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer:
        """Reads a byte range into the result of allocate_pages, on any thread."""

    def is_cached(self, start: int, end: int) -> bool:
        """Whether a read would return at once. Reading such a range ahead would only add a copy."""


@dataclass(slots=True, eq=False)
class _Block:
    """Adjacent byte ranges that one request reads."""

    file: RandomAccessFile
    start: int
    end: int
    progress: float
    """The share of its row group that is decoded when the block is first needed."""
    tag: Hashable
    index: int = 0
    is_requested: bool = False

    @property
    def weight(self) -> int:
        return max(self.end - self.start, _MIN_BLOCK_WEIGHT)


class ReadAhead:
    """The schedule only predicts reads. Any range can be read at any time."""

    def __init__(self, context: TaskContext) -> None:
        self._capacity_bytes = context.budget.prefetch_bytes
        self.limit_bytes = min(_MAX_REQUESTED_BYTES, self._capacity_bytes)
        self._schedule: list[_Block] = []
        self._blocks_by_file: dict[RandomAccessFile, list[_Block]] = defaultdict(list)
        self._requests: dict[_Block, Future[pa.Buffer]] = {}
        """The blocks that are requested and not yet used. limit_bytes bounds their weight."""
        self._used_blocks: OrderedDict[_Block, pa.Buffer] = OrderedDict()
        self._used_bytes = 0
        self._used_tags: set[Hashable] = {None}
        self._recent_reads: deque[tuple[RandomAccessFile, int, pa.Buffer]] = deque(maxlen=3)
        self.get_object_reader = functools.lru_cache(maxsize=1)(S3Reader)
        """For reads that must not share the scheduled buffers."""

    def schedule_streams(
        self, file: RandomAccessFile, streams: Iterable[Sequence[range]], tag: Hashable = None
    ) -> None:
        """Appends streams that will be read side by side. Those with a tag wait until a range with that tag is read."""
        for block in sorted(_build_blocks(file, streams, tag), key=attrgetter("progress")):
            last = self._schedule[-1] if file.is_object and self._schedule else None
            if last and (last.file, last.tag, last.is_requested) == (file, tag, False) and _can_extend(last, block):
                last.end = block.end  # Small row groups share a request.
                continue
            block.index = len(self._schedule)
            self._schedule.append(block)
            bisect.insort(self._blocks_by_file[file], block, key=attrgetter("start"))

    def read_range(self, file: RandomAccessFile, start: int, end: int) -> pa.Buffer:
        last = next(reversed(self._used_blocks), None)
        if last and last.file is file and last.start <= start <= end <= last.end:
            return self._used_blocks[last][start - last.start : end - last.start]
        blocks = self._blocks_by_file[file]
        pieces = []
        while start < end:
            index = bisect.bisect_right(blocks, start, key=attrgetter("start")) - 1
            if index >= 0 and start < (block := blocks[index]).end and (content := self._get_content(block)):
                pieces.append(content[start - block.start : end - block.start])
                start = block.end
            else:
                pieces.append(self._read_on_demand(file, start, end))
                start = end
        return join_buffers(pieces)

    def close(self) -> None:
        """No read may outlive its descriptor."""
        self._discard_requests(list(self._requests))
        self._used_blocks.clear()
        self._recent_reads.clear()
        self.get_object_reader.cache_clear()
        self._schedule.clear()
        self._blocks_by_file.clear()

    def _read_on_demand(self, file: RandomAccessFile, start: int, end: int) -> pa.Buffer:
        """A page is read for its checksum, and at once again for its values."""
        for other_file, offset, content in self._recent_reads:
            if other_file is file and offset <= start and end <= offset + len(content):
                return content[start - offset : end - offset]
        content = file.read_pages(start, end, allocate_pages(start, end))
        if thresholds.MAX_READ_GAP_BYTES < len(content) <= thresholds.READ_BLOCK_BYTES:
            self._recent_reads.append((file, start, content))
        return content

    def _get_content(self, block: _Block) -> pa.Buffer | None:
        """Returns None for a large block that is read on demand, because it is cached or has been discarded."""
        if block in self._used_blocks:
            self._used_blocks.move_to_end(block)
            return self._used_blocks[block]
        self._used_tags.add(block.tag)
        if not block.is_requested:
            self._request_block(block)
        if block in self._requests:
            self._request_following_blocks(block)
            content = self._requests.pop(block).result()
            self._request_following_blocks(block)
        elif block.end - block.start <= thresholds.MAX_COPIED_BLOCK_BYTES:
            content = block.file.read_pages(block.start, block.end, allocate_pages(block.start, block.end))
        else:
            return None
        self._used_blocks[block] = content
        self._used_bytes += len(content)
        while self._used_bytes > self._capacity_bytes // 2 + len(content):
            self._used_bytes -= len(self._used_blocks.popitem(last=False)[1])
        return content

    def _request_following_blocks(self, current: _Block) -> None:
        skipped = [block for block, request in self._requests.items() if block.index < current.index and request.done()]
        skipped_bytes = sum(block.weight for block in skipped)
        requested_bytes = sum(block.weight for block in self._requests) - skipped_bytes
        if skipped_bytes > self._capacity_bytes:
            self._discard_requests(skipped)
        first_index = max([current.index, *(block.index for block in self._requests)]) + 1
        for index in range(first_index, len(self._schedule)):
            if requested_bytes >= self.limit_bytes:
                break
            block = self._schedule[index]
            if not block.is_requested and block.tag in self._used_tags:
                self._request_block(block)
                requested_bytes += block.weight

    def _request_block(self, block: _Block) -> None:
        block.is_requested = True
        if not block.file.is_cached(block.start, block.end):
            pages = allocate_pages(block.start, block.end)  # The allocator reuses memory only within a thread.
            self._requests[block] = _read_pool.submit(block.file.read_pages, block.start, block.end, pages)

    def _discard_requests(self, blocks: list[_Block]) -> None:
        wait([request for request in map(self._requests.pop, blocks) if not request.cancel()])


def _build_blocks(file: RandomAccessFile, streams: Iterable[Sequence[range]], tag: Hashable) -> list[_Block]:
    """Cuts the ranges at multiples of READ_BLOCK_BYTES, and merges neighbours between those."""
    block_bytes, pieces = thresholds.READ_BLOCK_BYTES, []
    gap_bytes = thresholds.MAX_OBJECT_READ_GAP_BYTES if file.is_object else thresholds.MAX_READ_GAP_BYTES
    for ranges in streams:
        for byte_range in filter(None, ranges):
            cuts = range((byte_range.start // block_bytes + 1) * block_bytes, byte_range.stop, block_bytes)
            for start, end in itertools.pairwise([byte_range.start, *cuts, byte_range.stop]):
                pieces.append((start, end, (start - ranges[0].start) / (ranges[-1].stop - ranges[0].start)))
    blocks: list[_Block] = []
    for start, end, progress in sorted(pieces):
        if blocks and start - blocks[-1].end <= gap_bytes and start % block_bytes:
            blocks[-1].end = max(blocks[-1].end, end)
        else:
            blocks.append(_Block(file, start, end, progress, tag))
    return blocks


def _can_extend(first: _Block, second: _Block) -> bool:
    is_near = 0 <= second.start - first.end <= thresholds.MAX_OBJECT_READ_GAP_BYTES
    return is_near and second.end - first.start <= thresholds.READ_BLOCK_BYTES


def join_buffers(buffers: list[pa.Buffer]) -> pa.Buffer:
    if len(buffers) == 1:
        return buffers[0]
    result = pa.allocate_buffer(sum(map(len, buffers)))
    pa.FixedSizeBufferWriter(result).writelines(buffers)
    return result
