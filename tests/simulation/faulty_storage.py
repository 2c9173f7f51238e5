"""One process's mount of the simulated file system, with the faults that a network file service shows."""

import copy
import errno
import posixpath
from collections import Counter
from collections.abc import Callable, Container, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from partita.storage.interface import FileInfo, Item, Result
from partita.storage.layout import EXCHANGE_SUFFIX
from tests.simulation.client_cache import ClientCache
from tests.simulation.file_system import Directory, Entry, FileSystem, build_error
from tests.simulation.kernel import Kernel, Process

STORAGE_DIRECTORY = "/storage"
_LOOKUP_OPERATIONS = ("open", "read", "stat", "list", "sync")


@dataclass
class FileService:
    """The state that all mounts share."""

    kernel: Kernel
    file_system: FileSystem
    counters: Counter[str]
    change_observers: list[Callable[[str, tuple[str, ...]], None]]
    """Called with the operation's name and paths after each link, rename or removal that took effect."""
    in_flight: Process
    """Owns the operations that take effect after their caller got an error. Power loss ends them."""
    error_probability: float = 0.0
    delay_probability: float = 0.0
    unavailable_until: float = 0.0
    full_until: float = 0.0
    rename_weight: int = 8
    token_count: int = 0
    has_client_caches: bool = False
    inodes: dict[object, int] = field(default_factory=dict)


@dataclass
class MountState:
    unavailable_until: float = 0.0
    unmounted_until: float = 0.0
    """Until then the mount point is an empty local directory, so every path gives ENOENT."""
    generation: int = 0
    """A forced unmount increments it, which breaks the open directories for good. They survive a lazy one."""
    cache: ClientCache | None = None


