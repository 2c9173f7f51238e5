import duckdb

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
