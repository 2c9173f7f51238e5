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
