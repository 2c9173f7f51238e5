"""The shell examples of the README and the guide run, on fewer rows, and the links of all pages resolve."""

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


def run_examples(page: str, tmp_path: Path) -> list[str]:
    blocks = re.findall(r"```sh\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    script = "".join(block for block in blocks if "make demo" not in block).replace("source .venv/bin/activate\n", "")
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

    return (tmp_path / "exit_codes").read_text().splitlines()


def test_examples_of_the_guide(tmp_path: Path) -> None:
    assert [result for result in run_examples("docs/guide/README.md", tmp_path) if not result.endswith(" 0")] == []
    assert all((tmp_path / name / "_manifest.json").exists() for name in ("monday", "split", "hosts"))


def test_links_name_existing_files_and_headings() -> None:
    def list_anchors(path: Path) -> list[str]:
        headings = re.findall(r"^#+ (.*)", path.read_text(), re.MULTILINE)
        return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]

    broken_links = []
    for page in (*ROOT.glob("*.md"), *ROOT.glob("docs/**/*.md")):
        for name, anchor in re.findall(r"\]\(([\w./-]*)(?:#([\w-]+))?\)", page.read_text()):
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(ROOT)}: {name}#{anchor}")
    assert broken_links == []


def test_examples_of_the_readme(tmp_path: Path) -> None:
    results = run_examples("README.md", tmp_path)
    expected_failures = ["cancel 1", "wait 1"] if (tmp_path / "first").exists() else ["wait 1"]
    assert [result for result in results if not result.endswith(" 0")] == expected_failures
    assert results.count("verify 0") == 2
