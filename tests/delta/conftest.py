import duckdb
import pytest

from tests.support.delta import TableJob, assert_table_equals


class Crawl:
    """Starts with two files of 1,000 distinct URLs each. Every tenth text is too short."""

    def __init__(self, directory):
        self.directory = directory
        self.table_path = directory / "table"
        self.source = f"'{directory}/pages-*.parquet'"
        self.newest = f"FROM {self.source} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1"
        self.query = f"FROM ({self.newest}) WHERE strlen(text) >= 200"
        self.write_pages("m", "range(0, 1000)")
        self.write_pages("n", "range(1000, 2000)")

    def write_pages(self, name, ids):
        duckdb.execute(
            f"""COPY (SELECT id, 'site' || id % 10000 AS url, id % 3 AS part,
            repeat(md5(id::VARCHAR), if(id % 10, 9, 1)) AS text FROM {ids} AS t(id))
            TO '{self.directory}/pages-{name}.parquet'"""
        )

    def plan_job(self, query=None, **arguments):
        return TableJob(query or self.query, self.table_path, **arguments)

    def run_job(self, query=None, **arguments):
        change = self.plan_job(query, **arguments).commit()
        assert assert_table_equals(self.table_path, query or self.query) == change.row_count
        return change

    def refresh_with_deletions(self):
        self.run_job()
        self.write_pages("a", "range(10000, 10050)")
        assert self.run_job().deleted_row_count == 45


@pytest.fixture
def crawl(tmp_path):
    return Crawl(tmp_path)
