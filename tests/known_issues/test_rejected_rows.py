"""Open bugs of what a table stores about the rows that its query drops."""

import pyarrow.parquet as pq
import pytest

from tests.support.planting import NEWEST, TABLE, Jobs

STORED_MEASURES = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a refresh needs the compared numbers")
TEXT_LENGTH = 1232


@pytest.mark.parametrize("late_materialization", ["off", pytest.param("on", marks=STORED_MEASURES)])
def test_table_holds_no_length_of_a_rejected_text(tmp_path, late_materialization):
    jobs = Jobs(tmp_path)
    query = f"FROM ({NEWEST}) WHERE length(text) > 2000"
    jobs.run_query(query, **TABLE | {"late_materialization": late_materialization})
    rows = [row for path in jobs.output_path.rglob("*.data") for row in pq.read_table(path).to_pylist()]
    assert TEXT_LENGTH not in {value for row in rows for value in row.values()}
