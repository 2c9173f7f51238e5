"""What fixtures/tables.sql cannot show: several outputs, text inputs, plans, retained state and messages."""

import re
from pathlib import Path

import duckdb
import pytest
from msgspec.structs import replace

import partita
from partita.client.request import JobRequest
from partita.duckdb_adapter.script import parse_script, parse_setup_statements
from partita.model import thresholds
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.support.command import run_command
from tests.support.in_process_cluster import InProcessCluster
from tests.support.inline import run_script
from tests.support.oracle import assert_same_output, run_in_duckdb

EXAMPLE = re.findall(r"(?s)```sql\n(.*?)```", (Path(__file__).parents[2] / "docs/reference/scripts.md").read_text())[0]


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("pages").mkdir()
    for index in range(3):
        write_pages(index)
    duckdb.execute("COPY (SELECT 'site' || range AS url FROM range(0, 200, 7)) TO 'blocked.parquet'")


def write_pages(index):
    duckdb.execute(
        "COPY (SELECT id, 'site' || id % 300 AS url, repeat(md5(id::VARCHAR), id % 150) AS text "
        f"FROM range({index * 150}, {index * 150 + 150}) AS t(id)) TO 'pages/{index}.parquet'"
    )


def assert_matches_duckdb(script, names=("",)):
    if names != ("",):
        Path("expected").mkdir()
    run_in_duckdb(script.replace("'output", "'expected"))
    for name in names:
        assert_same_output(Path("expected", name), Path("output", name))


def test_tables_that_select_pages_exchange_no_text():
    plan = run_script(EXAMPLE).plan
    assert_matches_duckdb(EXAMPLE)
    assert not [column for item in plan.exchanges for column in item.columns if column.name.startswith("text")]


def test_each_copy_writes_the_table_as_it_is_at_that_statement():
    script = """
        CREATE TABLE t AS SELECT id FROM 'pages/*.parquet' WHERE id < 9; CREATE VIEW v AS FROM t;
        COPY v TO 'output/a' (FORMAT parquet);
        INSERT INTO t SELECT id + 100 FROM t;
        COPY t (id) TO 'output/b' (FORMAT parquet);
        CREATE OR REPLACE VIEW v AS SELECT count(*) FROM t;
        COPY v TO 'output/c' (FORMAT parquet);
        DROP TABLE t"""
    run_script(script, seed=1)
    assert_matches_duckdb(script, "abc")


def test_outputs_share_the_random_values_of_a_table():
    run_script(
        """CREATE TABLE t AS SELECT id, random() < 0.5 AS is_test FROM 'pages/*.parquet';
        COPY (FROM t WHERE is_test) TO 'output/a' (FORMAT parquet);
        COPY (FROM t WHERE NOT is_test) TO 'output/b' (FORMAT parquet)"""
    )
    assert duckdb.sql("SELECT id FROM 'output/*/*.parquet' ORDER BY id").fetchall() == [(i,) for i in range(450)]


@pytest.mark.parametrize(
    "query",
    [
        "FROM 'a.csv'",
        "SELECT b, a FROM 'a.csv'",
        "FROM v",
        "SELECT a, b::VARCHAR FROM v",
        "FROM v WHERE a > 0",
        "FROM 'a.csv' WHERE a > 0",
        "SELECT a, 'x' FROM v",
        "SELECT a, b::VARCHAR FROM 'a.csv'",
        "FROM (FROM v)",
        "(b, a) FROM 'a.csv'",
        "BY NAME SELECT b AS a FROM v",
        "FROM v LIMIT 1",
        "SELECT * REPLACE (b AS a) FROM v",
        "FROM v UNION ALL FROM 'a.csv'",
        "SELECT * EXCLUDE (a), a FROM v",
    ],
)
def test_insert_casts_the_text_of_a_csv_file_where_duckdb_does(query):
    Path("a.csv").write_text("a,b\n1.005,1.50\n")
    script = f"""CREATE VIEW v AS FROM 'a.csv'; CREATE TABLE t (a DECIMAL(9, 2), b VARCHAR); INSERT INTO t {query};
        COPY t TO 'output' (FORMAT parquet)"""
    run_script(script)
    assert_matches_duckdb(script)


def test_large_integer_is_not_rounded_on_its_way_through_a_table():
    Path("a.json").write_text('{"n": 18446744073709551615}\n{"n": -1}\n')
    with pytest.raises(PermanentTaskError, match="would round"):
        run_script("CREATE TABLE t AS FROM 'a.json'; CREATE TABLE u AS FROM t; COPY u TO 'output' (FORMAT parquet)")


