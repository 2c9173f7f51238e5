import errno
import os

import duckdb
import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.client.output_reads import select_output_directories
from partita.model.errors import StorageUnavailableError
from partita.sources.resolve import resolve_source
from partita.storage.real_paths import resolve_real_path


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
