"""Random sets of CSV and JSON files that disagree in dialect, header and types."""

import random
from pathlib import Path
from unittest.mock import Mock

import duckdb
import pytest

from partita.duckdb_adapter.binder import Binder
from partita.formats.registry import format_reader_call
from partita.model import thresholds
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.sources.resolve import resolve_source
from tests.support import text_input
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, read_output

JSON_CONTENTS = [
    *("", '{"k": 1}\n', '[{"k": 2}]', '{"other": 3}\n', '{\n"k":\n4}', '{"k": "a", "v": [1]}\n', "1\n2\n"),
    *('{"k": "01-14-2024"}\n', '{"k": "02-13-2024"}\n', '{"k": {"a": 1}}\n{"k": null}', '{"k": {"b": 1.5}}\n'),
]


def test_each_json_file_reads_as_within_the_listing(tmp_path: Path) -> None:
    generator = random.Random(0)
    connection = duckdb.connect(config={"threads": 1})
    compared_count = 0
    for case_index in range(50):
        directory = tmp_path / str(case_index)
        directory.mkdir()
        contents = generator.choices(generator.sample(JSON_CONTENTS, 2), k=generator.choice([2, 3, 4, 12]))
        for file_index, content in enumerate(contents):
            (directory / f"{file_index:02}").write_bytes(content.encode())
        is_union = generator.choice(["false", "false", "true"])
        try:
            sql = f"FROM read_json('{directory}/*', union_by_name = {is_union})"
            expected = connection.execute(sql).fetchall()
        except duckdb.Error:
            continue
        source, files = resolve_source(connection, "read_json", [f"{directory}/*"], {"union_by_name": is_union})
        queries = [f"FROM {format_reader_call(source, [file.path])}" for file in files]
        assert [row for query in queries for row in connection.execute(query).fetchall()] == expected, contents
        compared_count += 1
    assert compared_count >= 25


@pytest.mark.parametrize(
    "query",
    ["SELECT count(DISTINCT a), count(DISTINCT b), count(*) FROM t", "SELECT a FROM t UNION ALL SELECT b FROM t"],
)
def test_ignore_errors_drops_the_same_rows_for_all_readers_of_a_scan(tmp_path: Path, query: str) -> None:
    (tmp_path / "input.csv").write_text("a,b\n1,10\nx,20\n3,y\n4,40\n")
    reader = f"read_csv('{tmp_path}/input.csv', header = true, types = ['INT', 'INT'], ignore_errors = true)"
    script = f"COPY (WITH t AS (FROM {reader}) {query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script)
    assert assert_matches_duckdb(script, tmp_path / "output") > 0


def test_force_not_null_is_refused_while_duckdb_applies_it_to_the_wrong_column(tmp_path):
    (tmp_path / "input.csv").write_text("a,b\nx,\nx,y\n")
    query = f"SELECT b FROM read_csv('{tmp_path}/input.csv', force_not_null = ['a'])"
    assert duckdb.execute(query).fetchall() == [("",), ("y",)]
    with pytest.raises(UnsupportedQueryError, match="force_not_null"):
        run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")


def test_union_by_name_overrides_auto_detect(tmp_path):
    (tmp_path / "a.csv").write_text("id,name\n1,a\n")
    (tmp_path / "b.csv").write_text("name,id\nb,2\n")
    query = f"FROM read_csv('{tmp_path}/*.csv', auto_detect = false, union_by_name = true)"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert sorted(read_output(tmp_path / "output")[1]) == [("1", "a"), ("2", "b")]


