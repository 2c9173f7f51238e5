"""An append without a job id reads files of an append whose submitter may have succeeded."""

import os
from contextlib import nullcontext
from pathlib import Path

import duckdb
import pytest

import partita
from partita.client.local_storage import LocalStorage
from tests.delta.test_overlapping_appends import append_query, write_batches
from tests.delta.test_repeated_writes import (
    append_row,
    cluster,
    commit_unreported_write,
    expect_refusal,
    path,
    read_ids,
    session,
)

__all__ = ["cluster", "path", "session"]

REASON = "has already appended"


def write_file(file_path, query):
    duckdb.execute(f"COPY (SELECT id::INTEGER AS id FROM ({query}) t(id)) TO '{file_path}'")


def test_retry_with_more_input_is_refused_after_an_interrupted_exit(path, monkeypatch):
    def interrupt_cleanup(local_storage, remove_directory=LocalStorage._remove_directory):
        remove_directory(local_storage)
        raise KeyboardInterrupt

    write_batches(path, 1)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt), partita.connect(slots=1) as session:
        patch.setattr(LocalStorage, "_remove_directory", interrupt_cleanup)
        append_query(session, path)
    write_batches(path, 2)
    with partita.connect(slots=1) as session:
        with expect_refusal(reason=REASON) as error:
            append_query(session, path)
        append_query(session, path, job_id=error.value.job_id)
    assert read_ids(path) == [1]


@pytest.mark.parametrize(
    "query",
    [
        "FROM {new}",
        "SELECT today AS id FROM (SELECT id AS today FROM {new})",
        "FROM {new} UNION ALL FROM '{path}.empty.parquet'",
        "SELECT DISTINCT ON (id) id FROM {new} ANTI JOIN '{path}.lookup.parquet' USING (id)",
        "SELECT DISTINCT id FROM {new} WHERE id NOT IN (FROM '{path}.lookup.parquet')",
        "SELECT n.id FROM {new} JOIN '{path}.lookup.parquet' AS l ON n.id + 10 = l.id",
        "FROM {new} WHERE id < (SELECT max(id) FROM '{path}.lookup.parquet')",
    ],
)
@pytest.mark.parametrize("change", ["added", "removed", "rewritten"])
def test_retry_with_changed_input_is_refused_after_a_monitor_has_waited(cluster, session, path, query, change):
    write_file(f"{path}.lookup.parquet", "FROM range(10, 20)")
    write_file(f"{path}.empty.parquet", "FROM range(0)")
    write_batches(path, 1, 2)
    session.get_job(job_id := commit_unreported_write(cluster, append_query, session, path, query)).wait()
    if change == "added":
        write_batches(path, 3)
    elif change == "removed":
        os.remove(f"{path}-2.parquet")
    else:
        os.utime(f"{path}-2.parquet", (1, 1))
    with expect_refusal(job_id, REASON):
        append_query(session, path, query)
    assert read_ids(path) == [1, 2]


def test_append_of_a_table_that_has_grown_is_refused(session, path):
    query = "FROM delta_scan('{path}-source')"
    append_row(session, f"{path}-source")
    append_query(session, path, query)
    append_query(session, f"{path}-source", "SELECT 2 AS id")
    with expect_refusal(reason=REASON):
        append_query(session, path, query)
    assert read_ids(path) == [1]


OVERLAPPING_QUERIES = [
    "FROM {new} WHERE id = (SELECT max(id) FROM {new})",
    "FROM {new} QUALIFY id = max(id) OVER ()",
    "FROM {new} QUALIFY row_number() OVER (PARTITION BY id > 0 ORDER BY id DESC) = 1",
    "SELECT n.id FROM range(99, 100) ASOF JOIN {new} ON range >= n.id",
    "FROM {new} ORDER BY id DESC LIMIT 1",
    "SELECT max(id) AS id FROM {new} GROUP BY id > 0",
    "FROM {new} ANTI JOIN '{path}.processed.parquet' USING (id)",
    "FROM {new} EXCEPT FROM '{path}.processed.parquet'",
    "SELECT n.id FROM {new} LEFT JOIN '{path}.processed.parquet' AS p USING (id) WHERE p.id IS NULL",
]
MODEL_QUERIES = [
    "FROM {new} WHERE is_positive(id)",
    "FROM (SELECT id, is_positive(id) AS flag FROM {new}) LEFT JOIN (SELECT 1 AS id) USING (id)",
    "SELECT id, unnest([is_positive(id)]) AS flag FROM {new}",
    "FROM {new} ANTI JOIN '{path}.blocklist.parquet' USING (id) WHERE is_positive(id)",
    "SELECT min(id) AS id FROM {new} WHERE id NOT IN (FROM '{path}.blocklist.parquet')",
    "FROM {new} WHERE id < year(current_date) EXCEPT FROM '{path}.blocklist.parquet'",
    "FROM {new} EXCEPT ALL FROM '{path}.blocklist.parquet'",
    "FROM {new} ANTI JOIN '{path}.blocklist.parquet' USING (id) QUALIFY rank() OVER (ORDER BY id) = 1",
    "SELECT n.id FROM '{path}.blocklist.parquet' AS b LEFT JOIN {new} ON b.id = n.id // 10",
    "SELECT n.id FROM {new} FULL JOIN '{path}.blocklist.parquet' AS b USING (id) WHERE b.id IS NULL",
    "SELECT id FROM (SELECT id, 1 AS flag FROM {new} UNION ALL SELECT id, 0 FROM '{path}.blocklist.parquet') "
    "GROUP BY id HAVING min(flag) = 1",
]


