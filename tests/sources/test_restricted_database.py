"""The database that binds a script opens only the files that were listed for its variables."""

import itertools
import os
from pathlib import Path
from unittest.mock import Mock

import duckdb
import pytest

from partita.binding import source_tables
from partita.binding.front_end import list_reader_calls
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.databases import open_restricted_database
from partita.duckdb_adapter.script import parse_script
from partita.model.errors import PlanningError, UnsupportedQueryError
from tests.support.text_input import run_query


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name, value in ("listed", 1), ("unlisted", 2):
        duckdb.execute(f"COPY (SELECT {value} AS id) TO '{name}.parquet'")


@pytest.mark.parametrize("other_table", ["range(1)", "'listed.parquet'"])
@pytest.mark.parametrize(
    "table",
    [
        "histogram('unlisted.parquet', id)",
        "read_single_parquet_file('unlisted.parquet')",
        "json_execute_serialized_sql(json_serialize_sql($$FROM 'unlisted.parquet'$$))",
        "json_execute_serialized_sql(json_serialize_sql($$FROM system.main.glob('unlisted*')$$))",
    ],
)
def test_variable_cannot_reach_an_unlisted_file(table, other_table):
    with pytest.raises(UnsupportedQueryError, match=r"Reading unlisted\S+ without listing it"):
        run_query("SELECT getvariable('v')", f"SET VARIABLE v = (SELECT count(*) FROM {other_table}, {table});")


@pytest.mark.parametrize(
    "query",
    [
        "SELECT typeof((FROM scan('unlisted.parquet')))",
        "FROM read_parquet((SELECT list(file) FROM glob('unlisted*')))",
        "SELECT typeof((SELECT id FROM query('FROM system.main.read_single_parquet_file(''unlisted.parquet'')')))",
    ],
)
def test_binding_cannot_reach_an_unlisted_file(query):
    with pytest.raises(UnsupportedQueryError, match="unlisted"):
        run_query(query, "CREATE MACRO scan(path) AS TABLE FROM query_table(path);")


def test_restricted_database_opens_only_its_paths():
    binder = Binder(open_restricted_database([os.path.abspath("listed.parquet")]))
    assert binder.run_statement("FROM 'listed.parquet'") == [(1,)]
    for sql in ("FROM 'unlisted.parquet'", "FROM glob('*')", "FROM read_text('absent')"):
        with pytest.raises(PlanningError, match="Permission Error"):
            binder.run_statement(sql)


@pytest.mark.parametrize(
    ("setup", "value"),
    [
        ("SET VARIABLE a = (SELECT list('X' COLLATE nocase) FROM $file)", "'x' IN (SELECT unnest(getvariable('a')))"),
        ("SET VARIABLE a = ['X' COLLATE nocase]", "(SELECT 'x' IN (SELECT unnest(getvariable('a'))) FROM $file)"),
        ("SET VARIABLE a = 1::VARIANT", "(SELECT variant_typeof(getvariable('a')) FROM $file)"),
        ("SET VARIABLE a = 0", "(SELECT list(-(id - 1)::DOUBLE) FROM $file)"),
        (
            "SET VARIABLE a = 1; CREATE MACRO f(x, y := getvariable('a')) AS x + y; SET VARIABLE a = 5",
            "(SELECT f(id) FROM $file)",
        ),
        (
            "CREATE MACRO f(y := now()) AS y; SET VARIABLE a = f()",
            "(SELECT f() = getvariable('a') FROM $file)",
        ),
        ("CREATE MACRO list_aggr(a, b) AS 42", "(SELECT list_sum([id]) FROM $file)"),
        (
            "CREATE MACRO g(x) AS x; CREATE MACRO f(x) AS g(x) * 2; DROP MACRO g; CREATE MACRO g(x) AS x + 5",
            "(SELECT f(id) FROM $file)",
        ),
        ("CREATE TABLE t AS SELECT 1 AS x; CREATE VIEW w AS FROM t", "(WITH w AS (FROM $file) SELECT id FROM w)"),
    ],
)
def test_variable_over_files_shares_the_state_of_the_script(setup, value):
    setup = f"{setup}; SET VARIABLE v = {value};".replace("$file", "'listed.parquet'")
    query = "SELECT getvariable('v')::VARCHAR"
    assert run_query(query, setup) == duckdb.connect().execute(setup + query).fetchall()


