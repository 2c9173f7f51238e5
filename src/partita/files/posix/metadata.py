"""Reads the metadata of many files in few round trips, past the caches of a network mount (journal/file-catalog.md)."""

import itertools
import os
import stat
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from typing import TypeVar

from partita.files.interface import ObjectMetadata
from partita.files.parallel import run_parallel
from partita.files.posix.directories import hold_listing
from partita.files.posix.file_systems import is_on_network_mount
from partita.files.posix.read_access import ReadAccess
from partita.files.posix.real_paths import resolve_real_path
from partita.files.posix.revalidation import revalidate_entry, revalidate_path
from partita.files.posix.versions import build_metadata
from partita.model.plan import Credentials

_Result = TypeVar("_Result")
_THREAD_COUNT = 32
_MIN_LISTED_FILE_COUNT = 3
_ENTRIES_PER_LOOKUP = 64
"""A metadata server lists about this many entries in the time of one lookup."""


def read_metadata(
    paths: Sequence[str],
    max_entry_count: int = 0,
    *,
    reader: Credentials | None = None,
    trusts_directories: bool = False,
) -> list[ObjectMetadata | None]:
    """See ObjectStore.read_metadata."""
    access = ReadAccess(reader) if reader else None
    if not paths or not (is_on_network_mount(paths[0]) or is_on_network_mount(paths[-1])):
        return [item for batch in _build_batches(paths, 0) for item in _read_batch(batch, False, access)]
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        batches = _build_batches(paths, max_entry_count)
        for directories in _group_ancestors_by_depth(batch[0] for batch in batches if not trusts_directories):
            revalidate_entries(directories, max_entry_count, pool)
        return list(itertools.chain.from_iterable(pool.map(lambda item: _read_batch(item, True, access), batches)))


def revalidate_entries(paths: Iterable[str], max_entry_count: int, pool: ThreadPoolExecutor) -> None:
    """Like revalidate_entry for each path. A cached entry can lead to a directory that has since been renamed."""

    def revalidate_batch(batch: Sequence[str]) -> None:
        with suppress(FileNotFoundError, NotADirectoryError, PermissionError), _open_parent(batch, True) as descriptor:
            for path in batch:
                revalidate_entry(os.path.basename(path), descriptor)

    list(pool.map(revalidate_batch, _build_batches(sorted(paths), max_entry_count)))


def map_entries(function: Callable[[str], _Result], paths: Collection[str]) -> dict[str, _Result]:
    """Returns function(path) by path. On a network mount, one listing answers the lookups of siblings."""

    def map_batch(batch: Sequence[str]) -> list[tuple[str, _Result]]:
        with ExitStack() as stack:
            if len(batch) >= _MIN_LISTED_FILE_COUNT:
                with suppress(OSError):  # function reports it.
                    stack.enter_context(_open_parent(batch, is_remote))
            return [(path, function(path)) for path in batch]

    sorted_paths = sorted(paths, key=_get_directory_prefix)
    is_remote = len(paths) > 1 and is_on_network_mount(sorted_paths[0])
    batches = _build_batches(sorted_paths, len(paths))
    return dict(itertools.chain.from_iterable(run_parallel(map_batch, batches, lambda batch: batch[0])))


def _get_directory_prefix(path: str) -> str:
    return path[: path.rfind("/") + 1]


def _group_ancestors_by_depth(paths: Iterable[str]) -> list[set[str]]:
    chains = (itertools.accumulate(path.split("/")[:-1], "{}/{}".format) for path in paths)
    return [set(filter(None, level)) for level in itertools.zip_longest(*chains)]


def _build_batches(paths: Sequence[str], max_entry_count: int) -> list[list[str]]:
    """Each lies in one directory. Paths that do not justify a listing are divided, so that their lookups overlap."""
    batches = []
    for group in (list(group) for _, group in itertools.groupby(paths, _get_directory_prefix)):
        size = len(group) if len(group) * _ENTRIES_PER_LOOKUP >= max_entry_count else _MIN_LISTED_FILE_COUNT - 1
        batches += [group[start : start + size] for start in range(0, len(group), size)]
    return batches


@contextmanager
def _open_parent(batch: Sequence[str], is_remote: bool) -> Iterator[int]:
    with ExitStack() as stack:
        descriptor = os.open(_get_directory_prefix(batch[0]) or ".", os.O_PATH | os.O_DIRECTORY)
        stack.callback(os.close, descriptor)
        if is_remote and len(batch) >= _MIN_LISTED_FILE_COUNT:
            stack.enter_context(hold_listing(descriptor))
        yield descriptor


def _read_batch(batch: Sequence[str], is_remote: bool, access: ReadAccess | None) -> list[ObjectMetadata | None]:
    items: list[ObjectMetadata | None] = [None] * len(batch)
    directory = _get_directory_prefix(batch[0])
    with suppress(FileNotFoundError), _open_parent(batch, is_remote) as descriptor:
        for index, path in enumerate(batch):
            name = path[len(directory) :]
            try:
                revalidate_entry(name, descriptor)
                status = link_status = os.lstat(name, dir_fd=descriptor)
                if stat.S_ISLNK(status.st_mode):
                    revalidate_path(target := resolve_real_path(path))
                    status = os.stat(target)
                if access:
                    access.check_readable(path if status is link_status else target, status)
            except FileNotFoundError:
                continue
            except OSError as error:
                raise OSError(error.errno, error.strerror, path) from error
            items[index] = build_metadata(status, link_status)
    return items
