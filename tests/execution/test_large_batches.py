"""Results that exceed a limit of PyArrow, or that are far wider than their input."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from tests.support.command import run_command
from tests.support.inline import run_script


def run_copy(query, options, tmp_path, memory_limit_bytes):
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet, {options})"
    run_script(script, JobSettings(), {"output": str(tmp_path / "output")}, memory_limit_bytes=memory_limit_bytes)
    (path,) = tmp_path.glob("output/*.parquet")
    return pq.ParquetFile(path)


def test_result_batch_with_more_than_2_gib_of_text(tmp_path):
    pq.write_table(pa.table({"id": np.arange(2200)}), tmp_path / "ids.parquet")
    query = f"SELECT id, repeat(lpad(id::VARCHAR, 1000, '-'), 1000) AS text FROM '{tmp_path}/ids.parquet'"
    file, ids = run_copy(query, "COMPRESSION zstd", tmp_path, 8 << 30), []
    for batch in file.iter_batches(16):
        assert batch["text"].to_pylist() == [str(index).rjust(1000, "-") * 1000 for index in batch["id"].to_pylist()]
        ids += batch["id"].to_pylist()
    assert ids == list(range(2200))


@pytest.mark.parametrize("order", ["", "ORDER BY id DESC"])
def test_wide_text_computed_after_an_exchange(tmp_path, order):
    pq.write_table(pa.table({"id": np.arange(40_000)}), tmp_path / "ids.parquet")
    rows = f"FROM '{tmp_path}/ids.parquet' {order} LIMIT 30000"
    query = f"SELECT id, repeat(lpad(id::VARCHAR, 35, '-'), 1000) AS text FROM ({rows})"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet, COMPRESSION zstd)")
    run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=1GB")
    (path,), ids = tmp_path.glob("output/*.parquet"), []
    for batch in pq.ParquetFile(path).iter_batches(256):
        assert batch["text"].to_pylist() == [str(index).rjust(35, "-") * 1000 for index in batch["id"].to_pylist()]
        ids += batch["id"].to_pylist()
    assert ids == list(range(39_999, 9_999, -1)) if order else sorted(ids) == list(range(30_000))


def test_row_group_size_above_the_limit_of_pyarrow(tmp_path):
    row_count = (64 << 20) + 1
    pq.write_table(pa.table({"flag": np.ones(row_count, bool)}), tmp_path / "flags.parquet")
    script = f"COPY (FROM '{tmp_path}/flags.parquet') TO '{{output}}' (FORMAT parquet, ROW_GROUP_SIZE 100000000)"
    settings = JobSettings(task_size_bytes=1 << 30)
    run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=4 << 30)
    assert pq.read_table(tmp_path / "output")["flag"].to_numpy().sum() == row_count
