"""A removal frees the space of an exchange file at once, and never changes a file that has another name."""

import errno
import math
import os
import shutil
import signal
import socket
import stat
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from partita.client.job import JobClient
from partita.control.threads import start_daemon_call
from partita.driver.node import _probe_unless_full
from partita.model.job import Cancellation, EpochRecord, Failure, JobHistory
from partita.storage.cleanup import clean_up_job, discard_directory, remove_entries, remove_unrecorded_files
from partita.storage.close_pacing import CloseBudget
from partita.storage.cluster import claim_epoch
from partita.storage.committer import publish_output
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.reports import write_status
from partita.storage.reserve import write_reserved_decisions
from partita.storage.space_release import MIN_TRUNCATED_BYTES
from partita.storage.write_slots import hold_write_slot, mark_driver_mount
from tests.support.cluster import wait_until
from tests.support.intercepted_storage import intercept_once, run_before
from tests.support.jobs import create_job, stage_files, write_output_file
from tools.moosefs import MooseFs, get_skip_reason, run_local_moosefs

CONTENT = b"x" * MIN_TRUNCATED_BYTES
pytestmark = pytest.mark.skipif(bool(get_skip_reason()), reason=get_skip_reason() or "")


@pytest.fixture(scope="module")
def mount_paths(tmp_path_factory):
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), mount_count=2, has_client_caches=True) as (_, paths):
        yield paths


@pytest.fixture
def storage(mount_paths, tmp_path):
    storage = initialize_storage(mount_paths[0] / tmp_path.name)
    storage.create_directory("work-job")
    return storage


@pytest.fixture
def other_root(mount_paths, tmp_path):
    """The storage directory on another machine."""
    return mount_paths[1] / tmp_path.name


def read_sizes_after_removal(storage, names):
    """Returns the sizes that a process sees which opened the files before their removal."""
    for name in names:
        storage.write_file(f"work-job/{name}", CONTENT)
    descriptors = [os.open(storage.resolve_path(f"work-job/{name}"), os.O_RDONLY) for name in names]
    assert discard_directory(storage, "work-job") == len(names)
    sizes = [len(os.read(descriptor, len(CONTENT))) for descriptor in descriptors]
    for descriptor in descriptors:
        os.close(descriptor)
    return sizes


def test_only_an_exchange_file_is_truncated(storage):
    assert read_sizes_after_removal(storage, ["0.exchange", "_0.part"]) == [0, len(CONTENT)]


@pytest.mark.parametrize("ending", ["failed attempt", "cancelled", "committed", "output removed"])
def test_output_file_is_truncated_only_if_it_was_never_published(storage, ending):
    store = create_job(storage, "parts", output_path := Path(f"{storage.directory}-output"))
    output_file = write_output_file(store, "_0.part", [index * 7919 for index in range(300_000)])
    storage.write_file(f"{store.job_directory}/_1.part", CONTENT)
    directory = Path(storage.resolve_path(store.job_directory))
    with (directory / "_0.part").open("rb") as file, (directory / "_1.part").open("rb") as lost_file:
        if ending == "failed attempt":
            remove_unrecorded_files(store, ["_1.part"])
        elif ending == "cancelled":
            clean_up_job(store, store.commit_latest_decision(Cancellation()))
        else:
            history = store.commit_decision(store.read_history(), stage_files(store, [output_file]))
            history = publish_output(store, store.read_spec(), history)
            next(output_path.glob("*.parquet")).unlink()  # Its reader still has it open.
            if ending == "output removed":
                shutil.rmtree(output_path)
            clean_up_job(store, history)
        assert output_file.size_bytes > MIN_TRUNCATED_BYTES
        assert len(file.read()) == (0 if ending == "cancelled" else output_file.size_bytes)
        assert lost_file.read() == (CONTENT if ending == "output removed" else b"")


def test_process_opens_a_bounded_number_of_files_for_truncation(storage, monkeypatch):
    monkeypatch.setattr("partita.storage.posix.truncation_budget", CloseBudget(2))
    sizes = read_sizes_after_removal(storage, [f"{index}.exchange" for index in range(3)])
    assert sorted(sizes) == [0, 0, len(CONTENT)]


def test_file_that_another_mount_links_during_the_removal_stays_whole(storage, other_root):
    storage.write_file("work-job/0.exchange", CONTENT)
    link_file = run_before(lambda: os.link(other_root / "work-job/0.exchange", other_root / "retained"))
    client = intercept_once(storage, "remove_file", "0.exchange", link_file)
    assert remove_entries(client, "work-job", ["0.exchange"], is_intermediate=True) == 1
    assert (other_root / "retained").read_bytes() == CONTENT


def test_file_without_a_link_cannot_get_one_from_a_mount_with_a_cached_link_count(storage, other_root):
    storage.write_file("work-job/0.exchange", CONTENT)
    with (other_root / "work-job/0.exchange").open("rb") as file, storage._open("", os.O_PATH) as directory:
        storage.discard_file("work-job/0.exchange")
        with pytest.raises(FileNotFoundError):
            os.link(f"/proc/self/fd/{file.fileno()}", other_root / "retained", src_dir_fd=directory)


WRITER_PROGRAM = """
import sys, threading, time
from pathlib import Path
from partita.execution.file_writer import DurableFileWriter
from partita.storage.posix import PosixStorage

path = Path(sys.argv[1])
for index in range(6):
    if sys.argv[2] == "task":
        (writer := DurableFileWriter(Path(f"{path}-{index}"))).write(b"data")
        threading.Thread(target=writer.finish).start()
    else:
        threading.Thread(target=PosixStorage(path.parents[1]).write_file, args=(f"{path}-{index}", b"data")).start()
time.sleep(1)
print(flush=True)
"""


