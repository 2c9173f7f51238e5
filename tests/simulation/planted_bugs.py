"""Protocol bugs that show that the checker can fail. Each function returns a patch that plants one."""

import dataclasses
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from unittest import mock

import msgspec

from partita.client import applied_writes, planning
from partita.model.job import Failure, JobHistory, JobSpec, OutputManifest, TaskCommit, TaskManifest, TaskSplit
from partita.scheduler.dispatch.dispatch import Dispatcher
from partita.scheduler.graph import graph, transitions
from partita.scheduler.graph.results import ResolvedSet
from partita.storage import (
    cleanup,
    committer,
    garbage_collection,
    job_store,
    output_path,
    publish,
    replaced_outputs,
    staging,
)
from partita.storage.delta import identity, vacuum
from partita.storage.delta.publish import TablePublisher
from partita.storage.interface import is_present
from partita.storage.job_store import JobStore, SavedWork
from partita.storage.output_lock import OutputLock
from partita.storage.publish import DirectoryPublisher
from partita.storage.staged_directory import StagedDirectory
from tests.simulation import executor
from tests.simulation.faulty_storage import FaultyStorage
from tests.simulation.file_system import FileSystem

Patch = AbstractContextManager[object]


def _wrap(owner: object, name: str, wrapper: Callable[..., object]) -> Patch:
    """wrapper receives the original function, then its arguments."""
    original = getattr(owner, name)
    return mock.patch.object(owner, name, lambda *arguments, **options: wrapper(original, *arguments))


def commit_by_rename() -> Patch:
    def link(original, storage, source, target):
        (FaultyStorage.rename if source.endswith(".tmp") else original)(storage, source, target)

    return _wrap(FaultyStorage, "link", link)


def skip_file_fsync() -> Patch:
    return _wrap(FileSystem, "write_file", lambda original, *arguments: original(*arguments, is_synced=False))


def skip_directory_fsync() -> Patch:
    return _wrap(FaultyStorage, "sync_directory", lambda *arguments: None)


def commit_split_beside_parent() -> Patch:
    def commit_task(original, store, record):
        if not isinstance(record, TaskSplit):
            return original(store, record)
        commit = original(store, msgspec.structs.replace(record, task_id=f"split-{record.task_id}"))
        return commit if commit.winner is None else TaskCommit("won", record)

    return _wrap(JobStore, "commit_task", commit_task)


def delete_files_on_unknown_outcome() -> Patch:
    def commit_task(original, store, record):
        commit = original(store, record)
        if commit.outcome == "unknown" and isinstance(record, TaskManifest):
            for file in filter(None, (record.result.exchange_file, *record.result.output_files)):
                with suppress(OSError):
                    store.storage.remove_file(f"{store.job_directory}/{file.path}")
        return commit

    return _wrap(JobStore, "commit_task", commit_task)


def ignore_lineage() -> Patch:
    return _wrap(transitions, "compute_content_digest", lambda *arguments: "constant")


def reuse_attempt_ids() -> Patch:
    return _wrap(Dispatcher, "__init__", lambda original, dispatcher, _, *rest: original(dispatcher, "same", *rest))


def ignore_saved_work() -> Patch:
    return mock.patch.multiple(
        JobStore, load_saved_work=lambda store: SavedWork([], {}), read_task_record=lambda *arguments: None
    )


def publish_despite_lost_decision() -> Patch:
    def commit_decision(original, store, history, decision):
        result = original(store, history, decision)
        if hasattr(decision, "commit_id") and decision not in result.decisions:
            DirectoryPublisher(store, store.read_spec(), JobHistory((decision,))).publish()
        return result

    return _wrap(JobStore, "commit_decision", commit_decision)


def abort_without_rename() -> Patch:
    def rename(original, storage, source, target, *rest):
        storage.create_directory(target) if target.endswith(".aborted") else original(storage, source, target, *rest)

    return _wrap(FaultyStorage, "rename", rename)


def trust_enoent_of_unmounted_storage() -> Patch:
    return _wrap(StagedDirectory, "is_present", lambda _, self: is_present(self._storage, self.path))


def trust_failed_lookup_of_aborted_directory() -> Patch:
    def read_abort_reason(original, staged):
        return original(staged) if is_present(staged._storage, staged._aborted_path) else None

    return _wrap(StagedDirectory, "_read_abort_reason", read_abort_reason)


def omit_lock() -> Patch:
    return _wrap(OutputLock, "acquire", lambda *arguments: None)


def release_lock_before_renames() -> Patch:
    return _wrap(OutputLock, "acquire", lambda original, lock, parent: (original(lock, parent), lock.release()))


def forget_replaced_jobs() -> Patch:
    return _wrap(committer, "parse_writes", lambda *arguments: {})


def trust_cached_absence_of_output() -> Patch:
    return _wrap(publish, "poll_until_cache_expires", lambda _, storage, condition: condition())


def remove_replaced_output_at_once() -> Patch:
    return mock.patch.object(replaced_outputs, "GRACE_SECONDS", 0)


def ignore_submission_id() -> Patch:
    return mock.patch.object(JobSpec, "submission_id", "constant")


def ignore_enclosing_output() -> Patch:
    return mock.patch.object(output_path, "_open_ancestor", lambda parent, name, _: parent.open_directory(name))


def keep_obsolete_links() -> Patch:
    def complete_directory(original, directory, path, files, obsolete_names):
        entries = getattr(directory._file_system.find(directory.resolve_path(path)), "entries", {})
        obsolete_entries = {name: entries[name] for name in obsolete_names if name in entries}
        original(directory, path, files, obsolete_names)
        entries.update(obsolete_entries)

    return _wrap(staging, "complete_directory", complete_directory)


