"""shard_count orders ties in ASOF joins, but not in aggregates, windows and limits (journal/bugs/bug-shard-ties.md)."""

import operator
from unittest import mock

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution import nominal_memory
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.model.settings import JobSettings
from partita.optimizer.measurement import measure_plan
from tests.support.inline import run_script


@pytest.mark.parametrize(
    "template",
    [
        "SELECT id, string_agg(line, ' ') AS text FROM {} GROUP BY id",
        "SELECT id, list(line) AS lines FROM {} GROUP BY id",
        "SELECT id, first(line) AS line FROM {} GROUP BY id",
        "SELECT id, line, row_number() OVER (PARTITION BY id) AS line_number FROM {}",
        "SELECT id, line FROM {} QUALIFY row_number() OVER (PARTITION BY id) <= 2",
        "SELECT DISTINCT ON (id) id, line FROM {}",
        "SELECT id, line FROM {} LIMIT 24",
    ],
)
def test_shards_do_not_reorder_joined_lines(tmp_path, template):
    text = " ".join(f"line{index}" for index in range(12))
    duckdb.execute(f"COPY (SELECT range AS id, '{text}' AS text FROM range(200)) TO '{tmp_path}/documents.parquet'")
    duckdb.execute(f"COPY (SELECT 'line' || range AS line FROM range(12)) TO '{tmp_path}/lines.parquet'")
    lines = f"SELECT id, unnest(string_split(text, ' ')) AS line FROM '{tmp_path}/documents.parquet'"
    query = template.format(f"({lines}) JOIN '{tmp_path}/lines.parquet' USING (line)")

    def write_rows(shard_count):
        output_directory = tmp_path / f"output-{shard_count}"
        run_script(f"COPY ({query}) TO '{output_directory}' (FORMAT parquet)", JobSettings(1, shard_count=shard_count))
        return duckdb.sql(f"FROM '{output_directory}/*.parquet' ORDER BY ALL").fetchall()

    expected = write_rows(None)
    assert expected and write_rows(2) == expected


def test_sharded_top_n_aggregate_runs_on_a_group_larger_than_memory(tmp_path, monkeypatch):
    monkeypatch.setattr(nominal_memory, "NOMINAL_TASK_MEMORY_BYTES", 256 << 20)
    rows = "SELECT range AS id, 'en' AS lang, repeat('x', 500) || id AS url FROM range(600000)"
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 10000)")
    query = f"SELECT max_by(url, hash(id), 3) AS urls FROM '{tmp_path}/pages.parquet' GROUP BY lang"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(shard_count=2, late_materialization="off"), memory_limit_bytes=256 << 20)
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == duckdb.sql(query).fetchall()


@pytest.mark.parametrize("bucket_count", [1, 2, 5])
@pytest.mark.parametrize("kind", ["INNER", "LEFT"])
@pytest.mark.parametrize("comparison", [">", ">=", "<", "<="])
def test_asof_ties_follow_file_order(tmp_path, comparison, kind, bucket_count):
    rows = [{"id": index, "host": index % 7 or None, "score": index % 4 or None} for index in range(600)]
    pq.write_table(pa.Table.from_pylist(rows), path := tmp_path / "pages.parquet", row_group_size=50)
    join = f"'{path}' a ASOF {kind} JOIN '{path}' b ON a.host = b.host AND a.score::DOUBLE {comparison} b.score"
    settings = JobSettings(
        bucket_count, task_size_bytes=1, broadcast_limit_bytes=None if bucket_count == 2 else 0, shard_count=3
    )
    script = f"COPY (SELECT a.id, b.id AS match_id FROM {join}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script, settings, seed=bucket_count)

    def find_match_id(left):
        compare_scores = {">": operator.gt, ">=": operator.ge, "<": operator.lt, "<=": operator.le}[comparison]
        candidates = [
            (right["score"], right["id"])
            for right in rows
            if None not in (*left.values(), *right.values())
            if left["host"] == right["host"] and compare_scores(left["score"], right["score"])
        ]
        return (max if ">" in comparison else min)(candidates, default=(None, None))[1]

    matches = [(row["id"], find_match_id(row)) for row in rows]
    expected = [match for match in matches if kind == "LEFT" or match[1] is not None]
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet' ORDER BY id").fetchall() == expected


def test_timeout_of_a_sample_does_not_change_the_shuffle_of_a_table(tmp_path, monkeypatch):
    monkeypatch.setattr(thresholds, "MIN_SAMPLED_INPUT_BYTES", 0)
    monkeypatch.chdir(tmp_path)
    for name in "abc":
        rows = f"SELECT range AS id, range % 100 AS k, 'page' AS url FROM range(1000) ORDER BY hash(id || '{name}')"
        duckdb.execute(f"COPY ({rows}) TO '{name}.parquet'")
    table = """CREATE TABLE t AS SELECT a.id, (SELECT count(*) FROM range(9) r(n) WHERE n = a.k) AS n
        FROM 'a.parquet' a JOIN 'b.parquet' b ON a.id = b.id JOIN 'c.parquet' c ON b.id = c.id
        WHERE a.url LIKE 'p%' AND c.k < 5"""

    def write_shards(name):
        run_script(f"{table}; COPY t TO '{name}' (FORMAT parquet)", JobSettings(shard_count=2))
        return duckdb.sql(f"FROM '{name}/*.parquet'").fetchall()

    expected = write_shards("sampled")
    monkeypatch.setattr(measure_plan, "_measure_probe", mock.Mock(side_effect=PlanningError("timeout")))
    assert len(expected) == 50 and write_shards("timed_out") == expected
