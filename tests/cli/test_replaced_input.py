"""A glob over several outputs never omits the one that another job is replacing."""

import os
from pathlib import Path

import duckdb
import pytest

from tests.support.cluster import Cluster
from tests.support.command import run_command


@pytest.mark.parametrize(
    ("members", "matching_globs", "other_glob"),
    [
        ([""], ["lake/*/*.parquet", "lake", "lake/day=[12]/part-*"], "lake/*1/*.parquet"),
        (["/kept", "/rejected"], ["lake/*/kept/*.parquet", "lake/**/*.parquet"], "lake/day=[13]/*/*.parquet"),
    ],
)
def test_job_is_refused_between_the_two_renames(tmp_path, monkeypatch, members, matching_globs, other_glob):
    def submit_day(day):
        statements = (f"COPY (SELECT 1 AS id) TO 'lake/day={day}{member}' (FORMAT parquet)" for member in members)
        return cluster.submit_script(";".join(statements), overwrite=True)

    def read_glob(command, glob, exit_code):
        Path("job.sql").write_text(f"COPY (FROM read_parquet('{glob}')) TO 'output' (FORMAT parquet)")
        return run_command(command, "job.sql", exit_code=exit_code)

    monkeypatch.chdir(tmp_path)
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver(crash_point="replace_after_rename")
        cluster.start_worker()
        assert [cluster.wait_for_job(submit_day(day)).state for day in (1, 2)] == ["committed"] * 2
        job = submit_day(2)
        driver.wait_for_crash_point()
        for glob in matching_globs:
            assert "lake/day=2 is absent" in read_glob("explain", glob, 3).stderr
        read_glob("explain", other_glob, 0)
        cluster.start_driver()
        assert cluster.wait_for_job(job).state == "committed"
    assert sorted(os.listdir("lake")) == ["day=1", "day=2"]
    read_glob("run", matching_globs[0], 0)
    assert duckdb.sql("SELECT day FROM 'output/*.parquet' ORDER BY day").fetchall() == [(1,), (2,)]
