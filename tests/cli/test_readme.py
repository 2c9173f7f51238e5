"""The README's shell examples run, on fewer rows, and end as their comments say."""

import os
import re
import subprocess
import sys
from pathlib import Path

from tests.support.cluster import TIMEOUT_SECONDS
from tests.support.command import run_command

ROOT = Path(__file__).parents[2]
# The clusters use two cores, and each command's name and exit code are logged.
PRELUDE = f"""
python() {{ {sys.executable} "$@"; }}
partita() {{ taskset -c $CORES {sys.executable} -m partita "$@"; echo "$1 $?" >> exit_codes; }}
"""


def test_examples_of_the_readme(tmp_path: Path) -> None:
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / "README.md").read_text(), re.DOTALL)
    script = "".join(block for block in blocks if "partita run" in block).replace("source .venv/bin/activate\n", "")
    script = re.sub(r"--rows-per-file \d+", "--rows-per-file 100 --processes 2", script)
    (tmp_path / "examples").symlink_to(ROOT / "examples")
    environment = {name: value for name, value in os.environ.items() if name != "PARTITA_STORAGE"}
    environment["CORES"] = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    try:
        subprocess.run(
            ["bash", "-c", PRELUDE + script], cwd=tmp_path, env=environment, check=True, timeout=TIMEOUT_SECONDS
        )
    finally:
        if (tmp_path / "storage").exists():
            run_command("cluster", "stop", "--storage", tmp_path / "storage")

    results = (tmp_path / "exit_codes").read_text().splitlines()
    expected_failures = ["cancel 1", "wait 1"] if (tmp_path / "first").exists() else ["wait 1"]
    assert [result for result in results if not result.endswith(" 0")] == expected_failures
    assert results.count("verify 0") == 2
