"""Windows, sorts, joins and aggregates over a hot key of wide rows give DuckDB's rows within the memory limit."""

from functools import partial
from unittest import mock

import pyarrow.parquet as pq
import pytest

from partita.execution import stage_query
from partita.execution.divided_sql import run_divided_step
from partita.model.errors import TaskMemoryError
from partita.model.settings import JobSettings
from partita.model.task import QueryTask
from tests.execution.test_wide_rows import BY_ID, COUNTS, PAGES_SQL, check_query
from tests.fuzz.scaling import shrink_buffers
from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb
from tests.support.outputs import write_output_with_manifest

IS_CHANGED = f"text[:32] > lag(text) {BY_ID}"
RANK = "row_number() OVER (PARTITION BY url ORDER BY day * row_count, id)"
NEARBY = "OVER (PARTITION BY url ORDER BY id ROWS 2 PRECEDING)"
SPARSE_ID = "nullif(id, 1000)"
NESTED_COLUMNS = """
  repeat(['a', 'a', 'b', '', NULL][id % 17 % 5 + 1], 8000) AS boilerplate,
  reverse(text) AS html,
  CASE WHEN id % 7 > 0 THEN list_transform(range(200), lambda i: if(i = id % 300, NULL, i * id)) END AS tokens,
  CASE WHEN id % 9 > 0 THEN {'body': text, 'age': age, 'flags': [id % 2 = 0, NULL], 'meta': MAP {'id': id}} END AS page
"""


