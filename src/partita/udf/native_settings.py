"""Finds the settings and attributes in native code that the program may have changed."""

import functools
import gc
import inspect
import operator
import re
import sys
import time
from collections import defaultdict
from collections.abc import Collection, Iterable
from contextlib import suppress
from types import FunctionType, GetSetDescriptorType, MethodDescriptorType, ModuleType
from typing import Any

from partita.model.errors import UsageError
from partita.udf.code_names import list_assigned_attributes, list_paths
from partita.udf.library_variables import list_named_values, list_used_packages
from partita.udf.modules import get_module_kind, is_library_module
from partita.udf.program_changes import ProgramUses, Use
from partita.udf.state_digest import list_all_classes
from partita.udf.variables import LITERAL_TYPES

_SETTER_PATTERN = re.compile(r"_*(set|tzset|(un)?register|enable|disable|use_|configure)")
_SETTER_METHOD_PATTERN = re.compile(r"set(?!default$)", re.IGNORECASE)
_RESOURCE_PATTERN = re.compile(r"thread|cpu|memory|seed|rng|log|verbos|warn", re.IGNORECASE)
"""Each worker has its own value of these settings."""
_PROCESS_MODULES = {
    *("os", "sys", "builtins", "random", "logging", "warnings", "tempfile", "importlib", "signal", "threading"),
    *("subprocess", "multiprocessing", "concurrent", "asyncio", "re", "typing", "pathlib", "shutil", "decimal"),
    *("copy", "copyreg", "pickle", "gc", "atexit", "faulthandler", "resource", "readline", "operator", "ctypes"),
}
_SENT_MODULES = {"csv", "locale", "decimal"}
_IMPLICIT_MODULES = {"time", "codecs"}
"""Their settings also affect datetime and str.encode."""


def check_native_settings(uses: ProgramUses, named_values: Iterable[Any], module_names: Collection[str]) -> None:
    """named_values and module_names are what the function names."""
    getter_names = {value.__name__ for value in named_values if _is_native_function(value)}
    read_ids = {id(use.values[-1]) for use in uses.function_uses if use.access == "read"}
    for use in uses.other_uses:
        if len(use.values) < len(use.path):
            _check_item_assignment(use, module_names)
            continue
        callee = use.values[-1]
        is_setter = _is_native_setter(callee)
        # The program calls it for its side effect, and the function for its result.
        is_accessor = use.access == "modify" and id(callee) in read_ids and _may_be_native_getter(callee)
        # A method whose result is used, such as pyarrow.Table.set_column, returns a changed copy.
        is_copying = use.access == "read" and len(use.values) > 1 and not issubclass(type(use.values[-2]), ModuleType)
        if is_copying or not (is_setter or is_accessor):
            continue
        owners = [item.__name__ for item in use.values if issubclass(type(item), ModuleType)]
        module_name = owners[0] if owners else str(callee.__module__)
        package_name = module_name.partition(".")[0].lstrip("_")
        if package_name in _SENT_MODULES or not (callee.__module__ or issubclass(type(use.values[-2:][0]), ModuleType)):
            continue
        is_process_setting = package_name in _PROCESS_MODULES or _RESOURCE_PATTERN.search(callee.__name__)
        has_getter = "set" in callee.__name__ and callee.__name__.replace("set", "get", 1) in getter_names
        if (
            is_accessor
            or has_getter
            or (not is_process_setting and package_name in _list_reached_packages(module_names))
        ):
            raise UsageError(
                f"{use.code.co_qualname} in {use.code.co_filename} calls {'.'.join(use.path)}, whose setting in native "
                "code workers would lack. Move the call to the top level of a local module that the function uses."
            )


def _check_item_assignment(use: Use, module_names: Collection[str]) -> None:
    """An item of a native container may be a view that no pickle holds, as in spaCy's `vocab[word].is_stop = True`."""
    if use.access != "modify" or use.path[-1]:
        return
    package_name = str(type(use.values[0]).__module__).partition(".")[0]
    names = [name for name, is_of_item in list_assigned_attributes(use.code) if is_of_item]
    if names and is_library_module(package_name) and package_name in list_used_packages(module_names):
        classes = (cls for cls in list_all_classes() if str(cls.__module__).partition(".")[0] == package_name)
        if name := next((name for cls in classes for name in names if _is_native_descriptor(vars(cls).get(name))), ""):
            raise _build_assignment_error(use, f"{'.'.join(use.path[:-1])}[...].{name}")


def check_view_assignments(uses: Iterable[Use], objects: Iterable[object]) -> None:
    """Refuses an assignment to a native attribute of a view: an object that is not in objects, but refers to one."""
    object_ids = {id(item) for item in objects if is_library_module(str(type(item).__module__))}
    for use in uses:
        if use.access == "assign" and len(use.values) == len(use.path) > 1 and _is_native_descriptor(use.values[-1]):
            owner = use.values[-2]
            if id(owner) not in object_ids and not object_ids.isdisjoint(map(id, gc.get_referents(owner))):
                raise _build_assignment_error(use, ".".join(use.path))


