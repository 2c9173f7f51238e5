"""Open bugs of the planner and the executor."""

import duckdb
from deltalake import DeltaTable

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from tests.support.in_process_cluster import InProcessCluster
from tests.support.inline import run_script
from tests.support.known_issues import mark_known_issue
from tests.support.oracle import assert_matches_duckdb


@mark_known_issue("a table's plan computes the keys of each side alone", raises=PermanentTaskError)
def test_table_skips_an_invalid_key_if_the_other_side_is_empty(tmp_path):
    duckdb.execute(f"COPY (FROM (VALUES (1, 'n/a'), (2, '7')) t(id, code)) TO '{(path := tmp_path / 'input.parquet')}'")
    query = f"SELECT a.id FROM '{path}' a JOIN (FROM '{path}' WHERE id * id = 3) b ON a.code::INTEGER = b.id"
    settings = JobSettings(broadcast_limit_bytes=0, table=TableOptions())
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    InProcessCluster(tmp_path / "storage").run_request(JobRequest(text, settings))
    assert DeltaTable(tmp_path / "output").file_uris() == []


@mark_known_issue("only Parquet can pass DuckDB a repeated map key", raises=PermanentTaskError)
def test_map_of_intervals_may_repeat_a_key(tmp_path):
    path = tmp_path / "input.parquet"
    with duckdb.connect() as connection:
        value = "MAP {'key1': INTERVAL 1 DAY, 'key2': INTERVAL 2 DAY}"
        connection.execute(f"COPY (SELECT 1 AS id, {value} AS value) TO '{path}' (COMPRESSION uncompressed)")
    path.write_bytes(path.read_bytes().replace(b"key2", b"key1"))
    query = f"SELECT id, first(value) AS value FROM '{path}' GROUP BY id"
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(late_materialization="off"))
    assert assert_matches_duckdb(text, tmp_path / "output") == 1


@mark_known_issue("DuckDB pushes the other side's keys into the scan", raises=PermanentTaskError)
def test_invalid_value_of_a_row_that_a_join_discards(tmp_path):
    rows = "SELECT range AS id, id % 9 AS host, if(host = 8, 'n/a', '7') AS code, repeat(md5(id::TEXT), 40) AS text"
    duckdb.execute(f"COPY ({rows} FROM range(9000)) TO '{tmp_path}/pages.parquet'")
    duckdb.execute(f"COPY (FROM range(1) t(host)) TO '{tmp_path}/hosts.parquet'")
    pages = f"SELECT *, code::INTEGER AS status, length(text) AS size FROM '{tmp_path}/pages.parquet'"
    query = f"SELECT id, status FROM ({pages}) JOIN '{tmp_path}/hosts.parquet' USING (host) WHERE size >= 0"
    assert len(duckdb.sql(query).fetchall()) == 1000
    text = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_script(text, JobSettings(broadcast_limit_bytes=0, bucket_count=3, task_size_bytes=1))
    assert assert_matches_duckdb(text, tmp_path / "output") == 1000


@mark_known_issue("an inner join takes a comparison of two variables for a key", raises=PermanentTaskError)
def test_invalid_cast_of_a_variable_in_an_inner_join_without_a_match(tmp_path):
    duckdb.execute(f"COPY (FROM range(9) t(id)) TO '{(path := tmp_path / 'input.parquet')}'")
    setup = """CREATE TABLE codes AS SELECT 'n/a' AS code, 1::BIGINT AS step;
        SET VARIABLE code = (SELECT code FROM codes); SET VARIABLE step = (SELECT step FROM codes);"""
    condition = "getvariable('code')::INTEGER = getvariable('step') AND a.id + getvariable('step') = b.id"
    query = f"SELECT a.id FROM '{path}' a JOIN (SELECT id + 100 AS id FROM '{path}') b ON {condition}"
    with duckdb.connect() as connection:
        assert connection.execute(setup + query).fetchall() == []
    run_script(f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")


@mark_known_issue("the plan precedes the value of the variable", raises=PermanentTaskError)
def test_ignore_errors_keeps_a_row_if_a_variable_makes_a_term_redundant(tmp_path):
    (path := tmp_path / "input.csv").write_text("language,score\nen,2\nen,x\nde,3\n")
    setup = "CREATE TABLE codes AS SELECT 'en' AS code; SET VARIABLE code = (SELECT code FROM codes);"
    rows = f"read_csv('{path}', ignore_errors = true, types = {{score: 'INT'}})"
    query = f"SELECT language FROM {rows} WHERE language = getvariable('code') OR (language = 'en' AND score > 1)"
    with duckdb.connect() as connection:
        expected_rows = connection.execute(setup + query).fetchall()
    run_script(f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == expected_rows


@mark_known_issue("the plan types the variable as for a small value", raises=PermanentTaskError)
def test_variable_from_a_table_may_exceed_the_assumed_type(tmp_path):
    setup = """CREATE TABLE totals AS SELECT 5000000000 AS total; SET VARIABLE total = (SELECT total FROM totals);"""
    query = "SELECT 1::INTEGER + getvariable('total') AS total"
    with duckdb.connect() as connection:
        assert connection.execute(setup + query).fetchall() == [(5_000_000_001,)]
    run_script(f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == [(5_000_000_001,)]


@mark_known_issue("DuckDB cannot serialize a plan with a BIGNUM or BIT constant", raises=PermanentTaskError)
def test_bignum_variable_beside_a_csv_reader(tmp_path):
    (path := tmp_path / "input.csv").write_text("id\n1\n2\n3\n")
    setup = "CREATE TABLE t AS FROM range(3); SET VARIABLE total = (SELECT sum(range::BIGNUM) FROM t);"
    query = f"SELECT id FROM '{path}' WHERE id::BIGNUM < getvariable('total')"
    run_script(f"{setup} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet' ORDER BY id").fetchall() == [(1,), (2,)]
