"""Recognizes a local run's storage directory, which whoever may write to the output's parent can replace."""

import errno
import os
import stat
from typing import NamedTuple, Self

REPLACED_DIRECTORY_REASON = (
    "another directory has replaced the storage directory, its owner has changed, or other users may now write to it"
)
_WRITE_ACCESS_MASKS = (stat.S_IWGRP | stat.S_IXGRP, stat.S_IWOTH | stat.S_IXOTH)


class DirectoryIdentity(NamedTuple):
    device: int
    inode: int
    owner_id: int
    mode: int
    entry_write_bits: int = 0
    """S_IWGRP and S_IWOTH of its entries. Search permission for the directory makes them effective."""

    @classmethod
    def read_from_descriptor(cls, descriptor: int) -> Self:
        status = os.fstat(descriptor)
        return cls(status.st_dev, status.st_ino, status.st_uid, status.st_mode)

    @classmethod
    def parse_text(cls, text: str) -> Self:
        return cls(*map(int, text.split(":")))

    def format_text(self) -> str:
        return ":".join(map(str, self))

    def check_descriptor(self, descriptor: int, path: str) -> None:
        """Raise OSError for another directory. A remount can change the inode, so the private mode then decides."""
        actual = self.read_from_descriptor(descriptor)
        is_same = actual.inode == self.inode if actual.device == self.device else actual.mode == self.mode
        actual_mode, initial_mode = actual.mode | self.entry_write_bits, self.mode | self.entry_write_bits
        has_new_writers = any(actual_mode & mask == mask != initial_mode & mask for mask in _WRITE_ACCESS_MASKS)
        if not is_same or has_new_writers or actual.owner_id != self.owner_id:
            raise OSError(errno.ESTALE, REPLACED_DIRECTORY_REASON, path)
