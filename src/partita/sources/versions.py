"""Identifies the content of an input file without reading it."""

import itertools
import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

from partita.model.plan import FileVersion
from partita.storage.file_systems import is_on_network_mount

_THREAD_COUNT = 64


def read_file_version(path_or_descriptor: str | int, directory_descriptor: int | None = None) -> FileVersion:
    status = os.stat(path_or_descriptor, dir_fd=directory_descriptor)
    return FileVersion(status.st_size, status.st_mtime_ns)


def read_file_versions(paths: Sequence[str]) -> list[FileVersion]:
    """paths are absolute. On a local disk, threads would only contend for the GIL."""
    if not paths or not is_on_network_mount(paths[0]):
        return _read_versions_serially(paths)
    batch_size = -(-len(paths) // _THREAD_COUNT)
    batches = [paths[start : start + batch_size] for start in range(0, len(paths), batch_size)]
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        return list(itertools.chain.from_iterable(pool.map(_read_versions_serially, batches)))


def _read_versions_serially(paths: Sequence[str]) -> list[FileVersion]:
    """Looks each directory up once, because each path component is a round trip on a network mount."""
    versions = []
    for directory, group in itertools.groupby(paths, lambda path: path[: path.rfind("/") + 1]):
        descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)
        try:
            versions += [read_file_version(path[len(directory) :], descriptor) for path in group]
        except OSError as error:
            raise OSError(error.errno, error.strerror, directory + (error.filename or "")) from error
        finally:
            os.close(descriptor)
    return versions
