"""Each statement of a script reads what it would read in DuckDB, however the dependency is spelled."""

from pathlib import Path

import duckdb
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from tests.planner.tables import scale_sources
from tests.support.inline import run_script
from tests.support.oracle import assert_same_output, run_in_duckdb

PAGES = "CREATE TABLE pages AS FROM 'pages.parquet';"
COUNT = f"{PAGES} SET VARIABLE n = (SELECT count(*) FROM pages);"


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    duckdb.execute("COPY (FROM range(20) t(id)) TO 'pages.parquet'; COPY (FROM range(7) t(id)) TO 'pages.csv'")


def assert_matches_duckdb(statements, query):
    script = f"{statements}; COPY ({query}) TO 'output' (FORMAT parquet)"
    run_script(script)
    run_in_duckdb(script.replace("'output'", "'expected'"))
    assert_same_output(Path("expected"), Path("output"))


def assert_refused(statements, query, message):
    with pytest.raises(PlanningError, match=message):
        plan_job(parse_script(f"{statements}; COPY ({query}) TO 'output' (FORMAT parquet)"), JobSettings())


@pytest.mark.parametrize("space", ["\u00a0", "\u200b", "\u3000"])
def test_unicode_space_separates_tokens_and_stays_in_a_string(space):
    statements = f"""{PAGES} CREATE TABLE low AS SELECT id FROM pages WHERE id < 5;
        CREATE TABLE marks (mark VARCHAR); INSERT INTO marks VALUES ('a b');
        SET VARIABLE n = (SELECT avg(id) FROM pages)"""
    query = "FROM pages ANTI JOIN low USING (id), marks WHERE id < getvariable('n')"
    assert_matches_duckdb(statements.replace(" ", space), query.replace(" ", space))
    assert duckdb.sql("SELECT count(*), min(mark) FROM 'output/*.parquet'").fetchall() == [(5, f"a{space}b")]


def test_line_comment_may_end_with_a_unicode_space():
    assert_matches_duckdb("SET VARIABLE n = 1 -- pasted\u00a0\n", "SELECT -- text\u00a0\n getvariable('n') AS n")


@pytest.mark.parametrize(
    ("statements", "query"),
    [
        ("/* it's */ SET VARIABLE n = 1", "SELECT 'a\u00a0b'"),
        ("/* it's */ SET VARIABLE n = 1", "SELECT 1 AS a\u00a0FROM\u00a0t"),
        ("/* it's */ SET VARIABLE n = 1", "SELECT /* it's */ 'a\u00a0b'"),
    ],
)
def test_unicode_space_that_duckdb_misreads_is_refused(statements, query):
    assert_refused(statements, query, r"U\+00A0")


@pytest.mark.parametrize(
    "query",
    [
        "FROM query($$SELECT id FROM pages WHERE id < getvariable ('n') / 2$$)",
        "FROM query('SELECT get' || 'variable(''N'') AS n')",
        "SELECT getvariable('' || 'n'), main.getvariable(E'n'), 'n'.getvariable(), getvariable('unset') IS NULL",
        "UNPIVOT (SELECT count(*) / getvariable('n'), avg(id) FROM pages) ON COLUMNS(*)",
        "SELECT to_json(shares) AS row FROM (SELECT count(*) / getvariable('n') FROM pages) shares",
    ],
)
def test_variable_from_a_table_is_read_in_any_spelling(query):
    assert_matches_duckdb(COUNT, query)


@pytest.mark.parametrize(
    "statements",
    [
        """CREATE TABLE "today's" AS FROM 'pages.parquet'; SET VARIABLE m = (SELECT count(*) FROM 'today''s')""",
        f"{PAGES} SET VARIABLE m = (SELECT count(*) FROM query_table('pa' || 'ges'))",
        f"{PAGES} SET VARIABLE m = (SELECT list(column_name) FROM (DESCRIBE pages))",
        f"{PAGES} SET VARIABLE m = (WITH pages AS (SELECT 3) FROM pages); "
        "CREATE TABLE t AS FROM range(getvariable('m'))",
        f"{COUNT} CREATE MACRO read(name) AS getvariable(name); SET VARIABLE m = read('n') + 1",
        f"{COUNT} CREATE VIEW v AS SELECT getvariable('n'); SET VARIABLE m = (FROM v)",
        f"{COUNT} SET VARIABLE m = (FROM query('SELECT getvariable' || ' (''n'')'))",
        f"{COUNT} SET VARIABLE n = 3; SET VARIABLE m = (SELECT sum(range)::BIGINT FROM range(getvariable('n')))",
        f"{COUNT} SET VARIABLE m = pages",
        f"{COUNT} SET VARIABLE n = DEFAULT; SET VARIABLE m = coalesce(getvariable('n'), 1)",
        f"{COUNT} SET VARIABLE m = "
        "(WITH RECURSIVE r(i) AS (SELECT 1 UNION SELECT i % 4 + 1 FROM r) SELECT max(i) FROM r)",
        f"{COUNT} CREATE TABLE t (a INTEGER, b INTEGER DEFAULT getvariable('n')); INSERT INTO t (a) VALUES (1);"
        "SET VARIABLE m = (SELECT b FROM t)",
        f"{COUNT} SET VARIABLE m = (SELECT strlen(content) FROM read_text('pages.csv'))",
        f"SET VARIABLE n = 5; SET VARIABLE m = getvariable('n') * 2; {COUNT}",
        "CREATE MACRO year_of(day) AS extract(year FROM day); SET VARIABLE m = year_of(DATE '2020-02-03')",
        "SET VARIABLE path = 'pages.csv'; SET VARIABLE m = (SELECT count(*) FROM read_csv(getvariable('path')));"
        "SET VARIABLE path = 'other.csv'",
    ],
)
def test_variable_has_the_value_that_duckdb_computes(statements):
    assert_matches_duckdb(statements, "SELECT getvariable('m') AS m")


