"""Identifies the content of input files without opening them (journal/file-catalog.md)."""

import itertools
import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

from partita.model.plan import FileStatus, FileVersion, InputFile
from partita.storage.file_systems import is_on_network_mount
from partita.storage.real_paths import resolve_real_path
from partita.storage.revalidation import revalidate_entry, revalidate_path

_THREAD_COUNT = 32
_MIN_LISTED_FILE_COUNT = 3
_ENTRIES_PER_LOOKUP = 64
"""A metadata server lists about this many entries in the time of one lookup."""
_TIME_REPORT_SECONDS = 2
"""A MooseFS mount reports the times of its writes once a second, even after fsync and close."""
_RECENT_SECONDS = 30
"""Until that report, a file can have the time of an earlier write. This covers a writer's pause, and clock skew."""


def read_file_version(path_or_descriptor: str | int) -> FileVersion:
    status = os.stat(path_or_descriptor)
    return FileVersion(status.st_size, status.st_mtime_ns)


def read_file_statuses(
    paths: Sequence[str],
    max_entry_count: int = 0,
    check_file: Callable[[str, os.stat_result], None] | None = None,
    *,
    trusts_directories: bool = False,
) -> list[FileStatus | None]:
    """Returns what the file service holds now, whatever the mount has cached, and None for a missing file.

    paths are absolute, and their directories have up to max_entry_count entries. check_file gets each file's status and
    a path that does not end in a symbolic link. trusts_directories is for a caller that has just revalidated them.
    """
    if not paths or not (is_on_network_mount(paths[0]) or is_on_network_mount(paths[-1])):
        return [status for batch in _build_batches(paths, 0) for status in _read_batch(batch, False, check_file)]
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        batches = _build_batches(paths, max_entry_count)
        for directories in _group_ancestors_by_depth(batch[0] for batch in batches if not trusts_directories):
            revalidate_entries(directories, max_entry_count, pool)
        return list(itertools.chain.from_iterable(pool.map(lambda item: _read_batch(item, True, check_file), batches)))


def wait_for_late_times(versions: Mapping[str, FileVersion], max_entry_count: int = 0) -> dict[str, FileStatus]:
    """Returns the new status of each file whose modification time advanced after versions was read, at equal size.

    Waits only for a recently modified file on a network mount that stores whole seconds, as MooseFS does.
    """
    now = time.time()
    paths = [
        path
        for path, version in versions.items()
        if abs(now - version.modified_ns / 1e9) < _RECENT_SECONDS
        and version.modified_ns % 10**9 == 0
        and is_on_network_mount(path)
    ]
    if paths:
        time.sleep(_TIME_REPORT_SECONDS)
    return {
        path: status
        for path, status in zip(paths, read_file_statuses(paths, max_entry_count), strict=True)
        if status and status.size_bytes == versions[path].size_bytes and status.modified_ns > versions[path].modified_ns
    }


def revalidate_entries(paths: Iterable[str], max_entry_count: int, pool: ThreadPoolExecutor) -> None:
    """Like revalidate_entry for each path. A cached entry can lead to a directory that has since been renamed."""

    def revalidate_batch(batch: Sequence[str]) -> None:
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError), _open_parent(batch, True) as descriptor:
            for path in batch:
                revalidate_entry(os.path.basename(path), descriptor)

    list(pool.map(revalidate_batch, _build_batches(sorted(paths), max_entry_count)))


def get_directory_prefix(path: str) -> str:
    return path[: path.rfind("/") + 1]


def describe_version_change(expected: FileVersion, actual: FileVersion) -> str:
    """Returns "" for equal versions."""
    if actual == expected:
        return ""
    return f"its {'size' if actual.size_bytes != expected.size_bytes else 'modification time'} differs"


def find_changes(files: Sequence[InputFile], statuses: Sequence[FileStatus | None]) -> dict[str, str]:
    """Describes, by path, each existing file that no longer has its planned version."""
    return {
        file.path: describe_version_change(file.planned_version, status.version)
        for file, status in zip(files, statuses, strict=True)
        if status and file.planned_version and file.planned_version != status.version
    }


def _group_ancestors_by_depth(paths: Iterable[str]) -> list[set[str]]:
    chains = (itertools.accumulate(path.split("/")[:-1], "{}/{}".format) for path in paths)
    return [set(filter(None, level)) for level in itertools.zip_longest(*chains)]


def _build_batches(paths: Sequence[str], max_entry_count: int) -> list[list[str]]:
    """Each lies in one directory. Paths that do not justify a listing are divided, so that their lookups overlap."""
    batches = []
    for group in (list(group) for _, group in itertools.groupby(paths, get_directory_prefix)):
        size = len(group) if len(group) * _ENTRIES_PER_LOOKUP >= max_entry_count else _MIN_LISTED_FILE_COUNT - 1
        batches += [group[start : start + size] for start in range(0, len(group), size)]
    return batches


@contextmanager
def _open_parent(batch: Sequence[str], is_remote: bool) -> Iterator[int]:
    """A listing fetches all attributes in one round trip, whereas FUSE serializes the lookups in a directory.

    MooseFS serves them only to the thread that listed, and only while the directory is open.
    """
    with ExitStack() as stack:
        descriptor = os.open(get_directory_prefix(batch[0]) or ".", os.O_PATH | os.O_DIRECTORY)
        stack.callback(os.close, descriptor)
        if is_remote and len(batch) >= _MIN_LISTED_FILE_COUNT:
            with suppress(PermissionError):
                listed_descriptor = os.open(".", os.O_RDONLY, dir_fd=descriptor)
                stack.callback(os.close, listed_descriptor)
                os.listdir(listed_descriptor)
        yield descriptor


def _read_batch(
    batch: Sequence[str], is_remote: bool, check_file: Callable[[str, os.stat_result], None] | None
) -> list[FileStatus | None]:
    statuses: list[FileStatus | None] = [None] * len(batch)
    directory = get_directory_prefix(batch[0])
    with suppress(FileNotFoundError), _open_parent(batch, is_remote) as descriptor:
        for index, path in enumerate(batch):
            name = path[len(directory) :]
            try:
                revalidate_entry(name, descriptor)
                status = link_status = os.lstat(name, dir_fd=descriptor)
                if stat.S_ISLNK(status.st_mode):
                    revalidate_path(target := resolve_real_path(path))
                    status = os.stat(target)
                if check_file:
                    check_file(path if status is link_status else target, status)
            except FileNotFoundError:
                continue
            except OSError as error:
                raise OSError(error.errno, error.strerror, path) from error
            changed_ns = max(status.st_ctime_ns, link_status.st_ctime_ns)
            statuses[index] = FileStatus(status.st_size, status.st_mtime_ns, changed_ns, status.st_ino)
    return statuses
