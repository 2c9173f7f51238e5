"""An append or an update in place needs a job id, which is applied once and refuses input that its commit lacks."""

import json
import os
import shutil
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import duckdb
import pytest
from deltalake import DeltaTable

import partita
from partita.client.job import JobClient
from partita.client.local_storage import LocalStorage
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.submission import generate_job_id, list_job_ids
from tests.delta.test_repeated_writes import cluster, expire_log, read_ids, session
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.delta import SimulatedCrash

__all__ = ["cluster", "session"]

INPUT_QUERY = "FROM 'in/*.csv'"
KINDS = ["append", "table creation", "refresh", "table update", "plain", "overwrite", "parquet update"]


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def job_id(tmp_path):
    return tmp_path.name


@pytest.fixture
def local_session():
    with partita.connect(slots=1) as session:
        yield session


@pytest.fixture(params=["local_session", "session"])
def any_session(request):
    return request.getfixturevalue(request.param)


def write_file(path, value):
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(f"id\n{value}\n")
    return os.path.abspath(path)


@dataclass
class Write:
    """Writes the rows of a query to "output". An update adds them to the row 0, which it creates."""

    session: partita.Session
    kind: str
    query: str = INPUT_QUERY

    def __post_init__(self):
        self.is_table = self.kind in KINDS[:4]
        self.initial_ids = [0] if self.kind.endswith("update") else []
        if self.initial_ids:
            self._write("SELECT 0::BIGINT AS id")
            self.query += " UNION ALL FROM " + ("delta_scan('output')" if self.is_table else "'output/*.parquet'")

    def run(self, job_id, **options):
        if self.kind not in ("table creation", "plain"):
            options["append" if self.kind == "append" else "overwrite"] = True
        return self._write(self.query, job_id=job_id, **options)

    def read_added_ids(self):
        ids = read_ids("output") if self.is_table else [i for (i,) in duckdb.sql("FROM 'output/*.parquet'").fetchall()]
        return sorted(ids)[len(self.initial_ids) :]

    def assert_new_input(self, job_id, paths, message="did not read"):
        ids = self.read_added_ids()
        with pytest.raises(partita.NewInputError, match=message) as error:
            self.run(job_id)
        assert (error.value.job_id, list(error.value.paths), self.read_added_ids()) == (job_id, paths, ids)

    def _write(self, query, **options):
        script = f"{query.rpartition(';')[0]}; COPY ({query.rpartition(';')[2]}) TO 'output' (FORMAT parquet)"
        job = self.session.submit(script, output_format="delta" if self.is_table else "parquet", **options)
        job.wait()
        return job


@pytest.mark.parametrize("kind", ["append", "table update", "parquet update"])
def test_write_without_a_job_id_is_refused(cluster, any_session, kind):
    write_file("in/1.csv", 1)
    write = Write(any_session, kind)
    job_ids, names = list_job_ids(cluster.storage), os.listdir()
    with pytest.raises(partita.UsageError, match=r"needs a job id.* --job-id .* job_id="):
        write.run(None)
    assert (list_job_ids(cluster.storage), os.listdir()) == (job_ids, names)


@pytest.mark.parametrize(
    "script",
    [
        "SET VARIABLE top = (SELECT max(id) FROM 'output/*.parquet'); COPY (SELECT getvariable('top') + 1 AS id)",
        "COPY (SELECT id + 1 AS id FROM 'link/*.parquet')",
        "COPY (FROM 'output/*.parquet' WHERE id > 0)",
    ],
)
def test_any_read_of_the_output_makes_an_update_in_place(session, script):
    session.sql("SELECT 1 AS id").write_parquet("output")
    os.symlink("output", "link")
    with pytest.raises(partita.UsageError, match="update in place needs a job id"):
        session.submit(f"{script} TO 'output' (FORMAT parquet)", overwrite=True)


@pytest.mark.parametrize("kind", KINDS)
def test_committed_id_accepts_only_files_that_it_has_read(any_session, job_id, kind):
    for value in (1, 2):
        write_file(f"in/{value}.csv", value)
    write = Write(any_session, kind)
    write.run(job_id)
    write.run(job_id)
    os.remove("in/2.csv")
    write.run(job_id)
    write.assert_new_input(job_id, [write_file("in/3.csv", 3)], r"committed as (version \d|commit \w{16}) of /")
    os.remove("in/3.csv")
    write.assert_new_input(job_id, [write_file("in/1.csv", 4)])
    shutil.rmtree("in")
    write.run(job_id)
    assert write.read_added_ids() == [1, 2]


