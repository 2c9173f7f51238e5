"""Opens the jobs and outputs that write_fixture.py stored, in every format version."""

import os
import re
import shutil
import tarfile
from pathlib import Path

import duckdb
import polars
import pytest
import xxhash
from msgspec.structs import replace

from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.client.verification import verify_path
from partita.model.errors import UsageError
from partita.model.job import FORMAT_VERSION
from partita.model.status import JobStatus
from partita.storage.cluster import read_latest_epoch
from partita.storage.commit_directory import read_commit_directory
from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.records import encode_record
from partita.storage.reports import read_status
from partita.storage.submission import list_job_ids
from partita.storage.verification import verify_output
from tests.storage.write_fixture import (
    ARCHIVE_NAME,
    FIXTURES_DIRECTORY,
    LATEST_ROWS,
    OUTPUTS,
    SCENARIOS,
    connect_session,
)
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.jobs import commit_intent, commit_job, create_job, read_values

EXPECTED_ROWS = [(key, 15 + key) for key in range(5)]
EARLIER_RELEASE_MESSAGE = "an earlier release of Partita submitted job"
VERSION_NAMES = sorted(os.listdir(FIXTURES_DIRECTORY))


@pytest.fixture(params=VERSION_NAMES)
def fixture_directory(request):
    return FIXTURES_DIRECTORY / request.param


@pytest.fixture
def cluster(fixture_directory, tmp_path):
    """Serves a copy of the fixture, whose records name tmp_path in place of the directory that they were written in."""
    shutil.copytree(fixture_directory / "storage", tmp_path / "storage")
    edit_records(tmp_path, "*", r"/tmp/tmp\w+", str(tmp_path))
    write_input(tmp_path / "input.parquet", 20)
    if (fixture_directory / "input.parquet").exists():  # Later format versions store the size of an input file.
        os.utime(shutil.copy(fixture_directory / "input.parquet", tmp_path), (0, 0))
    with Cluster(tmp_path) as cluster:
        yield cluster


def edit_records(directory, name, pattern, replacement):
    for path in filter(Path.is_file, (directory / "storage").rglob(name)):
        header, _, payload = path.read_bytes().partition(b"\n")
        if header.startswith(b"partita ") and payload[:1] in b"{[":
            payload = re.sub(pattern.encode(), replacement.encode(), payload)
            path.write_bytes(b"%s%s\n%s" % (header[:-16], xxhash.xxh3_64_hexdigest(payload).encode(), payload))


def write_input(path, row_count):
    duckdb.execute(f"COPY (SELECT range % 5 AS key, range AS value FROM range({row_count})) TO '{path}'")
    os.utime(path, (0, 0))


def find_job(cluster, state):
    stores = (JobStore(cluster.storage, job_id) for job_id in list_job_ids(cluster.storage))
    return next(store for store in stores if store.read_history().state == state)


def continue_job(cluster, command, store, exit_code=0):
    cluster.start_driver()
    cluster.start_worker()
    return run_command(command, store.job_id, "--storage", cluster.storage.directory, exit_code=exit_code)


def assert_output_is_exact(path, expected_rows=EXPECTED_ROWS):
    assert verify_output(path).problems == ()
    assert duckdb.read_parquet(f"{path}/*.parquet").order("key").fetchall() == expected_rows


def test_current_format_version_has_a_fixture():
    assert VERSION_NAMES[-1] == f"version{FORMAT_VERSION}"


def test_output(fixture_directory, cluster):
    assert_output_is_exact(fixture_directory / "output")
    manifest = read_output_manifest(cluster.storage, str(fixture_directory / "output"))
    assert manifest.job_id == find_job(cluster, "committed").job_id
    assert [column.name for column in manifest.bucketing.columns] == ["key"]
    assert (manifest.row_ledger[-1].output_row_count, len(manifest.inputs[0].files)) == (5, 1)


@pytest.mark.parametrize("state", ["committed", "failed"])
def test_finished_job(cluster, state):
    store = find_job(cluster, state)
    assert read_status(store, store.read_history(), JobStatus).state == state
    assert [source.file_count for source in store.read_plan_summary().sources] == [1]
    assert read_latest_epoch(cluster.storage).epoch == 1


