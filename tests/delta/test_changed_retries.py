"""A request that resembles an earlier write, after its input, its output or its program has changed."""

import operator
import os
import shutil
import subprocess
import sys
from functools import partial

import duckdb
import msgspec
import pytest

import partita
from partita.api import python_functions
from partita.model.errors import PlanningError, UsageError
from partita.storage.job_store import JobStore
from partita.storage.layout import LISTINGS_NAME
from tests.delta.test_repeated_writes import (
    append_row,
    build_append_arguments,
    cluster,
    commit_unreported_write,
    expect_refusal,
    path,
    read_ids,
    session,
)
from tests.support.command import run_command

__all__ = ["cluster", "path", "session"]

IDEMPOTENT_QUERIES = {
    "FROM {own} ANTI JOIN {blocked} USING (id)": [2, 2, 3, 3],
    "FROM {own} WHERE id NOT IN (FROM {blocked})": [2, 2, 3, 3],
    "SELECT DISTINCT * FROM {own} WHERE id > 1": [2, 3],
    "FROM {own} QUALIFY row_number() OVER (PARTITION BY id % 2 ORDER BY id DESC) = 1": [2, 3],
    "FROM {own} QUALIFY row_number() OVER (PARTITION BY id % 2 ORDER BY id DESC) <= 2": [2, 2, 3, 3],
    "FROM {own} WHERE id > (SELECT max(id) FROM {blocked})": [2, 2, 3, 3],
    "FROM {own} WHERE id > sign(year(current_date))": [2, 2, 3, 3],
    "FROM {own} WHERE sign(year(now())) + 0.5 <= id": [2, 2, 3, 3],
}
CUMULATIVE_QUERIES = [
    "SELECT id + 1 AS id FROM {own}",
    "FROM {own} UNION ALL FROM {blocked}",
    "FROM {own} WHERE id > (SELECT min(id) FROM {own})",
    "FROM {own} ORDER BY id LIMIT 10 OFFSET 1",
    "FROM {own} WHERE random() < 0.99",
    "FROM {own} QUALIFY row_number() OVER (ORDER BY id) > 1",
    "SELECT id FROM {own} JOIN (FROM {blocked} UNION ALL FROM {blocked}) USING (id)",
    "SELECT id FROM {own} JOIN (SELECT max(id) AS low FROM {blocked}, range(2) GROUP BY range) ON id > low",
    "FROM {own} WHERE id > random() * sign(year(current_date))",
    "FROM {own} WHERE id <> year(current_date)",
    "FROM {own} WHERE (id + year(current_date)) % 5000 > 0",
    "FROM {own} WHERE id < year(current_date) ORDER BY id LIMIT 2",
]
UNKNOWN_FUNCTION_PATTERN = "If this request is its retry, .* choose another --job-id"
SET_PROGRAM = """
import os, sys, partita
from partita.client.job import JobClient
storage, path, job_id, value = sys.argv[1:]
WORDS = {f"word{index}" for index in range(30)}
VALUES = eval(value)
if os.environ["PYTHONHASHSEED"] == "1":
    JobClient.acknowledge_outcome = lambda job: os._exit(9)
with partita.connect(storage) as session:
    session.create_function("f", lambda _: len(VALUES), ["INTEGER"], "INTEGER")
    session.sql("SELECT f(1) AS id").write_delta(path, append=True, job_id=job_id or None)
"""


def set_manifest_release(path, release):
    (manifest_path,) = path.rglob("_manifest.json")
    manifest = msgspec.json.decode(manifest_path.read_bytes()) | {"partita_version": release}
    manifest_path.unlink()
    manifest_path.write_bytes(msgspec.json.encode(manifest))


