"""Faults of other Delta readers that a table with deletion vectors meets."""

import duckdb
import polars as pl

from tests.support.delta import TableJob
from tests.support.known_issues import expect_known_issue, mark_known_issue

READER_THREAD_COUNT = 512
"""deltalake 1.8 and Polars can deadlock on more deletion vectors. That is a race, so no test waits for it."""


def delete_one_row_of_each_file(directory, file_count):
    """Returns the path of a table with 19 remaining rows in each file."""
    rows = f"SELECT id, id % {file_count} AS part FROM range({20 * file_count}) t(id)"
    duckdb.sql(f"COPY ({rows}) TO '{directory}/rows.parquet'")
    query = f"FROM '{directory}/rows.parquet' ANTI JOIN '{directory}/blocked-*.parquet' USING (id)"
    for count in (0, file_count):
        duckdb.sql(f"COPY (FROM range({count}) t(id)) TO '{directory}/blocked-{count}.parquet'")
        TableJob(query, directory / "table", options=", PARTITION_BY (part)").commit()
    return directory / "table"


@mark_known_issue("a limit on the vectors would rewrite most files of a large table in each refresh")
def test_table_has_no_more_deletion_vectors_than_readers_can_load(tmp_path):
    table_path = delete_one_row_of_each_file(tmp_path, READER_THREAD_COUNT + 1)
    vector_count = (table_path / "_delta_log" / f"{1:020}.json").read_text().count('"pathOrInlineDv"')
    with expect_known_issue():
        assert vector_count <= READER_THREAD_COUNT


@mark_known_issue("Polars 2.2 ignores deletion vectors under a path that a URL escapes")
def test_polars_omits_the_deleted_rows_of_a_moved_table(tmp_path):
    table_path = delete_one_row_of_each_file(tmp_path, 1)
    assert len(pl.scan_delta(str(table_path)).collect()) == 19
    row_count = len(pl.scan_delta(str(table_path.rename(tmp_path / "moved table"))).collect())
    with expect_known_issue():
        assert row_count == 19
