"""Assembles a job's complete output in a private directory, from which one rename publishes it."""

import itertools
import operator
import posixpath
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any, NamedTuple

import msgspec
import xxhash

from partita.model.assignment import StagingDirectory
from partita.model.errors import IntegrityError, PlanningError, StorageUnavailableError
from partita.model.input_record import InputRecord
from partita.model.job import (
    FORMAT_VERSION,
    CommitIntent,
    JobSpec,
    ManifestFile,
    OutputManifest,
    StageLedger,
    TaskManifest,
)
from partita.model.plan import ALL_KEYS, CsvFraming, Plan, Sink, SinkGroup, SinkOutput, TableSink
from partita.model.table import TableIntent, TableState
from partita.model.task import OutputFile, count_result_rows
from partita.storage import layout
from partita.storage.cleanup import remove_entries
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.input_summary import InputSummary
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import encode_output_manifest
from partita.storage.staged_files import LostOutputFilesError, complete_directory, list_directories

_FILE_SUFFIX = "_train"
"""Hugging Face `datasets` reads _manifest.json as data, unless files are named after a split, as this default."""


class PartialOutput(NamedTuple):
    """A staging directory into which attempts have linked their files."""

    directory: StagingDirectory
    linked_files: Sequence[OutputFile]
    pending_manifests: Sequence[TaskManifest]
    """Their files may have been linked, or may be linked at any later time."""
    losing_attempt_ids: Collection[str] = ()
    """On storage that has lost a task's record, such an attempt may have won it too, and may be linking its files."""


class JobResult(NamedTuple):
    spec: JobSpec
    plan: Plan
    output_files: Sequence[OutputFile]
    """They keep their order within one key range."""
    row_ledger: Sequence[StageLedger]
    inputs: Sequence[InputSummary]
    """By source."""
    has_linked_files: bool = False


class StagedContent(NamedTuple):
    files: Mapping[str, OutputFile]
    """By relative path."""
    private_files: Mapping[str, bytes] = {}
    """They stay in the job directory, under get_private_path."""
    table_state: TableState | None = None
    table_intent: TableIntent | None = None


def format_file_stem(file: OutputFile) -> str:
    """Return a name that is unique in the job, and sorts by key range and then in the order of one attempt's files."""
    prefix, _, index = file.path.removeprefix(layout.SKIPPED_PREFIX).partition(".")[0].rpartition("-")
    return f"{file.key_range.start:010}-{prefix.replace('-', '_')}_{index:0>6}"


def name_output_file(file: OutputFile, commit_id: str) -> str:
    """The commit id makes a reader that listed a replaced output fail rather than read the new files."""
    return _add_partition(file, f"part-{format_file_stem(file)}_{commit_id}{_FILE_SUFFIX}{file.extension}")


def arrange_output_files(result: JobResult, commit_id: str) -> StagedContent:
    """Numbers the files, unless some were named before their count was known."""
    if not result.output_files:
        raise ValueError("output_files is empty, but even an empty result has one zero-row file")
    files = select_output_files(result.output_files)
    if result.has_linked_files:
        return StagedContent({name_output_file(file, commit_id): file for file in files})
    digit_count = max(5, len(str(len(files) - 1)))
    return StagedContent(
        {
            _add_partition(file, f"part-{index:0{digit_count}}-{commit_id}{_FILE_SUFFIX}{file.extension}"): file
            for _, member_files in itertools.groupby(files, lambda file: file.member_index)
            for index, file in enumerate(member_files)
        }
    )