@pytest.mark.parametrize("kind", KINDS)
def test_committed_id_reports_a_rewrite_with_the_same_size_and_time(any_session, job_id, kind):
    status = os.stat(write_file("in/1.csv", 1))
    (write := Write(any_session, kind)).run(job_id)
    os.utime(path := write_file("in/1.csv", 2), ns=(status.st_atime_ns, status.st_mtime_ns))
    write.assert_new_input(job_id, [path])
    assert write.read_added_ids() == [1]


def test_new_id_writes_the_same_files_again(session, job_id):
    write_file("in/1.csv", 1)
    write = Write(session, "append")
    for suffix in "aba":
        write.run(job_id + suffix)
    assert write.read_added_ids() == [1, 1]


@pytest.mark.parametrize("is_local", [False, True])
def test_command_exits_with_2_without_an_id_and_with_6_for_new_files(cluster, job_id, is_local):
    Path("job.sql").write_text(f"COPY ({INPUT_QUERY}) TO 'output' (FORMAT parquet)")
    storage_option = f"--storage={cluster.storage.directory}"
    arguments = ["run", "job.sql", "--output-format=delta", "--append", "--slots=1" if is_local else storage_option]
    write_file("in/0.csv", 0)
    assert "--job-id" in run_command(*arguments, exit_code=2).stderr
    run_command(*arguments, "--job-id", job_id)
    paths = [write_file(f"in/{value}.csv", value) for value in range(10, 22)]
    for options in [[], ["--detach"]][: 2 - is_local]:
        message = run_command(*arguments, "--job-id", job_id, *options, exit_code=6).stderr
        assert f"version 0 of {os.path.abspath('output')}" in message
        assert "".join(f"  {path}\n" for path in paths[:10]) + "  and 2 more\n" in message
    if not is_local:
        run_command("wait", job_id, storage_option)
    assert read_ids("output") == [0]


@pytest.mark.parametrize("kind", ["append", "parquet update"])
def test_new_file_is_named_after_gc_and_from_another_storage_directory(tmp_path, local_session, kind):
    for value in (1, 2):
        write_file(f"in/{value}.csv", value)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with partita.connect(cluster.storage.directory) as session:
            (write := Write(session, kind)).run("nightly")
            collect_garbage(cluster.storage, time.time() + 1e7)
            assert JobStore(cluster.storage, "nightly").read_input_record() is None
            os.remove("in/2.csv")
            write.run("nightly")
            write.assert_new_input("nightly", paths := [write_file("in/3.csv", 3)])
    write.session = local_session
    write.assert_new_input("nightly", paths)


@pytest.mark.parametrize("is_vacuumed", [False, True])
def test_input_is_compared_after_log_cleanup_and_vacuum(local_session, is_vacuumed):
    local_session.sql("SELECT 0::BIGINT AS id").write_delta("output")
    first_path = write_file("in/1.csv", 1)
    (write := Write(local_session, "append")).run("nightly")
    if is_vacuumed:
        DeltaTable("output").optimize.compact()
    for index in range(2):
        local_session.sql("SELECT 0::BIGINT AS id").write_delta("output", append=True, job_id=f"other-{index}")
    partita.vacuum_table("output", 0)
    expire_log(Path("output"))
    write.run("nightly")
    second_path = write_file("in/2.csv", 2)
    if is_vacuumed:
        write.assert_new_input("nightly", [first_path, second_path], "version 1 .* no longer exists")
    else:
        write.assert_new_input("nightly", [second_path], "version 1 .* did not read")
    assert write.read_added_ids() == [0, 0, 0, 1]


def test_input_of_a_parquet_update_is_compared_after_a_later_update(local_session):
    first_path = write_file("in/1.csv", 1)
    write = Write(local_session, "parquet update")
    for job_id in ("first", "second", "first"):
        write.run(job_id)
    write.assert_new_input("first", [first_path, write_file("in/2.csv", 2)], "no longer exists")
    assert write.read_added_ids() == [1, 1]


