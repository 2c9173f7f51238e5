"""Jobs whose attempts commit prefixes return DuckDB's rows, and their ledgers balance."""

import random

import duckdb
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.execution.query_ranges import QueryRanges
from partita.execution.scan.source_input import SourceRelation
from partita.model.plan import KeyRange
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.model.task import Remainder
from partita.scheduler.graph.graph import JobGraph
from partita.storage.verification import verify_output
from tests.support.delta import assert_table_equals
from tests.support.planting import CLEAN, EARLY, FILTER, LATE, NEWEST, PAGES, TABLE, TOTALS, WINDOW, Jobs
from tests.support.prefixes import force_prefixes

BLOCKLIST = "'{directory}/blocklist.csv'"
ONE_RANGE = (KeyRange(0, 100),)


@pytest.fixture
def jobs(tmp_path):
    return Jobs(tmp_path)


@pytest.fixture
def prefix_sets(monkeypatch):
    """The name of the task set of each prefix that the scheduler has accepted."""
    names, replace_by_prefix = [], JobGraph._replace_by_prefix

    def record_prefix(graph, task, *arguments):
        names.append(task.task_set.name)
        return replace_by_prefix(graph, task, *arguments)

    monkeypatch.setattr(JobGraph, "_replace_by_prefix", record_prefix)
    with force_prefixes(random.Random(0)):
        yield names


def assert_output_equals(jobs, query, is_ordered=False):
    expected = duckdb.sql(query.format(directory=jobs.directory)).fetchall()
    actual = duckdb.sql(f"FROM read_parquet('{jobs.output_path}/**/*.parquet', hive_partitioning = false)").fetchall()
    assert actual == expected if is_ordered else sorted(actual) == sorted(expected)
    assert verify_output(jobs.output_path).problems == ()


@pytest.mark.parametrize(
    ("query", "settings"),
    [
        *((query, LATE) for query in (CLEAN, WINDOW)),
        *((query, EARLY) for query in (CLEAN, WINDOW, FILTER, TOTALS)),
        (f"SELECT id, part FROM {PAGES} WHERE id % 3 > 0", {}),
        (f"SELECT count(*), sum(id), count(DISTINCT url) FROM {PAGES}", {}),
        (f"SELECT id, i FROM {PAGES} LEFT JOIN {BLOCKLIST} USING (url) WHERE i IS NOT NULL OR id < 0", {}),
        (f"SELECT url, count(id), count(i) FROM {PAGES} FULL JOIN {BLOCKLIST} USING (url) GROUP BY url", {}),
        (f"SELECT id FROM {PAGES} UNION ALL SELECT 7", {}),
        (f"SELECT id, (SELECT max(id) FROM {PAGES}) FROM {PAGES}", {}),
        (f"SELECT id FROM {PAGES} WHERE id % 100 = 99 LIMIT 50", {}),
        (f"SELECT id, row_number() OVER (), sum(id) OVER (ORDER BY id) FROM {PAGES}", {}),
        (f"SELECT count(DISTINCT u) FROM (SELECT uuid() AS u FROM {PAGES} USING SAMPLE 77 ROWS)", {}),
        (f"SELECT part, count(*) FROM {PAGES} WHERE id + length(text) < 0 GROUP BY ROLLUP (part)", {}),
        (f"SELECT i FROM {BLOCKLIST} ANTI JOIN (FROM {PAGES} WHERE part = 0) USING (url)", {}),
        (f"WITH RECURSIVE r(n) AS (SELECT id FROM {PAGES} WHERE id % 50 = 49 UNION SELECT n // 3 FROM r) FROM r", {}),
        (NEWEST, {"bucket_output_by": ("url",), "bucket_count": 2}),
    ],
)
@pytest.mark.parametrize("max_fault_count", [0, 4])
def test_prefixes_and_remainders_hold_each_row_once(jobs, prefix_sets, query, settings, max_fault_count):
    jobs.cluster.max_fault_count = max_fault_count
    jobs.run_query(query, task_size_bytes=1 << 30, **settings)
    assert prefix_sets
    assert_output_equals(jobs, query)


