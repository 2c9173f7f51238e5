"""Writes the stored-format fixture of FORMAT_VERSION with real clusters.

At its top, one script has run twice: the first job committed, and the second failed with all its work saved. Each
of SCENARIOS has its own storage directory, with a job that a crash of the driver left unfinished. Another one has
written OUTPUTS, and retains their state.
"""

import contextlib
import os
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path
from typing import NamedTuple

import duckdb

import partita
from partita.model.job import FORMAT_VERSION, Failure
from partita.model.settings import JobSettings
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster

FIXTURES_DIRECTORY = Path(__file__).parent / "fixtures"
ARCHIVE_NAME = "scenarios.tar.gz"
"""Git would lose the empty directories and hard links."""
LATEST_ROWS = "FROM 'input/*.parquet' QUALIFY row_number() OVER (PARTITION BY key ORDER BY day DESC) = 1"
_RUN_WITH_FIXED_HOST_NAME = (
    "import runpy, socket, sys; socket.gethostname = lambda: 'node'; sys.argv = sys.argv[2:]; "
    "runpy.run_module(sys.argv[0], run_name='__main__')"
)
_PARENT_DIRECTORY = "/tmp"
"""The tests replace this prefix in the records, so it must not depend on TMPDIR."""
_REFRESH = {"output_format": "delta", "overwrite": True}
_APPEND = {"output_format": "delta", "append": True}


class Scenario(NamedTuple):
    query: str
    output_name: str
    options: dict
    state: str

    @property
    def script(self):
        return f"COPY ({self.query}) TO '{self.output_name}' (FORMAT parquet)"


SCENARIOS = {
    "running_function": Scenario(f"SELECT key, day, shout(text) AS text {LATEST_ROWS}", "output", {}, "running"),
    "publishing_output": Scenario(LATEST_ROWS, "output", {}, "publishing"),
    "running_table_scan": Scenario("FROM delta_scan('table')", "output", {}, "running"),
    "failed_refresh": Scenario(LATEST_ROWS, "table", _REFRESH, "failed"),
    "publishing_refresh": Scenario(LATEST_ROWS, "table", _REFRESH, "publishing"),
    "running_append": Scenario("FROM 'input/2.parquet'", "table", _APPEND, "running"),
    "publishing_append": Scenario("FROM 'input/2.parquet'", "table", _APPEND, "publishing"),
}
"""The input has three days. The table has two versions, the second with deletion vectors, of the first two days."""


class Output(NamedTuple):
    """The script writes the keys below key_count to {output}. The reader returns them."""

    script: str
    reader: str = "read_parquet('{output}/**/*.parquet')"
    options: dict = {}
    key_count: int = 296


def _build_copy(options="FORMAT parquet", query=LATEST_ROWS, target="{output}"):
    return f"COPY ({query}) TO '{target}' ({options});"


_KEYS = (
    "WITH RECURSIVE t(key) AS (SELECT key FROM 'input/*.parquet' UNION SELECT key + 1 FROM t WHERE key < 297) FROM t"
)
OUTPUTS = {
    "json": Output(_build_copy("FORMAT json"), "read_json('{output}/*.jsonl')"),
    "json_zstd": Output(_build_copy("FORMAT json, COMPRESSION zstd"), "read_json('{output}/*.jsonl.zst')"),
    "csv": Output(_build_copy("FORMAT csv, DELIMITER ';'"), "read_csv('{output}/*.csv')"),
    "csv_gzip": Output(_build_copy("FORMAT csv, COMPRESSION gzip, PARTITION_BY (day)"), "'{output}/*/*.csv.gz'"),
    "empty": Output(_build_copy("FORMAT parquet, PARTITION_BY (day)", f"{LATEST_ROWS} AND key < 0"), key_count=0),
    "shards": Output(_build_copy(), options={"shards": 2}),
    "several": Output(
        _build_copy(target="{output}/a") + _build_copy("FORMAT csv", target="{output}/b"),
        "(FROM '{output}/a/*.parquet' SEMI JOIN '{output}/b/*.csv' USING (key))",
    ),
    "script_table": Output(f"CREATE TABLE latest AS {LATEST_ROWS}; COPY latest TO '{{output}}' (FORMAT parquet)"),
    "recursion": Output(_build_copy(query=_KEYS), key_count=298),
    "cached_function": Output(_build_copy(query=f"SELECT key, measure(text) AS size FROM ({LATEST_ROWS})")),
    "appended_table": Output(_build_copy(), "delta_scan('{output}')", _APPEND),
}
"""Each name is also the id of its job. Format version 5 is the first whose fixture has them."""