class NightlyOutput:
    def __init__(self, session, path, is_table):
        self._session, self._path, self._is_table = session, path, is_table
        self._own = f"delta_scan('{path}')" if is_table else f"'{path}/*.parquet'"
        duckdb.execute(f"COPY (SELECT 1 AS id) TO '{path}-blocked.parquet'")

    def write_query(self, query, **options):
        rows = self._session.sql(query.format(own=self._own, blocked=f"'{self._path}-blocked.parquet'"))
        return (rows.write_delta if self._is_table else rows.write_parquet)(self._path, overwrite=True, **options)

    def add_ids(self, ids):
        self.write_query(f"SELECT unnest({ids}) AS id" + " UNION ALL FROM {own}" * self._path.exists())

    def read_ids(self):
        if self._is_table:
            return read_ids(self._path)
        return sorted(value for (value,) in duckdb.sql(f"FROM {self._own}").fetchall())


@pytest.fixture(params=["table", "parquet"])
def output(request, session, path):
    return NightlyOutput(session, path, request.param == "table")


@pytest.mark.parametrize("is_reported", [False, True])
@pytest.mark.parametrize("query", IDEMPOTENT_QUERIES)
def test_idempotent_update_runs_again_over_new_rows(cluster, output, query, is_reported):
    output.add_ids([1, 2, 2])
    if is_reported:
        output.write_query(query)
    else:
        commit_unreported_write(cluster, output.write_query, query)
    output.add_ids([1, 3, 3])
    output.write_query(query)
    assert output.read_ids() == IDEMPOTENT_QUERIES[query]


@pytest.mark.parametrize("query", CUMULATIVE_QUERIES)
def test_other_update_is_refused_after_a_later_commit(cluster, output, query):
    output.add_ids([1, 2, 2])
    job_id = commit_unreported_write(cluster, output.write_query, query)
    output.add_ids([1, 3, 3])
    expected = output.read_ids()
    with expect_refusal(job_id, "the output has changed"):
        output.write_query(query)
    assert output.write_query(query, job_id=job_id).wait().state == "committed"
    assert output.read_ids() == expected


def test_unreported_append_is_refused_after_its_rows_were_overwritten(cluster, session, path):
    job_id = commit_unreported_write(cluster, append_row, session, path)
    session.sql("SELECT 2 AS id").write_delta(path, overwrite=True)
    with expect_refusal(job_id, "the output has changed"):
        append_row(session, path)


def test_unreported_table_creation_is_refused_after_its_rows_were_overwritten(cluster, session, path):
    rows = session.sql("SELECT 1 AS id")
    commit_unreported_write(cluster, rows.write_delta, path)
    session.sql("SELECT 2 AS id").write_delta(path, overwrite=True)
    with pytest.raises(PlanningError, match="already exists"):
        rows.write_delta(path)
    assert read_ids(path) == [2]


def test_unreported_table_creation_is_reported_after_an_append(cluster, session, path):
    rows = session.sql("SELECT 1 AS id")
    job_id = commit_unreported_write(cluster, rows.write_delta, path)
    session.sql("SELECT 2 AS id").write_delta(path, append=True)
    assert rows.write_delta(path).job_id == job_id
    assert read_ids(path) == [1, 2]


def test_unreported_update_is_refused_after_the_removal_of_its_listings(cluster, session, path):
    output, query = NightlyOutput(session, path, is_table=False), f"FROM {{own}} UNION ALL FROM '{path}-new*.parquet'"
    output.add_ids([1])
    duckdb.execute(f"COPY (SELECT 2 AS id) TO '{path}-new2.parquet'")
    job_id = commit_unreported_write(cluster, output.write_query, query)
    duckdb.execute(f"COPY (SELECT 3 AS id) TO '{path}-new3.parquet'")
    output.add_ids([4])
    cluster.wait_for_cleanup(store := JobStore(cluster.storage, job_id))
    os.remove(cluster.storage.resolve_path(f"{store.record_directory}/{LISTINGS_NAME}"))
    with expect_refusal(job_id, "has not reported"):
        output.write_query(query)
    assert output.read_ids() == [1, 2, 4]


