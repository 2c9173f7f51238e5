"""Each write is applied once, and only to the output that it was planned for."""

import os
import shutil
import subprocess
import sys
import time
from unittest import mock

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, write_deltalake

import partita
from partita.client import planning
from partita.model.errors import PlanningError, UsageError
from partita.storage.crash_points import CrashPoint
from partita.storage.delta import publish
from partita.storage.delta.log import CommitMarker
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from tests.support.cluster import Cluster, wait_until
from tests.support.command import run_command
from tests.support.delta import SimulatedCrash, TableJob, read_with_deltalake
from tests.support.jobs import list_siblings

EXPIRING_LOG = {"delta.logRetentionDuration": "interval 0 days"}
KILL_CALL = "os.kill(os.getpid(), 9)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        yield cluster


@pytest.fixture
def session(cluster):
    with partita.connect(cluster.storage.directory) as session:
        yield session


@pytest.fixture
def path(tmp_path):
    return tmp_path / "table"


def read_ids(path):
    return sorted(read_with_deltalake(path)["id"].to_pylist())


def expire_log(path):
    DeltaTable(path).alter.set_table_properties(EXPIRING_LOG)
    DeltaTable(path).create_checkpoint()
    DeltaTable(path).cleanup_metadata()
    assert not (path / f"_delta_log/{0:020}.json").exists()


def interrupt_publication(job, crash_point):
    def reach_crash_point(point):
        if point == crash_point:
            raise SimulatedCrash

    with mock.patch.object(publish, "reach_crash_point", reach_crash_point), pytest.raises(SimulatedCrash):
        job.publish()


def test_table_is_created_again_after_its_removal(session, path):
    rows = session.sql("SELECT 1 AS id")
    rows.write_delta(path)
    with pytest.raises(PlanningError, match="already exists"):
        rows.write_delta(path)
    shutil.rmtree(path)
    rows.write_delta(path)
    assert read_ids(path) == [1]


def run_patched_command(target, body, arguments):
    """Returns the exit code. body replaces the function named target, and may call original(*arguments)."""
    program = (
        f"import os, partita.cli.main, partita.cli.outcome, partita.cli.commands.run\n"
        f"def replacement(*arguments): {body}\n"
        f"original, {target} = {target}, replacement\npartita.cli.main.main()"
    )
    return subprocess.run([sys.executable, "-c", program, *arguments]).returncode


@pytest.mark.parametrize("is_local", [False, True])
@pytest.mark.parametrize("moment", ["before the wait", "before the message", "before the exit"])
def test_retry_of_a_killed_append_writes_its_rows_once(cluster, path, is_local, moment):
    (script_path := path.with_name("job.sql")).write_text(f"COPY (SELECT 1 AS id) TO '{path}' (FORMAT parquet)")
    arguments = ["run", script_path, "--output-format=delta", "--append", f"--job-id={path.parent.name}"]
    arguments.append("--slots=1" if is_local else f"--storage={cluster.storage.directory}")
    target, body = {
        "before the wait": ("partita.cli.commands.run._announce_submission", KILL_CALL),
        "before the message": ("partita.cli.outcome.print_outcome", KILL_CALL),
        "before the exit": ("partita.cli.commands.run.run_command", f"original(*arguments); {KILL_CALL}"),
    }[moment]
    assert run_patched_command(target, body, arguments) == -9
    for _ in range(2):
        run_command(*arguments)
        assert read_ids(path) == [1]
    assert not list(path.parent.glob(".partita-*"))


def build_variable_update(path):
    return (
        f"SET VARIABLE latest = (SELECT max(id) FROM '{path}/*.parquet');"
        f"COPY (SELECT getvariable('latest') + 10 AS id) TO '{path}' (FORMAT parquet)"
    )


