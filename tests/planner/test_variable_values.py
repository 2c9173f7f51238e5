"""A --var value reaches the query unchanged, and SET VARIABLE never reads the empty table that replaces a reader."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from deltalake import write_deltalake

import partita
from partita.binding.front_end import has_file_variable
from partita.duckdb_adapter.script import parse_script
from partita.duckdb_adapter.variables import substitute_variables
from partita.model.errors import UnsupportedQueryError, UsageError
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.parametrize("value", ["a\u3000b\u00a0'\ufeff", "docs\\new\\", "\\'\u2003"])
@pytest.mark.parametrize(
    "operand",
    [
        "/* the page's title */ '{v}'",
        "/* \" */ '\"'[:0] || '{v}'",
        "/* $$ */ '$$'[:0] || '{v}'",
        "E'\\'\\\\'[:0] || '{v}'",
        "E'{v}'",
        "E''\n'{v}'",
        "E'' -- it's continued\n''\n'{v}'",
        "E''[:0] || ''\n'{v}'",
    ],
)
def test_value_is_unchanged(operand, value):
    with duckdb.connect() as connection:
        assert connection.execute(substitute_variables(f"SELECT {operand}", {"v": value})).fetchall() == [(value,)]


def test_unicode_space_is_refused_beside_a_name_with_a_dollar_sign():
    with pytest.raises(UsageError, match=r"quote the name a\$b\$"):
        substitute_variables("SELECT 1 AS a$b$, '$b$ {v}'", {"v": "\u3000"})


@pytest.mark.parametrize(
    ("definitions", "value"),
    [
        ("CREATE VIEW v AS SUMMARIZE 'PATH'", "(SELECT max(count) FROM v)"),
        ("CREATE VIEW v AS UNPIVOT 'PATH' ON id", "(SELECT max(value) FROM v)"),
        ("CREATE VIEW v AS TABLE 'PATH'", "(TABLE v)"),
        ("CREATE VIEW v AS FROM 'PATH'", "(TABLE 'v')"),
        ("CREATE VIEW v AS FROM 'PATH'", "(FROM query /* of a view */ ('FROM ' || 'v'))"),
        ("CREATE MACRO m() AS (TABLE 'PATH')", "m()"),
        (
            "CREATE MACRO a() AS 1; CREATE MACRO b() AS a(); CREATE OR REPLACE MACRO a() AS (FROM 'PATH')",
            "b()",
        ),
        ("CREATE VIEW v AS FROM 'PATH'", "(SELECT max(a.id + b.id) FROM v a, 'PATH' b)"),
        ("CREATE VIEW v AS FROM 'PATH'; SET VARIABLE m = (FROM v)", "getvariable('m') + 1"),
    ],
)
def test_job_computes_a_variable_over_a_definition_that_reads_files(tmp_path, definitions, value):
    pq.write_table(pa.table({"id": [7]}), path := tmp_path / "input.parquet")
    setup = f"{definitions}; SET VARIABLE n = {value};".replace("PATH", str(path))
    run_script(text := f"{setup} COPY (SELECT getvariable('n') AS n) TO '{tmp_path}/output' (FORMAT parquet)")
    assert assert_matches_duckdb(text, tmp_path / "output") == 1


def test_variable_over_a_macro_that_calls_read_blob_is_refused(tmp_path):
    (path := tmp_path / "input.bin").write_bytes(b"content")
    text = f"""CREATE MACRO a() AS 1; CREATE MACRO b() AS a();
        CREATE OR REPLACE MACRO a() AS (SELECT size FROM read_blob('{path}'));
        SET VARIABLE n = b(); COPY (SELECT getvariable('n')) TO '{tmp_path}/output.parquet'"""
    with pytest.raises(UnsupportedQueryError, match="SET VARIABLE from a view or a macro"):
        plan_job(parse_script(text), JobSettings())


@pytest.mark.parametrize("body", ["lower(query)", "(SELECT lower(query))"])
def test_macro_parameter_named_query_reads_no_view(tmp_path, body):
    pq.write_table(pa.table({"text": ["a", "b"]}), path := tmp_path / "input.parquet")
    run_script(
        f"CREATE MACRO clean(query) AS {body}; CREATE VIEW v AS FROM '{path}'; SET VARIABLE term = clean('A');"
        f"COPY (FROM v WHERE text = getvariable('term')) TO '{tmp_path}/output' (FORMAT parquet)"
    )
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == [("a",)]


def test_variable_that_reads_a_file_without_from_is_a_file_variable(tmp_path):
    script = parse_script(f"SET VARIABLE n = (TABLE 'a.csv'); COPY (SELECT 1) TO '{tmp_path}/output.parquet'")
    assert has_file_variable(script)


def test_variable_over_a_replaced_random_macro_is_unrepeatable():
    with partita.connect() as session:
        session.execute("CREATE MACRO a() AS 1; CREATE MACRO b() AS a(); CREATE OR REPLACE MACRO a() AS random()")
        with pytest.raises(UsageError, match="each job would evaluate it again"):
            session.execute("SET VARIABLE n = b()")


def test_variable_over_a_delta_table_is_refused(tmp_path):
    write_deltalake(tmp_path / "table", pa.table({"id": [7]}))
    setup = f"SET VARIABLE n = (FROM delta_scan('{tmp_path}/table'));"
    with pytest.raises(UnsupportedQueryError, match="delta_scan in SET VARIABLE"):
        plan_job(parse_script(f"{setup} COPY (SELECT 1) TO '{tmp_path}/output.parquet'"), JobSettings())


def test_macro_parameter_in_a_path_is_refused_although_it_names_a_function(tmp_path):
    for name in "duckdb", "alice":
        pq.write_table(pa.table({"name": [name]}), tmp_path / f"{name}.parquet")
    setup = f"CREATE MACRO pages(user) AS TABLE FROM read_parquet('{tmp_path}/' || user || '.parquet');"
    with pytest.raises(UnsupportedQueryError, match="as a macro parameter"):
        plan_job(parse_script(f"{setup} COPY (FROM pages('alice')) TO '{tmp_path}/output.parquet'"), JobSettings())
