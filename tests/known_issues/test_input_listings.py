"""Inputs that are not yet read as they should be."""

import itertools
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PermanentTaskError, PlanningError
from partita.model.settings import JobSettings
from partita.sources import input_files, resolved_inputs
from tests.state.test_input_metadata_changes import (
    change_before_reads,
    read_rows,
    submit_query,
    write_file,
    write_files,
)
from tests.support.in_process_cluster import InProcessCluster


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@contextmanager
def suppress_changed_input_error():
    try:
        yield
    except PermanentTaskError as error:
        if "changed after the job started" not in str(error):
            raise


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Two independent crawlers leave the same listings")
def test_two_inputs_that_grow_during_every_listing_are_read_at_one_moment(monkeypatch):
    def add_and_list_files(*arguments):
        index = next(indexes)
        for name in names:
            Path(f"{name}{index}.csv").touch()
        return input_files.list_input_files(*arguments)

    inputs, indexes, names = resolved_inputs.ResolvedInputs(), itertools.count(), ("blocked", "pages")
    for arguments in (("csv", (f"{name}*",), False) for name in names):
        inputs.listings[arguments] = add_and_list_files(*arguments)
    monkeypatch.setattr(resolved_inputs, "list_input_files", add_and_list_files)
    inputs.synchronize()
    assert len({len(listing.files) for listing in inputs.listings.values()}) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The status equals that after a restore in place")
def test_rewrite_with_equal_size_and_modification_time_before_the_snapshot_loses_no_rows(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    write_file("a.csv", 100)
    job = submit_query(cluster, "SELECT id FROM '*.csv'")
    write_file("b.csv", 100)
    write_file("a.csv", 101)
    with suppress_changed_input_error():
        cluster.run_job(job)
        assert (100,) in read_rows()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The statuses equal those after a chmod")
@pytest.mark.parametrize("extension", ["parquet", "csv"])
def test_rewrite_with_equal_size_and_time_during_the_scan_repeats_no_rows(tmp_path, monkeypatch, extension):
    cluster, query = InProcessCluster(tmp_path / "storage"), f"SELECT id FROM '*.{extension}'"
    write_files(extension)
    job, expected = submit_query(cluster, query), read_rows(query)
    change_before_reads(monkeypatch, cluster, lambda: write_files(extension, 1), [1])
    with suppress_changed_input_error():
        cluster.run_job(job)
        assert read_rows() == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The file of an empty output has no hive directory")
def test_duckdb_finds_the_hive_keys_beside_an_empty_partitioned_output(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    Path("clean").mkdir()
    for row_count in (0, 1):
        query = f"SELECT range AS id, 'en' AS lang FROM range({row_count})"
        script = f"COPY ({query}) TO '{tmp_path}/clean/{row_count}' (FORMAT parquet, PARTITION_BY (lang))"
        cluster.run_request(JobRequest(script, JobSettings()))
    assert duckdb.sql("FROM read_parquet('clean/**/*.parquet', union_by_name = true)").fetchall() == [(0, "en")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A compaction leaves the same manifest and files")
def test_nightly_job_does_not_read_its_own_output_after_all_its_inputs_were_removed(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    script = f"COPY (SELECT id FROM '*.parquet') TO '{tmp_path}/clean.parquet' (FORMAT parquet)"
    write_file("night-1.parquet", 100)
    cluster.run_request(JobRequest(script, JobSettings()))
    Path("night-1.parquet").unlink()
    write_file("night-2.parquet", 200)
    Path("night-2.parquet").touch()  # With equal size, time and footer, it would count as the renamed input.
    try:
        cluster.run_request(JobRequest(script, JobSettings(), overwrite=True))
    except PlanningError as error:
        if "a glob matches the output" not in str(error):
            raise
    else:
        assert read_rows("FROM 'clean.parquet/*.parquet'") == [(200,)]