@pytest.fixture(scope="module")
def pages_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("wide") / "pages.parquet"
    run_in_duckdb(f"COPY (SELECT *, {NESTED_COLUMNS} FROM ({PAGES_SQL})) TO '{path}' (ROW_GROUP_SIZE 2048)")
    return path


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id FROM pages QUALIFY {IS_CHANGED}",
        f"SELECT id, html FROM pages QUALIFY {IS_CHANGED}",
        f"SELECT id, lag(text, 1, '0 9') {BY_ID}, lead(text, 2, html IGNORE NULLS) {BY_ID} FROM pages",
        f"SELECT id, lag(text, 1, '') {BY_ID} = '', lag(text, day, url) {BY_ID} FROM pages",
        f"SELECT id, text, sum(is_new::INT) {BY_ID}::INT FROM (SELECT *, {IS_CHANGED} AS is_new FROM pages)",
        f"SELECT id, text, row_count FROM pages JOIN {COUNTS} USING (url) QUALIFY {IS_CHANGED}",
        f"SELECT id, text, row_count FROM (FROM pages QUALIFY {IS_CHANGED}) JOIN {COUNTS} USING (url)",
        f"SELECT id, tokens FROM pages JOIN {COUNTS} USING (url) QUALIFY {RANK} <= 900",
        f"SELECT tokens, lag(tokens) {BY_ID}, lead(page IGNORE NULLS) {BY_ID}, nth_value(page, 3) {BY_ID} FROM pages",
        f"SELECT id, (lag(tokens, 1, [1]) {BY_ID})[1] FROM pages",
        f"SELECT url, count(DISTINCT value) FROM (SELECT url, lag(text) {BY_ID} AS value FROM pages) GROUP BY url",
        f"SELECT id, html FROM (FROM pages QUALIFY {IS_CHANGED}) ORDER BY html, id LIMIT 20",
        f"SELECT id, html, lag(text) {BY_ID}, max(text) {BY_ID} FROM pages",
        "SELECT id, rank() OVER (PARTITION BY url ORDER BY text) FROM pages",
        "SELECT id, text, dense_rank() OVER (PARTITION BY url ORDER BY day, text DESC NULLS FIRST) FROM pages",
        "SELECT id, lag(html) OVER (PARTITION BY url ORDER BY text DESC, html, id) FROM pages",
        "SELECT id, first_value(id ORDER BY id DESC) OVER (PARTITION BY url ORDER BY text, id) FROM pages",
        f"SELECT id, last_value(html ORDER BY text DESC, id) {BY_ID}, rank(ORDER BY text) {BY_ID} FROM pages",
        "SELECT id, list(id ORDER BY text, id) OVER (PARTITION BY url ORDER BY id ROWS 2 PRECEDING) FROM pages",
        "SELECT id, count(*) OVER (PARTITION BY url ORDER BY text), cume_dist() OVER (PARTITION BY url ORDER BY html) "
        "FROM pages",
        "SELECT id, html, rank() OVER (PARTITION BY url ORDER BY text) FROM pages",
        "SELECT id, html FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY text DESC, id) <= 950",
        "SELECT id, html, count(*) OVER (PARTITION BY boilerplate) FROM pages",
        "SELECT id, boilerplate FROM pages QUALIFY row_number() OVER (PARTITION BY boilerplate ORDER BY id) <= 900",
        f"SELECT id, text, min(text) {NEARBY}, max(DISTINCT text) FILTER (day = 1) {NEARBY} FROM pages",
        f"SELECT id, min(encode(text)) {BY_ID}, max(text ORDER BY html) {NEARBY} FROM pages",
        f"SELECT id, count(text) {NEARBY}, count(DISTINCT boilerplate) {NEARBY} FROM pages",
        f"SELECT id, arg_max(text, id) {NEARBY}, arg_min_null(page, id) {NEARBY} FROM pages",
        f"SELECT id, max_by(id, text) {NEARBY}, arg_min(tokens, text) {NEARBY}, any_value(text) {NEARBY} FROM pages",
        f"SELECT id, max(html) {NEARBY}, max(text) {NEARBY}, max(text, 2) {NEARBY} FROM pages",
        f"SELECT id, arg_max_nulls_last(text, {SPARSE_ID}) {NEARBY}, arg_min_nulls_last(page, id) {NEARBY} FROM pages",
        f"SELECT id, arg_max(text, {SPARSE_ID}, 2) {NEARBY}, min_by(encode(text), id, 3) {NEARBY} FROM pages",
        f"SELECT id, arg_min_nulls_last(boilerplate, {SPARSE_ID}, 2) FILTER (day = 1) {NEARBY} FROM pages",
        f"SELECT id, arg_max(text, html, 2) {NEARBY}, arg_min_nulls_last(html, text, 2) {NEARBY} FROM pages",
        f"SELECT id, html, arg_max(tokens, id, 2) {NEARBY}, arg_max_nulls_last(html, text) {NEARBY} FROM pages",
        f"SELECT id, max(html) {NEARBY}, arg_max(text, id, 2) {NEARBY}, max(text, 2) {NEARBY} FROM pages",
        f"SELECT id, string_agg(text) {NEARBY}, string_agg(html, '|' ORDER BY id DESC) {NEARBY} FROM pages",
        f"SELECT id, string_agg(DISTINCT boilerplate, '' ORDER BY boilerplate DESC) {NEARBY} FROM pages",
        f"SELECT id, listagg(text, NULL) {NEARBY}, string_agg(text) FILTER (text > '8') {NEARBY} FROM pages",
        f"SELECT id, list(text) {NEARBY}, list(DISTINCT boilerplate ORDER BY boilerplate) {NEARBY} FROM pages",
        f"SELECT id, list(page) FILTER (day = 1) {NEARBY}, list(tokens) {NEARBY} FROM pages",
        f"SELECT id, median(text) {NEARBY}, quantile_disc(boilerplate, [0.1, 0.9]) {NEARBY} FROM pages",
        f"SELECT id, approx_count_distinct(text) {NEARBY}, approx_count_distinct(html) {BY_ID} FROM pages",
        f"SELECT id, approx_count_distinct(tokens) {BY_ID}, approx_count_distinct(page) {BY_ID} FROM pages",
        f"SELECT id, histogram(boilerplate) {NEARBY}::VARCHAR, histogram(html) FILTER (id % 7 = 0) {NEARBY} FROM pages",
        f"SELECT id, mode(boilerplate ORDER BY id) {BY_ID}, min(boilerplate, 2) {NEARBY} FROM pages",
        f"SELECT id, round(entropy(boilerplate) {NEARBY}, 6), max(upper(text)) {NEARBY} FROM pages",
        f"SELECT id, lag(url, 1, text) {BY_ID}, lead(text, 1, md5(html)) {BY_ID}, max(md5(html)) {BY_ID} FROM pages",
        "SELECT id, rank() OVER (PARTITION BY url ORDER BY tokens DESC NULLS FIRST, page) FROM pages",
    ],
)
def test_divided_sql_matches_duckdb(query, pages_path, tmp_path):
    with shrink_buffers(16), mock.patch.object(stage_query, "run_divided_step", wraps=run_divided_step) as sort:
        check_query(query, pages_path, tmp_path, broadcast_limit_bytes=0)
    assert sort.called


