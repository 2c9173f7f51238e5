"""verify tells a file that stays unreadable from an outage."""

import errno
import os
from fnmatch import fnmatch

import pytest

from partita.client.verification import verify_path
from partita.model.errors import StorageUnavailableError, UsageError
from partita.storage import verification
from partita.storage.posix import PosixStorage
from tests.support.delta import TableJob


@pytest.fixture
def path(tmp_path):
    TableJob("FROM range(10)", tmp_path / "table").commit()
    return tmp_path / "table"


@pytest.fixture
def fail_reads(monkeypatch):
    def fail_reads(pattern, error_number=errno.EIO):
        def check_path(path):
            if fnmatch(path, pattern):
                raise OSError(error_number, os.strerror(error_number), path)
            return path

        read_file = PosixStorage.read_file
        monkeypatch.setattr(verification, "open", lambda path, mode: open(check_path(path), mode), raising=False)  # noqa: SIM115
        monkeypatch.setattr(
            PosixStorage,
            "read_file",
            lambda self, path, *rest, **options: read_file(self, check_path(self.resolve_path(path)), *rest, **options),
        )

    return fail_reads


@pytest.mark.parametrize("pattern", ["*/part-*", "*/_manifest.json", "*0000.json"])
def test_lost_file_is_a_problem(path, fail_reads, pattern):
    fail_reads(pattern)
    problems = verify_path(path, None).problems
    assert problems and all(fnmatch(problem, f"{pattern}: is unreadable*") for problem in problems)


def test_file_that_no_worker_reads_is_checked_again(path, fail_reads):
    def run_checks(_, files):
        return [verification.UNCHECKED] * len(files)

    assert not verify_path(path, run_checks).problems
    fail_reads("*/part-*")
    assert "is unreadable" in verify_path(path, run_checks).problems[0]


def test_outage_during_the_checks_is_no_problem_of_the_output(path, fail_reads):
    def run_checks(_, files):
        fail_reads("*")
        return [verification.UNCHECKED] * len(files)

    with pytest.raises(StorageUnavailableError):
        verify_path(path, run_checks)


def test_denied_file_is_no_outage(path, fail_reads):
    fail_reads("*/part-*", errno.EACCES)
    with pytest.raises(UsageError, match=r"part-.*Permission denied"):
        verify_path(path, None)
