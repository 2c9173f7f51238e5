"""Which rows a new version reuses."""

import os

import numpy as np
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable
from hypothesis import given
from hypothesis import strategies as st

from partita.execution.table.positions import find_unmatched
from partita.model.errors import PermanentTaskError, UnsupportedQueryError
from partita.storage.delta.vacuum import vacuum_table
from tests.support.delta import assert_table_equals


def get_counts(change):
    return change.operation, change.reused_row_count, change.added_row_count, change.deleted_row_count


@given(st.lists(st.integers(0, 5)).map(sorted), st.lists(st.integers(0, 5)).map(sorted))
def test_comparison_is_a_multiset_difference(positions, others):
    array = np.array(positions, np.uint64)
    expected = [value for value in range(6) for _ in range(positions.count(value) - others.count(value))]
    assert array[find_unmatched(array, np.array(others, np.uint64))].tolist() == expected


def test_only_the_difference_is_written(crawl):
    assert get_counts(crawl.run_job()) == ("create", 0, 1800, 0)
    crawl.write_pages("a", "range(11950, 12050)")  # It precedes the other files in the listing.
    assert get_counts(crawl.run_job()) == ("refresh", 1755, 90, 45)
    assert get_counts(crawl.run_job(f"{crawl.query} AND id >= 20")) == ("refresh", 1827, 0, 18)
    (crawl.directory / "pages-a.parquet").unlink()
    assert get_counts(crawl.run_job()) == ("refresh", 1737, 63, 90)
    crawl.write_pages("n", "range(1000, 1500)")
    assert get_counts(crawl.run_job()) == ("refresh", 900, 450, 900)
    assert_table_equals(crawl.table_path, crawl.query, version=4)


def test_rejected_rows_are_not_fetched_again(crawl):
    crawl.run_job()
    job = crawl.plan_job()
    fetch_results = [r for task, r in job.tasks.results if getattr(task, "stage_index", 0) == len(job.plan.stages) - 1]
    assert fetch_results and not any(sum(result.input_row_counts.values()) for result in fetch_results)
    assert get_counts(job.commit()) == ("refresh", 1800, 0, 0)


def test_rewritten_file_with_the_same_size_and_time_is_not_reused(crawl):
    path = crawl.directory / "pages-n.parquet"
    rows, sizes = pq.read_table(path), set()
    for start in (0, 500):
        pq.write_table(rows[start : start + 500], path, compression="none", write_statistics=["id"])
        sizes.add(path.stat().st_size)
        os.utime(path, (1, 1))
        change = crawl.run_job()
    assert len(sizes) == 1 and get_counts(change) == ("refresh", 900, 450, 450)


@pytest.mark.parametrize(
    ("template", "arguments", "expected_note"),
    [
        ("SELECT * REPLACE (upper(text) AS text) FROM ({})", {}, "has changed"),
        ("SELECT id, text FROM ({})", {}, "has changed"),
        ("{} AND text LIKE 'a%'", {}, "has changed"),
        ("{}", {"setup": "SET TimeZone = 'Asia/Tokyo';"}, "has changed"),
        ("{}", {"options": ", PARTITION_BY (part)"}, "has changed"),
        ("{}", {"full_refresh": True}, "requested"),
        ("{} ORDER BY id", {}, "ordered"),
        ("SELECT *, count(*) OVER (PARTITION BY part) AS size FROM ({})", {}, "the column size depends"),
        ("SELECT part, count(*) AS size FROM ({}) GROUP BY part", {}, "not selected from one Parquet source"),
    ],
)
def test_other_transformation_rewrites_the_table(crawl, template, arguments, expected_note):
    crawl.run_job()
    change = crawl.run_job(template.format(crawl.query), **arguments)
    assert (change.operation, change.reused_row_count) == ("rewrite", 0) and expected_note in change.note


@pytest.mark.parametrize("value", ["random()", "now()", "CAST(uuid() AS VARCHAR)"])
def test_unrepeatable_value_is_not_reused(crawl, value):
    changes = [crawl.plan_job(f"SELECT *, {value} AS value FROM {crawl.source}").commit() for _ in range(2)]
    assert get_counts(changes[1]) == ("rewrite", 0, 2000, 2000)


def test_table_that_another_program_changed_is_rewritten(crawl):
    crawl.refresh_with_deletions()
    DeltaTable(crawl.table_path).delete("id % 7 = 0")
    assert "another program wrote version 2" in crawl.run_job().note
    next(crawl.table_path.glob("_data/3-*/part-*")).unlink()
    assert "is missing" in crawl.run_job().note
    assert crawl.run_job().operation == "refresh"


def test_damaged_deletion_vector_fails_the_refresh(crawl):
    crawl.refresh_with_deletions()
    for path in crawl.table_path.glob("_data/*/deletion_vector_*"):
        path.write_bytes(path.read_bytes().replace(b"\0\0", b"\0\1"))
    with pytest.raises(PermanentTaskError, match=r"checksum of its deletion vector.*--full-refresh"):
        crawl.run_job()
    crawl.run_job(full_refresh=True)