def test_job_id_outlives_job_records_vacuum_and_log_entries(session, path):
    def append_row(target, increment):
        target.create_function(f"add_{increment}", lambda value: value + increment, ["INTEGER"], "INTEGER")
        return target.sql(f"SELECT add_{increment}(1) AS id").write_delta(path, append=True, job_id="monday").wait()

    with partita.connect(slots=1) as local_session:
        append_row(local_session, 1)
    session.sql(f"FROM delta_scan('{path}')").write_delta(path, overwrite=True, full_refresh=True, job_id="rewrite")
    partita.vacuum_table(path, 0)
    expire_log(path)
    assert append_row(session, 1).state == "committed"
    with pytest.raises(UsageError, match="different script"):
        append_row(session, 2)
    assert read_ids(path) == [2]


def test_job_id_of_an_entry_without_txn_is_recognized(cluster, session, path):
    session.sql("SELECT 1 AS id").write_delta(path, append=True, job_id="old")
    cluster.wait_for_cleanup(JobStore(cluster.storage, "old"))
    os.rename(cluster.storage.resolve_path("jobs/old"), path.with_name("removed"))
    entry_path = path / f"_delta_log/{0:020}.json"
    entry_path.write_text("".join(line for line in entry_path.read_text().splitlines(True) if '"txn"' not in line))
    session.sql("SELECT 1 AS id").write_delta(path, append=True, job_id="old")
    assert read_ids(path) == [1]


def test_parquet_update_is_recognized_after_a_later_update(session, path):
    def update_rows(target, expression, job_id):
        query = f"SELECT {expression} AS id FROM '{path}/*.parquet'"
        target.sql(query).write_parquet(path, overwrite=True, job_id=job_id)

    session.sql("SELECT 1 AS id").write_parquet(path)
    with partita.connect(slots=1) as local_session:
        update_rows(local_session, "id + 1", "increment")
    update_rows(session, "id * 10", "multiply")
    update_rows(session, "id + 1", "increment")
    assert duckdb.sql(f"FROM '{path}/*.parquet'").fetchall() == [(20,)]


def test_append_during_planning_is_not_overwritten(session, path, monkeypatch):
    def resolve_and_append(*arguments):
        monkeypatch.undo()
        result = planning.resolve_source(*arguments)
        write_deltalake(path, pa.table({"id": [2]}), mode="append")
        return result

    write_deltalake(path, pa.table({"id": [1]}))
    monkeypatch.setattr(planning, "resolve_source", resolve_and_append)
    session.sql(f"SELECT id * 10 AS id FROM delta_scan('{path}')").write_delta(path, overwrite=True, job_id="scale")
    assert read_ids(path) == [10, 20]


def submit_before_commit(session, monkeypatch, script, other_script, job_id=None):
    """other_script commits after script has been planned and its output path checked."""

    def submit_job(*arguments):
        monkeypatch.undo()
        session.submit(other_script, overwrite=True).wait()
        return partita.client.submission.submit_job(*arguments)

    monkeypatch.setattr("partita.client.submission.submit_job", submit_job)
    return session.submit(script, overwrite=True, job_id=job_id)


@pytest.mark.parametrize("has_variable", [False, True])
def test_parquet_update_fails_if_its_input_was_replaced(session, path, monkeypatch, has_variable):
    session.sql("SELECT 1 AS id").write_parquet(path)
    script = f"CREATE VIEW old AS FROM '{path}/*.parquet'; COPY (FROM old WHERE false) TO '{path}' (FORMAT parquet)"
    script = build_variable_update(path) if has_variable else script
    job = submit_before_commit(
        session, monkeypatch, script, f"COPY (SELECT 2 AS id) TO '{path}' (FORMAT parquet)", path.parent.name
    )
    with pytest.raises(partita.JobFailedError, match="the output that this job read was removed or replaced"):
        job.wait()
    assert duckdb.sql(f"FROM '{path}/*.parquet'").fetchall() == [(2,)]


def test_variable_cannot_read_one_of_several_outputs(session, path):
    script = f"COPY (SELECT 1 AS id) TO '{path}/watermark' (FORMAT parquet)"
    other_copy = f"COPY (SELECT 1 AS id) TO '{path}/rows' (FORMAT parquet)"
    session.submit(f"{script}; {other_copy}").wait()
    with pytest.raises(partita.PlanningError, match="whose COPY statements write it"):
        session.submit(f"{build_variable_update(path / 'watermark')}; {other_copy}", overwrite=True)