@pytest.mark.parametrize("pattern", ["data/**/*.parquet", "data/*/*.parquet"])
def test_own_output_is_no_new_input(any_session, job_id, pattern):
    os.makedirs("data/raw")
    duckdb.execute("COPY (SELECT 1 AS id) TO 'data/raw/1.parquet'")
    script = f"COPY (FROM '{pattern}') TO 'data/cleaned' (FORMAT parquet)"
    for _ in range(2):
        assert any_session.submit(script, job_id=job_id).wait().output_row_count == 1
    duckdb.execute("COPY (SELECT 2 AS id) TO 'data/raw/2.parquet'")
    with pytest.raises(partita.NewInputError) as error:
        any_session.submit(script, job_id=job_id)
    assert error.value.paths == (os.path.abspath("data/raw/2.parquet"),)


def test_file_in_a_pruned_partition_is_no_new_input(session, job_id):
    for day in (1, 2):
        write_file(f"in/day={day}/a.csv", day)
    (write := Write(session, "append", "SELECT id FROM 'in/*/*.csv' WHERE day = 2")).run(job_id)
    write_file("in/day=3/a.csv", 3)
    write.run(job_id)
    write.assert_new_input(job_id, [write_file("in/day=2/b.csv", 4)])


@pytest.mark.parametrize("day_count", [2, 3])
def test_retry_after_its_partition_was_archived_has_no_new_input(session, job_id, day_count):
    for day in range(1, day_count + 1):
        write_file(f"in/day={day}/a.csv", day)
    (write := Write(session, "append", "SELECT id FROM 'in/*/*.csv' WHERE day = 2")).run(job_id)
    os.rename("in/day=2", "archive")
    write.run(job_id)
    assert write.read_added_ids() == [2]


def test_new_file_is_found_in_another_working_directory_whose_first_reader_has_none(
    local_session, tmp_path, monkeypatch
):
    for path in ("monday/lookup.csv", "monday/in/1.csv", "tuesday/in/2.csv"):
        write_file(path, 1)
    script = f"COPY (FROM 'lookup.csv' UNION ALL FROM 'in/*.csv') TO '{tmp_path}/output' (FORMAT parquet)"
    monkeypatch.chdir(tmp_path / "monday")
    local_session.submit(script, job_id="nightly").wait()
    monkeypatch.chdir(tmp_path / "tuesday")
    with pytest.raises(partita.NewInputError, match=r"tuesday/in/2\.csv"):
        local_session.submit(script, job_id="nightly")


@pytest.mark.parametrize(
    "query",
    [
        "FROM 'first/*.csv' UNION ALL FROM 'in/*.csv'",
        "SET VARIABLE path = 'in/*.csv'; CREATE VIEW a AS SELECT id FROM 'first/*.csv'; "
        "CREATE VIEW b AS SELECT id FROM read_csv(getvariable('path')); FROM a UNION ALL FROM b",
    ],
)
def test_new_file_of_a_later_reader_is_found_without_the_manifest(local_session, query):
    write_file("first/1.csv", 1)
    write_file("in/2.csv", 2)
    write = Write(local_session, "parquet update", query)
    for job_id in ("nightly", "later"):
        write.run(job_id)
    for directory in ("first", "in"):
        shutil.rmtree(directory)
    write.run("nightly")
    write.assert_new_input("nightly", [write_file("in/3.csv", 3)], "no longer exists")


@pytest.mark.parametrize("is_path_computed", [False, True])
def test_files_that_the_clock_selects_later_are_new_input(session, job_id, monkeypatch, is_path_computed):
    """The time zones are 26 hours apart, so current_date differs as it does on the next night."""
    days = [day for (day,) in duckdb.sql("SELECT current_date + range::INTEGER FROM range(-3, 4)").fetchall()]
    for day in days:
        write_file(f"in/day={day}/a.csv", 1)
    query = "SELECT id FROM 'in/*/*.csv' WHERE day = current_date"
    if is_path_computed:
        query = (
            "SET VARIABLE path = 'in/day=' || current_date || '/*.csv'; SELECT id FROM read_csv(getvariable('path'))"
        )
    Path("job.sql").write_text(f"{query.rpartition(';')[0]}; COPY ({query.rpartition(';')[2]}) TO 'output.parquet'")
    for zone, exit_code in [("Etc/GMT+12", 0), ("Etc/GMT-14", 6)]:
        monkeypatch.setenv("TZ", zone)
        run_command("run", "job.sql", "--slots=1", "--job-id", job_id, exit_code=exit_code)