@pytest.fixture
def model_session(session, path):
    write_file(f"{path}.blocklist.parquet", "SELECT 0")
    session.create_function("is_positive", lambda value: value > 0, ["INTEGER"], "BOOLEAN")
    return session


@pytest.mark.parametrize("query", MODEL_QUERIES)
def test_retry_that_could_select_other_rows_is_refused_and_a_new_batch_runs(cluster, model_session, path, query):
    write_batches(path, 1)
    model_session.get_job(job_id := commit_unreported_write(cluster, append_query, model_session, path, query)).wait()
    write_batches(path, 2)
    with expect_refusal(job_id, REASON):
        append_query(model_session, path, query)
    os.remove(f"{path}-1.parquet")
    append_query(model_session, path, query)
    assert read_ids(path) == [1, 2]


def test_retry_with_a_new_blocklist_is_refused(session, path):
    query = "FROM {new} ANTI JOIN '{path}.blocklist.parquet' USING (id)"
    write_batches(path, 1)
    write_file(f"{path}.blocklist.parquet", "SELECT 8")
    append_query(session, path, query)
    write_file(f"{path}.blocklist.parquet", "SELECT 9")
    with expect_refusal(reason=REASON):
        append_query(session, path, query)
    assert read_ids(path) == [1]


def test_variable_from_a_file_may_select_only_another_partition(session, path, tmp_path):
    def append_day(day):
        write_file(f"{path}.day.parquet", f"SELECT {day}")
        query = f"SELECT id FROM '{tmp_path}/day=*/*.parquet' WHERE day = getvariable('day')"
        script = f"SET VARIABLE day = (FROM '{path}.day.parquet'); COPY ({query}) TO '{path}' (FORMAT parquet)"
        session.submit(script, output_format="delta", append=True).wait()

    for day in (1, 2):
        (tmp_path / f"day={day}").mkdir()
        write_file(tmp_path / f"day={day}/batch.parquet", f"SELECT {day}")
    append_day(1)
    append_day(2)
    write_file(tmp_path / "day=2/late.parquet", "SELECT 3")
    with expect_refusal(reason=REASON):
        append_day(2)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize("query", OVERLAPPING_QUERIES)
def test_nightly_append_that_may_repeat_rows_needs_a_job_id(session, path, query):
    for night in (1, 2):
        write_batches(path, night)
        write_file(f"{path}.processed.parquet", f"FROM range({night})")
        with expect_refusal(reason=REASON) if night == 2 else nullcontext():
            append_query(session, path, query)
    append_query(session, path, query, job_id=path.parent.name)
    assert read_ids(path) == [1, 2]


@pytest.mark.parametrize(
    "query",
    [
        "FROM {new} WHERE id > (SELECT max(id) FROM {own})",
        "FROM '{path}.selected.parquet' UNION ALL FROM '{path}.empty.parquet' UNION ALL SELECT 0 WHERE false",
        "FROM {new} SEMI JOIN '{path}.selected.parquet' USING (id)",
        "FROM {new} WHERE id IN (FROM '{path}.selected.parquet')",
        "FROM {new} JOIN '{path}.selected.parquet' USING (id)",
        "FROM read_parquet(['{path}.empty.parquet', '{path}.selected.parquet'])",
    ],
)
def test_nightly_append_of_other_rows_of_the_same_files_runs(session, path, query):
    write_file(f"{path}.empty.parquet", "FROM range(0)")
    append_row(session, path)
    for night in (2, 3, 4):
        write_batches(path, night)
        write_file(f"{path}.selected.parquet", f"SELECT {night}")
        write_file(f"{path}.processed.parquet", f"FROM range({night})")
        append_query(session, path, query)
    assert read_ids(path) == [1, 2, 3, 4]


@pytest.mark.parametrize(("extension", "empty_text"), [("csv", "id\n"), ("json", "")])
def test_text_file_is_repeated_only_if_it_has_rows(session, path, extension, empty_text):
    query = f"SELECT id::INTEGER AS id FROM '{path}-*.{extension}'"
    Path(f"{path}-empty.{extension}").write_text(empty_text)
    for night in (1, 2):
        write_file(f"{path}-batch.{extension}", f"SELECT {night}")
        append_query(session, path, query)
    write_file(f"{path}-late.{extension}", "SELECT 3")
    with expect_refusal(reason=REASON):
        append_query(session, path, query)
    assert read_ids(path) == [1, 2]


def test_loop_over_a_captured_parameter_may_read_the_same_files(cluster, path):
    def append_sum(offset):
        with partita.connect(cluster.storage.directory) as session:
            session.create_function("add_offset", lambda value: value + offset, ["INTEGER"], "INTEGER")
            append_query(session, path, "SELECT add_offset(id) AS id FROM {new}")

    write_batches(path, 1)
    append_sum(10)
    append_sum(20)
    assert read_ids(path) == [11, 21]
