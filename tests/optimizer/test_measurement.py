"""Estimates that come from a sample, and the rewrites that avoid repeated work."""

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.settings import JobSettings
from partita.optimizer.measurement import measure_plan
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

NEWEST = "QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1"
WORD_COUNT = "len(string_split(text, ' '))"


@pytest.fixture(autouse=True)
def sample_small_inputs(monkeypatch):
    monkeypatch.setattr("partita.model.thresholds.MIN_SAMPLED_INPUT_BYTES", 0)


@pytest.fixture(scope="module")
def view_sql(tmp_path_factory):
    """The files are sorted by id, and one of them holds nine tenths of the rows."""
    directory = tmp_path_factory.mktemp("pages")
    pages = duckdb.sql("""
        SELECT id, 'page/' || id AS url, if(id % 3 = 0, id::VARCHAR, '?') AS code,
            repeat(md5(id::VARCHAR) || ' ', if(id % 10 = 0, 300, 20)) AS text
        FROM range(6000) AS t(id)""").to_arrow_table()
    for index, (start, count) in enumerate([(0, 200), (200, 200), (400, 5400), (5800, 200)]):
        pq.write_table(pages.slice(start, count), directory / f"{index}.parquet", 200, use_dictionary=False)
    return f"CREATE VIEW pages AS FROM '{directory}/*.parquet';"


def plan_query(view_sql, query):
    script = parse_script(f"{view_sql} COPY ({query}) TO '/unused' (FORMAT parquet)", {})
    return plan_job(script, JobSettings(), has_state_directory=True).plan


def run_query(view_sql, query, directory):
    text, variables = f"{view_sql} COPY ({query}) TO '{{output}}' (FORMAT parquet)", {"output": str(directory / "rows")}
    job = run_script(text, JobSettings(), variables, seed=1)
    assert assert_matches_duckdb(text, directory / "rows", variables) > 0
    return job.plan


@pytest.mark.parametrize(
    "condition",
    [
        "id >= 3000",
        "id BETWEEN 1000 AND 2500",
        "id % 3 = 0 AND code <> '?' AND code::INTEGER >= 0",
        f"text LIKE '%a%' AND text LIKE '% %' AND length(text) > 9 AND {WORD_COUNT} > 5 AND NOT contains(text, 'z')",
        "length(text) > 1000",
        "id % 10 = 0",
        "id % 10 = 1",
    ],
)
def test_estimated_bytes_are_close_to_the_filtered_bytes(view_sql, condition):
    plan = plan_query(view_sql, f"SELECT url, list(text) FROM pages WHERE {condition} GROUP BY url")
    sql = f"{view_sql} SELECT sum(strlen(text)) FROM pages WHERE {condition}"
    ((expected,),) = duckdb.connect().execute(sql).fetchall()
    assert plan.exchanges[0].estimated_bytes == pytest.approx(expected, rel=0.3)


@pytest.mark.parametrize(
    ("key", "key_count"), [("url", 6000), ("md5((id // 2)::VARCHAR)", 3000), ("md5((hash(id) % 700)::VARCHAR)", 700)]
)
def test_number_of_groups_is_extrapolated_from_the_sample(view_sql, key, key_count, monkeypatch):
    monkeypatch.setattr("partita.sources.samples._ROWS_PER_RANGE", (100, 100))
    (exchange,) = plan_query(view_sql, f"SELECT {key}, count(*) FROM pages GROUP BY ALL").exchanges
    assert 0.9 <= exchange.estimated_bytes / exchange.estimated_row_bytes / key_count <= 2


def test_filter_on_a_rank_precedes_the_fetch(view_sql):
    ranks = "row_number() OVER (PARTITION BY url ORDER BY id) AS rank, count(*) OVER (PARTITION BY url) AS copy_count"
    plan = plan_query(view_sql, f"SELECT lower(text), copy_count FROM (SELECT *, {ranks} FROM pages) WHERE rank = 1")
    assert [stage.description.endswith("filter") for stage in plan.stages] == [False, True, False]


def test_width_of_a_computed_value_is_measured(view_sql):
    plan = plan_query(view_sql, "SELECT DISTINCT regexp_replace(text, ' .*', '') FROM pages")
    assert [exchange.estimated_bytes for exchange in plan.exchanges] == [pytest.approx(6000 * 36, rel=0.1)]


@pytest.mark.parametrize(
    "value",
    ["code::INTEGER", "if(code = '?', error('odd id'), 1)", "strlen(repeat('a', if(code = '?', 4000000000, 1)))"],
)
def test_row_that_a_join_removes_raises_no_error(view_sql, value):
    rows = "FROM pages SEMI JOIN range(0, 6000, 3) ON id = range"
    assert plan_query(view_sql, f"FROM ({rows} {NEWEST}) WHERE {value} >= 0").stages


