"""A cancelled job commits after a restore if its ticket is valid again, or was never removed."""

import shutil
from contextlib import suppress

from partita.client.errors import OutcomeUnknownError
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage
from tests.storage.test_later_tickets import cancel_between_restores, copy_directory
from tests.storage.test_restored_jobs import cancel_job
from tests.support.jobs import commit_job, create_job, read_values
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("only on MooseFS does a permit also depend on its inode number")
def test_ticket_from_a_snapshot_that_keeps_change_times_is_not_valid(tmp_path, monkeypatch):
    get_info = PosixStorage.get_info
    monkeypatch.setattr(PosixStorage, "get_info", lambda *arguments: get_info(*arguments)._replace(changed_at_ns=1))
    (root := tmp_path / "root").mkdir()
    store = create_job(initialize_storage(root / "storage"), "job", root / "output")
    shutil.copytree(root, tmp_path / "snapshot", symlinks=True)
    cancel_job(store)
    copy_directory(tmp_path / "snapshot", root)
    commit_job(store, [1])
    with expect_known_issue():
        assert read_values(root / "output") is None


@mark_known_issue("a cancellation skips a directory that it cannot list")
def test_cancellation_revokes_a_later_ticket_in_an_unlistable_directory(tmp_path, monkeypatch):
    list_directory = PosixStorage.list_directory

    def list_readable_directory(storage, path):
        if storage.get_real_path(path) == str(tmp_path):
            raise PermissionError(path)
        return list_directory(storage, path)

    store = create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "output")
    with suppress(OutcomeUnknownError):
        with monkeypatch.context() as context:
            context.setattr(PosixStorage, "list_directory", list_readable_directory)
            cancel_between_restores(store, tmp_path, is_failed_at_first_backup=True)
        commit_job(store, [1])
        with expect_known_issue():
            assert read_values(tmp_path / "output") is None
