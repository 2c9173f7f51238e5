"""Properties of plans that a comparison with DuckDB's rows cannot show."""

import statistics
import subprocess
import sys
import uuid
from pathlib import Path

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model import thresholds
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.plan import ExchangeInput, Plan
from partita.model.settings import JobSettings
from partita.planner.explain import format_plan
from partita.planner.planner import plan_job
from tests.planner.tables import build_script, scale_sources
from tests.support.inline import InlineJob, run_script
from tests.support.oracle import assert_matches_duckdb

SHUFFLED = JobSettings(bucket_count=4, task_size_bytes=4000, broadcast_limit_bytes=0, late_materialization="off")
EXAMPLES = Path(__file__).parents[2] / "examples"


@pytest.fixture(scope="module")
def crawl_directory(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("crawl")
    options = ["--files=2", "--rows-per-file=1000", "--processes=1"]
    subprocess.run([sys.executable, EXAMPLES / "generate_crawl.py", directory, *options], check=True)
    return directory


def plan_query(sql: str, table_directory: Path, settings: JobSettings = SHUFFLED) -> Plan:
    variables = {"data": str(table_directory), "output": "/unused"}
    return plan_job(parse_script(build_script(sql), variables), settings).plan


def run_query(sql: str, table_directory: Path, output_directory: Path) -> list[tuple]:
    run_script(build_script(sql), SHUFFLED, {"data": str(table_directory), "output": str(output_directory)})
    return duckdb.read_parquet(f"{output_directory}/*.parquet").fetchall()


def test_planning_twice_gives_the_same_plan(table_directory: Path) -> None:
    sql = (
        "SELECT count(DISTINCT code), count(DISTINCT score) FROM pages JOIN hosts USING (host_id) GROUP BY CUBE (name)"
    )
    plan = plan_query(sql, table_directory)
    assert plan == plan_query(sql, table_directory)
    assert not plan.pins_clock


def test_settings_and_macros_do_not_reach_the_next_job(table_directory: Path) -> None:
    plan_query("CREATE MACRO twice(x) AS 2 * x;\nSELECT twice(id) FROM pages", table_directory)
    with pytest.raises(PlanningError, match="twice does not exist"):
        plan_query("SELECT twice(id) FROM pages", table_directory)
    sql = "SELECT id FROM pages ORDER BY id LIMIT 1"
    assert "DESC" in plan_query(f"SET default_order = 'DESC';\n{sql}", table_directory).stages[0].sql
    assert "DESC" not in plan_query(sql, table_directory).stages[0].sql


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT current_date",
        "FROM pages WHERE fetched_at > now() - INTERVAL 1 DAY",
        "SET VARIABLE cutoff = current_timestamp;\nSELECT getvariable('cutoff')",
        "FROM pages USING SAMPLE 10%",
    ],
)
def test_a_plan_that_would_differ_next_time_says_so(sql: str, table_directory: Path) -> None:
    assert plan_query(sql, table_directory).pins_clock


def test_the_clock_has_one_value_in_all_expressions_and_tasks(table_directory: Path, tmp_path: Path) -> None:
    sql = "SELECT epoch_us(now()), epoch_us(greatest(now(), fetched_at)), epoch_us(current_timestamp) FROM pages"
    assert len({value for row in run_query(sql, table_directory, tmp_path / "output") for value in row}) == 1


def test_random_values_are_uniform_independent_and_repeatable(table_directory: Path, tmp_path: Path) -> None:
    variables = {"data": str(table_directory), "output": str(tmp_path / "output")}
    planned_job = plan_job(
        parse_script(build_script("SELECT random(), random(), uuid() FROM pages"), variables), SHUFFLED
    )
    results = []
    for settings in (SHUFFLED, JobSettings()):
        InlineJob(planned_job, settings).run()
        results.append(duckdb.read_parquet(f"{tmp_path}/output/*.parquet").fetchall())
        (tmp_path / "output").rename(tmp_path / f"output{len(results)}")
    assert results[0] == results[1]
    first, second, identifiers = zip(*results[0], strict=True)
    # Each bound is more than 6 standard deviations away, for any seed.
    assert all(0 <= value < 1 for value in first) and 0.38 < statistics.mean(first) < 0.62
    assert abs(statistics.correlation(first, second)) < 0.4
    assert len(set(identifiers)) == len(first)
    assert {(value.version, value.variant) for value in identifiers} == {(4, uuid.RFC_4122)}


@pytest.mark.parametrize(
    "source",
    [
        "range(50)",
        "pages JOIN hosts USING (host_id)",
        "(SELECT DISTINCT host_id FROM pages) FULL JOIN (SELECT DISTINCT host_id FROM hosts) USING (host_id)",
        "(FROM hosts UNION ALL FROM hosts)",
        "(SELECT unnest([1, 1]), unnest(tags) FROM pages)",
        "(SELECT language FROM pages GROUP BY ROLLUP (language))",
        "(WITH t AS (SELECT DISTINCT name FROM hosts) FROM t, t AS u)",
    ],
)
def test_every_row_gets_its_own_random_value(source: str, table_directory: Path, tmp_path: Path) -> None:
    rows = run_query(f"SELECT random() FROM {source}", table_directory, tmp_path / "output")
    assert len(set(rows)) == len(rows) > 1


