"""LIMIT and --sample-files leave most input files unread."""

import json

import pytest

from tests.support.command import run_command, write_pages
from tests.support.local_job import run_job

FILE_COUNT = 40


@pytest.fixture(autouse=True)
def write_input(workspace):
    for index in range(FILE_COUNT):
        write_pages(workspace.directory / "crawl" / f"{index:02}.parquet", index * 100, 0 if index < 3 else 100)


def write_script(workspace, clauses):
    workspace.script.write_text(f"COPY (FROM '{{data}}/crawl/*.parquet' {clauses}) TO '{{output}}' (FORMAT parquet)")


def read_manifest(workspace):
    return json.loads((workspace.output / "_manifest.json").read_text())


@pytest.mark.parametrize(("step", "file_count"), [(10, 32), (300, 32), (1000, FILE_COUNT)])
def test_limit_ends_the_snapshot_and_the_scan(workspace, step, file_count):
    write_script(workspace, f"WHERE id % {step} = 0 LIMIT 5 OFFSET 1")
    run_job(workspace)
    assert len(read_manifest(workspace)["inputs"][0]["files"]) == file_count
    workspace.assert_output_is_exact()


def test_file_sample_is_marked_and_projected(workspace):
    write_script(workspace, "WHERE id % 2 = 0")
    result = run_command(*workspace.get_arguments("--slots", 1, "--sample-files", "10%", "--json"))
    assert "sample, from 4 of the 40 files" in result.stderr and "The full job would read" in result.stderr
    manifest = read_manifest(workspace)
    assert (manifest["row_count"], manifest["sample"]["file_count"]) == (200, 4)
    projected_bytes = json.loads(result.stdout)["sample"]["projected_input_bytes"]
    assert projected_bytes == pytest.approx(run_job(workspace, "--overwrite")["input_bytes"], rel=0.1)
