"""A table can have more readers than its input, so its files must not disclose a column that the query drops."""

import duckdb
import pytest

ACCOUNT_IDS = "SELECT range * 7919 + 1000000 AS account_id FROM range(2000)"


@pytest.mark.parametrize(
    "clause",
    [
        "QUALIFY row_number() OVER (PARTITION BY account_id ORDER BY url) = 1",
        "WHERE strlen(text) > 200 OR account_id < 5",
        "WHERE strlen(text) > 200 AND CAST(account_name AS BIGINT) > 5",
    ],
)
def test_dropped_column_and_its_hash_are_not_stored(crawl, clause):
    input_path = crawl.directory / "accounts.parquet"
    duckdb.execute(
        f"""COPY (SELECT *, account_id::VARCHAR AS account_name FROM {crawl.source} POSITIONAL JOIN ({ACCOUNT_IDS}))
        TO '{input_path}'"""
    )
    for _ in range(2):
        change = crawl.run_job(f"SELECT url, text FROM '{input_path}' {clause}")
    assert change.reused_row_count == change.row_count
    files = f"read_parquet('{crawl.table_path}/_data/*/*.data', union_by_name = true)"
    stored = f"SELECT unnest([*COLUMNS(*)]) FROM (SELECT COLUMNS('^__partita')::VARCHAR FROM {files})"
    dropped = f"SELECT unnest([account_id::VARCHAR, hash(account_id)::VARCHAR]) FROM ({ACCOUNT_IDS})"
    assert duckdb.sql(f"{stored} INTERSECT {dropped} LIMIT 3").fetchall() == []
