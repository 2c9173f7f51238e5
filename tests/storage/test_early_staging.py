"""The commit completes a directory into which attempts have linked their files."""

import errno
import os
from pathlib import Path

import pytest

from partita.model.errors import StorageUnavailableError
from partita.model.job import JobHistory
from partita.model.plan import KeyRange
from partita.storage.cleanup import remove_entries
from partita.storage.commit_directory import create_staging_directory
from partita.storage.committer import link_output_files, publish_output, stage_output
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.staged_files import LostOutputFilesError
from partita.storage.staging import PartialOutput
from tests.support.intercepted_storage import fail_before, intercept_once, run_before
from tests.support.jobs import build_manifest, read_values, write_output_file


@pytest.fixture
def staging(store):
    return create_staging_directory(store, 1, overwrite=False)


def write_attempt(store, attempt_id, value):
    file = write_output_file(store, f"{attempt_id}-0.part", [value], KeyRange(value, value + 1))
    return file, build_manifest(f"task{value}", attempt_id, 0, file)


def commit_files(store, files, partial_output):
    spec = store.read_spec()
    intent = stage_output(store, 1, spec, store.read_plan(), files, (), (), partial_output)
    assert publish_output(store, spec, store.commit_decision(JobHistory(), intent)).state == "committed"
    return intent


def test_commit_links_no_file_again_and_reads_a_sample(store, staging, output_path, monkeypatch):
    files, manifests = zip(*(write_attempt(store, f"e1-{value}", value) for value in range(200)), strict=True)
    link_output_files(store, staging, store.read_plan().sink, manifests[1:])
    used_paths = []
    for name in ("link", "read_file"):

        def record_call(storage, path, *arguments, method=getattr(PosixStorage, name)):  # noqa: B008
            used_paths.append(path)
            return method(storage, path, *arguments)

        monkeypatch.setattr(PosixStorage, name, record_call)
    commit_files(store, files, PartialOutput(staging, files[1:], ()))
    assert read_values(output_path) == list(range(200))
    assert [path for path in used_paths if path.endswith(".part")] == [files[0].path]
    assert sum(path.endswith(".parquet") for path in used_paths) <= 65


def test_damage_in_the_sample_makes_the_commit_check_every_file(store, staging):
    files, manifests = zip(*(write_attempt(store, f"e1-{value}", value) for value in range(100)), strict=True)
    link_output_files(store, staging, store.read_plan().sink, manifests)
    for file in files[:10]:
        os.truncate(store.storage.resolve_path(f"{store.job_directory}/{file.path}"), 10)
    with pytest.raises(LostOutputFilesError) as raised:
        commit_files(store, files, PartialOutput(staging, files, ()))
    assert set(raised.value.paths) == {file.path for file in files[:10]}


@pytest.mark.parametrize("role", ["reported winner", "unreported winner", "loser"])
def test_file_of_a_superseded_attempt_never_reaches_the_output(storage, store, staging, output_path, role):
    (old_file, old_manifest), (file, _) = write_attempt(store, "old", 1), write_attempt(store, "new", 2)
    sink = store.read_plan().sink
    if role == "reported winner":
        link_output_files(store, staging, sink, [old_manifest])
        assert commit_files(store, [file], PartialOutput(staging, [old_file], ())).commit_id == staging.commit_id
    else:
        output = PartialOutput(staging, (), *(((), {"old"}) if role == "loser" else ([old_manifest], ())))
        paused = intercept_once(storage, "link", "part-", run_before(lambda: commit_files(store, [file], output)))
        link_output_files(JobStore(paused, "job"), staging, sink, [old_manifest])
        assert os.path.exists(storage.resolve_path(f"work-job/{old_file.path}")) == (role != "loser")
    assert read_values(output_path) == [2]