def test_samples_have_the_requested_size(table_directory: Path, tmp_path: Path) -> None:
    assert len(set(run_query("SELECT id FROM pages USING SAMPLE 17", table_directory, tmp_path / "count"))) == 17
    assert 70 < len(run_query("SELECT id FROM pages USING SAMPLE 50%", table_directory, tmp_path / "share")) < 170


def test_random_order_is_a_permutation(table_directory: Path, tmp_path: Path) -> None:
    rows = run_query("SELECT id FROM pages ORDER BY random()", table_directory, tmp_path / "output")
    assert rows != sorted(rows) == [(index,) for index in range(240)]


def test_row_numbers_follow_csv_files(tmp_path: Path) -> None:
    for index in range(3):
        (tmp_path / f"{index}.csv").write_text("name\n" + "".join(f"n{(index + 7 * row) % 10}\n" for row in range(20)))
    script = f"COPY (SELECT name, row_number() OVER () FROM '{tmp_path}/*.csv') TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(script, JobSettings(task_size_bytes=1))
    assert assert_matches_duckdb(script, tmp_path / "output") == 60


def test_a_scalar_subquery_with_several_rows_fails_as_in_duckdb(table_directory: Path, tmp_path: Path) -> None:
    with pytest.raises(PermanentTaskError, match="More than one row"):
        sql = "SELECT (SELECT name FROM hosts AS h WHERE h.host_id = p.host_id) FROM pages AS p"
        run_query(sql, table_directory, tmp_path / "output")


@pytest.mark.parametrize(
    ("join", "expected"),
    [("JOIN", [True, True]), ("LEFT JOIN", [True, False]), ("ANTI JOIN", [True, False]), ("FULL JOIN", [False, False])],
)
def test_only_a_side_whose_rows_are_independent_is_divisible(
    join: str, expected: list[bool], table_directory: Path
) -> None:
    inputs = plan_query(f"SELECT pages.id FROM pages {join} hosts USING (host_id)", table_directory).stages[-1].inputs
    assert [item.is_divisible for item in inputs if isinstance(item, ExchangeInput)] == expected


def test_a_join_below_a_final_aggregate_is_not_divisible(table_directory: Path) -> None:
    plan = plan_query("SELECT h.id, count(*) FROM pages JOIN hosts AS h ON pages.id = h.id GROUP BY 1", table_directory)
    assert [item.is_divisible for item in plan.stages[-1].inputs if isinstance(item, ExchangeInput)] == [False, False]


def test_a_source_column_with_an_internal_name_is_refused(tmp_path: Path) -> None:
    duckdb.sql("SELECT 1 AS __partita_position").write_parquet(str(tmp_path / "input.parquet"))
    with pytest.raises(PlanningError, match="named like one of Partita's own"):
        run_script(f"COPY (FROM '{tmp_path}/input.parquet') TO '{tmp_path}/output' (FORMAT parquet)")


def test_explain_shows_stages_exchanges_and_notes(table_directory: Path) -> None:
    text = format_plan(plan_query("SET threads = 2;\nSELECT language, count(*) FROM pages GROUP BY 1", table_directory))
    for expected in ("Stage 0: scan pages/*.parquet, partial aggregate", "into 4 buckets", "SET threads is ignored"):
        assert expected in text


@pytest.mark.parametrize(
    ("expression", "join", "is_text_exchanged"),
    [
        ("length(a.text)", "JOIN", False),
        ("length(a.text)", "LEFT JOIN", False),
        ("coalesce(length(a.text), -1)", "RIGHT JOIN", True),
        ("a.text[:3]::INTEGER", "JOIN", True),
    ],
)
def test_a_length_is_exchanged_instead_of_the_text(
    expression: str, join: str, is_text_exchanged: bool, tmp_path: Path
) -> None:
    rows = "SELECT range AS id, repeat(if(range % 2 = 0, range::VARCHAR, 'x' || range), 300) AS text FROM range(200)"
    duckdb.sql(rows).write_parquet(f"{tmp_path}/a.parquet")
    query = f"SELECT {expression} FROM '{tmp_path}/a.parquet' AS a {join} range(0, 400, 2) AS b(id) USING (id)"
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    exchanges = run_script(script, SHUFFLED).plan.exchanges
    assert any(c.type == "VARCHAR" for exchange in exchanges for c in exchange.columns) == is_text_exchanged
    assert_matches_duckdb(script, tmp_path / "output")


