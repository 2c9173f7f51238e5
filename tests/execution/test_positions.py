import random
import re

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.formats import scan_sql
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


def check_query(query, directory):
    script = f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)"
    run_script(script)
    assert assert_matches_duckdb(script, directory / "output")


@pytest.mark.parametrize("row_counts", [(0, 0, 50), (0, 0, 0, 0, 50), (0, 50, 0), (20, 0, 0, 30, 0)])
def test_positions_skip_empty_row_groups(tmp_path, row_counts):
    with pq.ParquetWriter(tmp_path / "input.parquet", pa.schema({"id": pa.int64()})) as writer:
        for index, row_count in enumerate(row_counts):
            writer.write_table(pa.table({"id": pa.arange(100 * index, 100 * index + row_count)}))
    check_query(f"SELECT id % 7 AS key, first(id) AS id FROM '{tmp_path}/input.parquet' GROUP BY key", tmp_path)


def test_no_list_constant_has_all_unequal_row_groups(tmp_path, monkeypatch):
    """DuckDB copies such a constant for each vector."""
    generator, first_id, queries = random.Random(1), 0, []
    with pq.ParquetWriter(tmp_path / "input.parquet", pa.schema({"id": pa.int64()})) as writer:
        for row_count in (generator.randrange(6) for _ in range(1300)):
            writer.write_table(pa.table({"id": pa.arange(first_id, first_id + row_count)}))
            first_id += row_count
    add_positions = scan_sql._add_positions
    monkeypatch.setattr(scan_sql, "_add_positions", lambda *a: queries.append(add_positions(*a)) or queries[-1])
    check_query(f"SELECT id // 3 AS key, list(id) AS ids FROM '{tmp_path}/input.parquet' GROUP BY key", tmp_path)
    assert 100 < max(values.count(",") for sql in queries for values in re.findall(r"'\[.*?\]'", sql)) < 600


@pytest.mark.parametrize("limit", ["", "LIMIT 2600"])
def test_filter_that_duckdb_runs_as_a_join_keeps_the_source_order(tmp_path, limit):
    for index in range(4):
        rows = duckdb.sql(
            "SELECT id, 'l' || hash(id) % 100 AS language, repeat(md5(id::VARCHAR), 40) AS text "
            f"FROM range({index * 20_000}, {index * 20_000 + 20_000}) t(id)"
        )
        pq.write_table(rows.to_arrow_table(), tmp_path / f"pages-{index}.parquet", row_group_size=5000)
    check_query(f"FROM '{tmp_path}/pages-*.parquet' WHERE language IN ('l0', 'l1', 'l2', 'l3', 'l4') {limit}", tmp_path)


def test_task_may_get_only_an_empty_row_group_of_a_union_by_name(tmp_path):
    for index, row_counts in enumerate([(0, 50, 0), (0,), (0, 50, 0)]):
        with pq.ParquetWriter(tmp_path / f"{index}.parquet", pa.schema({"id": pa.int64()})) as writer:
            for row_count in row_counts:
                writer.write_table(pa.table({"id": pa.arange(100 * index, 100 * index + row_count)}))
    rows = f"read_parquet('{tmp_path}/*.parquet', union_by_name = true)"
    script = f"COPY (SELECT id + 1 AS id FROM {rows}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script, JobSettings(task_size_bytes=1))
    assert assert_matches_duckdb(script, tmp_path / "output") == 100
