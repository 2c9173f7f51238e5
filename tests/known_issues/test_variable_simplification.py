from contextlib import suppress

import pytest

from partita.model.errors import PlanningError
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tests.support.text_input import run_query, write_files


@pytest.mark.parametrize(
    ("scale", "expected"), [(2, 4), pytest.param(1, 3, marks=mark_known_issue("DuckDB casts the text of x * 1"))]
)
def test_cast_of_a_csv_column_beside_a_variable_from_a_table(tmp_path, monkeypatch, scale, expected):
    monkeypatch.chdir(tmp_path)
    write_files("csv", "id,price\n1,2.50\n")
    setup = f"CREATE TABLE scales AS SELECT {scale} AS scale; SET VARIABLE scale = (FROM scales);"
    with suppress(PlanningError):
        rows = run_query("SELECT price::INT * getvariable('scale') FROM '0.csv'", setup)
        with expect_known_issue():
            assert rows == [(expected,)]