def stage_directory(
    store: JobStore,
    staging: StagingDirectory,
    result: JobResult,
    content: StagedContent,
    obsolete_names: Collection[str],
) -> CommitIntent:
    """Complete the directory, and write _manifest.json. Raises LostOutputFilesError or OSError."""

    def write_private_file(item: tuple[str, bytes]) -> None:
        job_directory.write_file(path := get_private_path(staging.path, item[0]), item[1])
        job_directory.restrict_mode(path, plan.sink.umask)

    def write_manifests() -> list[str]:
        """They are written outside the directory, so that its listing need not wait for them."""
        manifests = _encode_manifests(result, content, intent, store.read_input_record())
        job_directory.run_parallel(write_private_file, list(manifests.items()), min_items_per_thread=1)
        return list(manifests)

    plan, intent = result.plan, _check_content(staging, result, content)
    with _open_job_directory(store, staging.path) as job_directory:
        steps: list[Callable[[], Any]] = [
            partial(complete_directory, job_directory, staging.path, content.files, obsolete_names),
            write_manifests,
            partial(job_directory.create_empty_file, staging.path + layout.FENCE_SUFFIX),
            *(partial(write_private_file, item) for item in content.private_files.items()),
        ]
        _, manifest_names, *_ = job_directory.run_parallel(operator.call, steps, min_items_per_thread=1)
        reach_crash_point(CrashPoint.STAGING_BEFORE_MANIFEST)
        if added_umask := result.spec.added_umask:
            _restrict_files(job_directory, [f"{staging.path}/{name}" for name in content.files], added_umask)
        for name in manifest_names:
            _link_staged_file(job_directory, get_private_path(staging.path, name), f"{staging.path}/{name}")
        _finish_directories(job_directory, list_directories(staging.path, content.files), plan.sink.umask)
        if content.private_files:
            job_directory.sync_directory("")
        if intent.table:
            table = msgspec.structs.replace(intent.table, directory_inode=job_directory.get_info(staging.path).inode)
            intent = msgspec.structs.replace(intent, table=table)
    reach_crash_point(CrashPoint.STAGING_AFTER_MANIFEST)
    return intent


def build_intent(
    store: JobStore, staging: StagingDirectory, result: JobResult, content: StagedContent
) -> tuple[CommitIntent, dict[str, bytes]]:
    """Check content. Also return the manifests, by their paths in the output."""
    intent = _check_content(staging, result, content)
    return intent, _encode_manifests(result, content, intent, store.read_input_record())


def _check_content(staging: StagingDirectory, result: JobResult, content: StagedContent) -> CommitIntent:
    """Return the intent that would publish content."""
    _check_row_count(result, content)
    _check_file_names(content.files, result.plan.sink)
    return CommitIntent(staging.commit_id, staging.path, time.time(), content.table_intent)


def get_private_path(staging_path: str, name: str) -> str:
    """Return where a generated file is written, relative to the job directory."""
    return posixpath.basename(staging_path) + (xxhash.xxh3_64_hexdigest(name.encode()) if "/" in name else name)


def generate_sibling_path(storage: Storage, staging: StagingDirectory) -> str:
    prefix = staging.path.rpartition(staging.commit_id)[0]
    return f"{prefix}{staging.commit_id}.{storage.generate_token()}{layout.HIDDEN_SUFFIX}"


@contextmanager
def _open_job_directory(store: JobStore, staging_path: str) -> Iterator[Storage]:
    """Removes the staging directory after an error: no intent names it, and each retry adds another."""
    try:
        with store.storage.open_directory(store.job_directory) as job_directory:
            yield job_directory
    except (OSError, LostOutputFilesError, StorageUnavailableError):
        with suppress(OSError):
            paths = [
                staging_path,
                staging_path + layout.FENCE_SUFFIX,
                get_private_path(staging_path, layout.OUTPUT_MANIFEST_NAME),
            ]
            remove_entries(store.storage, store.job_directory, paths)
        raise


def _link_staged_file(job_directory: Storage, source: str, target: str) -> None:
    """Raises FileNotFoundError if a resent link leaves a cached failed lookup of target.

    This mount would otherwise find no manifest in the published output, and could publish another output inside it.
    """
    try:
        job_directory.link(source, target)
    except FileExistsError:
        job_directory.get_info(target)


def _restrict_files(job_directory: Storage, paths: list[str], umask: int) -> None:
    try:
        job_directory.run_parallel(lambda path: job_directory.restrict_mode(path, umask), paths, is_latency_bound=True)
    except PermissionError as error:
        raise PlanningError(
            f"the driver cannot apply the stricter umask to a file of another user's worker: {error}. "
            "Run the job with another --job-id."
        ) from error


def _finish_directories(job_directory: Storage, directories: list[str], umask: int) -> None:
    job_directory.run_parallel(
        lambda path: job_directory.restrict_mode(path, umask), directories, is_latency_bound=True
    )
    job_directory.run_parallel(job_directory.sync_directory, [*directories, posixpath.dirname(directories[0])])


def _add_partition(file: OutputFile, name: str) -> str:
    return f"{file.partition_directory}/{name}" if file.partition_directory else name


def select_output_files(output_files: Sequence[OutputFile]) -> list[OutputFile]:
    """Order the files by key range and drop those without rows, except one that carries an empty output's schema."""
    ordered_files = sorted(output_files, key=operator.attrgetter("member_index", "key_range.start"))
    members = (list(files) for _, files in itertools.groupby(ordered_files, operator.attrgetter("member_index")))
    return [file for files in members for file in [f for f in files if f.row_count or f.is_shard] or files[:1]]


