"""Acts as other Unix users, and builds ACLs."""

import os
import struct
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest

OWNER_ID, MEMBER_ID, OTHER_USER_ID, GROUP_ID = 61101, 61102, 61103, 61100
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="acting as another Unix user needs root")


@contextmanager
def use_umask(umask):
    previous_umask = os.umask(umask)
    try:
        yield
    finally:
        os.umask(previous_umask)


@contextmanager
def switch_user(user_id, group_id=GROUP_ID):
    """The user may be unable to read the interpreter's files, so the block must import no new module."""
    previous_group_id, previous_group_ids = os.getegid(), os.getgroups()
    os.setgroups([group_id])
    os.setresgid(user_id, user_id, -1)
    os.setresuid(user_id, user_id, 0)
    try:
        yield
    finally:
        os.setresuid(0, 0, 0)
        os.setresgid(previous_group_id, previous_group_id, -1)
        os.setgroups(previous_group_ids)


@contextmanager
def create_public_directory():
    """Unlike tmp_path, it is reachable for every user."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        os.chmod(name, 0o755)
        yield Path(name)


def create_owned_directory(path, mode):
    path.mkdir()
    os.chown(path, OWNER_ID, GROUP_ID)
    path.chmod(mode)
    return path


def set_acl(path, kind, group_permissions, user_permissions):
    """kind is "access" or "default". user_permissions is by user id."""
    entries = [(1, 7, 0), *((2, bits, user_id) for user_id, bits in user_permissions.items())]
    entries += [(4, group_permissions, 0), (16, 7, 0), (32, 0, 0)]
    content = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
    os.setxattr(path, f"system.posix_acl_{kind}", content)
