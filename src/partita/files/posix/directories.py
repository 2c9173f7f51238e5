"""Lists directories without a stat call for each entry."""

import errno
import itertools
import os
import stat
from collections.abc import Generator, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, suppress

from partita.files.interface import DirectoryListing, ObjectMetadata
from partita.files.posix.file_systems import is_fuse_directory, is_moosefs_device
from partita.files.posix.revalidation import revalidate_entry
from partita.files.posix.versions import build_metadata
from partita.model import thresholds

_THREAD_COUNT = 32
_MOOSEFS_THREAD_COUNT = 12
"""A mount serves ten requests at a time. Further threads only contend for the GIL."""
_MAX_OPEN_DIRECTORY_COUNT = 256
_MAX_METADATA_COUNT = 256
"""Of one directory. For a larger one, the second listing by read_metadata costs little for each file."""
_MAX_PARENT_LISTING_COUNT = 64
_OpenDirectory = tuple[Iterator[os.DirEntry[str]], dict[str, ObjectMetadata]]


def list_directories(directories: Sequence[str]) -> list[DirectoryListing | None]:
    """See ObjectStore.list_directories. Many small directories on FUSE also get their metadata.

    Such a mount serves ten requests at a time, so each further round trip for each directory adds to the wall time.
    """
    listings: list[DirectoryListing | None] = []
    metadata_count, start, count, is_moosefs = 0, 0, _THREAD_COUNT, False
    if len(directories) >= _THREAD_COUNT and is_fuse_directory(os.path.abspath(directories[0])):
        metadata_count = min(thresholds.MAX_VERSIONED_FILE_COUNT // len(directories), _MAX_METADATA_COUNT)
        with suppress(OSError):  # _open_directory reports it.
            is_moosefs = is_moosefs_device(os.stat(directories[0] or ".").st_dev)
    with (
        ThreadPoolExecutor(_MOOSEFS_THREAD_COUNT if is_moosefs else _THREAD_COUNT) as pool,
        closing(_prefetch_entries(directories, is_moosefs)) as prefetched,
    ):
        while start < len(directories):
            # Threads overlap only the first round trip. They would contend for the GIL at every further entry.
            batch = itertools.islice(prefetched, count)
            items = list(pool.map(_open_directory, batch, itertools.repeat(metadata_count)))
            listings += (item and _classify_entries(*item) for item in items)
            if sum(len(item.file_names) for item in listings[start:] if item) > metadata_count * len(items):
                metadata_count = 0
            start, count = start + count, _MAX_OPEN_DIRECTORY_COUNT
    return listings


@contextmanager
def hold_listing(descriptor: int) -> Iterator[None]:
    """A listing fetches the attributes of all entries, which spares a round trip for each lookup in the directory.

    MooseFS serves them only to the thread that listed, and only while the listing is open.
    """
    with ExitStack() as stack:
        with suppress(PermissionError):
            stack.callback(os.close, listed_descriptor := os.open(".", os.O_RDONLY, dir_fd=descriptor))
            os.listdir(listed_descriptor)
        yield


def _prefetch_entries(directories: Sequence[str], is_moosefs: bool) -> Generator[str, None, None]:
    """Yields each directory. On MooseFS, it first renews the kernel's cached entry from a listing of the parent.

    An entry expires after a second, and its lookup would add a third round trip to the two of the directory's listing.
    """
    for parent, group in itertools.groupby(directories, lambda directory: os.path.dirname(directory[:-1])):
        siblings = list(group)
        step = max(_MAX_OPEN_DIRECTORY_COUNT, len(siblings) // _MAX_PARENT_LISTING_COUNT)
        for batch in (siblings[start : start + step] for start in range(0, len(siblings), step)):
            with ExitStack() as stack:
                descriptor = None
                with suppress(OSError):  # _open_directory reports it.
                    if len(batch) >= _THREAD_COUNT and is_moosefs:
                        next(stack.enter_context(os.scandir(parent or ".")), None)  # As in hold_listing.
                        stack.callback(os.close, descriptor := os.open(parent or ".", os.O_PATH))
                for directory in batch:
                    if descriptor is not None:
                        with suppress(OSError):
                            revalidate_entry(os.path.basename(directory[:-1]), descriptor)
                    yield directory


def _open_directory(directory: str, metadata_count: int) -> _OpenDirectory | None:
    """Reads the first entry, and with it the C library's first buffer of entries. Returns None after ENOENT."""
    try:
        iterator = os.scandir(directory or ".")
    except (FileNotFoundError, NotADirectoryError):
        return None
    entries, metadata = [], {}
    with ExitStack() as stack:
        descriptor = None
        for entry in itertools.islice(iterator, max(metadata_count, 1)):
            entries.append(entry)
            with suppress(OSError):  # read_metadata reports it.
                if metadata_count and entry.is_file(follow_symlinks=False):
                    if descriptor is None:
                        stack.callback(os.close, descriptor := os.open(directory or ".", os.O_PATH))
                    revalidate_entry(entry.name, descriptor)  # iterator is still open, as in hold_listing.
                    if stat.S_ISREG((status := os.lstat(entry.name, dir_fd=descriptor)).st_mode):
                        metadata[entry.name] = build_metadata(status, status)
    return itertools.chain(entries, iterator), metadata


def _classify_entries(iterator: Iterator[os.DirEntry[str]], metadata: dict[str, ObjectMetadata]) -> DirectoryListing:
    listing = DirectoryListing(metadata=metadata)
    for entry in iterator:
        if entry.is_file():
            listing.file_names.append(entry.name)
            listing.entry_ids.append(entry.inode())
        elif entry.is_dir():
            listing.directory_names.append(entry.name)
        else:
            if entry.is_symlink():
                listing.dangling_names.append(entry.name)
            # Without d_type, the three tests return False after ENOENT.
            elif stat.S_IFMT(os.stat(entry.path).st_mode) in (stat.S_IFREG, stat.S_IFDIR):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), entry.path)
            continue
        if entry.is_symlink():
            listing.symlink_names.add(entry.name)
    return listing
