"""A child that keeps its parent's interpreter must see what a new interpreter would."""

import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

PROBE = """
import gc, json, os, signal, sys
state = {
    "has_parent_state": hasattr(sys, "parent_marker"),
    "descriptors": sorted(os.listdir("/proc/self/fd")),
    "handlers": [repr(signal.getsignal(number)) for number in (signal.SIGINT, signal.SIGTERM, signal.SIGPIPE)],
    "variable": os.environ["PROBE_VARIABLE"],
    "arguments": sys.argv[1:],
    "path": sys.path,
    "input": sys.stdin.read(),
    "is_gc_enabled": gc.isenabled(),
}
print(json.dumps(state))
sys.exit(7)
"""
PARENT = """
import atexit, os, signal, subprocess, sys
from partita.control.spawn import start_module
{setup}
sys.parent_marker = True
os.set_inheritable(os.pipe()[1], True)
signal.signal(signal.SIGTERM, signal.default_int_handler)
atexit.register(os.write, 2, b"parent exited")
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
child = start_module("probe", ["a b"], dict(PROBE_VARIABLE="1"), may_skip_exec={may_skip_exec}, **pipes)
print(child.communicate(b"line")[0].decode())
sys.exit(child.returncode)
"""


def run_probe(directory: Path, may_skip_exec: bool, setup: str = "") -> dict[str, Any]:
    (directory / "probe.py").write_text(PROBE)
    command = [sys.executable, "-c", PARENT.format(setup=setup, may_skip_exec=may_skip_exec)]
    result = subprocess.run(command, env=os.environ | {"PYTHONPATH": str(directory)}, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (7, "parent exited")
    return json.loads(result.stdout)


def test_child_without_exec_has_the_state_of_a_new_interpreter(tmp_path: Path) -> None:
    forked, executed = run_probe(tmp_path, True), run_probe(tmp_path, False)
    assert forked.pop("has_parent_state") and not executed.pop("has_parent_state")
    assert forked == executed


@pytest.mark.parametrize(
    "setup",
    [
        "import threading; threading.Thread(target=signal.pause, daemon=True).start()",
        "import faulthandler; faulthandler.dump_traceback_later(3600)",  # Starts a native thread.
        "import asyncio",
    ],
)
def test_parent_with_threads_or_an_event_loop_starts_a_new_interpreter(tmp_path: Path, setup: str) -> None:
    assert not run_probe(tmp_path, True, setup)["has_parent_state"]