def test_file_that_a_variable_reads_is_input(session, job_id):
    write_file("in/1.csv", 1)
    query = "SET VARIABLE top = (SELECT max(id) FROM 'in/*.csv'); SELECT getvariable('top') AS id"
    (write := Write(session, "append", query)).run(job_id)
    write.run(job_id)
    write.assert_new_input(job_id, [write_file("in/2.csv", 2)])


def test_new_version_of_an_input_table_is_new_input(session, job_id):
    session.sql("SELECT 1 AS id").write_delta("table")
    write_file("in/1.csv", 5)
    (write := Write(session, "append", f"{INPUT_QUERY} UNION ALL FROM delta_scan('table')")).run(job_id)
    write.run(job_id)
    session.sql("SELECT 2 AS id").write_delta("table", append=True, job_id=f"{job_id}-input")
    paths = [str(path.absolute()) for path in Path("table").glob("_data/*1-*/part-*")]
    write.assert_new_input(job_id, paths)
    shutil.rmtree("in")
    write.assert_new_input(job_id, paths)
    shutil.rmtree("table")
    write.run(job_id)


@pytest.mark.parametrize("cause", ["other input is archived", "new file is invalid"])
def test_new_file_is_found_although_the_script_no_longer_plans(any_session, job_id, cause):
    write_file("first/1.csv", 1)
    write_file("in/2.csv", 2)
    (write := Write(any_session, "append", "SELECT id FROM 'first/*.csv' UNION ALL SELECT id FROM 'in/*.csv'")).run(
        job_id
    )
    path = write_file("in/0.csv", 3)
    if cause == "other input is archived":
        shutil.rmtree("first")
    else:
        os.remove("in/2.csv")
        Path(path).write_text("other\n3\n")
    write.assert_new_input(job_id, [path])


