"""A worker's read cache returns exactly the bytes of the input file, whatever happens to its entries."""

import errno
import os
import random
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution.context import TaskContext
from partita.execution.direct_io import allocate_pages
from partita.execution.parquet.footer import read_footer
from partita.execution.scan import parquet_input, read_cache
from partita.execution.scan.read_ahead import ReadAhead
from partita.files.interface import PAGE_BYTES
from partita.files.posix import store
from partita.model.task import FileSnapshot, FileSplit, RowGroups
from partita.worker import prefetch
from partita.worker.pipe import StartPrefetch
from partita.worker.spill import create_spill_root, get_cache_directory, replace_read_cache, trim_read_cache
from tests.support.cluster import wait_until
from tests.support.input_versions import read_version

MIB = 1 << 20


def write_input(path, seed=1):
    """Returns the last three of four row groups of 2 MiB."""
    generator = random.Random(seed)
    table = pa.table({"text": [generator.randbytes(1024) for _ in range(8192)]})
    pq.write_table(table, path, row_group_size=2048, compression="none", write_statistics=False)
    os.utime(path, (1, 1))
    with path.open("rb") as file:
        footer_hash = read_footer(file.fileno(), path.stat().st_size).compute_hash()
    row_groups = RowGroups.pack([2048] * 4, [2 * MIB] * 4)
    return FileSplit(
        FileSnapshot(str(path), path.stat().st_size, read_version(path).weaken().token, footer_hash, row_groups),
        1,
        4,
        0,
    )


class Reader:
    def __init__(self, split, spill_root, stack, is_writable=True):
        context = TaskContext(spill_root, "test", 1 << 30, spill_root / "reader")
        context.cache_directory, context.is_cache_writable = get_cache_directory(spill_root, 0), is_writable
        self.file = parquet_input.ParquetInput(split, ["text"], ReadAhead(context), context, stack)
        self.counters, self.content = context.counters, Path(split.file.path).read_bytes()

    def check_range(self, start=0, end=9 * MIB):
        """Returns the number of bytes that came from storage."""
        previous_bytes = self.counters.input_bytes
        assert self.file.read_pages(start, end, allocate_pages(start, end)) == pa.py_buffer(self.content[start:end])
        return self.counters.input_bytes - previous_bytes


@pytest.fixture
def stack(monkeypatch):
    for module in (prefetch, parquet_input, store):
        monkeypatch.setattr(module, "is_on_network_mount", lambda path: True)
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def spill_root(tmp_path, stack):
    spill_root = stack.enter_context(create_spill_root(tmp_path))
    replace_read_cache(spill_root, 0)
    return spill_root


@pytest.fixture
def split(tmp_path):
    return write_input(tmp_path / "input.parquet")


@pytest.fixture
def reader(split, spill_root, stack):
    return Reader(split, spill_root, stack)


def list_entries(spill_root):
    return sorted(get_cache_directory(spill_root, 0).iterdir())


def count_cached_bytes(spill_root):
    return sum(path.stat().st_blocks * 512 for path in list_entries(spill_root))


def test_concurrent_readers_of_overlapping_ranges_read_each_page_once(split, spill_root, stack):
    def read_ranges(seed):
        generator = random.Random(seed)
        starts = [generator.randrange(8 * MIB) for _ in range(30)]
        ranges = [(start, start + generator.choice([1, 5000, MIB, 5 * MIB])) for start in starts]
        return sum(readers[seed].check_range(*item) for item in [*ranges, ()])

    readers = [Reader(split, spill_root, stack) for _ in range(4)]
    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(read_ranges, range(4))) == pytest.approx(split.file.size_bytes, abs=PAGE_BYTES)
    assert all(path.stat().st_mode & 0o077 == 0 for path in [spill_root, *spill_root.rglob("*")])


def test_value_check_reads_storage_instead_of_the_cache(reader, monkeypatch):
    monkeypatch.setattr(parquet_input.CachedFile, "read_pages", lambda *_: pa.py_buffer(b"wrong"))
    assert reader.file.read_stored_range(MIB, 2 * MIB) == pa.py_buffer(reader.content[MIB : 2 * MIB])


def test_read_only_use_writes_nothing(split, spill_root, stack):
    Reader(split, spill_root, stack, is_writable=False).check_range()
    assert list_entries(spill_root) == []


