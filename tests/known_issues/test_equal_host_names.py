"""Local runs on two machines that have one host name."""

import fcntl
import os
import time
from pathlib import Path

import pytest

from partita.client.local_storage import LocalStorage
from partita.model.errors import PlanningError
from tests.support.known_issues import expect_known_issue, mark_known_issue


def pause_run(output_path, monkeypatch, acquired_at):
    """Returns the lock of another kernel. Of its two locks, only this one is visible here."""
    (boot_id_path := output_path.with_name("boot_id")).write_text("other\n")
    with monkeypatch.context() as patch:
        patch.setattr("partita.client.local_storage._BOOT_ID_PATH", boot_id_path, raising=False)
        (storage := LocalStorage(str(output_path))).release_lock()
    for path in Path(storage.storage.directory).glob("boot-*"):
        os.utime(path, (acquired_at, acquired_at))
    (lock_path,) = Path(storage.storage.directory).glob("lock-*")
    fcntl.flock(file := lock_path.open("ab"), fcntl.LOCK_EX)
    return file


def test_second_local_run_is_refused_while_the_first_is_paused(tmp_path, monkeypatch):
    with pause_run(tmp_path / "output", monkeypatch, time.time() + 60) as file:
        with pytest.raises(PlanningError, match=f"same host name. Wait for it, or remove {file.name} if"):
            LocalStorage(str(tmp_path / "output"))
        os.unlink(file.name)
        LocalStorage(str(tmp_path / "output")).release_lock()


@mark_known_issue("this machine's lock from before a crash looks the same")
def test_second_local_run_is_refused_if_its_machine_started_after_the_first(tmp_path, monkeypatch):
    with (
        pause_run(tmp_path / "output", monkeypatch, 1),
        expect_known_issue(),
        pytest.raises(PlanningError, match="another local run"),
    ):
        LocalStorage(str(tmp_path / "output")).release_lock()
