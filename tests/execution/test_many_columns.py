"""Each exchange block has a cost per column, so rows of many columns need larger blocks."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from partita.execution.exchange import file_reader
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

COLUMN_COUNT, ROW_COUNT = 300, 2000


def test_sort_of_many_columns_has_large_blocks(tmp_path, monkeypatch):
    scores = np.random.default_rng(0).random((COLUMN_COUNT, ROW_COUNT), np.float32)
    names = ["id", "text", *(f"score_{index}" for index in range(COLUMN_COUNT))]
    rows = pa.table([range(ROW_COUNT), [f"text of row {index}" for index in range(ROW_COUNT)], *scores], names)
    pq.write_table(rows, tmp_path / "input.parquet")
    block_row_counts, decode_block = [], file_reader.decode_block

    def record_block(*arguments):
        block_row_counts.append(len(block := decode_block(*arguments)))
        return block

    monkeypatch.setattr(file_reader, "decode_block", record_block)
    ranked_rows = f"FROM '{tmp_path}/input.parquet' QUALIFY row_number() OVER (PARTITION BY id ORDER BY score_0) = 1"
    script = f"COPY ({ranked_rows} ORDER BY score_7, id) TO '{{output}}' (FORMAT parquet)"
    variables = {"output": str(tmp_path / "output")}
    run_script(script, JobSettings(late_materialization="off"), variables)
    assert assert_matches_duckdb(script, tmp_path / "output", variables, is_ordered=True) == ROW_COUNT
    assert np.median(block_row_counts) >= 200
