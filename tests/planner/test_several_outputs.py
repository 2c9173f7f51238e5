from pathlib import Path

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.errors import PlanningError
from partita.model.plan import FetchInput, ScanInput
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.planner.planner import plan_job
from tests.support.inline import run_script
from tests.support.oracle import assert_same_output, run_in_duckdb

PAGES = "'pages/*.parquet'"
RANK = "row_number() OVER (PARTITION BY url ORDER BY id DESC)"
SHORT = "WHEN strlen(text) < 1000 THEN 'short'"
REASON_QUERIES = (
    "SELECT * EXCLUDE (reason) FROM v WHERE reason IS NULL",
    "FROM v WHERE reason IS NOT NULL",
    "SELECT reason, count(*), sum(length(text)), count(DISTINCT url) FROM v GROUP BY reason",
    "SELECT avg(strlen(text)), count(text) FROM v WHERE reason IS NULL",
    "SELECT id, strlen(text) AS size FROM v ORDER BY size DESC, id LIMIT 5",
)


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("pages").mkdir()
    for index in range(3):
        duckdb.execute(
            "COPY (SELECT id, 'site' || id % 200 AS url, if(id % 3 = 0, id::VARCHAR, 'none') AS code, "
            f"repeat(md5(id::VARCHAR), id % 150) AS text FROM range({index}, 450, 3) AS t(id)) "
            f"TO 'pages/{index}.parquet'"
        )
    duckdb.execute("COPY (SELECT 'site' || range AS url FROM range(0, 200, 7)) TO 'blocked.parquet'")


def format_script(view, queries, directory="output"):
    copies = (f"COPY ({query}) TO '{directory}/{index}' (FORMAT parquet)" for index, query in enumerate(queries))
    return ";".join([f"CREATE VIEW v AS {view}", *copies])


def run_and_compare(view, queries):
    job = run_script(format_script(view, queries), JobSettings(task_size_bytes=1, bucket_count=3), seed=1)
    Path("expected").mkdir()
    run_in_duckdb(format_script(view, queries, "expected"))
    for index, query in enumerate(queries):
        assert_same_output(Path(f"expected/{index}"), Path(f"output/{index}"), is_ordered="ORDER BY" in query)
    return job.plan


def count_text_reads(plan):
    inputs = (item for stage in plan.stages for item in stage.inputs if isinstance(item, ScanInput | FetchInput))
    return sum("text" in item.column_names for item in inputs)


@pytest.mark.parametrize(
    ("view", "queries"),
    [
        (f"SELECT *, CASE {SHORT} END AS reason FROM {PAGES}", REASON_QUERIES),
        (
            f"SELECT *, CASE WHEN {RANK} > 1 THEN 'old' WHEN url IN (FROM 'blocked.parquet') THEN 'blocked' {SHORT} "
            f"END AS reason FROM {PAGES}",
            REASON_QUERIES,
        ),
        (
            f"SELECT p.*, CASE WHEN rank > 1 THEN 'old' WHEN b.url IS NOT NULL THEN 'blocked' {SHORT} END AS reason "
            f"FROM (SELECT *, {RANK} AS rank FROM {PAGES}) p LEFT JOIN 'blocked.parquet' b ON p.url = b.url",
            REASON_QUERIES,
        ),
        (
            f"SELECT *, CASE {SHORT} END AS reason FROM (SELECT *, id * 2 AS doubled FROM {PAGES} QUALIFY {RANK} = 1) "
            "ANTI JOIN 'blocked.parquet' USING (url)",
            REASON_QUERIES,
        ),
        (
            f"FROM {PAGES}",
            (
                "FROM v WHERE id > 9 AND strlen(text) > 99",
                f"SELECT *, 'early' AS reason FROM v WHERE id <= 9 UNION ALL "
                f"SELECT *, 'short' FROM {PAGES} WHERE strlen(text) <= 99",
            ),
        ),
        (f"SELECT *, {RANK} AS rank FROM {PAGES}", ("FROM v WHERE rank = 1",) * 2 + ("FROM v WHERE rank > 9",)),
    ],
    ids=["filter", "subquery", "left join", "anti join", "union", "equal and empty outputs"],
)
def test_text_is_read_once_and_never_exchanged(view, queries):
    plan = run_and_compare(view, queries)
    assert count_text_reads(plan) == 1
    assert not [column for exchange in plan.exchanges for column in exchange.columns if column.name.startswith("text")]


@pytest.mark.parametrize("source", [PAGES, f"{PAGES} ANTI JOIN 'blocked.parquet' USING (url)"])
def test_filter_of_one_output_guards_its_cast(source):
    view = f"FROM (SELECT *, code::INTEGER AS number FROM {source}) LEFT JOIN 'blocked.parquet' USING (url)"
    queries = ["FROM v WHERE code <> 'none'", "SELECT sum(number) FROM v WHERE code < '5'", "SELECT id FROM v"]
    run_and_compare(view, queries)


def test_filters_of_all_outputs_guard_the_key_of_a_shared_join():
    view = f"FROM {PAGES} SEMI JOIN range(200) ON code::INTEGER = range"
    queries = ["FROM v WHERE code <> 'none'", "FROM v WHERE code || text < '5'"]
    assert count_text_reads(run_and_compare(view, queries)) == 1


def test_each_output_keeps_its_order():
    queries = ["FROM v ORDER BY id DESC", "SELECT url FROM v ORDER BY url", "FROM v", "FROM v ORDER BY id LIMIT 3"]
    run_and_compare(f"FROM {PAGES} QUALIFY {RANK} = 1", queries)


def test_outputs_read_only_their_partitions():
    duckdb.execute(f"COPY (SELECT *, id % 5 AS day FROM {PAGES}) TO 'days' (FORMAT parquet, PARTITION_BY day)")
    queries = ["FROM v WHERE day = 1 AND id > 99", "FROM v WHERE day = 1 AND id <= 99", "FROM v WHERE day = 2"]
    plan = run_and_compare("FROM 'days/*/*.parquet'", queries)
    assert [source.file_count for source in plan.sources if not source.is_key_check] == [1, 1]


@pytest.mark.parametrize(
    ("script", "settings", "message"),
    [
        ("COPY v TO 'a/x.parquet'; COPY v TO 'b/y.parquet'", {}, "different directories.*result/x.parquet"),
        ("COPY v TO 'a.parquet'; COPY v TO 'a.parquet/y.parquet'", {}, "different directories"),
        ("COPY v TO 'x.parquet'; COPY v TO 'y.parquet'", {}, "already holds blocked.parquet.*one new directory"),
        ("COPY v TO 'a/x.parquet'; COPY v TO 'a/_manifest.json' (FORMAT parquet)", {}, "reserved"),
        ("COPY v TO 'a/x.parquet'; COPY (FROM 'a/x.parquet') TO 'a/y.parquet'", {}, "common query in a view"),
        ("COPY v TO 'a/x.parquet'; SET TimeZone = 'UTC'; COPY v TO 'a/y.parquet'", {}, "start of the script"),
        ("COPY v TO 'a/x.parquet'; COPY v TO 'a/y.parquet'", {"table": TableOptions()}, "job of its own"),
        ("COPY v TO 'a/x.parquet'; COPY v TO 'a/y.parquet'", {"shard_count": 2}, "job of its own"),
    ],
)
def test_refusals(script, settings, message):
    with pytest.raises(PlanningError, match=f"(?s){message}"):
        plan_job(parse_script(f"CREATE VIEW v AS SELECT 1; {script}"), JobSettings(**settings))
