from pathlib import Path

import duckdb
import pytest

from partita.model.settings import JobSettings
from partita.model.task import QueryTask
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

HOT_ROW_COUNT = 900


@pytest.mark.parametrize("hot_key", ["'hot'", "''", "NULL"])
@pytest.mark.parametrize(
    ("query", "is_reduced"),
    [
        ("FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY score DESC, id) <= 3", True),
        ("SELECT *, row_number() OVER (PARTITION BY k ORDER BY id) AS n FROM t QUALIFY n = 2", True),
        ("SELECT DISTINCT ON (k) * FROM t ORDER BY k, id", True),
        ("FROM t QUALIFY rank() OVER (PARTITION BY k ORDER BY score NULLS FIRST) = 1", True),
        ("FROM t QUALIFY dense_rank() OVER (PARTITION BY k ORDER BY score) < 3", True),
        ("FROM (VALUES ('1'), ('hot'), (''), ('x'), (NULL)) v(k) ANTI JOIN t USING (k)", True),
        ("FROM (VALUES ('1'), ('hot'), ('')) v(k) SEMI JOIN t ON v.k = t.k AND t.id > 900 * strlen(v.k) / 3", False),
        ("SELECT *, count(*) OVER (PARTITION BY k) FROM t QUALIFY rank() OVER (PARTITION BY k ORDER BY id) = 1", False),
        ("FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) > 2", False),
    ],
)
def test_hot_key_is_reduced_only_where_its_rows_cannot_matter(
    tmp_path: Path, query: str, is_reduced: bool, hot_key: str
) -> None:
    duckdb.sql(f"""
        SELECT i AS id, CASE WHEN i % 10 = 1 THEN i::VARCHAR ELSE {hot_key} END AS k, nullif(i % 101, 7) AS score
        FROM range(1000) AS t(i)""").write_parquet(str(tmp_path / "t.parquet"))
    text = f"CREATE VIEW t AS FROM '{tmp_path}/t.parquet'; COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    settings = JobSettings(bucket_count=3, broadcast_limit_bytes=0, late_materialization="off")
    job = run_script(text, settings, {"output": str(tmp_path / "output")})
    assert_matches_duckdb(text, tmp_path / "output")
    scan_results = [result for task, result in job.results if isinstance(task, QueryTask) and task.file_splits]
    assert (scan_results[-1].output_row_count < 1000 - HOT_ROW_COUNT + 50) == is_reduced
