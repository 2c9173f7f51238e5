"""A result is committed unchanged or fails the job, and only an error of the row becomes NULL."""

import bz2
import ctypes
import datetime
import decimal
import functools
import gzip
import json
import math
import sqlite3
import time
import zoneinfo
from collections import namedtuple
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.udf.definitions import build_sql_function
from partita.udf.process import FunctionProcess

LABEL_TYPE = "STRUCT(label VARCHAR, score BIGINT)"


def call_function(session, function, return_type="BIGINT", kind="scalar", **options):
    """Returns the results of function, which has no parameter, for two rows."""
    adapter = (lambda _: function()) if kind == "scalar" else lambda ids: pa.array([function()] * len(ids))
    session.create_function("compute", adapter, ["BIGINT"], return_type, kind=kind, **options)
    return session.sql("SELECT compute(range) FROM range(2)").to_arrow()[0].to_pylist()


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
@pytest.mark.parametrize(
    ("value", "return_type"),
    [
        (0.6, "BIGINT"),
        ("0.6", "INTEGER"),
        (Decimal("1.5"), "BIGINT"),
        (0.6, "BOOLEAN"),
        (["en", "de"], "VARCHAR"),
        ({"label": "en"}, "JSON"),
        ("Grüße".encode(), "VARCHAR"),
        (datetime.datetime(2026, 1, 2, 3), "DATE"),
        ("2026/1/2 12:00", "DATE"),
        (0.6, "DECIMAL(10, 0)"),
        (Decimal("0.125"), "DECIMAL(10, 2)"),
        (2**60 + 1, "DOUBLE"),
        (datetime.datetime.fromisoformat("2026-01-02 12:00+05:00"), "TIMESTAMP"),
        ("2026-01-02T12:00:00-05:00", "TIMESTAMP"),
        ("2026-01-02 12:00:00.123456789", "TIMESTAMP"),
        ("2026-01-02 12:00:00", "TIME"),
        ("2026-01-02", "TIME"),
        (datetime.date(2026, 1, 2), "TIME_NS"),
        ([1.0, 0.5], "BIGINT[]"),
        (np.array([1.0, 0.5]), "TINYINT[2]"),
        ({"label": "en", "scor": 1}, LABEL_TYPE),
        ({"label": "en", "score": 0.6}, LABEL_TYPE),
    ],
    ids=str,
)
def test_lossy_result_fails_the_job(session, value, return_type, kind):
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        call_function(session, lambda: value, return_type, kind, on_error="null")


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
@pytest.mark.parametrize(
    ("value", "return_type", "expected"),
    [
        (3.0, "BIGINT", 3),
        (3, "DOUBLE", 3.0),
        (np.int16(3), "BIGINT", 3),
        (np.float32(0.5), "FLOAT", 0.5),
        ([np.True_], "BOOLEAN[]", [True]),
        (1, "BOOLEAN", True),
        ("2026-01-02", "DATE", datetime.date(2026, 1, 2)),
        (datetime.datetime(2026, 1, 2), "DATE", datetime.date(2026, 1, 2)),
        (np.datetime64("2026-01-02", "s"), "DATE", datetime.date(2026, 1, 2)),
        (np.datetime64("2026-01-02T03", "ns"), "TIMESTAMP", datetime.datetime(2026, 1, 2, 3)),
        ({"Ä": 1, "ä": "x"}, 'STRUCT("Ä" BIGINT, "ä" VARCHAR)', {"Ä": 1, "ä": "x"}),
        (0.1 + 0.2, "DECIMAL(10, 2)", Decimal("0.30")),
        (Decimal("0.500"), "DECIMAL(10, 1)", Decimal("0.5")),
        (datetime.datetime(2026, 1, 2, 3, tzinfo=datetime.UTC), "TIMESTAMP", datetime.datetime(2026, 1, 2, 3)),
        (np.array([1.0, 0.5]), "FLOAT[2]", [1.0, 0.5]),
        ([{"score": 1, "label": None}, None], f"{LABEL_TYPE}[]", [{"label": None, "score": 1}, None]),
    ],
    ids=str,
)
def test_exact_conversion_is_accepted(session, value, return_type, expected, kind):
    assert call_function(session, lambda: value, return_type, kind) == [expected] * 2


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
def test_values_of_a_map_are_checked(session, kind):
    def build_map(rows):
        map_type = pa.map_(pa.string(), pa.float64())
        return {"a": weight} if kind == "scalar" else pa.array([[("a", weight)]] * len(rows), map_type)

    weight = 2.0
    session.create_function("build_map", build_map, ["BIGINT"], "MAP(VARCHAR, BIGINT)", kind=kind)
    maps = session.sql("SELECT build_map(range) FROM range(1)")
    assert maps.to_arrow()[0].to_pylist() == [[("a", 2)]]
    weight = 0.6
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        maps.to_arrow()


