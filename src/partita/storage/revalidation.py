"""Makes the kernel look a name up at the file service, instead of in its cache of entries and failed lookups."""

import errno
import os
from pathlib import PurePath

_ABSENT_ERRNOS = (errno.ENOENT, errno.EXDEV, errno.EPERM, errno.EROFS)


def revalidate_entry(path: str, dir_fd: int | None = None) -> bool:
    """Refresh the cached entry and attributes of the last component of path, and return whether it exists.

    FUSE and NFS repeat the lookup for the target of an exclusive create. Linking the root directory to the name is one
    that needs no write permission and can never succeed.
    """
    try:
        os.link("/", path, dst_dir_fd=dir_fd)
    except FileExistsError:
        return True
    except OSError as error:
        if error.errno not in (*_ABSENT_ERRNOS, errno.EACCES, errno.ENOTDIR):  # The caller's own call reports those.
            raise
    return False


def revalidate_path(path: str, dir_fd: int | None = None) -> bool:
    """Like revalidate_entry, for every component: a cached parent can be a directory that has since been renamed."""
    prefixes = [*reversed(PurePath(path).parents), PurePath(path)]
    return all(revalidate_entry(str(prefix), dir_fd) for prefix in prefixes[1:])
