"""The first stage of a job: records the version and layout of each input file, from the catalog or from the file."""

import errno
import os
import time
from collections.abc import Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress

import pyarrow.parquet as pq
import xxhash
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.direct_io import read_range
from partita.execution.parquet.footer import HIDDEN_SCHEMA_KEY, fetch_footer
from partita.execution.read_errors import track_read
from partita.execution.scan.content_check import ContentChecker
from partita.execution.scan.snapshot import (
    open_version,
    translate_input_errors,
)
from partita.execution.session import open_session
from partita.files.parallel import run_parallel
from partita.formats.hive import StoredKeyError
from partita.formats.parquet.calendar import list_legacy_types
from partita.formats.parquet.durations import list_duration_fields, select_used_durations
from partita.formats.scan_sql import check_row_counts
from partita.model import thresholds
from partita.model.duration_units import DurationField, deduplicate_durations
from partita.model.errors import BadFileError, InputFileError, StorageUnavailableError
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url
from partita.model.plan import Credentials, InputFile, Plan
from partita.model.task import FileSnapshot, RowGroups, SnapshotBlock, SnapshotTask, TaskResult
from partita.sources.defects import check_bad_file_unchanged, is_defect_current
from partita.sources.versions import check_listed_version, read_metadata
from partita.storage.delta.kept_files import confirm_files
from partita.storage.lost_files import has_lost_blocks
from partita.storage.posix import PosixStorage
from partita.storage.state.file_catalog import CatalogEntry, compute_catalog_key, encode_block, search_catalogs
from partita.storage.trees import open_tree


def snapshot_files(task: SnapshotTask, plan: Plan, context: TaskContext) -> TaskResult:
    """Reports all bad files in one error."""
    task = replace(task, files=tuple(task.files))
    builder_type = _KeyCheckBuilder if plan.sources[task.source_index].is_key_check else _SnapshotBuilder
    return builder_type(task, plan, context).build_snapshots() if task.files else TaskResult()