@pytest.mark.parametrize(
    ("value", "message"),
    [
        ("(SELECT sum(estimated_size) FROM duckdb_tables())", "table function duckdb_tables"),
        ("(SELECT count(*) FROM query('FROM system.main.duckdb' || '_variables()'))", "duckdb_variables"),
        ("(SELECT count(*) FROM pragma_storage_info('pages'))", "pragma_storage_info"),
        ("(SELECT count(*) FROM (SHOW TABLES))", "table function duckdb_"),
        ("current_setting('threads')", "describes a single process"),
        ("(FROM query($$SELECT current_setting('threads')$$))", "describes a single process"),
        ("(FROM query('SELECT TRY(current_' || $$setting('threads'))$$))", "describes a single process"),
        ("(FROM query('SELECT system.main.current_' || $$setting('threads')$$))", "describes a single process"),
        ("(SELECT count(*) FROM query('FROM range(current_' || $$setting('threads'))$$))", "a single process"),
        ("system.main.getvariable('n') IS NULL", r"write getvariable\('name'\)"),
        ("(SELECT system.getvariable('n') FROM read_text('pages.csv'))", r"write getvariable\('name'\)"),
        ("(FROM query('SELECT $n'))", r"write getvariable\('name'\)"),
    ],
)
def test_variable_that_reads_the_state_of_the_client_is_refused(value, message):
    assert_refused(f"{COUNT} SET VARIABLE m = {value}", "SELECT getvariable('m')", message)


@pytest.mark.parametrize(
    "query",
    [
        "FROM range(current_setting('threads'))",
        "FROM pages LIMIT current_setting('threads')",
        "FROM query($$FROM query('FROM range(current_setting(''threads''))')$$)",
        "FROM range(system.main.current_setting('threads'))",
        "FROM pages LIMIT SYSTEM.current_setting('thr' || 'eads')",
        "FROM query('FROM range(system.main.current_' || $$setting('threads'))$$)",
    ],
)
def test_setting_that_the_binder_evaluates_is_refused(query):
    assert_refused(PAGES, query, "describes a single process")


def test_qualified_setting_in_a_macro_is_refused():
    macro = "CREATE MACRO thread_count() AS system.main.current_setting('threads')"
    assert_refused(macro, "FROM range(thread_count())", "describes a single process")


@pytest.mark.parametrize("name", ["system.main.current_setting", 'SYSTEM . "current_setting"'])
def test_qualified_setting_in_the_query_string_of_a_macro_is_refused(name):
    macro = "CREATE MACRO run_query(sql) AS TABLE FROM query('FROM ' || sql)"
    assert_refused(macro, f"FROM run_query($$range({name}('threads'))$$)", "describes a single process")
    assert_matches_duckdb(macro, f"FROM run_query($$range({name}('integer_division')::INT + 2)$$)")


def test_qualified_setting_that_affects_results_is_read():
    assert_matches_duckdb("SET TimeZone = 'Asia/Tokyo'", "FROM range(length(system.current_setting('TimeZone')))")


def test_macro_named_current_setting_does_not_change_the_settings_of_the_job():
    assert_matches_duckdb("CREATE MACRO current_setting(name) AS 3", "FROM range(current_setting('threads'))")


def test_computed_query_reads_a_setting_that_affects_results():
    value = "(FROM query('SELECT current_' || $$setting('TimeZone')$$))"
    assert_matches_duckdb(
        f"SET TimeZone = 'Asia/Tokyo'; SET VARIABLE zone = {value}", "SELECT getvariable('zone') AS z"
    )