@pytest.mark.parametrize("scale", [10**3, 10**6, 10**9])
@pytest.mark.parametrize(("late_materialization", "stage_count"), [("auto", 4), ("off", 3)])
def test_the_crawl_job_has_no_extra_stage_at_any_size(
    scale: int, late_materialization: str, stage_count: int, crawl_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scale_sources(monkeypatch, lambda source: source.estimated_row_count * scale)
    script = parse_script((EXAMPLES / "clean.sql").read_text(), {"data": str(crawl_directory), "output": "/unused"})
    assert len(plan_job(script, JobSettings(late_materialization=late_materialization)).plan.stages) == stage_count


@pytest.mark.parametrize("join", ["JOIN", "SEMI JOIN"])
@pytest.mark.parametrize("settings", [JobSettings(), SHUFFLED])
def test_a_filter_that_can_fail_sees_only_joined_rows(
    join: str, settings: JobSettings, table_directory: Path, tmp_path: Path
) -> None:
    """Whether plain DuckDB raises an error here depends on its dynamic join filters."""
    sql = f"SELECT id FROM pages {join} (SELECT id FROM hosts WHERE id % 3 > 0) USING (id) WHERE code::INTEGER > 25"
    run_script(build_script(sql), settings, {"data": str(table_directory), "output": str(tmp_path / "output")})
    assert sorted(duckdb.read_parquet(f"{tmp_path}/output/*.parquet").fetchall()) == [(26,), (28,), (29,)]


@pytest.mark.parametrize(("host_count", "is_broadcast"), [(10**6, True), (5 * 10**8, False)])
def test_guessed_filters_do_not_make_a_large_input_a_broadcast(
    host_count: int, is_broadcast: bool, table_directory: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scale_sources(monkeypatch, lambda source: host_count if "hosts" in source.description else 10**12)
    sql = "SELECT code FROM pages SEMI JOIN (FROM hosts WHERE name = 'a' AND rank = 1) USING (id)"
    script = parse_script(build_script(sql), {"data": str(table_directory), "output": "/unused"})
    kinds = [exchange.kind for exchange in plan_job(script, JobSettings(late_materialization="off")).plan.exchanges]
    assert (kinds[-1] == "single") == is_broadcast


def test_a_filter_is_not_expanded_through_many_doublings(table_directory: Path) -> None:
    sql = "SELECT p.score AS x FROM pages AS p JOIN hosts USING (id)"
    for _ in range(20):
        sql = f"SELECT x + x AS x FROM ({sql})"
    assert max(len(stage.sql) for stage in plan_query(f"FROM ({sql}) WHERE x > 3", table_directory).stages) < 50_000


@pytest.mark.parametrize(("term_count", "source"), [(900, "'{data}/pages/*.parquet'"), (900, "pages")])
def test_deep_nesting_is_refused_with_a_remedy(term_count: int, source: str, table_directory: Path) -> None:
    with pytest.raises(PlanningError, match=r"nests this deeply.*CREATE TABLE.*list_sum"):
        plan_query(f"SELECT {' + '.join(['id'] * term_count)} AS total FROM {source}", table_directory)


@pytest.mark.parametrize(("max_key_count", "is_reduced"), [(3, True), (2, False)])
def test_a_join_input_is_filtered_by_the_groups_of_having_if_they_are_few(
    max_key_count: int, is_reduced: bool, table_directory: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    scale_sources(monkeypatch, lambda source: 10**12)
    monkeypatch.setattr(thresholds, "MAX_JOIN_FILTER_ROW_COUNT", max_key_count)
    script = build_script("FROM pages WHERE id IN (SELECT id FROM hosts GROUP BY id HAVING sum(id) > 26)")
    variables = {"data": str(table_directory), "output": str(tmp_path / "output")}
    job = run_script(script, JobSettings(bucket_count=4, late_materialization="off"), variables)
    assert assert_matches_duckdb(script, tmp_path / "output", variables) == 3
    assert (max(result.output_row_count for _, result in job.results) < 240) == is_reduced


@pytest.mark.parametrize(
    "query",
    [
        "SELECT code, row_number() OVER (ORDER BY score) AS n FROM pages QUALIFY id < 3 OR n <= 3",
        "SELECT *, rank() OVER (ORDER BY code), lag(id) OVER (ORDER BY score) FROM pages ORDER BY price",
        "SELECT *, ntile(4) OVER (ORDER BY repeat(code, 99)) FROM (SELECT DISTINCT ON (id) * FROM pages)",
        "FROM pages JOIN hosts USING (host_id) ORDER BY code LIMIT 10000000000",
    ],
)
def test_range_boundaries_are_not_repeated_in_the_rows_of_an_exchange(query, table_directory, monkeypatch):
    scale_sources(monkeypatch, lambda source: 10**12)
    plan = plan_query(query, table_directory, JobSettings(late_materialization="on"))
    assert {e.kind for e in plan.exchanges if any(column.type == "BLOB[]" for column in e.columns)} == {"single"}


def test_only_the_views_that_the_query_uses_are_bound(tmp_path: Path) -> None:
    text = f"""CREATE VIEW unused AS FROM '{tmp_path}/absent/*.parquet'; CREATE VIEW a AS SELECT 1 AS n;
        CREATE VIEW "B b" AS FROM 'a'; CREATE MACRO m() AS TABLE FROM "b B";
        COPY (FROM m()) TO 'out' (FORMAT parquet)"""
    assert plan_job(parse_script(text), JobSettings()).plan.sources == ()