def test_retry_of_an_unfinished_job_reports_new_files_after_the_commit(tmp_path):
    write_file("in/1.csv", 1)
    Path("job.sql").write_text(f"COPY ({INPUT_QUERY}) TO 'output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        arguments = ["run", "job.sql", "--output-format=delta", "--append", "--job-id=nightly"]
        arguments.append(f"--storage={cluster.storage.directory}")
        for _ in range(2):
            run_command(*arguments, "--detach")
        path = write_file("in/2.csv", 2)
        assert path in run_command(*arguments, "--detach", exit_code=2).stderr
        with subprocess.Popen(
            [sys.executable, "-m", "partita", *arguments], stderr=subprocess.PIPE, text=True
        ) as retry:
            assert "resumed" in retry.stderr.readline()
            cluster.start_worker()
            assert path in retry.stderr.read()
    assert (retry.returncode, read_ids("output")) == (6, [1])


@pytest.mark.parametrize("kind", ["append", "table update", "parquet update"])
def test_file_that_was_repaired_before_resume_is_no_new_input(cluster, session, local_session, job_id, kind):
    os.mkdir("in")
    for value in (1, 2, 3):
        duckdb.execute(f"COPY (SELECT {value}::BIGINT AS id) TO 'in/{value}.parquet'")
    os.truncate("in/2.parquet", 20)
    write = Write(session, kind, "FROM 'in/*.parquet'")
    with pytest.raises(partita.JobFailedError):
        write.run(job_id)
    duckdb.execute("COPY (SELECT 2::BIGINT AS id) TO 'in/2.parquet'")
    run_command("resume", job_id, "--storage", cluster.storage.directory)
    for write.session in (session, local_session):
        write.run(job_id)
    assert write.read_added_ids() == [1, 2, 3]


@pytest.mark.parametrize(("owner", "method_name"), [(JobClient, "wait"), (LocalStorage, "_remove_directory")])
@pytest.mark.parametrize("kind", ["append", "table update", "parquet update"])
def test_interrupted_local_write_is_applied_once(local_session, kind, owner, method_name):
    write_file("in/1.csv", 1)
    write = Write(local_session, kind)
    with (
        partita.connect(slots=1) as write.session,
        mock.patch.object(owner, method_name, side_effect=SimulatedCrash),
        pytest.raises(SimulatedCrash),
    ):
        write.run("nightly")
    write.session = local_session
    for _ in range(2):
        write.run("nightly")
    assert write.read_added_ids() == [1]
    assert sorted(os.listdir()) == ["in", "output"]


def test_job_that_loses_its_id_to_a_job_with_fewer_files_is_not_reported_as_committed(
    session, local_session, job_id, monkeypatch
):
    def submit_job(*arguments):
        monkeypatch.setattr("partita.client.submission.submit_job", original)
        os.rename(path, "hidden.csv")
        Write(local_session, "append").run(job_id)
        os.rename("hidden.csv", path)
        return original(*arguments)

    write_file("in/1.csv", 1)
    path, original = write_file("in/2.csv", 2), partita.client.submission.submit_job
    monkeypatch.setattr("partita.client.submission.submit_job", submit_job)
    with pytest.raises(partita.JobFailedError):
        (write := Write(session, "append")).run(job_id)
    write.assert_new_input(job_id, [path])


@pytest.mark.parametrize("kind", ["append", "refresh", "overwrite", "parquet update"])
def test_committed_id_is_refused_with_another_script(any_session, job_id, kind):
    (write := Write(any_session, kind, "SELECT 1::BIGINT AS id")).run(job_id)
    write.query = write.query.replace("1", "2")
    with pytest.raises(partita.UsageError, match="different script"):
        write.run(job_id)
    assert write.read_added_ids() == [1]


def test_repeated_notebook_cell_is_a_retry(any_session, job_id):
    def run_cell(factor):
        any_session.execute("SET TimeZone = 'Asia/Tokyo'")
        any_session.execute("SET default_null_order = 'nulls_first'")
        rows = any_session.sql("SELECT 1::BIGINT AS id").map_batches(lambda batch: {"id": [2] * len(batch)})
        rows = rows.map_batches(lambda batch: {"id": [value * factor for value in batch["id"].to_pylist()]})
        rows.write_delta("output", append=True, job_id=job_id)

    for _ in range(2):
        run_cell(10)
    with pytest.raises(partita.UsageError, match="or other code"):
        run_cell(20)
    assert read_ids("output") == [20]


def test_repeated_setting_takes_effect_after_another_value(session):
    for zone in ("Asia/Tokyo", "UTC", "Asia/Tokyo"):
        session.execute(f"SET TimeZone = '{zone}'")
    assert session.sql("SELECT hour(to_timestamp(range)) AS h FROM range(1)").to_arrow()["h"].to_pylist() == [9]


def test_id_in_the_generated_format_starts_no_job(any_session):
    write = Write(any_session, "overwrite", "SELECT 1 AS id")
    with pytest.raises(partita.OutcomeUnknownError, match="never starts a new job"):
        write.run(generate_job_id())
    assert not os.listdir()
    job_id = write.run(None).job_id
    assert write.run(job_id).job_id == job_id


@pytest.mark.parametrize("option", ["purge_deleted", "full_refresh"])
def test_job_id_is_refused_with_a_refresh_option_that_its_job_lacked(local_session, option):
    (write := Write(local_session, "refresh", "SELECT 1 AS id")).run("first")
    with pytest.raises(partita.UsageError, match=f"no record of {option}=True"):
        write.run("first", **{option: True})
    for _ in range(2):
        write.run("second", **{option: True})
    assert DeltaTable("output").version() == 1


def test_id_of_an_earlier_release_is_refused_for_a_file_that_is_newer_than_its_commit(local_session):
    write_file("in/1.csv", 1)
    (write := Write(local_session, "overwrite")).run("nightly")
    manifest = json.loads(Path("output/_manifest.json").read_text())
    request_digest = manifest["writes"]["nightly"].rpartition("/")[2]
    del manifest["manifest_checksum"]
    manifest |= {"input_record": None, "writes": {"nightly": f"query-0123/local/cwd-4567/{request_digest}"}}
    Path("output/_manifest.json").write_text(json.dumps(manifest))
    write.run("nightly")
    write.assert_new_input("nightly", [write_file("in/2.csv", 2)])


@pytest.mark.parametrize(("kind", "is_log_expired"), [("parquet update", False), ("refresh", False), ("refresh", True)])
def test_id_of_an_earlier_release_is_refused_for_a_newer_file_without_its_manifest(local_session, kind, is_log_expired):
    write_file("in/1.csv", 1)
    write = Write(local_session, kind)
    with mock.patch("partita.client.planning.compute_set_digest", return_value=""):  # Those releases recorded no input.
        write.run("nightly")
    write.run("later", full_refresh=write.is_table)
    if write.is_table:
        partita.vacuum_table("output", 0)
    if is_log_expired:
        expire_log(Path("output"))
    write.run("nightly")
    write.assert_new_input("nightly", [write_file("in/2.csv", 2)])
