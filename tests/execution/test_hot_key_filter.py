import duckdb
import numpy as np
import pyarrow as pa
import pytest

from partita.duckdb_adapter.arrow_transport import TRANSPORT_SETTINGS
from partita.duckdb_adapter.profile import PROFILING_STATEMENT
from partita.duckdb_adapter.task_settings import TASK_SETTINGS
from partita.execution.arrow.cursor import Cursor
from partita.execution.exchange.hot_key_filter import filter_hot_keys
from partita.execution.ledger import Ledger
from partita.model.plan import HOT_KEY_RELATION, Column, Exchange, HotKeyFilter

KEEP_LAST_SQL = f"SELECT * FROM {HOT_KEY_RELATION} QUALIFY row_number() OVER (PARTITION BY k ORDER BY n DESC) = 1"
ROW_COUNT = 10_000


def run_filter(keys: np.ndarray, batch_row_count: int, sql: str = KEEP_LAST_SQL) -> list[int]:
    """Returns the numbers of the kept rows. The rows fill three segments, and keys 0 and 1 share a routing key."""
    text = pa.repeat(pa.scalar("x" * 4000, pa.large_string()), len(keys))
    table = pa.table(
        {"routing": np.maximum(keys, 1).astype(np.uint32), "k": keys, "n": np.arange(len(keys)), "t": text}
    )
    columns = (Column("k", "BIGINT"), Column("n", "BIGINT"), Column("t", "VARCHAR"))
    exchange = Exchange("hash", columns, "k", 8, 0, HotKeyFilter(("k", "n"), sql, 1))
    cursor = Cursor(duckdb.connect(config=TASK_SETTINGS | TRANSPORT_SETTINGS), [])
    cursor.connection.execute(PROFILING_STATEMENT)
    batches = filter_hot_keys(table.to_batches(batch_row_count), exchange, cursor, Ledger(()))
    return [number for batch in batches for number in batch["n"].to_pylist()]


def test_uniform_keys_run_no_query() -> None:
    assert run_filter(np.arange(ROW_COUNT) // 3, 999, sql="not a query") == list(range(ROW_COUNT))


@pytest.mark.parametrize("hot_share", [0.005, 0.9])
def test_hot_keys_keep_their_winners_whatever_the_batch_boundaries(hot_share: float) -> None:
    generator = np.random.default_rng(0)
    is_hot = generator.random(ROW_COUNT) < hot_share
    keys = np.where(is_hot, generator.integers(0, 2, ROW_COUNT), np.arange(ROW_COUNT) + 2)
    kept = run_filter(keys, 999)
    winners = {key: number for number, key in enumerate(keys.tolist())}
    assert set(winners.values()) <= set(kept)
    assert is_hot[kept].sum() < is_hot.sum() / 2
    assert kept == sorted(kept) == run_filter(keys, 77) == run_filter(keys, ROW_COUNT)
