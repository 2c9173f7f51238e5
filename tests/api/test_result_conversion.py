"""Every result either reaches DuckDB unchanged, or fails as invalid. TRY would show any later error as NULL."""

import datetime
import enum
import math
import uuid
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pytest
from duckdb.func import FunctionNullHandling, PythonUDFType

from partita.udf.calls import ResultTypeError, check_result
from partita.udf.registration import build_column_converters, convert_table
from partita.udf.results import build_converter

NOON = datetime.datetime(2026, 1, 2, 12)
OFFSET = datetime.timezone(datetime.timedelta(hours=5))
ID = uuid.UUID(int=7)
PAIR = "STRUCT(language VARCHAR, score INTEGER)"
Color = enum.Enum("Color", {"RED": "red"}, type=str)
TYPE_NAMES = [
    *("BOOLEAN", "TINYINT", "UBIGINT", "HUGEINT", "UHUGEINT", "BIGNUM", "FLOAT", "DOUBLE", "DECIMAL(4, 1)", "VARCHAR"),
    *("JSON", "BLOB", "BIT", "UUID", "ENUM('red')", "DATE", "TIME", "TIME_NS", "TIMETZ", "TIMESTAMP", "TIMESTAMP_S"),
    *("TIMESTAMP_NS", "TIMESTAMPTZ", "TIMESTAMPTZ_NS", "INTERVAL", "INTEGER[]", "FLOAT[1]", PAIR, "TUPLE(TEXT, INT)"),
    *("MAP(VARCHAR, INTEGER)", "MAP(INTEGER, DATE)[]", "UNION(number BIGINT, text VARCHAR)"),
]
VALUES = [
    *(True, 1, 300, -1, 2**70, 2**130, 0.5, 1e40, math.inf, Decimal("1.25"), Decimal("1e400"), 1j, object()),
    *("", "red", "1", "1.5", "\ud800", "[1]", "{a=1}", "{'score': 1}", "2026-01-02", "2026-02-30", "12:00", "1 day"),
    *(b"1", ID, NOON, NOON.date(), NOON.time(), NOON.replace(tzinfo=OFFSET), NOON.replace(tzinfo=OFFSET).timetz()),
    *(datetime.timedelta(1), np.timedelta64(1, "M"), np.datetime64("2026-01", "M"), np.array([0.5]), np.float16(1)),
    *([], [1], [[1]], ["x"], ("en", 1), {}, {"a": 1}, {"language": "en", "score": 1}, [("a", 1), ("a", 2)]),
    *([{1: "2026-01-02", "1": "2026-01-03"}], {None: 1}),
]


@pytest.fixture(scope="module")
def connection():
    with duckdb.connect(config={"threads": 1, "memory_limit": "1GB", "max_temp_directory_size": "0B"}) as connection:
        yield connection.execute("SET TimeZone = 'UTC'")


def convert_result(kind, converter, value):
    if kind == "scalar":
        return check_result(converter.convert_value, value)
    values = check_result(converter.convert_column, [value] if kind == "list" else pa.array([value]))
    return values.cast(pa.json_()) if converter.type_name == "JSON" else values


def read_result(connection, kind, type_name, result):
    """Returns the text of the value that DuckDB receives from a function that returns result."""
    connection.create_function(
        "get_result",
        lambda _: result,
        ["BIGINT"],
        connection.sqltype(type_name),
        type=PythonUDFType.NATIVE if kind == "scalar" else PythonUDFType.ARROW,
        null_handling=FunctionNullHandling.SPECIAL,
    )
    try:
        return connection.execute("SELECT get_result(range)::VARCHAR FROM range(1)").fetchall()[0][0]
    finally:
        connection.remove_function("get_result")


def format_result(connection, kind, type_name, value):
    converter = build_converter(connection.sqltype(type_name))
    return read_result(connection, kind, type_name, convert_result(kind, converter, value))


def has_arrow_type(value):
    try:
        pa.array([value])
    except (pa.ArrowException, OverflowError, ValueError):
        return False
    return True


@pytest.mark.parametrize("kind", ["scalar", "list", "array"])
@pytest.mark.parametrize("type_name", TYPE_NAMES)
def test_duckdb_accepts_every_converted_result(connection, kind, type_name):
    converter, accepted_count, array_types = build_converter(connection.sqltype(type_name)), 0, set()
    for value in filter(has_arrow_type, VALUES) if kind == "array" else VALUES:
        try:
            result = convert_result(kind, converter, value)
        except ResultTypeError:
            continue
        assert read_result(connection, kind, type_name, result) is not None, value
        accepted_count += 1
        array_types.add(None if kind == "scalar" else result.type)
    assert accepted_count and len(array_types) == 1


