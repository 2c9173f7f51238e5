"""A job reads one content of each file, even if a replacement keeps its size, modification time and footer."""

import itertools
import os
import random
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from deltalake import DeltaTable, QueryBuilder

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.model.table import TableOptions
from partita.model.task import QueryTask
from tests.support.cluster import wait_until
from tests.support.in_process_cluster import InProcessCluster, draw_scaled_config

FILE_COUNT = 4
DEDUPLICATION = "SELECT DISTINCT ON (id) * FROM '*.{}'"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def cluster(tmp_path):
    return InProcessCluster(tmp_path / "storage")


def change_permissions(path):
    changed_ns = os.stat(path).st_ctime_ns
    wait_until(lambda: os.chmod(path, 0o644) or os.stat(path).st_ctime_ns > changed_ns, "a later change time")


def write_file(path, *ids):
    """All files with equally many ids of three digits have one size, modification time and footer."""
    table = pa.table({"id": ids, "text": [f"page {value} " * 200 for value in ids]})
    if path.endswith(".csv"):
        pyarrow.csv.write_csv(table, path)
    else:
        pq.write_table(table, path, row_group_size=1, compression="none", write_statistics=False)
    os.utime(path, ns=(1, 1))
    change_permissions(path)


def write_files(extension, offset=0):
    """offset moves rows between the files."""
    for index in range(FILE_COUNT):
        write_file(f"{index}.{extension}", 100 + (index + offset) % FILE_COUNT, 200 + (index + offset) % 2)


def submit_query(cluster, query, max_bad_files=0, **settings):
    script = f"COPY ({query}) TO '{os.path.abspath('output')}' (FORMAT parquet)"
    job_settings = JobSettings(task_size_bytes=1, bucket_count=4, **settings)
    return cluster.submit_request(JobRequest(script, job_settings, overwrite=True, max_bad_files=max_bad_files))


def change_before_reads(monkeypatch, cluster, change_input, attempt_indexes):
    """attempt_indexes count the attempts that read input rows. Returns those that have occurred."""

    def change_and_run_attempt(request):
        task = request.assignment.task
        if isinstance(task, QueryTask) and task.file_splits and (index := next(indexes)) in attempt_indexes:
            change_input()
            change_indexes.append(index)
        return run_attempt(request)

    run_attempt, indexes, change_indexes = cluster._runner.run_attempt, itertools.count(), []
    monkeypatch.setattr(cluster._runner, "run_attempt", change_and_run_attempt)
    return change_indexes