@pytest.mark.parametrize(
    ("value", "return_type", "expected"),
    [
        ({("a", "b"): 1}, "MAP(VARCHAR[], INTEGER)", [(["a", "b"], 1)]),
        ({}, "MAP(VARCHAR, INTEGER)", []),
        ([{"a": {1: None}, "b": {}}], "MAP(VARCHAR, MAP(INT, DATE))[]", [[("a", [(1, None)]), ("b", [])]]),
        ({"a": {"label": "en", "score": 1}}, f"MAP(VARCHAR, {LABEL_TYPE})", [("a", {"label": "en", "score": 1})]),
    ],
    ids=str,
)
def test_scalar_function_returns_a_map(session, value, return_type, expected):
    assert call_function(session, lambda: value, return_type, on_error="null") == [expected] * 2


@pytest.mark.parametrize(
    ("values", "arrow_type", "sql_type", "expected"),
    [
        ([None, "x"], pa.string_view(), "VARCHAR", "[NULL, x]"),
        ([b"x", None], pa.binary_view(), "BLOB", "[x, NULL]"),
        ([None, 1000], pa.time64("ns"), "TIME", "[NULL, '00:00:00.000001']"),
        ([None, 1000], pa.timestamp("ns"), "TIMESTAMP", "[NULL, '1970-01-01 00:00:00.000001']"),
    ],
    ids=str,
)
def test_arrow_result_may_have_another_layout(session, values, arrow_type, sql_type, expected):
    def build_lists(ids):
        return pa.array([values] * len(ids), pa.list_(arrow_type))

    session.create_function("build_lists", build_lists, ["BIGINT"], f"{sql_type}[]", kind="arrow", on_error="null")
    assert session.sql("SELECT build_lists(range)::VARCHAR FROM range(1)").to_arrow()[0].to_pylist() == [expected]


def test_arrow_result_may_be_a_dictionary_of_string_views(session):
    def build_labels(ids):
        return pa.DictionaryArray.from_arrays(ids, pa.array(["en", None], pa.string_view()))

    session.create_function("build_labels", build_labels, ["BIGINT"], "VARCHAR", kind="arrow")
    assert session.sql("SELECT build_labels(range) FROM range(2)").to_arrow()[0].to_pylist() == ["en", None]


def test_map_batches_may_return_string_views_with_null(session):
    rows = session.sql("SELECT nullif(range::VARCHAR, '1') AS text FROM range(2)")
    mapped = rows.map_batches(lambda batch: {"text": batch["text"].cast(pa.string_view())})
    assert mapped.to_arrow()["text"].to_pylist() == ["0", None]


def test_array_of_the_wrong_length_never_becomes_null(session):
    session.create_function("drop_first", lambda ids: ids[1:], ["BIGINT"], "BIGINT", kind="arrow", on_error="null")
    with pytest.raises(partita.JobFailedError, match="returned 1 values for 2 rows"):
        session.sql("SELECT drop_first(range) FROM range(2)").to_arrow()


def test_map_batches_does_not_fill_a_misspelled_field(session):
    rows = session.sql("SELECT {'label': 'en', 'score': range} AS page FROM range(1)")
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        rows.map_batches(lambda _: {"page": [{"label": "en", "scor": 1}]}).to_arrow()


@pytest.mark.parametrize("expression", ["range::VARIANT", "[range::VARIANT]", "union_value(id := NULL::BIGINT)"])
def test_map_batches_refuses_a_type_that_arrow_changes(session, expression):
    with pytest.raises(partita.PlanningError, match="cannot receive the column value"):
        session.sql(f"SELECT {expression} AS value FROM range(1)").map_batches(lambda batch: batch)


