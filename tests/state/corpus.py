"""Input files that change between jobs on one in-process cluster. Each result is compared with DuckDB's."""

import itertools
import os
import random
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from tests.support.in_process_cluster import InProcessCluster

NEWEST = "SELECT * FROM {pages} QUALIFY row_number() OVER (PARTITION BY url ORDER BY score DESC, id) = 1"
CLEAN = f"SELECT * FROM ({NEWEST}) ANTI JOIN {{blocklist}} USING (url)"


class Corpus:
    def __init__(self, directory: Path, seed=0, config=None):
        self.directory = directory
        self.generator = random.Random(seed)
        self.cluster = InProcessCluster(directory / "storage", seed, config)
        self.state_directory = directory / "storage/state"
        self.connection = duckdb.connect(config={"threads": 1})
        self._numbers = itertools.count(1)

    def write_pages(self, name, row_count=40, url_count=60, hot_share=0.0, **columns):
        generator, first_id = self.generator, next(self._numbers) * 10_000
        keys = [0 if generator.random() < hot_share else generator.randrange(url_count) for _ in range(row_count)]
        values = {
            "id": pa.arange(first_id, first_id + row_count),
            "url": pa.array([f"u{key}" for key in keys], pa.string()),
            "score": pa.array([generator.randrange(100) for _ in keys], pa.int64()),
            "text": pa.array([f"{first_id + index} " * 200 for index in range(row_count)], pa.string()),
        }
        path = self.directory / f"{name}.parquet"
        path.parent.mkdir(exist_ok=True)
        pq.write_table(pa.table(values | columns), path, row_group_size=generator.choice([15, 1000]))
        os.utime(path, ns=(first_id + 1, first_id + 1))
        return path

    def format_query(self, query, pages="pages/*"):
        paths = [f"{self.directory}/{name}.parquet" for name in pages.split()]
        return query.format(pages=f"read_parquet({paths})", blocklist=f"'{self.directory}/blocklist/*.parquet'")

    def run_query(self, query=NEWEST, pages="pages/*", expected_query=None, max_bad_files=0, **settings):
        query, output_path = self.format_query(query, pages), self.directory / f"output-{next(self._numbers)}"
        script = f"COPY ({query}) TO '{output_path}' (FORMAT parquet)"
        status = self.cluster.run_request(JobRequest(script, JobSettings(**settings), max_bad_files=max_bad_files))
        self.assert_output_equals(output_path, expected_query or query)
        return status

    def assert_output_equals(self, output_path, query):
        actual, expected = (
            self.connection.sql(f"FROM ({sql}) ORDER BY ALL").fetchall()
            for sql in (f"FROM '{output_path}/*.parquet'", query)
        )
        assert actual == expected

    def count_reused_files(self, *arguments, **options):
        return self.run_query(*arguments, **options).reused_file_count

    def list_runs(self):
        return sorted(self.state_directory.glob("run*"))
