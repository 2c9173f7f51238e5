import ctypes
import functools
import os
import re
import subprocess
import time
import uuid

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita

BAD_ID = 1234
BAD_ROW = r"function check_id on row 234 of \S+/1\.parquet"


@pytest.fixture
def input_glob(tmp_path):
    for index in range(3):
        rows = pa.table({"id": range(index * 1000, index * 1000 + 1000)})
        pq.write_table(rows, tmp_path / f"{index}.parquet", row_group_size=100)
    return tmp_path / "*.parquet"


def define_checked_ids(session, input_glob, cause_fault, kind="scalar", **options):
    def check_value(id):
        return cause_fault() if id == BAD_ID else id

    function = check_value if kind == "scalar" else lambda ids: pa.array(map(check_value, ids.to_pylist()), pa.int64())
    session.create_function("check_id", function, ["BIGINT"], "BIGINT", kind=kind, **options)
    return session.read_parquet(input_glob).select("id", "check_id(id) AS result")


def raise_key_error():
    raise KeyError("missing")


def backtrack_forever():
    try:
        re.match("(a*)*b", "a" * 100)
    except Exception:
        return 0


def deadlock_with_gil():
    mutex = ctypes.create_string_buffer(64)
    for _ in range(2):
        ctypes.PyDLL(None).pthread_mutex_lock(mutex)


def read_null_pointer():
    ctypes.string_at(0)


def leak_memory():
    blocks = []
    while True:
        blocks.append(b"x" * (8 << 20))
        time.sleep(0.005)


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
def test_exception_names_function_row_and_line(session, input_glob, kind):
    with pytest.raises(partita.JobFailedError, match=BAD_ROW) as caught:
        define_checked_ids(session, input_glob, raise_key_error, kind).to_arrow()
    message = str(caught.value)
    assert f"line {raise_key_error.__code__.co_firstlineno + 1}, in raise_key_error" in message
    assert "arguments: 1234" in message and message.endswith("KeyError: 'missing'")
    assert "duckdb_adapter" not in message


def test_result_of_the_wrong_type_names_function_and_row(session, input_glob):
    with pytest.raises(partita.JobFailedError, match=f"{BAD_ROW}\nits result is invalid.*'text'"):
        define_checked_ids(session, input_glob, lambda: "text").to_arrow()


def test_segmentation_fault_names_function_row_and_line(input_glob):
    pattern = f"(?s)Segmentation fault.*{BAD_ROW}.*in read_null_pointer"
    with partita.connect(slots=1) as session, pytest.raises(partita.JobFailedError, match=pattern):
        define_checked_ids(session, input_glob, read_null_pointer).to_arrow()


def test_memory_failure_names_function_and_row(input_glob):
    with (
        partita.connect(slots=1, task_memory="512MiB") as session,
        pytest.raises(partita.JobFailedError, match=f"ran out of memory.*{BAD_ROW}"),
    ):
        define_checked_ids(session, input_glob, leak_memory).to_arrow()


@pytest.mark.parametrize(
    ("kind", "cause_fault"), [("scalar", raise_key_error), ("arrow", raise_key_error), ("scalar", backtrack_forever)]
)
def test_failed_row_becomes_null_and_is_counted(session, input_glob, tmp_path, kind, cause_fault):
    rows = define_checked_ids(session, input_glob, cause_fault, kind, on_error="null", timeout=2)
    assert rows.write_parquet(tmp_path / "output").get_status().function_error_count == 1
    results = pq.read_table(tmp_path / "output").sort_by("id")["result"].to_pylist()
    assert results == [None if id == BAD_ID else id for id in range(3000)]


@pytest.mark.parametrize("method_name", ["write_delta", "write_parquet"])
def test_next_job_repeats_a_call_that_timed_out(session, input_glob, tmp_path, method_name):
    marker_path = tmp_path / "has_blocked"

    def compute_score(page_id: int) -> int:
        if page_id == 7 and not marker_path.exists():
            marker_path.touch()
            backtrack_forever()
        return page_id

    session.create_function("score", compute_score, version="1", timeout=2, on_error="null")
    rows = session.sql(f"SELECT id, count(*) OVER (PARTITION BY id) AS n FROM '{input_glob}' WHERE score(id) < 10")
    statuses = [getattr(rows, method_name)(tmp_path / "output", overwrite=True).get_status() for _ in range(2)]
    assert [(status.function_error_count, status.output_row_count) for status in statuses] == [(1, 9), (0, 10)]


def test_missing_package_never_becomes_null(session, input_glob):
    with pytest.raises(partita.JobFailedError, match="No module named"):
        define_checked_ids(session, input_glob, lambda: __import__("absent_model"), on_error="null").to_arrow()


def test_uninterruptible_call_fails_after_its_timeout(session, input_glob):
    with pytest.raises(partita.JobFailedError, match=f"timeout of 1 s and cannot be interrupted in {BAD_ROW}"):
        define_checked_ids(session, input_glob, deadlock_with_gil, timeout=1).to_arrow()


def test_hang_is_reported_and_then_fails_the_job(cluster, input_glob, tmp_path):
    statuses = []
    pattern = f"(?s)no progress in {BAD_ROW}.*in backtrack_forever"
    with partita.connect(cluster.storage.directory, stall_timeout=8) as session:
        job = define_checked_ids(session, input_glob, backtrack_forever).write_parquet(tmp_path / "output", wait=False)
        with pytest.raises(partita.JobFailedError, match=pattern):
            job.wait(on_progress=statuses.append)
    assert any(re.search(pattern, status.stall_reason or "") for status in statuses)


