"""A committed overwrite keeps a marker directory that holds another program's file."""

import shutil

import pytest

from partita.sources.errors import ReplacedInputError
from partita.storage import layout
from tests.sources.test_omitted_files import cluster, read_rows, write_output
from tests.storage.test_changes_during_replacement import overwrite_after_callback

__all__ = ["cluster"]


@pytest.mark.xfail(strict=True, raises=ReplacedInputError, reason="the marker is taken for an unfinished overwrite")
def test_glob_is_read_after_the_removal_of_an_output_whose_marker_holds_another_file(cluster, tmp_path):
    def write_marker_file():
        (marker_path,) = output_path.parent.glob(f"{layout.REPLACEMENT_MARKER_PREFIX}*")
        (marker_path / ".DS_Store").touch()

    output_path = tmp_path / "clean/removed"
    write_output(cluster, "SELECT 1 AS id", "clean/other")
    overwrite_after_callback(cluster.storage, output_path, write_marker_file)
    shutil.rmtree(output_path)
    assert read_rows(cluster, "FROM 'clean/*/*.parquet'") == [(1,)]
