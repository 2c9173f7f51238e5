"""Tables that lack log entries. The documented rollback removes the last ones, with their commit marks."""

from contextlib import nullcontext

import pytest
from deltalake import DeltaTable

from partita.model.errors import PlanningError
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.delta.verification import verify_table
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, assert_table_equals


def discard_version(path, version):
    (path / f"_delta_log/{version:020}.json").unlink()
    (mark_path,) = path.glob(f"_data/{version}-*/_committed")
    mark_path.unlink()


def list_problems(path):
    return verify_table(read_latest_snapshot(PosixStorage(path), str(path))).problems


def test_checkpoint_of_a_discarded_version_is_reported_until_it_is_removed(tmp_path):
    path = tmp_path / "table"
    for row_count in (100, 1):
        TableJob(f"FROM range({row_count})", path).commit()
    DeltaTable(path).create_checkpoint()
    discard_version(path, 1)
    (problem,) = list_problems(path)
    assert "keeps the discarded version 1 current" in problem
    for use_table in (lambda: vacuum_table(path, 0), lambda: TableJob("FROM range(2)", path)):
        with pytest.raises(PlanningError, match="discarded version 1"):
            use_table()
    for checkpoint_path in path.glob("_delta_log/*checkpoint*"):
        checkpoint_path.unlink()
    assert not list_problems(path)
    assert assert_table_equals(path, "FROM range(100)") == 100


def test_vacuum_reports_the_files_of_a_discarded_version_but_not_those_of_a_running_job(tmp_path):
    path = tmp_path / "table"
    for row_count in (1, 2, 3):
        TableJob(f"FROM range({row_count})", path).commit()
    discard_version(path, 2)
    discard_version(path, 1)
    discarded_paths = tuple(str(item.relative_to(path)) for item in path.glob("_data/2-*/*.data"))
    TableJob("FROM range(0)", path, purge_deleted=True).commit()
    (running_directory := path / "_data/2-0123456789abcdef").mkdir()
    (running_directory / "part-0.data").write_bytes(b"PAR1")
    assert discarded_paths and vacuum_table(path, 0).unreferenced_paths == discarded_paths


@pytest.mark.parametrize(("lost_versions", "is_refused"), [([2], True), ([0, 1, 2], False)])
def test_vacuum_keeps_recent_versions_before_a_lost_entry(tmp_path, lost_versions, is_refused):
    path = tmp_path / "table"
    for version in range(5):
        TableJob(f"SELECT {version} AS id", path).commit()
        if version in (1, 4):
            DeltaTable(path).create_checkpoint()
    data_paths = set(path.glob("_data/*/*.data"))
    for version in lost_versions:
        (path / f"_delta_log/{version:020}.json").unlink()
    with pytest.raises(PlanningError, match=r"0002\.json is missing") if is_refused else nullcontext():
        vacuum_table(path)
    assert set(path.glob("_data/*/*.data")) == data_paths
