"""A file with another inode number fails a job, but only where inode numbers identify files."""

import itertools
import os
import shutil
from pathlib import Path

import pytest

from partita.model.errors import PermanentTaskError
from partita.sources import inodes
from partita.storage.file_systems import find_mount
from tests.state.test_input_metadata_changes import (
    FILE_COUNT,
    change_before_reads,
    read_rows,
    submit_query,
    write_file,
)
from tests.support.in_process_cluster import InProcessCluster

REPLACEMENT_ERROR = "changed after the job started: it was replaced by another file"


@pytest.fixture(params=["parquet", "csv"])
def query(request, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    set_file_system(monkeypatch, "ext4")  # tmp_path may be on an overlay.
    os.mkdir("in")
    for index in range(FILE_COUNT):
        write_file(f"in/{index}.{request.param}", 100 + index, 200 + index)
    return f"SELECT id FROM 'in/*.{request.param}'"


def set_file_system(monkeypatch, file_system):
    monkeypatch.setattr(inodes, "read_mount_table", lambda: f"source / {file_system} rw 0 0".encode())


def rotate_files():
    for target_path, source_path in itertools.pairwise(["moved", *sorted(Path("in").iterdir()), "moved"]):
        os.rename(source_path, target_path)


def replace_files_with_copies():
    for path in list(Path("in").iterdir()):
        os.link(path, f"backup-{path.stat().st_ino}")  # Prevents the reuse of its inode number.
        os.rename(shutil.copy2(path, "copy"), path)


def replace_directory_with_copy():
    os.rename("in", backup_directory := f"backup-{os.stat('in').st_ino}")
    shutil.copytree(backup_directory, "in")


@pytest.mark.parametrize("change_input", [rotate_files, replace_files_with_copies])
def test_replacement_during_the_scan_fails_each_run_until_it_is_resumed(tmp_path, monkeypatch, query, change_input):
    cluster = InProcessCluster(tmp_path / "storage")
    job = submit_query(cluster, query)
    for _ in range(2):
        with monkeypatch.context() as patch, pytest.raises(PermanentTaskError, match=REPLACEMENT_ERROR):
            change_before_reads(patch, cluster, change_input, [1])
            cluster.run_job(job)
        job.resume()
    cluster.run_job(job)
    assert read_rows() == read_rows(query)


def test_replacement_before_the_snapshot_fails_the_job(tmp_path, query):
    cluster = InProcessCluster(tmp_path / "storage")
    job, path = submit_query(cluster, query), max(Path("in").iterdir())
    path.rename(path.with_stem("unlisted"))
    write_file(str(path), 300, 301)
    with pytest.raises(PermanentTaskError, match=f"{path} {REPLACEMENT_ERROR}"):
        cluster.run_job(job)


@pytest.mark.parametrize("change_input", [replace_files_with_copies, replace_directory_with_copy])
def test_resume_accepts_restored_files_beside_a_new_one(tmp_path, query, change_input):
    cluster, expected = InProcessCluster(tmp_path / "storage"), read_rows(query)
    job, path = submit_query(cluster, query), max(Path("in").iterdir())
    path.rename("moved")
    with pytest.raises(PermanentTaskError, match="missing"):
        cluster.run_job(job)
    os.rename("moved", path)
    change_input()
    write_file(str(path.with_stem("new")), 300, 301)
    job.resume()
    cluster.run_job(job)
    assert read_rows() == expected


@pytest.mark.parametrize(
    ("file_system", "is_storage_mount", "change_input"),
    [
        ("ext4", True, replace_directory_with_copy),
        ("ext4", False, replace_files_with_copies),
        ("fuse.sshfs", True, replace_files_with_copies),
    ],
)
def test_incomparable_inodes_repeat_no_read(tmp_path, monkeypatch, query, file_system, is_storage_mount, change_input):
    def count_reads(storage_name, change_before_read):
        cluster = InProcessCluster(tmp_path / storage_name)
        change_indexes = change_before_reads(monkeypatch, cluster, change_before_read, range(500))
        cluster.run_job(submit_query(cluster, query))
        assert read_rows() == read_rows(query)
        return len(change_indexes)

    set_file_system(monkeypatch, file_system)
    monkeypatch.setattr(inodes, "is_on_same_mount", lambda *_: is_storage_mount)
    assert count_reads("control", lambda: None) == count_reads("storage", change_input) >= FILE_COUNT


@pytest.mark.parametrize(
    ("entry", "expected"),
    [(r"mfs\043host:9421 / fuse", True), ("/dev/sda / xfs", True), ("other / fuse", False), ("none / overlay", False)],
)
def test_mount_table_shows_stable_inodes(entry, expected):
    assert find_mount(Path("/data"), f"{entry} rw 0 0".encode()).has_stable_inodes == expected
