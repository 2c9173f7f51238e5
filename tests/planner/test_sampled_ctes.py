import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.ir import sampling
from tests.support.inline import run_script


@pytest.mark.parametrize("value", ["uuid()", "random()"])
def test_sample_of_a_cte_keeps_the_random_values_of_its_rows(tmp_path, monkeypatch, value):
    monkeypatch.setattr(sampling, "_MIN_SAMPLED_FILE_COUNT", 2)
    for index in range(40):
        pq.write_table(pa.table({"id": range(index * 10, index * 10 + 10)}), tmp_path / f"{index}.parquet")
    query = f"""WITH t AS (SELECT id, {value} AS value FROM '{tmp_path}/*.parquet')
        SELECT t.value = s.value AS is_equal FROM t JOIN (FROM t USING SAMPLE 50%) s USING (id)"""
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert set(pq.read_table(tmp_path / "output")["is_equal"].to_pylist()) == {True}
