"""A map that repeats a key enters DuckDB through a Parquet file. The values around it must not change."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.parametrize(
    "value",
    [
        "{'headers': headers, 'field': id::SMALLINT::BIT}",
        "{'field': id::HUGEINT, 'headers': headers}",
        "{'headers': headers, 'field': to_days(id::INTEGER)}",
        "{'headers': headers, 'field': MAP {id: id::BIT}}",
        "{'headers': headers, 'field': MAP {id: to_days(id::INTEGER)}}",
        "row(id % 2 = 0, headers)",
        "union_value(headers := headers)",
        "[[{'a': id::BIT, 'b': headers}, NULL], NULL, [{'a': NULL, 'b': headers}]]",
        "[{'a': id::BIT, 'b': headers}]::STRUCT(a BIT, b MAP(VARCHAR, VARCHAR))[1]",
        "if(id % 3 > 0, {'a': headers, 'b': {'c': id::BIT, 'd': headers}}, NULL)",
    ],
)
def test_values_around_the_map_survive_an_exchange(tmp_path, value):
    headers = [[("a", "1"), ("a" if index == 7 else "b", str(index))] if index % 5 else None for index in range(40)]
    table = pa.table({"id": range(40), "headers": pa.array(headers, pa.map_(pa.string(), pa.string()))})
    pq.write_table(table, tmp_path / "input.parquet", row_group_size=20)
    rows = f"SELECT id, first({value}) AS value FROM '{tmp_path}/input.parquet' GROUP BY id"
    text = f"COPY (SELECT id, value::VARCHAR AS text FROM ({rows})) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(bucket_count=2, task_size_bytes=1, late_materialization="off"))
    assert assert_matches_duckdb(text, tmp_path / "output") == 40


@pytest.mark.parametrize(
    "values",
    [
        pa.array([1, 2], pa.timestamp("ns", "UTC")),
        pa.array([1, 2], pa.time64("ns")),
        pa.array([1, 2], pa.time64("us")),
        pa.array([b"a" * 16, b"b" * 16], pa.uuid()),
        pa.array(["1", "{}"], pa.json_()),
    ],
    ids=lambda values: str(values.type),
)
def test_values_in_the_map_survive_an_exchange(tmp_path, values):
    table = pa.table({"id": [1], "value": pa.MapArray.from_arrays([0, 2], pa.array(["a", "a"]), values)})
    pq.write_table(table, tmp_path / "input.parquet")
    query = f"SELECT id, first(value) AS value FROM '{tmp_path}/input.parquet' GROUP BY id"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(late_materialization="off"))
    assert assert_matches_duckdb(text, tmp_path / "output") == 1
