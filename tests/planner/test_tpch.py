from pathlib import Path

import pytest

from benchmarks.tpch_data import build_script, generate_tables, read_queries
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

SCALE_FACTOR = 0.02
QUERIES = read_queries(scale_factor=1)
"""With its parameter for SCALE_FACTOR, Q11 would return no rows."""
FORCED_EXCHANGES = JobSettings(bucket_count=3, task_size_bytes=1 << 20, broadcast_limit_bytes=0)


@pytest.fixture(scope="module")
def data_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("tpch")
    generate_tables(directory, SCALE_FACTOR, file_count=3)
    return directory


@pytest.mark.parametrize("name", QUERIES)
def test_query_matches_duckdb(name: str, data_directory: Path, tmp_path: Path) -> None:
    script = build_script(QUERIES[name])
    variables = {"data": str(data_directory), "output": str(tmp_path / "output")}
    run_script(script, FORCED_EXCHANGES, variables, seed=int(name[1:]))
    assert assert_matches_duckdb(script, tmp_path / "output", variables, is_ordered=True, significant_digits=12) > 0
