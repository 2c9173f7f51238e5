"""Lists the objects that the submitting program names in code that workers do not repeat.

A comparison of values cannot read native state, so it needs to know which objects the program may have changed.
"""

import ast
import functools
import inspect
import sys
import traceback
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from types import CodeType, FunctionType, MethodType, ModuleType
from typing import Any

from partita.udf.classes import CACHE_WRAPPER_TYPE
from partita.udf.code_names import Access, list_assigned_attributes, list_paths, walk_code
from partita.udf.modules import get_module_kind, list_loaded_modules
from partita.udf.state_digest import Description
from partita.udf.variables import VariableKey, assign_object_keys

_Scope = tuple[CodeType, Mapping[str, Any]]


@dataclass(frozen=True)
class Use:
    path: tuple[str, ...]
    """A variable's name, followed by attributes."""
    values: list[Any]
    """Those of the leading parts of path, as far as they are known."""
    access: Access
    code: CodeType

    def list_operations(self, object_ids: Collection[int]) -> set[tuple[int, object]]:
        """Returns each of these objects in path with its attributes, or with the code that passes it on or calls it."""
        items = ((id(value), self.path[index + 1 :]) for index, value in enumerate(self.values))
        return {
            (object_id, names or _get_signature(self.code)) for object_id, names in items if object_id in object_ids
        }


class ProgramUses:
    def __init__(
        self,
        function: object,
        shipped_names: Collection[str],
        variables: Mapping[VariableKey, Any],
        descriptions: Mapping[VariableKey, Description],
    ) -> None:
        """Workers repeat the top level of the modules in shipped_names. descriptions are those of variables."""
        self._variables, self._descriptions, self._object_keys = variables, descriptions, assign_object_keys(variables)
        self._keys_by_name, self._member_keys = (
            defaultdict[str, list[VariableKey]](list),
            defaultdict[str, list[VariableKey]](list),
        )
        for key in variables:
            owner_name, _, name = str(key).rpartition(".")
            self._keys_by_name[name].append(key)
            self._member_keys[owner_name].append(key)
        self.assigned_paths: set[tuple[str, ...]] = set()
        """Including those whose variable is unknown, such as a parameter."""
        self.names: set[str] = set()
        """The global variables and attributes in the program's code."""
        self.other_codes: list[CodeType] = []
        """The code in which other_uses were searched."""
        roots = [*_list_root_scopes(shipped_names)]
        registrations = [use for use in self._list_uses(roots, (), is_complete=False) if use.access == "register"]
        values = function, *(use.values[-1] for use in registrations)
        functions = {item for value in values for item in _unwrap_callable(value)}
        scopes = [(item.__code__, item.__globals__) for item in functions]
        self.function_uses = registrations + self._list_uses(scopes, (), is_complete=False)
        """Those of function, and of the others that the program registers. They have no side effects by contract."""
        signatures = {_get_signature(code) for item in functions for code in walk_code(item.__code__)}
        self.other_uses = [
            use
            for use in self._list_uses(roots, signatures, is_complete=True)
            if use.access == "assign" or functions.isdisjoint(_unwrap_callable(use.values[-1]))
        ]

    def _list_uses(self, roots: Iterable[_Scope], skipped_code: Collection[object], *, is_complete: bool) -> list[Use]:
        """Follows the program's functions that are named. With is_complete, also those that a named value holds."""
        scopes, uses, visited = list(roots), list[Use](), dict[int, object]()
        for root, variables in scopes:
            codes = [code for code in walk_code(root) if _get_signature(code) not in skipped_code]
            self.other_codes += codes if is_complete else []
            for use in (use for code in codes for use in self._resolve_uses(code, variables)):
                uses.append(use)
                value = use.values[-1]
                if len(use.values) == len(use.path) or not issubclass(type(value), ModuleType):
                    scopes += [
                        (item.__code__, item.__globals__)
                        for item in self.list_held_objects(value, visited, has_members=is_complete)
                        if type(item) is FunctionType and _is_program_scope(item.__globals__)
                    ]
        return uses

    def _resolve_uses(self, code: CodeType, variables: Mapping[str, Any]) -> Iterator[Use]:
        """An attribute of an unknown value, such as a parameter, stands for each variable of that name."""
        is_global_scope = variables is getattr(sys.modules.get(str(variables.get("__name__"))), "__dict__", None)
        self.names.update(code.co_names)
        self.assigned_paths.update(("", name) for name, _ in list_assigned_attributes(code))
        for path, access in list_paths(code):
            self.assigned_paths.update([path] if access == "assign" else [])
            is_unknown = access == "import" or (is_global_scope and path[0] in code.co_varnames)
            if values := [] if is_unknown else resolve_path(variables, path):
                yield Use(path, values, access, code)
            for index in range(max(len(values), 1), len(path)):
                for value in map(self._variables.get, self._keys_by_name.get(path[index], ())):
                    # The uses of an imported name are found by its value, unless it is local or has been rebound.
                    if access != "import" or variables.get(path[0]) is not value:
                        values = resolve_path({path[index]: value}, path[index:])
                        yield Use(path[index:], values, "read" if access == "import" else access, code)

    def list_held_objects(
        self, value: object, visited: dict[int, object], has_members: bool = True
    ) -> Iterator[object]:
        """Yields value and what the variables' descriptions show it to hold, apart from the objects in visited."""
        pending: list[Any] = [value]
        for item in (item for item in pending if id(item) not in visited):
            visited[id(item)] = item
            yield item
            if has_members and issubclass(type(item), ModuleType | type):
                name = f"{item.__module__}.{item.__qualname__}" if isinstance(item, type) else item.__name__
                pending += [self._variables[key] for key in self._member_keys.get(name, ())]
            if key := self._object_keys.get(id(item)):
                description = self._descriptions[key]
                pending += [*description.objects, *map(self._variables.get, description.keys)]
            pending += [type(item), *_unwrap_callable(item), *(item if type(item) is tuple else ())]


