"""The steps of a job's commit, for both output formats: a directory of Parquet files, or a Delta table version."""

import itertools
import operator
import posixpath
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from partita.model.assignment import StagingDirectory
from partita.model.errors import CorruptRecordError, PlanningError, StorageUnavailableError, UsageError
from partita.model.job import (
    AppliedWrite,
    CommitIntent,
    DirectoryIntent,
    Failure,
    JobHistory,
    JobSpec,
    Published,
    Resumption,
    RunDecision,
    StageLedger,
    TaskManifest,
)
from partita.model.paths import is_object_url
from partita.model.plan import Plan, Sink, TableSink
from partita.model.settings import JobSettings
from partita.model.table import TableIntent
from partita.model.task import OutputFile
from partita.storage.cleanup import remove_entries, remove_tree
from partita.storage.commit_directory import create_staging_directory
from partita.storage.commit_tickets import (
    TicketRemovalError,
    create_record_permits,
    create_ticket,
    generate_private_directory,
    generate_ticket_path,
    remove_record_permits,
    remove_ticket,
    remove_ticket_if_full,
    revoke_tickets,
)
from partita.storage.crash_points import CrashPoint
from partita.storage.delta import publish as delta
from partita.storage.delta.checkpoint import write_checkpoint_if_due
from partita.storage.delta.entry import arrange_version, name_table_file
from partita.storage.delta.identity import find_applied_write
from partita.storage.delta.object_publish import ObjectTablePublisher, check_object_output, stage_object_version
from partita.storage.delta.previous_version import prepare_previous_version
from partita.storage.earlier_commits import add_preconditions, upgrade_intent
from partita.storage.input_summary import InputSummary
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.layout import SKIPPED_PREFIX, SPEC_NAME, format_link_permit_name
from partita.storage.output_lock import discard_prepared_lock
from partita.storage.output_manifest import find_output_write, parse_writes, read_output_head
from partita.storage.output_path import check_committed_output, check_existing_output, check_publishable
from partita.storage.posix import PosixStorage
from partita.storage.publish import (
    DirectoryPublisher,
    find_replaced_manifest,
    prepare_directory_intent,
    read_replaceable_commit_id,
)
from partita.storage.publisher import Publisher
from partita.storage.records import encode_record
from partita.storage.reserve import retry_with_reserved_space
from partita.storage.staged_files import link_files
from partita.storage.staging import (
    JobResult,
    PartialOutput,
    StagedContent,
    arrange_output_files,
    generate_sibling_path,
    name_output_file,
    stage_directory,
)

_OUTCOME_CRASH_POINTS = (CrashPoint.OUTCOME_BEFORE_LINK, CrashPoint.OUTCOME_AFTER_LINK)
_MIN_PARTITION_FILE_BYTES = 8 << 20
"""Each task writes a file per partition, and compaction usually replaces the smaller ones."""


class Committer(NamedTuple):
    """The operations in which the formats differ."""

    check_existing: Callable[[Storage, JobSpec], None]
    """Given the output's open parent: raises PlanningError unless the job may write over what the path holds."""
    name_file: Callable[[OutputFile, str], str]
    """Given the commit id: returns the path in the staging directory, which depends on no other file."""
    arrange_files: Callable[[JobResult, str], StagedContent]
    """Also takes the commit id."""
    create_publisher: Callable[[JobStore, JobSpec, JobHistory], Publisher]
    """For the intent at the end of the history."""
    check_committed: Callable[[Storage, str, str, str], None]
    """Given the output path, a job id and its commit id: raises UsageError if the commit is gone."""
    find_write: Callable[[Storage, str, str], AppliedWrite | None]
    """Given the output path and a job id: returns the output's record of that job."""
    read_head: Callable[[Storage, str], str]
    """Given the output path: returns a value that changes with every commit."""


def get_committer(settings: JobSettings | Sink) -> Committer:
    if not (settings.table if isinstance(settings, JobSettings) else isinstance(settings, TableSink)):
        return Committer(
            check_existing_output,
            name_output_file,
            arrange_output_files,
            DirectoryPublisher,
            check_committed_output,
            find_output_write,
            read_output_head,
        )
    return Committer(
        delta.check_existing_table,
        name_table_file,
        arrange_version,
        _create_table_publisher,
        delta.check_committed_version,
        find_applied_write,
        delta.read_table_head,
    )