@pytest.mark.parametrize("value", ["random()", "current_date", "yesterday()", "(FROM '{path}')"])
def test_session_refuses_a_variable_that_could_differ_between_its_jobs(session, path, value):
    duckdb.execute(f"COPY (SELECT 1) TO '{path}.parquet'")
    session.execute("CREATE MACRO yesterday() AS today() - 1; SET VARIABLE threshold = 1 + 1")
    with pytest.raises(UsageError, match="each job would evaluate"):
        session.execute(f"SET VARIABLE cutoff = {value}", path=f"{path}.parquet")


def test_overwrite_keeps_outputs_that_its_script_does_not_write(session, path, monkeypatch):
    scripts = (";".join(f"COPY (SELECT 1) TO '{path}/{n}' (FORMAT parquet)" for n in names) for names in ("bc", "ab"))
    with pytest.raises(partita.JobFailedError, match="it holds a, which this script does not write"):
        submit_before_commit(session, monkeypatch, *scripts).wait()
    assert sorted(os.listdir(path)) == ["_manifest.json", "a", "b"]


@pytest.mark.parametrize("is_recreated", [False, True])
@pytest.mark.parametrize(
    ("crash_point", "expected"),
    [(CrashPoint.VERSION_BEFORE_LINK, ("unknown", [1])), (CrashPoint.VERSION_AFTER_LINK, ("unknown", [1, 2]))],
)
def test_outcome_is_unknown_if_the_table_is_renamed_during_the_commit(path, crash_point, expected, is_recreated):
    TableJob("SELECT 1 AS id", path).commit()
    interrupt_publication(job := TableJob("SELECT 2 AS id", path, append=True), crash_point)
    renamed_path = path.rename(path.with_name("renamed"))
    if is_recreated:
        TableJob("SELECT 3 AS id", path).commit()
    assert (job.publish().job_state, read_ids(renamed_path)) == expected
    assert not is_recreated or read_ids(path) == [3]


@pytest.mark.parametrize("link_count", [1, 2])
@pytest.mark.parametrize("crash_point", [CrashPoint.VERSION_BEFORE_LINK, CrashPoint.VERSION_AFTER_LINK])
def test_cached_link_count_decides_no_outcome(path, crash_point, link_count):
    interrupt_publication(job := TableJob("SELECT 1 AS id", path), crash_point)
    path.rename(path.with_name("renamed"))
    get_info = PosixStorage.get_info
    with mock.patch.object(PosixStorage, "get_info", lambda *call: get_info(*call)._replace(link_count=link_count)):
        assert job.publish().job_state == "unknown"


@pytest.mark.parametrize(
    ("crash_point", "expected"),
    [
        (None, ("failed", [2])),
        (CrashPoint.VERSION_BEFORE_LINK, ("failed", [2])),
        (CrashPoint.VERSION_AFTER_LINK, ("committed", [1, 2])),
    ],
)
def test_outcome_after_the_planned_version_has_expired(path, crash_point, expected):
    job = TableJob("SELECT 1::BIGINT AS id", path, append=True)
    if crash_point:
        interrupt_publication(job, crash_point)
    write_deltalake(path, pa.table({"id": [2]}), mode="append")
    expire_log(path)
    assert (job.publish().state, read_ids(path)) == expected


def test_cached_entry_of_an_expired_version_does_not_prove_a_commit(path, monkeypatch):
    TableJob("SELECT 0::BIGINT AS id", path, append=True).commit()
    interrupt_publication(job := TableJob("SELECT 1::BIGINT AS id", path, append=True), CrashPoint.VERSION_BEFORE_LINK)
    for _ in range(2):
        write_deltalake(path, pa.table({"id": [2]}), mode="append")
    expire_log(path)
    marker = CommitMarker(job.store.read_history().intents[-1].commit_id, job.spec.job_id, job.spec.user)
    monkeypatch.setattr("partita.storage.delta.log.read_commit_marker", lambda *_: marker)
    assert job.publish().state == "failed"