def test_cached_model_with_declared_memory_loads_once(input_glob, tmp_path):
    @functools.cache
    def load_model():
        return f"{os.getpid()} {uuid.uuid4()}", b"x" * (600 << 20)

    with partita.connect(slots=2, task_memory="512MiB", task_size=1) as session:
        session.create_function("get_model_id", lambda id: load_model()[0], ["BIGINT"], "VARCHAR", memory="600MiB")
        job = session.read_parquet(input_glob).select("get_model_id(id)").write_parquet(tmp_path / "output")
        assert job.get_status().failed_attempt_count == 0
    assert len(pq.read_table(tmp_path / "output")[0].unique()) == 1


def test_functions_and_macros_can_be_replaced(session, pages):
    session.create_function("convert", lambda id: id, ["BIGINT"], "BIGINT")
    with pytest.raises(partita.UsageError, match="replace=True"):
        session.create_function("convert", lambda id: -id, ["BIGINT"], "BIGINT")
    session.create_function("Convert", lambda id: f"#{id}", ["BIGINT"], "VARCHAR", replace=True)
    for offset in (1, 2, 1):
        session.execute(f"CREATE OR REPLACE MACRO shift(id) AS id + {offset}")
        assert pages.filter("id = 5").select('"convert"(shift(id))').to_arrow()[0].to_pylist() == [f"#{5 + offset}"]


@pytest.mark.parametrize("options", [{"timeout": 0}, {"timeout": float("nan")}, {"on_error": "skip"}, {"memory": -1}])
def test_invalid_option_is_refused(session, options):
    with pytest.raises(partita.UsageError, match=f"{next(iter(options))} is"):
        session.create_function("convert", abs, ["BIGINT"], "BIGINT", **options)


def test_paused_executor_does_not_turn_a_row_into_null(session, input_glob, tmp_path):
    def pause_once():
        if not (tmp_path / "paused").exists():
            (tmp_path / "paused").touch()
            subprocess.run(f"kill -STOP {os.getpid()}; sleep 3; kill -CONT {os.getpid()}", shell=True)
        return BAD_ID

    rows = define_checked_ids(session, input_glob, pause_once, on_error="null", timeout=2).to_arrow()
    assert sorted(rows["result"].drop_null().to_pylist()) == list(range(3000))


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
@pytest.mark.parametrize(
    ("cause_fault", "message"),
    [
        (lambda: __import__("absent_model"), "No module named"),
        (lambda: os.stat("absent_model"), "No such file"),
        (backtrack_forever, "exceeded its timeout"),
    ],
)
def test_try_does_not_suppress_a_worker_fault(session, input_glob, kind, cause_fault, message):
    define_checked_ids(session, input_glob, cause_fault, kind, timeout=2 if "timeout" in message else None)
    with pytest.raises(partita.JobFailedError, match=f"(?s){BAD_ROW}.*{message}"):
        session.sql(f"SELECT TRY(check_id(id)::INTEGER) FROM '{input_glob}' WHERE id = {BAD_ID}").to_arrow()


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM {0} WHERE TRY(result::INTEGER) > 0",
        "SELECT TRY(result::INTEGER) FROM {0}",
        "SELECT max(TRY(result::INTEGER)) FROM {0}",
        f"SELECT id, TRY(check_id({BAD_ID})) FROM {{0}}",
    ],
)
def test_try_does_not_suppress_a_fault_of_a_subquery_or_constant(session, input_glob, query):
    rows = define_checked_ids(session, input_glob, lambda: __import__("absent_model"))
    with pytest.raises(partita.JobFailedError, match="No module named"):
        session.sql(query, rows).to_arrow()


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
def test_try_suppresses_a_row_error(session, input_glob, kind):
    define_checked_ids(session, input_glob, raise_key_error, kind)
    rows = session.sql(f"SELECT id FROM '{input_glob}' WHERE TRY(check_id(id)) IS NULL")
    assert rows.to_arrow()[0].to_pylist() == [BAD_ID]


@pytest.mark.parametrize(("day", "message"), [("2026-01-01", "its result is invalid"), ("infinity", "cannot receive")])
def test_try_does_not_suppress_an_inexact_conversion(session, day, message):
    session.create_function("halve_day", lambda day: day.day / 2, ["DATE"], "BIGINT")
    with pytest.raises(partita.JobFailedError, match=message):
        session.sql(f"SELECT TRY(halve_day(DATE '{day}' + range::INTEGER)) FROM range(1)").to_arrow()


@pytest.mark.parametrize("method_name", ["write_delta", "write_parquet"])
@pytest.mark.parametrize("column", ["count(*) OVER (PARTITION BY id)", "score(id)"])
def test_next_job_repeats_a_call_that_raised_under_try(session, input_glob, tmp_path, method_name, column):
    def compute_score(page_id: int) -> int:
        if page_id == 7 and not (tmp_path / "available").exists():
            raise ValueError("the service is unavailable")
        return page_id

    session.create_function("score", compute_score, version="1")
    rows = session.sql(f"SELECT id, {column} AS n FROM '{input_glob}' WHERE TRY(score(id)) < 10")
    write_rows = functools.partial(getattr(rows, method_name), tmp_path / "scores", overwrite=True)
    assert write_rows().get_status().output_row_count == 9
    (tmp_path / "available").touch()
    assert write_rows().get_status().output_row_count == 10


def test_fault_on_a_row_that_a_join_removes_fails_no_job(session, input_glob):
    """The planner copies the filter below the join under TRY, because it may guard the cast."""
    define_checked_ids(session, input_glob, lambda: os.stat("absent_page"))
    query = f"SELECT id FROM '{input_glob}' JOIN range(2) ON id::SMALLINT = range WHERE check_id(id) > 0"
    assert "TRY(" in session.sql(query).explain()
    assert session.sql(query).to_arrow()[0].to_pylist() == [1]