def _create_table_publisher(store: JobStore, spec: JobSpec, history: JobHistory) -> Publisher:
    return (ObjectTablePublisher if is_object_url(spec.output_path) else delta.TablePublisher)(store, spec, history)


def check_output_path(storage: PosixStorage, spec: JobSpec) -> None:
    """Raise PlanningError unless the job can publish to its output path."""
    if is_object_url(spec.output_path):
        return check_object_output(spec)
    check_publishable(storage, spec, get_committer(spec.settings).check_existing)


@translate_storage_errors()
def stage_output(
    store: JobStore,
    epoch: int,
    spec: JobSpec,
    plan: Plan,
    output_files: Sequence[OutputFile],
    row_ledger: Sequence[StageLedger],
    inputs: Sequence[InputSummary],
    partial_output: PartialOutput | None = None,
) -> CommitIntent:
    """Assemble the winners' files, in a new directory unless partial_output can be completed.

    Pass the result to JobStore.commit_decision. Raises LostOutputFilesError or PlanningError.
    """
    may_replace = spec.overwrite and not spec.settings.table
    manifest = find_replaced_manifest(store.storage, spec, store.read_history()) if may_replace else None
    if manifest is not None:  # Without its id here, the retry of a replaced job would replace this job's rows.
        writes = {key: replace(write, is_replaced=True).format_text() for key, write in parse_writes(manifest).items()}
        spec = replace(spec, earlier_writes=writes | spec.earlier_writes)
    plan = replace(plan, sink=replace(plan.sink, umask=plan.sink.umask | spec.added_umask))
    result = JobResult(spec, plan, output_files, row_ledger, inputs)
    stage_files = partial(_stage_files, store, epoch, result, partial_output)
    if isinstance(plan.sink, TableSink):
        return stage_files()
    steps: list[Callable[[], Any]] = [stage_files]
    early_intents: list[DirectoryIntent] = []
    if commit_id := partial_output.directory.commit_id if partial_output else "":
        steps.append(lambda: early_intents.append(prepare_directory_intent(store, spec, commit_id, manifest)))
    try:
        intent: CommitIntent = store.storage.run_parallel(operator.call, steps, min_items_per_thread=1)[0]
    except (OSError, StorageUnavailableError):
        for early_intent in early_intents:
            discard_prepared_lock(store, early_intent.lock_name)
        raise
    if intent.commit_id == commit_id:
        return replace(intent, directory=early_intents[0])
    return replace(intent, directory=prepare_directory_intent(store, spec, intent.commit_id, manifest))


def _stage_files(store: JobStore, epoch: int, result: JobResult, partial_output: PartialOutput | None) -> CommitIntent:
    if is_object_url(result.spec.output_path):
        return stage_object_version(store, epoch, result)
    if partial_output is not None and (intent := _complete_output(store, result, partial_output)):
        return intent
    staging = create_staging_directory(store, epoch, result.spec.overwrite, has_link_permit=False)
    return stage_directory(store, staging, result, _prepare_content(store, result, staging.commit_id), ())


def _prepare_content(store: JobStore, result: JobResult, commit_id: str) -> StagedContent:
    content = get_committer(result.spec.settings).arrange_files(result, commit_id)
    if isinstance(result.plan.sink, TableSink):
        prepare_previous_version(store, result)
    return content


@translate_storage_errors()
def link_output_files(
    store: JobStore, staging: StagingDirectory, sink: Sink, manifests: Iterable[TaskManifest]
) -> None:
    """Each manifest must have won its task's name."""
    name_file = get_committer(sink).name_file
    files = {name_file(file, staging.commit_id): file for file in _list_files(manifests) if _should_link(file)}
    if files:
        with store.storage.open_directory(store.job_directory) as job_directory:
            link_files(job_directory, staging, files)