def test_arrow_function_refuses_variant(session):
    with pytest.raises(partita.PlanningError, match="VARIANT"):
        session.create_function("identity", lambda array: array, ["VARIANT"], "VARIANT", kind="arrow")


def test_map_batches_keeps_an_interval_or_fails(session):
    query = "SELECT [to_hours(range * {hours}), NULL] AS durations FROM range(1, 3)"
    short, long = (session.sql(query, hours=hours) for hours in (1000, 3_000_000))
    assert short.map_batches(lambda batch: batch).to_arrow() == short.to_arrow()
    with pytest.raises(partita.JobFailedError, match="exceeds 292 years"):
        long.map_batches(lambda batch: batch).select("durations::VARCHAR").to_arrow()


def call_beside_valid_row(session, function, kind="scalar"):
    """Returns the result of function under on_error="null". Another row has a value, which proves the function."""

    def compute(key):
        return function() if key else 0

    adapter = compute if kind == "scalar" else lambda keys: pa.array(map(compute, keys.to_pylist()), pa.int64())
    session.create_function("compute", adapter, ["BIGINT"], "BIGINT", kind=kind, on_error="null")
    return session.sql("SELECT compute(range) FROM range(2) ORDER BY range").to_arrow()[0][1].as_py()


def open_with_context(path):
    try:
        open(path).close()
    except OSError as error:
        raise ValueError("the model is unavailable") from error


def open_without_cause(path):
    try:
        open(path).close()
    except OSError:
        raise ValueError(f"{path} is unavailable")  # noqa: B904


def open_like_rust(path):
    raise Exception(f"{path}: No such file or directory (os error 2)")


@pytest.mark.parametrize(
    "load_model", [pq.read_table, np.loadtxt, ctypes.CDLL, open_with_context, open_without_cause, open_like_rust]
)
def test_missing_file_never_becomes_null(session, tmp_path, load_model):
    with pytest.raises(partita.JobFailedError, match="absent"):
        call_beside_valid_row(session, lambda: load_model(str(tmp_path / "absent")))


@pytest.mark.parametrize("parse_text", [int, json.loads])
def test_error_of_a_fallback_becomes_null(session, tmp_path, parse_text):
    def read_or_parse():
        try:
            return len((tmp_path / "absent").read_text())
        except FileNotFoundError:
            return parse_text("<html>")

    assert call_beside_valid_row(session, read_or_parse) is None


@pytest.mark.parametrize("kind", ["scalar", "arrow"])
def test_error_that_quotes_the_row_becomes_null(session, kind):
    def reject_page(text):
        if "0" in str(text):
            raise RuntimeError(f"cannot parse {text}")
        return 1 if kind == "scalar" else [1]

    session.create_function("parse", reject_page, ["VARCHAR"], "BIGINT", kind=kind, on_error="null")
    rows = session.sql("SELECT parse(range || ': Permission denied') FROM range(2) ORDER BY range")
    assert rows.to_arrow()[0].to_pylist() == [None, 1]


def test_error_of_a_cached_loader_never_becomes_null(session, tmp_path):
    @functools.cache
    def load_model():
        return sqlite3.connect(tmp_path / "absent" / "model.db")

    with pytest.raises(partita.JobFailedError, match="unable to open database"):
        call_beside_valid_row(session, load_model)


@pytest.mark.parametrize(
    "set_precision", [lambda: setattr(decimal.getcontext(), "prec", 2), lambda: decimal.setcontext(decimal.Context(2))]
)
def test_change_of_the_decimal_context_outlasts_the_call(session, set_precision):
    set_once = functools.cache(set_precision)
    with decimal.localcontext(prec=5):
        session.create_function("divide_one", lambda _: set_once() or str(decimal.Decimal(1) / 3), ["BIGINT"], "TEXT")
        assert session.sql("SELECT divide_one(range) FROM range(3)").to_arrow()[0].to_pylist() == ["0.33"] * 3


@pytest.mark.parametrize("decompress", [gzip.decompress, bz2.decompress])
def test_decoding_error_becomes_null(session, decompress):
    """Both raise OSError."""
    assert call_beside_valid_row(session, lambda: decompress(b"plain text")) is None


