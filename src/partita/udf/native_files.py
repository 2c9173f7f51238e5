"""Finds what an import may put into a native object: files that no audit hook sees, the environment, and randomness."""

import ctypes
import glob
import hashlib
import os
import re
import struct
import sys
import traceback
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import PurePath
from types import CodeType, FrameType, ModuleType
from typing import Any

import xxhash

from partita.model.errors import PermanentTaskError
from partita.udf.code_names import collect_code_names

_IN_OPEN, _IN_ONESHOT = 0x20, 0x8000_0000
_EVENT_FORMAT = "iIII"
"""struct inotify_event. That of a watched file has no name."""
_RANDOM_NAMES = {"random", "secrets", "urandom", "getrandom", "uuid"}
_PATH_PATTERN = re.compile(r"[\w./-]{1,200}\.\w+")
_GLOB_PATTERN = re.compile(r"[\w./-]{0,200}[*?][\w./*?-]{0,200}\.\w+")
_MAX_CALL_COUNT = 100
"""For each call site. A module may pass each line of a blocklist to a function."""


@dataclass
class ImportInputs:
    opened_paths: set[str] = field(default_factory=set)
    """Absolute."""
    variable_readers: dict[str, set[str]] = field(default_factory=dict)
    """By each environment variable that the modules' own code has read, the functions that were running."""
    random_callers: set[str] = field(default_factory=set)
    """The modules whose executed code names a source of random values."""
    executed_names: set[str] = field(default_factory=set)
    """The functions of the modules that have run."""


@contextmanager
def watch_files() -> Iterator[tuple[Callable[[str], None], set[str]]]:
    """Yields a function that watches an absolute path, and a set that has the opened paths after the block."""
    library, watched_paths, opened_paths = ctypes.CDLL(None), dict[int, set[str]](), set[str]()
    if (descriptor := library.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) < 0:
        raise OSError("inotify_init1 failed. Raise fs.inotify.max_user_instances")

    def add_watch(path: str) -> None:
        watch = library.inotify_add_watch(descriptor, os.fsencode(path), _IN_OPEN | _IN_ONESHOT)
        watched_paths.setdefault(watch, set()).add(path)

    with open(descriptor, "rb", buffering=0) as file:
        yield add_watch, opened_paths
        for watch, mask, *_ in struct.iter_unpack(_EVENT_FORMAT, file.readall() or b""):
            opened_paths.update(watched_paths[watch] if mask & _IN_OPEN else ())


@contextmanager
def record_inputs(module_names: Collection[str]) -> Iterator[ImportInputs]:
    """The result is complete after the block.

    It watches each file that a constant of these modules names, or an argument or result of their calls.
    """
    call_counts, executed_code = Counter[tuple[str, int]](), dict[CodeType, dict[str, Any]]()

    def watch_values(values: Iterable[object]) -> None:
        for item in (item for value in values for item in _list_items(value)):
            with suppress(AttributeError):  # The argument of a path's __init__ method is incomplete.
                if issubclass(type(item), str | PurePath) and os.path.isfile(str(item)):
                    add_watch(os.path.abspath(str(item)))

    def trace_call(frame: FrameType, event: str, result: object) -> Any:
        if frame.f_globals.get("__name__") in module_names:
            executed_code[frame.f_code] = frame.f_globals
        if event == "return":
            watch_values([result])
        elif frame.f_code.co_name == "<module>":
            if frame.f_globals.get("__name__") in module_names:
                watch_values(_list_constant_paths(frame.f_code))
        elif (caller := frame.f_back) and caller.f_globals.get("__name__") in module_names:
            if frame.f_code is os.getenv.__code__ or frame.f_locals.get("self") is os.environ:
                readers = inputs.variable_readers.setdefault(frame.f_locals.get("key", ""), set())
                readers.update(item.f_code.co_qualname for item, _ in traceback.walk_stack(caller))
            call_counts[site := (caller.f_code.co_filename, caller.f_lineno)] += 1
            if call_counts[site] <= _MAX_CALL_COUNT:
                watch_values([*frame.f_locals.values(), *frame.f_code.co_consts])
                frame.f_trace_lines = False
                return trace_call
        return None

    with watch_files() as (add_watch, opened_paths):
        inputs = ImportInputs(opened_paths)
        sys.settrace(trace_call)
        try:
            yield inputs
        finally:
            sys.settrace(None)
    for code, variables in executed_code.items():
        inputs.executed_names.add(code.co_name)
        for path in collect_code_names(code, is_recursive=False).attribute_paths:
            value = variables.get(path[0])
            origin = value.__name__ if isinstance(value, ModuleType) else getattr(value, "__module__", "")
            if _RANDOM_NAMES & {*path, *str(origin).split(".")}:
                inputs.random_callers.add(variables["__name__"])


