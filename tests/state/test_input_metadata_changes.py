"""A new change time of an input file neither fails a running job nor repeats a task."""

import itertools
import os

import duckdb
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.model.settings import JobSettings
from partita.model.task import QueryTask
from tests.support.cluster import wait_until
from tests.support.in_process_cluster import InProcessCluster

FILE_COUNT = 4
DEDUPLICATION = "SELECT DISTINCT ON (id) * FROM '*.{}'"


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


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


def submit_query(cluster, query):
    script = f"COPY ({query}) TO '{os.path.abspath('output')}' (FORMAT parquet)"
    return cluster.submit_request(JobRequest(script, JobSettings(task_size_bytes=1, bucket_count=4), overwrite=True))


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


def create_and_remove_link(path):
    os.link(path, "backup")
    os.unlink("backup")


def move_and_restore_file(path):
    os.rename(path, "moved")
    os.rename("moved", path)


@pytest.mark.parametrize("extension", ["parquet", "csv"])
@pytest.mark.parametrize("change_file", [change_permissions, create_and_remove_link, move_and_restore_file])
def test_metadata_changes_repeat_no_read(tmp_path, monkeypatch, extension, change_file):
    def count_reads(storage_name, change_input):
        cluster = InProcessCluster(tmp_path / storage_name)
        change_indexes = change_before_reads(monkeypatch, cluster, change_input, range(500))
        cluster.run_job(submit_query(cluster, query))
        assert read_rows() == read_rows(query)
        return len(change_indexes)

    write_files(extension)
    query = DEDUPLICATION.format(extension)
    paths = itertools.cycle(f"{index}.{extension}" for index in range(FILE_COUNT))
    expected_count = count_reads("control", lambda: None)
    assert count_reads("storage", lambda: change_file(next(paths))) == expected_count >= FILE_COUNT
