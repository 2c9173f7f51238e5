"""The operations that a job needs from the store of its input files."""

import mmap
from array import array
from collections.abc import MutableSequence, Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

from partita.model.errors import InputFileError
from partita.model.object_version import ObjectVersion
from partita.model.plan import Credentials

MAX_SETTLE_SECONDS = 2.0
PAGE_BYTES = mmap.PAGESIZE  # Lustre requires this alignment for direct I/O. It is up to 64 KiB on ARM and POWER.


class ObjectMetadata(NamedTuple):
    version: ObjectVersion
    changed_ns: int
    """When the file was last written, renamed or otherwise changed, on the store's clock."""
    settle_seconds: float
    """This long after a write, version reflects it, and the next write gives another. At most MAX_SETTLE_SECONDS."""
    read_at: float
    """The value of time.monotonic when the store answered."""
    attribute_hash: int
    """Of the attributes whose change gives a file another version without a write. Machines may disagree on it."""


@dataclass(frozen=True)
class DirectoryListing:
    file_names: list[str] = field(default_factory=list)
    directory_names: list[str] = field(default_factory=list)
    symlink_names: set[str] = field(default_factory=set)
    """Those of file_names and directory_names that are symbolic links."""
    dangling_names: list[str] = field(default_factory=list)
    entry_ids: MutableSequence[int] = field(default_factory=lambda: array("Q"))
    """For each of file_names, a number that differs for every other file that exists at the same time."""
    metadata: dict[str, ObjectMetadata] = field(default_factory=dict)
    """By name: what read_metadata would have returned for some files, if that took no further round trip."""


class VersionMismatchError(InputFileError):
    def __init__(self, path: str, difference: str) -> None:
        super().__init__(f"input file {path} changed after the job started: {difference}")


class FileReader(Protocol):
    version: ObjectVersion
    """At the time of the open. It is never weak."""

    def fill_pages(self, start: int, end: int, pages: memoryview) -> int:
        """Reads a byte range, and returns its length, which is cut short only at the end of the file.

        pages is aligned to PAGE_BYTES, and stands for the whole pages of the file that hold the range.
        """

    def is_unchanged(self) -> bool:
        """Whether the store confirms, past any cache, that the open file still exists and has self.version."""

    def disable_read_ahead(self) -> None:
        """For a caller that schedules its own reads."""

    def is_cached(self, offset: int) -> bool:
        """Whether a read at offset would need no I/O."""


class ObjectStore(Protocol):
    """Methods raise OSError. Only FileNotFoundError means that a path is absent."""

    def list_directories(self, directories: Sequence[str]) -> list[DirectoryListing | None]:
        """Returns None for an absent directory. Each directory is a path prefix: empty, or ending in a slash."""

    def read_metadata(
        self,
        paths: Sequence[str],
        max_entry_count: int = 0,
        *,
        reader: Credentials | None = None,
        trusts_directories: bool = False,
    ) -> list[ObjectMetadata | None]:
        """Returns what the store holds now, whatever this machine has cached, and None for a missing file.

        paths are absolute, and their directories have up to max_entry_count entries. Raises InputFileError if reader
        may not read a file. trusts_directories is for a caller that has just listed them.
        """

    def open_file(self, path: str, version: ObjectVersion | None) -> AbstractContextManager[FileReader]:
        """Raises VersionMismatchError unless version accepts the file. None, for planning, accepts any."""

    def check_version(self, path: str, expected: ObjectVersion, actual: ObjectVersion) -> None:
        """Raises VersionMismatchError, which names the difference, unless expected accepts actual."""

    def may_miss_write(self, path: str, version: ObjectVersion) -> bool:
        """Whether the store may serve the bytes of a write in place for a second while it still reports version."""

    def check_entry(self, path: str, entry_id: int, watermark_ns: int, actual: ObjectVersion) -> None:
        """Raises VersionMismatchError unless actual is of the file with entry_id, and not newer than watermark_ns.

        If actual is weak, only a write makes the file newer.
        """
