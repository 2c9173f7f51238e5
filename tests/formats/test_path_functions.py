"""Table functions other than the readers that take paths."""

import duckdb
import pytest

from partita.model.errors import UnsupportedQueryError
from tests.support.text_input import run_query, write_files


def test_unpacked_columns_beside_glob_need_an_alias_in_a_variable():
    """DuckDB names the column after the expression's text, in which the listing has replaced the call."""
    write_files("csv", "id\n1\n")
    expression = "greatest(*COLUMNS(*)) + (SELECT count(*) FROM glob('*.csv'))"
    template = "SET VARIABLE text = (SELECT to_json(t)::VARCHAR FROM (SELECT {} FROM range(1)) t);"
    with pytest.raises(UnsupportedQueryError, match="add an alias"):
        run_query("SELECT getvariable('text')", template.format(expression))
    assert run_query("SELECT getvariable('text')", template.format(f"{expression} AS total")) == [('{"total":1}',)]


@pytest.mark.parametrize("path", ["ids.csv", "ids.parquet"])
@pytest.mark.parametrize(
    "call", ["query_table('{}')", "query_table(['{}'])", 'query_table(["{}"])', "query($$FROM '{}'$$)"]
)
@pytest.mark.parametrize("template", ["{}", "pages"])
def test_query_function_reads_a_file(path, call, template):
    duckdb.execute(f"COPY (SELECT 1 AS id) TO '{path}'")
    call = call.format(path)
    assert run_query(f"FROM {template.format(call)}", f"CREATE VIEW pages AS FROM {call};") == [(1,)]


def test_string_of_query_sees_a_cte_that_is_named_like_a_file():
    write_files("csv", "id\n7\n")
    assert run_query("""WITH "0.csv" AS (SELECT 1 AS id) FROM query('FROM ''0.csv''')""") == [(1,)]


def test_query_function_takes_a_macro_parameter():
    setup = "CREATE VIEW pages AS SELECT 1; CREATE MACRO read_view(name) AS TABLE FROM query('FROM ' || name);"
    assert run_query("FROM read_view('pages')", setup) == [(1,)]
