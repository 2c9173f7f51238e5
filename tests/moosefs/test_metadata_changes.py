"""The changes that one file or task adds to the log of MooseFS's master, which a durable master fsyncs one by one."""

import random
import re
import threading
import time
from collections import Counter
from contextlib import contextmanager

import pytest

from partita.execution.file_writer import DurableFileWriter
from partita.execution.io_buffers import BUFFER_BYTES
from partita.execution.moosefs_checksums import CHUNK_BYTES
from partita.storage.commit_directory import create_staging_directory
from partita.storage.committer import link_output_files
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tests.storage.test_early_staging import write_attempt
from tests.support.jobs import create_job
from tests.support.tasks import create_context
from tools.moosefs import get_skip_reason, run_local_moosefs

PAUSE_SECONDS = 0.2
"""Longer than the idle timeout of a mount's write session."""


@pytest.fixture(scope="module")
def moosefs(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), 2, MOUNT_TIMEOUT_SECONDS, True) as instance:
        yield instance


@contextmanager
def count_changes(service):
    path, counts = service.state_directory / "master" / "changelog.0.mfs", Counter()
    start = path.stat().st_size
    yield counts
    counts.update(re.findall(r"^\d+: \d+\|(\w+)", path.read_bytes()[start:].decode(), re.MULTILINE))


def test_pauses_within_a_chunk_start_no_write_session(moosefs, tmp_path):
    service, (writer, reader) = moosefs
    block = random.Random(0).randbytes(BUFFER_BYTES + 1)
    permits = create_context(tmp_path, memory_limit_bytes=1 << 30).buffer_permits
    with count_changes(service) as counts, DurableFileWriter(writer / "slow", 0, permits) as file:
        for _ in range(CHUNK_BYTES // BUFFER_BYTES - 1):
            file.write(block)
            time.sleep(PAUSE_SECONDS)
        file.finish()
    assert 2 <= counts["WRITE"] <= 5  # A busy machine can pause the writing thread. Each pause would make it 15.
    assert (reader / "slow").read_bytes() == block * (CHUNK_BYTES // BUFFER_BYTES - 1)


@pytest.mark.parametrize("is_output", [False, True])
def test_file_of_several_write_sessions_logs_no_write_times(moosefs, is_output):
    service, (writer, reader) = moosefs
    name, started_at = f"long-{is_output}", time.time()
    with (
        count_changes(service) as counts,
        DurableFileWriter(writer / name, 0, threading.Semaphore(1), is_output=is_output) as file,
    ):
        for _ in range(4):
            file.write(bytes(2 * BUFFER_BYTES))
            time.sleep(1.1)
        file.finish()
    assert counts["AMTIME"] <= 1 and counts["ATTR"] == 2  # A report can precede the first ATTR.
    assert started_at < (reader / name).stat().st_mtime < time.time() + 1


def test_task_logs_one_change_for_its_record_and_one_for_its_link(moosefs):
    service, (driver_root, worker_root) = moosefs
    store = create_job(initialize_storage(driver_root / "storage"), "job", driver_root / "output")
    staging, plan = create_staging_directory(store, 1, overwrite=False), store.read_plan()
    worker = JobStore(PosixStorage(worker_root / "storage"), "job", store.submission_id)
    with count_changes(service) as counts:
        assert worker.read_running_plan() == plan
    assert counts["ACQUIRE"] == 1
    _, manifest = write_attempt(worker, "attempt", 1)
    with count_changes(service) as counts:
        assert worker.commit_task(manifest).outcome == "won"
        link_output_files(worker, staging, plan.sink, [manifest])
    assert [counts[name] for name in ("SYMLINK", "LINK", "CREATE", "UNLINK")] == [1, 1, 0, 0]