@pytest.mark.parametrize("call", ["lag(page)", "arg_max(page, id)", "any_value(page)"])
def test_nested_negative_zero_keeps_its_stored_sign(call, tmp_path):
    """DuckDB's arg_max and any_value return 0.0 instead, because they store a nested value as a sort key."""
    page = "{'score': '-0.0'::FLOAT, 'text': repeat(md5(range::VARCHAR), 200)}"
    run_in_duckdb(f"COPY (SELECT range AS id, 'hot' AS url, {page} AS page FROM range(3000)) TO '{tmp_path}/0.parquet'")
    script = (
        f"COPY (SELECT {call} {NEARBY} AS page FROM '{tmp_path}/0.parquet') TO '{tmp_path}/output' (FORMAT parquet)"
    )
    with shrink_buffers(16), mock.patch.object(stage_query, "run_divided_step", wraps=run_divided_step) as step:
        run_script(script, JobSettings(task_size_bytes=1))
    assert step.called
    assert {str(page["score"]) for page in pq.read_table(tmp_path / "output")["page"].to_pylist() if page} == {"-0.0"}


@pytest.mark.parametrize(
    "value", ["repeat(md5((id // 2)::VARCHAR), 250)", "list_transform(range(1000), lambda i: i + id // 2)"]
)
def test_comparison_with_previous_value_of_hot_key_spills(value, tmp_path):
    rows = f"SELECT range AS id, 'hot' AS url, {value} AS value FROM range(30000)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"SELECT id FROM '{tmp_path}/pages.parquet' QUALIFY value IS DISTINCT FROM lag(value) {BY_ID}"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    run_script(script, JobSettings(), {"output": str(tmp_path / "output")}, memory_limit_bytes=400 << 20)
    assert sorted(pq.read_table(tmp_path / "output")["id"].to_pylist()) == list(range(0, 30000, 2))


@pytest.mark.parametrize("call", ["rank()", "first_value(id % 10000 * 3 + 1 ORDER BY text DESC)"])
def test_window_orders_a_hot_key_by_wide_text(call, tmp_path):
    rows = "SELECT range AS id, 'hot' AS url, lpad((id % 10000)::VARCHAR, 8000, '0') AS text FROM range(30000)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    query = f"SELECT id, {call} OVER (PARTITION BY url ORDER BY text) AS rank FROM '{tmp_path}/pages.parquet'"
    script = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)"
    run_script(script, JobSettings(), {"output": str(tmp_path / "output")}, memory_limit_bytes=400 << 20)
    ranks = pq.read_table(tmp_path / "output").sort_by("id")["rank"].to_pylist()
    assert ranks == [index % 10000 * 3 + 1 for index in range(30000)]


def test_retry_sorts_references_to_the_values_of_a_bucketed_input(tmp_path):
    rows = "SELECT range AS id, 'hot' AS url, repeat(md5((id // 2)::VARCHAR), 250) AS text FROM range(20000)"
    write_output_with_manifest(rows, tmp_path / "pages", JobSettings(2, bucket_output_by=("url",)), "")
    query = f"SELECT id FROM '{tmp_path}/pages/*.parquet' QUALIFY text IS DISTINCT FROM lag(text) {BY_ID}"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert "without an exchange" in run_command("explain", tmp_path / "job.sql").stdout
    run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=450MB")
    assert sorted(pq.read_table(tmp_path / "output")["id"].to_pylist()) == list(range(0, 20000, 2))


@pytest.fixture(scope="module")
def hot_key_path(tmp_path_factory):
    """240 MB of text under one key. The text sorts like the id, and every row has the same boilerplate."""
    path = tmp_path_factory.mktemp("hot") / "pages.parquet"
    texts = "lpad(id::VARCHAR, 8000, '0') AS text, reverse(text) AS html, repeat('a', 8000) AS boilerplate"
    rows = f"SELECT range * 7 % 30000 AS id, 'hot' AS url, {texts} FROM range(30000)"
    run_in_duckdb(f"COPY ({rows}) TO '{path}' (ROW_GROUP_SIZE 2048, COMPRESSION zstd)")
    return path