def test_bare_except_does_not_swallow_the_timeout(session):
    def wait_forever():
        try:
            time.sleep(3600)
        except BaseException:
            return -1

    with pytest.raises(partita.JobFailedError, match="exceeded its timeout"):
        call_function(session, wait_forever, timeout=0.5)


def test_constant_call_that_ignores_the_interruption_ends():
    function = build_sql_function("sleep", time.sleep, "scalar", ["DOUBLE"], "DOUBLE", [], {"timeout_seconds": 0.1})
    process = FunctionProcess(functools.partial(dict, sleep=time.sleep), function)
    with pytest.raises(partita.PlanningError, match="exceeded its timeout"):
        process.call_function("sleep", 3600)


def test_constant_call_has_a_timeout(session):
    def get_pattern(text: str) -> str:
        time.sleep(3600)

    session.create_function("get_pattern", get_pattern, timeout=0.2)
    with pytest.raises(partita.PartitaError, match="exceeded its timeout"):
        session.sql("SELECT regexp_extract(range::VARCHAR, get_pattern('a')) FROM range(1)").to_arrow()


@pytest.mark.parametrize("method_name", ["write_delta", "write_parquet"])
def test_next_job_repeats_a_call_that_raised(session, pages, tmp_path, method_name):
    def compute_score(page_id: int) -> int:
        if not (tmp_path / "available").exists() and page_id == 7:
            raise ValueError("the service is unavailable")
        return page_id

    session.create_function("score", compute_score, version="1", on_error="null")
    rows = session.sql("SELECT id, count(*) OVER (PARTITION BY id) AS n FROM {0} WHERE score(id) < 10", pages)
    write_rows = functools.partial(getattr(rows, method_name), tmp_path / "scores", overwrite=True)
    assert write_rows().get_status().output_row_count == 9
    (tmp_path / "available").touch()
    assert write_rows().get_status().output_row_count == 10


def test_absent_field_of_an_arrow_result_is_null(session):
    """PyArrow infers no field for an optional key that no row of the batch has."""
    assert call_function(session, lambda: {"label": "en"}, LABEL_TYPE, "arrow") == [{"label": "en", "score": None}] * 2


def test_map_batches_keeps_a_date_that_python_cannot_represent(session):
    rows = session.sql("SELECT DATE 'infinity' AS day, range::INTEGER AS id FROM range(1)")
    mapped = rows.map_batches(lambda batch: {"day": batch["day"], "id": [7]})
    assert mapped.select("day::VARCHAR AS day", "id").to_arrow().to_pylist() == [{"day": "infinity", "id": 7}]


@pytest.mark.parametrize(
    ("value", "return_type", "expected_text"),
    [
        (math.nan, "DOUBLE", "nan"),
        (np.float32("nan"), "FLOAT", "nan"),
        ([0.5, math.nan, None], "DOUBLE[]", "[0.5, nan, NULL]"),
        (np.array([[0.5, math.nan]], np.float32), "FLOAT[2][]", "[[0.5, nan]]"),
        ({"Score": math.nan}, "STRUCT(score DOUBLE)", "{'score': nan}"),
        ((math.nan, 1), "STRUCT(score DOUBLE, id BIGINT)", "{'score': nan, 'id': 1}"),
        ({"en": math.nan}, "MAP(VARCHAR, DOUBLE)", "{en=nan}"),
        ({"key": ["en"], "value": [math.nan]}, "MAP(VARCHAR, DOUBLE)", "{en=nan}"),
    ],
    ids=str,
)
def test_scalar_function_keeps_nan(session, value, return_type, expected_text):
    session.create_function("compute", lambda _: value, ["BIGINT"], return_type)
    assert session.sql("SELECT compute(range)::VARCHAR FROM range(1)").to_arrow()[0].to_pylist() == [expected_text]


@pytest.mark.parametrize(
    ("field_names", "expected"),
    [("height Width", {"width": 2, "height": 1}), ("x y", {"width": 1, "height": 2})],
)
def test_named_tuple_is_matched_by_name_or_index(session, field_names, expected):
    value = [namedtuple("Size", field_names)(1, 2), (3, 4)]
    results = call_function(session, lambda: value, "STRUCT(width BIGINT, height BIGINT)[]")
    assert results == [[expected, {"width": 3, "height": 4}]] * 2