def collect_garbage_without_decision() -> Patch:
    def clean_up_job(original, store, history: JobHistory):
        if history.state == "failed":
            return cleanup.discard_directory(store.storage, store.job_directory)
        return original(store, history)

    return _wrap(garbage_collection, "clean_up_job", clean_up_job)


def ignore_replaced_commit() -> Patch:
    def find_replaced_manifest(original, storage, spec, history):
        return publish.find_current_manifest(storage, spec.output_path) if spec.overwrite else None

    return _wrap(committer, "find_replaced_manifest", find_replaced_manifest)


def check_replaced_commit_only_before_rename() -> Patch:
    def check_commit(original, publisher, manifest):
        if isinstance(manifest, OutputManifest):
            original(publisher, manifest)

    return _wrap(DirectoryPublisher, "_check_commit", check_commit)


def omit_backup_on_full_storage() -> Patch:
    def find_reserved_decision(original, decision, error):
        return original(Failure("") if type(decision) is Failure else decision, error)

    return _wrap(job_store, "find_reserved_decision", find_reserved_decision)


def vacuum_future_versions() -> Patch:
    return _wrap(vacuum, "_select_commit_directories", lambda original, *arguments: original(*arguments[:2], 99))


def take_any_entry_for_own() -> Patch:
    def read_commit_status(original, publisher, table):
        return None if original(publisher, table) is None else True

    return _wrap(TablePublisher, "_read_commit_status", read_commit_status)


def find_writes_only_in_entries() -> Patch:
    return _wrap(
        identity,
        "read_latest_snapshot",
        lambda original, *arguments: (
            (snapshot := original(*arguments)) and dataclasses.replace(snapshot, transactions={})
        ),
    )


def find_writes_only_in_manifests() -> Patch:
    return _wrap(
        identity,
        "_describe_write",
        lambda original, *arguments: write if (write := original(*arguments)).manifest else None,
    )


def ignore_recorded_write() -> Patch:
    return _wrap(applied_writes, "_find_write", lambda *arguments: None)


@contextmanager
def ignore_commit_during_planning() -> Iterator[None]:
    with (
        _wrap(committer.delta, "read_table_head", lambda *arguments: ""),
        _wrap(planning, "_check_read_versions", lambda *arguments: None),
    ):
        yield


def trust_name_of_expired_entry() -> Patch:
    return mock.patch.multiple(
        TablePublisher, _check_preconditions=lambda *arguments: None, _read_checkpointed_status=lambda *arguments: None
    )


def fail_if_table_was_renamed() -> Patch:
    return _wrap(TablePublisher, "_build_unknown_outcome", lambda *arguments: Failure("the table was removed"))


def date_entry_by_its_staging() -> Patch:
    return _wrap(FaultyStorage, "update_modification_time", lambda *arguments: None)


def commit_prefix_beside_task() -> Patch:
    """A late attempt of the whole task can then win too."""

    def commit_task(original, store, record):
        if not isinstance(record, TaskManifest) or record.result.remainder is None:
            return original(store, record)
        commit = original(store, msgspec.structs.replace(record, task_id=f"prefix-{record.task_id}"))
        return commit if commit.winner is None else TaskCommit("won", record)

    return _wrap(JobStore, "commit_task", commit_task)


def overlap_prefix_and_remainder() -> Patch:
    return _wrap(executor, "cut_task", lambda original, task, end_key: original(task, end_key + 1))


def forget_remainder() -> Patch:
    return _wrap(graph, "cut_prefix", lambda original, *arguments: original(*arguments)[:1])


def trust_lineage_of_prefix() -> Patch:
    def is_current(original, resolved, spec, manifest):
        return manifest.result.remainder is not None or original(resolved, spec, manifest)

    return _wrap(ResolvedSet, "is_current", is_current)


PLANTED_PREFIX_BUGS: dict[str, Callable[[], Patch]] = {
    function.__name__: function
    for function in (commit_prefix_beside_task, overlap_prefix_and_remainder, forget_remainder, trust_lineage_of_prefix)
}
PLANTED_TABLE_BUGS: dict[str, Callable[[], Patch]] = {
    function.__name__: function
    for function in (
        vacuum_future_versions,
        take_any_entry_for_own,
        find_writes_only_in_entries,
        find_writes_only_in_manifests,
        ignore_recorded_write,
        ignore_commit_during_planning,
        trust_name_of_expired_entry,
        fail_if_table_was_renamed,
        date_entry_by_its_staging,
    )
}
PLANTED_BUGS: dict[str, Callable[[], Patch]] = {
    function.__name__: function
    for function in (
        commit_by_rename,
        skip_file_fsync,
        skip_directory_fsync,
        commit_split_beside_parent,
        delete_files_on_unknown_outcome,
        ignore_lineage,
        reuse_attempt_ids,
        ignore_saved_work,
        publish_despite_lost_decision,
        abort_without_rename,
        omit_lock,
        release_lock_before_renames,
        forget_replaced_jobs,
        trust_cached_absence_of_output,
        trust_enoent_of_unmounted_storage,
        collect_garbage_without_decision,
        trust_failed_lookup_of_aborted_directory,
        remove_replaced_output_at_once,
        ignore_submission_id,
        ignore_enclosing_output,
        keep_obsolete_links,
        ignore_replaced_commit,
        check_replaced_commit_only_before_rename,
        omit_backup_on_full_storage,
    )
}
