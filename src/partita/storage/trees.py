"""Selects the FileTree of a path, so that the code for Delta logs and manifests serves both kinds of storage."""

import os
import secrets
import sys
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext
from typing import Self

from partita.files.parallel import run_parallel
from partita.files.s3 import client
from partita.files.s3.store import read_entry
from partita.files.stores import select_store
from partita.model.paths import is_object_url, join_path, normalize_path
from partita.storage.interface import FileInfo, FileTree, Item, Result
from partita.storage.posix import PosixStorage


class ObjectTree:
    """A prefix in an object store, which has no cache, mode or link. A directory exists while it has an object."""

    def __init__(self, url: str) -> None:
        self.directory = normalize_path(url)
        self._listed_objects: dict[str, client.ObjectInfo] = {}

    def resolve_path(self, path: str) -> str:
        return normalize_path(join_path(self.directory, path))

    get_real_path = resolve_path

    def revalidate(self, path: str) -> None:
        pass

    def may_cache_entries(self) -> bool:
        return False

    def open_directory(
        self, path: str, *, follow_symlinks: bool = True, prefetches_entries: bool = False
    ) -> AbstractContextManager[Self]:
        """Also succeeds for an absent directory."""
        directory = type(self)(self.resolve_path(path))
        if prefetches_entries:
            directory._listed_objects = client.list_children(directory.directory)[0]
        return nullcontext(directory)

    def create_empty_file(self, path: str) -> None:
        client.write_object(self.resolve_path(path), b"")

    def read_file(self, path: str, offset: int = 0, max_bytes: int = sys.maxsize, *, use_cache: bool = True) -> bytes:
        return client.read_latest(self.resolve_path(path), offset, None if max_bytes == sys.maxsize else max_bytes)

    def get_info(self, path: str) -> FileInfo:
        info = self._listed_objects.get(path) or read_entry(self.resolve_path(path))
        return FileInfo(False, info.version.size_bytes, info.modified_at, 1) if info else FileInfo(True, 0, 0, 1)

    def list_directory(self, path: str) -> list[str]:
        """Returns no names for an absent directory."""
        objects, directory_names = client.list_children(self.resolve_path(path))
        return [*objects, *directory_names]

    def restrict_mode(self, path: str, umask: int) -> None:
        pass

    def sync_directory(self, path: str) -> None:
        pass

    def remove_file(self, path: str) -> None:
        """Also succeeds for an absent file."""
        client.delete_object(self.resolve_path(path))

    def generate_token(self) -> str:
        return secrets.token_hex(8)

    def run_parallel(
        self,
        function: Callable[[Item], Result],
        items: Sequence[Item],
        *,
        min_items_per_thread: int = 4,
        may_block: bool = False,
        is_latency_bound: bool = False,
    ) -> list[Result]:
        return run_parallel(function, items)


def open_tree(path: str | os.PathLike[str]) -> PosixStorage | ObjectTree:
    """Sends no request. Raises UnsupportedQueryError for a URL whose scheme has no backend."""
    select_store(path := os.fspath(path))
    return ObjectTree(path) if is_object_url(path) else PosixStorage(path)


def select_tree(storage: FileTree, path: str) -> FileTree:
    """Returns a tree that accepts the absolute path: storage, unless path is in an object store."""
    return ObjectTree(path) if is_object_url(path) else storage
