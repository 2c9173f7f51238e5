"""Files that change after the last check of them."""

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.storage.cleanup import empty_trash
from tests.delta.test_log_damage import change_entry
from tests.sources.test_replaced_files import refresh_table, submit_query
from tests.support.delta import TableJob, assert_table_equals
from tests.support.in_process_cluster import InProcessCluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="another program's entry has no checksum")
def test_foreign_entry_that_is_restored_after_a_full_refresh_without_a_checkpoint_adds_no_rows(tmp_path, monkeypatch):
    monkeypatch.setattr("partita.storage.committer.write_checkpoint_if_due", lambda *_: None)
    write_deltalake(path := tmp_path / "table", pa.table({"id": [1]}))
    change_entry(path, 0, lambda entry: entry.replace(b'"add"', b'"ade"'))
    TableJob("SELECT 2::BIGINT AS id", path, full_refresh=True).commit()
    change_entry(path, 0, lambda entry: entry.replace(b'"ade"', b'"add"'))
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
