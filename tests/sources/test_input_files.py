"""A listing holds each committed file of the input and nothing else, or the job is refused."""

import itertools
import os
from pathlib import Path

import duckdb
import pytest

from partita.duckdb_adapter.reader_options import FILE_OPTIONS, LISTING_OPTIONS, READER_FORMATS, REFUSED_OPTIONS
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.sources import errors, resolved_inputs
from partita.sources.resolved_inputs import list_input_files
from partita.sources.versions import read_metadata
from partita.storage.layout import TOMBSTONE_NAME
from tests.support.input_versions import read_version


@pytest.fixture(autouse=True)
def change_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(errors, "_RETRY_DELAYS_SECONDS", (0,))


def create_files(*paths):
    for path in map(Path, paths):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("content")


def list_paths(pattern):
    return list_input_files("parquet", [pattern]).expanded_paths


@pytest.mark.parametrize(
    ("link", "target", "pattern"),
    [
        ("in/b.parquet", "absent", "in/*.parquet"),
        ("in/b.parquet", "absent", "in/b.parquet"),
        ("in/day", "absent", "in"),
        ("in/day", "absent", "in/*/*.parquet"),
        ("in/x/clean", "absent", "in/*/clean/*.parquet"),
        ("in/day", "../other", "in"),
        ("in/day", "..", "in/**/*.parquet"),
        ("in/b.parquet", "../other/deep/c.parquet", "in/**"),
    ],
)
def test_symlink_that_duckdb_would_skip_is_refused(link, target, pattern):
    create_files("in/a.parquet", "in/x/a.parquet", "in/y/clean/a.parquet", "other/deep/c.parquet")
    os.symlink(target, link)
    with pytest.raises(PlanningError, match=f"{link} is a symbolic link"):
        list_paths(pattern)


@pytest.mark.parametrize(("name", "target"), [("latest", "x"), ("logs", "../logs"), ("README.md", "absent")])
def test_symlink_that_hides_no_input_is_skipped(name, target):
    create_files("in/x/a.parquet", "logs/run.log")
    os.symlink(".", "logs/cycle")
    os.symlink(target, f"in/{name}")
    assert list_paths("in") == ["in/x/a.parquet"]


@pytest.mark.parametrize(
    ("work_path", "refused_pattern", "explicit_pattern"),
    [
        ("in/_temporary/0/a.parquet", "in", "in/_temporary"),
        ("in/.spark-staging-1/a.parquet", "in/*/*.parquet", "in/.*/*.parquet"),
        ("in/_delta_log/1.checkpoint.parquet", "in/**/*.parquet", "*/_delta_log/*"),
        ("in/_k=1/.b.parquet", "in/*/*.parquet", "in/*/.*.parquet"),
        ("in/_k=1/a.parquet._COPYING_", "in/*/*", "in/*/*._COPYING_"),
    ],
)
def test_work_files_are_read_only_by_name(work_path, refused_pattern, explicit_pattern):
    create_files("in/_k=1/a.parquet")
    assert list_paths(refused_pattern) == ["in/_k=1/a.parquet"]
    create_files(work_path)
    with pytest.raises(PlanningError, match=work_path):
        list_paths(refused_pattern)
    assert list_paths(explicit_pattern) == [work_path]


@pytest.mark.parametrize("pattern", ["in", "in/*/*/*", "in/*/clean/*"])
@pytest.mark.parametrize("failure_count", [1, 100])
def test_directory_that_disappears_is_not_taken_for_empty(monkeypatch, pattern, failure_count):
    def scan_during_remount(path):
        if path.startswith("in/b/") and next(failures, False):
            raise FileNotFoundError(2, "No such file or directory", path)
        return scan_directory(path)

    create_files("in/a/clean/1.parquet", "in/b/clean/1.parquet", "in/c/notes.md")
    scan_directory, failures = os.scandir, iter([True] * failure_count)
    with monkeypatch.context() as patches:
        patches.setattr(os, "scandir", scan_during_remount)
        if failure_count == 1:
            assert list_paths(pattern) == ["in/a/clean/1.parquet", "in/b/clean/1.parquet"]
        else:
            with pytest.raises(StorageUnavailableError, match="in/b/ disappeared"):
                list_paths(pattern)


def call_before_each_stat(monkeypatch, function):
    def read_statuses(paths, *arguments, **options):
        function()
        return read_metadata(paths, *arguments, **options)

    monkeypatch.setattr(resolved_inputs, "read_metadata", read_statuses)


@pytest.mark.parametrize("rewrite_count", [1, 2, 3])
@pytest.mark.parametrize("path_format", ["in/day=0/{}.parquet", "in/day={}/0.parquet"])
def test_rewrite_before_the_stat_calls_loses_no_rows(monkeypatch, rewrite_count, path_format):
    def split_newest_file():
        for index in itertools.islice(indexes, 1):
            old_path, new_path = Path(path_format.format(index)), Path(path_format.format(index + 1))
            create_files(new_path)
            new_path.write_text(old_path.read_text()[1:])
            old_path.write_text(old_path.read_text()[:1])

    create_files(path_format.format(0))
    indexes = iter(range(rewrite_count))
    call_before_each_stat(monkeypatch, split_newest_file)
    files = list_input_files("parquet", ["in/*/*.parquet"]).files
    assert "".join(Path(file.path).read_text() for file in files) == "content"
    assert [file.planned_version for file in files] == [read_version(file.path) for file in files]


def test_continually_added_files_fail_no_listing(monkeypatch):
    create_files("in/0.parquet")
    indexes = itertools.count(1)
    call_before_each_stat(monkeypatch, lambda: create_files(f"in/{next(indexes)}.parquet"))
    assert list_paths("in")[:2] == ["in/0.parquet", "in/1.parquet"]


def test_stale_view_of_a_replaced_output_is_not_taken_for_empty():
    create_files("in/a/1.parquet", f"in/b/{TOMBSTONE_NAME}")
    with pytest.raises(StorageUnavailableError, match="in/b/ was replaced"):
        list_paths("in/*/*.parquet")


@pytest.mark.parametrize("prefix", ["file:", "file://", "file://localhost"])
def test_file_url_is_a_path(tmp_path, prefix):
    create_files("a.parquet")
    assert list_paths(f"{prefix}{tmp_path}/*.parquet") == [f"{tmp_path}/a.parquet"]


@pytest.mark.parametrize("function_name", sorted(READER_FORMATS.keys() - {"delta_scan", "read_files"}))
def test_every_reader_option_is_classified(function_name):
    sql = "SELECT DISTINCT unnest(parameters[2:]) FROM duckdb_functions() WHERE function_name = ?"
    names = {name for (name,) in duckdb.execute(sql, [function_name]).fetchall()}
    assert names - REFUSED_OPTIONS.keys() == LISTING_OPTIONS | FILE_OPTIONS[READER_FORMATS[function_name]]
