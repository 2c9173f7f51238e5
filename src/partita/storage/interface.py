"""The operations that the commit protocol needs from a shared file system."""

import errno
import sys
from collections import defaultdict
from collections.abc import Callable, Container, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager, suppress
from typing import NamedTuple, Protocol, Self, TypeVar

from partita.model.errors import StorageUnavailableError

Item = TypeVar("Item")
Result = TypeVar("Result")
NO_SYMLINK_ERRNOS = (errno.EPERM, errno.ENOTSUP, errno.ENOSYS)
_MIN_BATCH_FILE_COUNT = 1000
_MAX_DIRECTORY_BATCH_COUNT = 4
"""Each batch lists the directory. More threads are slower (journal/metadata-operations.md)."""


class FileInfo(NamedTuple):
    is_directory: bool
    size_bytes: int
    modified_at: float
    link_count: int
    inode: int = 0
    device: int = 0
    changed_at_ns: int = 0


class FileTree(Protocol):
    """What a file system and an object store have in common. A path is relative to the tree's root, or absolute.

    Methods raise OSError. Only FileNotFoundError means that a path is absent. After any error, including
    FileExistsError, the operation may have taken effect or may take effect later.
    """

    def resolve_path(self, path: str) -> str:
        """Return the absolute path, without a call to the file system."""

    def get_real_path(self, path: str) -> str:
        """Return the absolute path without symbolic links."""

    def revalidate(self, path: str) -> None:
        """Refresh the cached entry of every component. Otherwise a name can lead to what it held some time ago."""

    def may_cache_entries(self) -> bool:
        """Return False for a local file system."""

    def open_directory(
        self, path: str, *, follow_symlinks: bool = True, prefetches_entries: bool = False
    ) -> AbstractContextManager[Self]:
        """Return a tree whose paths are relative to this directory, which is looked up only once.

        FileNotFoundError from it proves absence even if the mount can disappear. Without follow_symlinks, it raises
        NotADirectoryError if the last component of path is a symbolic link. With prefetches_entries, a mount may
        answer this thread's lookups from one listing, which is as old as this call.
        """

    def create_empty_file(self, path: str) -> None:
        """Create a file if it is absent. Only its name matters, so it is not fsynced."""

    def read_file(self, path: str, offset: int = 0, max_bytes: int = sys.maxsize, *, use_cache: bool = True) -> bytes:
        """Read max_bytes from offset, or fewer at the end of the file. The page cache can hide a lost file."""

    def get_info(self, path: str) -> FileInfo:
        """Describe the path itself, not the target of a symbolic link."""

    def list_directory(self, path: str) -> list[str]: ...

    def restrict_mode(self, path: str, umask: int) -> None:
        """Clear the mode bits in umask."""

    def sync_directory(self, path: str) -> None:
        """Make the directory's entries durable."""

    def remove_file(self, path: str) -> None: ...

    def generate_token(self) -> str:
        """Return 16 hexadecimal digits that no other call on any machine returns."""

    def run_parallel(
        self,
        function: Callable[[Item], Result],
        items: Sequence[Item],
        *,
        min_items_per_thread: int = 4,
        may_block: bool = False,
        is_latency_bound: bool = False,
    ) -> list[Result]:
        """Apply a function that uses storage to each item, and return the results in order.

        With min_items_per_thread=1, even two items overlap.
        With may_block, the items are not batched, and so few run at once that the mount stays usable if all block.
        With is_latency_bound, the function only waits for round trips, so on a local disk threads would slow it down.
        """


class Storage(FileTree, Protocol):
    """A file system, whose root is the storage directory."""

    @property
    def shares_new_entries(self) -> bool:
        """Whether a chmod or chown follows each creation, so that other users can write the entry."""

    def may_hide_entries(self) -> bool:
        """Return whether the mount may cache a failed lookup where no system call can revalidate it."""

    def is_writable(self, path: str) -> bool:
        """Return whether this process may create an entry in the directory."""

    def write_file(self, path: str, data: bytes, *, is_secret: bool = False) -> None:
        """Create a file under a name that no other process uses, fsync it and verify that it is readable."""

    def create_inline_record(self, path: str, data: bytes) -> None:
        """Like link, for a symbolic link that holds data, which has no NUL. It needs no fsync but its directory's."""

    def read_record(self, path: str) -> bytes:
        """Read a regular file or an inline record."""

    def find_links(self, path: str, inodes: Container[int]) -> list[str]:
        """Return the paths below a directory that have one of these inodes. It costs one listing of each directory."""

    def create_directory(self, path: str, umask: int = 0) -> None:
        """Create one directory if it is absent, without the mode bits in umask. Its parent must exist."""

    def share_directory(self, path: str) -> None:
        """Let the writers of the storage directory change a new, empty directory, which may lie outside it."""

    def create_null_link(self, path: str) -> None:
        """Create a symbolic link to the null device if path is absent. Readers' globs skip it.

        A file system without symbolic links gets an empty file.
        """

    def link(self, source: str, target: str) -> None:
        """Give a file a second name. Of several calls with one target, at most one takes effect."""

    def rename(self, source: str, target: str, target_directory: Self | None = None) -> None:
        """Move a path atomically. A directory never replaces a non-empty directory or a file.

        target is relative to target_directory, if that is given.
        """

    def update_modification_time(self, path: str, timestamp: float | None = None) -> None:
        """Set it to timestamp, or to the file service's current time."""

    def discard_file(self, path: str) -> None:
        """Like remove_file, for intermediate data: a process runs few such calls at a time on a network mount.

        An exchange file that loses its last link may be truncated, also while a reader has it open.
        """

    def remove_directory(self, path: str) -> None:
        """Remove an empty directory."""


@contextmanager
def translate_storage_errors() -> Iterator[None]:
    """Raise StorageUnavailableError for an OSError. Also usable as a decorator."""
    try:
        yield
    except OSError as error:
        raise StorageUnavailableError(f"storage error: {error}") from error


def read_if_present(storage: FileTree, path: str) -> bytes | None:
    try:
        return storage.read_file(path)
    except FileNotFoundError:
        return None


def list_if_present(storage: FileTree, path: str) -> list[str]:
    try:
        return storage.list_directory(path)
    except FileNotFoundError:
        return []


def read_file_sizes(storage: FileTree, paths: Iterable[str]) -> dict[str, int]:
    """Omit the absent files. On MooseFS, this costs a few listings of each directory instead of a lookup per file."""
    groups = defaultdict(list)
    for path in paths:
        groups[path[: path.rfind("/") + 1]].append(path)
    batches = []
    for prefix, group in groups.items():
        count = min(len(group) // _MIN_BATCH_FILE_COUNT + 1, _MAX_DIRECTORY_BATCH_COUNT)
        batches += [(prefix, group[index::count]) for index in range(count)]
    sizes = {}

    def read_batch(batch: tuple[str, list[str]]) -> None:
        prefix, batch_paths = batch
        with suppress(FileNotFoundError), storage.open_directory(prefix, prefetches_entries=True) as directory:
            for path in batch_paths:
                with suppress(FileNotFoundError):
                    sizes[path] = directory.get_info(path[len(prefix) :]).size_bytes

    storage.run_parallel(read_batch, batches, min_items_per_thread=1, is_latency_bound=True)
    return sizes


def is_present(storage: FileTree, path: str) -> bool:
    """Unlike os.path.exists, this raises during an outage."""
    try:
        storage.get_info(path)
    except FileNotFoundError:
        return False
    return True