@pytest.mark.parametrize("fault", ["unordered cleanup", "late link"])
def test_free_name_of_an_expired_version_does_not_prove_a_commit(path, fault):
    TableJob("SELECT 0::BIGINT AS id", path, append=True).commit()
    first_entry = (first_entry_path := path / f"_delta_log/{0:020}.json").read_bytes()
    interrupt_publication(job := TableJob("SELECT 1::BIGINT AS id", path, append=True), CrashPoint.VERSION_BEFORE_LINK)
    write_deltalake(path, pa.table({"id": [2]}), mode="append")
    expire_log(path)
    if fault == "unordered cleanup":
        first_entry_path.write_bytes(first_entry)
    else:
        os.link(next(path.parent.rglob("*_log_entry")), path / f"_delta_log/{1:020}.json")
    assert (job.publish().job_state, read_ids(path)) == ("failed", [0, 2])


@pytest.mark.parametrize("is_recreated", [False, True])
@pytest.mark.parametrize("new_name", ["lake/renamed", "lake/archive/table", "archive/table", "archive/2026/renamed"])
@pytest.mark.parametrize(("is_expired", "expected"), [(True, ("unknown", [0, 2])), (False, ("unknown", [0, 1]))])
def test_link_count_does_not_prove_a_commit_to_a_moved_table(tmp_path, is_expired, expected, new_name, is_recreated):
    def reach_crash_point(point):
        if point == CrashPoint.VERSION_AFTER_LINK:
            raise SimulatedCrash
        if is_expired and point == CrashPoint.VERSION_BEFORE_LINK:
            write_deltalake(path, pa.table({"id": [2]}), mode="append")
            expire_log(path)

    path, new_path = tmp_path / "lake/table", tmp_path / new_name
    path.parent.mkdir()
    TableJob("SELECT 0::BIGINT AS id", path, append=True).commit()
    job = TableJob("SELECT 1::BIGINT AS id", path, append=True)
    with mock.patch.object(publish, "reach_crash_point", reach_crash_point), pytest.raises(SimulatedCrash):
        job.publish()
    new_path.parent.mkdir(parents=True, exist_ok=True)
    path.rename(new_path)
    if is_recreated:
        TableJob("SELECT 3 AS id", path).commit()
    assert (job.publish().job_state, read_ids(new_path)) == expected


def test_commit_is_recognized_after_its_txn_action_has_expired(path):
    configuration = {"delta.setTransactionRetentionDuration": "interval 0 days"}
    write_deltalake(path, pa.table({"id": [0]}), configuration=configuration)
    interrupt_publication(job := TableJob("SELECT 1::BIGINT AS id", path, append=True), CrashPoint.VERSION_AFTER_LINK)
    DeltaTable(path).create_checkpoint()
    actions = pq.read_table(checkpoint_path := path / f"_delta_log/{1:020}.checkpoint.parquet")
    pq.write_table(actions.filter(actions["txn"].is_null()), checkpoint_path)
    assert (job.publish().state, read_ids(path)) == ("committed", [0, 1])


def test_retention_starts_at_the_commit_of_a_delayed_version(path):
    TableJob("SELECT 1 AS id", path).commit()
    interrupt_publication(job := TableJob("SELECT 2 AS id", path), CrashPoint.VERSION_BEFORE_LINK)
    for file_path in path.parent.rglob("*"):
        os.utime(file_path, (0, 0))
    job.commit()
    assert partita.vacuum_table(path).first_retained_version == 0


@pytest.mark.parametrize("full_refresh", [False, True])
def test_max_deleted_rows_fails_the_job_before_its_commit(session, crawl, full_refresh):
    def write_table(first_id):
        rows = session.sql(f"{crawl.query} AND id >= {first_id}")
        rows.write_delta(crawl.table_path, overwrite=True, full_refresh=full_refresh, max_deleted_rows=5)

    write_table(0)
    with pytest.raises(partita.JobFailedError, match=r"delete 91 of the 1,800 rows .* max_deleted_rows is 5%"):
        write_table(102)
    assert len(read_ids(crawl.table_path)) == 1800
    write_table(100)
    assert len(read_ids(crawl.table_path)) == 1710


