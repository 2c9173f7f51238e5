"""A file that a filter on a hive key excludes still fails or stalls a job."""

import errno
import os
import tempfile

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.execution.scan import snapshot_task
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.settings import JobSettings
from partita.sources import estimates
from partita.storage.posix import PosixStorage
from tests.support.in_process_cluster import InProcessCluster
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import run_query

QUERY = "SELECT x FROM 'k=*/*.parquet' WHERE k = 1"
EXCLUDED_PATH = "k=2/a.parquet"


@pytest.fixture(autouse=True)
def create_input(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for key in (1, 2):
        os.mkdir(f"k={key}")
        duckdb.execute(f"COPY (SELECT {7 * key} AS x) TO 'k={key}/a.parquet'")


def run_job(output_name, query=QUERY, **settings):
    script = f"COPY ({query}) TO '{os.path.abspath(output_name)}' (FORMAT parquet)"
    InProcessCluster(os.path.abspath("storage")).run_request(JobRequest(script, JobSettings(**settings)))
    return duckdb.sql(f"FROM '{output_name}/*.parquet'").fetchall()


@mark_known_issue("DuckDB tells which files a variable's filter excludes only for files that exist")
def test_variable_ignores_an_excluded_dangling_link():
    os.symlink("absent", "k=2/b.parquet")
    try:
        rows = run_query("SELECT getvariable('x')", f"SET VARIABLE x = ({QUERY});")
    except PlanningError as error:
        if "is a symbolic link" not in str(error):
            raise
        with expect_known_issue():
            pytest.fail(str(error))
    assert rows == [(7,)]


@mark_known_issue("the plan of shards must not depend on which footers are readable")
def test_sharded_job_ignores_an_excluded_footer_in_a_lost_block(monkeypatch):
    def format_readable_paths(paths):
        if any(path.endswith(EXCLUDED_PATH) for path in paths):
            raise duckdb.IOException(f'IO Error: Could not read from file "{EXCLUDED_PATH}": Input/output error')
        return format_path_list(paths)

    format_path_list = estimates.format_path_list
    monkeypatch.setattr(estimates, "format_path_list", format_readable_paths)
    assert run_job("control") == [(7,)]
    try:
        rows = run_job("output", shard_count=1)
    except StorageUnavailableError as error:
        with expect_known_issue():
            pytest.fail(str(error))
    assert rows == [(7,)]


@mark_known_issue("no other file on that file system tells a lost block from an outage")
def test_job_ignores_a_lost_block_on_a_file_system_without_an_included_file(monkeypatch):
    def fail_excluded_reads(function):
        def read_unless_lost(*arguments, **options):
            if any(isinstance(argument, str) and argument.endswith(EXCLUDED_PATH) for argument in arguments):
                raise OSError(errno.EIO, "Input/output error", EXCLUDED_PATH)
            return function(*arguments, **options)

        return read_unless_lost

    monkeypatch.setattr(snapshot_task, "open_version", fail_excluded_reads(snapshot_task.open_version))
    monkeypatch.setattr(PosixStorage, "read_file", fail_excluded_reads(PosixStorage.read_file))
    assert run_job("control") == [(7,)]
    assert run_job("empty", QUERY.replace("k = 1", "k = 9")) == []
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if os.stat(directory).st_dev == os.stat(".").st_dev:
            pytest.skip("/dev/shm is no other file system")
        duckdb.execute(f"COPY (SELECT 14 AS x) TO '{directory}/a.parquet'")
        os.unlink(EXCLUDED_PATH)
        os.symlink(f"{directory}/a.parquet", EXCLUDED_PATH)
        with expect_known_issue():
            assert run_job("output") == [(7,)]