@translate_storage_errors()
def publish_output(store: JobStore, spec: JobSpec, history: JobHistory) -> JobHistory:
    """If history ends with a commit intent, publish or abort it and record the outcome. Return the new history.

    Repeat the call after StorageUnavailableError: the job cannot be cancelled or fail in any other way.
    """
    history = store.read_history(history)
    while history.state == "publishing":
        history = _carry_out_intent(store, add_preconditions(store, history.apply_run_settings(spec)), history)
        with suppress(StorageUnavailableError, TicketRemovalError):  # The job's cleanup and its clients repeat it.
            revoke_tickets(store, history)
    return history


def _carry_out_intent(store: JobStore, spec: JobSpec, history: JobHistory) -> JobHistory:
    def append_decision(decision: RunDecision) -> JobHistory:
        return store.append_decision(history, _correct_failure(store, spec, decision), _OUTCOME_CRASH_POINTS)

    if not history.intents[-1].staging_directory:
        return append_decision(Published(time.time()))
    if decision := upgrade_intent(store, spec, history):
        return append_decision(decision)
    publisher = get_committer(spec.settings).create_publisher(store, spec, history)
    outcome = retry_with_reserved_space(store.storage, publisher.publish)
    new_history = append_decision(outcome)
    if new_history.decisions[len(history.decisions)] == outcome:
        with suppress(OSError):
            publisher.clean_up()
    return new_history


@translate_storage_errors()
def fail_job(store: JobStore, history: JobHistory, failure: Failure) -> JobHistory:
    """Compete for the failure of a running job. If its output already records the job, it is committed instead."""
    decision: RunDecision = failure
    with suppress(CorruptRecordError):
        decision = _correct_failure(store, store.read_spec(), failure)
    history = store.commit_decision(history, decision)
    with suppress(StorageUnavailableError, TicketRemovalError):
        revoke_tickets(store, history, is_driver=True)
    return history if decision is failure else publish_output(store, store.read_spec(), history)


def commit_resumption(store: JobStore, resumption: Resumption) -> JobHistory:
    """Compete for the next run of a failed job, which gets a ticket and may replace the output's current commit."""
    storage, spec = store.storage, store.read_spec()
    commit_id, ticket_path = read_replaceable_commit_id(storage, spec), generate_ticket_path(storage, spec)
    resumption = replace(resumption, output_commit_id=commit_id, ticket_path=ticket_path)
    private_directory = generate_private_directory(storage)
    with remove_ticket_if_full(storage, ticket_path):
        if ticket_path:
            storage.create_directory(private_directory)
            storage.write_file(
                f"{private_directory}/{SPEC_NAME}", encode_record(replace(spec, ticket_path=ticket_path))
            )
        create_record_permits(storage, store.record_directory, ticket_path)
        create_ticket(storage, ticket_path)
        history = store.commit_latest_decision(resumption)
    if resumption not in history.decisions:
        remove_ticket(storage, ticket_path)
        remove_record_permits(store, ticket_path)
    with suppress(OSError):  # gc removes it.
        remove_tree(storage, private_directory)
    return history


@translate_storage_errors()
def record_earlier_commit(store: JobStore, spec: JobSpec, intent: CommitIntent) -> None:
    """Takes the place of a cancellation or an expiration. intent is the result of find_earlier_commit."""
    history = store.read_history()
    if history.state == "failed":  # No intent may follow a failure.
        resumption = replace(history.get_run_options(spec), user=spec.user, decided_at=time.time())
        history = store.commit_decision(history, resumption)
    if history.state == "running" and intent in (history := store.commit_decision(history, intent)).intents:
        publish_output(store, spec, history)


def write_table_checkpoint(store: JobStore, history: JobHistory) -> None:
    """Call after the job's outcome is recorded, so that no client of a shared cluster waits for it."""
    if history.state == "committed" and (table := history.intents[-1].table):
        if is_object_url((spec := store.read_spec()).output_path):  # Its publisher has written the checkpoint.
            return
        is_full_refresh = bool(spec.settings.table and spec.settings.table.full_refresh)
        write_checkpoint_if_due(store.storage, spec.output_path, table.change.version, table.umask, is_full_refresh)


