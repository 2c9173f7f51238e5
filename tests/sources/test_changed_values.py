"""A value that the job's type would change fails the job, also if DuckDB detected that type from the value."""

import datetime
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

from partita.duckdb_adapter.script import parse_script
from partita.model.errors import BadFileError, PermanentTaskError, UnsupportedQueryError
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from partita.worker.value_search import describe_value_origin
from tests.support.inline import run_script
from tests.support.text_input import SAMPLED_ROW_COUNT, check_bad_file, run_query, write_files


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def write_values(extension, values):
    header, template = ("id,v\n", "1,{}\n") if extension == "csv" else ("", '{{"id": 1, "v": {}}}\n')
    write_files(extension, header + "".join(map(template.format, values)))


@pytest.mark.parametrize(
    ("extension", "values"),
    [
        ("json", [2**70 + 1]),
        ("json", [10**45 + 1]),
        ("json", [2**60 + 1, "0.5"]),
        ("json", [f'[{{"a": {2**70 + 1}}}]']),
        ("json", ["1e400"]),
        ("json", ['"2026-01-02T03:04:05.123456789Z"']),
        ("csv", ["0.5", 10**45 + 1]),
        ("csv", ["2026-01-02T03:04:05.123456789Z"]),
        ("csv", ["2026-01-02 03:04:05.1234567"]),
        ("csv", ["03:04:05.1234567"]),
    ],
)
def test_detected_type_rounds_a_sampled_value(extension, values):
    write_values(extension, values)
    check_bad_file(f"FROM '0.{extension}'", r'column "v(\.a)?" holds.*State VARCHAR')
    assert run_query(f"SELECT id FROM '0.{extension}'") == [(1,)] * len(values)


@pytest.mark.parametrize(
    ("extension", "early_value", "late_value"),
    [
        ("json", "true", "5"),
        ("json", "true", "0.5"),
        ("json", '"00000000-0000-4000-8000-00000000000a"', f'"{"ab" * 16}"'),
        ("json", '"2026-01-02 03:04:05"', '"2026-01-02 03:04:05.1234567"'),
        ("csv", "0.5", "31e415"),
        ("csv", "0.5", "31e-415"),
        ("csv", "1", "+01"),
        ("csv", "1", " 01"),
        ("csv", "1", "12_34"),
        ("csv", "2026-01-02", "26-01-02"),
        ("csv", "2026-01-02 03:04:05", "26-01-02 03:04:05"),
        ("csv", "2026-01-02 03:04:05", "2026-01-02 03:04:05 CET"),
        ("csv", "2026-01-02 03:04:05", "2026-01-02 03:04:05 PM"),
    ],
)
def test_detected_type_changes_a_late_value(extension, early_value, late_value):
    write_values(extension, [early_value] * SAMPLED_ROW_COUNT + [late_value])
    check_bad_file(f"FROM '0.{extension}'", 'column "v" holds')


@pytest.mark.parametrize(
    ("extension", "values", "expected"),
    [
        ("json", ["0.12345678901234568", 2**70], [0.12345678901234568, 2.0**70]),
        ("json", ["1e-300", "0.0", "0e5"], [1e-300, 0, 0]),
        ("csv", ["0.5", "inf", "-0.0"], [0.5, float("inf"), 0]),
        ("csv", ["99-01-02"], [datetime.date(1999, 1, 2)]),
        ("csv", ["0001-01-01"], [datetime.date(1, 1, 1)]),
        ("csv", ["2026-01-02 03:04:05.123456000"], [datetime.datetime(2026, 1, 2, 3, 4, 5, 123456)]),
        ("csv", ["2026-01-02 03:04:05 UTC"], [datetime.datetime(2026, 1, 2, 3, 4, 5)]),
        ("csv", ["no", "yes"], [False, True]),
    ],
)
def test_value_that_survives(extension, values, expected):
    write_values(extension, values)
    assert run_query(f"SELECT v FROM '0.{extension}'") == [(value,) for value in expected]


