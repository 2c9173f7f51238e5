"""The ObjectStore of mounted file systems."""

import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from partita.files.interface import FileReader, VersionMismatchError
from partita.files.posix.direct_io import bypass_page_cache, fill_pages
from partita.files.posix.directories import list_directories
from partita.files.posix.file_systems import is_fuse_directory, is_on_network_mount
from partita.files.posix.metadata import read_metadata
from partita.files.posix.revalidation import revalidate_descriptor
from partita.files.posix.versions import build_version, describe_difference, describe_entry_difference
from partita.model.object_version import ObjectVersion


class _PosixReader:
    """Holds a descriptor, because a file object would add an fstat call, which is a round trip."""

    def __init__(self, path: str, descriptor: int) -> None:
        self._descriptor = descriptor
        self._is_remote = is_on_network_mount(path)
        self.version = build_version(os.stat(descriptor))

    def fill_pages(self, start: int, end: int, pages: memoryview) -> int:
        return fill_pages(self._descriptor, start, end, pages)

    def is_unchanged(self) -> bool:
        with suppress(OSError):
            if revalidate_descriptor(self._descriptor) and (status := os.stat(self._descriptor)).st_nlink:
                return build_version(status) == self.version
        return False

    def disable_read_ahead(self) -> None:
        if self._is_remote:
            bypass_page_cache(self._descriptor)  # Through it, MooseFS reads up to 64 MiB beyond a request.
        os.posix_fadvise(self._descriptor, 0, 0, os.POSIX_FADV_RANDOM)

    def is_cached(self, offset: int) -> bool:
        try:
            return not self._is_remote and os.preadv(self._descriptor, [bytearray(1)], offset, os.RWF_NOWAIT) > 0
        except (OSError, AttributeError):  # Python has no RWF_NOWAIT if it was built with old kernel headers.
            return False


class PosixStore:
    list_directories = staticmethod(list_directories)
    read_metadata = staticmethod(read_metadata)

    @contextmanager
    def open_file(self, path: str, version: ObjectVersion | None) -> Iterator[FileReader]:
        descriptor = os.open(path, os.O_RDONLY)
        try:
            reader = _PosixReader(path, descriptor)
            self.check_version(path, version or reader.version, reader.version)
            yield reader
        finally:
            os.close(descriptor)

    def check_version(self, path: str, expected: ObjectVersion, actual: ObjectVersion) -> None:
        if not expected.accepts(actual):
            raise VersionMismatchError(path, describe_difference(expected, actual))

    def may_miss_write(self, path: str, version: ObjectVersion) -> bool:
        """MooseFS is a FUSE mount whose times are whole seconds."""
        return version.token.endswith("0" * 9) and is_fuse_directory(os.path.dirname(path))

    def check_entry(self, path: str, entry_id: int, watermark_ns: int, actual: ObjectVersion) -> None:
        if difference := describe_entry_difference(entry_id, watermark_ns, actual):
            raise VersionMismatchError(path, difference)
