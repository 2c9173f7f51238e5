"""Local copies of input splits, made by one executor and read by another."""

import os
import random
import time
from contextlib import ExitStack
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution.context import TaskContext
from partita.execution.parquet.footer import read_footer
from partita.execution.scan import parquet_input, prefetch
from partita.execution.scan.read_ahead import ReadAhead
from partita.model.task import FileSnapshot, FileSplit, RowGroups
from tests.support.cluster import wait_until

MIB = 1 << 20


@pytest.fixture
def split(tmp_path, monkeypatch):
    """The last three of four row groups of 2 MiB."""
    monkeypatch.setattr(prefetch, "is_on_network_mount", lambda path: True)
    monkeypatch.setattr(prefetch, "_MIN_FREE_DISK_SHARE", 0)
    path, generator = tmp_path / "input.parquet", random.Random(1)
    table = pa.table({"id": range(8192), "text": [generator.randbytes(1024) for _ in range(8192)]})
    pq.write_table(table, path, row_group_size=2048)
    with path.open("rb") as file:
        status = os.fstat(file.fileno())
        footer_hash = read_footer(file.fileno(), status.st_size).compute_hash()
    row_groups = RowGroups.pack([2048] * 4, [2 * MIB] * 4)
    return FileSplit(FileSnapshot(str(path), status.st_size, status.st_mtime_ns, footer_hash, row_groups), 1, 4, 0)


def count_copied_bytes(directory):
    return sum(path.stat().st_size for path in directory.glob("*/*.prefetch"))


def open_input(split, directory, stack, job_id="job", column_names=("id", "text")):
    context = TaskContext(directory / f"work-{job_id}", "test", 1 << 30, directory / "reader")
    return parquet_input.ParquetInput(split, column_names, ReadAhead(context), context, stack)


def test_task_reads_the_copied_prefix_locally_and_the_rest_from_storage(split, tmp_path, monkeypatch):
    prefetch.InputPrefetcher(tmp_path / "copier").start_copies("job", [split], 3 * MIB)
    wait_until(lambda: count_copied_bytes(tmp_path) == 3 * MIB, "the limit is reached")
    remote_starts, read_pages = [], parquet_input.read_pages
    content = Path(split.file.path).read_bytes()
    with ExitStack() as stack:
        open_input(split, tmp_path, stack, column_names=["id"])
        open_input(split, tmp_path, stack, job_id="other")
        assert count_copied_bytes(tmp_path) == 3 * MIB
        file = open_input(split, tmp_path, stack)
        assert count_copied_bytes(tmp_path) == 0
        monkeypatch.setattr(
            parquet_input, "read_pages", lambda *args: remote_starts.append(args[1]) or read_pages(*args)
        )
        starts = [MIB + 5, 3 * MIB + 5, 4 * MIB + 900_000, 6 * MIB]
        for start in starts:
            assert file.read_range(start, start + MIB) == content[start : start + MIB]
    assert [start in remote_starts for start in starts] == [True, False, True, True]


def test_copying_waits_for_the_running_attempt_and_a_new_order_removes_the_copies(split, tmp_path):
    prefetcher = prefetch.InputPrefetcher(tmp_path / "copier")
    with prefetcher.pause_copies():
        prefetcher.start_copies("job", [split], 100 * MIB)
        time.sleep(0.2)
        assert count_copied_bytes(tmp_path) == 0
    wait_until(lambda: count_copied_bytes(tmp_path) > 6 * MIB, "the split is copied")
    prefetcher.start_copies("next", [], 100 * MIB)
    wait_until(lambda: not os.listdir(tmp_path / "copier"), "the copy is removed")
