"""Executes the scheduler's storage commands. The driver's threads and the simulator both run this code."""

import operator
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from partita.driver.state_commands import try_publish_run, try_trim_state
from partita.model.errors import (
    CorruptRecordError,
    EarlierReleaseError,
    FormatVersionError,
    IntegrityError,
    JobNotFoundError,
    PartitaError,
    PermanentTaskError,
    PlanningError,
    StorageUnavailableError,
)
from partita.model.job import Failure, JobHistory, TaskManifest
from partita.model.plan import InputFile, Plan
from partita.model.status import JobStatus
from partita.scheduler import commands, events
from partita.scheduler.graph.layout import FALLBACK_RECORD_NAME, decode_layout, encode_decision
from partita.sources.defects import check_bad_file_unchanged, is_defect_current
from partita.storage.cleanup import (
    clean_up_job,
    list_discarded_paths,
    remove_discarded_links,
    remove_intermediate_files,
)
from partita.storage.commit_directory import create_staging_directory
from partita.storage.commit_tickets import TicketRemovalError, check_ticket, revoke_tickets
from partita.storage.committer import fail_job, link_output_files, publish_output, stage_output, write_table_checkpoint
from partita.storage.delta.log import DATA_DIRECTORY
from partita.storage.delta.uncommitted_uploads import remove_uncommitted_uploads
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore, SavedWork
from partita.storage.layout import LOCAL_STORAGE_PREFIX
from partita.storage.lost_files import find_lost_files, probe_job_directory
from partita.storage.lost_job_directories import restore_job_directory
from partita.storage.mount_points import select_paths_on_mount
from partita.storage.output_path import check_parent_writable
from partita.storage.reports import write_status
from partita.storage.staged_files import LostOutputFilesError
from partita.storage.state.file_catalog import save_catalog
from partita.storage.state.removal import purge_runs
from partita.storage.state.selection import commit_selection

_MAX_INPUT_CLEANUP_SECONDS = 10.0


def run_storage_command(
    storage: Storage, command: commands.StorageCommand, clock_step_seconds: float = 0.0
) -> events.StorageEvent:
    """Block until the command ends. A storage error is returned as an event, and the command may then be repeated.

    clock_step_seconds converts the scheduler's times, which never jump, to the system clock that gc compares them with.
    """
    try:
        return _run_command(JobStore(storage, command.job_id, command.submission_id), command, clock_step_seconds)
    except StorageUnavailableError as error:
        return events.StorageCommandFailed(command, str(error), "unavailable")
    except (
        CorruptRecordError,
        FormatVersionError,
        IntegrityError,
        EarlierReleaseError,
        PermanentTaskError,
        PlanningError,
    ) as error:
        return events.StorageCommandFailed(command, str(error), "corrupt")
    except JobNotFoundError as error:
        return events.StorageCommandFailed(command, str(error), "unknown_job")


def _run_command(store: JobStore, command: commands.StorageCommand, clock_step_seconds: float) -> events.StorageEvent:
    match command:
        case commands.ReadHistory():
            return events.HistoryRead(command, store.read_history(command.known_history), store.cached_spec)
        case commands.LoadJob():
            spec = store.read_spec()
            target_path = f"{spec.output_path}/{DATA_DIRECTORY}/version" if spec.settings.table else spec.output_path
            check_parent_writable(store.storage, target_path, "the driver")
            plan, listings = store.read_plan(), store.read_listings()
            check_ticket(store, store.read_existing_history())  # The attempts of a restored job would write rows.
            _finish_input_cleanup(store.storage, listings)
            saved_work = _load_saved_work(store, plan)
            skipped_files = _find_skipped_files(store, plan, saved_work)
            return events.JobLoaded(command, spec, plan, listings, saved_work, skipped_files)
        case commands.CommitLayout():
            content = encode_decision(command.layout)
            winner = store.commit_adaptive_record(command.name, content)
            layout = command.layout if winner == content else decode_layout(winner)
            return events.LayoutCommitted(command, command.set_name, layout)
        case commands.CommitFallback():
            store.commit_adaptive_record(FALLBACK_RECORD_NAME, command.reason.encode())
            return events.FallbackCommitted(command)
        case commands.SaveTotals():
            store.commit_adaptive_record(command.name, command.content)
        case commands.SaveStall():
            store.create_marker(command.name)
        case commands.SelectRuns(scan=scan, request=request):
            return events.RunsSelected(command, scan.stage_index, commit_selection(store, request, scan.list_files()))
        case commands.PublishRun():
            try_publish_run(store, command)
        case commands.TrimState():
            try_trim_state(store, replace(command, now=command.now + clock_step_seconds))
        case commands.ConfirmDefects():
            for path, defect in command.defects.items():
                check_bad_file_unchanged(path, defect)
        case commands.CommitSplit():
            outcome = store.commit_task(command.record)
            if outcome.winner is None:
                raise StorageUnavailableError(outcome.error)
            return events.SplitCommitted(command, outcome.winner)
        case commands.WriteCheckpoint():
            with suppress(StorageUnavailableError):  # Recovery then reads the originals.
                store.write_checkpoint(command.records)
        case commands.ConfirmRecord(record=record):
            return events.RecordRead(command, store.read_task_record(record.task_id, record.generation))
        case commands.CheckFile(path=path, size_bytes=size_bytes):
            return events.FilesChecked(command, find_lost_files(store, [(path, size_bytes)], command.byte_range))
        case commands.ProbeStorage():
            probe_job_directory(store)
            return events.FilesChecked(command, ())
        case commands.DeleteFiles():
            remove_intermediate_files(store, command.paths)
        case commands.SaveCatalog():
            with suppress(OSError):
                save_catalog(store.storage, command.job_id, command.key, command.blocks)
        case commands.CreateStaging():
            with suppress(StorageUnavailableError):  # The commit then creates its own.
                return events.StagingCreated(command, create_staging_directory(store, command.epoch, command.overwrite))
        case commands.LinkSavedFiles():
            with suppress(StorageUnavailableError):  # The commit links what is missing.
                link_output_files(store, command.staging, command.sink, command.manifests)
        case commands.CommitJob():
            return _commit_job(store, command)
        case commands.PublishOutput():
            return events.HistoryRead(command, publish_output(store, store.read_spec(), command.history))
        case commands.FailJob():
            _try_write_status(store, command.history, command.status)
            failure = Failure(command.message, command.decided_at + clock_step_seconds)
            return events.HistoryRead(command, fail_job(store, command.history, failure))
        case commands.FinalizeJob():
            if command.status is not None:
                _try_write_status(store, command.history, command.status)
            with suppress(TicketRemovalError):  # The job's clients report it.
                # A new driver repeats it only while the job directory exists.
                revoke_tickets(store, command.history, is_driver=True)
            clean_up_job(store, command.history)
            with suppress(PartitaError):  # gc repeats it, and reports the error.
                remove_uncommitted_uploads(store, command.history)
            if LOCAL_STORAGE_PREFIX not in store.storage.resolve_path(""):  # A local run stops its driver first.
                write_table_checkpoint(store, command.history)
        case _:
            raise TypeError(f"unknown storage command {type(command).__name__}")
    return events.StorageEvent(command)


