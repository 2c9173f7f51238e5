"""Records the identity of input files, and checks later that they have not changed."""

import os
import time
from collections.abc import Callable, Hashable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from operator import attrgetter, itemgetter
from typing import TypeVar

import pyarrow.parquet as pq
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.parquet.footer import ParquetFooter, read_footer
from partita.execution.read_errors import track_read
from partita.execution.scan.content_check import ContentChecker
from partita.execution.session import open_session
from partita.model.errors import BadFileError, InputFileError, StorageUnavailableError
from partita.model.plan import FileVersion, InputFile, Plan
from partita.model.task import FileSnapshot, RowGroups, SnapshotTask
from partita.sources.defects import MISSING_DEFECT, is_defect_current
from partita.sources.read_access import ReadAccess
from partita.sources.versions import read_file_version, read_file_versions
from partita.storage.file_systems import is_on_network_mount
from partita.storage.mount_points import check_mounted
from partita.storage.revalidation import revalidate_entry

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_METADATA_THREAD_COUNT = 32
_MAX_LISTED_FILE_COUNT = 20_000
_MAX_CLOCK_SKEW_SECONDS = 10


def snapshot_files(task: SnapshotTask, plan: Plan, context: TaskContext) -> tuple[FileSnapshot, ...]:
    """Reports all bad files in one error."""
    source = plan.sources[task.source_index]
    if source.format == "table":
        entries = ((file.path, file.table_file) for file in task.files if file.table_file)
        return tuple(
            FileSnapshot(path, e.size_bytes, 0, "", RowGroups.pack([e.row_count], [e.size_bytes]), table_file=e)
            for path, e in entries
        )
    context.counters.files_opened += len(task.files)
    if task.files and source.file_count <= _MAX_LISTED_FILE_COUNT and is_on_network_mount(task.files[0].path):
        with suppress(OSError):  # FUSE serializes only the first lookup of a name, which a listing answers.
            read_file_versions([file.path for file in task.files])
    defects: dict[str, str] = {}
    access = ReadAccess(plan.submitter) if plan.submitter else None

    def read_file(file: InputFile) -> tuple[FileSnapshot, Hashable]:
        with _collect_defects(defects):
            return _snapshot_file(file, source.format == "parquet", access, context)
        version = file.planned_version or FileVersion(0, 0)
        row_groups = task.row_groups.get(file.path, RowGroups.pack([], []))
        return FileSnapshot(file.path, version.size_bytes, version.modified_ns, "", row_groups), None

    snapshots = []
    with open_session(plan, context) as session, ExitStack() as stack:
        checker = ContentChecker(session.get_cursor("scan").connection, source, context, stack)
        for snapshot, schema in map_concurrently(read_file, task.files, attrgetter("path")):
            snapshots.append(replace(snapshot, defect=task.defects.get(snapshot.path, "")))
            if snapshot.path not in defects and snapshot.path not in task.defects:
                with _collect_defects(defects), _translate_errors(snapshot.path, context):
                    if schema is None:
                        checker.check_text_file(snapshot.path, snapshot.size_bytes)
                    else:
                        checker.check_parquet_file(snapshot.path, schema)
    _confirm_defects(task, defects, context)
    if new_defects := {path: defect for path, defect in sorted(defects.items()) if path not in task.defects}:
        raise BadFileError(new_defects)
    if any(map(_can_change_unnoticed, snapshots)):
        time.sleep(1)  # All tasks read after this, when a write gets a later modification time.
    return tuple(snapshots)


def _confirm_defects(task: SnapshotTask, found_defects: dict[str, str], context: TaskContext) -> None:
    """A file is skipped once this task commits, so the evidence of an earlier task must still hold."""
    for path, defect in (task.defects | found_defects).items():
        with _translate_errors(path, context):
            if is_defect_current(path, defect, task.adjacent_files + task.files):
                continue
        if path not in found_defects:
            raise InputFileError(f"input file {path} was unusable, but has been restored. Resume the job.")
        raise InputFileError(
            f"input file {path} is missing, and no other input file shows that its file system is mounted. "
            "Restore it and resume the job, or run the script as a new job."
        )


@contextmanager
def open_unchanged(snapshot: FileSnapshot, context: TaskContext) -> Iterator[tuple[int, ParquetFooter | None]]:
    """Opens an input file and checks, on the open descriptor, that it is the file of the snapshot."""
    with _open_input(snapshot.path, context) as descriptor:
        with _translate_errors(snapshot.path, context), track_read(snapshot.path):
            _check_version(snapshot.path, snapshot.version, read_file_version(descriptor))
            chunk_bytes = snapshot.row_groups.size_bytes
            footer = read_footer(descriptor, snapshot.size_bytes, chunk_bytes) if snapshot.footer_hash else None
        if footer is not None and footer.compute_hash() != snapshot.footer_hash:
            raise _build_change_error(snapshot.path, "Parquet footer")
        yield descriptor, footer