def read_rows(query="FROM 'output/*.parquet'"):
    return sorted(duckdb.connect().sql(query).fetchall())


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("extension", ["parquet", "csv"])
@pytest.mark.parametrize("query", ["FROM '*.{}'", DEDUPLICATION])
def test_rows_that_move_between_files_are_read_once(tmp_path, monkeypatch, query, extension, seed):
    cluster = InProcessCluster(tmp_path / "storage", seed, draw_scaled_config(random.Random(seed)), seed // 2)
    write_files(extension)
    job, expected = submit_query(cluster, query.format(extension)), read_rows(query.format(extension))
    change_indexes = change_before_reads(monkeypatch, cluster, lambda: write_files(extension, 1), [1 + seed % 3])
    cluster.run_job(job)
    assert change_indexes and read_rows() == expected


@pytest.mark.parametrize("attempt_index", range(1, 9))
def test_refresh_fetches_the_content_that_it_has_scanned(cluster, monkeypatch, attempt_index):
    query = DEDUPLICATION.format("parquet")
    write_files("parquet")
    cluster.run_job(submit_query(cluster, query, table=TableOptions()))
    write_file("new.parquet", 100, 300)
    change_before_reads(monkeypatch, cluster, lambda: write_file("new.parquet", 301, 100), [attempt_index])
    cluster.run_job(submit_query(cluster, query, table=TableOptions()))
    rows = QueryBuilder().register("pages", DeltaTable("output")).execute("SELECT id FROM pages").read_all()
    assert sorted(pa.table(rows)["id"].to_pylist()) == [row[0] for row in read_rows(query)]


def replace_with_copy(path):
    Path("copy").write_bytes(Path(path).read_bytes())
    os.utime("copy", ns=(1, 1))
    os.rename("copy", path)


@pytest.mark.parametrize("extension", ["parquet", "csv"])
@pytest.mark.parametrize("change_file", [change_permissions, replace_with_copy])
def test_repeated_changes_of_metadata_fail_no_job(cluster, monkeypatch, extension, change_file):
    write_files(extension)
    job = submit_query(cluster, query := DEDUPLICATION.format(extension))
    paths = itertools.cycle(f"{index}.{extension}" for index in range(FILE_COUNT))
    change_indexes = change_before_reads(monkeypatch, cluster, lambda: change_file(next(paths)), range(500))
    cluster.run_job(job)
    assert len(change_indexes) < 500 and read_rows() == read_rows(query)


def test_content_that_keeps_changing_fails_the_job_until_it_is_resumed(cluster, monkeypatch):
    write_file("a.csv", 100)
    job, ids = submit_query(cluster, "FROM 'a.csv'"), itertools.count(101)
    with monkeypatch.context() as patch, pytest.raises(PermanentTaskError, match=r"a\.csv changed after the job"):
        change_before_reads(patch, cluster, lambda: write_file("a.csv", next(ids)), range(500))
        cluster.run_job(job)
    job.resume()
    cluster.run_job(job)
    assert read_rows() == read_rows("FROM 'a.csv'")


def test_all_tasks_detect_the_dialect_in_one_content(cluster, monkeypatch):
    """The first file decides whether 01/02/2026 in the others is a day of January or of February."""

    def write_date(index, date):
        Path(f"{index}.csv").write_text(f"day\n{date}\n")
        os.utime(f"{index}.csv", ns=(1, 1))
        change_permissions(f"{index}.csv")

    for index in range(FILE_COUNT):
        write_date(index, "01/02/2026" if index else "13/03/2026")
    job = submit_query(cluster, query := "FROM read_csv('*.csv', files_to_sniff = 1)")
    change_indexes = change_before_reads(monkeypatch, cluster, lambda: write_date(0, "03/13/2026"), [FILE_COUNT - 1])
    cluster.run_job(job)
    assert change_indexes and read_rows() == read_rows(query)


def test_revision_keeps_a_skipped_file_skipped(cluster, monkeypatch):
    def change_all_permissions():
        for path in Path().glob("*.parquet"):
            change_permissions(path)

    write_files("parquet")
    expected = read_rows("FROM '*.parquet'")
    Path("2a.parquet").write_text("no Parquet file")
    job = submit_query(cluster, "FROM '*.parquet'", max_bad_files=1)
    change_before_reads(monkeypatch, cluster, change_all_permissions, [1])
    assert list(cluster.run_job(job).skipped_files) == [os.path.abspath("2a.parquet")]
    assert read_rows() == expected


@pytest.mark.parametrize("change_blocklist", [os.unlink, lambda path: write_file(path, 101, 102)])
def test_revision_accepts_the_change_of_a_file_that_no_task_needs(cluster, monkeypatch, change_blocklist):
    def change_inputs():
        change_blocklist("blocklist.csv")
        for index in range(FILE_COUNT):
            change_permissions(f"{index}.parquet")

    write_files("parquet")
    write_file("blocklist.csv", 100)
    query = "FROM '*.parquet' ANTI JOIN 'blocklist.csv' USING (id)"
    job, expected = submit_query(cluster, query), read_rows(query)
    change_indexes = change_before_reads(monkeypatch, cluster, change_inputs, [3])
    cluster.run_job(job)
    assert change_indexes and read_rows() == expected