def test_append_without_an_id_is_no_retry_of_a_committed_named_append(session, path):
    append_row(session, path, job_id=path.parent.name)
    append_row(session, path)
    assert read_ids(path) == [1, 1]


def test_append_whose_variable_reads_a_new_file_is_another_write(cluster, path):
    setup = f"SET VARIABLE total = (SELECT count(*) FROM '{path}-*.parquet');"
    arguments = [*build_append_arguments(path, "getvariable('total')", setup), f"--storage={cluster.storage.directory}"]
    for index in range(2):
        duckdb.execute(f"COPY (SELECT 1) TO '{path}-{index}.parquet'")
        run_command(*arguments)
    run_command(*arguments, exit_code=2)
    assert read_ids(path) == [1, 2]


def test_retry_is_recognized_without_the_replaced_definitions_of_its_session(cluster, session, path):
    def append_view(target, value):
        target.execute(f"CREATE OR REPLACE VIEW batch AS SELECT {value} AS id")
        target.sql("FROM batch").write_delta(path, append=True)

    append_view(session, 1)
    job_id = commit_unreported_write(cluster, append_view, session, 2)
    with partita.connect(cluster.storage.directory) as new_session:
        with expect_refusal(job_id):
            append_view(new_session, 2)
        new_session.sql("FROM batch").write_delta(path, append=True, job_id=job_id)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize("is_first_local", [False, True])
def test_local_append_of_more_input_is_refused_after_a_job_on_a_cluster(cluster, session, path, is_first_local):
    def append_files(target, value):
        duckdb.execute(f"COPY (SELECT {value} AS id) TO '{path}-{value}.parquet'")
        target.sql(f"FROM '{path}-*.parquet'").write_delta(path, append=True)

    with partita.connect(slots=1) as local_session:
        if is_first_local:
            append_files(local_session, 1)
        else:
            commit_unreported_write(cluster, append_files, session, 1)
        with expect_refusal(reason="has already appended" if is_first_local else "another storage directory"):
            append_files(local_session, 2)
    assert read_ids(path) == [1]


@pytest.mark.parametrize(
    ("value", "is_named", "is_refused"),
    [("dict.fromkeys(WORDS)", False, False), ("dict.fromkeys(WORDS)", True, False), ("list(WORDS)", False, True)],
)
def test_retry_with_another_hash_seed_is_applied_once(cluster, path, value, is_named, is_refused):
    arguments = [cluster.storage.directory, path, path.parent.name if is_named else "", value]
    first, second = (
        subprocess.run(
            [sys.executable, "-c", SET_PROGRAM, *arguments],
            env=os.environ | {"PYTHONHASHSEED": seed},
            capture_output=True,
            text=True,
        )
        for seed in "12"
    )
    assert (first.returncode, second.returncode) == (9, int(is_refused)), second.stderr
    assert ("is an identical write" in second.stderr) == is_refused
    assert read_ids(path) == [30]


@pytest.mark.parametrize("has_records", [False, True])
def test_job_id_with_a_function_of_release_0_5_is_recognized(cluster, session, path, monkeypatch, has_records):
    def append_value(query="SELECT f(1) AS id"):
        with partita.connect(cluster.storage.directory) as target:
            target.create_function("f", lambda value: value, ["INTEGER"], "INTEGER")
            return target.sql(query).write_delta(path, append=True, job_id=path.parent.name).wait().state

    def build_earlier_function(*arguments):
        return msgspec.structs.replace(build_function(*arguments), code_digest="earlier", unordered_digest="")

    build_function = python_functions._build_function
    with monkeypatch.context() as patch:
        patch.setattr(python_functions, "_build_function", build_earlier_function)
        append_value()
    cluster.wait_for_cleanup(store := JobStore(cluster.storage, path.parent.name))
    if not has_records:
        shutil.move(cluster.storage.resolve_path(store.record_directory), path.with_name("removed"))
        set_manifest_release(path, "0.5.0")
    with pytest.raises(UsageError, match=UNKNOWN_FUNCTION_PATTERN):
        append_value()
    with pytest.raises(UsageError, match="different script"):
        append_value("SELECT f(2) AS id")
    assert read_ids(path) == [1]


