"""An I/O error in any one call of a submission refuses no job, and an interrupted removal leaves no partial job."""

import errno
import itertools
import os
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from unittest.mock import Mock

import pytest

from partita.client import planning
from partita.client.errors import OutcomeUnknownError
from partita.client.local_run import LocalRun
from partita.client.local_storage import LocalStorage
from partita.client.request import JobRequest
from partita.client.submission import parse_request, submit_request
from partita.model.errors import StorageUnavailableError
from partita.model.settings import JobSettings
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.submission import list_job_ids
from tests.support.command import Workspace


def build_request(workspace: Workspace, output_path: Path) -> JobRequest:
    script = workspace.script.read_text().format(data=workspace.directory, output=output_path)
    return JobRequest(script, JobSettings(), job_id="job")


@contextmanager
def fail_call(names: tuple[str, ...], call_index: int, error: BaseException) -> Iterator[list[str]]:
    """Makes one call among the named functions of os fail. Yields a list that then holds its name."""
    indexes, failed_names = itertools.count(), []

    def call_or_fail(function: Callable, *arguments: object, **options: object) -> object:
        if next(indexes) != call_index:
            return function(*arguments, **options)
        failed_names.append(function.__name__)
        if function.__name__ == "access":
            return False
        raise error

    with pytest.MonkeyPatch.context() as patch:
        for name in names:
            patch.setattr(os, name, partial(call_or_fail, getattr(os, name)))
        yield failed_names


@pytest.mark.parametrize("name", ["access", "lstat", "mkdir", "stat"])
def test_io_error_refuses_no_local_run(workspace: Workspace, name: str) -> None:
    for call_index in itertools.count():
        output_path = workspace.directory / f"parent{call_index}" / "output"
        output_path.parent.mkdir()
        run, request = LocalRun(Mock()), build_request(workspace, output_path)
        with (
            fail_call((name,), call_index, OSError(errno.EIO, "injected")) as failed_names,
            suppress(StorageUnavailableError, OutcomeUnknownError),
        ):
            assert Path(run.submit(request).job.storage.directory).parent == output_path.parent
        run.close()
        if not failed_names:
            break
    assert call_index > 0


def test_interrupted_removal_leaves_no_part_of_a_job(workspace: Workspace) -> None:
    for call_index in itertools.count():
        output_path = workspace.directory / f"output{call_index}"
        local_storage, request = LocalStorage(str(output_path)), build_request(workspace, output_path)
        storage = local_storage.storage
        store = submit_request(storage, request, parse_request(request)).job.store
        storage.write_file(f"{store.job_directory}/saved.task", b"")
        with (
            fail_call(("rename", "rmdir", "unlink"), call_index, KeyboardInterrupt()) as failed_names,
            suppress(KeyboardInterrupt),
        ):
            local_storage.discard_job("job")
            local_storage.close()
        if list_job_ids(storage):
            is_whole = Path(storage.directory, store.job_directory, "saved.task").exists()
            assert store.read_spec().job_id == "job" and (is_whole or store.read_history().state == "cancelled")
        else:
            assert not Path(storage.directory, store.job_directory, "saved.task").exists()
        if not failed_names:
            break
    assert call_index > 0 and not os.path.exists(storage.directory)


def test_job_of_the_same_id_that_publishes_during_planning_is_followed(
    workspace: Workspace, monkeypatch: pytest.MonkeyPatch
) -> None:
    storage, request = initialize_storage(workspace.directory / "storage"), build_request(workspace, workspace.output)

    def plan_after_other_submission(*arguments: object, **options: object) -> object:
        monkeypatch.undo()
        submit_request(storage, request, parse_request(request))
        workspace.output.mkdir()
        return planning.plan_job(*arguments, **options)

    monkeypatch.setattr(planning, "plan_job", plan_after_other_submission)
    job = submit_request(storage, request, parse_request(request)).job
    assert job.spec == JobStore(storage, "job").read_spec()