def test_named_tuple_with_a_reordered_and_an_undeclared_field_fails_the_job(session):
    with pytest.raises(partita.JobFailedError, match="it has the fields"):
        call_function(session, lambda: namedtuple("Size", "height x")(1, 2), "STRUCT(width BIGINT, height BIGINT)")


def test_unknown_time_zone_becomes_null(session):
    assert call_beside_valid_row(session, lambda: len(zoneinfo.ZoneInfo("Mars/Olympus").key)) is None


def test_only_used_entries_of_a_dictionary_are_checked(session):
    def select_entry(indexes):
        return pa.DictionaryArray.from_arrays(indexes, [1.0, 0.5])

    session.create_function("select_entry", select_entry, ["BIGINT"], "BIGINT", kind="arrow")
    assert session.sql("SELECT select_entry(range) FROM range(1)").to_arrow()[0].to_pylist() == [1]
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        session.sql("SELECT select_entry(range) FROM range(2)").to_arrow()


def test_timestamp_out_of_range_becomes_null(session):
    assert call_beside_valid_row(session, lambda: datetime.datetime.fromtimestamp(1e18).year) is None


COUNTS_TYPE = pa.map_(pa.string(), pa.int64())
DAY, NOON = datetime.date(2026, 1, 2), datetime.datetime(2026, 1, 2, 12)
ZONED_NOON = datetime.datetime.fromisoformat("2026-01-02 12:00+05:00")


def format_list_results(session, kind, values, arrow_type):
    """Returns the text of each value after a function has returned values as a column of arrow_type."""
    rows, schema = session.sql(f"FROM range({len(values)})"), pa.schema({"value": arrow_type})
    if kind == "batch":
        rows = rows.map_batches(lambda _: {"value": values}, schema)
    else:
        return_type = str(duckdb.from_arrow(schema.empty_table()).types[0])
        session.create_function("compute", lambda _: values, ["BIGINT"], return_type, kind="arrow")
        rows = rows.select("compute(range) AS value")
    return rows.select("value::VARCHAR").to_arrow()[0].to_pylist()


@pytest.mark.parametrize("kind", ["arrow", "batch"])
@pytest.mark.parametrize(
    ("values", "arrow_type", "expected"),
    [
        ([{"a": 1}, None, {"b": 2.0, "a": None}, {}], COUNTS_TYPE, ["{a=1}", None, "{b=2, a=NULL}", "{}"]),
        ([{}, None], COUNTS_TYPE, ["{}", None]),
        ([None, None], COUNTS_TYPE, [None, None]),
        (np.array([{"a": 1}, {"b": 2}]), COUNTS_TYPE, ["{a=1}", "{b=2}"]),
        ([[("a", 1)], []], COUNTS_TYPE, ["{a=1}", "{}"]),
        ([[{"a": 1}, {"b": 2}], None], pa.list_(COUNTS_TYPE), ["[{a=1}, {b=2}]", None]),
        (
            [{"counts": {"a": 1}}, None, {"id": 2, "counts": {"b": 2}}],
            pa.struct({"id": pa.int8(), "counts": COUNTS_TYPE}),
            ["{'id': NULL, 'counts': {a=1}}", None, "{'id': 2, 'counts': {b=2}}"],
        ),
        ([DAY, NOON, None], pa.timestamp("us"), ["2026-01-02 00:00:00", str(NOON), None]),
        ([DAY, datetime.datetime(2026, 1, 3)], pa.date32(), [str(DAY), "2026-01-03"]),
        ([pa.scalar(DAY), None], pa.date32(), [str(DAY), None]),
        ([[DAY, DAY], None], pa.list_(pa.date32(), 2), [f"[{DAY}, {DAY}]", None]),
        (
            [np.array([DAY, NOON]), [], None],
            pa.list_(pa.timestamp("us")),
            [f"['{DAY} 00:00:00', '{NOON}']", "[]", None],
        ),
        ([np.array([NOON], "datetime64[us]")], pa.list_(pa.timestamp("us")), [f"['{NOON}']"]),
        ([np.array([NOON], "datetime64[us]"), []], pa.list_(pa.timestamp("us")), [f"['{NOON}']", "[]"]),
        ([np.array([DAY], "datetime64[D]"), [DAY]], pa.list_(pa.date32()), [f"[{DAY}]"] * 2),
        ([datetime.timedelta(seconds=1), None], pa.duration("us"), ["00:00:01", None]),
        (pa.array([10**9, None], pa.duration("ns")), pa.duration("us"), ["00:00:01", None]),
        ([1, 2**63, None], pa.uint64(), ["1", str(2**63), None]),
        ([[2**64 - 1], []], pa.list_(pa.uint64()), [f"[{2**64 - 1}]", "[]"]),
    ],
    ids=str,
)
def test_list_result_is_converted_to_the_declared_type(session, kind, values, arrow_type, expected):
    assert format_list_results(session, kind, values, arrow_type) == expected


