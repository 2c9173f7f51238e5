"""Checks that an input file is still the version that the job's snapshot has recorded."""

import os
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import TypeVar

from partita.execution.context import TaskContext
from partita.execution.parquet.footer import ParquetFooter, read_footer
from partita.execution.read_errors import track_read
from partita.model.errors import BadFileError, InputFileError, StorageUnavailableError
from partita.model.plan import FileVersion
from partita.model.task import FileSnapshot
from partita.sources.defects import MISSING_DEFECT
from partita.sources.inodes import is_replaced
from partita.sources.versions import describe_version_change, read_file_statuses, read_file_version
from partita.storage.file_systems import is_on_network_mount
from partita.storage.mount_points import check_mounted

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_METADATA_THREAD_COUNT = 32


@contextmanager
def open_unchanged(snapshot: FileSnapshot, context: TaskContext) -> Iterator[tuple[int, ParquetFooter]]:
    """Opens a Parquet file and checks, on the open descriptor, that it is the file of the snapshot."""
    with open_version(snapshot.path, snapshot.version, context, snapshot) as descriptor:
        with translate_input_errors(snapshot.path, context), track_read(snapshot.path):
            footer = read_footer(descriptor, snapshot.size_bytes, snapshot.row_groups.size_bytes)
        if footer.compute_hash() != snapshot.footer_hash:
            raise build_change_error(snapshot.path, "its Parquet footer differs")
        yield descriptor, footer


@contextmanager
def open_version(
    path: str, version: FileVersion, context: TaskContext, snapshot: FileSnapshot | None = None
) -> Iterator[int]:
    """Yields a descriptor, because a file object would add an fstat call, which is a round trip."""
    with translate_input_errors(path, context):
        descriptor = os.open(path, os.O_RDONLY)
    try:
        with translate_input_errors(path, context), track_read(path):
            status = os.stat(descriptor)
            _check_version(path, version, FileVersion(status.st_size, status.st_mtime_ns))
            if snapshot:
                check_inode(path, status.st_ino, snapshot.inode, snapshot.directory_inode, context)
        yield descriptor
    finally:
        os.close(descriptor)


def verify_unchanged(
    versions: Sequence[tuple[str, FileVersion]],
    context: TaskContext,
    max_directory_entry_count: int = 0,
    inodes: Mapping[str, tuple[int, int]] | None = None,
) -> None:
    """Called after the last read, because a file may be rewritten while a task reads it.

    inodes has the expected inode numbers of files in versions and of their directories.
    """
    if not versions:
        return
    with translate_input_errors(versions[0][0], context):
        statuses = read_file_statuses([path for path, _ in versions], max_directory_entry_count)
    for (path, version), status in zip(versions, statuses, strict=True):
        with translate_input_errors(path, context):
            _check_version(path, version, status.version if status else read_file_version(path))
            if status and inodes and path in inodes:
                check_inode(path, status.inode, *inodes[path], context)


def check_inode(path: str, inode: int, expected_inode: int, directory_inode: int, context: TaskContext) -> None:
    if is_replaced(path, inode, expected_inode, directory_inode, str(context.job_directory)):
        raise build_change_error(path, "it was replaced by another file")


def map_concurrently(
    function: Callable[[_Item], _Result], items: Sequence[_Item], get_path: Callable[[_Item], str]
) -> list[_Result]:
    """Overlaps the round trips of metadata operations. On a local disk, threads would only contend for the GIL."""
    if len(items) <= 1 or not is_on_network_mount(get_path(items[0])):
        return [function(item) for item in items]
    with ThreadPoolExecutor(_METADATA_THREAD_COUNT) as pool:
        return list(pool.map(function, items))


def _check_version(path: str, expected: FileVersion, actual: FileVersion) -> None:
    if change := describe_version_change(expected, actual):
        raise build_change_error(path, change)


def build_change_error(path: str, change: str) -> InputFileError:
    return InputFileError(f"input file {path} changed after the job started: {change}")


@contextmanager
def translate_input_errors(path: str, context: TaskContext) -> Iterator[None]:
    """path is for an error that names no file."""
    try:
        yield
    except ValueError as error:
        raise BadFileError({path: str(error)}) from error
    except OSError as error:
        path = error.filename if isinstance(error.filename, str) and error.filename2 is None else path
        # After an unmount every path is absent, including the job directory.
        is_permanent = isinstance(error, FileNotFoundError | PermissionError | IsADirectoryError)
        error_type = InputFileError if is_permanent and context.job_directory.is_dir() else StorageUnavailableError
        if error_type is InputFileError and isinstance(error, FileNotFoundError):
            check_mounted(path)
            raise BadFileError({path: MISSING_DEFECT}) from error
        raise error_type(f"input file {path} is unreadable: {error.strerror}") from error