def test_variable_that_does_not_fit_the_assumed_type_fails_the_job():
    script = """CREATE TABLE t AS SELECT 5000000000 AS n; SET VARIABLE n = (SELECT sum(n) FROM t);
        COPY (SELECT id::INTEGER % getvariable('n') AS r FROM 'pages/*.parquet') TO 'output' (FORMAT parquet)"""
    with pytest.raises(PermanentTaskError, match="5000000000"):
        run_script(script)


def test_long_chain_of_tables_that_are_each_read_twice_has_a_linear_plan():
    steps = "CREATE OR REPLACE TABLE t AS FROM t WHERE id > (SELECT min(id) FROM t);" * 15
    script = f"CREATE TABLE t AS SELECT id FROM 'pages/*.parquet'; {steps} COPY t TO 'output' (FORMAT parquet)"
    assert len(run_script(script).plan.stages) < 70
    assert_matches_duckdb(script)


@pytest.mark.parametrize("settings", [JobSettings(), JobSettings(shard_count=3)], ids=["directory", "shards"])
def test_edited_script_reuses_the_derivations_of_the_old_files(tmp_path, settings):
    def format_script(condition):
        return f"""CREATE TABLE pages AS SELECT *, md5(text) AS digest FROM 'pages/*.parquet';
            CREATE TABLE kept AS FROM pages QUALIFY row_number() OVER (PARTITION BY digest ORDER BY id) = 1;
            COPY (SELECT id, text FROM kept WHERE {condition}) TO 'output' (FORMAT parquet)"""

    cluster = InProcessCluster(tmp_path / "storage", 0)
    cluster.run_request(JobRequest(format_script("id % 2 = 0"), settings))
    write_pages(3)
    script = "\n" + format_script("id % 3 = 0")
    assert cluster.run_request(JobRequest(script, settings, overwrite=True)).reused_file_count == 3
    assert_matches_duckdb(script)


def hash_bands(text):
    return [len(text) % 50, len(text) % 70 + 100]


def test_python_column_of_the_first_table_is_retained_and_names_its_statement():
    script = """CREATE TABLE pages AS SELECT *, hash_bands(text) AS bands FROM 'pages/*.parquet';
        CREATE TABLE exact AS FROM pages QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY id) = 1;
        CREATE TABLE losers AS FROM (SELECT id, unnest(bands) AS band FROM exact)
            QUALIFY id > min(id) OVER (PARTITION BY band);
        COPY (SELECT id, text FROM exact ANTI JOIN losers USING (id)) TO 'output' (FORMAT parquet)"""
    with partita.connect() as session:
        session.create_function("hash_bands", hash_bands, ["VARCHAR"], "UBIGINT[]", version="1")
        parsed = replace(parse_script(script), functions=session._context.catalog.capture_functions(script))
    stages = plan_job(parsed, JobSettings(), has_state_directory=True).plan.stages
    (stage,) = (stage for stage in stages if stage.function_names)
    assert stage.retention and "CREATE TABLE pages (line 1)" in stage.statement_labels


def test_only_the_copy_of_a_sharded_script_has_fixed_tasks():
    script = """CREATE TABLE t AS SELECT DISTINCT url FROM 'pages/*.parquet';
        COPY (FROM t UNION ALL SELECT DISTINCT url FROM 'blocked.parquet') TO 'output' (FORMAT parquet)"""
    plan = plan_job(parse_script(script), JobSettings(shard_count=3), has_state_directory=True).plan
    scans = {
        stage.statement_labels: (plan.has_fixed_tasks(index), bool(stage.retention))
        for index, stage in enumerate(plan.stages)
        if "scan" in stage.description
    }
    assert scans[("COPY (line 2)",)] == (True, False)
    assert not scans[("CREATE TABLE t (line 1)",)][0]


def test_command_names_statements_and_leaves_no_output_after_a_late_failure():
    script = """CREATE TABLE counts AS SELECT url, count(*) AS n FROM 'pages/*.parquet' GROUP BY url;
        CREATE TABLE unused AS FROM counts;
        COPY counts TO 'output/a' (FORMAT parquet);
        CREATE TABLE numbers AS SELECT (url || n)::INTEGER AS number FROM counts;
        COPY numbers TO 'output/b' (FORMAT parquet)"""
    Path("job.sql").write_text(script)
    plan_text = run_command("explain", "job.sql").stdout
    assert "Stage 0: CREATE TABLE counts (line 1): scan" in plan_text
    assert "CREATE TABLE unused (line 2) does not run" in plan_text
    assert "CREATE TABLE numbers (line 4): Conversion Error" in run_command("run", "job.sql", exit_code=1).stderr
    assert not Path("output").exists()
    steps = [step.name for stage in plan_job(parse_script(script), JobSettings()).plan.stages for step in stage.steps]
    assert "aggregate: url in CREATE TABLE counts (line 1)" in steps