@pytest.mark.parametrize(
    ("name", "condition"),
    [
        ("sleep_ms", "sleep_ms(id % 2) IS NULL"),
        ("jaro", "jaro_similarity(text, url) < 0.9"),
        ("jaro", "jaro_winkler_similarity(text, url) < 0.9"),
    ],
)
def test_sample_evaluates_no_side_effect_or_quadratic_call(view_sql, monkeypatch, name, condition):
    statements = []
    format_rows = measure_plan._format_rows
    monkeypatch.setattr(
        measure_plan, "_format_rows", lambda *args: statements.append(format_rows(*args)) or statements[-1]
    )
    plan_query(view_sql, f"FROM pages WHERE id > 5 AND {condition} {NEWEST}")
    assert statements and not any(name in sql for sql in statements)


def test_timeout_interrupts_the_sample_and_leaves_the_database_usable(view_sql, monkeypatch):
    monkeypatch.setattr("partita.duckdb_adapter.samples._TIMEOUT_SECONDS", 0.2)

    def run_endless_query(probe, table, measurements, context):
        context.engine.run_statement("SELECT sum(hash(range)) FROM range(1000000000000000)")

    monkeypatch.setattr(measure_plan, "_measure_probe", run_endless_query)
    for _ in range(2):
        assert plan_query(view_sql, f"FROM pages WHERE id > 5 {NEWEST}").stages


def test_cpu_cost_decides_whether_a_key_is_carried_but_changes_no_fingerprint(view_sql, monkeypatch, tmp_path):
    query = "SELECT upper(url) AS key, * FROM pages QUALIFY row_number() OVER (PARTITION BY key ORDER BY id) = 1"
    plans = []
    for ns_per_byte in (float("inf"), float("-inf")):
        monkeypatch.setattr(measure_plan, "_LOCAL_EXCHANGE_NS_PER_BYTE", ns_per_byte)
        plans.append(plan_query(view_sql, query))
    assert [len(plan.exchanges[-1].columns) for plan in plans] == [1, 2]
    assert plans[0].stages[0].retention.fingerprint == plans[1].stages[0].retention.fingerprint
    run_query(view_sql, query, tmp_path)


def test_text_is_split_once_for_filters_and_output(view_sql, tmp_path):
    condition = f"{WORD_COUNT} > 5 AND length(text) / {WORD_COUNT} < 40 AND id > 9"
    plan = run_query(view_sql, f"SELECT *, {WORD_COUNT} AS word_count FROM pages WHERE {condition} {NEWEST}", tmp_path)
    assert sum(stage.sql.count('"string_split"(') for stage in plan.stages) == 1


@pytest.mark.parametrize("test", ["{}::INTEGER IN (1, 3)", "{}::INTEGER > id % 5", "if({} = '', error('empty'), true)"])
@pytest.mark.parametrize("rows", ["pages", f"(FROM pages {NEWEST})"])
def test_predicate_on_a_repeated_call_runs_after_its_guard(view_sql, rows, test, tmp_path):
    digit = "regexp_extract(text, '^[0-9]')"
    run_query(view_sql, f"SELECT id FROM {rows} WHERE {digit} <> '' AND {test.format(digit)}", tmp_path)


def test_call_is_not_shared_across_an_outer_join(view_sql, tmp_path):
    value = "length(concat(text, 'a'))"
    rows = f"FROM pages WHERE {value} > 1000 AND {value} <> 5"
    run_query(view_sql, f"SELECT range, {value} FROM range(50) LEFT JOIN ({rows}) ON id = range", tmp_path)


@pytest.mark.parametrize("condition", ["x BETWEEN low AND high", "x > low AND x < high", "high > x AND low <= x - 20"])
@pytest.mark.parametrize(
    "query",
    [
        "FROM points ANTI JOIN ranges ON {}",
        "FROM points SEMI JOIN ranges ON {}",
        "SELECT x, EXISTS (FROM ranges WHERE {}) AS is_inside FROM points",
        "FROM points ANTI JOIN (FROM ranges WHERE low < -9) ON {}",
    ],
)
def test_range_search_handles_nested_empty_and_null_ranges(view_sql, query, condition, tmp_path):
    tables = """WITH points AS (SELECT nullif(id, 77) AS x FROM pages), ranges AS (
        SELECT nullif(id * id % 5900, 49) AS low, if(id % 9 > 0, low + id * 37 % 150 - 20, NULL) AS high
        FROM pages WHERE id < 120)"""
    plan = run_query(view_sql, f"{tables} {query.format(condition)}", tmp_path)
    assert any("max_ends" in stage.sql for stage in plan.stages)
