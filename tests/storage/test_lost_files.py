import errno
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from partita.model.errors import StorageUnavailableError
from partita.storage import records
from partita.storage.lost_files import find_lost_files
from partita.storage.posix import PosixStorage
from tests.support.cluster import wait_until


def test_files_of_another_size_or_without_a_name_are_lost(store):
    for name in ("intact", "truncated", "extended"):
        store.storage.write_file(f"{store.job_directory}/{name}", b"12345")
    file_sizes = [("intact", 5), ("truncated", 6), ("extended", 4), ("missing", 5)]
    assert find_lost_files(store, file_sizes) == ("truncated", "extended", "missing")


@pytest.mark.parametrize(
    ("read_seconds", "write_seconds", "failure_count", "is_lost"),
    [(0, 0, 2, False), (0, 0, 3, True), (30, 0, 2, True), (30, 10, 1, False), (30, 0, 1, False)],
    ids=["transient errors", "persistent errors", "two timeouts", "timeout in an outage", "timeout after an outage"],
)
def test_read_errors(store, monkeypatch, read_seconds, write_seconds, failure_count, is_lost):
    store.storage.write_file(f"{store.job_directory}/file", b"1")
    durations, errors = [], [OSError(errno.EIO, "injected")] * failure_count

    def read_file(*arguments, **options):
        if errors:
            durations.append(read_seconds)
            raise errors.pop()
        return b"1"

    monkeypatch.setattr(PosixStorage, "read_file", read_file)
    monkeypatch.setattr(records, "probe_write", lambda directory: durations.append(write_seconds))
    monkeypatch.setattr("partita.storage.lost_files.probe_write", lambda directory: None)
    monkeypatch.setattr(records, "time", SimpleNamespace(monotonic=lambda: sum(durations)))
    assert bool(find_lost_files(store, [("file", 1)])) == is_lost


def test_concurrent_checks_leave_threads_of_a_fuse_mount_free(store, monkeypatch):
    blocked_paths, is_released = [], threading.Event()

    def read_file(storage, path, *arguments, **options):
        blocked_paths.append(path)
        is_released.wait()
        return b"1"

    monkeypatch.setattr(PosixStorage, "read_file", read_file)
    with ThreadPoolExecutor(12) as pool:
        checks = [pool.submit(find_lost_files, store, [(str(index), 1) for index in range(20)]) for _ in range(12)]
        wait_until(lambda: len(blocked_paths) > 1, "reads block")
        time.sleep(0.2)
        blocked_count = len(blocked_paths)
        is_released.set()
    assert blocked_count < 10
    assert [check.result() for check in checks] == [()] * 12


def test_error_of_one_read_ends_the_check(store, monkeypatch):
    def read_file(storage, path, *arguments, **options):
        if path == "3":
            raise OSError(errno.ENOTCONN, "injected")
        return b"1"

    monkeypatch.setattr(PosixStorage, "read_file", read_file)
    with pytest.raises(StorageUnavailableError, match="injected"):
        find_lost_files(store, [(str(index), 1) for index in range(1000)])
