"""One process's mount of the simulated file system, with the faults that a network file service shows."""

import copy
import errno
import posixpath
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from partita.storage.interface import FileInfo, Item, Result
from tests.simulation.file_system import Directory, FileSystem, build_error
from tests.simulation.kernel import Kernel, Process

STORAGE_DIRECTORY = "/storage"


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


@dataclass
class MountState:
    unavailable_until: float = 0.0
    unmounted_until: float = 0.0
    """Until then the mount point is an empty local directory, so every path gives ENOENT."""


class FaultyStorage:
    """Like a kernel client, it resolves the parent directories first and applies the operation some time later."""

    def __init__(self, service: FileService, process: Process) -> None:
        self.mount = MountState()
        self._service = service
        self._kernel = service.kernel
        self._file_system = service.file_system
        self._process = process
        self._directory_path = STORAGE_DIRECTORY
        self._directory: Directory | None = None

    @contextmanager
    def open_directory(self, path: str) -> Iterator["FaultyStorage"]:
        directory = copy.copy(self)
        directory._directory = self._call("open", self._file_system.get_directory, path)
        directory._directory_path = posixpath.join(self._directory_path, path)
        yield directory

    def resolve_path(self, path: str) -> str:
        return posixpath.join(self._directory_path, path)

    get_real_path = resolve_path

    def revalidate(self, path: str) -> None:
        pass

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
        return self._call("read", self._file_system.read_file, path)[offset:][:max_bytes]

    def get_info(self, path: str) -> FileInfo:
        node = self._call("stat", self._file_system.get_node, path)
        is_directory = isinstance(node, Directory)
        return FileInfo(is_directory, 0 if is_directory else len(node.data), node.modified_at)

    def list_directory(self, path: str) -> list[str]:
        names = list(self._call("list", self._file_system.get_directory, path).entries)
        self._kernel.random.shuffle(names)
        return names

    def create_directory(self, path: str) -> None:
        self._call("mkdir", self._file_system.create_directory, path)

    def link(self, source: str, target: str) -> None:
        self._call("link", self._file_system.link, source, target)

    def rename(self, source: str, target: str) -> None:
        self._call("rename", self._file_system.rename, source, target)

    def restrict_mode(self, path: str, umask: int) -> None:
        """The simulated file system has no modes."""

    def sync_directory(self, path: str) -> None:
        self._call("sync", self._file_system.sync_directory, path)

    def remove_file(self, path: str) -> None:
        self._call("unlink", self._file_system.remove_file, path)

    def remove_directory(self, path: str) -> None:
        self._call("rmdir", self._file_system.remove_directory, path)

    def generate_token(self) -> str:
        self._service.token_count += 1
        return f"{self._service.token_count:06x}"

    def run_concurrently(self, *functions: Callable[[], Result]) -> list[Result]:
        return self.run_parallel(lambda function: function(), functions)

    def run_parallel(
        self,
        function: Callable[[Item], Result],
        items: Sequence[Item],
        *,
        may_block: bool = False,
        is_cheap: bool = False,
    ) -> list[Result]:
        indexes = self._kernel.random.sample(range(len(items)), len(items))
        results = {index: function(items[index]) for index in indexes}
        return [results[index] for index in range(len(items))]

    def _call(self, name: str, operation: Callable[..., Result], *paths: str) -> Result:
        service, kernel, random = self._service, self._kernel, self._kernel.random
        relative_paths, paths = paths, tuple(posixpath.join(self._directory_path, path) for path in paths)
        if kernel.now < max(service.unavailable_until, self.mount.unavailable_until):
            kernel.sleep(random.uniform(0.01, 3.0))
            raise self._inject("outage error", name, paths, errno.ENOTCONN)
        if kernel.now < self.mount.unmounted_until:
            kernel.sleep(random.uniform(0.001, 0.02))
            raise self._inject("unmounted", name, paths, errno.ENOTCONN if self._directory else errno.ENOENT)
        entries = [
            self._file_system.resolve(path, None if path.startswith("/") else self._directory)
            for path in (relative_paths if self._directory else paths)
        ]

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
