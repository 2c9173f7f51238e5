"""Tables that lack log entries. The documented rollback removes the last ones, with their commit marks."""

from contextlib import nullcontext

import duckdb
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


@pytest.mark.parametrize("rejected_texts", [("aa", "a"), ("z", "z", "a")])
def test_vacuum_keeps_the_rejected_files_and_manifest_of_each_retained_version(tmp_path, rejected_texts):
    path, input_path = tmp_path / "table", tmp_path / "input.parquet"
    rows = "SELECT range % 200 AS url, range AS id, repeat(md5(range::VARCHAR), 20) AS body FROM range(300)"
    duckdb.sql(f"COPY ({rows}) TO '{input_path}'")
    unique_rows = f"FROM '{input_path}' QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1"
    queries = [f"FROM ({unique_rows}) WHERE NOT contains(body, '{text}')" for text in rejected_texts]
    for query in queries:
        TableJob(query, path).commit()
    assert vacuum_table(path).removed_file_count == 0
    discard_version(path, len(queries) - 1)
    assert not list_problems(path)
    assert assert_table_equals(path, queries[-2])


def test_pointer_to_a_discarded_checkpoint_is_reported_until_it_is_removed(tmp_path):
    path = tmp_path / "table"
    for row_count in (100, 1, 2):
        TableJob(f"FROM range({row_count})", path).commit()
    DeltaTable(path).create_checkpoint()
    for version in (2, 1):
        discard_version(path, version)
    next(path.glob("_delta_log/*.checkpoint.parquet")).unlink()
    (problem,) = list_problems(path)
    assert "_last_checkpoint: names version 2" in problem
    with pytest.raises(PlanningError, match="_last_checkpoint"):
        TableJob("FROM range(2)", path)
    (path / "_delta_log/_last_checkpoint").unlink()
    assert not list_problems(path)
    assert assert_table_equals(path, "FROM range(100)") == 100
