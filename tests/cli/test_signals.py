import signal
import subprocess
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
INTERRUPTED_IMPORT_CODE = """
import os, signal, sys
from partita.cli.main import main

def interrupt_import(event, arguments, process_id=os.getpid()):
    if event == "import" and arguments[0] == "_duckdb" and os.getpid() == process_id:
        try:
            signal.raise_signal(signal.SIGTERM)
        except KeyboardInterrupt:
            os._exit(134)

sys.addaudithook(interrupt_import)
main()
"""
"""Sends SIGTERM during the import of DuckDB's extension module, and aborts on an exception as that module does."""
INTERRUPTED_QUERY_CODE = """
import signal
from partita.api.catalog import Catalog
from partita.cli.main import main

def interrupt_query(*_):
    try:
        signal.raise_signal(signal.SIGTERM)
    except KeyboardInterrupt:
        raise RuntimeError("Query interrupted")

Catalog.define_query = interrupt_query
main()
"""
"""Sends SIGTERM in place of a planning query, and replaces KeyboardInterrupt as DuckDB does."""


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


@pytest.mark.parametrize("name", ["run", "explain"])
def test_signal_while_duckdb_initializes_gives_exit_code_130(workspace, name):
    command = [sys.executable, "-c", INTERRUPTED_IMPORT_CODE, name, *map(str, workspace.get_arguments()[1:])]
    result = subprocess.run(command, capture_output=True, check=False)
    assert result.returncode == 130, result
    assert not workspace.output.exists()


def test_signal_during_a_query_of_verify_gives_exit_code_130(workspace, cluster):
    storage_arguments = ["--storage", str(cluster.storage.directory)]
    assert finish_command(start_command(*workspace.get_arguments("--slots=1"))).exit_code == 0
    command = [sys.executable, "-c", INTERRUPTED_QUERY_CODE, "verify", str(workspace.output), *storage_arguments]
    result = subprocess.run(command, capture_output=True, check=False)
    assert result.returncode == 130, result