@pytest.mark.parametrize("file_format", ["csv", "json"])
def test_prefix_of_text_files_ends_at_a_file(jobs, prefix_sets, file_format):
    for index in range(8):
        duckdb.sql(
            f"COPY (SELECT range AS id, {index} AS part FROM range(50)) TO '{jobs.directory}/t{index}.{file_format}'"
        )
    jobs.run_query(query := f"FROM '{{directory}}/t*.{file_format}' WHERE id > 3", task_size_bytes=1 << 30)
    assert prefix_sets
    assert_output_equals(jobs, query)


@pytest.mark.parametrize("options", ["csv, COMPRESSION gzip", "json, PARTITION_BY (part), WRITE_PARTITION_COLUMNS"])
def test_text_output_of_prefixes_has_each_row_once(jobs, prefix_sets, options):
    query = f"FROM {PAGES} WHERE id > 170".format(directory=jobs.directory)
    script = f"COPY ({query}) TO '{jobs.output_path}' (FORMAT {options})"
    jobs.cluster.run_request(JobRequest(script, JobSettings(task_size_bytes=1 << 30)))
    paths = [str(path) for path in jobs.output_path.rglob("part-*")]
    rows = duckdb.sql(f"FROM read_{options.partition(',')[0]}({paths}, hive_partitioning = false) ORDER BY id")
    assert prefix_sets and rows.fetchall() == duckdb.sql(query).fetchall()


@pytest.mark.parametrize(("query", "settings"), [(FILTER, {}), (CLEAN, LATE), (CLEAN, EARLY)])
def test_prefix_keeps_no_row_of_a_file_whose_later_row_group_is_bad(jobs, prefix_sets, query, settings):
    content = bytearray((path := jobs.directory / "pages-1.parquet").read_bytes())
    offset = pq.read_metadata(path).row_group(2).column(3).data_page_offset
    content[offset : offset + 12] = b"\xff" * 12
    path.write_bytes(content)
    settings = JobSettings(task_size_bytes=1 << 30, **settings)
    jobs.cluster.run_request(JobRequest(jobs.format_script(query), settings, max_bad_files=1))
    path.unlink()
    assert prefix_sets
    assert_output_equals(jobs, query)


def test_append_in_prefixes_omits_the_deleted_rows_of_its_input(jobs, prefix_sets):
    for row_count in (200, 190):
        jobs.write_pages(2, row_count)
        jobs.run_query(NEWEST, ", ROW_GROUP_SIZE 16", task_size_bytes=1 << 30, **TABLE)
    assert list(jobs.output_path.rglob("deletion_vector*"))
    prefix_sets.clear()
    script = f"COPY (FROM delta_scan('{jobs.output_path}')) TO '{jobs.directory}/copy' (FORMAT parquet)"
    settings = JobSettings(task_size_bytes=1 << 30, table=TableOptions(append=True))
    for job_id in ("first", "second"):
        jobs.cluster.run_request(JobRequest(script, settings, job_id=job_id))
    assert prefix_sets
    assert_table_equals(jobs.directory / "copy", f"({NEWEST}) UNION ALL ({NEWEST})".format(directory=jobs.directory))


def test_first_tasks_of_a_stream_with_a_broadcast_join_can_commit_prefixes(jobs, prefix_sets, monkeypatch):
    monkeypatch.setattr("partita.scheduler.graph.task_builder.choose_prefix_policy", lambda *_: "if_cheap")
    status = jobs.run_query(f"FROM {PAGES} ANTI JOIN {BLOCKLIST} USING (url)", task_size_bytes=1 << 30)
    (join,) = (stage for stage in status.stages if stage.description.endswith("anti join"))
    assert join.name in prefix_sets


def test_ordered_output_keeps_its_order(jobs, prefix_sets, monkeypatch):
    monkeypatch.setattr("partita.model.thresholds.SINGLE_SORT_BYTES", 0)
    monkeypatch.setattr("partita.model.thresholds.SORT_RANGE_BYTES", 1000)
    status = jobs.run_query(query := f"FROM {PAGES} ORDER BY md5(text)", bucket_count=2, **EARLY)
    assert prefix_sets
    assert_output_equals(jobs, query, is_ordered=True)
    assert status.output_row_count == 600


def test_fixed_stages_commit_no_prefix_and_shards_do_not_change(jobs, prefix_sets):
    shards = []
    for probability in (0, 1):
        with force_prefixes(random.Random(0), probability):
            status = jobs.run_query(NEWEST, shard_count=3, **EARLY)
        shards.append([pq.read_table(path) for path in sorted(jobs.output_path.glob("*.parquet"))])
    assert shards[0] == shards[1] and len(shards[0]) == 3
    assert status.stages[2].description.startswith("top 1") and not {"stage0", "stage1"} & set(prefix_sets)


