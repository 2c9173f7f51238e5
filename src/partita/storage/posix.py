"""The Storage implementation for a mounted POSIX file system."""

import copy
import errno
import io
import os
import secrets
import stat
import sys
from collections.abc import Callable, Container, Iterator, Sequence
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext, suppress
from functools import cached_property, partial
from typing import Self

from partita.files.parallel import run_parallel
from partita.files.posix.directories import hold_listing
from partita.files.posix.file_systems import is_fuse_directory, is_moosefs_device, is_on_network_mount
from partita.files.posix.real_paths import resolve_real_path
from partita.files.posix.revalidation import confirm_absence, is_absent_on_fuse, revalidate_path
from partita.model.paths import join_path
from partita.storage.blocked_writes import is_write_limited, wait_for_write, write_unless_blocked
from partita.storage.close_pacing import deferred_closer, is_on_moosefs
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.file_modes import StorageWriters
from partita.storage.interface import NO_SYMLINK_ERRNOS, FileInfo, Item, Result
from partita.storage.layout import EXCHANGE_SUFFIX
from partita.storage.space_release import MIN_TRUNCATED_BYTES, admit_removal, truncate_if_unlinked, truncation_budget
from partita.storage.write_slots import hold_write_slot

_VERIFY_SIZE_BYTES = 8 << 20
_READ_SIZE_BYTES = 256 << 10
_BLOCKING_THREAD_COUNT = 6
"""For the whole process. Ten blocked reads occupy all threads of a libfuse 3.12 mount, which then answers no call."""
_PATH_MAX = 4096
_INLINE_PREFIX = b"inline/"
"""A program that follows the link then gets ENOENT, which globs ignore, instead of ENAMETOOLONG."""
_blocking_pool = ThreadPoolExecutor(_BLOCKING_THREAD_COUNT, "storage")  # Starts its threads on first use.


