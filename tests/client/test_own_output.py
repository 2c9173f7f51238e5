"""A job that reads the output which it replaces needs a job id, and a job id notices every change of its input."""

import os
import shutil
import subprocess
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pytest

from partita.client.errors import JobIdRequiredError, NewInputError
from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.files.posix.identity import DirectoryIdentifier
from partita.model.errors import PartitaError, PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from tests.support.in_process_cluster import InProcessCluster
from tools.moosefs import get_skip_reason, run_local_moosefs

TABLE = JobSettings(table=TableOptions())


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for directory in ("data", "view/alias"):
        os.makedirs(directory)
    return InProcessCluster(tmp_path / "storage")


def build_request(query, value="0", job_id=None, path="data/out", options="FORMAT parquet", settings=None):
    script = f"SET VARIABLE v = ({value}); COPY ({query}) TO '{os.path.abspath(path)}' ({options})"
    return JobRequest(script, settings or JobSettings(), job_id, overwrite=True)


def build_listing_request(table, **options):
    return build_request("SELECT getvariable('v') AS id, 1 AS k", f"SELECT count(*) FROM {table}", **options)


@contextmanager
def bind_mount(source, target):
    if subprocess.run(["mount", "--bind", source, target], capture_output=True).returncode:
        pytest.skip("a bind mount needs root")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", target], check=True)


@pytest.mark.parametrize(
    ("table", "options"),
    [
        ("glob('data/out/*.jsonl')", "FORMAT json"),
        ("glob('data/*/*.csv.gz')", "FORMAT csv, COMPRESSION gzip"),
        ("glob('data/*/part-00003-*')", "FORMAT parquet"),
        ("glob('*/*/k=7/*')", "FORMAT parquet, PARTITION_BY k"),
        ("glob('data/*/')", "FORMAT parquet"),
        ("read_text('data/*/_manifest.json')", "FORMAT parquet"),
        ('read_text("data/out/_manifest.json")', "FORMAT parquet"),
        ("read_blob([\"data/out\" || '/*'])", "FORMAT csv"),
    ],
)
def test_first_update_does_not_replace_the_output_of_another_job(cluster, table, options):
    with pytest.raises(JobIdRequiredError):
        cluster.submit_request(build_listing_request(table, options=options))
    job = cluster.submit_request(build_listing_request(table, options=options, job_id="update"))
    cluster.run_request(build_request("SELECT 7 AS id"))
    with pytest.raises(PermanentTaskError):
        cluster.run_job(job)
    with pytest.raises(PartitaError):
        job.resume()
        cluster.run_job(job)
    assert duckdb.sql("FROM 'data/out/*.parquet'").fetchall() == [(7,)]


@pytest.mark.parametrize("pattern", ["data/*/*.csv", "data/*/raw-*.parquet", "data/*/*/*", "view/*/out/*"])
def test_pattern_that_cannot_match_the_output_needs_no_id(cluster, pattern):
    assert cluster.run_request(build_listing_request(f"glob('{pattern}')")).state == "committed"


@pytest.mark.parametrize("has_output", [False, True])
@pytest.mark.parametrize("pattern", ["view/alias/out/*.parquet", "view/*/out/*.parquet", "view/**/*.parquet"])
def test_output_is_recognized_through_a_bind_mount(cluster, pattern, has_output):
    if has_output:
        cluster.run_request(build_request("SELECT 7 AS id"))
    with bind_mount("data", "view/alias"), pytest.raises(JobIdRequiredError):
        cluster.submit_request(build_listing_request(f"glob('{pattern}')"))


def test_output_is_recognized_through_a_second_mount_of_a_file_service(cluster, tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path / "moosefs", 2, 60) as (_, (writer, reader)):
        cluster = InProcessCluster(writer / "storage")
        with pytest.raises(JobIdRequiredError):
            cluster.submit_request(
                build_listing_request(f"glob('{reader}/*/part-*.csv')", path=writer / "out", options="FORMAT csv")
            )


