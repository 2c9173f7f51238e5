"""Gives the writers of a storage directory, and nobody else, access to the entries that are created in it."""

import errno
import os
import stat
from contextlib import suppress
from typing import NamedTuple, Self

from partita.files.posix import acl
from partita.files.posix.acl import AclEntry
from partita.storage import layout

_READ_WRITE = os.R_OK | os.W_OK
_ALL_PERMISSIONS = _READ_WRITE | os.X_OK


class StorageWriters(NamedTuple):
    owner: tuple[int, int]
    """The user id and group id of the directory."""
    shared_group_id: int | None
    """The owning group, if it may write."""
    named_entries: tuple[AclEntry, ...]
    """The users and groups that the directory's ACL allows to write."""
    needs_owner_change: bool
    """Whether root writes to the private cluster of another user, who could not access root's entries."""

    @classmethod
    def read_from_directory(cls, path: str) -> Self:
        status = os.stat(path)
        owner = (status.st_uid, status.st_gid)
        is_root_in_owners_cluster = os.geteuid() == 0 != status.st_uid and _is_initialized_by(path, status.st_uid)
        if not status.st_mode & stat.S_IWGRP:
            return cls(owner, None, (), is_root_in_owners_cluster)
        entries = acl.read_acl(path) or [AclEntry(acl.ACL_OWNING_GROUP, os.W_OK)]
        writers = [entry for entry in entries if entry.permissions & os.W_OK]
        is_shared = any(entry.tag == acl.ACL_OWNING_GROUP for entry in writers)
        named_entries = tuple(entry for entry in writers if entry.tag in (acl.ACL_USER, acl.ACL_GROUP))
        shared_group_id = status.st_gid if is_shared else None
        return cls(owner, shared_group_id, named_entries, is_root_in_owners_cluster and not is_shared)

    @property
    def has_other_users(self) -> bool:
        """Whether the owner or an ACL entry may stand for a writer that neither this user nor the group covers."""
        return bool(self.named_entries) or self.owner[0] not in (0, os.geteuid())

    def share_new_directory(self, descriptor: int) -> None:
        """Outside the storage directory, it inherits no ACL. One that has entries is not the directory just created."""
        status = os.fstat(descriptor)
        if status.st_uid != os.geteuid() or os.listdir(descriptor):
            return
        group_permissions = _ALL_PERMISSIONS if status.st_gid == self.shared_group_id else status.st_mode >> 3 & 0o5
        entries = {
            AclEntry(acl.ACL_OWNER, _ALL_PERMISSIONS),
            AclEntry(acl.ACL_USER, _ALL_PERMISSIONS, self.owner[0]),
            AclEntry(acl.ACL_OWNING_GROUP, group_permissions),
            AclEntry(acl.ACL_MASK, _ALL_PERMISSIONS),
            AclEntry(acl.ACL_OTHER, status.st_mode & 0o5),
            *(entry._replace(permissions=_ALL_PERMISSIONS) for entry in self.named_entries),
        }
        if self.shared_group_id is not None:
            entries.add(AclEntry(acl.ACL_GROUP, _ALL_PERMISSIONS, self.shared_group_id))
        try:
            if self.needs_owner_change:
                os.fchown(descriptor, *self.owner)
            else:
                acl.write_acl(descriptor, entries)
        except OSError as error:  # Another writer then gets an error when it removes an entry.
            if error.errno not in (errno.ENOTSUP, errno.EPERM, errno.EINVAL):
                raise

    def change_owner(self, descriptor: int, parent_descriptor: int, name: str) -> None:
        """Changes only an entry of the owner's own directory, because a symbolic link can lead root anywhere."""
        is_entry = os.path.samestat(os.fstat(descriptor), os.lstat(name, dir_fd=parent_descriptor))
        if is_entry and os.fstat(parent_descriptor).st_uid == self.owner[0]:
            with suppress(PermissionError):  # The file service maps root to another user.
                os.fchown(descriptor, *self.owner)

    def share_with_group(self, descriptor: int, mode_bits: int) -> None:
        if self.shared_group_id is None:
            return
        status = os.fstat(descriptor)
        with suppress(PermissionError):  # Another user created the directory first, or this user is not in the group.
            if status.st_gid != self.shared_group_id:
                os.fchown(descriptor, -1, self.shared_group_id)
            if status.st_mode & mode_bits != mode_bits:
                os.fchmod(descriptor, stat.S_IMODE(status.st_mode) | mode_bits)

    def replace_secret_acl(self, descriptor: int) -> None:
        """An ACL that the secret has inherited can name users who may only read the directory."""
        if not (self.named_entries or acl.read_acl(descriptor)):
            return
        self.share_with_group(descriptor, 0)
        is_shared = os.fstat(descriptor).st_gid == self.shared_group_id
        entries = {
            AclEntry(acl.ACL_OWNER, _READ_WRITE),
            AclEntry(acl.ACL_OWNING_GROUP, _READ_WRITE if is_shared else 0),
            AclEntry(acl.ACL_OTHER, 0),
        }
        if self.named_entries:
            entries |= {AclEntry(acl.ACL_MASK, _READ_WRITE), AclEntry(acl.ACL_USER, _READ_WRITE, self.owner[0])}
            entries |= {entry._replace(permissions=_READ_WRITE) for entry in self.named_entries}
        acl.write_acl(descriptor, entries)


def _is_initialized_by(storage_path: str, user_id: int) -> bool:
    with suppress(FileNotFoundError):
        return os.lstat(os.path.join(storage_path, layout.EPOCHS_DIRECTORY)).st_uid == user_id
    return False
