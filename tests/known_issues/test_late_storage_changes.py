"""Files that change after the last check of them."""

import os

import pytest

from partita.storage.cleanup import empty_trash
from partita.storage.mount import initialize_storage
from tests.delta.test_log_damage import change_entry
from tests.sources.test_replaced_files import refresh_table, submit_query
from tests.storage.test_staged_damage import get_staged_path, publish_intent
from tests.support.delta import TableJob, assert_table_equals
from tests.support.in_process_cluster import InProcessCluster
from tests.support.jobs import commit_intent, create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a publication checks the names of files, not sizes")
def test_file_that_is_truncated_after_the_commit_intent_fails_the_job(tmp_path):
    store = create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "clean")
    commit_intent(store, [1])
    os.truncate(min(get_staged_path(store).glob("*.parquet")), 50)
    assert publish_intent(store).state == "failed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the full refresh could remove only the damaged path")
def test_entry_that_is_restored_after_a_full_refresh_adds_no_rows(tmp_path):
    TableJob("SELECT 1 AS id", path := tmp_path / "table").commit()
    change_entry(path, 0, lambda entry: entry.replace(b"part-", b"pars-"))
    TableJob("SELECT 2 AS id", path, full_refresh=True).commit()
    change_entry(path, 0, lambda entry: entry.replace(b"pars-", b"part-"))
    assert_table_equals(path, "SELECT 2 AS id")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="removing a hard link sets the file's change time")
def test_input_is_reused_after_its_cleanup_in_another_storage_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    writer, reader = InProcessCluster(tmp_path / "writer"), InProcessCluster(tmp_path / "reader")
    query = "SELECT range AS id, repeat(md5(range::VARCHAR), 40) AS text FROM range(100)"
    with monkeypatch.context() as patch:
        patch.setattr("partita.storage.cleanup.remove_tree", lambda *_: 0)
        writer.run_job(submit_query(writer, query))
    refresh_table(reader, "'output/*.parquet'")
    empty_trash(writer.storage)
    assert refresh_table(reader, "'output/*.parquet'") == 100
