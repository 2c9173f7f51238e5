"""A node that is stopped before it serves its storage directory."""

import signal
import subprocess
import sys

import psutil
import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("module", [("partita", "worker"), ("partita.worker",), ("partita", "driver")])
def test_sigterm_during_the_start_gives_exit_code_0(module, tmp_path):
    """The node waits for its storage directory on standard input, after it has started a child or a listener."""
    spill_option = [] if "driver" in module else ["--slots=1", f"--spill-directory={tmp_path}"]
    command = [sys.executable, "-m", *module, "--storage=-", *spill_option]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        node = psutil.Process(process.pid)
        wait_until(lambda: node.children() or node.net_connections(), "the node starts")
        process.send_signal(signal.SIGTERM)
        assert process.wait() == 0
        process.stdout.read()  # Ends when the fork server has exited too.
    assert not list(tmp_path.iterdir())