def _get_signature(code: CodeType) -> object:
    """Equal for a function's code and for the same code in a cell or module that is compiled again."""
    return code.co_qualname, code.co_code, code.co_names


def _unwrap_callable(value: Any) -> list[FunctionType]:
    """Returns the Python functions that a call of value runs first. A batch function comes with its schema."""
    if type(value) is functools.partial:
        return [item for part in (value.func, *value.args) for item in _unwrap_callable(part)]
    if type(value) is tuple and len(value) == 2:
        return _unwrap_callable(value[0])
    value = value.__wrapped__ if type(value) is CACHE_WRAPPER_TYPE else value
    value = value.__func__ if type(value) is MethodType else value
    function = value if type(value) is FunctionType else inspect.getattr_static(type(value), "__call__", None)
    return [function] if type(function) is FunctionType and _is_program_scope(function.__globals__) else []


def resolve_path(variables: Mapping[str, Any], path: Sequence[str]) -> list[Any]:
    """Returns the value of each leading part of path, as far as that runs no code."""
    values = []
    with suppress(KeyError, AttributeError):
        values.append(variables[path[0]])
        for name in path[1:]:
            values.append(inspect.getattr_static(values[-1], name))
    return values


def _list_root_scopes(shipped_names: Collection[str]) -> Iterator[_Scope]:
    main_variables = vars(sys.modules["__main__"])
    cells = [*_compile_cells(main_variables)]
    yield from ((code, main_variables) for code in cells)
    for frame, _ in traceback.walk_stack(None):
        if _is_program_scope(frame.f_globals):
            yield frame.f_code, frame.f_globals | dict(frame.f_locals)
    for name, module in list_loaded_modules("shipped").items():
        if name not in shipped_names:
            with suppress(OSError, SyntaxError, ImportError):  # The file may have changed since its import.
                yield module.__spec__.loader.get_code(name), vars(module)  # type: ignore[union-attr]


def _is_program_scope(variables: Mapping[str, Any]) -> bool:
    return get_module_kind(str(variables.get("__name__"))) != "installed"


def _compile_cells(variables: Mapping[str, Any]) -> Iterator[CodeType]:
    """Yields the cells that IPython has run. A last expression whose result it has displayed becomes an assignment."""
    for index, text in enumerate(variables.get("_ih", ())):
        with suppress(SyntaxError, ValueError, IndexError):
            tree = ast.parse(text)
            if index in variables.get("_oh", ()):
                tree.body[-1] = ast.parse(f"_ = {ast.unparse(tree.body[-1])}").body[0]
            yield compile(tree, "<cell>", "exec", ast.PyCF_ALLOW_TOP_LEVEL_AWAIT, dont_inherit=True)