@pytest.mark.parametrize("extension", ["csv", "json"])
@pytest.mark.parametrize("item", ["*", "[{'key': v}] AS keys", "max(v) AS v"])
def test_integer_that_the_output_would_round(extension, item):
    write_values(extension, [1, 2**63 + 1])
    view = f"CREATE VIEW pages AS FROM '0.{extension}';"
    with pytest.raises(
        PermanentTaskError, match=rf'round the value .*{2**63 + 1}.* of column "(v|keys)".*UBIGINT'
    ) as error:
        run_query(f"SELECT {item} FROM pages", view)
    job = plan_job(parse_script(f"{view} COPY (SELECT {item} FROM pages) TO 'other.parquet'"), JobSettings())
    origin = describe_value_origin(str(error.value), job.plan, lambda: job.listings, 1 << 30)  # A worker appends it.
    assert f"/0.{extension}" in f"{error.value}{origin}"
    assert not isinstance(error.value, BadFileError)
    assert run_query("SELECT sum(id), max(v)::UBIGINT FROM pages WHERE v > 1", view) == [(1, 2**63 + 1)]


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT v % 10 FROM '0.json'", [(5,), (9,)]),
        ("SELECT v FROM '0.json' WHERE v < 100", [(5,)]),
        ("SELECT v, [v] FROM '0.json' ORDER BY v LIMIT 1", [(5, [5])]),
        ("SELECT DISTINCT ON (id) v FROM '0.json' ORDER BY v", [(5,)]),
        ("SELECT v FROM '0.json' SEMI JOIN range(9) ON v = range", [(5,)]),
    ],
)
def test_exact_result_of_a_large_integer_is_written(query, expected):
    write_values("json", [5, 2**63 + 1])
    assert run_query(query) == expected


@pytest.mark.parametrize(
    "query",
    [
        "SELECT v FROM '0.json' UNION ALL FROM 'old.parquet'",
        "SELECT v FROM '0.json' FULL JOIN 'old.parquet' USING (v)",
        "SELECT v | 1 FROM '0.json' UNION ALL FROM 'old.parquet'",
        "SELECT v FROM '0.json' UNION ALL FROM 'old.parquet' UNION ALL SELECT -1::BIGINT",
        "SELECT coalesce(v, id::UBIGINT, -1), v >> 60 FROM '0.json'",
    ],
)
def test_rounded_integer_beside_an_unsigned_column(query):
    write_values("json", [5, 2**63 + 1])
    pq.write_table(pa.table({"v": pa.array([7], pa.uint64())}), "old.parquet")
    with pytest.raises(PermanentTaskError, match=f"round the value {2**63 + 1}"):
        run_query(query)


def test_rounded_integer_in_a_union_of_signed_and_unsigned_parquet_columns():
    pq.write_table(pa.table({"v": pa.array([5], pa.int64())}), "0.parquet")
    pq.write_table(pa.table({"v": pa.array([7, 2**63 + 1], pa.uint64())}), "1.parquet")
    reader = "read_parquet('*.parquet', union_by_name = true)"
    with pytest.raises(PermanentTaskError, match=f"round the value {2**63 + 1}"):
        run_query(f"FROM {reader}")
    assert run_query(f"FROM {reader} WHERE v < 10") == [(5,), (7,)]
    assert run_query(f"SELECT v::UBIGINT FROM {reader}") == [(5,), (7,), (2**63 + 1,)]


def test_exact_sum_beside_a_bit_operator_is_written():
    write_values("json", [2**63 + 1, 2**63 + 3])
    assert run_query("SELECT v >> 60, sum(v % 10) FROM '0.json' GROUP BY ALL") == [(8, 10)]


def test_large_partition_key_fails_only_if_it_is_stored_as_double():
    write_values("csv", [2**63 + 1])
    template = "COPY (FROM '0.csv') TO '{}' (FORMAT parquet, PARTITION_BY V{})"
    with pytest.raises(PermanentTaskError, match="output would round"):
        run_script(template.format(Path("rounded").absolute(), ", WRITE_PARTITION_COLUMNS"))
    run_script(template.format(Path("exact").absolute(), ""))
    assert [path.name for path in Path("exact").glob("v=*")] == [f"v={2**63 + 1}"]


def test_integer_field_that_the_output_would_round():
    write_values("json", ['{"a": [-1]}', f'{{"a": [{2**60 + 1}]}}'])
    with pytest.raises(PermanentTaskError, match="output would round"):
        run_query("FROM '0.json'")


def test_small_integers_of_both_signs_are_written():
    """JSON detection gives them the type HUGEINT."""
    write_values("json", [-1, 1])
    assert run_query("SELECT v FROM '0.json'") == [(-1,), (1,)]


def test_nanoseconds_in_a_later_json_file():
    write_files("json", '{"id": 1, "v": "2026-01-02 03:04:05"}', '{"id": 1, "v": "2026-01-02 03:04:05.1234567"}')
    check_bad_file("FROM read_json('*.json', maximum_sample_files = 1)", r'1\.json.*column "v".*State VARCHAR')


@pytest.mark.parametrize("wrap_value", [lambda value: value, lambda value: [{"text": value}]])
def test_parquet_text_without_annotation(wrap_value):
    for index, value in enumerate(["a", b"plain", "Größe\n".encode()]):
        pq.write_table(pa.table({"v": [wrap_value(value)]}), f"{index}.parquet")
    check_bad_file("FROM '*.parquet'", r"2\.parquet.*binary_as_string")
    rows = run_query("FROM read_parquet('*.parquet', binary_as_string = true)")
    assert rows == [(wrap_value(text),) for text in ("a", "plain", "Größe\n")]