@pytest.mark.parametrize(
    ("query", "expected_values"),
    [
        (f"SELECT (max(text) {BY_ID})::INTEGER FROM pages", range(30000)),
        (f"SELECT (arg_max_nulls_last(text, id) {NEARBY})::INTEGER FROM pages", range(30000)),
        (f"SELECT list_max(arg_max(text, id, 2) {NEARBY})::INTEGER FROM pages", range(30000)),
        (f"SELECT count(DISTINCT text) {BY_ID} FROM pages", range(1, 30001)),
        (f"SELECT right(string_agg(text) {NEARBY}, 8000)::INTEGER FROM pages", range(30000)),
        (f"SELECT (list(text) {NEARBY})[-1]::INTEGER FROM pages", range(30000)),
        (f"SELECT (list([text]) {NEARBY})[-1][1]::INTEGER FROM pages", range(30000)),
        (f"SELECT (max(text, 2) {NEARBY})[1]::INTEGER FROM pages", range(30000)),
        (f"SELECT length(lag(url, 1, text) {BY_ID}) FROM pages", [3] * 29999 + [8000]),
        ("SELECT median(text)::INTEGER FROM pages GROUP BY url", [14999]),
        ("SELECT rank() OVER (PARTITION BY url ORDER BY text), html FROM pages", range(1, 30001)),
        ("SELECT rank() OVER (PARTITION BY boilerplate ORDER BY id) FROM pages", range(1, 30001)),
        (
            "SELECT id, text FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY text, id) <= 20000",
            range(20000),
        ),
    ],
)
@pytest.mark.parametrize("late_materialization", ["auto", "off"])
def test_wide_operands_of_a_hot_key_spill(query, expected_values, late_materialization, hot_key_path, tmp_path):
    script = f"COPY (WITH pages AS (FROM '{hot_key_path}') {query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script, JobSettings(late_materialization=late_materialization), memory_limit_bytes=400 << 20)
    assert sorted(pq.read_table(tmp_path / "output")[0].to_pylist()) == list(expected_values)


