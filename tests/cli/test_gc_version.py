"""gc writes records, which a cluster of another version may be unable to read."""

from partita.cli.main import run_command_line
from tests.support.cluster import Cluster, wait_until


def test_gc_refuses_a_cluster_of_another_version(tmp_path, monkeypatch, capfd):
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver()
        wait_until(cluster.get_status, "the driver is ready")
        arguments = ["gc", "--storage", cluster.storage.directory]
        assert run_command_line(arguments) == 0
        monkeypatch.setattr("partita.control.client.__version__", "99.0")
        assert run_command_line(arguments) == 2
        assert "99.0" in capfd.readouterr().err
        driver.kill()
        assert run_command_line(arguments) == 0