def _list_constant_paths(code: CodeType) -> Iterator[str]:
    """Yields the paths that the strings of a module may denote, also as a part of an f-string or of SQL."""
    strings, directory = collect_code_names(code).strings, os.path.dirname(code.co_filename)
    for text in strings.union(*map(_PATH_PATTERN.findall, strings)):
        yield from _list_locations(text, directory)
    for pattern in set().union(*map(_GLOB_PATTERN.findall, strings)):
        is_recursive = not pattern.lstrip("./").startswith("*")  # Otherwise it could search a whole file system.
        for location in _list_locations(pattern, directory):
            yield from glob.iglob(location, recursive=is_recursive)


def _list_locations(text: str, directory: str) -> tuple[str, ...]:
    return text, text.lstrip("/"), f"{directory}/{text}", f"{os.path.dirname(directory)}/{text}"


def list_open_files() -> set[str]:
    """Returns the regular files that this process has open or mapped, whichever code has opened them."""
    paths = {os.path.realpath(f"/proc/self/fd/{name}") for name in os.listdir("/proc/self/fd")}
    with open("/proc/self/maps", errors="surrogateescape") as file:
        paths |= {line[line.index("/") : -1] for line in file if "/" in line and ".so" not in line}
    return set(filter(os.path.isfile, paths))


def hash_environment(names: Iterable[str]) -> dict[str, str]:
    """Returns digests by name, because a value may be a secret."""
    return {name: hashlib.sha256(ascii(os.environ.get(name)).encode()).hexdigest() for name in sorted(names)}


@contextmanager
def check_opened_files(content_hashes: Mapping[str, str]) -> Iterator[None]:
    """Raises PermanentTaskError unless the block opens each of these paths, and it has that hash afterwards."""
    opened_paths = set(content_hashes)
    with ExitStack() as stack:
        with suppress(OSError):  # The executors that hold all inotify instances make this check for the worker.
            add_watch, opened_paths = stack.enter_context(watch_files())
            for path in content_hashes:
                add_watch(path)
        yield
    check_file_contents(content_hashes, content_hashes.keys() - opened_paths)


def check_file_contents(content_hashes: Mapping[str, str], unopened_paths: Collection[str] = ()) -> None:
    for path, content_hash in content_hashes.items():
        if path in unopened_paths or hash_file(path) != content_hash:
            raise PermanentTaskError(
                f"a module of the function loads {path} at submission, but another file or content on a worker. "
                "Pass it in files=, and load it in a functools.cache loader."
            )


def _list_items(value: Any) -> Iterable[object]:
    """Expands the tuple of *args and the dict of **kwargs."""
    is_small = type(value) in (tuple, dict) and len(value) <= 16
    return (value.values() if type(value) is dict else value) if is_small else (value,)


def hash_file(path: str) -> str:
    """Returns "" if the file cannot be read."""
    digest = xxhash.xxh3_128()
    with suppress(OSError), open(path, "rb") as file:
        while chunk := file.read(1 << 20):
            digest.update(chunk)
        return digest.hexdigest()
    return ""