@pytest.mark.parametrize(
    "grouping", ["count(*) AS row_count FROM '{}' GROUP BY id", "id // 40000 AS row_count FROM '{}'"]
)
def test_large_limit_of_computed_text_spills(grouping, tmp_path):
    run_in_duckdb(f"COPY (SELECT range AS id FROM range(40000)) TO '{tmp_path}/ids.parquet'")
    rows = f"SELECT id, {grouping.format(tmp_path / 'ids.parquet')}"
    query = f"SELECT repeat(lpad(id::VARCHAR, 32, '0'), 1000) FROM ({rows}) ORDER BY row_count, id DESC LIMIT 30000"
    (tmp_path / "job.sql").write_text(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet, COMPRESSION zstd)")
    run_command("run", tmp_path / "job.sql", "--slots=1", "--task-memory=400MiB")
    paths = sorted(tmp_path.glob("output/*.parquet"))
    texts = (
        text for path in paths for batch in pq.ParquetFile(path).iter_batches(256) for text in batch[0].to_pylist()
    )
    assert all(text == f"{index:032}" * 1000 for text, index in zip(texts, range(39999, 9999, -1), strict=True))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT url, page, tokens FROM pages ORDER BY text DESC NULLS FIRST, id LIMIT 2500 OFFSET 100",
        "SELECT url, text FROM pages ORDER BY age, url, [day], id LIMIT 2500",
        f"SELECT id, lag(text) {BY_ID} FROM pages ORDER BY url, id LIMIT 2500",
        "SELECT DISTINCT ON (url) id, html FROM pages ORDER BY age, text NULLS FIRST, id",
        "SELECT id, text, tokens FROM pages ORDER BY age DESC, html, id",
        "SELECT a.id, a.page, b.html FROM pages a FULL JOIN pages b ON nullif(a.id % 5000, 7) = b.id + 10",
        "SELECT a.id, b.text FROM pages a JOIN pages b ON a.id = b.id + 1 AND a.html > b.html",
        "SELECT value, url IN (SELECT url FROM pages) FROM (SELECT url, max(html) AS value FROM pages GROUP BY 1)",
        "SELECT a.text, b.tokens FROM pages a ASOF JOIN pages b ON a.url = b.url AND a.id > b.id",
        "SELECT url, median(text), quantile_disc(html, [0.2, 0.7]), sum(length(html))::INT FROM pages GROUP BY url",
        "SELECT id // 3, string_agg(text ORDER BY id), list(html ORDER BY text, id) FROM pages GROUP BY ALL",
    ],
)
@pytest.mark.parametrize("failure_count", [1, 2])
def test_retry_with_divided_sql_matches_duckdb(query, failure_count, pages_path, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.inline.QueryTask", partial(QueryTask, memory_failure_count=failure_count))
    with mock.patch.object(stage_query, "run_divided_step", wraps=run_divided_step) as sort:
        check_query(query, pages_path, tmp_path)
    assert sort.called


@pytest.mark.parametrize(
    "key",
    ["url::ENUM('hot', 'cold')", "[id // 7]", "{'text': text}", "to_days(id // 7)", "to_json(id // 7 + 10000)"],
)
def test_large_limit_by_a_key_of_any_type_spills(key, hot_key_path, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.inline.QueryTask", partial(QueryTask, memory_failure_count=1))
    query = f"SELECT id, url, text FROM '{hot_key_path}' ORDER BY {key}, text LIMIT 29999"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", JobSettings(), memory_limit_bytes=400 << 20)
    assert pq.read_table(tmp_path / "output", columns=["id"])[0].to_pylist() == list(range(29999))


@pytest.mark.parametrize("modifiers", ["ASC NULLS FIRST", "DESC NULLS LAST"])
@pytest.mark.parametrize(
    "key",
    [
        "(id % 3)::VARCHAR::ENUM('2', '0', '1')",
        "[nullif(day, 1), id % 5][:id % 3]",
        "{'score': score, 'urls': [url]}",
        "array_value(nullif(day, 1), id % 5)",
        "MAP {id % 2: score}",
        "if(id % 2 = 0, day::BIGINT::UNION(a BIGINT, b VARCHAR), url::UNION(a BIGINT, b VARCHAR))",
        "[age]",
        "to_days(id % 40) + to_months(id % 2)",
        "make_time(id % 24, id % 7, 0)",
        "(make_time(id % 24, 0, 0) || '+0' || id % 5)::TIMETZ",
        "to_json(id % 13)",
        "(id % 13)::BIT",
    ],
)
def test_retry_of_a_large_limit_has_the_order_of_duckdb(key, modifiers, pages_path, tmp_path, monkeypatch):
    monkeypatch.setattr("tests.support.inline.QueryTask", partial(QueryTask, memory_failure_count=1))
    query = f"SELECT id, url FROM '{pages_path}' ORDER BY if(id % 11 > 0, {key}, NULL) {modifiers}, id LIMIT 2500"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", JobSettings(late_materialization="off"))
    run_in_duckdb(f"COPY ({query}) TO '{tmp_path}/expected.parquet'")
    assert pq.read_table(tmp_path / "output").to_pylist() == pq.read_table(tmp_path / "expected.parquet").to_pylist()


def test_full_join_of_buckets_with_wide_compressible_rows_with_null_keys(tmp_path):
    row_count, null_key_interval = 1_500_000, 50
    key, text = f"if(i % {null_key_interval} = 0, NULL, i)", "if(k IS NULL, repeat('x', 8000) || i, 'x')"
    for name in ("left", "right"):
        query = f"SELECT {key} AS k, {text} AS text FROM range({row_count}) t(i)"
        write_output_with_manifest(query, tmp_path / name, JobSettings(4, bucket_output_by=("k",)), "COMPRESSION zstd")
    join = "'{data}/left/*.parquet' l FULL JOIN '{data}/right/*.parquet' r USING (k)"
    script = f"COPY (SELECT hash(l.text, r.text) FROM {join}) TO '{{data}}/output' (FORMAT parquet)"
    run_script(script, JobSettings(16, broadcast_limit_bytes=0), {"data": str(tmp_path)}, memory_limit_bytes=400 << 20)
    assert assert_matches_duckdb(script.format(data=tmp_path), tmp_path / "output") == row_count * 51 // 50


def test_wide_rows_probe_a_broadcast_input_that_exceeds_the_memory(hot_key_path, tmp_path):
    run_in_duckdb(
        f"COPY (SELECT lpad(range::VARCHAR, 64, '0') AS key FROM range(0, 2000000, 2)) TO '{tmp_path}/k.parquet'"
    )
    query = (
        f"SELECT id, html FROM '{hot_key_path}' ANTI JOIN '{tmp_path}/k.parquet' ON lpad(id::VARCHAR, 64, '0') = key"
    )
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    settings = JobSettings(broadcast_limit_bytes=1 << 30, task_size_bytes=1 << 30, late_materialization="off")
    run_script(script, settings, memory_limit_bytes=250_000_000)
    assert assert_matches_duckdb(script, tmp_path / "output") == 15000


def test_value_larger_than_the_memory_limit_fails_with_its_size(hot_key_path, tmp_path):
    query = f"SELECT string_agg(text ORDER BY id) FROM '{hot_key_path}' GROUP BY url"
    with pytest.raises(TaskMemoryError, match=r"a single row of 230 MiB, .* exceeds half of the task's 400 MiB"):
        run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)", memory_limit_bytes=400 << 20)
