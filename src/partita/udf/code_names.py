"""Lists the names that a code object and the code nested in it refer to."""

import dis
import functools
import importlib.util
import inspect
import itertools
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from types import CodeType
from typing import Literal

Access = Literal["read", "assign", "modify", "register", "import"]
"""A store into an item and a call whose result is discarded modify. An argument of create_function is registered."""

REFLECTION_NAMES = {
    *("globals", "vars", "getattr", "eval", "exec", "getmembers", "__dict__", "__globals__", "f_globals"),
    *("__subclasses__", "__import__", "import_module", "modules"),
}
IMPORT_FUNCTION_NAMES = ("import_module", "__import__")
_REGISTRATION_NAMES = ("create_function", "map_batches")
_CONSTANT_ARGUMENT_PATTERN = re.compile("LOAD_CONST|LOAD_SMALL_INT|BUILD_LIST|LIST_EXTEND")
_STORE_OPERATIONS = ("STORE_ATTR", "STORE_SUBSCR", "DELETE_ATTR", "DELETE_SUBSCR")


@dataclass
class CodeNames:
    all_names: set[str] = field(default_factory=set)
    """Global variables and attributes."""
    global_names: set[str] = field(default_factory=set)
    attribute_paths: set[tuple[str, ...]] = field(default_factory=set)
    """Each is a global name followed by the attributes that are read from it."""
    strings: set[str] = field(default_factory=set)
    imported_names: set[str] = field(default_factory=set)
    """Absolute. `from a import b` adds a and a.b, which may not be a module."""
    hash_callers: set[str] = field(default_factory=set)
    """The functions that name hash or the attribute __hash__, apart from __hash__ methods."""
    defines_class: bool = False

    @property
    def has_dynamic_import(self) -> bool:
        return not self.all_names.isdisjoint(IMPORT_FUNCTION_NAMES)


@functools.lru_cache(4096)
def collect_code_names(code: CodeType, package: str | None = None, *, is_recursive: bool = True) -> CodeNames:
    """package resolves relative imports. The result is cached and must not be changed."""
    names = CodeNames()
    for nested in walk_code(code) if is_recursive else [code]:
        names.all_names.update(nested.co_names)
        for constant in nested.co_consts:
            items = constant if isinstance(constant, tuple | frozenset) else [constant]
            names.strings.update(item for item in items if isinstance(item, str))
        instructions = _list_instructions(nested)
        for index, item in enumerate(instructions):
            names.defines_class |= item.opname == "LOAD_BUILD_CLASS"
            is_hash_method = item.opname in ("LOAD_ATTR", "LOAD_METHOD") and item.argval == "__hash__"
            if (
                is_hash_method
                and nested.co_name not in ("__hash__", "<module>")
                and nested.co_flags & inspect.CO_NEWLOCALS
            ):
                names.hash_callers.add(nested.co_qualname)
            if item.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
                names.global_names.add(item.argval)
                names.attribute_paths.add((item.argval, *_list_attributes(instructions, index + 1)))
                if item.argval == "hash" and "__hash__" not in nested.co_qualname and not _is_hash_probe(nested):
                    names.hash_callers.add(nested.co_qualname)
            elif item.opname == "IMPORT_NAME":
                level, members = (operand.argval for operand in instructions[index - 2 : index])
                with suppress(ImportError):  # A relative import outside a package.
                    module_name = importlib.util.resolve_name("." * level + item.argval, package)
                    names.imported_names |= {module_name, *(f"{module_name}.{name}" for name in members or ())}
    return names


def list_computed_imports(code: CodeType, variables: Mapping[str, object]) -> Iterator[str]:
    """Yields the names that each use of import_module or __import__ imports, in which `*` is an unknown rest."""
    for instructions in map(_list_instructions, walk_code(code)):
        instructions = [item for item in instructions if item.opname not in ("PUSH_NULL", "PRECALL", "KW_NAMES")]
        for index, item in enumerate(instructions):
            if item.argval not in IMPORT_FUNCTION_NAMES:
                continue
            if item.opname == "IMPORT_FROM" and instructions[index + 1].argval != item.argval:
                yield "*"
            elif re.match("LOAD_(?!CONST)", item.opname):
                yield from _read_imported_names(instructions[index:], variables)


