"""The rows of a full join whose keys are NULL are spread over its tasks."""

import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb


def run_join(query, row_count, tmp_path):
    keys = "if(id % 100 = 0, id, NULL) AS key, nullif(id % 3, 0) AS other_key"
    rows = f"SELECT range AS id, {keys}, repeat(md5(id::VARCHAR), 32) AS text FROM range({row_count})"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/rows.parquet' (ROW_GROUP_SIZE 8192, COMPRESSION zstd)")
    script = (
        f"COPY (WITH t AS NOT MATERIALIZED (FROM '{tmp_path}/rows.parquet') {query}) TO '{{output}}' (FORMAT parquet)"
    )
    settings = JobSettings(bucket_count=4, late_materialization="off")
    run_script(script, settings, {"output": str(tmp_path / "output")}, memory_limit_bytes=300 << 20)
    return script


@pytest.mark.parametrize(
    "join",
    [
        "t AS a FULL JOIN t AS b ON a.key = b.key + 100",
        "t AS a FULL JOIN t AS b ON a.key = b.key AND a.other_key = b.other_key",
        "t AS a FULL JOIN t AS b ON a.key = b.key AND a.other_key IS NOT DISTINCT FROM b.other_key",
        "t AS a FULL JOIN (SELECT key, min(id) AS id FROM t GROUP BY key) AS b ON a.key = b.key AND a.id > 200",
    ],
)
def test_full_join_matches_duckdb(join, tmp_path):
    script = run_join(f"SELECT a.id, b.id AS right_id FROM {join}", 2000, tmp_path)
    assert assert_matches_duckdb(script, tmp_path / "output") > 2000


def test_null_keys_on_both_sides_exceed_the_memory_limit(tmp_path):
    texts = "greatest(a.text, b.text)[:4] AS prefix"
    run_join(
        f"SELECT a.id, b.id AS right_id, {texts} FROM t AS a FULL JOIN t AS b ON a.key = b.key + 100", 120_000, tmp_path
    )
    result = pq.read_table(tmp_path / "output")
    assert len(result) == 240_000 - 1199
    for name in ("id", "right_id"):
        assert sorted(result[name].drop_null().to_pylist()) == list(range(120_000))


def test_full_join_of_bucketed_outputs_with_null_keys(tmp_path):
    def run_query(query, name, *options):
        (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/{name}' (FORMAT parquet, COMPRESSION zstd)")
        run_command("run", tmp_path / "job.sql", "--slots=1", *options)

    rows = "SELECT range AS id, if(id % 10 = 0, id, NULL) AS key, repeat(md5(id::TEXT), 30) AS text FROM range(600000)"
    run_query(rows, "pages", "--bucket-output-by=key", "--buckets=4")
    pages = f"'{tmp_path}/pages/*.parquet'"
    run_query(
        f"SELECT a.text, b.text AS other FROM {pages} a FULL JOIN {pages} b USING (key)",
        "output",
        "--task-memory=300MB",
    )
    assert len(pq.read_table(tmp_path / "output", columns=[])) == 1_140_000