@pytest.mark.parametrize("kind", ["scalar", "list"])
@pytest.mark.parametrize(
    ("value", "type_name", "expected"),
    [
        (("en", 1.0), PAIR, "{'language': en, 'score': 1}"),
        ({"Score": 1, "LANGUAGE": "en"}, PAIR, "{'language': en, 'score': 1}"),
        ("[1.0, NULL]", "INTEGER[]", "[1, NULL]"),
        (np.ma.array([1, 2], mask=[False, True]), "INTEGER[]", "[1, NULL]"),
        (NOON.replace(tzinfo=OFFSET).timetz(), "TIMETZ", "12:00:00+05"),
        ("2026-01-02 12:00:00.123456789+05", "TIMESTAMPTZ_NS", "2026-01-02 07:00:00.123456789+00"),
        ("2026-01-02 12:00:00 Asia/Tokyo", "TIMESTAMPTZ", "2026-01-02 03:00:00+00"),
        ("infinity", "DATE", "infinity"),
        (np.timedelta64(2000, "ns"), "INTERVAL", "00:00:00.000002"),
        ("1 month", "INTERVAL", "1 month"),
        (Color.RED, "VARCHAR", "red"),
        (2**100 + 1, "HUGEINT", str(2**100 + 1)),
        (2**200 + 1, "BIGNUM", str(2**200 + 1)),
        (Decimal("1E+2"), "DECIMAL(4, 1)", "100.0"),
        (1700000000.123456, "DECIMAL(18, 6)", "1700000000.123456"),
        (1234567890123456.0, "DECIMAL(18, 2)", "1234567890123456.00"),
        (NOON.replace(microsecond=1000), "TIMESTAMP_MS", "2026-01-02 12:00:00.001"),
        ("2026-01-02T12:00+0530", "TIMESTAMPTZ_NS", "2026-01-02 06:30:00+00"),
        ("12:00:00.123456789", "TIME_NS", "12:00:00.123456789"),
        (ID, "UUID", str(ID)),
        ("yes", "BOOLEAN", "true"),
        (-math.inf, "FLOAT", "-inf"),
    ],
    ids=str,
)
def test_exact_result_arrives_unchanged(connection, kind, value, type_name, expected):
    assert format_result(connection, kind, type_name, value) == expected


@pytest.mark.parametrize("kind", ["scalar", "list", "array"])
@pytest.mark.parametrize(
    ("value", "type_name"),
    [
        ([0.5], "DOUBLE"),
        (1e40, "FLOAT"),
        ([1e40], "FLOAT[]"),
        (np.array([1e40]), "FLOAT[]"),
        (2**24 + 1, "FLOAT"),
        (2, "BOOLEAN"),
        (300, "TINYINT"),
        (1000, "DECIMAL(4, 1)"),
        ("[1.5]", "INTEGER[]"),
        ("{'language': en, 'score': 1.5}", PAIR),
        ({"score": 1, "Score": 2, "language": "en"}, PAIR),
        ([1, 2], "INTEGER[3]"),
        ("2026-01-02 12:00:00 Europe/Paris", "TIMESTAMP"),
        ("12:00:00+05", "TIME_NS"),
        ('["a\\nb"]', "VARCHAR[]"),
        ("blue", "ENUM('red')"),
        ("{a", "JSON"),
        (5, "INTERVAL"),
        (datetime.timedelta(1), "DATE"),
    ],
    ids=str,
)
def test_inexact_result_is_invalid(connection, kind, value, type_name):
    with pytest.raises(ResultTypeError):
        convert_result(kind, build_converter(connection.sqltype(type_name)), value)


@pytest.mark.parametrize(
    ("value", "type_name"),
    [
        (datetime.time(1, 2, 3, 4), "TIME"),
        (NOON, "TIMESTAMP_MS"),
        ("2026-01-02 12:00:00+0000", "TIMESTAMPTZ"),
        (NOON.replace(tzinfo=OFFSET).timetz(), "TIMETZ"),
        ("01", "BIT"),
    ],
    ids=str,
)
def test_usual_scalar_result_needs_no_query(connection, monkeypatch, value, type_name):
    monkeypatch.setattr("partita.udf.results._normalize_text", None)
    assert format_result(connection, "scalar", type_name, value)


