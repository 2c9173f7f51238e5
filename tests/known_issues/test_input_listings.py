"""Inputs that are not yet read as they should be."""

import itertools
import os
from pathlib import Path

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.sources import input_files
from tests.support.in_process_cluster import InProcessCluster


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Names and times equal those beside a crawler alone")
def test_split_after_each_of_five_listings_beside_a_crawler_loses_no_rows(monkeypatch):
    def split_and_read_statuses(self, paths):
        for index in itertools.islice(indexes, 1):
            text = Path(f"{index}.csv").read_text()
            Path(f"{index + 1}.csv").write_text(text[1:])
            Path(f"{index}.csv").write_text(text[:1])
            Path(f"crawled{index}.csv").touch()
        return read_statuses(self, paths)

    Path("0.csv").write_text("content")
    indexes, read_statuses = iter(range(5)), input_files._Matches.read_statuses
    monkeypatch.setattr(input_files._Matches, "read_statuses", split_and_read_statuses)
    files = input_files.list_input_files("csv", ["*.csv"]).files
    assert "".join(Path(file.path).read_text() for file in files) == "content"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="The status equals that after a restore in place")
def test_rewrite_with_equal_size_and_modification_time_fails_the_job(tmp_path):
    cluster, path = InProcessCluster(tmp_path / "storage"), Path("a.csv")
    path.write_text("id\n1\n")
    job = cluster.submit_request(JobRequest(f"COPY (FROM 'a.csv') TO '{tmp_path}/output.parquet'", JobSettings()))
    status = path.stat()
    path.write_text("id\n9\n")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    with pytest.raises(PermanentTaskError, match="changed after the job started"):
        cluster.run_job(job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The file of an empty output has no hive directory")
def test_duckdb_finds_the_hive_keys_beside_an_empty_partitioned_output(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    Path("clean").mkdir()
    for row_count in (0, 1):
        query = f"SELECT range AS id, 'en' AS lang FROM range({row_count})"
        script = f"COPY ({query}) TO '{tmp_path}/clean/{row_count}' (FORMAT parquet, PARTITION_BY (lang))"
        cluster.run_request(JobRequest(script, JobSettings()))
    assert duckdb.sql("FROM read_parquet('clean/**/*.parquet', union_by_name = true)").fetchall() == [(0, "en")]