def test_failed_job_resumes_only_under_its_result_version(cluster, tmp_path):
    store = find_job(cluster, "failed")
    spec, history = store.read_spec(), store.read_history()
    if not spec.is_from_earlier_release:
        continue_job(cluster, "resume", store)
        assert_output_is_exact(tmp_path / "output")
        return
    assert EARLIER_RELEASE_MESSAGE in continue_job(cluster, "resume", store, exit_code=2).stderr
    request = JobRequest(spec.script, spec.settings, spec.job_id)
    with pytest.raises(UsageError, match=EARLIER_RELEASE_MESSAGE):
        submit_request(cluster.storage, request, parse_request(request))
    assert store.read_history() == history and not (tmp_path / "output").exists()


def test_repeated_request_runs_as_a_new_job(cluster, tmp_path):
    spec = reopen_failed_job(cluster, tmp_path).read_spec()
    request = JobRequest(spec.script, spec.settings)
    submission = submit_request(cluster.storage, request, parse_request(request))
    assert submission.action == "submitted"
    continue_job(cluster, "wait", submission.job.store)
    assert_output_is_exact(tmp_path / "output")


def reopen_failed_job(cluster, directory):
    store = find_job(cluster, "failed")
    for path in (directory / "storage" / store.record_directory).glob("decision-*"):
        path.unlink()
    return store


@pytest.mark.parametrize(("is_replaced", "expected"), [(False, ("committed", [3])), (True, ("failed", [2]))])
@pytest.mark.parametrize("fixture_directory", VERSION_NAMES[:2], indirect=True)  # Later ones store preconditions.
def test_in_place_update_replaces_only_the_output_that_it_read(cluster, tmp_path, is_replaced, expected):
    earlier_store, path = reopen_failed_job(cluster, tmp_path), tmp_path / "output"
    commit_job(create_job(cluster.storage, "first", path), [1])
    edit_records(tmp_path, "listings", "input.parquet", f"output/{next(path.glob('*.parquet')).name}")
    if is_replaced:
        commit_job(create_job(cluster.storage, "other", path, overwrite=True), [2])
    store = create_job(cluster.storage, "update", path, overwrite=True)
    history = commit_intent(store, [3])
    store.read_submitted_inputs = earlier_store.read_submitted_inputs
    spec = replace(store.read_spec(), result_version=1)
    assert (publish_output(store, spec, history).state, read_values(path)) == expected


@pytest.fixture(params=VERSION_NAMES[1:])  # Version 1 has no scenarios.
def scenario_cluster(request, name, tmp_path, monkeypatch):
    """Has no node yet. The test runs in the scenario's directory, and the nodes outside it."""
    with tarfile.open(FIXTURES_DIRECTORY / request.param / ARCHIVE_NAME) as archive:
        archive.extractall(tmp_path, [item for item in archive if Path(item.name).parts[0] == name])
    edit_records(tmp_path / name, "*", rf"/tmp/tmp\w+(?=/{name})", str(tmp_path))
    edit_records(tmp_path / name, "listings", r'("planned_version":\[\d+),\d+', r"\1,0")  # tar rounds the times.
    for path in tmp_path.rglob("*"):
        os.utime(path, (0, 0))
    monkeypatch.chdir(tmp_path / name)
    with Cluster(tmp_path / name) as cluster:
        cluster.python_command = ["env", "--chdir=/", *cluster.python_command]
        yield cluster


def read_scenario_rows(name):
    frame = polars.read_delta("table") if SCENARIOS[name].options else polars.read_parquet("output/*.parquet")
    return sorted(frame.rows())


def compute_scenario_rows(name):
    table_query = LATEST_ROWS.replace("*", "[01]")
    query = SCENARIOS[name].query.replace("shout", "upper").replace("FROM delta_scan('table')", table_query)
    return sorted(duckdb.sql(f"({table_query}) UNION ALL {query}" if "append" in name else query).fetchall())


