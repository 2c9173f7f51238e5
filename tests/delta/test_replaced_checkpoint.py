"""A table's directory is emptied and used again while the checkpoint of its last job is being written."""

import shutil

import pytest

from partita.storage.delta.checkpoint import _write_checkpoint
from partita.storage.delta.snapshot import DamagedLogError
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob, assert_table_equals
from tests.support.intercepted_storage import intercept_once, run_before


def test_checkpoint_does_not_replace_the_rows_of_a_new_table(tmp_path):
    def replace_table():
        for name in ("_data", "_delta_log"):
            shutil.rmtree(path / name)
        TableJob("SELECT 2 AS id", path).commit()

    TableJob("SELECT 1 AS id", path := tmp_path / "table").commit()
    table = intercept_once(PosixStorage(path), "write_file", ".tmp", run_before(replace_table))
    with pytest.raises(DamagedLogError, match="was replaced"):
        _write_checkpoint(table, 0, 0o022, allows_damaged_entry=False)
    assert_table_equals(path, "SELECT 2 AS id")
