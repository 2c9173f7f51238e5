"""Queries that DuckDB runs, and whose plans once failed or changed a value."""

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

LATE = JobSettings(bucket_count=3, task_size_bytes=1, broadcast_limit_bytes=0, late_materialization="on")


@pytest.fixture
def build_script(tmp_path):
    columns = """range AS id, range % 5 > 0 AS is_parsed, if(is_parsed, (range % 9)::VARCHAR, 'n/a') AS host,
        if(is_parsed, json_object('title', range, 'text', repeat(md5(range::VARCHAR), 90))::VARCHAR, '') AS body"""
    with duckdb.connect() as connection:
        connection.execute(f"COPY (SELECT {columns} FROM range(200)) TO '{tmp_path}/pages.parquet'")
    setup = f"CREATE VIEW pages AS FROM '{tmp_path}/pages.parquet';"
    return lambda query: f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"


@pytest.mark.parametrize("settings", [JobSettings(), LATE], ids=["default", "late"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, title FROM (SELECT id, json_valid(body) AS ok, ('[' || body)[2:] || if(is_parsed, '', '<')"
        " ->> 'title' AS title FROM pages) WHERE ok",
        "SELECT id, share FROM (SELECT id, len(body) AS n, 9999 // len(body) AS share FROM pages) WHERE n > 0",
        "SELECT x FROM (SELECT *, len(body) AS n FROM (SELECT *, 9999 // len(body) AS x FROM pages)) WHERE n > 0",
        "SELECT DISTINCT ON (host) host, share, body FROM"
        " (SELECT *, len(body) AS n, 9999 // len(body) AS share FROM pages) WHERE n > 0 ORDER BY host, share, id",
        *(
            f"SELECT h.id, p.id AS page_id FROM pages h LEFT JOIN pages p ON p.host::INTEGER = h.id WHERE {guard}"
            for guard in ("p.is_parsed IS TRUE", "coalesce(p.is_parsed, false)", "p.host GLOB '[0-9]*'")
        ),
        "SELECT h.id FROM pages h LEFT JOIN pages p ON p.id = h.id + 100 WHERE coalesce(p.is_parsed, true)",
    ],
)
def test_guard_protects_an_expression(tmp_path, build_script, query, settings):
    run_script(script := build_script(query), settings)
    assert assert_matches_duckdb(script, tmp_path / "output")


def test_short_csv_file_may_repeat_wide_rows(tmp_path, build_script):
    (tmp_path / "variants.csv").write_text("variant\nraw\nlower\nmasked\n")
    run_script(script := build_script(f"FROM pages CROSS JOIN read_csv('{tmp_path}/variants.csv', header = true)"))
    assert assert_matches_duckdb(script, tmp_path / "output") == 600


@pytest.mark.parametrize("text", ["if(is_parsed, '{title: a}', NULL)", "if(is_parsed, '{title: a}', 'invalid')"])
def test_union_field_of_a_null_struct_is_null(tmp_path, build_script, text):
    struct = f"TRY_CAST({text} AS STRUCT(title UNION(text VARCHAR)))"
    run_script(build_script(f"SELECT ({struct}).title IS NULL AS is_null FROM pages ORDER BY id"), LATE)
    assert pq.read_table(tmp_path / "output")["is_null"].to_pylist() == [index % 5 == 0 for index in range(200)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, id > 5 FROM pages WHERE id % 2 = 0 ORDER BY id",
        "SELECT id, row_number() OVER (ORDER BY id) FROM pages WHERE id % 2 = 0",
    ],
)
def test_forced_fetch_does_not_exchange_range_boundaries_with_each_row(build_script, query):
    plan = plan_job(parse_script(build_script(query)), LATE).plan
    for exchange in plan.exchanges:
        names = [column.name for column in exchange.columns]
        assert len(names) == 1 or not any(name.startswith("boundaries") for name in names)


def test_grouped_cte_with_a_fetched_key_may_be_read_under_not_in(tmp_path):
    columns = "id, 'https://example.org/' || hash(id) % 3000 AS url, repeat(md5((id % 2500)::VARCHAR), 60) AS text"
    duckdb.execute(f"COPY (SELECT {columns} FROM range(4000) t(id)) TO '{tmp_path}/pages.parquet'")
    newest = f"SELECT url, count(*) AS n, arg_max(text, id) AS text FROM '{tmp_path}/pages.parquet' GROUP BY url"
    query = f"WITH newest AS ({newest}) FROM newest WHERE md5(text) NOT IN (SELECT md5(text) FROM newest WHERE n = 1)"
    run_script(script := f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert assert_matches_duckdb(script, tmp_path / "output")