def check_setter_methods(uses: ProgramUses, objects: Iterable[object], program_objects: Iterable[object]) -> None:
    """Refuses a native set* method of one of objects, because no comparison shows whether its pickle has the change.

    For program_objects, which no import creates again, a call on any receiver counts, such as a local variable.
    """
    object_ids, classes = set(map(id, objects)), set(map(type, program_objects))
    calls = [
        (use.code, use.path[-1], type(use.values[-2]))
        for use in uses.other_uses
        if use.access == "modify" and len(use.values) == len(use.path) > 1 and id(use.values[-2]) in object_ids
    ]
    for code in uses.other_codes:
        calls += [(code, path[-1], cls) for path, access in list_paths(code) if access == "modify" for cls in classes]
    for code, name, cls in calls:
        is_setter = _SETTER_METHOD_PATTERN.match(name) and get_module_kind(str(cls.__module__)) == "installed"
        if is_setter and _is_native_method(inspect.getattr_static(cls, name, None)):
            raise UsageError(
                f"{code.co_qualname} in {code.co_filename} calls {cls.__name__}.{name}, whose change a pickle "
                "may omit. Create and configure the object at the top level of a local module."
            )


def _is_native_method(value: Any) -> bool:
    """Also holds for a Python method that calls a native function of its own name, as SWIG generates them."""
    if type(value) is FunctionType:
        return any(
            _is_native_function(item) and getattr(item, "__name__", "").endswith(value.__name__)
            for item in list_named_values(value)
        )
    return type(value) is MethodDescriptorType or _is_native_function(getattr(value, "__func__", value))


def _build_assignment_error(use: Use, target: str) -> UsageError:
    return UsageError(
        f"{use.code.co_qualname} in {use.code.co_filename} assigns {target}, which a pickle may omit. "
        "Create and configure the object at the top level of a local module."
    )


def list_native_paths(uses: ProgramUses) -> frozenset[tuple[str, ...]]:
    """Returns the chains of attributes that the program assigns, and the native ones that the function reads."""
    assigned = (path[index:] for path in uses.assigned_paths for index in range(1, len(path)))
    read = (
        use.path[index:]
        for use in uses.function_uses
        for index, value in enumerate(use.values)
        if index and _is_native_descriptor(value)
    )
    return frozenset((*assigned, *read))


def read_native_paths(paths: Collection[tuple[str, ...]], objects: Iterable[object]) -> dict[str, str]:
    """Returns the literal values of the paths that begin at a native attribute of one of objects, by a phrase."""

    @functools.cache
    def list_attribute_names(cls: type) -> list[str]:
        return [".".join(path) for path in paths if _is_native_descriptor(inspect.getattr_static(cls, path[0], None))]

    values = defaultdict[str, set[str]](set)
    for item in objects:
        cls: Any = type(item)
        for name in list_attribute_names(cls):
            with suppress(Exception):  # A getter may raise anything.
                if type(value := operator.attrgetter(name)(item)) in LITERAL_TYPES:
                    values[f"the native attribute {cls.__name__}.{name}"].add(repr(value))
    return {subject: str(sorted(values[subject])) for subject in sorted(values)}


def _is_native_descriptor(value: Any) -> bool:
    """pybind11 wraps its getters in property."""
    if type(value) is property:
        return _is_native_function(getattr(value.fget, "__func__", value.fget))
    return type(value) is GetSetDescriptorType and is_library_module(str(value.__objclass__.__module__))


def _may_be_native_getter(value: Any) -> bool:
    """Whether it is a native function that is not known to require an argument."""
    if value is time.sleep:  # Python 3.11 has no signature for it.
        return False
    try:
        return _is_native_function(value) and bool(inspect.signature(value).bind())
    except (TypeError, ValueError) as error:  # ValueError: it has no signature.
        return isinstance(error, ValueError)


def _is_native_function(value: object) -> bool:
    return type(value).__name__ in ("builtin_function_or_method", "cython_function_or_method", "nb_func")


def _is_native_setter(value: Any) -> bool:
    """Also holds for a package's Python setter that calls a native one."""
    if type(value) is FunctionType:
        is_setter = _SETTER_PATTERN.match(value.__name__) and get_module_kind(str(value.__module__)) == "installed"
        callees = filter(_is_native_function, list_named_values(value)) if is_setter else ()
        return any(_is_native_setter(item) and item.__module__ not in (None, "builtins") for item in callees)
    return _is_native_function(value) and bool(_SETTER_PATTERN.match(value.__name__))


def _list_reached_packages(module_names: Collection[str]) -> set[str]:
    """Adds the standard modules that these modules import, as urllib.request imports socket."""
    names = [name for name in module_names if name.partition(".")[0] != "partita"]
    for name in names:
        for value in list(getattr(sys.modules.get(name), "__dict__", {}).values()):
            if type(value) is ModuleType and value.__name__ not in names:
                names.append(value.__name__)
    standard_names = {name.partition(".")[0].lstrip("_") for name in names} & sys.stdlib_module_names
    return list_used_packages(module_names) | standard_names | _IMPLICIT_MODULES
