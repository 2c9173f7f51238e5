import errno
import os
from functools import partial
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.duckdb_adapter.script import parse_script
from partita.files.posix.real_paths import resolve_real_path
from partita.files.posix.revalidation import revalidate_entry
from partita.model.errors import StorageUnavailableError
from partita.sources.listing import expand_path
from partita.sources.output_reads import select_output_directories
from partita.sources.resolve import resolve_source


@pytest.fixture(autouse=True)
def create_links(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    os.makedirs("real/output")
    (tmp_path / "file").touch()
    for name, target in {"link": "real", "dangling": "link/absent/child", "loop": "loop"}.items():
        os.symlink(target, name)


@pytest.mark.parametrize(
    "path", ["", "/", "link/output/", "link/a/b/", "dangling/a", "dangling/../a", "a/../link", "loop/a", "file/a"]
)
def test_result_equals_that_of_realpath(path):
    assert resolve_real_path(path) == os.path.realpath(path)


def fail_for_link(path, read_status=os.lstat, **options):
    if str(path).endswith("link"):
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return read_status(path, **options)


def test_io_error_does_not_hide_that_a_directory_is_the_output(monkeypatch):
    assert select_output_directories(["link/output"], "real/output") == {"link/output"}
    with monkeypatch.context() as patch, pytest.raises(StorageUnavailableError):
        patch.setattr(os, "lstat", fail_for_link)
        select_output_directories(["link/output"], "real/output")


def test_io_error_does_not_hide_that_two_paths_name_one_table(monkeypatch):
    write_deltalake("real/table", pa.table({"id": [1]}))
    assert resolve_source(duckdb.connect(), "delta_scan", ["link/table"], {})[0].file_count == 1
    with monkeypatch.context() as patch, pytest.raises(StorageUnavailableError):
        patch.setattr(os, "lstat", fail_for_link)
        resolve_source(duckdb.connect(), "delta_scan", ["link/table"], {})


def fail_status_calls(patch, suffix):
    def read_status(read_real_status, path, **options):
        if str(path).endswith(suffix):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read_real_status(path, **options)

    for name in ("stat", "lstat"):
        patch.setattr(os, name, partial(read_status, getattr(os, name)))


def test_io_error_does_not_redirect_an_output(monkeypatch):
    os.symlink("real/output", "current")
    script = "COPY (SELECT 1) TO 'current/../clean' (FORMAT parquet)"
    assert parse_script(script).output_path == os.path.abspath("real/clean")
    with monkeypatch.context() as patch, pytest.raises(StorageUnavailableError):
        fail_status_calls(patch, "current")
        parse_script(script)


@pytest.mark.parametrize(
    ("pattern", "failing_suffix"),
    [("table/**/*.parquet", "_delta_log"), ("real/a[1].parquet", "].parquet")],
)
def test_io_error_hides_no_table_and_no_file_from_a_listing(monkeypatch, pattern, failing_suffix):
    for directory in ("table/_delta_log", "table/_data"):
        os.makedirs(directory)
    Path("real/a[1].parquet").touch()
    with monkeypatch.context() as patch, pytest.raises(StorageUnavailableError):
        fail_status_calls(patch, failing_suffix)
        expand_path(pattern, "parquet", "_manifest.json")


def test_io_error_is_no_absence_in_a_revalidation(monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(OSError, match=os.strerror(errno.EIO)):
        fail_status_calls(patch, "absent")
        revalidate_entry("absent")
