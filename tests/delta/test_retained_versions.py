"""Vacuum reports a version as retained only if it still has its files."""

import pyarrow as pa
from deltalake import write_deltalake

from partita.storage.delta.vacuum import vacuum_table
from tests.support.delta import TableJob, read_with_deltalake


def test_versions_that_an_earlier_vacuum_emptied_are_not_retained(tmp_path):
    path = tmp_path / "table"
    for row_count in (1, 2, 3):
        TableJob(f"FROM range({row_count})", path, full_refresh=True).commit()
    assert vacuum_table(path).first_retained_version == 0
    assert vacuum_table(path, 0).first_retained_version == 2
    write_deltalake(path, pa.table({"range": [7]}), mode="overwrite")
    assert vacuum_table(path).first_retained_version == 2
    assert read_with_deltalake(path, 2).num_rows == 3
    assert vacuum_table(path, 0).first_retained_version == 3
    write_deltalake(path, pa.table({"range": [8]}), mode="overwrite")
    assert vacuum_table(path, 0).first_retained_version == vacuum_table(path).first_retained_version == 4