def test_rewrite_with_equal_size_time_and_footer_is_another_version(split, reader, spill_root, stack):
    reader.check_range()
    assert write_input(Path(split.file.path), seed=2) == split
    assert Reader(split, spill_root, stack).check_range() >= split.file.size_bytes


@pytest.mark.parametrize("damage", ["flipped byte", "truncation", "other block", "other file"])
def test_damaged_entry_is_a_miss_and_is_repaired(reader, spill_root, stack, tmp_path, damage):
    reader.check_range()
    first_path, second_path, _ = own_paths = list_entries(spill_root)
    Reader(write_input(tmp_path / "other.parquet", seed=2), spill_root, stack).check_range()
    content = first_path.read_bytes()
    contents = {
        "flipped byte": content[:MIB] + bytes([content[MIB] ^ 1]) + content[MIB + 1 :],
        "truncation": content[: MIB + 1],
        "other block": second_path.read_bytes(),
        "other file": next(path for path in list_entries(spill_root) if path not in own_paths).read_bytes(),
    }
    first_path.write_bytes(contents[damage])
    assert reader.check_range() > 0
    assert reader.check_range() == 0


@pytest.mark.parametrize("call", ["open", "preadv", "pwrite"])
def test_local_disk_errors_are_misses(reader, monkeypatch, call):
    faulty_os = mock.Mock(wraps=os, O_RDWR=os.O_RDWR, O_CREAT=os.O_CREAT)
    getattr(faulty_os, call).side_effect = OSError(errno.ENOSPC if call == "pwrite" else errno.EIO, "fault")
    monkeypatch.setattr(read_cache, "os", faulty_os)
    assert reader.check_range() == reader.check_range() >= len(reader.content)


def test_short_read_of_a_truncated_input_is_not_cached(split, reader):
    content, reader.content = reader.content, reader.content[: MIB + 5]
    os.truncate(split.file.path, MIB + 5)
    reader.check_range()
    Path(split.file.path).write_bytes(content)
    reader.content = content
    reader.check_range()


def test_blocked_reader_delays_another_only_until_the_timeout(split, reader, spill_root, stack, monkeypatch):
    monkeypatch.setattr(read_cache, "_LOCK_TIMEOUT_SECONDS", 0.1)
    barrier, read_stored_pages = threading.Barrier(2, timeout=30), reader.file._read_stored_pages

    def read_slowly(*arguments):
        barrier.wait()
        barrier.wait()
        return read_stored_pages(*arguments)

    reader.file._read_stored_pages = read_slowly
    with ThreadPoolExecutor(1) as pool:
        blocked_read = pool.submit(reader.check_range, 0, MIB)
        barrier.wait()
        assert Reader(split, spill_root, stack).check_range(0, MIB) == MIB
        barrier.wait()
        assert blocked_read.result() == MIB


@pytest.mark.parametrize("cause", ["size limit", "full disk", "age"])
def test_oldest_entry_is_removed(reader, spill_root, monkeypatch, cause):
    reader.check_range()
    paths = list_entries(spill_root)
    os.utime(paths[1], (0, time.time() - (3600 if cause == "age" else 60)))
    monkeypatch.setattr(shutil, "disk_usage", lambda path: mock.Mock(free=(2 if cause == "full disk" else 100) * MIB))
    trim_read_cache(paths[0].parent, (5 if cause == "size limit" else 100) * MIB)
    assert list_entries(spill_root) == [paths[0], paths[2]]
    assert reader.check_range() == 4 * MIB


def test_reader_of_a_cleared_cache_adds_no_entry(reader, spill_root):
    reader.check_range()
    replace_read_cache(spill_root, 1)
    assert reader.check_range() >= len(reader.content)
    assert set(spill_root.rglob("*")) == {get_cache_directory(spill_root, 1), spill_root / "was-locked"}


def test_prefetch_waits_for_the_running_attempt_and_caches_a_prefix_of_the_split(split, reader, spill_root):
    prefetcher = prefetch.InputPrefetcher(spill_root / "executor")
    with prefetcher.pause_reads():
        prefetcher.start_reads(StartPrefetch("job", (split,), 3 * MIB, 0))
        time.sleep(0.2)
        assert count_cached_bytes(spill_root) == 0
    wait_until(lambda: count_cached_bytes(spill_root) >= 3 * MIB, "the limit is reached")
    assert [reader.check_range(index * MIB, index * MIB + 5000) == 0 for index in (1, 3, 4, 6)] == [0, 1, 1, 0]
