"""Other processes write to the output's parent after an overwrite has checked the output, and before it moves it."""

from unittest import mock

from partita.storage import layout
from partita.storage.cleanup import clean_up_job
from partita.storage.crash_points import CrashPoint
from partita.storage.output_manifest import list_output_writes
from tests.storage.test_restored_jobs import submit_overwrite
from tests.support.jobs import commit_job, read_values


def overwrite_after_callback(storage, output_path, callback):
    def call_once(point):
        if point == CrashPoint.REPLACE_BEFORE_RENAME and callbacks:
            callbacks.pop()()

    callbacks = [callback]
    commit_job(submit_overwrite(storage, "initial", output_path), [0])
    with mock.patch("partita.storage.publish.reach_crash_point", call_once):
        history = commit_job(store := submit_overwrite(storage, "last", output_path), [2])
    clean_up_job(store, history)
    assert (history.job_state, read_values(output_path), callbacks) == ("committed", [2], [])


def test_overwrite_records_a_job_that_commits_after_its_check(storage, output_path):
    store = submit_overwrite(storage, "concurrent", output_path)
    overwrite_after_callback(storage, output_path, lambda: commit_job(store, [1]))
    assert list(list_output_writes(storage, str(output_path))) == ["initial", "concurrent", "last"]
    assert not list(output_path.parent.glob("*.partita-*"))


def test_removal_of_a_guard_keeps_another_programs_file(storage, output_path):
    def write_file():
        (guard_path,) = output_path.parent.glob(f"*{layout.REPLACEMENT_GUARD_INFIX}*")
        (guard_path / "notes.txt").touch()

    overwrite_after_callback(storage, output_path, write_file)
    (guard_path,) = output_path.parent.glob("*.partita-*")
    assert [path.name for path in guard_path.iterdir()] == ["notes.txt"]
