"""A reader's files differ in the unit of a duration, but the query never combines values of two units."""

import pytest

from partita.model.errors import PartitaError
from tests.sources.test_duration_units import write_files
from tests.support.known_issues import mark_known_issue
from tests.support.text_input import run_query

__all__ = ["write_files"]

READER = "'unit=*/*.parquet'"


@mark_known_issue("units are compared before any row is read", raises=PartitaError)
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        (f"SELECT elapsed FROM {READER} WHERE unit = (SELECT min(unit) FROM {READER})", [(1000,)]),
        (f"SELECT elapsed FROM {READER} WHERE id = 2", []),
        (f"SELECT count(elapsed) FROM {READER}", [(2,)]),
    ],
)
def test_query_that_combines_no_units_is_accepted(query, expected):
    assert run_query(query) == expected
