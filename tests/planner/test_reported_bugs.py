"""Wrong results reported against other engines and DuckDB. The expected rows are computed without DuckDB."""

import math
import random
from collections import Counter
from collections.abc import Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from partita.optimizer.distribution.distribution import format_hash_routing_key
from tests.support.inline import run_script

SHUFFLED = JobSettings(bucket_count=4, task_size_bytes=1, broadcast_limit_bytes=0, late_materialization="off")
LATE = JobSettings(bucket_count=4, task_size_bytes=1, broadcast_limit_bytes=0, late_materialization="on")
BROADCAST = JobSettings(task_size_bytes=1, broadcast_limit_bytes=1 << 30)
all_strategies = pytest.mark.parametrize("settings", [SHUFFLED, LATE, BROADCAST], ids=["shuffled", "late", "broadcast"])

Rows = Counter[tuple[Any, ...]]


class Tables:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._names: set[str] = set()
        self._job_count = 0

    def add_file(self, name: str, **columns: Sequence[Any] | pa.Array) -> None:
        self._names.add(name)
        (self._directory / name).mkdir(exist_ok=True)
        file_count = len(list((self._directory / name).iterdir()))
        table = pa.table(columns)
        pq.write_table(table, self._directory / name / f"{file_count}.parquet", row_group_size=len(table) // 3 + 1)

    def run_query(self, query: str, settings: JobSettings, setup: str = "") -> Rows:
        self._job_count += 1
        output = self._directory / f"output{self._job_count}"
        views = "".join(f"CREATE VIEW {name} AS FROM '{self._directory}/{name}/*.parquet';" for name in self._names)
        run_script(f"{setup} {views} COPY ({query}) TO '{output}' (FORMAT parquet)", settings, seed=self._job_count)
        return Counter(tuple(row.values()) for row in pq.read_table(output).to_pylist())


@pytest.fixture
def tables(tmp_path: Path) -> Tables:
    return Tables(tmp_path)


@pytest.mark.parametrize("key", ["x", "[x]", "{'a': [x]}"])
def test_zeros_and_nans_are_one_key_each(tables: Tables, key: str) -> None:
    """spark#23239"""
    tables.add_file("t", x=[0.0, math.nan, -0.0, -math.nan, 0.0, 1.0], id=range(6))
    keyed = f"(SELECT {key} AS k, id FROM t)"
    sizes = Counter({(0, 3): 1, (1, 2): 1, (2, 3): 1, (3, 2): 1, (4, 3): 1, (5, 1): 1})
    assert tables.run_query(f"SELECT count(*) FROM {keyed} GROUP BY k", SHUFFLED) == Counter([(3,), (2,), (1,)])
    assert tables.run_query(f"SELECT id, count(*) OVER (PARTITION BY k) FROM {keyed}", SHUFFLED) == sizes
    assert (
        tables.run_query(f"SELECT a.id, count(*) FROM {keyed} a JOIN {keyed} b USING (k) GROUP BY 1", SHUFFLED) == sizes
    )


@all_strategies
@pytest.mark.parametrize(("blocked", "expected"), [([1, None], []), ([1], [2, 3]), ([], [1, 2, 3, None])])
def test_not_in(tables: Tables, settings: JobSettings, blocked: list[int], expected: list[int]) -> None:
    """ballista#2187"""
    tables.add_file("t", k=[1, 2, 3, None])
    tables.add_file("b", k=pa.array(blocked, pa.int64()))
    assert tables.run_query("FROM t WHERE k NOT IN (FROM b)", settings) == Counter((k,) for k in expected)


@all_strategies
@pytest.mark.parametrize("right_keys", [[1, 1, 3, 9, None], []], ids=["matches", "empty"])
def test_every_join_type(tables: Tables, settings: JobSettings, right_keys: list[int | None]) -> None:
    """datafusion#4230, and datatrove's loss of a shard that had nothing to remove"""
    left_keys = [*range(8), 1, None]
    tables.add_file("l", a=left_keys)
    tables.add_file("r", b=pa.array(right_keys, pa.int64()))
    inner = [(a, b) for a in left_keys for b in right_keys if a == b and a is not None]
    left_only = [(a, None) for a in left_keys if (a, a) not in inner]
    right_only = [(None, b) for b in right_keys if (b, b) not in inner]
    expected_rows = {
        "INNER": inner,
        "LEFT": inner + left_only,
        "RIGHT": inner + right_only,
        "FULL": inner + left_only + right_only,
        "SEMI": [(a,) for a in left_keys if (a, a) in inner],
        "ANTI": [(a,) for a, _ in left_only],
    }
    for kind, rows in expected_rows.items():
        assert tables.run_query(f"FROM l {kind} JOIN r ON a = b", settings) == Counter(rows), kind


def test_divided_join_below_an_aggregate_keeps_its_groups_whole(tables: Tables) -> None:
    """spark#29021. Each run divides other inputs."""
    tables.add_file("l", k=[0] * 50 + [1, 2])
    tables.add_file("r", k=[0, 0, 1])
    for _ in range(8):
        rows = tables.run_query("SELECT k, count(*), median(k) FROM l JOIN r USING (k) GROUP BY k", SHUFFLED)
        assert rows == Counter([(0, 100, 0), (1, 1, 1)])


@pytest.mark.parametrize("right_type", [pa.int64(), pa.float32(), pa.float64(), pa.decimal128(20, 3)], ids=str)
def test_equal_numbers_of_different_types_match(tables: Tables, right_type: pa.DataType) -> None:
    """dask#4574"""
    tables.add_file("l", a=pa.array(range(-20, 20), pa.int8()))
    tables.add_file("r", b=pa.array(map(Decimal, range(-20, 20))).cast(right_type))
    assert tables.run_query("SELECT a FROM l JOIN r ON a = b", SHUFFLED) == Counter((a,) for a in range(-20, 20))


@pytest.mark.parametrize("bucket_count", [1, 129, 257, 8000, 32_769, 65_536])
def test_no_bucket_count_loses_rows(tables: Tables, bucket_count: int) -> None:
    """dask#12427"""
    tables.add_file("t", k=[*range(40)] * 2)
    rows = tables.run_query("SELECT k, count(*) FROM t GROUP BY k", JobSettings(bucket_count))
    assert rows == Counter((k, 2) for k in range(40))


@all_strategies
@pytest.mark.parametrize("limit", [1, 3])
def test_deduplication_with_null_ordering_keys(tables: Tables, settings: JobSettings, limit: int) -> None:
    """duckdb#23677, #23678, #24363"""
    generator = random.Random(limit)
    keys = [generator.choice([None, 0, 0, 0, *range(30)]) for _ in range(200)]
    times = [None if key == 1 else generator.choice([None, 1, 2, 3]) for key in keys]
    tables.add_file("t", k=keys, seen_at=times, id=range(200))
    ranked_ids = sorted(range(200), key=lambda id: (times[id] is None, -(times[id] or 0), id))
    expected = [(id,) for key in set(keys) for id in [id for id in ranked_ids if keys[id] == key][:limit]]
    query = f"SELECT id FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY seen_at DESC, id) <= {limit}"
    assert tables.run_query(query, settings) == Counter(expected)


def test_partial_sums_above_two_to_the_53_are_exact(tables: Tables) -> None:
    """duckdb#21180, #5294"""
    values = [2**62 + 2 * index + 1 for index in range(9)]
    tables.add_file("t", v=values)
    assert tables.run_query("SELECT sum(v)::VARCHAR FROM t", SHUFFLED) == Counter([(str(sum(values)),)])


@pytest.mark.parametrize("task_size_bytes", [1, 1 << 30])
def test_drifted_file_is_cast_to_the_first_schema_in_any_task(tables: Tables, task_size_bytes: int) -> None:
    """duckdb#8146"""
    tables.add_file("t", v=[1, 2], label=["a", "b"])
    tables.add_file("t", label=[7, 8], v=[1.0, 3.0])
    rows = tables.run_query("SELECT v * 2, label || '!' FROM t", JobSettings(task_size_bytes=task_size_bytes))
    assert rows == Counter([(2, "a!"), (4, "b!"), (2, "7!"), (6, "8!")])


def test_default_order_does_not_reverse_an_internal_sort(tables: Tables) -> None:
    """A window over wide rows is computed apart from them, and attached again in row order."""
    tables.add_file("t", k=[0] * 30, id=range(30), text=[f"{index:0999}" for index in range(30)])
    query = "SELECT id, rank() OVER (PARTITION BY k ORDER BY id ASC), text FROM t"
    rows = tables.run_query(query, SHUFFLED, setup="SET default_order = 'desc';")
    assert rows == Counter((index, index + 1, f"{index:0999}") for index in range(30))


def test_routing_keys_of_this_engine_version() -> None:
    """duckdb#17596. Bucketed outputs store these, so a change must come with another engine version."""
    values = ["'example.com/a'", "''", "NULL::VARCHAR", "-1::INTEGER", "-1::BIGINT", "'a', 1"]
    routing_keys = [duckdb.execute(f"SELECT {format_hash_routing_key([value])}").fetchall()[0][0] for value in values]
    assert routing_keys == [3382875559, 1188583725, 3210233709, 1103539908, 1150167502, 1455264874]


def test_nan_outside_the_statistics_is_compared(tables: Tables) -> None:
    """PyArrow leaves NaN out of a row group's maximum."""
    tables.add_file("t", x=[1.0, math.nan, 2.0, math.nan])
    assert tables.run_query("SELECT count(*) FILTER (x > 5) FROM t", SHUFFLED) == Counter([(2,)])
    assert tables.run_query("SELECT count(*) FROM t WHERE x > 5", SHUFFLED) == Counter([(2,)])
