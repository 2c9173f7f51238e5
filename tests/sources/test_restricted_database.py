"""The database that binds a script opens no file, and that of a variable opens only the listed ones."""

import os
from pathlib import Path

import duckdb
import pytest

from partita.binding.variable_database import copy_variables
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.databases import open_restricted_database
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


def test_database_of_a_variable_opens_only_its_paths():
    binder = Binder(open_restricted_database([os.path.abspath("listed.parquet")]))
    assert binder.run_statement("FROM 'listed.parquet'") == [(1,)]
    for sql in ("FROM 'unlisted.parquet'", "FROM glob('*')", "FROM read_text('absent')"):
        with pytest.raises(PlanningError, match="Permission Error"):
            binder.run_statement(sql)


def test_copied_variable_keeps_its_type_and_value():
    source, target = (Binder(open_restricted_database()) for _ in range(2))
    names = source.connection.sql("FROM test_all_types()").columns
    values = [f'(SELECT "{name}" FROM test_all_types() LIMIT 1 OFFSET {row})' for name in names for row in range(3)]
    for value in (*values, "NULL", "[]", "(1, 'a')", "'{}'::JSON", "-0.0::DOUBLE", "'a' || chr(0)"):
        source.run_statement(f"SET VARIABLE v = {value}")
        copy_variables(source, target, ["v"])
        query = "SELECT typeof(getvariable('v')), getvariable('v')::VARCHAR"
        assert target.run_statement(query) == source.run_statement(query), value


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
