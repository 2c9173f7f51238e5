import numpy as np
import pyarrow as pa
import pytest

from partita.execution.exchange.hot_key_report import HotKeyCounter
from partita.execution.exchange.sorting import SortedRows
from partita.model.plan import Exchange

EXCHANGE = Exchange("hash", (), "", 1, 0, key_names={"key_1": "key"})


def count_keys(keys, values, dropped_row_counts=()):
    counter = HotKeyCounter(EXCHANGE)
    counter.dropped_row_counts.update(dropped_row_counts)
    counter.add_rows(SortedRows([pa.record_batch({"routing": pa.array(keys, pa.uint32()), "key_1": values})]))
    return counter.get_row_counts(len(keys)), counter.values


def test_counts_written_and_dropped_rows_of_frequent_keys_only():
    keys = np.random.default_rng(1).permutation([*range(50_000), *[7] * 699, *[8] * 300, *[2**32 - 1] * 900])
    row_counts, values = count_keys(keys, pa.array(keys).cast(pa.large_string()), {9: 2000, 10: 20})
    assert row_counts == {9: (2001, 2000), 2**32 - 1: (900, 0), 7: (700, 0)}
    assert [values[key] for key in row_counts] == ["'9'", "'4294967295'", "'7'"]
    assert count_keys(range(5000), range(5000)) == ({}, {})


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (pa.scalar(None, pa.large_string()), "NULL"),
        (pa.scalar("\x1b[2J\n", pa.large_string()), r"'\x1b[2J\n'"),
        (pa.scalar("x" * 5000, pa.large_string()), "'" + "x" * 199 + "..."),
        (pa.scalar(2**31 - 1, pa.date32()), "(a date32[day])"),
    ],
    ids=["null", "control", "long", "infinite"],
)
def test_any_value_becomes_short_printable_text(value, expected):
    assert count_keys([3] * 300, pa.repeat(value, 300)) == ({3: (300, 0)}, {3: expected})