class FaultyStorage:
    """Like a kernel client, it resolves the parent directories first and applies the operation some time later."""

    shared_group_id = None
    shares_new_entries = False

    def __init__(self, service: FileService, process: Process) -> None:
        self.mount = MountState()
        if service.has_client_caches:
            self.mount.cache = ClientCache(service.kernel, lambda kind: service.counters.update([kind]))
        self._generation = 0
        self._service = service
        self._kernel = service.kernel
        self._file_system = service.file_system
        self._process = process
        self.directory = STORAGE_DIRECTORY
        self._directory: Directory | None = None

    @contextmanager
    def open_directory(
        self, path: str, *, follow_symlinks: bool = True, prefetches_entries: bool = False
    ) -> Iterator["FaultyStorage"]:
        directory = copy.copy(self)
        directory._directory = self._call("open", self._file_system.get_directory, path)
        directory._generation = self.mount.generation
        directory.directory = posixpath.join(self.directory, path)
        yield directory

    def resolve_path(self, path: str) -> str:
        return posixpath.join(self.directory, path)

    get_real_path = resolve_path

    def revalidate(self, path: str) -> None:
        if self.mount.cache:
            with suppress(OSError):
                self.mount.cache.revalidate(self._resolve(path, should_revalidate=True))

    def is_writable(self, path: str) -> bool:
        return True

    def write_file(self, path: str, data: bytes, *, is_secret: bool = False) -> None:
        if self._kernel.now < self._service.full_until:
            self._kernel.sleep(0.01)
            raise self._inject("no space", "write", (path,), errno.ENOSPC)
        self._call("write", lambda entry: self._file_system.write_file(entry, data), path)

    def create_empty_file(self, path: str) -> None:
        self.write_file(path, b"")

    def read_file(self, path: str, offset: int = 0, max_bytes: int | None = None, *, use_cache: bool = True) -> bytes:
        path = posixpath.normpath(self.resolve_path(path)) if "../" in path else path
        return self._call("read", self._file_system.read_file, path)[offset:][:max_bytes]

    def create_inline_record(self, path: str, data: bytes) -> None:
        self._call("symlink", lambda entry: self._file_system.create_symlink(entry, data), path)

    read_record = read_file

    def may_cache_entries(self) -> bool:
        return self.mount.cache is not None

    may_hide_entries = may_cache_entries

    def get_info(self, path: str) -> FileInfo:
        node = self._call("stat", self._file_system.get_node, path)
        is_directory = isinstance(node, Directory)
        inode = self._service.inodes.setdefault(node, len(self._service.inodes) + 1)
        info = FileInfo(is_directory, 0 if is_directory else len(node.data), node.modified_at, node.link_count, inode)
        return self.mount.cache.read("attributes", node, info) if self.mount.cache else info

    def list_directory(self, path: str) -> list[str]:
        directory = self._call("list", self._file_system.get_directory, path)
        names = self.mount.cache.list_names(directory) if self.mount.cache else list(directory.entries)
        self._kernel.random.shuffle(names)
        return names

    def find_links(self, path: str, inodes: Container[int]) -> list[str]:
        paths = []
        for name, node in list(self._call("list", self._file_system.get_directory, path).entries.items()):
            if isinstance(node, Directory):
                with suppress(FileNotFoundError):
                    paths += self.find_links(f"{path}/{name}", inodes)
            elif self._service.inodes.get(node) in inodes:
                paths.append(f"{path}/{name}")
        return paths

    def create_directory(self, path: str, umask: int = 0) -> None:
        self._call("mkdir", self._file_system.create_directory, path)

    def share_directory(self, path: str) -> None:
        """The simulated file system has no modes."""

    def create_null_link(self, path: str) -> None:
        with suppress(FileExistsError):
            self.create_inline_record(path, b"")

    def link(self, source: str, target: str) -> None:
        self._call("link", self._file_system.link, source, target)

    def rename(self, source: str, target: str, target_directory: "FaultyStorage | None" = None) -> None:
        def rename_entry(source_entry: Entry, target_entry: Entry) -> None:
            if source.endswith("/"):
                self._file_system.get_directory(source_entry)
            self._file_system.rename(source_entry, target_entry)

        if "/../" in target:
            self.get_info(target.partition("/../")[0])
            target = posixpath.normpath(target)
        self._call("rename", rename_entry, source, target, target_directory=target_directory)

    def restrict_mode(self, path: str, umask: int) -> None:
        """The simulated file system has no modes."""

    def update_modification_time(self, path: str, timestamp: float | None = None) -> None:
        node = self._call("stat", self._file_system.get_node, path)
        node.modified_at = timestamp or self._kernel.now

    def sync_directory(self, path: str) -> None:
        self._call("sync", self._file_system.sync_directory, path)

    def remove_file(self, path: str) -> None:
        self._call("unlink", self._file_system.remove_file, path)

    def discard_file(self, path: str) -> None:
        """The truncation is durable at once, so a power loss can restore the name of an empty file."""

        def unlink_and_truncate(entry: Entry) -> None:
            node = self._file_system.get_node(entry)
            self._file_system.remove_file(entry)
            if path.endswith(EXCHANGE_SUFFIX) and node.link_count == 0:
                node.data = b""

        self._call("unlink", unlink_and_truncate, path)

    def remove_directory(self, path: str) -> None:
        self._call("rmdir", self._file_system.remove_directory, path)

    def generate_token(self) -> str:
        self._service.token_count += 1
        return f"{self._service.token_count:016x}"

    def run_parallel(
        self,
        function: Callable[[Item], Result],
        items: Sequence[Item],
        *,
        min_items_per_thread: int = 4,
        may_block: bool = False,
        is_latency_bound: bool = False,
    ) -> list[Result]:
        indexes = self._kernel.random.sample(range(len(items)), len(items))
        results = {index: function(items[index]) for index in indexes}
        return [results[index] for index in range(len(items))]

    def _resolve(self, path: str, should_revalidate: bool = False) -> Entry:
        start = None if path.startswith("/") else self._directory
        if path.startswith(".."):  # Each such path leads through the root.
            start, path = self._file_system.root, path.replace("../", "/").removeprefix("..")
        path, cache = path if start else self.resolve_path(path), self.mount.cache
        if cache is None:
            return self._file_system.resolve(path, start)
        *parent_names, name = path.strip("/").split("/")
        parent = start or self._file_system.root
        for parent_name in parent_names:
            if should_revalidate:
                cache.revalidate((parent, parent_name))
            if not isinstance(parent := cache.look_up(parent, parent_name), Directory):
                raise build_error(errno.ENOENT if parent is None else errno.ENOTDIR, path)
        return parent, name

    def _look_up(self, path: str) -> Entry:
        """Return an entry that holds the cached node. Like PosixStorage, this revalidates after ENOENT."""
        for should_revalidate in (False, True):
            with suppress(FileNotFoundError):
                entry = self._resolve(path, should_revalidate)
                if should_revalidate:
                    self.mount.cache.revalidate(entry)
                if node := self.mount.cache.look_up(*entry) if entry[1] else entry[0]:
                    return Directory(0.0, {path or ".": node}), path or "."
        raise build_error(errno.ENOENT, path)

    def _call(
        self, name: str, operation: Callable[..., Result], *paths: str, target_directory: "FaultyStorage | None" = None
    ) -> Result:
        kernel, mount, cache = self._kernel, self.mount, self.mount.cache
        locations = list(zip((self, target_directory or self), paths, strict=False))
        absolute_paths = tuple(base.resolve_path(path) for base, path in locations)
        if kernel.now < max(self._service.unavailable_until, mount.unavailable_until):
            kernel.sleep(kernel.random.uniform(0.01, 3.0))
            raise self._inject("outage error", name, absolute_paths, errno.ENOTCONN)
        is_broken = self._directory is not None and self._generation != mount.generation
        uses_mount_point = self._directory is None or any(path.startswith("/") for path in paths)
        if is_broken or (uses_mount_point and kernel.now < mount.unmounted_until):
            kernel.sleep(kernel.random.uniform(0.001, 0.02))
            raise self._inject("unmounted", name, absolute_paths, errno.ENOTCONN if is_broken else errno.ENOENT)
        if cache is None:
            return self._send_request(
                name, operation, [base._resolve(path) for base, path in locations], absolute_paths
            )
        if name in _LOOKUP_OPERATIONS:
            try:
                entries = [self._look_up(paths[0])]
            except FileNotFoundError:
                kernel.sleep(0.0001)  # Otherwise a caller that retries would stop the clock.
                raise
            return self._send_request(name, operation, entries, absolute_paths)
        entries = [base._resolve(path) for base, path in locations]
        nodes = [cache.look_up(*entry) for entry in entries]
        if nodes[0] is None and name not in ("write", "mkdir", "symlink"):
            raise build_error(errno.ENOENT, paths[0])
        result = self._send_request(name, operation, entries, absolute_paths)
        for entry in entries:
            cache.invalidate(entry)
        return result

    def _send_request(
        self, name: str, operation: Callable[..., Result], entries: list[Entry], paths: tuple[str, ...]
    ) -> Result:
        service, kernel, random = self._service, self._kernel, self._kernel.random
        if name == "symlink":  # It has the faults and the observers of a link.
            name, paths = "link", paths * 2

        def apply_operation() -> Result:
            result = operation(*entries)
            kernel.trace(f"{self._process.name} {name} {' '.join(paths)}")
            if name in ("link", "rename", "unlink"):
                for observe_change in service.change_observers:
                    observe_change(name, paths)
            return result

        def apply_ignoring_errors() -> None:
            with suppress(OSError):
                apply_operation()

        # The operations that decide an outcome get most of the faults.
        weight = service.rename_weight if name == "rename" else 3 if name == "link" else 1
        is_delayed = random.random() < service.delay_probability * weight
        kernel.sleep(kernel.record_delay(random.expovariate(1 / 6.0)) if is_delayed else random.random() * 0.004)
        if random.random() >= service.error_probability * weight:
            return apply_operation()
        fault = random.randrange(4) if name in ("link", "rename") else random.randrange(2)
        if fault == 0:
            raise self._inject("error before effect", name, paths)
        if fault == 1:
            apply_ignoring_errors()
            raise self._inject("error after effect", name, paths)
        if fault == 2:
            kernel.call_later(
                kernel.record_delay(random.expovariate(1 / 5.0)), service.in_flight, apply_ignoring_errors
            )
            raise self._inject("effect after error", name, paths)
        service.counters["resent operation"] += 1
        apply_ignoring_errors()
        kernel.sleep(random.random())
        return apply_operation()

    def _inject(self, fault: str, name: str, paths: tuple[str, ...], code: int = errno.EIO) -> OSError:
        self._service.counters[fault] += 1
        self._kernel.trace(f"{self._process.name} {name} {' '.join(paths)}: {fault}")
        return build_error(code, paths[-1])
