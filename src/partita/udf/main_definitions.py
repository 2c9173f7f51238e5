"""Lets a function load a pickle among its files that names classes or functions of the main program."""

import functools
import pickletools
import sys
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from types import ModuleType
from typing import Any

from partita.model.errors import UsageError
from partita.udf.calls import iterate_with_wrapper
from partita.udf.function_files import read_function_file
from partita.udf.modules import get_importable_name, get_module_kind


def find_main_definitions(file_paths: Sequence[Path]) -> dict[str, object]:
    """Returns the variables of __main__ that loading the files would look up."""
    variables = vars(sys.modules["__main__"])
    names = {name for path in file_paths for name in _list_main_names(read_function_file(path)[1])}
    return {name: variables[name] for name in sorted(names & variables.keys())}


def _list_main_names(content: bytes) -> set[str]:
    paths = set()
    with suppress(ValueError):  # content is no pickle, or continues with other data, as in a file of joblib.
        for module_name, path in _list_globals(content) if b"__main__" in content else ():
            if module_name == "__main__":
                paths.add(str(path))
    return {path.partition(".")[0] for path in paths}


def _list_globals(content: bytes) -> Iterator[tuple[object, object]]:
    """Yields the module and qualified name of each object that a pickle imports. Unlike loading, this runs no code."""
    memo: dict[object, object] = {}
    previous: object = None
    top: object = None
    for opcode, argument, _ in pickletools.genops(content):
        if opcode.name == "STACK_GLOBAL":
            yield previous, top
        elif opcode.name in ("GLOBAL", "INST"):
            yield str(argument).partition(" ")[::2]
        if opcode.name == "MEMOIZE" or opcode.name.endswith("PUT"):
            memo[len(memo) if argument is None else argument] = top
        elif opcode.name.endswith("GET"):
            previous, top = top, memo.get(argument)
        elif opcode.name != "FRAME":
            previous, top = top, argument if "UNICODE" in opcode.name else None


def call_with_main_definitions(definitions: dict[str, object], function: Callable[..., Any], *arguments: Any) -> Any:
    """Stored function code refers to this by name. Each function of a job has its own copy of the definitions."""
    previous_module, module = sys.modules["__main__"], ModuleType("__main__")
    vars(module)["__getattr__"] = functools.partial(_get_definition, definitions)
    try:
        sys.modules["__main__"] = module
        return function(*arguments)
    finally:
        sys.modules["__main__"] = previous_module


def _get_definition(definitions: dict[str, object], name: str) -> object:
    if name not in definitions:
        raise AttributeError(f"module '__main__' has no attribute {name!r}")
    if get_importable_name(definitions[name]):  # All functions share it.
        return definitions[name]
    for frame, _ in traceback.walk_stack(sys._getframe()):
        if get_module_kind(module_name := str(frame.f_globals.get("__name__"))) == "shipped":
            raise UsageError(
                f"the module {module_name} loads {name} of the main program and may cache it for all functions, but "
                f"each function has its own copy of {name}. Move that definition into a module."
            )
    return definitions[name]


def iterate_with_main_definitions(
    definitions: dict[str, object], generator: Callable[[Any], Any], file: object
) -> Iterator[Any]:
    """Stored function code refers to this by name."""
    return iterate_with_wrapper(functools.partial(call_with_main_definitions, definitions), generator, file)
