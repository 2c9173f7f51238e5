"""Reader options under which a job differs from DuckDB, or shares its misreading."""

import duckdb
import pytest

from partita.model.errors import PermanentTaskError
from tests.support.text_input import run_query, write_files


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(
    strict=True, raises=PermanentTaskError, reason="a task passes all names for a file with fewer columns"
)
def test_union_has_a_file_with_fewer_columns_than_names():
    write_files("csv", "a,b\n1,2\n", "a,b,c\n3,4,5\n")
    query = "FROM read_csv('*.csv', union_by_name = true, names = ['a', 'b', 'c'])"
    assert run_query(query) == [(1, 2, None), (3, 4, 5)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="DuckDB reads the unused sort key, and drops its invalid rows"
)
def test_ignore_errors_applies_to_a_column_that_does_not_affect_the_result():
    write_files("csv", "a,b\n2,3\ninvalid,4\n")
    reader = "read_csv('0.csv', columns = {a: 'INTEGER', b: 'INTEGER'}, header = true, ignore_errors = true)"
    query = f"SELECT sum(b) FROM (FROM {reader} ORDER BY a)"
    assert run_query(query) == duckdb.sql(query).fetchall()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="as in DuckDB, a first file without quotes makes them text"
)
def test_later_file_quotes_values_that_need_no_quotes():
    write_files("csv", "host,reason\na.test,spam\n", 'host,reason\n"b.test","spam"\n')
    assert run_query("SELECT host FROM '*.csv'") == [("a.test",), ("b.test",)]