def _read_imported_names(instructions: list[dis.Instruction], variables: Mapping[str, object]) -> list[str]:
    """instructions begin with the one that loads the import function."""

    def read_text(item: dis.Instruction) -> str:
        value = item.argval if item.opname == "LOAD_CONST" else None
        value = variables.get(item.argval) if item.opname in ("LOAD_GLOBAL", "LOAD_NAME") else value
        return value if type(value) is str else ""

    calls = (index for index, item in enumerate(instructions) if item.opname in ("CALL", "CALL_KW"))
    end = next((index for index in calls if _get_start(instructions[index]) <= _get_start(instructions[0])), 0)
    if not (arguments := instructions[1 : end and end - (instructions[end].opname == "CALL_KW")]):
        return ["*"]
    if instructions[0].argval == "__import__":
        arguments = arguments[:1] + _remove_namespace_calls(arguments[1:])
    text = read_text(arguments[0])
    if not text or not all(_CONSTANT_ARGUMENT_PATTERN.fullmatch(item.opname) for item in arguments[1:]):
        text = re.split("[{%]", text)[0] + "*"  # It may be a format.
    if text.startswith("."):  # Without a package argument, the dot is a separator, as in ".".join(parts).
        package, name = read_text(arguments[-1]) if instructions[end].arg == 2 else "", text.lstrip(".")
        return [f"{package.rsplit('.', len(text) - len(name) - 1)[0]}.{name}" if package else "*"]
    if instructions[0].argval != "__import__" or text.endswith("*"):
        return [text]
    constants = (item.argval if type(item.argval) is tuple else [item.argval] for item in arguments[1:])
    members = (member for items in constants for member in items if type(member) is str and member.isidentifier())
    return [text, *(f"{text}.{member}" for member in members)]


def _remove_namespace_calls(arguments: list[dis.Instruction]) -> list[dis.Instruction]:
    """Removes globals() and locals(), which __import__ ignores unless its level is positive."""
    if any(item.opname.startswith("LOAD_") and isinstance(item.argval, int) and item.argval for item in arguments):
        return arguments
    indexes: set[int] = set()
    for index, (item, following) in enumerate(itertools.pairwise(arguments)):
        is_namespace = item.opname in ("LOAD_GLOBAL", "LOAD_NAME") and item.argval in ("globals", "locals")
        indexes.update((index, index + 1) if is_namespace and following.opname == "CALL" else ())
    return [item for index, item in enumerate(arguments) if index not in indexes]


def _get_start(item: dis.Instruction) -> tuple[int, int]:
    return (item.positions.lineno or 0, item.positions.col_offset or 0) if item.positions else (0, 0)


@functools.lru_cache(4096)
def list_assigned_names(code: CodeType) -> set[str]:
    """Returns the variables that a module's top level assigns and does not delete."""
    instructions = _list_instructions(code)
    deleted_names = {item.argval for item in instructions if item.opname == "DELETE_NAME"}
    return {item.argval for item in instructions if item.opname == "STORE_NAME"} - deleted_names


