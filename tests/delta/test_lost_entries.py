"""The loss of a table's last log entries is reported, and no job builds on the remaining versions."""

import shutil

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.client.verification import verify_path
from partita.model.errors import PlanningError
from partita.storage.crash_points import CrashPoint
from partita.storage.delta import log, snapshot
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import hide_directory


@pytest.fixture
def path(tmp_path):
    for day in range(3):
        TableJob(f"SELECT {day}::BIGINT AS id", tmp_path / "table", append=True).commit()
    return tmp_path / "table"


def remove_entries(path, versions):
    for version in versions:
        (path / log.get_entry_path("", version)).unlink()


def test_entry_that_a_cache_hides_is_not_reported_as_lost(path, monkeypatch):
    hide_directory(monkeypatch, path / log.get_entry_path("", 2), 30)
    assert snapshot.read_latest_snapshot(PosixStorage(path), str(path)).version == 2


@pytest.mark.parametrize("lost_versions", [[2], [1, 2], [0, 1, 2], None])
def test_every_command_reports_the_loss(path, lost_versions):
    vacuum_table(path, 0)
    remove_entries(path, lost_versions) if lost_versions else shutil.rmtree(path / "_delta_log")
    message = f"{2:020}.json is missing"
    assert message in verify_path(path, None).problems[0]
    for run_command in (
        lambda: TableJob(f"FROM delta_scan('{path}')", path.with_name("copy")),
        lambda: TableJob("SELECT 3::BIGINT AS id", path, append=True),
        lambda: TableJob("SELECT 3::BIGINT AS id", path),
        lambda: vacuum_table(path, 0),
    ):
        with pytest.raises(PlanningError, match=message):
            run_command()


def test_earlier_version_can_be_read_and_the_lost_one_discarded(path):
    remove_entries(path, [2])
    assert TableJob(f"FROM delta_scan('{path}', version = 1)", path.with_name("copy")).commit().row_count == 2
    (path / verify_path(path, None).problems[0].rpartition(" ")[2].rstrip(".")).unlink()
    TableJob("SELECT 7::BIGINT AS id", path, append=True).commit()
    assert_table_equals(path, "SELECT unnest([0, 1, 7]) AS id")
    assert verify_path(path, None).problems == ()


def test_loss_is_reported_after_another_program_has_taken_the_version(path):
    remove_entries(path, [2])
    write_deltalake(path, pa.table({"id": [7]}), mode="append")
    assert f"{2:020}.json: does not match" in verify_path(path, None).problems[0]
    with pytest.raises(PlanningError, match="damaged"):
        TableJob(f"FROM delta_scan('{path}')", path.with_name("copy"))


def test_commit_that_is_finished_after_a_crash_is_marked(path):
    job = TableJob("SELECT 3::BIGINT AS id", path, append=True)
    job.commit(CrashPoint.VERSION_AFTER_LINK)
    remove_entries(path, [3])
    assert job.has_crashed and verify_path(path, None).problems


def test_commit_between_the_listings_of_log_and_marks_is_no_loss(path, monkeypatch):
    def commit_first(*arguments):
        monkeypatch.undo()
        job.commit()
        return snapshot.find_later_commit(*arguments)

    job = TableJob("SELECT 3::BIGINT AS id", path, append=True)
    monkeypatch.setattr(snapshot, "find_later_commit", commit_first)
    assert snapshot.read_latest_snapshot(PosixStorage(path), str(path)).version == 3