class PosixStorage:
    """If the storage directory is group-writable, everything created here is writable by that group.

    The constructor does not touch the mount. With identity, each call on a path in the directory opens and checks the
    directory first, and uses that descriptor.
    """

    def __init__(self, directory: str | os.PathLike[str], identity: DirectoryIdentity | None = None) -> None:
        self.directory = os.path.abspath(directory)
        self.identity = identity
        self._root = self
        self._descriptor: int | None = None

    def resolve_path(self, path: str) -> str:
        return os.path.join(self.directory, path)

    def get_real_path(self, path: str) -> str:
        return resolve_real_path(join_path(self.directory, path))

    def revalidate(self, path: str) -> None:
        with self._locate(path) as (descriptor, relative_path):
            revalidate_path(relative_path, descriptor)

    def may_cache_entries(self) -> bool:
        return is_on_network_mount(f"{self._root.directory}/")

    def may_hide_entries(self) -> bool:
        # MooseFS caches no failed lookup by default, and its master serves no other request during a listing.
        return is_fuse_directory(self._root.directory) and not is_on_moosefs(self._root.directory)

    def is_writable(self, path: str) -> bool:
        # os.access also returns False for an I/O error, so a denial counts only if it recurs after a successful call.
        for _ in range(2):
            if self._call(os.access, path, os.W_OK | os.X_OK):
                return True
            self.get_info(path)
        return False

    @property
    def shared_group_id(self) -> int | None:
        return self._writers.shared_group_id

    @property
    def shares_new_entries(self) -> bool:
        return self._writers.shared_group_id is not None or self._writers.needs_owner_change

    @cached_property
    def _writers(self) -> StorageWriters:
        return StorageWriters.read_from_directory(self.directory)

    @contextmanager
    def open_directory(
        self, path: str, *, follow_symlinks: bool = True, prefetches_entries: bool = False
    ) -> Iterator[Self]:
        flags = os.O_PATH | os.O_DIRECTORY | (0 if follow_symlinks else os.O_NOFOLLOW)
        is_listed = prefetches_entries and self.may_cache_entries()
        with self._open(path, flags) as descriptor, hold_listing(descriptor) if is_listed else nullcontext():
            directory = copy.copy(self)
            directory.directory, directory._descriptor = self.resolve_path(path), descriptor
            yield directory

    @contextmanager
    def open_identified_root(self) -> Iterator[int]:
        """Yield a descriptor of the storage directory. Raises OSError if its path leads to another directory."""
        assert self.identity is not None
        with PosixStorage("/")._open(self._root.directory, os.O_PATH | os.O_NOFOLLOW) as descriptor:
            self.identity.check_descriptor(descriptor, self._root.directory)
            yield descriptor

    def write_file(self, path: str, data: bytes, *, is_secret: bool = False) -> None:
        if is_write_limited() and is_on_moosefs(self._root.directory):
            return self._write_unless_blocked(path, data, is_secret)
        # No O_EXCL: the name is unique, and a resent create can report EEXIST for the caller's own file.
        with self._open(path, os.O_RDWR | os.O_CREAT, 0o600 if is_secret else 0o666) as descriptor:
            if is_secret:
                self._root._writers.replace_secret_acl(descriptor)
            self._share_entry(path, descriptor, stat.S_IRGRP | stat.S_IWGRP)
            remaining_data = memoryview(data)
            with hold_write_slot(self._root.directory, descriptor, is_appending=False) if data else nullcontext():
                while remaining_data:
                    remaining_data = remaining_data[os.write(descriptor, remaining_data) :]
                os.fsync(descriptor)
            # fsync can succeed for an unreadable file, which must not become a record (journal/read-back.md).
            os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            for start in range(0, len(data), _VERIFY_SIZE_BYTES):
                block = data[start : start + _VERIFY_SIZE_BYTES]
                if os.pread(descriptor, len(block), start) != block:
                    raise OSError(errno.EIO, "the file differs from what was written", self.resolve_path(path))

    def create_empty_file(self, path: str) -> None:
        with suppress(FileExistsError), self._open(path, os.O_RDONLY | os.O_CREAT, 0o666) as descriptor:
            self._share_entry(path, descriptor, stat.S_IRGRP | stat.S_IWGRP)

    def read_file(self, path: str, offset: int = 0, max_bytes: int = sys.maxsize, *, use_cache: bool = True) -> bytes:
        # The built-in open() adds two fstat calls, each a round trip on a mount without an attribute cache.
        with self._open(path, os.O_RDONLY) as descriptor:
            if not use_cache:
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)  # Read-ahead would add blocked reads.
            if offset:
                os.lseek(descriptor, offset, os.SEEK_SET)
            content = io.BytesIO()  # Unlike a join, this never holds a large file twice.
            while max_bytes and (block := os.read(descriptor, min(max_bytes, _READ_SIZE_BYTES))):
                content.write(block)
                max_bytes -= len(block)
            if not use_cache and is_on_moosefs(self._root.directory):  # A commit can check thousands of files.
                deferred_closer.close_file(self.resolve_path(path), os.dup(descriptor))
            return content.getvalue()

    def create_inline_record(self, path: str, data: bytes) -> None:
        with self._locate(path) as (descriptor, relative_path):
            try:
                os.symlink(_INLINE_PREFIX + data, relative_path, dir_fd=descriptor)
            except OSError as error:  # Its message would quote data.
                raise OSError(error.errno, error.strerror, self.resolve_path(path)) from None

    def read_record(self, path: str) -> bytes:
        with self._locate(path) as (descriptor, relative_path):  # Most callers expect the record to be absent.
            if is_fuse_directory(self._root.directory) and is_absent_on_fuse(relative_path, descriptor):
                raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self.resolve_path(path))
        try:
            return os.fsencode(self._call(os.readlink, path)).removeprefix(_INLINE_PREFIX)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
        return self.read_file(path)

    def get_info(self, path: str) -> FileInfo:
        status = self._call(os.lstat, path)
        is_directory = stat.S_ISDIR(status.st_mode)
        identity = (status.st_ino, status.st_dev, status.st_ctime_ns)
        return FileInfo(is_directory, status.st_size, status.st_mtime, status.st_nlink, *identity)

    def list_directory(self, path: str) -> list[str]:
        with self._open(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
            return os.listdir(descriptor)

    def find_links(self, path: str, inodes: Container[int]) -> list[str]:
        with self._open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW) as descriptor:
            entries = list(os.scandir(descriptor))
            subdirectories = [entry.name for entry in entries if entry.is_dir(follow_symlinks=False)]
        paths = [f"{path}/{entry.name}" for entry in entries if entry.inode() in inodes]
        for name in subdirectories:
            with suppress(FileNotFoundError):
                paths += self.find_links(f"{path}/{name}", inodes)
        return paths

    def create_directory(self, path: str, umask: int = 0) -> None:
        mode = 0o777 & ~umask
        if umask & stat.S_IWGRP and (self._root.shared_group_id is not None or self._root._writers.named_entries):
            mode |= stat.S_ISVTX  # Marks a job's directory for check_publishable. It restricts no sole writer.
        with suppress(FileExistsError):
            self._call(os.mkdir, path, mode)
        if self._root.shares_new_entries:
            with self._open(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
                self._share_entry(path, descriptor, stat.S_IRWXG & ~umask | stat.S_ISGID)

    def share_directory(self, path: str) -> None:
        if self._root._writers.has_other_users:
            with self._open(path, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW) as descriptor:
                self._root._writers.share_new_directory(descriptor)

    def create_null_link(self, path: str) -> None:
        try:
            with suppress(FileExistsError), self._locate(path) as (descriptor, relative_path):
                os.symlink(os.devnull, relative_path, dir_fd=descriptor)
        except OSError as error:
            if error.errno not in NO_SYMLINK_ERRNOS:
                raise
            self.create_empty_file(path)

    def link(self, source: str, target: str) -> None:
        self._call_with_target(os.link, source, target, self)

    def rename(self, source: str, target: str, target_directory: Self | None = None) -> None:
        self._call_with_target(os.rename, source, target, target_directory or self)

    def restrict_mode(self, path: str, umask: int) -> None:
        if (mode := self._call(os.stat, path).st_mode) & umask:
            self._call(os.chmod, path, stat.S_IMODE(mode) & ~umask)

    def update_modification_time(self, path: str, timestamp: float | None = None) -> None:
        self._call(partial(os.utime, times=None if timestamp is None else (timestamp, timestamp)), path)

    def sync_directory(self, path: str) -> None:
        with self._open(path, os.O_RDONLY | os.O_DIRECTORY) as descriptor:
            os.fsync(descriptor)

    def remove_file(self, path: str) -> None:
        self._call(os.unlink, path)

    def discard_file(self, path: str) -> None:
        with admit_removal() if self.may_cache_entries() else nullcontext(), ExitStack() as stack:
            with suppress(PermissionError):  # Only the directory's mode must permit the removal.
                if self._should_truncate(path):
                    flags = os.O_WRONLY | os.O_NOFOLLOW | os.O_NONBLOCK
                    stack.callback(truncate_if_unlinked, stack.enter_context(self._open(path, flags)))
            self.remove_file(path)

    def remove_directory(self, path: str) -> None:
        self._call(os.rmdir, path)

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
        if may_block:
            futures = [_blocking_pool.submit(function, item) for item in items]
            wait(futures, return_when=FIRST_EXCEPTION)
            wait([future for future in futures if not future.cancel()])  # No call may outlive the caller's descriptor.
            return [future.result() for future in futures]
        get_path = (lambda _: f"{self._root.directory}/") if is_latency_bound else None
        return run_parallel(function, items, get_path, min_items_per_thread=min_items_per_thread)

    def _write_unless_blocked(self, path: str, data: bytes, is_secret: bool) -> None:
        """The write has its own descriptor of the directory, because it may outlive the caller's."""
        stack, (directory_path, name) = ExitStack(), os.path.split(path)
        directory = stack.enter_context(self.open_directory(directory_path))

        def finish(is_abandoned: bool) -> None:
            with stack, suppress(OSError):
                if is_abandoned:
                    directory.remove_file(name)

        read_file = partial(self._root.read_file, use_cache=False)
        wait_until_done = partial(wait_for_write, storage_directory=self._root.directory, read_file=read_file)
        write_unless_blocked(partial(directory.write_file, name, data, is_secret=is_secret), finish, wait_until_done)

    def _should_truncate(self, path: str) -> bool:
        """Only the readers of exchange files are known to verify the size. These attributes may be cached."""
        if not path.endswith(EXCHANGE_SUFFIX) or not is_fuse_directory(self._root.directory):
            return False
        info = self.get_info(path)
        is_candidate = info.link_count == 1 and info.size_bytes >= MIN_TRUNCATED_BYTES and not info.is_directory
        return is_candidate and is_moosefs_device(info.device) and truncation_budget.try_reserve()

    def _share_entry(self, path: str, descriptor: int, group_mode_bits: int) -> None:
        writers = self._root._writers
        writers.share_with_group(descriptor, group_mode_bits)
        if writers.needs_owner_change:
            parent_path, name = os.path.split(path.rstrip("/"))
            with self._open(parent_path, os.O_PATH | os.O_DIRECTORY) as parent_descriptor:
                writers.change_owner(descriptor, parent_descriptor, name or ".")

    def _call(self, function: Callable[..., Result], path: str, *arguments: int) -> Result:
        with self._locate(path) as (descriptor, relative_path):
            try:
                return function(relative_path, *arguments, dir_fd=descriptor)
            except FileNotFoundError:
                if confirm_absence(relative_path, descriptor):
                    raise
            return function(relative_path, *arguments, dir_fd=descriptor)

    def _call_with_target(
        self, function: Callable[..., None], source: str, target: str, target_directory: Self
    ) -> None:
        with (
            self._locate(source) as (source_descriptor, source_path),
            target_directory._locate(target) as (target_descriptor, target_path),
        ):
            function(source_path, target_path, src_dir_fd=source_descriptor, dst_dir_fd=target_descriptor)

    def _locate(self, path: str) -> AbstractContextManager[tuple[int | None, str]]:
        """Give the dir_fd and path arguments of a system call."""
        is_entry = self._descriptor is not None and "/" not in path
        return nullcontext((self._descriptor, path or ".")) if is_entry else self._locate_path(path)

    @contextmanager
    def _locate_path(self, path: str) -> Iterator[tuple[int | None, str]]:
        """An intent of format version 1 can exceed PATH_MAX."""
        path = self.resolve_path(path) if self._descriptor is None else path
        split_index = path.find("/", len(path) // 2) if len(os.fsencode(path)) >= _PATH_MAX else -1
        if self.identity is not None and f"{path}/".startswith(root_prefix := f"{self._root.directory}/"):
            with self.open_identified_root() as descriptor:
                yield descriptor, path[len(root_prefix) :] or "."
        elif split_index < 0:
            yield self._descriptor, path
        else:
            with self.open_directory(path[:split_index]) as parent, parent._locate(path[split_index + 1 :]) as location:
                yield location

    @contextmanager
    def _open(self, path: str, flags: int, mode: int = 0) -> Iterator[int]:
        descriptor = self._call(os.open, path, flags, mode)
        try:
            yield descriptor
        finally:
            os.close(descriptor)
