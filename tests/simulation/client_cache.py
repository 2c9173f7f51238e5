"""What one mount remembers: entries, failed lookups, listings and attributes, each for its own time."""

import random
from collections.abc import Callable
from typing import TypeVar

from tests.simulation.file_system import Directory, Entry, File
from tests.simulation.kernel import Kernel

Value = TypeVar("Value")


class ClientCache:
    def __init__(self, kernel: Kernel, count_stale_hit: Callable[[str], None]) -> None:
        generator: random.Random = kernel.random
        kinds = ("entry", "negative entry", "listing", "attributes")
        self.timeouts = {kind: generator.choice([0.0, 1.0, 1.0, 5.0, 30.0]) for kind in kinds}
        self.timeouts["listing"] = min(self.timeouts["listing"], 1.0)
        self.can_revalidate = generator.random() < 0.6
        """False for a cache in a FUSE daemon, which no system call bypasses."""
        self._kernel = kernel
        self._count_stale_hit = count_stale_hit
        self._values: dict[object, tuple[object, float, str]] = {}

    def look_up(self, directory: Directory, name: str) -> File | Directory | None:
        node = directory.entries.get(name)
        return self.read("entry" if node else "negative entry", (directory, name), node)

    def list_names(self, directory: Directory) -> list[str]:
        return list(self.read("listing", (directory,), tuple(directory.entries)))

    def read(self, kind: str, key: object, current_value: Value) -> Value:
        cached = self._values.get(key)
        if cached is None or cached[1] <= self._kernel.now:
            self._values[key] = current_value, self._kernel.now + self.timeouts[kind], kind
            return current_value
        if cached[0] != current_value:
            self._count_stale_hit(f"stale {cached[2]}")
        return cached[0]

    def invalidate(self, entry: Entry) -> None:
        """For this mount's own successful change. One that returned an error leaves the cache as it was."""
        self._values.pop(entry, None)
        self._values.pop(entry[:1], None)

    def revalidate(self, entry: Entry) -> None:
        if self.can_revalidate and (cached := self._values.pop(entry, None)):
            self._values.pop(cached[0], None)

    def clear(self) -> None:
        self._values.clear()
