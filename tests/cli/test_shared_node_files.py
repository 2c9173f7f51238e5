"""`cluster start` after another user's cluster has left its logs and process records."""

import os
import stat

import pytest

from partita.client.background_cluster import BackgroundCluster
from partita.storage.mount import initialize_storage
from tests.support.command import run_command


@pytest.mark.skipif(os.geteuid() != 0, reason="chown needs root")
def test_start_writes_to_no_file_of_another_user(tmp_path):
    node_directory = BackgroundCluster(initialize_storage(tmp_path)).node_directory
    node_directory.mkdir()
    paths = [node_directory / "driver.log", node_directory / "driver.json"]
    for path in paths:
        path.write_text("earlier")
        os.chown(path, 27501, -1)
    try:
        run_command("cluster", "start", "--storage", tmp_path, "--workers=1", "--slots=1")
        assert [path.stat().st_uid for path in paths] == [0, 0]
    finally:
        run_command("cluster", "stop", "--storage", tmp_path)
    assert [path.read_text() for path in node_directory.glob("driver.*.log")] == ["earlier"]


def test_group_can_read_the_process_records_under_any_umask(tmp_path):
    tmp_path.chmod(0o2770)
    node_directory = BackgroundCluster(initialize_storage(tmp_path)).node_directory
    launcher = ("sh", "-c", 'umask 077; exec "$@"', "sh")
    try:
        run_command("cluster", "start", "--storage", tmp_path, "--workers=1", "--slots=1", launcher=launcher)
        readable_names = {path.name for path in node_directory.iterdir() if path.stat().st_mode & stat.S_IRGRP}
        assert readable_names == {"driver.json", "worker0.json", "start-options", "web-port"}
    finally:
        run_command("cluster", "stop", "--storage", tmp_path)
