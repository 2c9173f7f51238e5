"""Identifies the content of an input file without reading it."""

import itertools
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from partita.model.plan import FileVersion
from partita.storage.file_systems import is_on_network_mount

_THREAD_COUNT = 32
_MIN_LISTED_FILE_COUNT = 3


def read_file_version(path_or_descriptor: str | int, directory_descriptor: int | None = None) -> FileVersion:
    status = os.stat(path_or_descriptor, dir_fd=directory_descriptor)
    return FileVersion(status.st_size, status.st_mtime_ns)


def read_file_versions(paths: Sequence[str]) -> list[FileVersion | None]:
    """paths are absolute. A missing file has no version."""
    groups = [list(group) for _, group in itertools.groupby(paths, lambda path: path[: path.rfind("/")])]
    if not paths or not is_on_network_mount(paths[0]):  # Threads would only contend for the GIL.
        return [version for group in groups for version in _read_directory_versions(group, should_list=False)]
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        results = pool.map(lambda group: _read_directory_versions(group, len(group) >= _MIN_LISTED_FILE_COUNT), groups)
        return list(itertools.chain.from_iterable(results))


def _read_directory_versions(paths: Sequence[str], should_list: bool) -> list[FileVersion | None]:
    """A listing fetches all attributes in one round trip, whereas FUSE serializes the lookups in a directory.

    MooseFS serves them only to the thread that listed, and only while the directory is open.
    """
    directory = paths[0][: paths[0].rfind("/") + 1]
    versions: list[FileVersion | None] = [None] * len(paths)
    with ExitStack() as stack, suppress(FileNotFoundError):
        descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
        stack.callback(os.close, descriptor)
        if should_list:
            with suppress(PermissionError):
                listed_descriptor = os.open(".", os.O_RDONLY, dir_fd=descriptor)
                stack.callback(os.close, listed_descriptor)
                os.listdir(listed_descriptor)
        for index, path in enumerate(paths):
            try:
                versions[index] = read_file_version(path[len(directory) :], descriptor)
            except FileNotFoundError:
                pass
            except OSError as error:
                raise OSError(error.errno, error.strerror, path) from error
    return versions
