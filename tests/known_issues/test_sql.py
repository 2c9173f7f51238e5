"""Open bugs of the planner and the executor."""

from contextlib import suppress

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import PartitaError, PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="each side computes its join keys before the join")
def test_invalid_key_is_skipped_if_the_other_side_is_empty(tmp_path):
    pq.write_table(pa.table({"id": [1, 2], "code": ["n/a", "7"]}), path := tmp_path / "input.parquet")
    query = f"SELECT a.id FROM '{path}' a JOIN (FROM '{path}' WHERE id * id = 3) b ON a.code::INTEGER = b.id"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(broadcast_limit_bytes=0))
    assert assert_matches_duckdb(text, tmp_path / "output") == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DuckDB decodes levels that PyArrow rejects")
def test_damaged_levels_without_a_checksum_fail_the_job(tmp_path):
    table = pa.table({"tags": [[index % 4, None, 1] if index % 3 and index <= 40 else None for index in range(64)]})
    pq.write_table(table, path := tmp_path / "input.parquet", compression="none", write_statistics=False)
    content, chunk = path.read_bytes(), pq.read_metadata(path).row_group(0).column(0)
    for offset in range(chunk.data_page_offset, chunk.dictionary_page_offset + chunk.total_compressed_size):
        path.write_bytes(content[:offset] + bytes([content[offset] ^ 2]) + content[offset + 1 :])
        with suppress(OSError, pa.ArrowException):
            pq.read_table(path)
            continue
        with suppress(PartitaError, duckdb.Error):
            run_script(f"COPY (FROM '{path}') TO '{tmp_path}/{offset}' (FORMAT parquet)")
            assert pq.read_table(tmp_path / str(offset)).to_pylist() == table.to_pylist()


@pytest.mark.xfail(strict=True, raises=PermanentTaskError, reason="only Parquet can pass DuckDB a repeated map key")
def test_map_of_intervals_may_repeat_a_key(tmp_path):
    path = tmp_path / "input.parquet"
    with duckdb.connect() as connection:
        value = "MAP {'key1': INTERVAL 1 DAY, 'key2': INTERVAL 2 DAY}"
        connection.execute(f"COPY (SELECT 1 AS id, {value} AS value) TO '{path}' (COMPRESSION uncompressed)")
    path.write_bytes(path.read_bytes().replace(b"key2", b"key1"))
    query = f"SELECT id, first(value) AS value FROM '{path}' GROUP BY id"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(late_materialization="off"))
    assert assert_matches_duckdb(text, tmp_path / "output") == 1