def test_changed_function_is_not_reported_as_the_overwrite_of_release_0_5(path):
    def write_value(value, job_id):
        with partita.connect(slots=1) as target:
            target.create_function("f", lambda _: value, ["INTEGER"], "INTEGER")
            target.sql("SELECT f(1) AS id").write_parquet(path, overwrite=True, job_id=job_id)

    write_value(1, "scores")
    set_manifest_release(path, "0.5.0")
    with pytest.raises(UsageError, match=UNKNOWN_FUNCTION_PATTERN):
        write_value(2, "scores")
    assert duckdb.sql(f"FROM '{path}/*.parquet'").fetchall() == [(1,)]
    write_value(2, "scores-2")
    assert duckdb.sql(f"FROM '{path}/*.parquet'").fetchall() == [(2,)]


@pytest.mark.parametrize(("template", "separator"), [("{}", "|"), (r"\b(?:{})\b", "|"), ("{}", ", ")])
def test_reported_append_is_not_repeated_with_a_string_built_from_a_set(cluster, path, template, separator):
    def append_words(*words):
        text = template.format(separator.join(words))
        with partita.connect(cluster.storage.directory) as target:
            target.create_function("f", lambda _: text.count("x"), ["INTEGER"], "INTEGER")
            target.sql("SELECT f(1) AS id").write_delta(path, append=True)

    append_words("x", "y")
    with expect_refusal():
        append_words("y", "x")
    append_words("xx", "y")
    assert read_ids(path) == [1, 2]


def test_append_with_other_code_or_captured_values_or_version_is_another_write(cluster, path):
    functions = [
        (lambda value: value + 1, None),
        (lambda value: value + 2, None),
        (partial(operator.add, 10), None),
        (partial(operator.mul, 10), None),
        (partial(operator.mul, 20), None),
        (partial(operator.mul, 20), "2"),
    ]
    for function, version in functions:
        with partita.connect(cluster.storage.directory) as target:
            target.create_function("f", function, ["INTEGER"], "INTEGER", version=version)
            target.sql("SELECT f(1) AS id").write_delta(path, append=True)
    assert read_ids(path) == [2, 3, 10, 11, 20, 20]


def test_job_id_of_a_refusal_is_accepted_after_the_input_and_the_session_have_changed(cluster, session, path):
    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{path}.parquet'")
    rows = session.sql(f"FROM '{path}.parquet'")
    job_id = commit_unreported_write(cluster, rows.write_delta, path, append=True)
    os.utime(f"{path}.parquet", (1, 1))
    session.execute("CREATE MACRO unused(x) AS x")
    rows = session.sql(f"FROM '{path}.parquet'")
    with expect_refusal(job_id):
        rows.write_delta(path, append=True)
    rows.write_delta(path, append=True, job_id=job_id)
    assert read_ids(path) == [1]


@pytest.mark.parametrize("option", ["purge_deleted", "full_refresh"])
def test_job_id_is_refused_with_a_refresh_option_that_its_job_lacked(path, option):
    with partita.connect(slots=1) as target:
        rows = target.sql("SELECT 1 AS id")
        rows.write_delta(path, overwrite=True, job_id="first")
        with pytest.raises(UsageError, match=f"no record of --{option.replace('_', '-')}"):
            rows.write_delta(path, overwrite=True, job_id="first", **{option: True})
        for _ in range(2):
            rows.write_delta(path, overwrite=True, job_id="second", **{option: True})
    assert len(list(path.glob("_delta_log/*.json"))) == 2
