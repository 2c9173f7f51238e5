"""A system call on a hung mount delays the submission and the exit, even in a daemon thread."""

import os

import pytest

from tests.sources.test_omitted_files import cluster, read_rows, write_output_of_upstream_file

__all__ = ["cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any input of a matched output may be a link to a match")
def test_matched_output_is_read_without_a_call_on_the_mount_of_its_inputs(cluster, monkeypatch):
    def read_link_status(path, read_real_status=os.lstat, **options):
        accessed_names.add(os.path.basename(path))
        return read_real_status(path, **options)

    accessed_names = set()
    write_output_of_upstream_file(cluster, "raw")
    monkeypatch.setattr(os, "lstat", read_link_status)
    assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,), (2,), (3,), (4,)]
    assert "upstream" not in accessed_names