@pytest.mark.parametrize("kind", ["arrow", "batch"])
@pytest.mark.parametrize(
    ("values", "arrow_type"),
    [
        ([DAY, NOON], pa.date32()),
        ([NOON, ZONED_NOON], pa.timestamp("us")),
        ([ZONED_NOON.timetz()], pa.time64("us")),
        ([{"a": 0.6}], COUNTS_TYPE),
        (pa.array([{"a": 1}, {"b": 2}]), COUNTS_TYPE),
        (pa.array([1500], pa.duration("ns")), pa.duration("us")),
    ],
    ids=["time of day", "offset", "time offset", "fraction", "inferred struct", "nanoseconds"],
)
def test_lossy_list_result_fails_the_job(session, kind, values, arrow_type):
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        format_list_results(session, kind, values, arrow_type)


def test_naive_time_in_a_list_result_has_the_session_time_zone(session):
    session.execute("SET TimeZone = 'Asia/Tokyo'")
    texts = format_list_results(session, "arrow", [NOON, ZONED_NOON], pa.timestamp("us", "UTC"))
    assert texts == ["2026-01-02 12:00:00+09", "2026-01-02 16:00:00+09"]


def test_list_results_of_a_halved_batch_are_concatenated(session):
    def build_maps(indexes):
        return [dict.fromkeys("ab"[: index - 1], DAY) for index in indexes.to_pylist() if 1 / index]

    session.create_function("build_maps", build_maps, ["BIGINT"], "MAP(VARCHAR, DATE)", kind="arrow", on_error="null")
    maps = session.sql("SELECT build_maps(range) FROM range(4)").to_arrow()[0].to_pylist()
    assert maps == [None, [], [("a", DAY)], [("a", DAY), ("b", DAY)]]


@pytest.mark.parametrize(
    ("value", "item_type", "expected"),
    [
        ({"key": ["a"], "value": ["b"]}, "VARCHAR[]", [("key", ["a"]), ("value", ["b"])]),
        ({"key": ["a"], "value": ["[1,2]"]}, "VARCHAR[]", [("key", ["a"]), ("value", ["[1,2]"])]),
        ({"value": [], "key": [2]}, "BIGINT[]", [("value", []), ("key", [2])]),
        ({"key": ["a"], "value": [["b"]]}, "VARCHAR[]", [("a", ["b"])]),
        ({"key": ["a"], "value": ["b"]}, "VARCHAR", [("a", "b")]),
        ({"key": [], "value": []}, "VARCHAR[]", []),
    ],
    ids=str,
)
def test_declared_type_decides_whether_a_map_is_columnar(session, value, item_type, expected):
    assert call_function(session, lambda: value, f"MAP(VARCHAR, {item_type})") == [expected] * 2


@pytest.mark.parametrize("kind", ["scalar", "arrow", "batch"])
def test_nanoseconds_of_an_interval_fail_the_job(session, kind):
    value = type("Timedelta", (datetime.timedelta,), {"nanoseconds": 500})(microseconds=1)  # As pandas.Timedelta(1500).
    run_job = functools.partial(format_list_results, session, kind, [value], pa.duration("us"))
    if kind == "scalar":
        run_job = functools.partial(call_function, session, lambda: value, "INTERVAL")
    with pytest.raises(partita.JobFailedError, match="has nanoseconds"):
        run_job()


