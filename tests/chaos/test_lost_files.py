"""A recomputation passes the check only if that task's own record or file is unreadable."""

import errno
import os
import shutil
from pathlib import Path

import pytest

from partita.model.job import TaskManifest
from partita.model.plan import KeyRange
from partita.model.task import ExchangeFile, OutputFile, TaskMetrics, TaskResult
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from tools.chaos.checker import check_history
from tools.chaos.history import Execution
from tools.chaos.lost_files import find_lost_files, retain_files

RECOMPUTATION = Execution("a", "first", 1, "retry", None)


@pytest.fixture
def retained_directory(tmp_path: Path) -> Path:
    """Holds the links to the files of the tasks "first" and "second", whose job has been cleaned up."""
    job_directory, retained_directory = tmp_path / "work-a", tmp_path / "retained"
    job_directory.mkdir()
    retained_directory.mkdir()
    for name in ("first", "second"):
        exchange_file = ExchangeFile(f"{name}-0.exchange", 0, "", 0, KeyRange(0, 1))
        output_file = OutputFile(f"{name}-1.part", 0, "", "", 0, KeyRange(0, 1))
        for file_name in (exchange_file.path, output_file.path, f"{name}-unused.part"):
            (job_directory / file_name).touch()
        result = TaskResult(TaskMetrics(), exchange_file=exchange_file, output_files=(output_file,))
        JobStore(PosixStorage(str(tmp_path)), "a").commit_task(TaskManifest(name, 0, name, "", result, "worker", 0, 0))
    retain_files(tmp_path, retained_directory, set())
    shutil.rmtree(job_directory)
    return retained_directory


def raise_io_error(*_: object) -> bytes:
    raise OSError(errno.EIO, "Input/output error")


def damage_file(monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    read_bytes = Path.read_bytes
    monkeypatch.setattr(
        Path, "read_bytes", lambda path: raise_io_error() if path.name.endswith(name) else read_bytes(path)
    )


def list_violated_guarantees(retained_directory: Path) -> list[str]:
    lost_files = find_lost_files(retained_directory, [RECOMPUTATION])
    return [violation.guarantee for violation in check_history([RECOMPUTATION, *lost_files])]


@pytest.mark.parametrize("name", ["first.0.task", "first-0.exchange", "first-1.part"])
def test_recomputation_of_a_lost_file_passes(
    retained_directory: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    damage_file(monkeypatch, name)
    assert list_violated_guarantees(retained_directory) == []


@pytest.mark.parametrize("name", ["no file", "first-unused.part", "second.0.task", "second-0.exchange"])
def test_recomputation_of_intact_files_is_reported(
    retained_directory: Path, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    damage_file(monkeypatch, name)
    assert list_violated_guarantees(retained_directory) == ["P3"]


def test_recomputation_without_retained_files_is_reported(tmp_path: Path) -> None:
    assert list_violated_guarantees(tmp_path) == ["P3"]


def test_outage_is_no_evidence_of_a_loss(retained_directory: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    damage_file(monkeypatch, "first.0.task")
    monkeypatch.setattr(os, "fsync", raise_io_error)
    with pytest.raises(OSError, match="Input/output error"):
        list_violated_guarantees(retained_directory)
