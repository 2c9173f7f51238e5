"""`partita verify` gives the same report in the client and on a cluster."""

import json
import os

import pytest

import partita
from partita.api import verification
from tests.support.command import run_command, write_pages


@pytest.mark.parametrize("output_format", ["parquet", "delta"])
def test_cluster_finds_the_same_problems_as_the_client(cluster, workspace, monkeypatch, output_format):
    def verify_output(*options, exit_code):
        return json.loads(run_command("verify", workspace.output, "--json", *options, exit_code=exit_code).stdout)

    cluster.start_worker()
    storage_option = ("--storage", cluster.storage.directory)
    for index in range(6):
        write_pages(workspace.directory / "pages" / f"{index}.parquet", index * 1000)
    workspace.script.write_text("COPY (FROM '{data}/pages/*.parquet') TO '{output}' (FORMAT parquet)")
    run_command(*workspace.get_arguments("--task-size", 1, "--output-format", output_format, *storage_option))
    assert verify_output(*storage_option, exit_code=0) == verify_output(exit_code=0)

    paths = sorted(workspace.output.rglob("part-*"))
    paths[1].unlink()
    with paths[-1].open("r+b") as file:
        os.pwrite(file.fileno(), b"damage", 100)
    report = verify_output(*storage_option, exit_code=1)
    assert report == verify_output(exit_code=1)
    assert [[path.name in problem for problem in report["problems"]].count(True) for path in paths] == [
        0,
        1,
        0,
        0,
        0,
        1,
    ]

    monkeypatch.setattr(verification, "_TASK_BYTES", 1)
    monkeypatch.setattr("partita.storage.verification.xxhash", None)  # This process must read no data file.
    task_count = len(cluster.list_executed_tasks())
    with partita.connect(cluster.storage.directory) as session:
        assert list(session.verify_output(workspace.output).problems) == report["problems"]
    assert len(cluster.list_executed_tasks()) - task_count > len(paths)
    assert not [name for name in cluster.storage.list_directory("scratch") if name.startswith(("verify", "result"))]
