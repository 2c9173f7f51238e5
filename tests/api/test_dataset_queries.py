"""The names and settings that a session adds to a query do not change its result."""

import numpy as np
import pytest

import partita
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage


@pytest.mark.parametrize("method_name", ["sql", "partial_sql"])
def test_equal_datasets_are_different_tables(session, pages, method_name):
    by_url = pages.repartition(hash_by="url")
    query = "FROM {page} WHERE NOT EXISTS (FROM {newer} WHERE {newer}.url = {page}.url AND {newer}.id > {page}.id)"
    newest = getattr(session, method_name)(query, page=by_url, newer=by_url)
    assert sorted(newest.to_arrow()["id"].to_pylist()) == list(range(2300, 3000))


def test_to_arrow_keeps_the_order_without_insertion_order(cluster):
    with partita.connect(cluster.storage.directory) as session:
        session.execute("SET preserve_insertion_order = false; SET threads = 8")
        ids = session.sql("FROM range(2000000) ORDER BY range DESC").to_arrow()[0]
    assert np.array_equal(ids.to_numpy(), np.arange(2_000_000)[::-1])


def test_session_buckets_a_single_repartitioned_output(session, pages, tmp_path):
    session.write_parquet({tmp_path / "bucketed": pages.repartition(3, hash_by="url")})
    rows = session.sql("SELECT DISTINCT url FROM {0}", session.read_parquet(tmp_path / "bucketed" / "*.parquet"))
    manifest = read_output_manifest(PosixStorage(str(tmp_path)), str(tmp_path / "bucketed"))
    assert manifest.bucketing is not None
    assert rows.count() == 700


@pytest.mark.parametrize("query", ["SELECT id AS key FROM {0} ORDER BY id", "SELECT [id] AS key FROM {0}"])
def test_session_writes_a_repartitioned_output_that_cannot_be_bucketed(session, pages, tmp_path, query):
    job = session.write_parquet({tmp_path / "rows": session.sql(query, pages).repartition(3, hash_by="key")})
    assert job.get_status().output_row_count == pages.count()
    assert read_output_manifest(PosixStorage(str(tmp_path)), str(tmp_path / "rows")).bucketing is None