def verify_unchanged(versions: Sequence[tuple[str, FileVersion]], context: TaskContext) -> None:
    """Called after the last read, because a file may be rewritten while a task reads it."""

    def verify_file(path: str, version: FileVersion) -> None:
        with _translate_errors(path, context):
            revalidate_entry(path)  # Cached attributes would hide a change by another machine.
            _check_version(path, version, read_file_version(path))

    map_concurrently(lambda entry: verify_file(*entry), versions, itemgetter(0))


def map_concurrently(
    function: Callable[[_Item], _Result], items: Sequence[_Item], get_path: Callable[[_Item], str]
) -> list[_Result]:
    """Overlaps the round trips of metadata operations. On a local disk, threads would only contend for the GIL."""
    if len(items) <= 1 or not is_on_network_mount(get_path(items[0])):
        return [function(item) for item in items]
    with ThreadPoolExecutor(_METADATA_THREAD_COUNT) as pool:
        return list(pool.map(function, items))


@contextmanager
def _collect_defects(defects: dict[str, str]) -> Iterator[None]:
    try:
        yield
    except BadFileError as error:
        defects.update(error.defects)


@contextmanager
def _open_input(path: str, context: TaskContext) -> Iterator[int]:
    """Yields a descriptor, because a file object would add an fstat call, which is a round trip."""
    with _translate_errors(path, context):
        descriptor = os.open(path, os.O_RDONLY)
    try:
        yield descriptor
    finally:
        os.close(descriptor)


def _snapshot_file(
    file: InputFile, is_parquet: bool, access: ReadAccess | None, context: TaskContext
) -> tuple[FileSnapshot, Hashable]:
    """Also returns the schema of a Parquet file."""
    with _translate_errors(file.path, context):
        revalidate_entry(file.path)  # No later task checks a file whose results are reused.
    with _open_input(file.path, context) as descriptor, _translate_errors(file.path, context), track_read(file.path):
        if access is not None and not access.may_read(descriptor):
            raise InputFileError(f"cannot read input file {file.path}: Permission denied for the job's user")
        version = read_file_version(descriptor)
        _check_version(file.path, file.planned_version or version, version)
        if not is_parquet:
            os.read(descriptor, 0)  # Fails for a directory, whose files DuckDB would read.
            return FileSnapshot(
                file.path,
                version.size_bytes,
                version.modified_ns,
                "",
                RowGroups.pack([0], [version.size_bytes]),
                changed_ns=os.fstat(descriptor).st_ctime_ns,
                occurrence=file.occurrence,
            ), None
        footer = read_footer(descriptor, version.size_bytes)
        metadata = footer.parse_metadata()
    footer_hash = footer.compute_hash()
    if file.size_bytes not in (None, version.size_bytes) or file.footer_hash not in (None, footer_hash):
        raise BadFileError({file.path: "it differs from the file that its _manifest.json describes"})
    row_groups = [metadata.row_group(index) for index in range(metadata.num_row_groups)]
    context.counters.progress_bytes += version.size_bytes
    return FileSnapshot(
        path=file.path,
        size_bytes=version.size_bytes,
        modified_ns=version.modified_ns,
        footer_hash=footer_hash,
        row_groups=RowGroups.pack([item.num_rows for item in row_groups], list(map(_sum_compressed_bytes, row_groups))),
        key_range=file.key_range,
        table_file=file.table_file,
        occurrence=file.occurrence,
    ), footer.parse_schema().content.hex()


def _sum_compressed_bytes(row_group: pq.RowGroupMetaData) -> int:
    return sum(row_group.column(index).total_compressed_size for index in range(row_group.num_columns))


def _can_change_unnoticed(snapshot: FileSnapshot) -> bool:
    """MooseFS and Lustre store whole seconds, so a rewrite within the same second keeps the modification time."""
    modified_at, fraction_ns = divmod(snapshot.modified_ns, 10**9)
    return fraction_ns == 0 and abs(time.time() - modified_at) < _MAX_CLOCK_SKEW_SECONDS + 1


def _check_version(path: str, expected: FileVersion, actual: FileVersion) -> None:
    if actual != expected:
        raise _build_change_error(path, "size" if actual.size_bytes != expected.size_bytes else "modification time")


def _build_change_error(path: str, attribute: str) -> InputFileError:
    return InputFileError(f"input file {path} changed after the job started: its {attribute} differs")


@contextmanager
def _translate_errors(path: str, context: TaskContext) -> Iterator[None]:
    try:
        yield
    except ValueError as error:
        raise BadFileError({path: str(error)}) from error
    except OSError as error:
        # After an unmount every path is absent, including the job directory.
        is_permanent = isinstance(error, FileNotFoundError | PermissionError | IsADirectoryError)
        error_type = InputFileError if is_permanent and context.job_directory.is_dir() else StorageUnavailableError
        if error_type is InputFileError and isinstance(error, FileNotFoundError):
            check_mounted(path)
            raise BadFileError({path: MISSING_DEFECT}) from error
        raise error_type(f"input file {path} is unreadable: {error.strerror}") from error