def test_blocked_writes_of_several_processes_leave_a_full_mount_usable(tmp_path, monkeypatch):
    (disk_directory := tmp_path / "moosefs/chunkserver0/disk").mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=500M", "tmpfs", disk_directory], check=True)
    service, writers, pool = MooseFs(tmp_path / "moosefs"), [], ThreadPoolExecutor(1)
    try:
        # The master counts 64 MiB for each new chunk, so several files would end the wait before the disk is full.
        storage = PosixStorage(service.start_local(chunkserver_count=1)[0])
        storage.create_directory("scratch")
        storage.create_empty_file("scratch/old")
        storage.write_file("scratch/block", b"0")
        subprocess.run(["fallocate", "--length=250M", disk_directory / "other"], check=True)  # MooseFS leaves 256 MiB.
        storage.write_file("scratch/block", b"0")  # An idle chunkserver measures its disk only once a minute.
        wait_until(lambda: not os.statvfs(storage.directory).f_bavail, "the master reports no space")
        for index, kind in enumerate(["task", "task", "record", "record"]):
            arguments = ["-c", WRITER_PROGRAM, f"{storage.directory}/scratch/{index}", kind]
            writers.append(
                subprocess.Popen([sys.executable, *arguments], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
            )
        pool.submit(lambda: [writer.stdout.readline() for writer in writers]).result(60)
        pool.submit(storage.discard_file, "scratch/old").result(30)
        monkeypatch.setattr("partita.storage.write_slots._MAX_WAIT_SECONDS", 0)
        assert pool.submit(storage.write_file, "scratch/new", b"data").exception(30).errno == errno.ENOSPC
        pool.submit(storage.write_file, "scratch/block", b"1").result(30)
    finally:
        service.stop()
        for writer in writers:
            writer.kill()
            writer.communicate()
        pool.shutdown()
        subprocess.run(["umount", "--lazy", disk_directory], check=True)


HOLDER_PROGRAM = """
import contextlib, os, sys
from partita.storage import write_slots

descriptor = os.open(sys.argv[1], os.O_RDONLY)
with contextlib.ExitStack() as stack:
    for _ in range(write_slots._APPENDING_SLOT_COUNT):
        stack.enter_context(write_slots.hold_write_slot(sys.argv[1], descriptor, is_appending=True))
    print(flush=True)
    sys.stdin.read()
"""


def test_write_slots_expire_only_while_their_holder_is_paused(storage):
    def acquire_slot():
        with (
            storage._open("", os.O_RDONLY) as descriptor,
            hold_write_slot(storage.directory, descriptor, is_appending=True),
        ):
            pass

    command = [sys.executable, "-c", HOLDER_PROGRAM, storage.directory]
    with (
        ThreadPoolExecutor(1) as pool,
        socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as marker,
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as holder,
    ):
        try:
            mark_driver_mount(storage.directory, marker)
            holder.stdout.readline()
            acquisition = pool.submit(acquire_slot)
            assert not wait([acquisition], 9).done  # Over two periods.
            holder.send_signal(signal.SIGSTOP)
            acquisition.result(30)
        finally:
            holder.kill()


@pytest.mark.parametrize("has_space", [False, True], ids=["full", "quota"])
def test_blocked_write_delays_no_takeover_and_no_failure(storage, monkeypatch, has_space):
    def sync_after_release(descriptor):
        if stat.S_ISREG(os.fstat(descriptor).st_mode):
            is_released.wait()

    write_reserved_decisions(storage)
    store, is_released = create_job(storage, "blocked", Path(f"{storage.directory}-output")), threading.Event()
    usage = shutil.disk_usage(storage.directory)._replace(total=1 << 40, free=1 << 39 if has_space else 63 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr("partita.storage.blocked_writes._CHECK_SECONDS", 0.3)
    monkeypatch.setattr("partita.storage.blocked_writes._MAX_WRITE_SECONDS", 0.3 if has_space else math.inf)
    monkeypatch.setattr("partita.storage.job_store.FAILOVER_SECONDS", 0.3)
    monkeypatch.setattr(os, "fsync", sync_after_release)
    try:
        record = EpochRecord(1, "driver", "127.0.0.1", 0)
        assert start_daemon_call(claim_epoch, storage, record).result(60) == record
        assert "No space" in str(start_daemon_call(write_status, store, JobHistory(), "status").exception(60))
        start_daemon_call(_probe_unless_full, storage).result(60)
        assert start_daemon_call(store.commit_latest_decision, Failure("stalled", 1.0)).result(60).state == "failed"
    finally:
        is_released.set()
    wait_until(
        lambda: not list(Path(storage.directory).rglob("*.tmp")), "the abandoned writes have removed their files"
    )


def test_slow_write_on_a_nearly_full_mount_keeps_the_cause_of_a_failure(storage, monkeypatch):
    write_reserved_decisions(storage)
    store = create_job(storage, "slow", Path(f"{storage.directory}-output"))
    usage = shutil.disk_usage(storage.directory)._replace(total=1 << 40, free=1 << 34)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr("partita.storage.blocked_writes._CHECK_SECONDS", 0.1)
    monkeypatch.setattr(os, "fsync", lambda _: time.sleep(0.5))
    assert store.commit_latest_decision(Failure("the cause", 1.0)).failure_message == "the cause"


def test_cancel_starts_no_write_on_a_nearly_full_mount(storage, monkeypatch):
    write_reserved_decisions(storage)
    store = create_job(storage, "full", Path(f"{storage.directory}-output"))
    usage = shutil.disk_usage(storage.directory)._replace(total=1 << 40, free=63 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    client = intercept_once(storage, "write_file", "decision-0", lambda _: pytest.fail("the write would block"))
    assert JobClient.open(client, store.job_id).cancel() == "cancelled"
