"""An iteration with few changes skips the blocks of its large inputs, and the ledger still covers them."""

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.execution.exchange import writer
from partita.execution.exchange.reader import ExchangeReader
from partita.model import thresholds
from partita.model.errors import PermanentTaskError
from partita.model.ledger import RowSetChecksum
from partita.model.settings import JobSettings
from partita.optimizer.recursion import distribute_recursions
from tests.support.in_process_cluster import InProcessCluster

EDGE_COUNT = 100_000


@pytest.fixture
def run_recursion(tmp_path, monkeypatch):
    monkeypatch.setattr(distribute_recursions, "_has_small_inputs", lambda *_: False)
    monkeypatch.setattr(thresholds, "MAX_EXCHANGE_BLOCK_BYTES", 8192)
    duckdb.execute(f"COPY (SELECT range AS a, range * 7 AS b FROM range({EDGE_COUNT})) TO '{tmp_path}/edges.parquet'")
    step = f"SELECT b FROM reached JOIN '{tmp_path}/edges.parquet' ON a = id"
    query = f"WITH RECURSIVE reached(id) AS (SELECT 1::BIGINT UNION {step}) FROM reached"
    request = JobRequest(
        f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", JobSettings(broadcast_limit_bytes=0)
    )
    return lambda: InProcessCluster(tmp_path / "storage", 0).run_request(request)


def test_iterations_read_only_the_blocks_of_their_keys(run_recursion, tmp_path, monkeypatch):
    read_batches, row_counts = ExchangeReader.read_batches, []

    def count_rows(reader, key_range):
        for batch in read_batches(reader, key_range):
            row_counts.append(len(batch))
            yield batch

    monkeypatch.setattr(ExchangeReader, "read_batches", count_rows)
    run_recursion()
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet' ORDER BY id").fetchall() == [(7**n,) for n in range(7)]
    assert sum(row_counts) < 2 * EDGE_COUNT  # Seven iterations would read seven times the edges.


def test_wrong_fingerprint_of_a_skipped_block_fails_the_job(run_recursion, monkeypatch):
    monkeypatch.setattr(writer, "checksum_exchange_rows", lambda rows: RowSetChecksum(len(rows), 1))
    with pytest.raises(PermanentTaskError, match="integrity"):
        run_recursion()
