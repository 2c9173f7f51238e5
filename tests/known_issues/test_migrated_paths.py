"""Relative paths of a job of an earlier release, which stored no working directory."""

import pytest

from partita.driver.migration import read_or_migrate_plan
from partita.model.errors import MigrationError
from tests.storage.test_migration import submit_earlier_job, write_file
from tests.support.cluster import Cluster


@pytest.mark.xfail(strict=True, raises=MigrationError, reason="no source of the plan reveals the working directory")
def test_relative_input_that_the_plan_omits(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_file("pages.parquet", "SELECT 1 AS id")
    with Cluster(tmp_path) as cluster:
        plan = read_or_migrate_plan(submit_earlier_job(cluster, "FROM 'pages.parquet' WHERE false"))
    assert [column.name for column in plan.sink.columns] == ["id"]


@pytest.mark.xfail(strict=True, raises=MigrationError, reason="both lists have the same description")
def test_long_path_lists_with_equal_first_path_and_length(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for index in range(7):
        write_file(f"{index}.parquet", f"SELECT {index} AS id")
    path_lists = [
        [f"{tmp_path}/0.parquet", *(f"{index}.parquet" for index in indices)] for indices in [(1, 2, 3), (4, 5, 6)]
    ]
    query = " UNION ALL ".join(f"FROM read_parquet({paths})" for paths in path_lists)
    with Cluster(tmp_path) as cluster:
        plan = read_or_migrate_plan(submit_earlier_job(cluster, query))
    assert [source.file_count for source in plan.sources] == [4, 4]
