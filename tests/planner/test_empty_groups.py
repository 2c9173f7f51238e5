"""The row that stands for an empty grouping set evaluates no argument that could fail."""

import duckdb
import pytest

from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb


@pytest.mark.parametrize("call", ["bit_xor((-1)::UTINYINT)", "arg_max(id, 'a'::INT)", "quantile_disc('a'::INT, 0.5)"])
@pytest.mark.parametrize("condition", ["false", "id * id = 3"])
def test_invalid_constant_fails_only_if_a_row_reaches_its_aggregate(tmp_path, call, condition):
    duckdb.execute(f"COPY (FROM range(9) t(id)) TO '{(path := tmp_path / 'input.parquet')}'")
    query = f"SELECT {call} AS value, sum(1 + 1) AS total, id FROM '{path}' WHERE {condition} GROUP BY CUBE (id)"
    text, settings = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", JobSettings(bucket_count=3)
    with pytest.raises(PermanentTaskError, match="Conversion Error"):
        run_script(text.replace(f"WHERE {condition}", ""), settings)
    run_script(text, settings)
    assert assert_matches_duckdb(text, tmp_path / "output") == 1