def write_unannotated_table(text, **columns):
    write_deltalake("pages", pa.table({"text": ["a"], **columns}))
    (data_path,), (log_path,) = Path("pages").glob("*.parquet"), Path("pages/_delta_log").glob("*.json")
    old_size = data_path.stat().st_size
    pq.write_table(pa.table({"text": [text.encode()], **columns}), data_path)
    log_path.write_text(log_path.read_text().replace(f'"size":{old_size}', f'"size":{data_path.stat().st_size}'))


def test_table_text_without_annotation():
    write_unannotated_table("Größe")
    assert run_query("FROM delta_scan('pages')") == [("Größe",)]


def test_table_text_without_annotation_beside_a_binary_column():
    write_unannotated_table("Größe", content=[b"\xff"])
    assert run_query("FROM delta_scan('pages')") == [("Größe", b"\xff")]


@pytest.mark.parametrize("row_count", [1, 30_000])
@pytest.mark.parametrize("clause", ["", "QUALIFY row_number() OVER (PARTITION BY id % 97 ORDER BY id) = 1"])
def test_nested_table_text_without_annotation(row_count, clause):
    def build_table(text, text_type):
        rows = pa.struct({"title": text_type, "content": pa.binary()})
        types = {"id": pa.int64(), "text": text_type, "rows": pa.list_(rows), "tags": pa.map_(text_type, pa.binary())}
        values = {"rows": [{"title": text, "content": b"\\x41\xff"}], "tags": [(text, b"\xff")]}
        return pa.Table.from_pylist(
            [{"id": i, "text": f"{text * 40}{i}"} | values for i in range(row_count)], pa.schema(types)
        )

    write_deltalake("pages", expected_table := build_table("Größe", pa.string()))
    (data_path,), (log_path,) = Path("pages").glob("*.parquet"), Path("pages/_delta_log").glob("*.json")
    old_size = data_path.stat().st_size
    pq.write_table(build_table("Größe", pa.binary()), data_path)
    log_path.write_text(log_path.read_text().replace(f'"size":{old_size}', f'"size":{data_path.stat().st_size}'))
    expected_rows = duckdb.from_arrow(expected_table).query("pages", f"FROM pages {clause} ORDER BY id").fetchall()
    assert run_query(f"FROM delta_scan('pages') {clause} ORDER BY id") == expected_rows


@pytest.mark.parametrize("later_names", [("KEY", "key"), ("KEY",)])
@pytest.mark.parametrize("is_nested", [False, True])
def test_names_that_differ_only_in_case(later_names, is_nested):
    for index, names in enumerate([("key", "KEY"), ("key", "KEY"), later_names]):
        row = {name: name for name in names}
        pq.write_table(pa.Table.from_pylist([{"v": row} if is_nested else row]), f"{index}.parquet")
    query = f"SELECT {'v.' * is_nested}key FROM read_parquet('{{}}.parquet', union_by_name = true)"
    check_bad_file(query.format("*"), r"2\.parquet.*differ only in case")
    assert run_query(query.format("[01]")) == [("key",)] * 2


def test_numbered_names_may_change_their_case():
    for index, names in enumerate([("key", "key_1"), ("KEY_1", "KEY")]):
        pq.write_table(pa.table({name: [name.lower()] for name in names}), f"{index}.parquet")
    assert run_query("FROM '*.parquet'") == [("key", "key_1")] * 2


@pytest.mark.parametrize("name", ["_source", ".source"])
def test_partition_column_that_pyarrow_would_skip(name):
    with pytest.raises(UnsupportedQueryError, match=f"column {name}.*PyArrow"):
        run_script(f"""COPY (SELECT 1 AS id, 'a' AS "{name}") TO 'output' (FORMAT parquet, PARTITION_BY ("{name}"))""")


@pytest.mark.parametrize(
    "query", ["SELECT id FROM '0.json' UNION ALL SELECT id FROM '1.json'", "SELECT coalesce(id, v) AS id FROM '*.json'"]
)
def test_integers_of_two_columns_that_the_output_would_round(query):
    write_files("json", *(f'{{"id": {2**63 + offset}, "v": {2**63 + offset}}}' for offset in (1, 3)))
    with pytest.raises(PermanentTaskError, match="output would round"):
        run_query(query)
    assert run_query(f"SELECT id::UBIGINT FROM ({query}) ORDER BY 1") == [(2**63 + 1,), (2**63 + 3,)]


@pytest.mark.parametrize(
    ("name", "options"), [("same_country", ""), ("same_country", ", union_by_name = true"), ("known_lang", "")]
)
def test_boolean_column_that_is_named_like_a_code(name, options):
    write_files("csv", f"id,{name}\n1,yes\n2,no\n", f"id,{name}\n3,no\n")
    assert run_query(f"FROM read_csv('*.csv'{options})") == [(1, True), (2, False), (3, False)]