class _SnapshotBuilder:
    def __init__(self, task: SnapshotTask, plan: Plan, context: TaskContext) -> None:
        self._task = task
        self._plan = plan
        self._source = plan.sources[task.source_index]
        self._context = context
        self._defects: dict[str, str] = {}
        self._checked_versions: dict[str, ObjectVersion] = {}
        self._unreadable_paths: set[str] = set()
        self._duration_fields: list[DurationField] = []
        self._expected_footer_bytes = thresholds.FOOTER_READ_BYTES

    def build_snapshots(self) -> TaskResult:
        if self._task.source_index == self._plan.kept_source_index:
            return TaskResult(snapshots=SnapshotBlock.pack(self._check_kept_files()))
        if self._source.is_replaced_table:
            return TaskResult(snapshots=SnapshotBlock.pack(list(map(_describe_table_file, self._task.files))))
        versions = self._read_versions()
        entries, checked_paths = self._search_catalogs(versions)
        new_paths = [path for path in versions if path not in entries]
        new_entries = run_parallel(lambda path: self._read_file(path, versions[path]), new_paths, str)
        entries |= {entry.path: entry for entry in new_entries if entry}
        if self._source.is_fully_pruned:
            self._defects.clear()  # A file that is missing or has no footer yet stores no value to compare.
        self._check_contents([entry for path, entry in entries.items() if path not in checked_paths])
        snapshots = tuple(self._describe_file(file, entries.get(file.path)) for file in self._task.files)
        for snapshot in snapshots:
            check_row_counts(snapshot)
        _confirm_defects(self._task, self._defects, self._plan, self._context)
        if defects := {path: text for path, text in sorted(self._defects.items()) if path not in self._task.defects}:
            raise BadFileError(defects)
        # A catalog stores no findings, so the next job must check these files again.
        omitted_paths = {*self._task.defects, *self._unreadable_paths, *(field.path for field in self._duration_fields)}
        kept_entries = [entry for path, entry in entries.items() if self._plan.uses_state and path not in omitted_paths]
        block = encode_block(kept_entries, bool(new_paths)) if kept_entries else None
        durations = (field for field in self._duration_fields if field.path not in self._task.defects)
        return TaskResult(
            snapshots=SnapshotBlock.pack(snapshots),
            catalog_block=block,
            duration_fields=deduplicate_durations(select_used_durations(durations, self._source)),
        )

    def _check_kept_files(self) -> tuple[FileSnapshot, ...]:
        """A defect is only a suspicion, because the version may not keep the file. The driver checks it again."""
        files, checked_at = [file.table_file for file in self._task.files if file.table_file], int(time.time())
        self._context.counters.files_opened += len(files)
        results = confirm_files(open_tree(self._source.description), files)
        row_groups = RowGroups.pack([], [])
        return tuple(
            FileSnapshot(file.path, 0, "", "", row_groups, checked_at=checked_at if is_intact else 0)
            for file, is_intact in zip(self._task.files, results, strict=True)
        )

    def _read_versions(self) -> dict[str, ObjectVersion]:
        """Checks that the submitter may read each file, and that it is the listed version."""
        paths, entry_count = [file.path for file in self._task.files], self._source.max_directory_entry_count
        with translate_input_errors(paths[0], self._context):
            metadata = read_metadata(paths, entry_count, reader=self._plan.submitter, skips_missing=True)
        for file in self._task.files:
            if item := metadata.get(file.path):
                self._checked_versions[file.path] = check_listed_version(file, self._plan.watermark_ns, item.version)
        for path in (path for path in paths if path not in metadata):
            with self._collect_defects(path):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT))
        return {path: item.version for path, item in metadata.items()}

    def _search_catalogs(self, versions: Mapping[str, ObjectVersion]) -> tuple[dict[str, CatalogEntry], set[str]]:
        """Returns the entries of the unchanged files, and the paths of those that need no content check."""
        entries: dict[str, CatalogEntry] = {}
        checked_paths, unknown_paths = set(self._task.defects), set(versions)
        if self._plan.state_policy == "reuse":
            storage = PosixStorage(self._context.job_directory.parent)
            key = compute_catalog_key(self._plan, self._task.source_index)
            for entry, is_checked in search_catalogs(storage, key, unknown_paths):
                if entry.version == versions[entry.path] and bool(entry.footer_hash) == (self._source.has_row_groups):
                    entries[entry.path] = entry
                    unknown_paths.remove(entry.path)
                    checked_paths.update([entry.path] * is_checked)
        return entries, checked_paths

    def _read_file(self, path: str, version: ObjectVersion) -> CatalogEntry | None:
        """Returns None for a bad file."""
        self._context.counters.files_opened += 1
        with self._collect_defects(path):
            with open_version(path, version, self._context) as reader, track_read(path):
                if self._source.is_text:
                    read_range(reader.fill_pages, 0, 1)  # Fails for a directory, whose files DuckDB would read.
                    return CatalogEntry(path, version, RowGroups.pack([0], [version.size_bytes]))
                footer = fetch_footer(
                    reader.fill_pages, version.size_bytes, version.size_bytes - self._expected_footer_bytes
                )
            self._expected_footer_bytes = 2 * (footer_bytes := len(footer.content))
            self._context.counters.input_bytes += footer_bytes
            self._context.counters.progress_bytes += version.size_bytes
            metadata = footer.parse_metadata()
            if metadata.num_rows and (key_values := metadata.metadata):
                self._duration_fields.extend(list_duration_fields(path, key_values.get(HIDDEN_SCHEMA_KEY)))
            groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
            row_groups = RowGroups.pack([item.num_rows for item in groups], list(map(_sum_compressed_bytes, groups)))
            calendar = "".join(list_legacy_types(metadata.metadata or {})).encode()
            schema_hash = xxhash.xxh3_64_hexdigest(footer.parse_schema().content + calendar)
            return CatalogEntry(path, version, row_groups, footer.compute_hash(), schema_hash)
        return None

    def _check_contents(self, entries: list[CatalogEntry]) -> None:
        if not entries or self._source.generator_name:
            return
        with open_session(self._plan, self._context) as session, ExitStack() as stack:
            checker = ContentChecker(session.get_cursor("scan").connection, self._source, self._context, stack)
            for entry in entries:
                session.object_files.pin_version(entry.path, entry.version)
                with self._collect_defects(entry.path):
                    if self._source.is_key_check:
                        try:
                            checker.check_stored_keys(entry.path, entry.schema_hash)
                        finally:
                            session.raise_stream_error()
                    elif entry.schema_hash:
                        checker.check_parquet_file(entry.path, entry.schema_hash)
                    else:
                        checker.check_text_file(entry.path, entry.version)

    def _describe_file(self, file: InputFile, entry: CatalogEntry | None) -> FileSnapshot:
        if (
            entry
            and file.footer_hash
            and (file.size_bytes, file.footer_hash)
            != (entry.version.size_bytes, entry.footer_hash or file.footer_hash)  # A text file has no footer.
        ):
            self._defects[file.path], entry = "it differs from the file that its _manifest.json describes", None
        checked_version = self._checked_versions.get(file.path) or file.planned_version or ObjectVersion(0, "")
        return FileSnapshot(
            path=file.path,
            size_bytes=checked_version.size_bytes,
            token=checked_version.token,
            footer_hash=entry.footer_hash if entry else "",
            row_groups=entry.row_groups if entry else self._task.row_groups.get(file.path, RowGroups.pack([], [])),
            key_range=file.key_range if entry else None,
            defect=self._task.defects.get(file.path, ""),
            table_file=file.table_file if entry else None,
            strong_token=entry.version.token if entry and entry.version != checked_version else "",
            occurrence=file.occurrence,
        )

    @contextmanager
    def _collect_defects(self, path: str) -> Iterator[None]:
        try:
            with translate_input_errors(path, self._context):
                yield
        except BadFileError as error:
            self._defects.update(error.defects)