def test_session_refuses_a_table():
    with pytest.raises(PlanningError, match=r"Session\.submit"):
        parse_setup_statements("CREATE TABLE t AS SELECT 1")


def test_chain_of_tables_that_are_each_read_twice_is_planned():
    """Its plan has 2^28 paths to the scan."""
    step = "CREATE OR REPLACE TABLE t AS FROM t WHERE id > (SELECT min(id) FROM t);"
    script = f"CREATE TABLE t AS SELECT id FROM 'pages/*.parquet'; {step * 28} COPY t TO 'output' (FORMAT parquet)"
    run_script(script)
    assert_matches_duckdb(script)


@pytest.mark.parametrize(
    "statements",
    [
        "CREATE TABLE t (v DECIMAL(38, 2), n INT); INSERT INTO t (v) SELECT v FROM 'numbers.csv'",
        "CREATE VIEW c AS FROM 'numbers.csv'; CREATE MACRO c() AS 1; DROP MACRO c;"
        "CREATE TABLE t AS SELECT v::DECIMAL(38, 2) AS v FROM c",
    ],
)
def test_cast_reads_the_text_of_a_csv_file_only_where_it_does_in_duckdb(statements):
    Path("numbers.csv").write_text("v\n12345678901234567.89\n")
    run_script(script := f"{statements}; COPY t TO 'output' (FORMAT parquet)")
    assert_matches_duckdb(script)


@pytest.mark.parametrize(
    "rows",
    [
        "SELECT id, min(url) AS url, string_agg(part, '0' ORDER BY part) AS text "
        "FROM (SELECT *, unnest(string_split(text, '0')) AS part FROM 'pages/*.parquet') GROUP BY id",
        "FROM 'pages.jsonl'",
    ],
    ids=["string_agg", "json"],
)
def test_text_without_a_parquet_row_is_written_once_for_all_selections(rows, monkeypatch):
    monkeypatch.setattr(thresholds, "MIN_SAMPLED_INPUT_BYTES", 0)
    duckdb.execute("COPY (FROM 'pages/*.parquet') TO 'pages.jsonl'")
    script = f"""CREATE TABLE pages AS {rows};
        CREATE TABLE newest AS FROM pages QUALIFY row_number() OVER (PARTITION BY url ORDER BY id DESC) = 1;
        CREATE TABLE exact AS FROM newest QUALIFY row_number() OVER (PARTITION BY md5(text) ORDER BY id) = 1;
        CREATE TABLE capped AS FROM exact QUALIFY row_number() OVER (PARTITION BY id % 70 ORDER BY id) <= 3;
        COPY (FROM capped WHERE id > (SELECT avg(id) FROM capped)) TO 'output' (FORMAT parquet)"""
    exchanges = run_script(script).plan.exchanges
    assert_matches_duckdb(script)
    assert (
        sum(any(re.fullmatch(r"(text|string_agg)_\d+", column.name) for column in item.columns) for item in exchanges)
        == 1
    )


def test_chain_that_is_deeper_than_the_recursion_limit_is_cut():
    step = "CREATE OR REPLACE TABLE t AS SELECT (id * 3) % 1009 AS id FROM t WHERE id <> 5;"
    script = f"CREATE TABLE t AS SELECT id FROM 'pages/*.parquet'; {step * 260} COPY t TO 'output' (FORMAT parquet)"
    run_script(script)
    assert_matches_duckdb(script)


def test_inserts_of_a_table_into_itself_are_planned():
    """The shuffle needs a row id from each of 2^12 paths to the scan."""
    steps = "".join(f"INSERT INTO t FROM t WHERE id % 20 = {index};" for index in range(12))
    script = f"CREATE TABLE t AS FROM 'pages/*.parquet'; {steps} COPY t TO 'output' (FORMAT parquet)"
    assert len(plan_job(parse_script(script), JobSettings(shard_count=2)).plan.stages) < 120


@pytest.mark.parametrize("statements", ["COMMIT", "BEGIN; BEGIN", "BEGIN; ROLLBACK"])
def test_unbalanced_or_undone_transaction_is_refused(statements):
    with pytest.raises(PlanningError, match="on line 1"):
        parse_script(f"{statements}; COPY (SELECT 1) TO 'output' (FORMAT parquet)")
