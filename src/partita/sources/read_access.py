"""Decides from modes and POSIX ACLs whether another user may read a file."""

import errno
import os
import struct
from pathlib import PurePath

from partita.model.plan import Credentials

_READ, _SEARCH = 4, 1
_ACL_USER, _ACL_OWNING_GROUP, _ACL_GROUP = 2, 4, 8


class ReadAccess:
    """Checks each directory once."""

    def __init__(self, user: Credentials) -> None:
        self._user = user
        self._searchable_directories: set[PurePath] = set()

    def may_read(self, descriptor: int) -> bool:
        for directory in PurePath(os.readlink(f"/proc/self/fd/{descriptor}")).parents:
            if directory not in self._searchable_directories and not self._is_granted(str(directory), _SEARCH):
                return False
            self._searchable_directories.add(directory)
        return self._is_granted(descriptor, _READ)

    def _is_granted(self, file: str | int, permission: int) -> bool:
        """The algorithm of acl(5). With an ACL, the group bits of the mode are its mask."""
        user, status = self._user, os.stat(file)
        if status.st_uid == user.user_id:
            return bool(status.st_mode >> 6 & permission)
        entries = _read_acl(file) or [(_ACL_OWNING_GROUP, permission, 0)]
        matches = [bits for tag, bits, user_id in entries if (tag, user_id) == (_ACL_USER, user.user_id)] or [
            bits
            for tag, bits, group_id in entries
            if {_ACL_OWNING_GROUP: status.st_gid, _ACL_GROUP: group_id}.get(tag) in user.group_ids
        ]
        if matches:
            return any(bits & status.st_mode >> 3 & permission for bits in matches)
        return bool(status.st_mode & permission)


def _read_acl(file: str | int) -> list[tuple[int, int, int]]:
    """Returns the tag, permission bits and id of each entry."""
    try:
        return list(struct.iter_unpack("<HHI", os.getxattr(file, "system.posix_acl_access")[4:]))
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP):
            raise
        return []