def test_refresh_reuses_runs_that_prefixes_wrote(jobs, prefix_sets):
    for index, row_count in enumerate((200, 150, 200)):
        jobs.write_pages(index + 2, row_count)
        status = jobs.run_query(CLEAN, task_size_bytes=1 << 30, **TABLE)
        assert_table_equals(jobs.output_path, CLEAN.format(directory=jobs.directory))
    assert status.reused_file_count and len(set(prefix_sets)) > 2


def list_query_ranges(monkeypatch, seconds_per_key, is_prefix_requested=bool, key_ranges=ONE_RANGE):
    """Each key has 10 MiB."""
    now, queries = [0.0], []
    monkeypatch.setattr("partita.execution.query_ranges.time", type("Clock", (), {"monotonic": lambda: now[0]}))
    ranges = QueryRanges(key_ranges, [(key, 10 << 20) for key in range(100)], 0, is_prefix_requested)
    for key_range in ranges:
        queries.append((key_range.start, key_range.end))
        now[0] += seconds_per_key * (key_range.end - key_range.start)
    return queries, ranges.remainder


def test_queries_of_a_slow_task_take_two_seconds(monkeypatch):
    queries, remainder = list_query_ranges(monkeypatch, 0.5)
    assert queries == [(0, 1), (1, 4), *((key, key + 4) for key in range(4, 100, 4))] and remainder is None


def test_queries_of_a_fast_task_grow_and_span_no_required_boundary(monkeypatch):
    queries, _ = list_query_ranges(monkeypatch, 0.001, key_ranges=(KeyRange(0, 90), KeyRange(90, 100)))
    assert queries == [(0, 1), (1, 4), (4, 8), (8, 16), (16, 32), (32, 64), (64, 90), (90, 100)]


def test_fixed_cost_of_a_query_does_not_shrink_the_queries_to_one_unit(monkeypatch):
    now, queries = [0.0], []
    monkeypatch.setattr("partita.execution.query_ranges.time", type("Clock", (), {"monotonic": lambda: now[0]}))
    for key_range in QueryRanges([KeyRange(0, 6400)], [(key, 1000) for key in range(6400)], 0, bool):
        queries.append(key_range)
        now[0] += 3
    assert queries[:3] == [KeyRange(0, 1), KeyRange(1, 101), KeyRange(101, 201)] and len(queries) <= 65


def test_file_with_a_large_footer_is_scanned_by_one_query(jobs, monkeypatch):
    rows = duckdb.sql("SELECT range AS id, repeat('x', 500) AS text FROM range(2000)").to_arrow_table()
    pq.write_table(rows, jobs.directory / "groups.parquet", row_group_size=2)
    scanned_ranges, select_range = [], SourceRelation.select_range

    def record_range(source, key_range):
        scanned_ranges.append(key_range)
        select_range(source, key_range)

    monkeypatch.setattr(SourceRelation, "select_range", record_range)
    query = "SELECT id FROM '{directory}/groups.parquet' WHERE id % 3 > 0"
    status = jobs.run_query(query, task_size_bytes=1 << 30)
    assert len(scanned_ranges) == status.stages[-1].task_count
    assert_output_equals(jobs, query)


def test_request_ends_a_task_after_its_first_query_unless_it_is_nearly_done(monkeypatch):
    assert list_query_ranges(monkeypatch, 0.5, lambda: True) == ([(0, 1)], Remainder(KeyRange(1, 100), 0.99))
    assert list_query_ranges(monkeypatch, 0.001, lambda: True)[1] is None


@pytest.mark.parametrize(("prefix_share", "expected_end"), [(0.01, 1), (0.14, 1), (0.16, 2), (0.5, 5), (0.9, 10)])
def test_planned_prefix_ends_at_the_nearest_unit(prefix_share, expected_end):
    ranges = QueryRanges([KeyRange(0, 10)], [(key, 10 << 20) for key in range(10)], 0, bool, prefix_share)
    assert list(ranges)[-1].end == expected_end
    assert (ranges.remainder and ranges.remainder.key_range) == (
        KeyRange(expected_end, 10) if expected_end < 10 else None
    )
