"""A recomputation passes the check only with evidence against that task's own record or file."""

import errno
import os
import shutil
from collections.abc import Collection
from pathlib import Path

import pytest

from partita.model.job import TaskManifest
from partita.model.plan import KeyRange
from partita.model.task import ExchangeFile, OutputFile, TaskMetrics, TaskResult
from partita.storage.layout import format_record_name
from partita.storage.records import encode_record
from tools.chaos import retention
from tools.chaos.checker import check_history
from tools.chaos.history import Execution, HistoryWriter, read_history
from tools.chaos.lost_files import find_lost_files

TASK_IDS = {"first": "stage0-00000000-7fffffff", "second": "stage0-80000000-ffffffff"}
RECOMPUTATION = Execution("a", TASK_IDS["first"], 1, "retry", None)
FIRST_RECORD_NAME, SECOND_RECORD_NAME = (f"{task_id}.0.task" for task_id in TASK_IDS.values())


class ObservedJob:
    """The tasks "first" and "second" have committed, and their files are retained."""

    def __init__(self, directory: Path) -> None:
        self.job_directory, self.retained_directory = directory / "work-a", directory / "retained"
        self._history_path = directory / "files.jsonl"
        self.job_directory.mkdir()
        self.retained_directory.mkdir()
        self._history_path.touch()
        self.retainer = retention.FileRetainer(directory, self.retained_directory, HistoryWriter(self._history_path))
        for attempt_id, task_id in TASK_IDS.items():
            self.commit_task(task_id, 0, attempt_id)

    def commit_task(self, task_id: str, generation: int, attempt_id: str, lineage_digest: str = "old") -> None:
        exchange_file = ExchangeFile(f"{attempt_id}-0.exchange", 0, "", 0, KeyRange(0, 1))
        output_file = OutputFile(f"{attempt_id}-1.part", 0, "", "", 0, KeyRange(0, 1))
        for file_name in (exchange_file.path, output_file.path, f"{attempt_id}-unused.part"):
            (self.job_directory / file_name).touch()
        result = TaskResult(TaskMetrics(), exchange_file=exchange_file, output_files=(output_file,))
        manifest = TaskManifest(task_id, generation, attempt_id, lineage_digest, result, "worker", 0, 0)
        name = format_record_name(task_id, "0123456789abcdef", generation, ".task")
        (self.job_directory / name).write_bytes(encode_record(manifest))
        self.retainer.link_files()

    def remove_job_directory(self) -> None:
        shutil.rmtree(self.job_directory)
        self.retainer.link_files()

    def finish_with_recomputation(self, lineage_digest: str = "old") -> tuple[list[str], list[str]]:
        """Returns the causes that were found, and the violated guarantees."""
        self.commit_task(RECOMPUTATION.task_id, 1, "retry", lineage_digest)
        self.remove_job_directory()
        lost_files = list(find_lost_files(self.retained_directory, [RECOMPUTATION, *read_history(self._history_path)]))
        violations = check_history([RECOMPUTATION, *lost_files])
        return [file.cause for file in lost_files], [violation.guarantee for violation in violations]


@pytest.fixture
def job(tmp_path: Path) -> ObservedJob:
    return ObservedJob(tmp_path)


def raise_io_error(*_: object) -> bytes:
    raise OSError(errno.EIO, "Input/output error")


def damage_file(monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    read_bytes = Path.read_bytes
    monkeypatch.setattr(
        Path, "read_bytes", lambda path: raise_io_error() if path.name.endswith(name) else read_bytes(path)
    )


@pytest.mark.parametrize("name", [FIRST_RECORD_NAME, "first-0.exchange", "first-1.part"])
def test_recomputation_of_a_lost_file_passes(job: ObservedJob, monkeypatch: pytest.MonkeyPatch, name: str) -> None:
    damage_file(monkeypatch, name)
    assert job.finish_with_recomputation() == (["unreadable"], [])


@pytest.mark.parametrize("name", ["no file", "first-unused.part", SECOND_RECORD_NAME, "second-0.exchange"])
def test_recomputation_of_intact_files_is_reported(
    job: ObservedJob, monkeypatch: pytest.MonkeyPatch, name: str
) -> None:
    damage_file(monkeypatch, name)
    assert job.finish_with_recomputation() == ([], ["P3"])


def test_file_that_was_not_retained_is_no_evidence(tmp_path: Path) -> None:
    assert list(find_lost_files(tmp_path, [RECOMPUTATION])) == []


def test_outage_is_no_evidence_of_a_loss(job: ObservedJob, monkeypatch: pytest.MonkeyPatch) -> None:
    job.commit_task(RECOMPUTATION.task_id, 1, "retry")
    damage_file(monkeypatch, FIRST_RECORD_NAME)
    monkeypatch.setattr(os, "fsync", raise_io_error)
    with pytest.raises(OSError, match="Input/output error"):
        list(find_lost_files(job.retained_directory, [RECOMPUTATION]))


@pytest.mark.parametrize(
    ("name_by_second", "is_accepted"),
    [
        ({0: "first-0.exchange", 40: "first-0.exchange"}, True),
        ({0: "first-0.exchange", 39: "first-0.exchange"}, False),
        ({0: FIRST_RECORD_NAME, 40: FIRST_RECORD_NAME}, True),
        ({0: "first-0.exchange", 5: "no file", 40: "first-0.exchange"}, False),
        ({0: "second-0.exchange", 40: "second-0.exchange"}, False),
    ],
)
def test_file_must_stay_unreachable(
    job: ObservedJob, monkeypatch: pytest.MonkeyPatch, name_by_second: dict[int, str], is_accepted: bool
) -> None:
    for second, name in name_by_second.items():

        def find_files_without_copy(paths: Collection[Path], name: str = name) -> list[Path]:
            return [path for path in paths if path.name.endswith(name)]

        monkeypatch.setattr(retention.time, "time", lambda second=second: second)
        job.retainer.record_unreachable_files(find_files_without_copy)
    assert job.finish_with_recomputation() == ((["unreachable"], []) if is_accepted else ([], ["P3"]))


def test_deleted_file_alone_justifies_no_recomputation(job: ObservedJob) -> None:
    (job.job_directory / "first-0.exchange").unlink()
    assert job.finish_with_recomputation() == (["deleted"], ["P3"])


def test_changed_lineage_alone_justifies_no_recomputation(job: ObservedJob) -> None:
    assert job.finish_with_recomputation(lineage_digest="new") == (["outdated"], ["P3"])


def test_job_without_a_recomputation_retains_only_its_records(job: ObservedJob) -> None:
    job.remove_job_directory()
    assert [path.suffix for path in job.retained_directory.iterdir()] == [".task", ".task"]
