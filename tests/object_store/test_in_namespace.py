"""Runs each module that needs MinIO in a pytest process of its own, which can reach only its loopback interface."""

import sys
from pathlib import Path

import pytest

from tests.support.object_store import get_skip_reason, run_in_namespace

DIRECTORY = Path(__file__).parent


@pytest.mark.parametrize(
    "path", [DIRECTORY / "test_contract.py", *sorted(DIRECTORY.glob("cases/test_*.py"))], ids=lambda path: path.stem
)
@pytest.mark.timeout(1800)
def test_module_passes_against_minio(path, tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", f"--basetemp={tmp_path}", str(path)]
    result = run_in_namespace(command, cwd=DIRECTORY.parents[1])
    assert result.returncode == 0, result.stdout[-20_000:] + result.stderr
