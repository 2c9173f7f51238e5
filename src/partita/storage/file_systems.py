"""Finds the type of the file system that holds a path."""

import functools
import os
import re
from pathlib import Path
from typing import NamedTuple

_OCTAL_ESCAPE = re.compile(rb"\\([0-7]{3})")
_LOCAL_FILE_SYSTEMS = frozenset({"btrfs", "ext2", "ext3", "ext4", "f2fs", "overlay", "tmpfs", "xfs", "zfs"})
_STABLE_INODE_FILE_SYSTEMS = _LOCAL_FILE_SYSTEMS - {"overlay"} | {"ceph", "fuse.mfs", "lustre"}
_NON_ATOMIC_FILE_SYSTEMS = frozenset({"gcsfuse", "geesefs", "goofys", "rclone", "s3fs", "seaweedfs"})


class Mount(NamedTuple):
    file_system: str
    options: list[str]
    source: str

    @property
    def has_stable_inodes(self) -> bool:
        """Whether a file is known to keep its inode number. A FUSE or SMB client may generate one for each lookup."""
        return self.file_system in _STABLE_INODE_FILE_SYSTEMS or self.source.startswith("mfs#")

    @property
    def is_local(self) -> bool:
        return self.file_system in _LOCAL_FILE_SYSTEMS


def is_on_network_mount(path: str) -> bool:
    """An unknown file system counts as a network mount. The result is that of the parent directory, and is cached."""
    return _is_network_directory(os.path.dirname(path))


@functools.lru_cache(maxsize=1024)
def _is_network_directory(directory: str) -> bool:
    return is_network_mounted(directory)


def is_network_mounted(directory: str) -> bool:
    """Not cached. It also holds for a mount whose calls fail."""
    return find_file_system(Path(directory).resolve(), read_mount_table()) not in _LOCAL_FILE_SYSTEMS


def is_on_same_mount(path: str, other_path: str) -> bool:
    """Compares the parent directories. A missing one is on no mount."""
    try:
        return os.stat(os.path.dirname(path)).st_dev == os.stat(os.path.dirname(other_path)).st_dev
    except FileNotFoundError:
        return False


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
    if mount.file_system in ("nfs", "nfs4") and {"lookupcache=pos", "lookupcache=none"}.isdisjoint(mount.options):
        return "NFS without the mount option lookupcache=positive can report an existing file as absent"
    return None


def parse_mount_table(mount_table: bytes) -> dict[str, Mount]:
    """Returns the mounts by their mount points. The table has the format of fstab(5)."""
    mounts = {}
    for fields in map(bytes.split, mount_table.splitlines()):
        if len(fields) >= 4 and not fields[0].startswith(b"#"):
            source, mount_point, file_system, options = (
                os.fsdecode(_OCTAL_ESCAPE.sub(lambda match: bytes([int(match[1], 8)]), field)) for field in fields[:4]
            )
            mounts[os.path.normpath(mount_point)] = Mount(file_system, options.split(","), source)
    return mounts


def find_mount(path: Path, mount_table: bytes) -> Mount | None:
    mounts = parse_mount_table(mount_table)
    return next((mounts[parent] for parent in map(str, (path, *path.parents)) if parent in mounts), None)
