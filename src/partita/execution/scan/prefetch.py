"""Copies the input of a later fetch task to local disk while the executor is idle (journal/storage-congestion.md).

A copy holds a prefix of a split's bytes. Any executor of the worker may take it, and reads the rest from storage.
"""

import os
import shutil
import threading
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec
import pyarrow as pa
import xxhash

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages, bypass_page_cache, read_pages
from partita.execution.parquet.footer import ParquetFooter
from partita.execution.scan.snapshot import open_unchanged
from partita.model.errors import PartitaError
from partita.model.task import FileSplit
from partita.storage.file_systems import is_on_network_mount
from partita.storage.layout import get_job_directory

_REQUEST_BYTES = 1 << 20
"""One such request per slot saturates the servers, and delays the reads of running tasks little."""
_SERVER_BLOCK_BYTES = 64 << 10
_RETENTION_SECONDS = 1800
_MIN_FREE_DISK_SHARE = 0.25


class LocalCopy(NamedTuple):
    descriptor: int
    offset: int
    """Of its first byte in the input file."""

    def read_range(self, start: int, end: int, pages: pa.Buffer) -> pa.Buffer | None:
        """Takes offsets in the input file. Returns None unless the copy has the whole range."""
        with suppress(OSError):
            if self.offset <= start and end - self.offset <= os.fstat(self.descriptor).st_size:
                return read_pages(self.descriptor, start - self.offset, end - self.offset, pages)
        return None


class InputPrefetcher:
    """Copies on a thread. A failure only ends the copying."""

    def __init__(self, spill_directory: Path) -> None:
        self._spill_directory = spill_directory
        self._is_idle = threading.Event()
        self._is_idle.set()
        self._is_replaced = threading.Event()

    def start_copies(self, job_id: str, splits: Sequence[FileSplit], limit_bytes: int) -> None:
        """Removes the copies of the previous call."""
        self._is_replaced.set()
        self._is_replaced = threading.Event()
        context = TaskContext(Path(get_job_directory(job_id)), "", limit_bytes, self._spill_directory)
        threading.Thread(target=self._hold_copies, args=(splits, context, self._is_replaced), daemon=True).start()

    @contextmanager
    def pause_copies(self) -> Iterator[None]:
        self._is_idle.clear()
        yield
        self._is_idle.set()

    def _hold_copies(self, splits: Sequence[FileSplit], context: TaskContext, is_replaced: threading.Event) -> None:
        splits = [split for split in splits if is_on_network_mount(split.file.path)]
        with ExitStack() as paths:
            with suppress(OSError, PartitaError), ExitStack() as files:
                self._spill_directory.mkdir(exist_ok=True)
                targets = {}
                for split in splits:  # All exist from the start, so that a task's taking them stops this thread.
                    path = self._spill_directory / _get_copy_name(split, context)
                    targets[files.enter_context(path.open("xb")).fileno()] = split
                    paths.callback(path.unlink, missing_ok=True)
                self._copy_splits(targets, context, is_replaced)
            is_replaced.wait(_RETENTION_SECONDS)

    def _copy_splits(self, targets: dict[int, FileSplit], context: TaskContext, is_replaced: threading.Event) -> None:
        buffer = memoryview(allocate_pages(0, _REQUEST_BYTES))
        remaining_bytes = context.memory_limit_bytes
        for target, split in targets.items():
            with open_unchanged(split.file, context) as (source, footer):
                assert footer is not None
                bypass_page_cache(source)
                for start in _find_extent(split, footer)[::_REQUEST_BYTES]:
                    self._is_idle.wait()
                    is_taken = not os.fstat(target).st_nlink
                    if is_taken or is_replaced.is_set() or remaining_bytes <= 0 or self._is_disk_scarce():
                        return
                    byte_count = os.write(target, buffer[: os.preadv(source, [buffer], start)])
                    if byte_count != min(_REQUEST_BYTES, split.file.size_bytes - start):
                        return
                    remaining_bytes -= byte_count

    def _is_disk_scarce(self) -> bool:
        usage = shutil.disk_usage(self._spill_directory)
        return usage.free < _MIN_FREE_DISK_SHARE * (usage.used + usage.free)


def take_local_copy(
    split: FileSplit, footer: ParquetFooter, read_bytes: int, context: TaskContext, stack: ExitStack
) -> LocalCopy | None:
    """Removes the name of the split's copy, unless read_bytes is a small part of it. It is open until stack closes."""
    if not is_on_network_mount(split.file.path) or 2 * read_bytes < len(extent := _find_extent(split, footer)):
        return None
    with suppress(OSError):
        for path in context.spill_directory.parent.glob(f"*/{_get_copy_name(split, context)}"):
            descriptor = stack.enter_context(path.open("rb")).fileno()
            path.unlink()
            return LocalCopy(descriptor, extent.start)
    return None


def _get_copy_name(split: FileSplit, context: TaskContext) -> str:
    """The split includes the file's size, modification time and footer hash."""
    return f"{xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((context.job_directory.name, split)))}.prefetch"


def _find_extent(split: FileSplit, footer: ParquetFooter) -> range:
    """From the split's first row group to the next one. Any other range would be correct too."""
    metadata = footer.parse_metadata()

    def find_offset(row_group_index: int) -> int:
        if row_group_index >= metadata.num_row_groups:
            return split.file.size_bytes - len(footer.content)
        column = metadata.row_group(row_group_index).column(0)
        return int(column.dictionary_page_offset or column.data_page_offset)

    start = find_offset(split.row_group_start)
    return range(start - start % _SERVER_BLOCK_BYTES, find_offset(split.row_group_end))