def write_linked_files(file_count):
    for index in range(file_count):
        duckdb.execute(f"COPY (SELECT '{index + 1}.parquet' AS next) TO '{index}.parquet'")


@pytest.mark.parametrize(("path", "evaluation_count"), [("'{}.parquet'", 8), ("getvariable('v{}')", 15)])
def test_variables_over_files_are_evaluated_at_most_twice(monkeypatch, path, evaluation_count):
    write_linked_files(8)
    evaluate = Mock(wraps=source_tables.inline_csv_readers)
    monkeypatch.setattr(source_tables, "inline_csv_readers", evaluate)
    setup = "".join(f"SET VARIABLE v{index + 1} = (FROM read_parquet({path.format(index)}));" for index in range(8))
    assert run_query("SELECT getvariable('v8')", f"SET VARIABLE v0 = '0.parquet'; {setup}") == [("8.parquet",)]
    assert evaluate.call_count == evaluation_count


@pytest.mark.parametrize("uses_glob", [True, False])
def test_path_that_differs_in_each_evaluation_must_come_from_glob(monkeypatch, uses_glob):
    write_linked_files(8)
    indexes, evaluate = itertools.count(), source_tables._evaluate_variable

    def evaluate_with_next_index(binder, statement, *arguments):
        if statement.name == "path":
            binder.run_statement(f"SET VARIABLE index = {next(indexes)}")
        evaluate(binder, statement, *arguments)

    monkeypatch.setattr(source_tables, "_evaluate_variable", evaluate_with_next_index)
    path = "getvariable('index') || '.parquet'"
    path = f"(FROM glob('?.parquet') WHERE file = {path})" if uses_glob else path
    setup = f"SET VARIABLE path = {path}; SET VARIABLE v = (FROM read_parquet(getvariable('path')));"
    query = "SELECT getvariable('v')[1]::INTEGER - getvariable('path')[1]::INTEGER"
    if uses_glob:
        assert run_query(query, setup) == [(1,)]
    else:
        with pytest.raises(UnsupportedQueryError, match="SET VARIABLE v over paths that differ"):
            run_query(query, setup)


@pytest.mark.parametrize(
    ("statement", "query"),
    [
        ("SET VARIABLE b = (SELECT count(*) FROM histogram('listed.parquet', id));", "SELECT 1"),
        ("SET VARIABLE b = (FROM read_single_parquet_file('listed.parquet'));", "SELECT 1"),
        ("CREATE MACRO scan(path) AS TABLE FROM query_table(path);", "FROM scan('listed.parquet')"),
        ("", "FROM read_blob('listed.parquet')"),
    ],
)
def test_file_of_one_variable_is_not_read_indirectly(statement, query):
    with pytest.raises(UnsupportedQueryError):
        run_query(query, f"SET VARIABLE a = (FROM 'listed.parquet'); {statement}")


def test_listing_the_readers_of_a_script_leaves_no_setting():
    list_reader_calls(
        parse_script("SET default_order = 'DESC'; COPY (FROM 'absent.parquet') TO 'out' (FORMAT parquet)")
    )
    assert run_query("FROM range(3) ORDER BY range LIMIT 1") == [(0,)]


def test_variable_over_files_has_the_settings_macros_and_variables_of_the_script():
    setup = """
        SET TimeZone = 'Asia/Tokyo'; SET integer_division = true;
        CREATE MACRO add_step(x) AS x + getvariable('Step'); SET VARIABLE step = 6;
        CREATE VIEW epoch AS SELECT to_timestamp(0) AS instant;
        SET VARIABLE v = (SELECT add_step(id) / 2 || ' ' || hour(instant) FROM 'listed.parquet', epoch);"""
    assert run_query("SELECT getvariable('v')", setup) == [("3 9",)]


def test_variable_reads_a_csv_file_far_above_the_working_directory(monkeypatch):
    Path("ids.csv").write_text("id\n1\n")
    os.makedirs("a/b/c/d")
    monkeypatch.chdir("a/b/c/d")
    setup = "SET VARIABLE v = (SELECT filename FROM read_csv('../../../../ids.csv', filename = true));"
    assert run_query("SELECT getvariable('v')", setup) == [("../../../../ids.csv",)]