def connect_session(cluster):
    session = partita.connect(cluster.storage.directory, late_materialization="on")
    session.create_function("shout", eval("lambda text: text.upper()", {}), ["VARCHAR"], "VARCHAR")  # No file name.
    session.create_function(
        "measure", eval("lambda text: len(text)", {}), ["VARCHAR"], "BIGINT", version="1", cache=True
    )
    return session


def _write_file(path, query):
    path.parent.mkdir(exist_ok=True)
    duckdb.execute(f"COPY ({query}) TO '{path}'")
    os.utime(path, (0, 0))


def _write_day(directory, day):
    rows = f"range({day * 98}, {day * 98 + 100})"
    query = f"SELECT range AS key, {day} AS day, repeat('page ' || range, 40) AS text FROM {rows}"
    _write_file(directory / f"input/{day}.parquet", query)


def _create_cluster(directory):
    cluster = Cluster(directory)
    cluster.python_command = [sys.executable, "-c", _RUN_WITH_FIXED_HOST_NAME]
    cluster.start_driver()
    cluster.start_worker()
    return cluster


def _write_finished_jobs(directory):
    _write_file(directory / "input.parquet", "SELECT range % 5 AS key, range AS value FROM range(20)")
    script = (
        f"COPY (SELECT key, max(value) AS value FROM '{directory}/input.parquet' GROUP BY key) "
        f"TO '{directory}/output' (FORMAT parquet)"
    )
    with _create_cluster(directory) as cluster:
        for expected_state in ("committed", "failed"):
            job = cluster.submit_script(script, JobSettings(bucket_count=2, bucket_output_by=("key",)))
            assert cluster.wait_for_report(job).state == expected_state


def _write_scenario(directory, scenario):
    directory.mkdir()
    with _create_cluster(directory) as cluster, contextlib.chdir(directory), connect_session(cluster) as session:
        cluster.wait_for_workers(1)
        for day in range(3):
            _write_day(directory, day)
            if day < 2 and "'table'" in scenario.script:
                status = session.submit(SCENARIOS["failed_refresh"].script, job_id=f"day{day}", **_REFRESH).wait()
                assert (status.table.deleted_row_count, status.table.reused_row_count) == (2 * day, 98 * day)
                cluster.wait_for_cleanup(JobStore(cluster.storage, f"day{day}"))
        cluster.drivers[0].kill()
        crash_point = "decision_after_link" if scenario.state == "publishing" else "decision_before_link"
        job = JobStore(cluster.storage, session.submit(scenario.script, job_id="unfinished", **scenario.options).job_id)
        cluster.start_driver(crash_point=crash_point).wait_for_crash_point()
        if scenario.state == "failed":
            job.commit_latest_decision(Failure("the job made no progress"))
        assert job.read_history().state == scenario.state


def _write_outputs(directory):
    directory.mkdir()
    with _create_cluster(directory) as cluster, contextlib.chdir(directory), connect_session(cluster) as session:
        for day in range(3):
            _write_day(directory, day)
        for name, output in OUTPUTS.items():
            session.submit(output.script, {"output": name}, job_id=name, **output.options).wait()
            cluster.wait_for_cleanup(JobStore(cluster.storage, name))


def main():
    fixture_directory = FIXTURES_DIRECTORY / f"version{FORMAT_VERSION}"
    if fixture_directory.exists():
        if sys.argv[1:] != ["--replace"]:
            sys.exit(f"{fixture_directory} exists. Increase FORMAT_VERSION, or pass --replace if it is unreleased.")
        shutil.rmtree(fixture_directory)
    os.umask(0o027)
    ignored_names = ("secret", "*token*", "trash", "*.tmp", "*.log", "*.crash", "log-*", "partita-spill-*")
    with tempfile.TemporaryDirectory(dir=_PARENT_DIRECTORY) as directory:
        _write_finished_jobs(Path(directory))
        shutil.copytree(directory, fixture_directory, ignore=shutil.ignore_patterns(*ignored_names, "*unpublished*"))
    with (
        tempfile.TemporaryDirectory(dir=_PARENT_DIRECTORY) as directory,
        tarfile.open(fixture_directory / ARCHIVE_NAME, "w:gz") as archive,
    ):
        for name, scenario in SCENARIOS.items():
            _write_scenario(Path(directory, name), scenario)
        _write_outputs(Path(directory, "outputs"))
        for path in sorted(Path(directory).iterdir()):
            archive.add(
                path, path.name, filter=lambda item: None if any(map(Path(item.name).match, ignored_names)) else item
            )


if __name__ == "__main__":
    main()
