"""Assembles a job's complete output in a private directory, from which one rename publishes it."""

import errno
import itertools
import posixpath
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import xxhash

from partita.model.errors import PartitaError
from partita.model.job import (
    FORMAT_VERSION,
    CommitIntent,
    JobSpec,
    ManifestFile,
    ManifestInput,
    ManifestInputFile,
    OutputManifest,
    StageLedger,
)
from partita.model.plan import ALL_KEYS, Plan
from partita.model.table import TableIntent, TableState
from partita.model.task import FileSnapshot, OutputFile
from partita.storage import layout
from partita.storage.cleanup import remove_tree
from partita.storage.commit_directory import create_glob_guard, create_staging_directory
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import encode_output_manifest
from partita.storage.records import read_recomputable_record


class LostOutputFilesError(PartitaError):
    """These files are missing, unreadable or have the wrong size or footer, so their tasks must run again."""

    def __init__(self, paths: tuple[str, ...]) -> None:
        super().__init__(f"{len(paths)} output files are lost or damaged, among them {paths[0]}")
        self.paths = paths


class JobResult(NamedTuple):
    spec: JobSpec
    plan: Plan
    output_files: Sequence[OutputFile]
    """They keep their order within one key range."""
    row_ledger: Sequence[StageLedger]
    snapshots: Sequence[Sequence[FileSnapshot]]
    """By source."""


class StagedContent(NamedTuple):
    files: Mapping[str, OutputFile]
    """By relative path."""
    generated_files: Mapping[str, bytes] = {}
    table_state: TableState | None = None
    table_intent: TableIntent | None = None


def arrange_parquet_files(result: JobResult, commit_id: str) -> StagedContent:
    """The commit id in each name makes a reader that listed a replaced output fail rather than read the new files."""
    if not result.output_files:
        raise ValueError("output_files is empty, but even an empty result has one zero-row file")
    files = select_output_files(result.output_files)
    digit_count = max(5, len(str(len(files) - 1)))
    names = (f"part-{index:0{digit_count}}-{commit_id}.parquet" for index in range(len(files)))
    return StagedContent({posixpath.join(file.partition_directory, next(names)): file for file in files})


def stage_directory(
    store: JobStore, epoch: int, commit_id: str, result: JobResult, content: StagedContent
) -> CommitIntent:
    """Link the files into a new directory, and write _manifest.json. Raises LostOutputFilesError or OSError."""
    spec, plan, _, row_ledger, snapshots = result
    staging_directory = create_staging_directory(store, f"{layout.STAGING_PREFIX}{epoch}-{commit_id}", spec.overwrite)
    intent = CommitIntent(commit_id, staging_directory, time.time(), content.table_intent)
    manifest_files = tuple(itertools.starmap(_describe_output_file, content.files.items()))
    manifest = OutputManifest(
        format_version=FORMAT_VERSION,
        job_id=spec.job_id,
        commit_id=commit_id,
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
            ManifestInput(source.description, tuple(_describe_input_file(f) for f in files if not f.defect))
            for source, files in zip(plan.sources, snapshots, strict=True)
            if source.format != "table"
        ),
        user=spec.user,
        table=content.table_state,
        skipped_files={file.path: file.defect for files in snapshots for file in files if file.defect},
        sample=next((source.file_sample for source in plan.sources if source.file_sample), None),
    )
    _assemble_directory(store, staging_directory, content, manifest, plan.sink.umask)
    return intent


def restage_output(store: JobStore, intent: CommitIntent, aborted_path: str) -> CommitIntent:
    """Link the files of an aborted directory into a new one. Raises OSError."""
    storage = store.storage
    manifest = msgspec.json.decode(
        storage.read_file(f"{aborted_path}/{layout.OUTPUT_MANIFEST_NAME}"), type=OutputManifest
    )
    source = storage.resolve_path(aborted_path)
    files = {
        file.path: OutputFile(
            f"{source}/{file.path}", file.size_bytes, file.checksum, file.footer_hash, file.row_count, file.key_range
        )
        for file in manifest.files
    }
    prefix = intent.staging_directory.rpartition(intent.commit_id)[0]
    staging_directory = f"{prefix}{intent.commit_id}.{storage.generate_token()}{layout.HIDDEN_SUFFIX}"
    storage.create_directory(posixpath.join(store.job_directory, staging_directory))
    try:
        _assemble_directory(store, staging_directory, StagedContent(files), manifest, store.read_plan().sink.umask)
    except LostOutputFilesError as error:  # Another driver has finished the job and removes them.
        raise OSError(errno.ENOENT, str(error)) from error
    return CommitIntent(intent.commit_id, staging_directory, time.time())


