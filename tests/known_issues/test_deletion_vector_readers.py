"""Tables that other programs cannot read."""

import duckdb
import pytest

from tests.support.delta import TableJob, read_with_deltalake

MAX_READABLE_VECTOR_COUNT = 512
FILE_COUNT = 600


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="deltalake 1.8 can deadlock on over 512 deletion vectors")
def test_deltalake_reads_a_table_whose_refresh_changed_many_files(tmp_path):
    duckdb.sql(
        f"COPY (SELECT id, id % {FILE_COUNT} AS part FROM range({20 * FILE_COUNT}) t(id)) TO '{tmp_path}/rows.parquet'"
    )
    query = f"FROM '{tmp_path}/rows.parquet' ANTI JOIN '{tmp_path}/blocked-*.parquet' USING (id)"
    for count in (0, FILE_COUNT):
        duckdb.sql(f"COPY (FROM range({count}) t(id)) TO '{tmp_path}/blocked-{count}.parquet'")
        TableJob(query, tmp_path / "table", options=", PARTITION_BY (part)").commit()
    entry = (tmp_path / "table/_delta_log" / f"{1:020}.json").read_text()
    assert entry.count('"storageType":"u"') <= MAX_READABLE_VECTOR_COUNT  # The deadlock itself depends on timing.
    assert len(read_with_deltalake(tmp_path / "table")) == 19 * FILE_COUNT