@pytest.mark.parametrize(
    "query",
    [
        "FROM range(coalesce(TRY(getvariable('n')::BIGINT), 3))",
        "FROM pages LIMIT coalesce(TRY(getvariable('n')), 3)",
        "FROM read_csv(coalesce(TRY(getvariable('n')::VARCHAR), 'pages.csv'))",
    ],
)
def test_try_does_not_hide_that_a_variable_is_no_constant(query):
    assert_refused(COUNT, query, "is not supported")


@pytest.mark.parametrize("function", ["read_csv", "query_table"])
def test_argument_of_a_reader_does_not_read_an_empty_table(function):
    query = f"FROM {function}(coalesce((SELECT 'other.csv' FROM pages LIMIT 1), 'pages.csv'))"
    assert_refused(PAGES, query, "cannot contain subqueries|input files must be known")


def test_query_that_bypasses_the_placeholder_of_a_variable_is_refused():
    assert_refused(COUNT, "FROM query('SELECT $n IS NULL')", r"write getvariable\('name'\)")


@pytest.mark.parametrize("kind", ["VIEW", "TABLE"])
def test_copy_reads_the_file_that_a_later_statement_hides(kind):
    run_script(
        f"""COPY (FROM 'pages.csv') TO 'output/all' (FORMAT parquet);
        CREATE {kind} "pages.csv" AS FROM read_csv('pages.csv') WHERE id < 2;
        COPY (FROM 'pages.csv') TO 'output/head' (FORMAT parquet)"""
    )
    assert [len(duckdb.sql(f"FROM 'output/{name}/*.parquet'")) for name in ("all", "head")] == [7, 2]


def test_copy_does_not_see_a_later_view():
    with pytest.raises(PlanningError, match="v does not exist"):
        run_script("COPY v TO 'output/a' (FORMAT csv); CREATE VIEW v AS SELECT 1; COPY v TO 'output/b' (FORMAT csv)")


@pytest.mark.parametrize(
    ("statements", "query"),
    [
        (
            "CREATE TABLE 'pages.csv' AS FROM 'pages.csv' WHERE id < 2; INSERT INTO 'pages.csv' VALUES (9)",
            "FROM 'pages.csv'",
        ),
        ("""CREATE TABLE "pages.csv" AS SELECT 1 AS id; DROP TABLE 'pages.csv'""", "FROM 'pages.csv'"),
        (
            "CREATE TABLE t AS FROM read_csv('pages.csv'); CREATE MACRO read_csv(path) AS TABLE SELECT 9 AS id",
            "FROM t UNION ALL FROM read_csv('pages.csv')",
        ),
        (
            "CREATE VIEW v AS FROM 'pages.csv'",
            "SELECT sum(count)::BIGINT FROM histogram_values(v, id, technique := 'sample')",
        ),
        (
            f"{PAGES} INSERT INTO pages VALUES (1); CREATE OR REPLACE TABLE pages (id BIGINT)",
            "SELECT count(*) FROM pages",
        ),
    ],
)
def test_name_means_what_the_preceding_statements_have_left(statements, query):
    assert_matches_duckdb(statements, query)


@pytest.mark.parametrize(
    "statement",
    ["""CREATE TABLE "pages.csv" AS SELECT 1 AS id""", "CREATE MACRO read_parquet(path) AS TABLE SELECT 1 AS id"],
)
def test_name_that_would_replace_the_files_of_an_earlier_view_is_refused(statement):
    view = "CREATE VIEW v AS FROM 'pages.csv' UNION ALL FROM read_parquet('pages.parquet')"
    assert_refused(f"{view}; {statement}", "FROM v", "would change the files that v reads")


@pytest.mark.parametrize(
    "change", ["SET VARIABLE path = 'pages.parquet'", "CREATE OR REPLACE MACRO get_path() AS 'pages.parquet'"]
)
def test_change_of_the_query_that_a_view_computes_is_refused_until_its_redefinition(change):
    view = "CREATE OR REPLACE VIEW v AS FROM query_table(get_path())"
    statements = f"CREATE MACRO get_path() AS coalesce(getvariable('path'), 'pages.csv'); {view}; {change}"
    assert_refused(statements, "FROM v", r"Changing the argument of query\(\)")
    assert_matches_duckdb(f"{statements}; {view}", "FROM v")


def test_cte_that_would_replace_the_file_of_a_macro_is_refused():
    query = """WITH "pages.csv" AS (SELECT 1 AS id) FROM read_pages()"""
    assert_refused("CREATE MACRO read_pages() AS TABLE FROM 'pages.csv'", query, "would change the files")