@pytest.mark.parametrize(
    ("cast", "text", "expected"),
    [
        ("DECIMAL(10, 2)", "1.005", "1.01"),
        ("DECIMAL(19, 9)", "1700000000.123456789", "1700000000.123456789"),
        ("DATE", "2026-01-01T23:30:00-08:00", "2026-01-01"),
        ("TIMESTAMP_NS", "2026-01-01 10:00:00.123456789", "2026-01-01 10:00:00.123456789"),
    ],
)
def test_cast_of_csv_column_applies_to_the_text(tmp_path, cast, text, expected):
    (tmp_path / "input.csv").write_text(f"k,x\n1,{text}\n")
    run_script(f"COPY (SELECT x::{cast} FROM '{tmp_path}/input.csv') TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [(expected,)]


@pytest.mark.parametrize(
    ("cast", "values", "options", "expected"),
    [
        ("DECIMAL(9, 2)", "1;2,50", "decimal_separator = ','", "2.50"),
        ("DECIMAL(9, 2)", "1;2,50", "decimal_separator = ',', all_varchar = true", "2.50"),
        ("DECIMAL(9, 2)", "1;2,500.5", "thousands = ','", "2500.50"),
        ("DATE", "1;13-02-24", "dateformat = '%d-%m-%y', all_varchar = true", "2024-02-13"),
        ("DATE", "13/02/2024;14/02/2024", "types = {x: 'VARCHAR'}", "2024-02-14"),
        ("INT", "1;abc", "ignore_errors = false", None),
    ],
)
def test_try_cast_of_csv_column_uses_the_formats_of_the_reader(tmp_path, cast, values, options, expected):
    (tmp_path / "input.csv").write_text(f"k;x\n{values}\n")
    query = f"SELECT TRY_CAST(x AS {cast}) FROM read_csv('{tmp_path}/input.csv', delim = ';', {options})"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [(expected,)]


def test_try_cast_on_which_duckdb_drops_rows_is_refused(tmp_path):
    (tmp_path / "input.csv").write_text("x\n1\nabc\n")
    rows = f"read_csv('{tmp_path}/input.csv', ignore_errors = true)"
    assert duckdb.execute(f"SELECT TRY_CAST(x AS INT) FROM {rows}").fetchall() == [(1,)]
    with pytest.raises(UnsupportedQueryError, match=r"write TRY\(x::INTEGER\)"):
        run_script(f"COPY (SELECT TRY_CAST(x AS INT) FROM {rows}) TO '{tmp_path}/output' (FORMAT parquet)")
    run_script(f"COPY (SELECT TRY(x::INTEGER) FROM {rows}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("1",), (None,)]


@pytest.mark.parametrize(
    "clause",
    [
        *("WHERE p = 1", "WHERE p IN (1, 3, 5, 7, 9, 11, 13)", "WHERE p = 2 OR filename LIKE '%=1%'", "WHERE p > 0"),
        *("WHERE p = 1 AND k > ''", "WHERE p < length(k)", "WHERE k = 'optional'", "ORDER BY k LIMIT 2"),
        *("WHERE random() < p", "WHERE CASE WHEN p > 2 THEN error('unknown key') ELSE true END"),
        *("WHERE k > '' ORDER BY k LIMIT 2", "WHERE p < length(filename)"),
        *("WHERE TRY(p::INT) > 0", "WHERE len(list_filter([p], lambda v: v > 0)) > 0"),
    ],
)
@pytest.mark.parametrize("template", ["{}", "(FROM {})"])
def test_only_a_filter_on_files_lets_a_cast_reach_the_csv_reader(tmp_path, template, clause):
    for key in (1, 2):
        (tmp_path / f"p={key}").mkdir()
        (tmp_path / f"p={key}/input.csv").write_text("k,x\noptional,2.50\n")
    rows = template.format(f"read_csv('{tmp_path}/*/input.csv', filename = true)")
    query = f"SELECT k, x::INT AS y FROM {rows} {clause}"
    run_script(script := f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert_matches_duckdb(script, tmp_path / "output")


@pytest.mark.parametrize(
    "query",
    [
        *(f"SELECT ({x})::VARCHAR FROM ROWS" for x in ("CASE WHEN true THEN x END", "k + 0")),
        "SELECT x::VARCHAR, (k IN (1, 3, 5, 7, 9, 11, 13))::INT FROM ROWS UNION ALL SELECT x::VARCHAR, k FROM ROWS",
        "SELECT x::VARCHAR, ({'a': x}).a::VARCHAR FROM ROWS",
        "WITH t AS MATERIALIZED (SELECT if(1 = 1, x, 0)::VARCHAR FROM ROWS) FROM t UNION ALL FROM t",
    ],
)
def test_cast_that_cannot_be_traced_to_the_csv_reader_is_refused(tmp_path, query):
    (tmp_path / "input.csv").write_text("k,x\n1,2.50\n")
    query = query.replace("ROWS", f"'{tmp_path}/input.csv'")
    with pytest.raises(UnsupportedQueryError, match=r"This cast of (the|a) CSV column"):
        run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")


@pytest.mark.parametrize(
    "query",
    [
        "FROM range(5) r(i) WHERE EXISTS (FROM (SELECT x::INT AS y FROM input_view) WHERE y = i)",
        "SELECT COLUMNS(*)::INT FROM input_view UNION ALL SELECT k, x::INT AS x FROM input_view",
    ],
)
def test_csv_cast_in_a_subquery_or_under_its_column_name_matches_duckdb(tmp_path, query):
    (tmp_path / "input.csv").write_text("k,x\n1,2.50\n")
    setup = f"CREATE MACRO list_sum(a) AS a; CREATE TEMP VIEW IF NOT EXISTS input_view AS FROM '{tmp_path}/input.csv';"
    setup += "CREATE TEMP VIEW IF NOT EXISTS input_view AS SELECT 1 AS k, 2 AS x;"
    run_script(script := f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert_matches_duckdb(script, tmp_path / "output")


def test_csv_casts_are_refused_if_duckdb_pushes_only_some_of_them(tmp_path):
    (tmp_path / "p=1").mkdir()
    (tmp_path / "p=1/input.csv").write_text("k,x\n1,2.50\n")
    query = "SELECT x::INT FROM ROWS UNION ALL SELECT x::INT FROM (FROM ROWS) WHERE p % 2 = 1"
    query += " UNION ALL SELECT 1 FROM ROWS"
    query = query.replace("ROWS", f"'{tmp_path}/*/input.csv'")
    with pytest.raises(UnsupportedQueryError, match="This cast of a CSV column"):
        run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")


def test_only_a_cast_is_refused_if_the_optimized_plan_is_unavailable(tmp_path, monkeypatch):
    monkeypatch.setattr(Binder, "optimize_query", Mock(side_effect=PlanningError("not serializable")))
    (tmp_path / "input.csv").write_text("k,x\n1,2.50\n")
    script = f"COPY (SELECT ITEM FROM '{tmp_path}/input.csv') TO '{tmp_path}/output' (FORMAT parquet)"
    with pytest.raises(UnsupportedQueryError, match="This cast of a CSV column"):
        run_script(script.replace("ITEM", "x::VARCHAR"))
    run_script(script.replace("ITEM", "x + k"))
    assert read_output(tmp_path / "output")[1] == [("3.5",)]


CAST_READERS = (
    *("'0.csv'", "'?.csv'", "input_view", "input_macro()", "read_csv('?.csv', union_by_name = true)"),
    *("read_csv('?.csv', filename = true)", "read_csv('?.csv', columns = {k: 'INT', x: 'DOUBLE', y: 'DOUBLE'})"),
)
CAST_INPUTS = (
    *("{}", "{}", "{}", "{}", "(FROM {})", "(FROM (FROM {}))", "(SELECT k, y AS x, x AS y FROM {})"),
    *("(SELECT k, x, x AS y FROM {})", "(SELECT *, 1 FROM {})", "(FROM {} LIMIT 9)", "(FROM {} ORDER BY k)"),
)
CAST_ITEMS = (
    *("x::INT", "x::INT", "x::VARCHAR", "y::INT", "TRY_CAST(x AS INT)", "x::INT + 1", "x::INT::VARCHAR"),
    *("x", "k", "1", "list_transform([1], lambda v: v + x::INT)", "y::VARCHAR", "TRY(x::INT)"),
)
CAST_QUERIES = (
    *(f"SELECT {{}} FROM {{}} {clause}" for clause in ("", "", "WHERE k > 0", "ORDER BY k", "ORDER BY x", "LIMIT 9")),
    *("SELECT DISTINCT {} FROM {}", "SELECT {} FROM {} GROUP BY ALL", "SELECT {} FROM {} JOIN range(9) r(k) USING (k)"),
    "WITH t AS (SELECT {} FROM {}) FROM t UNION ALL FROM t",
    "WITH t AS (FROM {1}) SELECT {0} FROM t",
    "SELECT c0 FROM (SELECT {} FROM {}) WHERE c0::VARCHAR <> '2'",
    "FROM (SELECT k AS id, {} FROM {}) QUALIFY row_number() OVER (PARTITION BY id) = 1",
    "FROM (SELECT k AS id, {} FROM {}) JOIN range(9) r(id) USING (id)",
    "FROM (SELECT k AS id, {} FROM {}) ANTI JOIN range(2) r(id) USING (id)",
    "SELECT max(x::VARCHAR), min(x::VARCHAR), sum(y::INT) FROM {1}",
    "SELECT {} FROM {} ORDER BY k LIMIT 1",
    "SELECT x FROM {1} UNION ALL SELECT 'text'",
    "SELECT {0} FROM {1} UNION ALL BY NAME SELECT x FROM {1}",
    "SELECT k, '2.50' IN (SELECT x::VARCHAR FROM {1}) AS is_found FROM {1}",
)


@pytest.mark.parametrize("seed", range(50))
def test_casts_reach_the_csv_reader_in_the_same_plans_as_in_duckdb(tmp_path, monkeypatch, seed):
    monkeypatch.chdir(tmp_path)
    for index in range(2):
        Path(f"{index}.csv").write_text(f"k,x,y\n{index + 1},2.50,4.50\n")
    generator = random.Random(seed)
    items = generator.choices(CAST_ITEMS, k=generator.randint(1, 3))
    rows = generator.choice(CAST_INPUTS).format(generator.choice(CAST_READERS))
    query = generator.choice(CAST_QUERIES).format(", ".join(f"{x} AS c{i}" for i, x in enumerate(items)), rows)
    setup = "CREATE VIEW input_view AS FROM '?.csv'; CREATE MACRO input_macro() AS TABLE FROM '0.csv';"
    script = f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script, seed=seed)
    assert_matches_duckdb(script, tmp_path / "output")


def test_union_bound_in_batches_has_the_columns_of_the_whole_listing(tmp_path, monkeypatch):
    monkeypatch.setattr(thresholds, "UNION_BATCH_FILE_COUNT", 3)
    generator = random.Random(0)
    connection = duckdb.connect(config={"threads": 1, "enable_external_file_cache": False})
    values = ("NULL", "NULL", "NULL", "1", "1", "1.5", "1::BIGINT << 40", "'text'", "true", "DATE '2024-01-01'")
    for _ in range(15):
        for index in range(10):
            items = ", ".join(f"{generator.choice(values)} AS {name}" for name in generator.sample("abcdE", 2))
            connection.execute(f"COPY (SELECT 1 AS id, {items}) TO '{tmp_path}/{index}.parquet'")
        reader, pattern = "read_parquet", f"{tmp_path}/*"
        expected = connection.execute(f"DESCRIBE FROM {reader}('{pattern}', union_by_name = true)").fetchall()
        source, _ = resolve_source(connection, reader, [pattern], {"union_by_name": "true"})
        assert [(column.name, column.type) for column in source.columns] == [row[:2] for row in expected]


@pytest.mark.parametrize(
    ("option", "column_name"), [("src", "src"), ('"src"', "src"), ("'src'", "src"), ("true", "filename")]
)
def test_filename_option_names_its_column(tmp_path, monkeypatch, option, column_name):
    monkeypatch.chdir(tmp_path)
    text_input.write_files("csv", "k,v\n1,2\n")
    assert text_input.run_query(f"SELECT {column_name} FROM read_csv('0.csv', filename = {option})") == [("0.csv",)]


@pytest.mark.parametrize("option", ["false", "'false'"])
def test_whole_json_value_has_a_key_named_json(tmp_path, monkeypatch, option):
    monkeypatch.chdir(tmp_path)
    text_input.write_files("json", '{"json": {"b": 1}, "a": 2}\n')
    assert text_input.run_query(f"FROM read_json('0.json', records = {option})") == [({"json": {"b": 1}, "a": 2},)]


def test_filter_with_a_list_aggregate_of_a_hive_key_does_not_stop_the_cast_in_the_reader(tmp_path):
    (tmp_path / "p=1").mkdir()
    (tmp_path / "p=1/input.csv").write_text("k,x\n1,2.50\n")
    query = "SELECT x::VARCHAR AS x FROM ROWS WHERE list_sum([p]) = 1 UNION ALL SELECT x::VARCHAR FROM ROWS"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)".replace("ROWS", f"'{tmp_path}/*/input.csv'"))
    assert read_output(tmp_path / "output")[1] == [("2.50",)] * 2


def test_cast_of_an_aggregate_is_accepted_under_a_condition_on_a_variable(tmp_path):
    (tmp_path / "input.csv").write_text("k,x\n1,2.50\n")
    setup = "CREATE TABLE limits AS SELECT 0 AS k; SET VARIABLE k = (FROM limits);"
    query = f"SELECT avg(x)::VARCHAR FROM '{tmp_path}/input.csv' WHERE getvariable('k') IS NULL OR k > getvariable('k')"
    run_script(f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("2.5",)]
