import signal
import sys

import psutil
import pytest

from tests.support.cluster import wait_until
from tests.support.command import finish_command, start_command

SLOW_SCRIPT = """
SET VARIABLE maximum = (SELECT max(hash(id, range)) FROM '{data}/pages/0.parquet', range(1000000000000));
COPY (SELECT getvariable('maximum') AS maximum) TO '{output}' (FORMAT parquet);
"""
# The test process may have inherited SIG_IGN from a shell.
LAUNCHER_CODE = "import os, signal, sys; signal.signal(2, signal.SIG_DFL); os.execv(sys.argv[1], sys.argv[1:])"
QUERY_CPU_SECONDS = 5
"""Far more than the command needs to reach the query."""


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
@pytest.mark.parametrize("mode", ["local", "shared", "explain"])
def test_signal_during_a_planning_query_gives_exit_code_130(workspace, cluster, mode, signal_number):
    workspace.script.write_text(SLOW_SCRIPT)
    options = {"local": ["--slots=1"], "shared": ["--storage", cluster.storage.directory], "explain": []}[mode]
    arguments = ["explain" if mode == "explain" else "run", *workspace.get_arguments(*options)[1:]]
    process = start_command(*arguments, launcher=[sys.executable, "-c", LAUNCHER_CODE])
    try:
        wait_until(lambda: psutil.Process(process.pid).cpu_times().user > QUERY_CPU_SECONDS, "the query runs")
    finally:
        process.send_signal(signal_number)
        result = finish_command(process)
    assert result.exit_code == 130, result
    assert ("interrupted" in result.stderr) == (mode != "explain")
