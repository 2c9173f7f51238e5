"""Appends of missing rows that are not recognized as safe to repeat."""

import duckdb
import pytest

import partita
from partita.client.errors import AmbiguousWriteError
from tests.delta.test_overlapping_appends import append_query, write_batches
from tests.delta.test_repeated_writes import cluster, path, read_ids, session

__all__ = ["cluster", "path", "session"]


@pytest.mark.xfail(strict=True, raises=AmbiguousWriteError, reason="the append is not proven to be idempotent")
@pytest.mark.parametrize(
    ("query", "options"),
    [
        ("SELECT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)", {"partition_by": ["id"]}),
        ("SELECT DISTINCT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id)", {}),
        ("SELECT id, 0 AS value FROM {new} ANTI JOIN {own} USING (id) ANTI JOIN '{path}.parquet' USING (id)", {}),
    ],
)
def test_append_of_missing_rows_runs_on_another_storage_directory(session, path, query, options):
    duckdb.execute(f"COPY (SELECT 9 AS id) TO '{path}.parquet'")
    write_batches(path, 2)
    with partita.connect(slots=1) as local_session:
        append_query(local_session, path, "SELECT 1 AS id, 0 AS value", **options)
        append_query(local_session, path, query, **options)
    write_batches(path, 3)
    append_query(session, path, query, **options)
    assert read_ids(path) == [1, 2, 3]
