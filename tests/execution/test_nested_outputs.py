"""Nested columns are written as Parquet that PyArrow reads with the query's values."""

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution.context import TaskContext
from partita.execution.failures import classify_error
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.parametrize("codec", ["snappy", "uncompressed"])
def test_encoded_column_may_be_several_times_its_arrow_size(tmp_path, codec):
    values = np.random.default_rng(1).integers(-128, 128, 2000 * 256, np.int8)
    table = pa.table({"embedding": pa.ListArray.from_arrays(np.arange(2001, dtype=np.int32) * 256, values)})
    pq.write_table(table, tmp_path / "input.parquet")
    run_script(f"COPY (FROM '{tmp_path}/input.parquet') TO '{tmp_path}/output' (FORMAT parquet, COMPRESSION {codec})")
    assert pq.read_table(tmp_path / "output").to_pylist() == table.to_pylist()


def test_pyarrow_error_without_errno_is_no_storage_outage(tmp_path):
    with pytest.raises(OSError, match="out of bounds") as raised:
        pa.FixedSizeBufferWriter(pa.allocate_buffer(1)).write(b"12")
    assert classify_error(raised.value, TaskContext(tmp_path, "0", 1 << 30, tmp_path / "spill")) is None


@pytest.mark.parametrize("codec", ["gzip", "zstd"])
@pytest.mark.parametrize(
    "template",
    [
        "{0}",
        "[{0}, NULL]",
        "array_value({0}, {0})",
        "{{'a': {0}, 'b': i}}",
        "MAP {{i: {0}}}",
        "if(i > 5, {{'a': {0}}}, NULL)",
    ],
)
@pytest.mark.parametrize("array", ["array_value(i, i + 1, NULL)", "array_value(i % 2 = 0, true)"])
def test_null_arrays_are_readable(tmp_path, codec, template, array):
    pq.write_table(pa.table({"i": range(50)}), tmp_path / "input.parquet")
    query = f"SELECT i, {template.format(f'nullif_array(i, {array})')} AS value FROM '{tmp_path}/input.parquet'"
    setup = "CREATE MACRO nullif_array(i, a) AS (SELECT a WHERE i % 7 > 0);"
    text = f"{setup} COPY ({query} ORDER BY i) TO '{tmp_path}/output' (FORMAT parquet, COMPRESSION {codec})"
    run_script(text)
    with duckdb.connect() as connection:
        expected = connection.sql(f"{setup} {query} ORDER BY i").to_arrow_table().to_pylist()
    assert pq.read_table(tmp_path / "output").to_pylist() == expected
    assert_matches_duckdb(text, tmp_path / "output")
