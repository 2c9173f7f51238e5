"""A function receives a date, time or interval unchanged, or the job fails at that row."""

import datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita

TIME = "2026-01-02 03:04:05"


def format_array(array):
    return list(map(str, array.to_pylist()))


@pytest.mark.parametrize(
    ("kind", "data_type", "inexact", "exact", "expected"),
    [
        ("scalar", "TIMESTAMP_NS", f"'{TIME}.000001001'", f"'{TIME}.000001'", f"{TIME}.000001"),
        ("scalar", "TIMESTAMP_NS", "'1960-01-01 00:00:00.000000999'", "'1960-01-01 00:00:00.000001'", "00.000001"),
        ("scalar", "TIMESTAMP_NS", "'-infinity'", f"'{TIME}'", TIME),
        ("scalar", "TIMESTAMPTZ_NS", f"'{TIME}.000001001'", f"'{TIME}.000001'", f"{TIME}.000001"),
        ("scalar", "TIME_NS", "'03:04:05.000000001'", "'03:04:05.000001'", "03:04:05.000001"),
        ("scalar", "DATE", "'infinity'", "'9999-12-31'", "9999-12-31"),
        ("scalar", "TIMESTAMP", "'-infinity'", "'0001-01-01'", "0001-01-01 00:00:00"),
        ("scalar", "TIMESTAMPTZ", "'infinity'", f"'{TIME}'", TIME),
        ("scalar", "TIMESTAMP_S", "'infinity'", f"'{TIME}'", TIME),
        ("scalar", "INTERVAL", "'1 month'", "'30 days'", "30 days, 0:00:00"),
        ("scalar", "INTERVAL", "'-1 year'", "'800 days'", "800 days, 0:00:00"),
        ("scalar", "DATE[][1]", "[[NULL, 'infinity']]", "[[NULL, '2026-01-02']]", "[None, datetime.date(2026, 1, 2)]"),
        ("scalar", 'STRUCT(id INT, "it\'s {0}" DATE)', "(1, 'infinity')", "(1, NULL)", "'id': 1"),
        ("scalar", "MAP(DATE, INTERVAL)", "MAP {'infinity': '1 day'}", "MAP {}", "{}"),
        ("scalar", "MAP(TEXT, INTERVAL)", "MAP {'a': '1 month'}", "MAP {'a': '1 day'}", "timedelta(days=1)"),
        ("scalar", "UNION(day DATE, name TEXT)", "'infinity'::DATE", "'infinity'::TEXT", "infinity"),
        ("scalar", "VARIANT", "DATE 'infinity'", "DATE '9999-12-31'", "9999-12-31"),
        ("scalar", "VARIANT", "{'a': [INTERVAL 1 MONTH]}", "{'b': '1 month', 'a': [INTERVAL 30 DAY]}", "days=30"),
        ("scalar", "VARIANT", "MAP {1: INTERVAL 1 YEAR}", "MAP {'year': 'nan'::DOUBLE}", "nan"),
        ("scalar", "VARIANT[]", f"[TIMESTAMP_NS '{TIME}.00000001']", f"[TIMESTAMP_NS '{TIME}.000001']", "4, 5, 1)"),
        ("arrow", "INTERVAL", f"'{2**61} microseconds'", "'1 month'", "months=1, days=0, nanoseconds=0"),
        ("arrow", "INTERVAL[]", f"['-{2**61} microseconds']", "['2562047 hours']", "=9223369200000000000"),
    ],
)
def test_argument_is_exact_or_fails_the_job(session, kind, data_type, inexact, exact, expected):
    function = format_array if kind == "arrow" else lambda value: str(value)
    session.create_function("format_value", function, [data_type], "VARCHAR", kind=kind, on_error="null")

    def call_function(value):
        query = f"SELECT format_value(value) FROM (SELECT unnest([CAST({value} AS {data_type}), NULL]) AS value)"
        return session.sql(query).to_arrow()[0][0].as_py()

    assert expected in call_function(exact)
    with pytest.raises(partita.JobFailedError, match="cannot receive the value"):
        call_function(inexact)


def test_error_names_the_row_and_spares_rows_without_a_call(session, tmp_path):
    times = pa.array([1000, 2000, 3001], pa.timestamp("ns"))
    pq.write_table(pa.table({"id": [0, 1, 2], "time": times}), tmp_path / "times.parquet")
    session.create_function("get_microsecond", lambda time, _: time.microsecond, ["TIMESTAMP_NS", "BIGINT"], "BIGINT")
    rows = session.sql(f"FROM '{tmp_path}/times.parquet'")
    for call in ("get_microsecond(time, nullif(id, 2))", "if(id < 2, get_microsecond(time, id), NULL)"):
        assert set(rows.select(call).to_arrow()[0].to_pylist()) == {1, 2, None}
    with pytest.raises(partita.JobFailedError, match=r"(?s)row 2 of .*times.parquet.*00:00:00.000003001"):
        rows.select("get_microsecond(time, id)").to_arrow()