def test_clock_in_the_string_of_a_query_is_pinned():
    script = parse_script("COPY (FROM query('SELECT current_date')) TO 'output' (FORMAT parquet)")
    assert plan_job(script, JobSettings()).plan.pins_clock


def test_insert_into_a_name_that_a_temporary_view_hides_is_refused():
    statements = f"{PAGES} CREATE TEMP VIEW pages AS SELECT 1 AS id; INSERT INTO pages VALUES (1); DROP VIEW pages"
    assert_refused(statements, "FROM pages", "INSERT names pages, which is a view")


@pytest.mark.parametrize(
    ("columns", "rows"),
    [
        ("day DATE", """SELECT DATE '2000-01-01' AS "current_date" """),
        ('"current_date" DATE', "SELECT DATE '2000-01-01'"),
        ('"current_date" DATE', "VALUES (DATE '2000-01-01')"),
    ],
)
@pytest.mark.parametrize("default", ["current_date", "get_day()"])
def test_default_reads_no_column(columns, rows, default):
    statements = f"""CREATE MACRO get_day() AS current_date;
        CREATE TABLE t ({columns}, loaded_on DATE DEFAULT {default});
        INSERT INTO t ({columns.split()[0]}) {rows}"""
    assert_matches_duckdb(statements, "SELECT * EXCLUDE (loaded_on), loaded_on > DATE '2020-01-01' AS is_recent FROM t")


@pytest.mark.parametrize(
    "value", ["getvariable('n')", "(SELECT count(*) FROM pages)", "count_pages()", "3 IN (FROM pages)", "DEFAULT"]
)
@pytest.mark.parametrize("clause", ["", "ORDER BY name DESC LIMIT 3"])
def test_inserted_values_keep_their_order(value, clause):
    statements = f"""{COUNT} CREATE MACRO count_pages() AS (SELECT count(*) FROM pages);
        CREATE TABLE t (name VARCHAR DEFAULT length(uuid()::VARCHAR));
        INSERT INTO t VALUES ('f'), ({value}), ('b'), (1), (2.5), ('z'), ('c'), ({value}) {clause}"""
    assert_matches_duckdb(statements, "SELECT name, row_number() OVER () AS number FROM t")


def test_each_inserted_row_draws_its_own_random_value():
    statements = """CREATE TABLE t (id UUID DEFAULT uuid(), draw DOUBLE DEFAULT random());
        INSERT INTO t (id) VALUES (DEFAULT), (DEFAULT), (uuid()), (uuid()); INSERT INTO t VALUES (DEFAULT, DEFAULT)"""
    assert_matches_duckdb(
        statements, "SELECT count(DISTINCT id), count(DISTINCT draw) FROM t JOIN t u USING (id, draw)"
    )


def test_defaults_keep_their_values():
    values = [
        "1e3",
        "-2",
        "0.10",
        "(NOT true)",
        "E'a\\nb'",
        "[1, NULL]",
        "{'a': 1}",
        "INTERVAL 1 DAY",
        "DATE '2020-01-01'",
    ]
    values += [
        "(1 + 2) * 3",
        "(NULL IS NULL)",
        "'a'::BLOB",
        "upper('a')",
        "NULL",
        "true",
        "(CASE WHEN 1 < 2 THEN 'x' END)",
    ]
    columns = ", ".join(f"c{index} VARCHAR DEFAULT {value}" for index, value in enumerate(values))
    assert_matches_duckdb(f"CREATE TABLE t (id INTEGER, {columns}); INSERT INTO t (id) VALUES (1)", "FROM t")


def test_column_named_like_a_sort_key_counts_for_the_limit_of_one_task(monkeypatch):
    scale_sources(monkeypatch, lambda _: 10**8)
    duckdb.execute("COPY (SELECT id AS row_number FROM 'pages.parquet') TO 'named.parquet'")
    assert_refused(PAGES, "SELECT list(row_number ORDER BY row_number) FROM 'named.parquet'", "may exceed 512 MiB")


@pytest.mark.parametrize(
    ("function", "text"),
    [
        ("query", "FROM query('FROM range(system.main.current_setting(''threads''))')"),
        ("query", "FROM system.query('FROM range(system.' || 'current_setting(''threads''))')"),
        ("query", "FROM range(system/* comment */.main.current_setting('threads'))"),
        ("system.main.query", "FROM range(system.main.current_setting('threads'))"),
    ],
)
def test_setting_that_a_macro_hides_in_query_is_refused(tmp_path, function, text):
    macro = f"CREATE MACRO run_query(sql) AS TABLE FROM {function}(sql);"
    with pytest.raises(UnsupportedQueryError, match="a single process"):
        run_script(f"{macro} COPY (FROM run_query($${text}$$)) TO '{tmp_path}/output' (FORMAT parquet)")
