import duckdb
import pytest

from partita.storage.delta.vacuum import vacuum_table


def test_purge_removes_the_hidden_columns_of_excluded_rejected_rows(crawl):
    def count_rejected_rows():
        vacuum_table(crawl.table_path, 0)
        return duckdb.sql(f"SELECT count(*) FROM read_parquet('{crawl.table_path}/_data/*/rejected-*')").fetchall()

    crawl.run_job()
    crawl.write_pages("m", "range(100, 1000)")
    crawl.run_job()
    assert count_rejected_rows() == [(290,)]
    crawl.run_job(purge_deleted=True)
    assert count_rejected_rows() == [(190,)]


@pytest.mark.parametrize("bound", ["{}", "{} + (now() < TIMESTAMPTZ '2000-01-01')::INTEGER"])
def test_rejected_rows_store_no_measures(crawl, bound):
    rows = f"FROM ({crawl.newest}) WHERE strlen(text) >= {bound}"
    template = f"FROM ({rows}) WHERE ascii(text) < {{}}"
    for thresholds in [(200, 60), (200, 60), (20, 60), (20, 99), (200, 99), (200, 60), (289, 60), (20, 60)]:
        crawl.run_job(template.format(*thresholds))
        files = f"read_parquet('{crawl.table_path}/_data/*/rejected-*')"
        assert duckdb.sql(f"SELECT count(COLUMNS('measure')) FROM {files}").fetchall() == [(0, 0)]