def test_repeated_commit_uses_a_new_directory(storage, store, staging, output_path):
    file, manifest = write_attempt(store, "e1-0", 1)
    link_output_files(store, staging, store.read_plan().sink, [manifest])
    client, output = (
        intercept_once(storage, "link", "_manifest", fail_before(errno.EIO)),
        PartialOutput(staging, [file], ()),
    )
    with pytest.raises(StorageUnavailableError):
        commit_files(JobStore(client, "job"), [file], output)
    assert commit_files(store, [file], output).commit_id != staging.commit_id
    assert read_values(output_path) == [1]


def test_attempt_that_writes_after_the_commit_cannot_follow_a_cached_entry(storage, store, staging, output_path):
    """The symbolic link stands for a cached entry that no revalidation refreshes."""
    commit_files(store, [write_attempt(store, "new", 2)[0]], PartialOutput(staging, (), (), {"old"}))
    os.symlink(output_path, storage.resolve_path(f"{store.job_directory}/{staging.path}"))
    link_output_files(store, staging, store.read_plan().sink, [write_attempt(store, "old", 1)[1]])
    assert not list(Path(output_path).glob("*old*"))


def test_cached_failed_lookup_does_not_keep_a_superseded_file(storage, store, staging, output_path):
    """A resent link of the driver leaves such a lookup."""
    old_file, old_manifest = write_attempt(store, "old", 1)
    link_output_files(store, staging, store.read_plan().sink, [old_manifest])
    files, output = [write_attempt(store, "new", 2)[0]], PartialOutput(staging, [old_file], ())
    client = intercept_once(storage, "remove_file", "part-", fail_before(errno.ENOENT))
    with pytest.raises(StorageUnavailableError):
        commit_files(JobStore(client, "job"), files, output)
    commit_files(store, files, output)
    assert read_values(output_path) == [2]


def test_remount_does_not_hide_the_files_of_a_losing_attempt(storage, store, staging, output_path, monkeypatch):
    def remove_entries_while_unmounted(*arguments):
        os.rename(storage.directory, f"{storage.directory}.hidden")
        remove_entries(*arguments)
        os.rename(f"{storage.directory}.hidden", storage.directory)

    def commit_and_cache_entry():
        commit_files(store, [write_attempt(store, "new", 2)[0]], PartialOutput(staging, (), (), {"old"}))
        os.symlink(output_path, storage.resolve_path(f"{store.job_directory}/{staging.path}"))

    monkeypatch.setattr("partita.storage.committer.remove_entries", remove_entries_while_unmounted)
    paused = JobStore(intercept_once(storage, "link", "part-", run_before(commit_and_cache_entry)), "job")
    link_output_files(paused, staging, store.read_plan().sink, [write_attempt(store, "old", 1)[1]])
    assert not list(output_path.glob("*old*"))


@pytest.mark.parametrize("is_directory_lost", [False, True])
def test_lock_belongs_to_the_commit_of_the_intent(storage, store, staging, is_directory_lost):
    file, _ = write_attempt(store, "e1-0", 1)
    job_directory = Path(storage.resolve_path(store.job_directory))
    if is_directory_lost:
        (job_directory / staging.path).rmdir()
    intent = stage_output(
        store, 1, store.read_spec(), store.read_plan(), [file], (), (), PartialOutput(staging, (), ())
    )
    assert (intent.commit_id != staging.commit_id) == is_directory_lost
    assert os.listdir(job_directory / intent.directory.lock_name) == [intent.commit_id]


@pytest.mark.parametrize("failed_name", ["_manifest", "lock-"])
def test_failed_commit_leaves_no_lock(storage, store, staging, monkeypatch, failed_name):
    file, _ = write_attempt(store, "e1-0", 1)

    def write_file(directory, path, *arguments, **options):
        if failed_name in path:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        real_write_file(directory, path, *arguments, **options)

    real_write_file = PosixStorage.write_file
    monkeypatch.setattr(PosixStorage, "write_file", write_file)
    for _ in range(3):
        with pytest.raises(StorageUnavailableError, match="No space"):
            commit_files(store, [file], PartialOutput(staging, (), ()))
    assert [name for name in storage.list_directory(store.job_directory) if name.startswith("lock-")] == []
