"""A job that must not replace a Parquet output after all keeps it, and says where."""

import errno
import re
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from partita.model.errors import StorageUnavailableError
from partita.model.job import Preconditions
from partita.sources.errors import ReplacedInputError
from partita.sources.listing import expand_path
from partita.storage.cleanup import remove_tree
from partita.storage.committer import publish_output
from partita.storage.job_store import JobStore
from partita.storage.reserve import write_reserved_decisions
from tests.support.intercepted_storage import fail_before, intercept_once, run_before
from tests.support.jobs import (
    commit_intent,
    commit_job,
    create_job,
    list_siblings,
    read_values,
    stage_files,
    submit_overwrite,
    write_output_file,
)


def read_backup(history):
    return read_values(Path(re.search(r"is kept in (.*)\.$", history.failure_message)[1]))


@pytest.mark.parametrize("is_update", [False, True])
@pytest.mark.parametrize("call", [("create_directory", "replacing-"), ("rename", "replaced-")])
def test_output_that_is_exchanged_by_hand_after_its_check_is_moved_back(storage, store, output_path, call, is_update):
    def exchange_output():
        shutil.rmtree(output_path)
        other_path.rename(output_path)

    commit_id = commit_job(store, [1]).published_commit_id
    preconditions = Preconditions(commit_id if is_update else None)
    commit_job(create_job(storage, "other", other_path := output_path.with_name("other")), [2])
    submit_overwrite(storage, "new", output_path, preconditions=preconditions)
    history = commit_job(JobStore(intercept_once(storage, *call, run_before(exchange_output)), "new"), [3])
    assert history.failure_message.endswith("Run it again under a new job id." if is_update else "resume the job.")
    assert read_values(output_path) == [2] and list_siblings(output_path) == []


def test_failure_on_a_full_file_system_names_the_backup(storage, store, output_path):
    commit_job(store, [1])
    write_reserved_decisions(storage)
    job = create_job(storage, "new", output_path, overwrite=True)
    spec, history = job.read_spec(), commit_intent(job, [2])
    for fault in (("rename", "../", errno.EIO), ("write_file", "decision-1", errno.ENOSPC)):
        with pytest.raises(StorageUnavailableError):
            publish_output(JobStore(intercept_once(storage, *fault[:2], fail_before(fault[2])), "new"), spec, history)
        (output_path / "other").mkdir(parents=True, exist_ok=True)
    assert read_backup(publish_output(job, spec, history)) == [1]


@pytest.mark.parametrize("error_code", [errno.ENOSPC, errno.EDQUOT])
def test_output_is_not_replaced_without_a_marker(storage, store, output_path, error_code):
    commit_job(store, [1])
    job = create_job(storage, "new", output_path, overwrite=True)
    client = intercept_once(storage, "create_directory", "replacing-", fail_before(error_code))
    history = publish_output(JobStore(client, "new"), job.read_spec(), commit_intent(job, [2]))
    assert "Free space" in history.failure_message and read_values(output_path) == [1]


def test_output_with_the_longest_name_has_a_marker(storage, output_path):
    path = output_path.with_name("x" * 255)
    commit_job(create_job(storage, "old", path), [1])
    job = create_job(storage, "new", path, overwrite=True)
    client = intercept_once(storage, "rename", "../", fail_before(errno.EIO))
    with pytest.raises(StorageUnavailableError):
        publish_output(JobStore(client, "new"), job.read_spec(), commit_intent(job, [2]))
    with pytest.raises(ReplacedInputError, match=path.name):
        expand_path(f"{path.parent}/x*/*.parquet", "parquet", "")


def test_update_fails_if_the_replaced_manifest_becomes_unreadable(storage, store, output_path):
    preconditions = Preconditions(commit_job(store, [1]).published_commit_id)
    update = create_job(storage, "update", output_path, overwrite=True)
    client = intercept_once(storage, "read_file", "replaced-", fail_before(errno.EACCES))
    spec = replace(update.read_spec(), preconditions=preconditions)
    assert publish_output(JobStore(client, "update"), spec, commit_intent(update, [3])).state == "failed"
    assert read_values(output_path) == [1]


@pytest.mark.parametrize("is_path_taken", [False, True])
def test_update_of_format_version_1_continues_between_its_renames(storage, store, output_path, is_path_taken):
    """Its staged and backup directories have no hidden suffix, and there is no fence."""
    preconditions = Preconditions(commit_job(store, [1]).published_commit_id)
    update = create_job(storage, "update", output_path, overwrite=True)
    intent = stage_files(update, [write_output_file(update, "a.parquet", [2])])
    storage.rename(f"{update.job_directory}/{intent.staging_directory}", f"{update.job_directory}/output-1")
    storage.rename(str(output_path), f"{update.record_directory}/replaced-{intent.commit_id}-0")
    if is_path_taken:
        (output_path / "other").mkdir(parents=True)
    history = update.commit_latest_decision(replace(intent, staging_directory="output-1", directory=None))
    history = publish_output(update, replace(update.read_spec(), preconditions=preconditions), history)
    assert (read_backup(history) == [1]) if is_path_taken else (read_values(output_path) == [2])


def test_failure_names_the_backup_if_the_job_directory_is_removed_between_the_renames(storage, store, output_path):
    commit_job(store, [1])
    job = create_job(storage, "new", output_path, overwrite=True)
    client = intercept_once(storage, "rename", "../", run_before(lambda: remove_tree(storage, job.job_directory)))
    assert read_backup(publish_output(JobStore(client, "new"), job.read_spec(), commit_intent(job, [2]))) == [1]
