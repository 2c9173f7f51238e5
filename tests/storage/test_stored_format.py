"""Opens the jobs and outputs that write_fixture.py stored, in every format version."""

import os
import re
import shutil
import tarfile
import time
from pathlib import Path

import duckdb
import polars
import pytest
import xxhash

from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.model.errors import PlanningError, UsageError
from partita.model.status import JobStatus
from partita.storage.cluster import read_latest_epoch
from partita.storage.commit_directory import read_commit_directory
from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.records import encode_record
from partita.storage.reports import read_status
from partita.storage.submission import get_user_name, list_job_ids
from partita.storage.verification import verify_output
from tests.storage.write_fixture import ARCHIVE_NAME, FIXTURES_DIRECTORY, LATEST_ROWS, SCENARIOS, connect_session
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.jobs import commit_intent, commit_job, create_job, read_values

EXPECTED_ROWS = [(key, 15 + key) for key in range(5)]
VERSION_NAMES = sorted(os.listdir(FIXTURES_DIRECTORY))
MIGRATED_VERSION_NAMES = VERSION_NAMES[:3]
MIGRATED_FIXTURES = pytest.mark.parametrize("fixture_directory", MIGRATED_VERSION_NAMES, indirect=True)
MIGRATED_SCENARIOS = pytest.mark.parametrize("scenario_cluster", MIGRATED_VERSION_NAMES[1:], indirect=True)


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


def test_failed_job_resumes(cluster, tmp_path):
    continue_job(cluster, "resume", find_job(cluster, "failed"))
    assert_output_is_exact(tmp_path / "output")


@pytest.mark.parametrize("has_new_file", [False, True])
@MIGRATED_FIXTURES
def test_repeated_job_id_resumes_unless_a_file_was_added(cluster, tmp_path, has_new_file):
    if has_new_file:
        edit_records(tmp_path, "spec", "input.parquet", "input*.parquet")
        write_input(tmp_path / "input-added.parquet", 100)
    spec = find_job(cluster, "failed").read_spec()
    (tmp_path / "job.sql").write_text(spec.script)
    cluster.start_driver()
    cluster.start_worker()
    arguments = ["run", tmp_path / "job.sql", "--storage", cluster.storage.directory, "--job-id", spec.job_id]
    result = run_command(*arguments, "--buckets", 2, "--bucket-output-by", "key", exit_code=2 * has_new_file)
    if has_new_file:
        assert "input has changed" in result.stderr and not (tmp_path / "output").exists()
    else:
        assert_output_is_exact(tmp_path / "output")


def reopen_failed_job(cluster, directory):
    store = find_job(cluster, "failed")
    for path in (directory / "storage" / store.record_directory).glob("decision-*"):
        path.unlink()
    return store


@pytest.mark.parametrize(("is_input_changed", "expected_action"), [(False, "resumed"), (True, "submitted")])
@MIGRATED_FIXTURES
def test_repeated_request_continues_interrupted_job(cluster, tmp_path, is_input_changed, expected_action):
    spec = reopen_failed_job(cluster, tmp_path).read_spec()
    if is_input_changed:
        os.utime(tmp_path / "input.parquet", (0, spec.submitted_at + 1))
    request = JobRequest(spec.script, spec.settings)
    assert submit_request(cluster.storage, request, parse_request(request)).action == expected_action


@pytest.mark.parametrize("is_output_present", [False, True])
@pytest.mark.parametrize("is_committed_locally", [False, True])
@MIGRATED_FIXTURES
def test_interrupted_in_place_update_is_not_applied_again(cluster, tmp_path, is_output_present, is_committed_locally):
    store = find_job(cluster, "committed")
    if is_committed_locally:
        cluster.storage.write_file("commit-directory", encode_record({"path": str(tmp_path)}))
        shutil.rmtree(tmp_path / "storage" / store.job_directory, ignore_errors=True)
    else:
        (tmp_path / "storage" / store.record_directory / "decision-1").unlink()
        (tmp_path / "storage" / store.job_directory).mkdir(exist_ok=True)
    edit_records(tmp_path, "spec", '"overwrite":false', '"overwrite":true')
    edit_records(tmp_path, "spec", "input.parquet", "output/*.parquet")
    edit_records(tmp_path, "listings", "input.parquet", "output/old.parquet")
    if is_output_present:
        (tmp_path / "output").mkdir()
        write_input(tmp_path / "output" / "new.parquet", 5)
    spec = store.read_spec()
    request = JobRequest(spec.script, spec.settings, overwrite=True)
    expected = (UsageError, f"pass --job-id {spec.job_id} ") if is_output_present else (PlanningError, "no files match")
    with pytest.raises(expected[0], match=expected[1]):
        submit_request(cluster.storage, request, parse_request(request))


