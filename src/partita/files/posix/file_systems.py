"""Finds the type of the file system that holds a path."""

import functools
import os
import re
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from partita.model.paths import is_object_url

_OCTAL_ESCAPE = re.compile(rb"\\([0-7]{3})")
_LOCAL_FILE_SYSTEMS = frozenset({"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"})
_NON_ATOMIC_FILE_SYSTEMS = frozenset({"gcsfuse", "geesefs", "goofys", "rclone", "s3fs", "seaweedfs"})
_GENERATED_INODE_FILE_SYSTEMS = _NON_ATOMIC_FILE_SYSTEMS | {"blobfuse2", "mountpoint-s3", "sshfs", "exfat", "vfat"}
"""A mount of these numbers a file when it looks the file up."""
_MASTER_INFO_INODE = 0x7FFFFFFF
_MAX_CACHE_SECONDS = 600
_NFS_CACHE_OPTIONS = ("acregmin", "acregmax", "acdirmin", "acdirmax", "actimeo")
_ABSENT_MOUNT_SECONDS = 10.0


class _MountTest:
    has_mount = False
    expires_at = 0.0


class Mount(NamedTuple):
    file_system: str
    options: list[str]
    source: str
    mount_point: str

    @property
    def is_local(self) -> bool:
        return self.file_system in _LOCAL_FILE_SYSTEMS

    @property
    def has_moosefs_name(self) -> bool:
        """Unless it is given an fsname, mfsmount names its source HOST:PORT[/SUBDIRECTORY]."""
        return self.file_system == "fuse.mfs" or self.source.startswith("mfs#")

    def is_moosefs(self) -> bool:
        return self.has_moosefs_name or self.find_moosefs_root() is not None

    def find_moosefs_root(self) -> str | None:
        """Under any name, the root of a MooseFS mount has a virtual file with a fixed inode number.

        A bind mount of a subdirectory lacks that file, so the other mount points of its device count too.
        """
        if self.file_system.partition(".")[0] != "fuse":
            return None
        rows = [line.split(b" ") for line in _read_mount_info()]
        devices = [fields[2] for fields in rows if _decode_field(fields[4]) == self.mount_point][-1:]
        for mount_point in (_decode_field(fields[4]) for fields in rows if fields[2] in devices):
            with suppress(FileNotFoundError, NotADirectoryError, PermissionError):
                if os.lstat(f"{mount_point}/.masterinfo").st_ino == _MASTER_INFO_INODE:
                    return mount_point
        return None


def is_on_network_mount(path: str) -> bool:
    """An unknown file system and an object store count too. The result is that of the parent, and is cached."""
    return is_object_url(path) or _is_network_directory(os.path.dirname(path))


def cache_mount_test(has_mount: Callable[[str], bool]) -> Callable[[str], bool]:
    """Caches the result for each directory. False expires, because the mount may have been absent for a remount."""

    @functools.lru_cache(maxsize=1024)
    def get_entry(directory: str) -> _MountTest:
        return _MountTest()

    @functools.wraps(has_mount)
    def get_result(directory: str) -> bool:
        entry = get_entry(directory)
        if not entry.has_mount and (now := time.monotonic()) >= entry.expires_at:
            entry.has_mount = has_mount(directory)
            entry.expires_at = now + _ABSENT_MOUNT_SECONDS
        return entry.has_mount

    return get_result


@cache_mount_test
def _is_network_directory(directory: str) -> bool:
    return is_network_mounted(directory)


@cache_mount_test
def is_fuse_directory(directory: str) -> bool:
    return (find_file_system(Path(directory).resolve(), read_mount_table()) or "").startswith("fuse")


def is_network_mounted(directory: str) -> bool:
    """Not cached. It also holds for a mount whose calls fail."""
    return find_file_system(Path(directory).resolve(), read_mount_table()) not in _LOCAL_FILE_SYSTEMS


@functools.cache
def has_stable_inodes(device: int) -> bool:
    """Whether all machines see one inode number for a file on this st_dev. An unknown file system must provide that."""
    if (mount := _find_device_mount(device)) is None:
        return True
    names = {mount.file_system.removeprefix("fuse."), mount.source if mount.file_system == "fuse" else ""}
    has_client_inodes = mount.file_system in ("cifs", "smb3") and "serverino" not in mount.options
    return names.isdisjoint(_GENERATED_INODE_FILE_SYSTEMS) and not has_client_inodes


def is_moosefs_device(device: int) -> bool:
    """Not cached, because a later mount can reuse an st_dev."""
    mount = _find_device_mount(device)
    return mount is not None and mount.is_moosefs()


def _find_device_mount(device: int) -> Mount | None:
    device_field = f"{os.major(device)}:{os.minor(device)}".encode()
    for line in _read_mount_info():
        if (fields := line.split(b" "))[2] == device_field:
            file_system, source, options = map(_decode_field, fields[fields.index(b"-") + 1 :])
            return Mount(file_system, options.split(","), source, _decode_field(fields[4]))
    return None


def _read_mount_info() -> list[bytes]:
    return Path("/proc/self/mountinfo").read_bytes().splitlines()


def _decode_field(field: bytes) -> str:
    return os.fsdecode(_OCTAL_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), field))


def read_mount_table() -> bytes:
    return Path("/proc/self/mounts").read_bytes()


def find_file_system(path: Path, mount_table: bytes) -> str | None:
    """Returns the type of the innermost mount that contains path."""
    mount = find_mount(path, mount_table)
    return mount.file_system if mount else None


def find_mount_hazard(path: Path, mount_table: bytes) -> str | None:
    """Returns why the mount breaks the commit protocol between machines, although a probe on one machine may pass."""
    mount = find_mount(path, mount_table)
    if mount is None:
        return None
    if mount.file_system.removeprefix("fuse.") in _NON_ATOMIC_FILE_SYSTEMS:
        return f"link and rename are not atomic across machines on {mount.file_system}"
    if "nocto" in mount.options and "noac" not in mount.options:
        return "the mount option nocto lets a listing or a file's size stay outdated after open"
    return _find_nfs_hazard(mount.options) if mount.file_system in ("nfs", "nfs4") else None


def _find_nfs_hazard(options: list[str]) -> str | None:
    if {"lookupcache=pos", "lookupcache=none"}.isdisjoint(options):
        return "NFS without the mount option lookupcache=positive can report an existing file as absent"
    for option in options:
        name, _, value = option.partition("=")
        if name in ("soft", "softerr", "softreval"):
            return f"NFS with the mount option {name} can lose a write or answer from its cache after a timeout"
        if name in _NFS_CACHE_OPTIONS and int(value) > _MAX_CACHE_SECONDS:
            return f"NFS with the mount option {option} caches attributes for more than {_MAX_CACHE_SECONDS} s"
    return None


def parse_mount_table(mount_table: bytes) -> dict[str, Mount]:
    """Returns the mounts by their mount points. The table has the format of fstab(5)."""
    mounts = {}
    for fields in map(bytes.split, mount_table.splitlines()):
        if len(fields) >= 4 and not fields[0].startswith(b"#"):
            source, mount_point, file_system, options = map(_decode_field, fields[:4])
            mounts[os.path.normpath(mount_point)] = Mount(file_system, options.split(","), source, mount_point)
    return mounts


def find_mount(path: Path, mount_table: bytes) -> Mount | None:
    mounts = parse_mount_table(mount_table)
    return next((mounts[parent] for parent in map(str, (path, *path.parents)) if parent in mounts), None)