class _KeyCheckBuilder(_SnapshotBuilder):
    """The only defect of an excluded file is a stored key. It may be missing, private, damaged or still growing."""

    def _read_versions(self) -> dict[str, ObjectVersion]:
        paths = [file.path for file in self._task.files]
        with suppress(InputFileError):
            return self._read_batch(paths)
        versions: dict[str, ObjectVersion] = {}
        for path in paths:
            with suppress(InputFileError):
                versions |= self._read_batch([path])
        return versions

    def _read_batch(self, paths: list[str], reader: Credentials | None = None) -> dict[str, ObjectVersion]:
        with translate_input_errors(paths[0], self._context):
            metadata = read_metadata(paths, self._source.max_directory_entry_count, reader=reader, skips_missing=True)
        return {path: item.version for path, item in metadata.items()}

    @contextmanager
    def _collect_defects(self, path: str) -> Iterator[None]:
        try:
            with translate_input_errors(path, self._context):
                yield
        except StorageUnavailableError:
            directory = PosixStorage(self._context.job_directory)
            if is_object_url(path) or not has_lost_blocks(directory, path, self._source.included_path):
                raise
            self._unreadable_paths.add(path)
        except InputFileError as error:
            if not isinstance(error.__cause__, StoredKeyError):
                self._unreadable_paths.add(path)
                return
            self._defects[path] = "it stores other values than those of its hive keys, and you may not read it."
            with suppress(InputFileError):
                self._read_batch([path], self._plan.key_check_reader)
                self._defects[path] = str(error.__cause__)


def _confirm_defects(task: SnapshotTask, found_defects: dict[str, str], plan: Plan, context: TaskContext) -> None:
    """A file is skipped once this task commits, so the evidence of an earlier task must still hold."""
    for path, defect in (task.defects | found_defects).items():
        with translate_input_errors(path, context):
            if is_defect_current(path, defect, (*task.adjacent_files, *task.files), plan, str(context.job_directory)):
                continue
        if path not in found_defects:
            check_bad_file_unchanged(path, defect)
            raise InputFileError(f"input file {path} was unusable, but has been restored. Resume the job.")
        raise InputFileError(
            f"input file {path} is missing, and nothing shows that its file system is mounted and up to date. "
            "Check the mounts or restore the file, and resume the job, or run the script as a new job."
        )


def _describe_table_file(file: InputFile) -> FileSnapshot:
    entry = file.table_file
    assert entry is not None
    row_groups = RowGroups.pack([entry.row_count], [entry.size_bytes])
    check_row_counts(snapshot := FileSnapshot(file.path, entry.size_bytes, "", "", row_groups, table_file=entry))
    return snapshot


def _sum_compressed_bytes(row_group: pq.RowGroupMetaData) -> int:
    return sum(row_group.column(index).total_compressed_size for index in range(row_group.num_columns))