def test_driver_writes_a_checkpoint_after_the_tenth_version(session, path):
    for value in range(10):
        write_deltalake(path, pa.table({"id": [value]}), mode="append")
    session.sql("SELECT 10::BIGINT AS id").write_delta(path, append=True, job_id="tenth")
    wait_until((path / "_delta_log/_last_checkpoint").exists, "the checkpoint exists")
    for version in range(10):
        (path / f"_delta_log/{version:020}.json").unlink()
    assert read_ids(path) == list(range(11))


def test_job_that_lost_to_a_local_run_with_its_id_is_not_run_again(session, path, monkeypatch):
    def append_row(target):
        target.sql("SELECT 1 AS id").write_delta(path, append=True, job_id="tuesday")

    def submit_job(*arguments):
        monkeypatch.undo()
        with partita.connect(slots=1) as local_session:
            append_row(local_session)
        return partita.client.submission.submit_job(*arguments)

    monkeypatch.setattr("partita.client.submission.submit_job", submit_job)
    for _ in range(2):
        append_row(session)
        assert read_ids(path) == [1]
    assert DeltaTable(path).version() == 0


def test_command_limits_deleted_rows_and_finds_a_local_job_id(cluster, path):
    def write_table(row_count, *options, exit_code=0):
        script_path = path.with_name("job.sql")
        script_path.write_text(f"COPY (FROM range({row_count}) AS t(id)) TO '{path}' (FORMAT parquet)")
        return run_command("run", script_path, "--output-format=delta", "--overwrite", *options, exit_code=exit_code)

    storage_option = f"--storage={cluster.storage.directory}"
    write_table(4, "--slots=1", "--job-id=first")
    assert "was committed earlier" in write_table(4, storage_option, "--job-id=first").stderr
    assert "delete 4 of the 4 rows" in write_table(0, storage_option, "--max-deleted-rows=99.5%", exit_code=1).stderr
    assert "from 0 to 100" in write_table(0, storage_option, "--max-deleted-rows=nan%", exit_code=2).stderr
    assert "percent sign" in write_table(0, storage_option, "--max-deleted-rows=100", exit_code=2).stderr
    assert read_ids(path) == [0, 1, 2, 3]


@pytest.mark.parametrize("is_resumed", [False, True])
def test_failed_append_keeps_its_id_until_it_cannot_commit(cluster, session, path, monkeypatch, is_resumed):
    def submit_job(*arguments):
        monkeypatch.undo()
        (path / "other").mkdir(parents=True)
        return partita.client.submission.submit_job(*arguments)

    monkeypatch.setattr("partita.client.submission.submit_job", submit_job)
    job = session.sql("SELECT 1 AS id").write_delta(path, append=True, wait=False, job_id=path.parent.name)
    with pytest.raises(partita.JobFailedError, match="not a Delta table"):
        job.wait()
    (path / "other").rmdir()
    if is_resumed:
        job.resume()
        cluster.wait_for_job(JobStore(cluster.storage, job.job_id))
        session.sql("SELECT 1 AS id").write_delta(path, append=True, job_id=job.job_id)
        assert read_ids(path) == [1]
    collect_garbage(cluster.storage, time.time() + 1e7)
    assert list_siblings(path) == []


def test_paused_driver_keeps_the_version_that_another_has_committed(path, monkeypatch):
    job, check_preconditions = TableJob("SELECT 1 AS id", path), publish.TablePublisher._check_preconditions

    def commit_and_check_preconditions(*arguments):
        monkeypatch.undo()
        job.publish()
        check_preconditions(*arguments)

    monkeypatch.setattr(publish.TablePublisher, "_check_preconditions", commit_and_check_preconditions)
    job.commit()
    assert read_ids(path) == [1]