def _encode_manifests(
    result: JobResult, content: StagedContent, intent: CommitIntent, input_record: InputRecord | None
) -> dict[str, bytes]:
    spec, plan, _, row_ledger, inputs, *_ = result
    manifest_files = tuple(itertools.starmap(_describe_output_file, content.files.items()))
    manifest = OutputManifest(
        format_version=FORMAT_VERSION,
        job_id=spec.job_id,
        commit_id=intent.commit_id,
        created_at=intent.decided_at,
        partita_version=spec.partita_version,
        engine_version=spec.engine_version,
        script=spec.script,
        columns=plan.sink.columns,
        partition_by=plan.sink.options.partition_by,
        bucketing=plan.sink.bucketing,
        is_ordered=plan.sink.is_ordered,
        row_count=state.change.row_count
        if (state := content.table_state)
        else sum(f.row_count for f in manifest_files),
        row_ledger=tuple(row_ledger),
        files=manifest_files,
        inputs=tuple(
            summary.build_manifest_input(source.description)
            for source, summary in zip(plan.sources, inputs, strict=True)
            if content.table_state is None and not source.is_fully_pruned
        ),
        user=spec.user,
        writes=spec.earlier_writes | {spec.job_id: spec.write_identity.format_text()},
        input_record=input_record,
        table=content.table_state,
        skipped_files={path: defect for summary in inputs for path, defect in summary.defects.items()},
        sample=next((source.file_sample for source in plan.sources if source.file_sample), None),
        members=tuple(member.name for member in plan.sink.members) if isinstance(plan.sink, SinkGroup) else (),
        csv_framings=_list_csv_framings(plan.sink),
    )
    member_manifests = dict(_encode_member_manifests(manifest, plan.sink))
    return {layout.OUTPUT_MANIFEST_NAME: encode_output_manifest(manifest), **member_manifests}


def _list_csv_framings(sink: Sink) -> dict[str, CsvFraming]:
    options = {f"{m.name}/": m.options for m in sink.members} if isinstance(sink, SinkGroup) else {"": sink.options}
    return {prefix: item.csv_framing for prefix, item in options.items() if item.csv_framing}


def _encode_member_manifests(manifest: OutputManifest, sink: Sink) -> Iterator[tuple[str, bytes]]:
    """Each member can be verified and read by itself. Only the job's manifest lists the inputs."""
    for member in sink.members if isinstance(sink, SinkGroup) else ():
        files = manifest.list_member_files(member.name)
        member_manifest = msgspec.structs.replace(
            manifest,
            columns=member.columns,
            partition_by=member.options.partition_by,
            is_ordered=member.is_ordered,
            row_count=sum(file.row_count for file in files),
            files=files,
            inputs=(),
            input_record=None,
            members=(),
            csv_framings={"": member.options.csv_framing} if member.options.csv_framing else {},
        )
        yield f"{member.name}/{layout.OUTPUT_MANIFEST_NAME}", encode_output_manifest(member_manifest)


def _check_row_count(result: JobResult, content: StagedContent) -> None:
    """The staged files must hold the rows that the last steps of the stages wrote."""
    row_counts = [
        step.output_row_count
        for entry in result.row_ledger
        for output, step in zip(
            result.plan.stages[entry.stage_index].destinations[::-1], entry.steps[::-1], strict=False
        )
        if isinstance(output, SinkOutput)
    ]
    if row_counts and (actual := count_result_rows(content.files.values(), result.plan.sink)) != sum(row_counts):
        raise IntegrityError(f"the staged files have {actual:,} rows, expected {sum(row_counts):,}")


def _check_file_names(files: Mapping[str, OutputFile], sink: Sink) -> None:
    if len({file.path for file in files.values()}) < len(files):
        raise IntegrityError("an output file is staged under two names")
    prefixes = [f"{member.name}/" for member in sink.members] if isinstance(sink, SinkGroup) else None
    for name, file in () if isinstance(sink, TableSink) else files.items():
        prefix = prefixes[file.member_index] if prefixes else ""
        if name.rpartition("/")[0] != file.partition_directory or not name.startswith(prefix):
            raise IntegrityError(f"the output file {name} is staged in the directory of other rows")


def _describe_output_file(path: str, file: OutputFile) -> ManifestFile:
    key_range = file.key_range if file.row_count else ALL_KEYS
    return ManifestFile(path, file.size_bytes, file.checksum, file.footer_hash, file.row_count, key_range)
