"""A Python function that logs its arguments, for jobs on an in-process cluster and for DuckDB."""

from functools import partial
from pathlib import Path

import cloudpickle
import duckdb

from partita.client.request import JobRequest
from partita.model.functions import PythonFunction
from partita.model.requirements import PYTHON_VERSION
from partita.model.settings import JobSettings
from partita.model.status import JobStatus
from tests.state.corpus import Corpus
from tests.support.delta import read_with_deltalake

_SOURCE = """
def score(text):
    with open(LOG_PATH, "a") as log_file:
        log_file.write(text[:12] + "\\n")
    if text.startswith("bad") and not __import__("os").path.exists(LOG_PATH + ".repaired"):
        raise ValueError(text)
    return sum(text.encode()) % 101 or None
"""


class Scorer:
    def __init__(self, corpus: Corpus, **options) -> None:
        self.corpus, self.options, self.log_path = corpus, options, corpus.directory / "calls"
        self.arguments: list[str] = []
        """The first characters of each argument of the latest job, sorted."""
        self.expected_arguments: set[str] = set()
        """The same for DuckDB."""
        self._job_count = 0

    def build_request(self, query: str, output_path: Path, **settings) -> JobRequest:
        code = cloudpickle.dumps(self._define_function(self.log_path))
        function = PythonFunction("score", "scalar", ("VARCHAR",), "BIGINT", code, PYTHON_VERSION, **self.options)
        script = f"COPY ({self.corpus.format_query(query)}) TO '{output_path}' (FORMAT parquet)"
        return JobRequest(script, JobSettings(**settings), functions=(function,), overwrite=True)

    def run_query(self, query: str, may_discard_runs: bool = False, **settings) -> JobStatus:
        """Compares the output with DuckDB's. With the setting table, the output is the Delta table "table"."""
        self._job_count += 1
        output_path = self.corpus.directory / ("table" if "table" in settings else f"scores-{self._job_count}")
        self.log_path.write_text("")
        cluster = self.corpus.cluster
        status = cluster.run_job(
            cluster.submit_request(self.build_request(query, output_path, **settings)), may_discard_runs
        )
        self.arguments = sorted(self.log_path.read_text().splitlines())
        if "table" in settings:
            actual = duckdb.from_arrow(read_with_deltalake(output_path)).fetchall()
        else:
            actual = self.corpus.connection.sql(f"FROM '{output_path}/*.parquet'").fetchall()
        sort_rows = list if query.endswith("ORDER BY ALL") else partial(sorted, key=repr)
        assert sort_rows(actual) == sort_rows(self.compute_expected_rows(query))
        return status

    def compute_expected_rows(self, query: str) -> list[tuple]:
        self.log_path.write_text("")
        with duckdb.connect(config={"threads": 1}) as connection:
            score = self._define_function(self.log_path)
            connection.create_function(
                "score",
                lambda text: None if text is None else score(text),
                ["VARCHAR"],
                "BIGINT",
                null_handling="special",
                exception_handling="return_null" if self.options.get("on_error") == "null" else "default",
            )
            rows = connection.sql(self.corpus.format_query(query)).fetchall()
        self.expected_arguments = set(self.log_path.read_text().splitlines())
        return rows

    @staticmethod
    def _define_function(log_path: Path):
        exec(_SOURCE, namespace := {"LOG_PATH": str(log_path)})
        return namespace["score"]
