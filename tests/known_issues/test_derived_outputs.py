"""A glob matches an output, and another that was computed from it through a symbolic link."""

import os
import shutil
from contextlib import suppress

import pytest

from partita.model.errors import PlanningError
from tests.sources.test_omitted_files import cluster, read_rows, write_output

__all__ = ["cluster"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an input without the name of a match is not resolved")
def test_glob_does_not_read_both_a_rewritten_output_and_one_derived_through_a_link(cluster):
    write_output(cluster, "SELECT 1 AS id", "clean/source.parquet")
    os.symlink("clean/source.parquet", "latest")
    write_output(cluster, "FROM 'latest/*.parquet'", "clean/derived.parquet")
    shutil.rmtree("clean/source.parquet")
    write_output(cluster, "SELECT 1 AS id", "clean/source.parquet")
    with suppress(PlanningError):
        assert read_rows(cluster, "FROM 'clean/*.parquet'") == [(1,)]