def _assemble_directory(
    store: JobStore, staging_path: str, content: StagedContent, manifest: OutputManifest, umask: int
) -> None:
    try:
        with store.storage.open_directory(store.job_directory) as job_directory:
            _fill_directory(job_directory, staging_path, content, manifest, umask)
    except (OSError, LostOutputFilesError):
        with suppress(OSError):  # No intent names the directory, and each retry would add another.
            remove_tree(store.storage, posixpath.join(store.job_directory, staging_path))
        raise


def _fill_directory(
    job_directory: Storage, staging_path: str, content: StagedContent, manifest: OutputManifest, umask: int
) -> None:
    directories = _list_directories(staging_path, manifest.files)
    guard_path = posixpath.join(posixpath.dirname(staging_path), layout.GUARD_DIRECTORY)
    for directory in directories[1:]:
        create_glob_guard(job_directory, guard_path + directory.removeprefix(staging_path))
        job_directory.create_directory(directory)
    links = [(file, f"{staging_path}/{path}") for path, file in content.files.items()]
    results = job_directory.run_parallel(lambda link: _link_output_file(job_directory, *link), links)
    if lost_paths := tuple(file.path for (file, _), is_intact in zip(links, results, strict=True) if not is_intact):
        raise LostOutputFilesError(lost_paths)
    job_directory.create_empty_file(f"{staging_path}{layout.FENCE_SUFFIX}")
    reach_crash_point(CrashPoint.STAGING_BEFORE_MANIFEST)
    for name, data in (
        *content.generated_files.items(),
        (layout.OUTPUT_MANIFEST_NAME, encode_output_manifest(manifest)),
    ):
        job_directory.write_file(f"{staging_path}/{name}", data)
        job_directory.restrict_mode(f"{staging_path}/{name}", umask)
    job_directory.run_parallel(lambda path: job_directory.restrict_mode(path, umask), directories)
    job_directory.run_parallel(job_directory.sync_directory, [*directories, posixpath.dirname(staging_path)])
    reach_crash_point(CrashPoint.STAGING_AFTER_MANIFEST)


def select_output_files(output_files: Sequence[OutputFile]) -> list[OutputFile]:
    """Order the files by key range and drop those without rows, except one that carries an empty result's schema."""
    ordered_files = sorted(output_files, key=lambda file: file.key_range.start)
    return [file for file in ordered_files if file.row_count] or ordered_files[:1]


def _describe_output_file(path: str, file: OutputFile) -> ManifestFile:
    key_range = file.key_range if file.row_count else ALL_KEYS
    return ManifestFile(path, file.size_bytes, file.checksum, file.footer_hash, file.row_count, key_range)


def _list_directories(staging_path: str, files: Sequence[ManifestFile]) -> list[str]:
    """Return staging_path and the hive directories in it, each after its parent."""
    directories = {staging_path}
    for file in files:
        directory = posixpath.dirname(f"{staging_path}/{file.path}")
        while directory not in directories:
            directories.add(directory)
            directory = posixpath.dirname(directory)
    return sorted(directories)


def _link_output_file(job_directory: Storage, file: OutputFile, target: str) -> bool:
    """Return whether the file is intact. A lost write can leave the size, but hardly the footer, which comes last."""
    try:
        try:
            job_directory.link(file.path, target)
        except PermissionError:  # Linux links another user's file only if this user may write to it.
            job_directory.rename(file.path, target)
    except FileExistsError:
        pass  # The directory is private, so this is a resent link that met its own effect.
    except FileNotFoundError:
        return False
    if file.footer_bytes is None:
        return job_directory.get_info(target).size_bytes == file.size_bytes
    footer = read_recomputable_record(job_directory, target, file.size_bytes - file.footer_bytes)
    return xxhash.xxh3_64_hexdigest(footer or b"") == file.footer_hash


def _describe_input_file(snapshot: FileSnapshot) -> ManifestInputFile:
    return ManifestInputFile(snapshot.path, snapshot.size_bytes, snapshot.modified_ns, snapshot.footer_hash)
