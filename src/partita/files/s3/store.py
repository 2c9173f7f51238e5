"""The ObjectStore of S3. A directory is a prefix of some key."""

import errno
import itertools
import os
import stat
import time
from array import array
from collections import defaultdict
from collections.abc import Sequence
from contextlib import AbstractContextManager, nullcontext, suppress

from partita.files.interface import DirectoryListing, FileReader, ObjectMetadata, VersionMismatchError
from partita.files.parallel import run_parallel
from partita.files.s3 import client
from partita.files.s3.reader import S3Reader
from partita.model.object_version import ObjectVersion
from partita.model.plan import Credentials

_MIN_LISTED_PATH_COUNT = 32
"""One page of a listing must replace this many HEAD requests, which would run at the same time."""
_CLOCK_TICK_SECONDS = 1.0


class S3Store:
    def list_directories(self, directories: Sequence[str]) -> list[DirectoryListing | None]:
        return [
            DirectoryListing(list(objects), names, entry_ids=array("Q", bytes(8 * len(objects))))
            if objects or names
            else None
            for objects, names in run_parallel(client.list_children, directories)
        ]

    def read_metadata(
        self,
        paths: Sequence[str],
        max_entry_count: int = 0,
        *,
        reader: Credentials | None = None,
        trusts_directories: bool = False,
    ) -> list[ObjectMetadata | None]:
        """reader has no effect: the credentials of this node decide."""
        names_by_directory = defaultdict(set)
        for directory, _, name in (path.rpartition("/") for path in paths):
            names_by_directory[directory].add(name)
        groups = [item for item in names_by_directory.items() if len(item[1]) >= _MIN_LISTED_PATH_COUNT]
        infos: dict[str, client.ObjectInfo | None] = {}
        for listed_infos in run_parallel(lambda item: _list_infos(*item), groups):
            infos |= listed_infos
        unlisted_paths = [path for path in dict.fromkeys(paths) if path not in infos]
        infos |= zip(unlisted_paths, run_parallel(_find_info, unlisted_paths), strict=True)
        now = time.monotonic()
        return [
            ObjectMetadata(info.version, info.modified_at * 10**9, _CLOCK_TICK_SECONDS, now, 0) if info else None
            for info in map(infos.get, paths)
        ]

    def open_file(self, path: str, version: ObjectVersion | None) -> AbstractContextManager[FileReader]:
        """With a version it sends no request, so the first read raises the errors."""
        return nullcontext(S3Reader(path, version or client.read_info(path).version))

    def check_version(self, path: str, expected: ObjectVersion, actual: ObjectVersion) -> None:
        if expected != actual:
            raise VersionMismatchError(path, client.REPLACEMENT_TEXT)

    def may_miss_write(self, path: str, version: ObjectVersion) -> bool:
        return False

    def check_entry(self, path: str, entry_id: int, watermark_ns: int, actual: ObjectVersion) -> None:
        """An object is listed with its version, unless it has disappeared meanwhile."""
        raise VersionMismatchError(path, client.REPLACEMENT_TEXT)


def read_object_mode(url: str) -> int:
    """Returns the file type bits of an object or of a prefix. Raises FileNotFoundError."""
    return stat.S_IFREG if read_entry(url) else stat.S_IFDIR


def read_entry(url: str) -> client.ObjectInfo | None:
    """Returns None for a directory. Raises FileNotFoundError."""
    is_bucket = url.rstrip("/").count("/") == 2
    info = None if is_bucket or url.endswith("/") else _find_info(url)
    # Some connectors mark a directory with an empty object that has the directory's own key.
    if not (info and info.version.size_bytes) and (client.list_descendants(url) or is_bucket):
        return None
    if info:
        return info
    raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), url)


def _find_info(url: str) -> client.ObjectInfo | None:
    with suppress(FileNotFoundError):
        return client.read_info(url)
    return None


def _list_infos(directory: str, names: set[str]) -> dict[str, client.ObjectInfo]:
    """Lists the range of names, for as long as that saves requests. Any name may be missing from the result."""
    infos, last_name = dict[str, client.ObjectInfo](), max(names)
    with suppress(PermissionError):  # A policy may allow only reads.
        previous_name = min(names)[:-1].rstrip(".")
        for page_count in itertools.count(1):
            page = client.list_descendants(directory, previous_name)
            infos |= {f"{directory}/{name}": page[name] for name in names.intersection(page)}
            previous_name = max(page, default=last_name)
            if previous_name >= last_name or len(infos) < page_count * _MIN_LISTED_PATH_COUNT:
                break
    return {url: info for url, info in infos.items() if info.version.size_bytes}
