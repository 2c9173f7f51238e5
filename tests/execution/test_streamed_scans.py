"""Scans of long text pass Arrow batches to DuckDB, unless its own reader could skip most rows."""

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.execution.arrow.cursor import Cursor
from partita.model.errors import PermanentTaskError
from partita.model.plan import ScanInput
from partita.model.settings import JobSettings
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

ROWS = """
SELECT id, id % 7 AS host, if(host = 0, 'none', id::VARCHAR) AS code, {'scores': [id % 5, 3]} AS signals,
    if(id % 11 = 0, NULL, repeat('é語 ' || id, 200 + id % 90)) AS text
FROM range($1, $1 + 400) t(id)
"""


@pytest.fixture(scope="module")
def pages_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("pages")
    for index, codec in enumerate(["zstd", "snappy"]):
        rows = duckdb.sql(ROWS, params=[400 * index]).to_arrow_table()
        pq.write_table(rows, directory / f"{index}.parquet", row_group_size=200, compression=codec)
    return directory


def check_query(query, pages_directory, tmp_path):
    """Returns the scan of the text."""
    pages = f"CREATE VIEW pages AS FROM '{pages_directory}/*.parquet';"
    script = f"{pages} COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    plan = run_script(script, JobSettings(late_materialization="off"), seed=1).plan
    assert_matches_duckdb(script, tmp_path / "output")
    scans = (item for stage in plan.stages for item in stage.inputs if isinstance(item, ScanInput))
    (scan,) = (item for item in scans if "text" in item.column_names)
    return scan


@pytest.mark.parametrize(
    "query",
    [
        "SELECT host, sum(length(text)), max(text) FROM pages GROUP BY host",
        "SELECT upper(text) FROM pages WHERE id BETWEEN 150 AND 450 AND text LIKE '%7%'",
        "SELECT count(DISTINCT text) FROM pages WHERE id < 0",
        "SELECT id, text, weight FROM pages JOIN (VALUES (1, 2), (1, 3), (2, 4)) t(host, weight) USING (host)",
        "SELECT md5(text) FROM pages SEMI JOIN (FROM pages WHERE code <> code || '') USING (host) WHERE id > 3",
    ],
)
def test_scan_that_computes_from_text_is_streamed(query, pages_directory, tmp_path):
    assert check_query(query, pages_directory, tmp_path).is_streamed


@pytest.mark.parametrize(
    "query",
    [
        "SELECT md5(text) FROM pages ORDER BY id DESC LIMIT 3",
        "SELECT id FROM pages WHERE text IS NULL",
    ],
)
def test_scan_that_duckdb_can_shorten_is_not_streamed(query, pages_directory, tmp_path):
    assert not check_query(query, pages_directory, tmp_path).is_streamed


@pytest.mark.parametrize("select_list", ["*", "md5(text)"])
@pytest.mark.parametrize("predicate", ["host > 0 AND code::INT % 3 = 0", "list_min(signals.scores) > 1"])
def test_predicate_that_can_fail_selects_positions(select_list, predicate, pages_directory, tmp_path):
    assert check_query(f"SELECT {select_list} FROM pages WHERE {predicate}", pages_directory, tmp_path).position_filter


def test_position_filter_does_not_hide_an_error(pages_directory, tmp_path):
    with pytest.raises(PermanentTaskError, match="'none'"):
        check_query("SELECT md5(text) FROM pages WHERE code::INT > 5", pages_directory, tmp_path)


def test_result_of_a_join_is_not_buffered(pages_directory, tmp_path, monkeypatch):
    plans, read_batches = [], Cursor.read_batches

    def record_plan(cursor, query, batch_row_count):
        plans.append(cursor.connection.execute(f"EXPLAIN (FORMAT json) {query}").fetchall()[0][1])
        return read_batches(cursor, query, batch_row_count)

    monkeypatch.setattr(Cursor, "read_batches", record_plan)
    check_query("FROM pages JOIN (VALUES (1, 2), (1, 3)) t(host, weight) USING (host)", pages_directory, tmp_path)
    assert any('"HASH_JOIN"' in plan for plan in plans)
    assert not any('"WINDOW"' in plan for plan in plans)


@pytest.mark.parametrize("query", ["SELECT id, code, md5(text) FROM pages", "FROM pages WHERE host = 3"])
def test_files_may_order_their_columns_differently(query, pages_directory, tmp_path):
    (directory := tmp_path / "pages").mkdir()
    for index, step in enumerate([1, -1]):
        rows = pq.read_table(pages_directory / f"{index}.parquet")
        pq.write_table(rows.select(rows.column_names[::step]), directory / f"{index}.parquet")
    assert check_query(query, directory, tmp_path).is_streamed