@functools.lru_cache(4096)
def list_paths(code: CodeType) -> list[tuple[tuple[str, ...], Access]]:
    """Returns each variable that code names, with the attributes that follow it. An unknown part is an empty name.

    `a.b.c = 1` gives ((a, b, c), "assign"), `a.b[0] = 1` gives ((a, b, ""), "modify"), and `a().b` gives two paths.
    `from a import b as c` gives ((c, b), "import").
    """
    instructions, paths = _list_instructions(code), list[tuple[tuple[str, ...], Access]]()
    starts = list(map(_get_start, instructions))
    calls = [index for index, item in enumerate(instructions) if re.fullmatch("CALL(_KW|_FUNCTION_EX)?", item.opname)]
    call_counts = Counter(starts[index] for index in calls)
    discard_starts = {starts[index] for index in calls if instructions[index + 1].opname in ("POP_TOP", "PRINT_EXPR")}
    store_starts = {starts[index] for index, item in enumerate(instructions) if item.opname in _STORE_OPERATIONS}
    path_end = registration_end = 0
    for index, (item, start) in enumerate(zip(instructions, starts, strict=True)):
        if item.argval in _REGISTRATION_NAMES and (end := next((call for call in calls if call > index), 0)):
            registration_end = end if starts[end] <= start else 0  # Otherwise an argument holds that call.
        if index < registration_end and isinstance(item.argval, CodeType):
            paths += [(path, "register") for path, _ in list_paths(item.argval)]
        elif item.opname == "STORE_GLOBAL":
            paths.append(((item.argval,), "assign"))
        elif item.opname == "IMPORT_FROM":
            paths.append(
                ((instructions[index + 1].argval if code.co_name == "<module>" else "", item.argval), "import")
            )
        elif index >= path_end and re.search("LOAD_(GLOBAL|NAME|FAST|DEREF|ATTR|METHOD)", item.opname):
            *others, name = item.argval if type(item.argval) is tuple else [item.argval]
            paths += [((other,), "read") for other in others]
            path = name, *_list_attributes(instructions, index + 1)
            following = instructions[path_end := index + len(path)]
            path = ("", *path) if item.opname in ("LOAD_ATTR", "LOAD_METHOD") else path
            if following.opname == "STORE_ATTR":
                paths.append(((*path, following.argval), "assign"))
            elif start in store_starts or start in discard_starts:
                paths.append(((*path, "") if start in store_starts or call_counts[start] > 1 else path, "modify"))
            else:
                paths.append((path, "register" if index < registration_end else "read"))
    return paths


@functools.lru_cache(4096)
def list_assigned_attributes(code: CodeType) -> list[tuple[str, bool]]:
    """Returns their names, each with whether its owner is an item, as in `a[0].name = 1`."""
    pairs = itertools.pairwise(_list_instructions(code))
    names = [(item.argval, last.opname.startswith("BINARY_")) for last, item in pairs if item.opname == "STORE_ATTR"]
    constants = code.co_consts if "setattr" in code.co_names else ()
    return names + [(item, False) for item in constants if type(item) is str and item.isidentifier()]


@functools.lru_cache(4096)
def has_result(code: CodeType) -> bool:
    """Whether it may return or yield a value other than None."""
    pairs = itertools.pairwise(_list_instructions(code))
    results = (item if item.opname == "RETURN_CONST" else last for last, item in pairs if "RETURN" in item.opname)
    is_generator = bool(code.co_flags & inspect.CO_GENERATOR)
    return is_generator or any("CONST" not in item.opname or item.argval is not None for item in results)


def _is_hash_probe(code: CodeType) -> bool:
    """Whether code only discards results of hash() or compares two of them, which any seed answers alike."""
    instructions, successors = _list_instructions(code), ""
    for index in (
        index for index, item in enumerate(instructions) if (item.opname, item.argval) == ("LOAD_GLOBAL", "hash")
    ):
        pairs = itertools.pairwise(instructions[index:])
        item = next((item for last, item in pairs if last.opname == "CALL"), instructions[-1])
        successors += (
            "hash " if item.argval == "hash" else f"{item.argval if item.opname == 'COMPARE_OP' else item.opname} "
        )
    return bool(re.fullmatch("(POP_TOP |hash [=!]= )+", successors))


def list_parameters(code: CodeType) -> list[str]:
    names, *variadic_names = inspect.getargs(code)
    return [*names, *filter(None, variadic_names)]


def _list_instructions(code: CodeType) -> list[dis.Instruction]:
    return [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]


def _list_attributes(instructions: list[dis.Instruction], index: int) -> Iterator[str]:
    while instructions[index].opname in ("LOAD_ATTR", "LOAD_METHOD"):
        yield instructions[index].argval
        index += 1


def walk_code(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from walk_code(constant)