def _correct_failure(store: JobStore, spec: JobSpec, decision: RunDecision) -> RunDecision:
    """After a restore of the storage directory, a committed job runs again, and fails on its own or a later write."""
    return (find_earlier_commit(store, spec) if isinstance(decision, Failure) else None) or decision


def find_recorded_write(store: JobStore, spec: JobSpec) -> AppliedWrite | None:
    """Return the output's record of the job's id and request. An unreadable output must not block a failure."""
    with suppress(PlanningError, StorageUnavailableError, UsageError):
        return _read_recorded_write(store, spec)
    return None


def _read_recorded_write(store: JobStore, spec: JobSpec) -> AppliedWrite | None:
    if not spec.request_digest:
        return None
    write = get_committer(spec.settings).find_write(store.storage, spec.output_path, spec.job_id)
    return write if write and write.identity.request_digest == spec.request_digest else None


def find_earlier_commit(store: JobStore, spec: JobSpec, *, requires_output: bool = False) -> CommitIntent | None:
    """Return an intent without a staging directory, which needs no publication, if the output records the job.

    With requires_output, an unreadable output raises PartitaError.
    """
    write = (_read_recorded_write if requires_output else find_recorded_write)(store, spec)
    if write is None or not write.identity.has_same_input(spec.write_identity):
        return None
    if (manifest := write.manifest) is None:
        return CommitIntent(store.storage.generate_token(), "", time.time())
    table = TableIntent(manifest.table.change, "", store.read_plan_summary().sink.umask) if manifest.table else None
    return CommitIntent(manifest.commit_id, "", time.time(), table)


def _complete_output(store: JobStore, result: JobResult, partial_output: PartialOutput) -> CommitIntent | None:
    """Return None if the directory cannot be used, or if a new one costs less."""
    committer, staging = get_committer(result.spec.settings), partial_output.directory
    paths, pending_files = {file.path for file in result.output_files}, _list_files(partial_output.pending_manifests)
    if any(file.path not in paths for file in filter(_should_link, pending_files)):
        return None
    offered_files = (*partial_output.linked_files, *pending_files)
    obsolete_files = filter(_should_link, [file for file in offered_files if file.path not in paths])
    obsolete_names = [committer.name_file(file, staging.commit_id) for file in obsolete_files]
    has_linked_files = any(map(_should_link, offered_files))
    content = _prepare_content(store, result._replace(has_linked_files=has_linked_files), staging.commit_id)
    # A compacted file is named after another attempt than its neighbours in the key range.
    is_ordered = any(output.is_ordered for output in result.plan.sink.outputs)
    is_misordered = is_ordered and any(a > b for a, b in itertools.pairwise(content.files))
    if (has_linked_files and is_misordered) or len(obsolete_names) > len(content.files):
        return None
    # A repeated command must not change a directory that an intent may name, so the first one renames it.
    claimed = StagingDirectory(staging.commit_id, generate_sibling_path(store.storage, staging))
    try:
        source, target = (posixpath.join(store.job_directory, item.path) for item in (staging, claimed))
        store.storage.rename(source, target)
    except FileNotFoundError:
        return None
    if losing_ids := partial_output.losing_attempt_ids:  # A file that has no name cannot be linked.
        with store.storage.open_directory(store.job_directory) as directory:  # So that ENOENT is not from a remount.
            remove_tree(directory, format_link_permit_name(staging.commit_id))
            prefixes = {prefix + attempt_id for attempt_id in losing_ids for prefix in ("", SKIPPED_PREFIX)}
            names = [name for name in directory.list_directory("") if name.rpartition("-")[0] in prefixes]
            remove_entries(directory, "", [name for name in names if name not in paths])
    return stage_directory(store, claimed, result, content, obsolete_names)


def _list_files(manifests: Iterable[TaskManifest]) -> list[OutputFile]:
    return [file for manifest in manifests for file in manifest.result.output_files]


def _should_link(file: OutputFile) -> bool:
    is_small = bool(file.partition_directory) and file.size_bytes < _MIN_PARTITION_FILE_BYTES
    return file.row_count > 0 and not file.file_changes and not file.is_shard and not is_small
