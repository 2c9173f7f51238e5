"""The steps of a job's commit, for both output formats: a directory of Parquet files, or a Delta table version."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

from partita.model.job import CommitIntent, JobHistory, JobSpec, OutputManifest, RunDecision, StageLedger
from partita.model.plan import Plan
from partita.model.settings import JobSettings
from partita.model.task import FileSnapshot, OutputFile
from partita.storage.crash_points import CrashPoint
from partita.storage.delta import publish as delta
from partita.storage.delta.entry import arrange_version
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.output_path import check_committed_output, check_existing_output, check_publishable
from partita.storage.posix import PosixStorage
from partita.storage.publish import publish_directory
from partita.storage.staging import JobResult, StagedContent, arrange_parquet_files, stage_directory

_OUTCOME_CRASH_POINTS = (CrashPoint.OUTCOME_BEFORE_LINK, CrashPoint.OUTCOME_AFTER_LINK)


class Committer(NamedTuple):
    """The operations in which the formats differ."""

    check_existing: Callable[[Storage, JobSpec], None]
    """Given the output's open parent: raises PlanningError unless the job may write over what the path holds."""
    arrange_files: Callable[[JobResult, str], StagedContent]
    """Also takes the commit id."""
    publish_intent: Callable[[JobStore, JobSpec, JobHistory], RunDecision]
    check_committed: Callable[[Storage, str, str, str], None]
    """Given the output path, a job id and its commit id: raises UsageError if the commit is gone."""
    find_manifest: Callable[[Storage, str, str], OutputManifest | None]
    """Given the output path and a job id: returns the manifest that the job may have written."""


def get_committer(settings: JobSettings) -> Committer:
    if settings.table is None:
        return Committer(
            check_existing_output,
            arrange_parquet_files,
            publish_directory,
            check_committed_output,
            lambda storage, output_path, job_id: read_output_manifest(storage, output_path),
        )
    return Committer(
        delta.check_existing_table,
        arrange_version,
        delta.publish_version,
        delta.check_committed_version,
        delta.find_job_manifest,
    )


def check_output_path(storage: PosixStorage, spec: JobSpec) -> None:
    """Raise PlanningError unless the job can publish to its output path."""
    check_publishable(storage, spec, get_committer(spec.settings).check_existing)


@translate_storage_errors()
def stage_output(
    store: JobStore,
    epoch: int,
    spec: JobSpec,
    plan: Plan,
    output_files: Sequence[OutputFile],
    row_ledger: Sequence[StageLedger],
    snapshots: Sequence[Sequence[FileSnapshot]],
) -> CommitIntent:
    """Assemble the winners' files in a new directory. Pass the result to JobStore.commit_decision.

    Raises LostOutputFilesError.
    """
    result, commit_id = JobResult(spec, plan, output_files, row_ledger, snapshots), store.storage.generate_token()
    content = get_committer(spec.settings).arrange_files(result, commit_id)
    return stage_directory(store, epoch, commit_id, result, content)


@translate_storage_errors()
def publish_output(store: JobStore, spec: JobSpec, history: JobHistory) -> JobHistory:
    """If history ends with a commit intent, publish or abort it and record the outcome. Return the new history.

    Repeat the call after StorageUnavailableError: the job cannot be cancelled or fail in any other way.
    """
    history = store.read_history(history)
    while history.state == "publishing":
        decision = get_committer(spec.settings).publish_intent(store, spec, history)
        history = store.append_decision(history, decision, _OUTCOME_CRASH_POINTS)
    return history