def test_nan_in_a_variant_is_invalid(connection):
    with pytest.raises(ResultTypeError, match="NaN as NULL"):
        format_result(connection, "scalar", "VARIANT", {"scores": [math.nan]})


def convert_column(connection, values, arrow_type):
    schema = pa.schema({"value": arrow_type})
    column_type = connection.from_arrow(schema.empty_table()).types[0]
    converters = build_column_converters(connection.sqltype(f"STRUCT(value {column_type})[]"))
    return convert_table({"value": values}, schema, converters)["value"].combine_chunks()


class Series(list):
    """Has the attribute by which a column of pandas is recognized."""

    isna = None


HEADERS_TYPE = pa.struct({"content-type": pa.string(), "Server": pa.string()})


@pytest.mark.parametrize(
    ("values", "arrow_type", "expected"),
    [
        ([{"Content-Type": "a", "server": "b"}], HEADERS_TYPE, [{"content-type": "a", "Server": "b"}]),
        (pa.array([[{"SERVER": "b"}]]), pa.large_list(HEADERS_TYPE), [[{"content-type": None, "Server": "b"}]]),
        *(([NOON, None], pa.timestamp(unit), [NOON, None]) for unit in ("s", "ms", "ns")),
        ([NOON.replace(tzinfo=OFFSET)], pa.timestamp("s", "Asia/Tokyo"), [NOON.replace(tzinfo=OFFSET)]),
        (["1970-01-01 00:00:00.000000001Z"], pa.timestamp("ns", "UTC"), [1]),
        (pa.array([1], pa.timestamp("ns", "Asia/Tokyo")), pa.timestamp("ns", "UTC"), [1]),
        ([NOON.time()], pa.time32("s"), [NOON.time()]),
        ([NOON.date()], pa.date64(), [NOON.date()]),
        ([ID, None], pa.uuid(), [ID.bytes, None]),
        (["{}"], pa.json_(), ["{}"]),
        ([5], pa.duration("s"), [5]),
        (["1 month", datetime.timedelta(seconds=1)], pa.month_day_nano_interval(), [(1, 0, 0), (0, 0, 10**9)]),
        (["en", None], pa.dictionary(pa.int8(), pa.string()), ["en", None]),
        ([b"ab"], pa.binary(2), [b"ab"]),
        (np.ones((1, 2)), pa.list_(pa.float32(), 2), [[1, 1]]),
        ([None, {"id": 1}], pa.struct([pa.field("id", pa.int8(), nullable=False)]), [None, {"id": 1}]),
        ([ID.bytes], pa.uuid(), [ID.bytes]),
        (pa.array([200]).dictionary_encode(), pa.dictionary(pa.int8(), pa.int64()), [200]),
        (["é"], pa.binary(), ["é".encode()]),
        (np.array([b"a\0b"]), pa.binary(), [b"a\0b"]),
        (Series([np.array([1, math.nan]), math.nan]), pa.list_(pa.int64()), [[1, None], None]),
        (Series([{"score": math.nan}]), pa.struct({"score": pa.float64()}), [{"score": None}]),
        (np.array([1], ">i4"), pa.int32(), [1]),
        ([None], pa.null(), [None]),
        ([], HEADERS_TYPE, []),
    ],
    ids=str,
)
def test_column_reaches_the_type_of_its_schema(connection, values, arrow_type, expected):
    assert convert_column(connection, values, arrow_type) == pa.array(expected, arrow_type)


@pytest.mark.parametrize(
    ("values", "arrow_type"),
    [
        ([1e40], pa.float32()),
        ([NOON.replace(microsecond=1)], pa.timestamp("ms", "UTC")),
        ([NOON.replace(microsecond=1).time()], pa.time32("s")),
        ([datetime.timedelta(microseconds=1)], pa.duration("s")),
        ([datetime.timedelta(days=200_000)], pa.month_day_nano_interval()),
        ([1, math.nan], pa.int64()),
        ("ab", pa.string()),
    ],
    ids=str,
)
def test_inexact_column_is_invalid(connection, values, arrow_type):
    with pytest.raises(ResultTypeError):
        convert_column(connection, values, arrow_type)


def test_arrow_scalar_keeps_its_nanoseconds(connection):
    assert format_result(connection, "list", "TIME_NS", pa.scalar(1, pa.time64("ns"))) == "00:00:00.000000001"