@pytest.mark.parametrize("pattern", ["input*", "./input*", "[i, and ]nput*"])
@MIGRATED_FIXTURES
def test_interrupted_job_reads_its_listing_from_its_working_directory(cluster, tmp_path, pattern):
    store = reopen_failed_job(cluster, tmp_path)
    edit_records(tmp_path, "spec", re.escape(f"{tmp_path}/input"), pattern)
    edit_records(tmp_path, "plan", re.escape(f'"description":"{tmp_path}/input'), f'"description":"{pattern}')
    edit_records(tmp_path, "plan", re.escape(f"{tmp_path}/input"), f"{tmp_path}/{pattern}")
    write_input(tmp_path / "input-added.parquet", 100)
    continue_job(cluster, "wait", store)
    assert_output_is_exact(tmp_path / "output")


def replace_input(store, directory, row_count):
    write_input(directory / "input.parquet", row_count)
    os.utime(directory / "input.parquet", (0, store.read_spec().submitted_at + 1))


@MIGRATED_FIXTURES
def test_interrupted_job_whose_input_changed_fails(cluster, tmp_path):
    replace_input(store := reopen_failed_job(cluster, tmp_path), tmp_path, 100)
    assert "input.parquet has changed" in continue_job(cluster, "wait", store, exit_code=1).stderr
    assert not (tmp_path / "output").exists()


@MIGRATED_FIXTURES
def test_resumed_job_reads_a_replaced_file(cluster, tmp_path):
    replace_input(store := find_job(cluster, "failed"), tmp_path, 100)
    continue_job(cluster, "resume", store)
    assert_output_is_exact(tmp_path / "output", [(key, 95 + key) for key in range(5)])


@pytest.mark.parametrize("reads_clock", [False, True])
@MIGRATED_FIXTURES
def test_new_clock_does_not_filter_the_partitions_of_the_earlier_clock(cluster, tmp_path, reads_clock):
    for day in (1, 2):
        (tmp_path / f"day={day}").mkdir()
        shutil.copy2(tmp_path / "input.parquet", tmp_path / f"day={day}")
    day = "if(year(now()) > 2000, 2, 1)" if reads_clock else "1"
    edit_records(tmp_path, "spec", "input.parquet'", f"day=*/input.parquet' WHERE day = {day}")
    edit_records(tmp_path, "listings", "input.parquet", "day=1/input.parquet")
    result = continue_job(cluster, "resume", find_job(cluster, "failed"), exit_code=int(reads_clock))
    if reads_clock:
        assert "the clock" in result.stderr and not (tmp_path / "output").exists()
    else:
        assert_output_is_exact(tmp_path / "output")


@pytest.mark.parametrize("value", ["year(current_date)", "(SELECT max(value) FROM '{}/input*.parquet')"])
@MIGRATED_FIXTURES
def test_new_value_of_a_variable_does_not_filter_the_earlier_listing(cluster, tmp_path, value):
    edit_records(tmp_path, "spec", "input.parquet'", "input*.parquet' WHERE value = getvariable('latest')")
    edit_records(tmp_path, "spec", '"script":"', f'"script":"SET VARIABLE latest = {value.format(tmp_path)};')
    write_input(tmp_path / "input-added.parquet", 10_000)
    assert "as a new job" in continue_job(cluster, "resume", find_job(cluster, "failed"), exit_code=1).stderr
    assert not (tmp_path / "output").exists()


@MIGRATED_FIXTURES
def test_resumed_job_fails_if_rows_may_have_moved_to_a_new_file(cluster, tmp_path):
    edit_records(tmp_path, "spec", "input.parquet", "input*.parquet")
    replace_input(store := find_job(cluster, "failed"), tmp_path, 10)
    write_input(tmp_path / "input-added.parquet", 10)
    assert "input.parquet has changed" in continue_job(cluster, "resume", store, exit_code=1).stderr
    assert not (tmp_path / "output").exists()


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
    store.has_earlier_format = earlier_store.has_earlier_format
    store.read_submitted_inputs = earlier_store.read_submitted_inputs
    assert (publish_output(store, store.read_spec(), history).state, read_values(path)) == expected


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


@pytest.mark.parametrize("name", ["running_function"])
@MIGRATED_SCENARIOS
def test_unfinished_job_with_a_python_function_fails(scenario_cluster, name):
    result = continue_job(scenario_cluster, "wait", find_job(scenario_cluster, "running"), exit_code=1)
    assert "Python functions" in result.stderr and not Path("output").exists()