def _finish_input_cleanup(storage: Storage, listings: Iterable[Iterable[InputFile]]) -> None:
    """The trash can hold hard links of committed input files. Their removal sets the change time, so it comes first."""
    files = (file for listing in listings for file in listing)
    linkable_paths = (file.path for file in files if file.footer_hash or (file.table_file and file.planned_version))
    with suppress(OSError, StorageUnavailableError):  # Only reuse by the next job depends on it.
        if list_discarded_paths(storage) and (paths := list(linkable_paths)):
            paths = select_paths_on_mount(paths, storage.resolve_path(""))
            remove_discarded_links(storage, paths, _MAX_INPUT_CLEANUP_SECONDS)


def _load_saved_work(store: JobStore, plan: Plan) -> SavedWork:
    try:
        return store.load_saved_work()
    except StorageUnavailableError as error:
        if not isinstance(error.__cause__, FileNotFoundError):
            raise
    restore_job_directory(store, plan)
    return store.load_saved_work()


def _find_skipped_files(store: JobStore, plan: Plan, saved_work: SavedWork) -> dict[str, str]:
    manifests = (record for record in saved_work.task_records if isinstance(record, TaskManifest))
    latest_snapshots = {manifest.task_id: files for manifest in manifests if (files := manifest.result.snapshots)}
    defects, job_directory = {}, store.storage.resolve_path(store.job_directory)
    for files in latest_snapshots.values():
        for path, defect in files.list_defects().items():
            listed_files = [InputFile(other.path, planned_version=other.version) for other in files if other.token]
            with suppress(OSError):  # Tasks then check the file again.
                if is_defect_current(path, defect, listed_files, plan, job_directory):
                    defects[path] = defect
    return defects


def _commit_job(store: JobStore, command: commands.CommitJob) -> events.StorageEvent:
    history = store.read_history(command.history)
    if history == command.history:
        if command.plan.state_policy == "purge":
            input_paths = (file.path for item in command.inputs for file in item.files)
            fingerprints = (stage.result_cache.fingerprint for stage in command.plan.stages if stage.result_cache)
            purge_runs(store.storage, command.plan.sink.path, input_paths, fingerprints, store.submission_id)
        arguments = (command.spec, command.plan, command.output_files, command.row_ledger, command.inputs)
        steps: list[Callable[[], Any]] = [
            partial(stage_output, store, command.epoch, *arguments, command.partial_output),
            partial(_try_write_status, store, history, command.status),
        ]
        try:
            intent, _ = store.storage.run_parallel(operator.call, steps, min_items_per_thread=1)
        except LostOutputFilesError as error:
            return events.FilesChecked(command, error.paths)
        history = store.commit_decision(history, intent)
    return events.HistoryRead(command, publish_output(store, command.spec, history))


def _try_write_status(store: JobStore, history: JobHistory, status: JobStatus) -> None:
    """No guarantee depends on the status, so a full disk must not keep a job from ending."""
    with suppress(StorageUnavailableError):
        write_status(store, history, status)
