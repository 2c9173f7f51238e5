"""Reads and writes POSIX access ACLs in the kernel's format."""

import errno
import os
import struct
from collections.abc import Iterable
from typing import NamedTuple

ACL_OWNER, ACL_USER, ACL_OWNING_GROUP, ACL_GROUP, ACL_MASK, ACL_OTHER = 1, 2, 4, 8, 16, 32
_ATTRIBUTE_NAME = "system.posix_acl_access"
_DEFAULT_ATTRIBUTE_NAME = "system.posix_acl_default"
_HEADER = struct.pack("<I", 2)
_ENTRY = struct.Struct("<HHI")


class AclEntry(NamedTuple):
    tag: int
    permissions: int
    qualifier: int = 0
    """The user id of ACL_USER, or the group id of ACL_GROUP."""


def read_acl(file: str | int, is_default: bool = False) -> list[AclEntry]:
    """Return no entry for a file that has only a mode. With an ACL, the group bits of the mode are its mask."""
    name = _DEFAULT_ATTRIBUTE_NAME if is_default else _ATTRIBUTE_NAME
    try:
        return list(map(AclEntry._make, _ENTRY.iter_unpack(os.getxattr(file, name)[len(_HEADER) :])))
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP):
            raise
        return []


def write_acl(file: str | int, entries: Iterable[AclEntry]) -> None:
    os.setxattr(file, _ATTRIBUTE_NAME, _HEADER + b"".join(_ENTRY.pack(*entry) for entry in sorted(entries)))
