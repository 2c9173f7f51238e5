import os
import shutil

import pytest

from partita.model.job import Failure
from tests.support.cluster import Cluster
from tests.support.command import run_command
from tests.support.jobs import create_job


@pytest.mark.parametrize("is_truncated", [False, True])
def test_unreadable_records_of_one_job_block_no_other(workspace, is_truncated):
    with Cluster(workspace.directory) as cluster:
        store = create_job(cluster.storage, "old", workspace.directory / "old")
        store.commit_latest_decision(Failure("the cause"))
        directory = cluster.storage.resolve_path(store.record_directory)
        if is_truncated:
            os.truncate(f"{directory}/decision-0", 7)
        else:
            shutil.rmtree(directory)
            os.mkdir(directory)
        cluster.start_driver()
        cluster.start_worker()
        options = ("--storage", cluster.storage.directory)
        run_command(*workspace.get_arguments(*options))
        output = run_command("status", *options).stdout
    assert "committed" in output and "unreadable job" in output
