"""Selects the store of a path."""

from partita.files.interface import ObjectStore
from partita.files.posix.store import PosixStore
from partita.files.s3.store import S3Store
from partita.model.errors import UnsupportedQueryError
from partita.model.paths import is_object_url

_POSIX_STORE = PosixStore()
_S3_STORE = S3Store()


def select_store(path: str) -> ObjectStore:
    """path may be a glob. Raises UnsupportedQueryError for a URL whose scheme has no backend."""
    if is_object_url(path):
        return _S3_STORE
    if "://" in path:
        raise UnsupportedQueryError(
            f"The URL {path}", "tasks read a mounted file system or S3", "mount the storage, or use an s3:// URL"
        )
    return _POSIX_STORE
