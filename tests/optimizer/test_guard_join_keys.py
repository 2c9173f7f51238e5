"""An invalid join key fails a job only if the other side has a row, or if the key is part of the result."""

import duckdb
import pytest

from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

PARTITIONED = JobSettings(broadcast_limit_bytes=0, bucket_count=3)
JOIN_KINDS = ("INNER", "LEFT", "FULL", "SEMI", "ANTI")
parametrize_joins = pytest.mark.parametrize(
    ("tables", "settings"),
    [
        *((f"pages {kind} JOIN hosts", item) for kind in JOIN_KINDS for item in (PARTITIONED, JobSettings())),
        *((f"hosts {kind} JOIN pages", PARTITIONED) for kind in JOIN_KINDS),
    ],
)


def run_query(directory, settings, query, host_filter, invalid_id=70):
    rows = f"SELECT range AS id, if(id = {invalid_id}, 'n/a', (id % 50)::VARCHAR) AS code FROM range(200)"
    duckdb.execute(f"COPY ({rows}) TO '{directory}/pages.parquet'")
    duckdb.execute(f"COPY (FROM range(20) t(host_id)) TO '{directory}/hosts.parquet'")
    text = f"""
        CREATE VIEW pages AS FROM '{directory}/pages.parquet';
        CREATE VIEW hosts AS FROM '{directory}/hosts.parquet' WHERE {host_filter};
        COPY ({query}) TO '{directory}/output' (FORMAT parquet)"""
    run_script(text, settings)
    return assert_matches_duckdb(text, directory / "output")


@pytest.mark.parametrize("key", ["code::INTEGER", "year(strptime('20' || lpad(code, 2, '0'), '%Y')) - 2000"])
@parametrize_joins
def test_invalid_key_is_skipped_if_the_other_side_is_empty(tmp_path, tables, settings, key):
    row_count = run_query(tmp_path, settings, f"FROM {tables} ON {key} = host_id", "host_id * host_id = 3")
    assert row_count == (200 if tables.startswith(("pages LEFT", "pages FULL", "pages ANTI", "hosts FULL")) else 0)


@parametrize_joins
def test_invalid_key_fails_the_job_if_the_other_side_has_one_row(tmp_path, tables, settings):
    with pytest.raises(PermanentTaskError, match="n/a"):
        run_query(tmp_path, settings, f"FROM {tables} ON code::INTEGER = host_id", "host_id * host_id = 4")


@parametrize_joins
def test_valid_keys_match(tmp_path, tables, settings):
    query = f"FROM {tables} ON code::INTEGER + 10 = host_id"
    assert run_query(tmp_path, settings, query, "host_id * host_id > 3", invalid_id=-1)


@pytest.mark.parametrize("settings", [PARTITIONED, JobSettings()])
@pytest.mark.parametrize("value", ["key", "key + 1", "count(key)", "count(*) OVER (PARTITION BY key)"])
def test_invalid_key_in_the_result_fails_the_job(tmp_path, value, settings):
    query = f"SELECT {value} FROM (SELECT code::BIGINT AS key FROM pages) LEFT JOIN hosts ON key = host_id"
    with pytest.raises(PermanentTaskError, match="n/a"):
        run_query(tmp_path, settings, query, "host_id * host_id = 3")