def test_checked_argument_is_evaluated_once(session):
    ordinals = list(range(100, 0, -1))
    session.create_function("get_day", lambda _: datetime.date.fromordinal(ordinals.pop()), ["BIGINT"], "DATE")
    session.create_function("get_ordinal", lambda day: day.toordinal(), ["DATE"], "BIGINT")
    rows = session.sql("SELECT list_transform([range], lambda id: get_ordinal(get_day(id)))[1] FROM range(3)")
    assert sorted(rows.to_arrow()[0].to_pylist()) == [1, 2, 3]


def test_map_batches_receives_whole_batches_of_equal_intervals(session):
    rows = session.sql("SELECT INTERVAL 1 MONTH AS duration FROM range(5000)")
    counts = rows.map_batches(lambda batch: {"count": [len(batch)]}, schema=pa.schema({"count": pa.int64()}))
    row_counts = counts.to_arrow()[0].to_pylist()
    assert (sum(row_counts), max(row_counts)) == (5000, 2048)  # The first calls are small, to measure the function.


@pytest.mark.parametrize(
    ("data_type", "inexact", "exact", "expected"),
    [
        ("DATE", "'infinity'", "'9999-12-31'", "9999-12-31"),
        ("INTERVAL", "INTERVAL 1 MONTH", "INTERVAL 30 DAY", "30 days, 0:00:00"),
        ("TIMESTAMP_NS", f"'{TIME}.000000001'", f"'{TIME}'", TIME),
        ("TIMESTAMPTZ", "'-infinity'", f"'{TIME}'", f"{TIME}+09:00"),
        ("VARIANT", "DATE 'infinity'::VARIANT", "'infinity'::VARIANT", "infinity"),
    ],
)
@pytest.mark.parametrize("function_name", ["format_value", "call_macro"])
def test_argument_in_set_variable_is_exact_or_refused(session, function_name, data_type, inexact, exact, expected):
    session.create_function("format_value", lambda value, _: str(value), [data_type, "BIGINT"], "VARCHAR")
    session.execute("SET TimeZone = 'Asia/Tokyo'; CREATE MACRO call_macro(value, id) AS format_value(value, id)")
    session.execute(f"SET VARIABLE texts = [{function_name}({exact}, 1), {function_name}({inexact}, NULL)]")
    rows = session.sql(f"SELECT getvariable('texts') || [format_value({exact}, range)] FROM range(1)")
    assert rows.to_arrow()[0].to_pylist() == [[expected, None, expected]]
    with pytest.raises(partita.PlanningError, match="cannot receive the value"):
        session.execute(f"SET VARIABLE text = {function_name}({inexact}, 1)")
        rows.to_arrow()


@pytest.mark.parametrize(
    ("data_type", "inexact", "exact"),
    [
        ("DATE", "'infinity'", "'9999-12-31'"),
        ("INTERVAL", "INTERVAL 1 MONTH", "INTERVAL 30 DAY"),
        ("TIMESTAMP_NS", f"'{TIME}.000000001'", f"'{TIME}'"),
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        "FROM range(count_rows({value}))",
        "FROM range(TRY(count_rows({value})))",
        "FROM list_rows({value})",
        "FROM read_parquet('{directory}/' || count_rows({value}) || '.parquet')",
        "FROM (SELECT TRY(count_rows(if(range = 0, {exact}, NULL)::{type})) FROM range(1)), range(count_rows({value}))",
    ],
)
def test_argument_in_a_table_function_is_exact_or_refused(session, tmp_path, query, data_type, inexact, exact):
    pq.write_table(pa.table({"id": [0, 1]}), tmp_path / "2.parquet")
    session.create_function("count_rows", lambda _: 2, [data_type], "BIGINT")
    session.execute("CREATE MACRO list_rows(value) AS TABLE FROM range(count_rows(value))")
    fields = {"directory": tmp_path, "exact": exact, "type": data_type}
    assert session.sql(query.format(value=exact, **fields)).count() == 2
    with pytest.raises(partita.PlanningError, match="count_rows cannot receive the value"):
        session.sql(query.format(value=inexact, **fields)).count()
