"""A nightly append reads an unchanged file in a UNION ALL branch that contributes no rows."""

import pytest

from partita.client.errors import AmbiguousWriteError
from tests.delta.test_overlapping_appends import append_query
from tests.delta.test_repeated_rows import write_file
from tests.delta.test_repeated_writes import cluster, path, read_ids, session

__all__ = ["cluster", "path", "session"]


@pytest.mark.xfail(strict=True, raises=AmbiguousWriteError, reason="the check for repeated rows ignores the filter")
def test_nightly_append_runs_if_a_filter_excludes_all_rows_of_an_unchanged_branch(session, path):
    write_file(f"{path}.static.parquet", "SELECT 0")
    for night in (1, 2):
        write_file(f"{path}-batch.parquet", f"SELECT {night}")
        append_query(session, path, "FROM (FROM {new} UNION ALL BY NAME FROM '{path}.static.parquet') WHERE id > 0")
    assert read_ids(path) == [1, 2]
