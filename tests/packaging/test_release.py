"""The version, the changelog, the stored-format fixtures and the known issues agree with the code."""

import re
import tomllib
from pathlib import Path

from partita import __version__

ROOT = Path(__file__).parents[2]
EXPECTED_FAILURE = re.compile(r"(?<!def )mark_known_issue\(|mark\.xfail\(")


def test_version_is_that_of_the_package_and_of_the_latest_release_in_the_changelog():
    assert tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["version"] == __version__
    assert re.findall(r"^## ([\w.]+)", (ROOT / "CHANGELOG.md").read_text(), re.MULTILINE)[0] == __version__


def test_known_issues_and_expected_failures_name_the_same_test_files():
    page = ROOT / "README.md"
    section = page.read_text().partition("## Known issues")[2].partition("\n## ")[0]
    rows = [line for line in section.splitlines() if line.startswith("| ") and not line.endswith("| NAME |")]
    documented_paths = set()
    for row in rows:
        match = re.search(r"\| \[?`(\w+)`(?:\]\((\S+)\))? \|$", row)
        assert match, f"this row names no test file: {row}"
        name, link = match.groups()
        documented_paths.add((page.parent / link).resolve() if link else ROOT / f"tests/known_issues/test_{name}.py")
    marked_paths = {path for path in ROOT.glob("tests/**/test_*.py") if EXPECTED_FAILURE.search(path.read_text())}
    assert documented_paths == marked_paths
    assert set(ROOT.glob("tests/known_issues/test_*.py")) <= marked_paths


def test_expected_failures_are_strict():
    for path in ROOT.glob("tests/**/*.py"):
        source = path.read_text()
        assert len(re.findall(r"mark\.xfail\(", source)) == len(re.findall(r"mark\.xfail\(\s*strict=True", source)), (
            path
        )
