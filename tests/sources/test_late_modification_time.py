"""MooseFS can advance the modification time of another program's file up to a second after its close."""

import os
import time
from pathlib import Path
from unittest import mock

import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.sources import versions
from partita.sources.input_files import MAX_RELISTING_COUNT, list_input_files
from partita.sources.resolve import resolve_source
from partita.sources.resolved_inputs import ResolvedInputs
from partita.storage.mount import initialize_storage
from tests.sources.test_concurrent_listings import write_at_later_time
from tests.support.delta import TableJob
from tests.support.jobs import commit_job, create_job

NOW = 1_700_000_000


@pytest.fixture(autouse=True)
def sleep(tmp_path, monkeypatch):
    """Emulates a network mount at the time NOW, and returns the mock of the listing's wait."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(versions, "is_on_network_mount", lambda path: True)
    monkeypatch.setattr(versions, "time", clock := mock.Mock(time, time=lambda: NOW))
    return clock.sleep


def write_file(name, modified_seconds, text="id\n1\n"):
    Path(name).write_text(text)
    os.utime(name, (modified_seconds, modified_seconds))


def list_times(pattern="*.csv"):
    return [file.planned_version.modified_ns / 10**9 for file in list_input_files("csv", [pattern]).files]


@pytest.mark.parametrize("pattern", ["a.csv", "*.csv"])
@pytest.mark.parametrize("age_seconds", [-20, 1, 20])
def test_listing_has_the_late_time(sleep, pattern, age_seconds):
    write_file("a.csv", NOW - age_seconds)
    sleep.side_effect = lambda _: write_file("a.csv", NOW - age_seconds + 1)
    assert list_times(pattern) == [NOW - age_seconds + 1]
    sleep.assert_called_once_with(2)


@pytest.mark.parametrize(("age_seconds", "is_remote"), [(30, True), (-3600, True), (0.5, True), (1, False)])
def test_other_files_cause_no_wait(sleep, monkeypatch, age_seconds, is_remote):
    monkeypatch.setattr(versions, "is_on_network_mount", lambda path: is_remote)
    write_file("a.csv", NOW - age_seconds)
    assert list_times() == [NOW - age_seconds]
    sleep.assert_not_called()


def test_file_that_is_still_growing_keeps_its_listed_version(sleep):
    write_file("a.csv", NOW)
    sleep.side_effect = lambda _: write_file("a.csv", NOW + 1, "id\n1\n2")
    assert list_times() == [NOW]


def test_rows_that_a_rewrite_of_equal_size_moves_are_listed(sleep):
    def move_row(_):
        write_file("b.csv", NOW + 1)
        write_file("a.csv", NOW + 2, "id\n2\n")

    write_file("a.csv", NOW)
    sleep.side_effect = move_row
    assert list_times() == [NOW + 2, NOW + 1]


def test_crawler_does_not_starve_the_listing(sleep):
    def add_file(_):
        write_file(f"{sleep.call_count - 1}.csv", NOW + 1)
        write_file(f"{sleep.call_count}.csv", NOW)

    write_file("0.csv", NOW)
    sleep.side_effect = add_file
    assert list_times() == [NOW + 1] * (1 + MAX_RELISTING_COUNT)


def test_rewrite_during_the_last_wait_loses_no_rows(sleep):
    def add_file(_):
        if sleep.call_count <= 1 + MAX_RELISTING_COUNT:
            write_file(f"{sleep.call_count}.csv", NOW)
            write_file(f"{sleep.call_count - 1}.csv", NOW + 1, "id\n2\n")
        if sleep.call_count == 1 + MAX_RELISTING_COUNT:
            write_at_later_time(Path(f"{MAX_RELISTING_COUNT}.csv"), "id\n2\n")

    write_file("0.csv", NOW)
    sleep.side_effect = add_file
    assert [Path(file.path).read_text() for file in list_input_files("csv", ["*.csv"]).files].count("id\n1\n") == 1


def test_wait_does_not_separate_the_listings_of_two_inputs(sleep):
    def add_files(_):
        for name in ("blocked", "pages"):
            write_file(f"{name}{sleep.call_count - 1}.csv", NOW + 1)
            write_file(f"{name}{sleep.call_count}.csv", NOW)

    inputs = ResolvedInputs()
    for name in ("blocked", "pages"):
        write_file(f"{name}.csv", 0)
        inputs.listings["csv", (f"{name}*",), False] = list_input_files("csv", [f"{name}*"])
    sleep.side_effect = add_files
    sleep(0)
    assert inputs.synchronize()
    for listing in inputs.listings.values():
        assert [file.planned_version.modified_ns / 10**9 for file in listing.files] == [0, NOW + 1, NOW + 1]


def test_table_file_has_the_late_time(sleep, tmp_path):
    write_deltalake(tmp_path, pa.table({"id": [1]}))
    (path,) = tmp_path.glob("*.parquet")
    os.utime(path, (NOW, NOW))
    sleep.side_effect = lambda _: os.utime(path, (NOW, NOW + 1))
    _, (file,) = resolve_source(duckdb.connect(), "delta_scan", [str(tmp_path)], {})
    assert file.planned_version.modified_ns == (NOW + 1) * 10**9


def test_committed_output_causes_no_wait(sleep, tmp_path):
    commit_job(create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "output"), [1])
    TableJob("SELECT 1 AS id", tmp_path / "table").commit()
    for path in [*tmp_path.glob("output/part-*"), *tmp_path.glob("table/_data/*/part-*")]:
        os.utime(path, (NOW, NOW))
    assert len(list_input_files("parquet", ["output/*.parquet"]).files) == 1
    assert len(resolve_source(duckdb.connect(), "delta_scan", ["table"], {})[1]) == 1
    sleep.assert_not_called()