def test_link_to_the_manifest_is_a_read_of_the_output(cluster):
    cluster.run_request(build_request("SELECT 7 AS id"))
    os.symlink("data/out/_manifest.json", "current.json")
    with pytest.raises(JobIdRequiredError):
        cluster.submit_request(build_listing_request("read_text('*.json')"))


@pytest.mark.parametrize("has_output", [False, True])
@pytest.mark.parametrize("pattern", ["data/out/_delta_log/*.json", "data/*/_delta_log/*.json"])
def test_table_overwrite_that_lists_its_own_log_needs_an_id(cluster, pattern, has_output):
    if has_output:
        cluster.run_request(build_request("SELECT 7::BIGINT AS id, 1 AS k", settings=TABLE))
    with pytest.raises(JobIdRequiredError):
        cluster.submit_request(build_listing_request(f"glob('{pattern}')", settings=TABLE))


def repeat_request(cluster, request):
    return submit_request(cluster.storage, request, parse_request(request))


@pytest.mark.parametrize(
    ("table", "change_input"),
    [
        ('read_text("view/batch.txt")', lambda: Path("view/batch.txt").write_text("second")),
        ("glob('view/*/')", lambda: os.mkdir("view/new")),
    ],
)
def test_job_id_notices_a_change_of_what_a_variable_reads(cluster, table, change_input):
    Path("view/batch.txt").write_text("first")
    cluster.run_request(request := build_listing_request(table, job_id="nightly"))
    assert repeat_request(cluster, request).action == "committed"
    change_input()
    with pytest.raises(NewInputError):
        repeat_request(cluster, request)


def test_job_id_notices_rows_that_a_smaller_deletion_vector_restores(cluster):
    def refresh_input(threshold):
        query = f"FROM 'pages.parquet' WHERE score >= {threshold}"
        query += " QUALIFY row_number() OVER (PARTITION BY id ORDER BY score) = 1"
        cluster.run_request(build_request(query, path="data/input", settings=TABLE))

    duckdb.execute(
        "COPY (SELECT range AS id, range AS score, repeat(md5(range::TEXT), 30) AS text FROM range(1000)) "
        "TO 'pages.parquet'"
    )
    refresh_input(500)
    refresh_input(550)
    cluster.run_request(request := build_request("SELECT id FROM delta_scan('data/input')", job_id="nightly"))
    assert repeat_request(cluster, request).action == "committed"
    refresh_input(500)
    with pytest.raises(NewInputError):
        repeat_request(cluster, request)


@pytest.mark.parametrize("copy_file", [shutil.copy2, os.link])
def test_rebuild_from_a_copy_of_the_output_can_be_repeated(cluster, copy_file):
    cluster.run_request(build_request("SELECT 7 AS id"))
    shutil.copytree("data/out", "backup", copy_function=copy_file)
    cluster.run_request(request := build_request("FROM 'backup/*.parquet'", job_id="rebuild"))
    assert repeat_request(cluster, request).action == "committed"


def test_copy_of_an_output_file_is_new_input(cluster):
    duckdb.execute("COPY (SELECT 7 AS id) TO 'view/a.parquet'")
    cluster.run_request(request := build_request("FROM 'view/*.parquet'", job_id="nightly"))
    shutil.copy(min(Path("data/out").glob("*.parquet")), "view")
    with pytest.raises(NewInputError):
        repeat_request(cluster, request)


def test_update_through_a_mount_with_another_source_can_be_repeated(cluster, monkeypatch):
    monkeypatch.setattr(DirectoryIdentifier, "_identify_file_system", lambda _, path, device: "/alias" in path)
    cluster.run_request(build_request("SELECT 7 AS id"))
    with bind_mount("data", "view/alias"):
        request = build_request("SELECT id + 1 AS id FROM 'view/alias/out/*.parquet'", job_id="update")
        cluster.run_request(request)
        assert repeat_request(cluster, request).action == "committed"