def count_stored_rows(table_path):
    vacuum_table(table_path, 0)
    return sum(pq.read_metadata(path).num_rows for path in table_path.glob("_data/*/part-*"))


def test_deleted_rows_leave_the_files_when_many_or_purged(crawl):
    crawl.refresh_with_deletions()
    assert count_stored_rows(crawl.table_path) == 1845
    assert get_counts(crawl.run_job(purge_deleted=True)) == ("refresh", 1800, 0, 0)
    assert count_stored_rows(crawl.table_path) == 1800
    assert crawl.run_job(f"{crawl.query} AND id >= 1500").rewritten_row_count == 450
    assert count_stored_rows(crawl.table_path) == 495


def test_small_files_are_merged_and_the_log_gets_checkpoints(crawl):
    for night in range(12):
        crawl.write_pages(night, f"range({10000 + night * 5}, {10005 + night * 5})")
        crawl.plan_job().commit()
    assert len(DeltaTable(crawl.table_path).file_uris()) <= 5
    for version in range(10):
        (crawl.table_path / f"_delta_log/{version:020}.json").unlink()
    assert get_counts(crawl.run_job()) == ("refresh", 1800, 0, 0)


ALL_TYPES = """id, id % 2 = 0 AS flag, (id % 2)::TINYINT AS tiny, id::SMALLINT AS small, id::FLOAT AS single,
    id / 7 AS "a b", (id % 2 / 4)::DECIMAL(4, 2) AS price, id::DECIMAL(38, 5) AS large, encode(url) AS bytes,
    DATE '2020-01-01' + nullif(id % 2, 0)::INTEGER AS day, TIMESTAMP '2020-01-01 01:02:03.5' AS "local time",
    TIMESTAMPTZ '2020-01-01 01:02:03+02' AS instant, [id, NULL] AS ids, MAP {url: [id]} AS links,
    if(id % 5, {'at': [TIMESTAMP '2021-01-01'], 'price': 1.5}, NULL) AS detail"""


@pytest.mark.parametrize("options", ["", ', PARTITION_BY (flag, tiny, price, day, "local time")'])
def test_every_delta_type_survives_deletion_rewriting_and_delta_scan(crawl, options):
    for first_id in (0, 10, 1500):
        query = f"SELECT {ALL_TYPES} FROM {crawl.source} WHERE id >= {first_id}"
        change = crawl.run_job(query, options=options)
    assert change.rewritten_row_count == 500
    crawl.plan_job(f"FROM delta_scan('{crawl.table_path}')").commit()
    assert_table_equals(crawl.table_path, query)


@pytest.mark.parametrize("value", ["1::HUGEINT", "[1::UINTEGER]", "{'a': TIME '01:00'}", "INTERVAL 1 DAY", "'1'::JSON"])
def test_type_that_delta_lacks_is_refused(crawl, value):
    with pytest.raises(UnsupportedQueryError, match=r"(HUGEINT|UINTEGER|TIME|INTERVAL|JSON) column odd"):
        crawl.plan_job(f"SELECT {value} AS odd")


@pytest.mark.parametrize("value", ["''", "DATE 'infinity'"])
def test_partition_value_that_delta_would_change_fails(crawl, value):
    with pytest.raises(PermanentTaskError, match="column odd has the value"):
        crawl.plan_job(f"SELECT 1 AS id, {value} AS odd", options=", PARTITION_BY (odd)")


@pytest.mark.parametrize("condition", ["WHERE false", "WHERE id < 0", "LIMIT 0", "LIMIT 10"])
def test_empty_and_limited_results(crawl, condition):
    for query in (f"FROM {crawl.source} {condition}", f"FROM {crawl.source}", f"FROM {crawl.source} {condition}"):
        crawl.run_job(query)
    crawl.plan_job(f"FROM delta_scan('{crawl.table_path}')").commit()
    assert_table_equals(crawl.table_path, query)


@pytest.mark.parametrize("name", ["clean pages", "100%#é"])
def test_table_at_a_path_with_percent_escapes_gets_no_deletion_vector(crawl, name):
    crawl.table_path = crawl.directory / name
    crawl.refresh_with_deletions()
    assert count_stored_rows(crawl.table_path) == 1800


def test_output_with_many_partitions_is_exchanged_by_them(crawl):
    crawl.query = f"SELECT *, id % 100 AS shard FROM {crawl.source}"
    assert "so many values" in crawl.run_job(options=", PARTITION_BY shard").note
    assert len(DeltaTable(crawl.table_path).file_uris()) == 100


def test_deduplication_by_an_aggregate_is_refreshed(crawl):
    crawl.query = f"SELECT unnest(arg_max(pages, id)) FROM {crawl.source} AS pages WHERE id % 10 > 0 GROUP BY url"
    crawl.refresh_with_deletions()