def refresh_table(cluster):
    scenario = SCENARIOS["failed_refresh"]
    with connect_session(cluster) as session:
        return session.submit(scenario.script, **scenario.options, force=True).wait().table


def read_output_files(name):
    return {path: path.read_bytes() for path in Path(SCENARIOS[name].output_name).rglob("*") if path.is_file()}


@pytest.mark.parametrize("name", [name for name in SCENARIOS if SCENARIOS[name].state == "running"])
def test_running_job_is_listed_and_continues_only_under_its_result_version(scenario_cluster, name):
    store, files = find_job(scenario_cluster, "running"), read_output_files(name)
    assert store.job_id in run_command("status", "--storage", "storage").stdout
    if store.read_spec().is_from_earlier_release:
        assert EARLIER_RELEASE_MESSAGE in continue_job(scenario_cluster, "wait", store, exit_code=1).stderr
        assert read_output_files(name) == files
    else:
        continue_job(scenario_cluster, "wait", store)
        assert read_scenario_rows(name) == compute_scenario_rows(name)


@pytest.mark.parametrize("name", [name for name in SCENARIOS if SCENARIOS[name].state == "publishing"])
def test_decided_commit_is_finished(scenario_cluster, name):
    scenario = SCENARIOS[name]
    store = find_job(scenario_cluster, scenario.state)
    assert read_status(store, store.read_history(), JobStatus).job_id == store.job_id
    continue_job(scenario_cluster, "wait", store)
    assert read_scenario_rows(name) == compute_scenario_rows(name)
    run_command("verify", scenario.output_name)
    assert {path.stat().st_mode & 0o027 for path in Path(scenario.output_name).rglob("part-*")} == {0}


@pytest.mark.parametrize("name", ["failed_refresh"])
def test_table_is_refreshed_and_an_older_job_cannot_replace_it(scenario_cluster, name):
    run_command("verify", "table")
    store = find_job(scenario_cluster, "failed")
    scenario_cluster.start_driver()
    scenario_cluster.start_worker()
    assert refresh_table(scenario_cluster).version == 2
    assert refresh_table(scenario_cluster).reused_row_count == 296
    is_earlier = store.read_spec().is_from_earlier_release
    exit_code, message = (2, EARLIER_RELEASE_MESSAGE) if is_earlier else (1, "another writer committed it first")
    assert message in run_command("resume", store.job_id, "--storage", "storage", "--force", exit_code=exit_code).stderr
    assert read_scenario_rows(name) == compute_scenario_rows(name)
    assert "day1" in run_command("status", "--all", "--storage", "storage").stdout


def test_local_run_of_version_1_publishes_from_a_path_beyond_path_max(tmp_path):
    storage, path = PosixStorage(tmp_path), str(tmp_path)
    storage.write_file("commit-directory", encode_record({"path": path, "is_padded": True}))
    assert read_commit_directory(storage).path == path
    while len(path) <= 4096:
        storage.create_directory(path := f"{path}/{'x' * 250}")
    storage.write_file(f"{path}/file", b"staged")
    storage.rename(path, "output")
    assert (tmp_path / "output/file").read_bytes() == b"staged"


@pytest.mark.parametrize("name", ["outputs"])
@pytest.mark.parametrize("scenario_cluster", VERSION_NAMES[4:], indirect=True)
def test_every_kind_of_output_is_listed_verified_read_and_replaced(scenario_cluster):
    scenario_cluster.start_driver()
    scenario_cluster.start_worker()
    with connect_session(scenario_cluster) as session:
        for name, output in OUTPUTS.items():
            assert session.get_job(name).get_status().state == "committed"
            assert not verify_path(name, None).problems
            keys = session.sql(f"SELECT key FROM {output.reader.format(output=name)} ORDER BY key").to_arrow()
            assert keys["key"].to_pylist() == list(range(output.key_count))
        for name in ("json_zstd", "several", "cached_function"):
            session.submit(OUTPUTS[name].script, {"output": name}, overwrite=True, force=True).wait()
            assert not verify_path(name, None).problems
    run_command("gc", "--retention", "0", "--force", "--storage", "storage")