@pytest.mark.parametrize("name", [name for name in SCENARIOS if name != "running_function"])
def test_unfinished_job_commits(scenario_cluster, name):
    scenario = SCENARIOS[name]
    store = find_job(scenario_cluster, scenario.state)
    assert read_status(store, store.read_history(), JobStatus).job_id == store.job_id
    continue_job(scenario_cluster, "resume" if scenario.state == "failed" else "wait", store)
    assert read_scenario_rows(name) == compute_scenario_rows(name)
    run_command("verify", scenario.output_name)
    assert {path.stat().st_mode & 0o027 for path in Path(scenario.output_name).rglob("part-*")} == {0}


def commit_unreported_append(cluster, scenario):
    """Returns the job's id. The marker of format version 3 has hashes of paths, so the archive cannot hold it."""
    store = find_job(cluster, "publishing")
    if not store.has_earlier_format():
        request = JobRequest(scenario.script, store.read_spec().settings)
        name = xxhash.xxh3_64_hexdigest(f"{get_user_name()}:{os.path.realpath('table')}".encode())
        os.makedirs(f".partita-unreported-{name}/{request.compute_digest()}-0-1-{store.job_id}")
    cluster.start_driver()
    cluster.start_worker()
    cluster.wait_for_cleanup(store)
    return store.job_id


@pytest.mark.parametrize("name", ["publishing_append"])
@MIGRATED_SCENARIOS
def test_repeated_append_needs_a_job_id(scenario_cluster, name):
    job_id = commit_unreported_append(scenario_cluster, scenario := SCENARIOS[name])
    with connect_session(scenario_cluster) as session:
        with pytest.raises(UsageError, match=f"pass --job-id {job_id} "):
            session.submit(scenario.script, **scenario.options, force=True)
        session.submit(scenario.script, **scenario.options, force=True, job_id=job_id).wait()
    assert read_scenario_rows(name) == compute_scenario_rows(name)


@pytest.mark.parametrize("name", ["publishing_append"])
@MIGRATED_SCENARIOS
def test_append_of_newer_input_is_a_new_write_after_gc(scenario_cluster, name):
    job_id = commit_unreported_append(scenario_cluster, scenario := SCENARIOS[name])
    row_count = len(read_scenario_rows(name))
    store = JobStore(scenario_cluster.storage, job_id)
    for _, listing in store.read_submitted_inputs():
        for file in listing:
            os.utime(file.path, (0, max(time.time(), store.read_spec().submitted_at) + 10))
    os.remove(f"storage/{store.record_directory}/listings")
    with connect_session(scenario_cluster) as session:
        if not store.has_earlier_format():  # The marker of 0.5.0 shows an interruption, until a retry names the job.
            with pytest.raises(UsageError, match=f"pass --job-id {job_id} "):
                session.submit(scenario.script, **scenario.options, force=True)
            session.submit(scenario.script, **scenario.options, force=True, job_id=job_id).wait()
        assert session.submit(scenario.script, **scenario.options, force=True).wait().job_id != job_id
    assert len(read_scenario_rows(name)) > row_count


@pytest.mark.parametrize("name", ["failed_refresh"])
@MIGRATED_SCENARIOS
def test_table_is_refreshed_and_an_older_job_cannot_replace_it(scenario_cluster, name):
    run_command("verify", "table")
    store = find_job(scenario_cluster, "failed")
    scenario_cluster.start_driver()
    scenario_cluster.start_worker()
    assert refresh_table(scenario_cluster).version == 2
    assert refresh_table(scenario_cluster).reused_row_count == 296
    result = run_command("resume", store.job_id, "--storage", "storage", "--force", exit_code=1)
    assert "table has changed" in result.stderr
    assert read_scenario_rows(name) == compute_scenario_rows(name)
    assert "day1" in run_command("status", "--all", "--storage", "storage").stdout


@pytest.mark.parametrize("name", ["running_table_scan"])
def test_job_reads_the_table_version_of_its_submission(scenario_cluster, name):
    Path("job.sql").write_text(SCENARIOS["failed_refresh"].script)
    run_command("run", "job.sql", "--output-format", "delta", "--overwrite", "--force")
    continue_job(scenario_cluster, "wait", find_job(scenario_cluster, "running"))
    assert read_scenario_rows(name) == compute_scenario_rows(name)


def test_local_run_of_version_1_publishes_from_a_path_beyond_path_max(tmp_path):
    storage, path = PosixStorage(tmp_path), str(tmp_path)
    storage.write_file("commit-directory", encode_record({"path": path, "is_padded": True}))
    assert read_commit_directory(storage).path == path
    while len(path) <= 4096:
        storage.create_directory(path := f"{path}/{'x' * 250}")
    storage.write_file(f"{path}/file", b"staged")
    storage.rename(path, "output")
    assert (tmp_path / "output/file").read_bytes() == b"staged"