@pytest.mark.parametrize(
    ("arrow_type", "wrap_value"),
    [
        (pa.duration("ns"), lambda count: count),
        (pa.list_(pa.duration("ns")), lambda count: [count]),
        (pa.struct({"elapsed": pa.duration("ns")}), lambda count: {"elapsed": count}),
        (pa.map_(pa.string(), pa.duration("ns")), lambda count: [("elapsed", count)]),
        (pa.month_day_nano_interval(), lambda count: (1, 2, count)),
    ],
    ids=["duration", "list", "struct", "map", "interval"],
)
def test_nanoseconds_of_a_result_with_the_declared_schema_fail_the_job(session, arrow_type, wrap_value):
    def format_result(nanosecond_count):
        table = pa.table({"value": pa.array([wrap_value(nanosecond_count), None], arrow_type)})
        rows = session.sql("FROM range(1)").map_batches(lambda _: table, table.schema)
        return rows.select("min(value::VARCHAR)").to_arrow()[0][0].as_py()

    assert "00:00:00.000002" in format_result(2000)
    with pytest.raises(partita.JobFailedError, match="has nanoseconds"):
        format_result(1500)


@pytest.mark.parametrize("return_type", ["TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"])
@pytest.mark.parametrize("zone", [None, datetime.UTC])
def test_scalar_function_returns_a_datetime_for_each_timestamp_type(session, return_type, zone):
    value = datetime.datetime(2026, 1, 2, 3, 4, 5, tzinfo=zone)
    session.create_function("get_time", lambda _: value, ["BIGINT"], return_type)
    session.create_function("get_times", lambda _: {"times": [value]}, ["BIGINT"], f"STRUCT(times {return_type}[])")
    rows = session.sql("SELECT get_time(range)::VARCHAR AS a, get_times(range).times[1]::VARCHAR AS b FROM range(1)")
    assert rows.to_arrow().to_pylist() == [dict.fromkeys("ab", "2026-01-02 03:04:05")]


def test_wrong_type_in_several_batches_fails_the_job(session):
    options = {"kind": "arrow", "batch_size": 2}
    session.create_function("predict", lambda ids: [[0.5]] * len(ids), ["BIGINT"], "DOUBLE", **options)
    with pytest.raises(partita.JobFailedError, match=r"\[0.5\] is not a value of type DOUBLE"):
        session.sql("SELECT predict(range) FROM range(9)").to_arrow()


@pytest.mark.parametrize(("value", "return_type"), [(np.array([0.5]), "DOUBLE"), (NOON, "TIMESTAMPTZ"), ("x", "DATE")])
def test_try_does_not_hide_an_invalid_result(session, value, return_type):
    session.create_function("compute", lambda _: value, ["BIGINT"], return_type)
    with pytest.raises(partita.JobFailedError, match="its result is invalid"):
        session.sql("SELECT TRY(compute(range)) FROM range(3)").to_arrow()


def test_map_batches_refuses_names_that_differ_only_in_case(session):
    with pytest.raises(partita.UsageError, match="must differ in more than case"):
        session.sql("FROM range(1)").map_batches(lambda batch: batch, pa.schema(dict.fromkeys(["id", "ID"], pa.int8())))


def test_arrow_function_receives_a_uhugeint_unchanged_or_fails(session):
    def format_numbers(numbers):
        return [str(number) for number in numbers.to_pylist()]

    session.create_function("format_numbers", format_numbers, ["UHUGEINT"], "VARCHAR", kind="arrow")
    query = "SELECT format_numbers('{number}'::UHUGEINT + range::UHUGEINT) FROM range(1)"
    assert session.sql(query, number=2**127 - 1).to_arrow()[0].to_pylist() == [str(2**127 - 1)]
    with pytest.raises(partita.JobFailedError, match=f"cannot receive the value {2**127}"):
        session.sql(query, number=2**127).to_arrow()


def test_arrow_function_does_not_receive_a_time_without_its_offset(session):
    session.create_function("identity", lambda times: times, ["TIMETZ"], "TIMETZ", kind="arrow")
    with pytest.raises(partita.JobFailedError, match=r"cannot receive the value 12:00:00\+05"):
        session.sql("SELECT identity(('12:00:0' || range || '+05')::TIMETZ) FROM range(1)").to_arrow()


def test_map_batches_may_build_a_result_from_no_rows(session):
    def keep_rows(batch):
        return pa.Table.from_pylist([row for row in batch.to_pylist() if row["id"] < 3])

    rows = session.sql("SELECT range AS id FROM range(5000)").map_batches(keep_rows)
    assert sorted(rows.to_arrow()["id"].to_pylist()) == [0, 1, 2]
