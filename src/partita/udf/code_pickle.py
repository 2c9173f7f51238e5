"""Pickles the definitions of __main__ by value, and refers by name to whatever a worker can import."""

import functools
import importlib
import inspect
import io
import operator
import pickle
import types
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from enum import Enum
from typing import Any, NewType, ParamSpec, ParamSpecArgs, ParamSpecKwargs, TypeVarTuple, is_typeddict

import cloudpickle
import msgspec

from partita.udf.classes import (
    CACHE_WRAPPER_TYPE,
    DISPATCHER_CODE,
    create_class_without_hooks,
    create_enum_member,
    create_named_tuple_class,
    get_member_attributes,
    get_member_content,
    register_overloads,
    restore_cache_wrapper,
    set_enum_state,
)
from partita.udf.decorator_objects import reduce_decorator_object
from partita.udf.loader import complete_class, create_class
from partita.udf.modules import get_globals_module, get_importable_name, get_module_kind, list_loaded_modules
from partita.udf.omitted_attributes import find_omitted_attributes, restore_state
from partita.udf.states import StateQueue
from partita.udf.structs import create_struct_class, get_struct_definition

Reference = tuple[str, str, int | None]
"""A VariableKey, and for a part of that variable its index in Description.objects."""


def pickle_value(
    value: object, references: Mapping[int, Reference], copied_ids: Collection[int]
) -> tuple[bytes, bool, set[Reference]]:
    """Returns the first two arguments of load_code, and the references that were used.

    references replace objects, by id. The functions in copied_ids are pickled by value even if they are importable.
    """
    with _register_modules([module for name, module in list_loaded_modules("pickled").items() if name != "__main__"]):
        pickler = _CodePickler(file := io.BytesIO(), references, copied_ids)
        pickler.dump(value)
    return file.getvalue(), pickler.has_hash_methods, pickler.used_references


@dataclass(frozen=True)
class _DeferredCall:
    """Unpickles as the result of function(*arguments), with state as further attributes."""

    function: Callable[..., Any]
    arguments: tuple[object, ...]
    state: Mapping[str, object] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return self.function, self.arguments, self.state


class _CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: io.BytesIO, references: Mapping[int, Reference], copied_ids: Collection[int]) -> None:
        super().__init__(file)
        self._references, self._copied_ids = references, copied_ids
        self.used_references: set[Reference] = set()
        self.has_hash_methods = False
        self._modules: dict[int, _DeferredCall] = {}
        """The module that holds the copy of each dictionary of global variables, by the dictionary's id."""
        self._state_queue: Any = _DeferredCall(StateQueue, ())

    def persistent_id(self, item: object) -> Reference | None:
        if reference := self._references.get(id(item)):
            self.used_references.add(reference)
        return reference

    def reducer_override(self, item: Any) -> Any:
        if isinstance(item, types.CodeType):  # cloudpickle replaces the file name, which tracebacks need.
            constructor, arguments = self.dispatch_table[types.CodeType](item)
            return constructor, tuple(item.co_filename if part == "<dynamic-code>" else part for part in arguments)
        is_copied = id(item) in self._copied_ids
        if isinstance(item, CACHE_WRAPPER_TYPE) and (is_copied or not get_importable_name(item)):
            # cloudpickle stores a functools.cache wrapper by name. Each executor gets an empty cache instead.
            added_names = vars(item).keys() - vars(functools.cache(item.__wrapped__)).keys()
            state = {name: getattr(item, name) for name in sorted(added_names)}
            return functools.partial(restore_cache_wrapper, **item.cache_parameters()), (item.__wrapped__,), state
        if type(item) is types.ModuleType and get_module_kind(item.__name__) == "pickled":
            return self._reduce_module(item)
        is_function = isinstance(item, types.FunctionType)
        reduction = self._dynamic_function_reduce(item) if is_function and is_copied else super().reducer_override(item)
        if reduction is NotImplemented:
            return self._reduce_instance(item)
        if is_function and item.__code__ is DISPATCHER_CODE:
            overloads = dict(vars(item)["registry"])
            return functools.singledispatch, (overloads[object],), (overloads,), None, None, register_overloads
        if is_function:
            return self._share_globals(item, *reduction)
        return self._reduce_class(item, *reduction) if len(reduction) > 2 else reduction

    def _reduce_instance(self, item: Any) -> Any:
        if _is_named_wrapper(item):
            return object.__new__, (type(item),), item.__getstate__()
        reduction = reduce_decorator_object(item) or _reduce_standard_object(item)
        if reduction is not NotImplemented:
            return reduction
        if (omitted := find_omitted_attributes(item)).handles:
            raise pickle.PicklingError(f"each copy of {type(item).__qualname__} has other integer attributes")
        if omitted.values:
            constructor, arguments, state, items, pairs, set_state = (*item.__reduce_ex__(self.proto), *[None] * 4)[:6]
            return constructor, arguments, (set_state, state, omitted.values), items, pairs, restore_state
        owner = next((base for base in type(item).__mro__ if "__setstate__" in vars(base)), None)
        if (
            owner is None
            or not self._is_stored_class(owner)
            or isinstance(reduction := item.__reduce_ex__(self.proto), str)
        ):
            return NotImplemented
        padded: list[Any] = [*reduction, *[None] * (6 - len(reduction))]
        return *padded[:5], padded[5] or functools.partial(StateQueue.set_state, self._state_queue)

    def _reduce_class(self, cls: type, constructor: Any, arguments: Any, state: Any, *rest: Any) -> tuple[Any, ...]:
        """Without cloudpickle's tracking id, loading creates a class instead of overwriting one that is in use."""
        *definition, _tracking_id, extra = arguments
        attributes, hashed_state = state  # Sorted by name.
        attributes = _get_redeclared_attributes(cls) | attributes
        attributes = {name: attributes[name] for name in vars(cls) if name in attributes} | attributes
        if issubclass(cls, Enum):
            # cloudpickle takes aliases, and a Flag's zero and composite members, for attributes.
            bases, class_name, qualified_name, _, module_name = definition
            definition = [bases, class_name, qualified_name, _build_enum_namespace(cls), module_name]
            attributes = {name: value for name, value in attributes.items() if name not in cls.__members__}
            hashed_state = {name: get_member_attributes(member) for name, member in cls.__members__.items()}
            rest = *rest[:-1], functools.partial(set_enum_state, rest[-1])
        if issubclass(cls, tuple) and attributes.keys() >= {"_fields", "__new__", "__getnewargs__"}:
            constructor, definition = create_named_tuple_class, [constructor, *definition]
        if is_typeddict(cls):  # Its metaclass adds dict, and rejects it as a base.
            definition[2] = tuple(base for base in definition[2] if base is not dict)
        if isinstance(cls, msgspec.StructMeta):
            with suppress(Exception):  # msgspec would evaluate them in the worker's module. They may raise anything.
                attributes["__annotations__"] = inspect.get_annotations(cls, eval_str=True)
            hashed_state = get_struct_definition(cls)
            constructor, definition = create_struct_class, [hashed_state, *definition]
        if hooks := [(owner, name) for owner, name in _list_hooks(cls) if self._is_program_class(owner)]:
            constructor, definition = create_class_without_hooks, [hooks, constructor, *definition]
        inherits_hash = isinstance(cls.__hash__, types.FunctionType) and cls.__hash__ is not Enum.__hash__
        has_own_hash = inherits_hash or attributes.get("__hash__") is not None
        self.has_hash_methods |= has_own_hash
        rest = *rest[:-1], functools.partial(complete_class, rest[-1])
        rest = *rest[:-1], functools.partial(StateQueue.complete_class, self._state_queue, rest[-1])
        constructor, definition = StateQueue.create_class, [self._state_queue, constructor, *definition]
        return create_class, (has_own_hash, constructor, *definition, None, extra), (attributes, hashed_state), *rest

    def _is_stored_class(self, cls: type) -> bool:
        reduction = super().reducer_override(cls)
        return reduction is not NotImplemented and len(reduction) > 2

    def _is_program_class(self, cls: type) -> bool:
        return self._is_stored_class(cls) or get_module_kind(cls.__module__) == "shipped"

    def _reduce_module(self, module: types.ModuleType) -> tuple[Any, ...]:
        """The attributes are the state and not an argument, so that modules may import each other."""
        omitted_names = ("__builtins__", "__spec__", "__loader__")
        attributes = {name: value for name, value in vars(module).items() if name not in omitted_names}
        arguments = (self._get_module_copy(vars(module), {}),), 0
        return operator.getitem, arguments, attributes

    def _share_globals(
        self, function: types.FunctionType, constructor: Any, arguments: Any, state: Any, *rest: Any
    ) -> Any:
        """cloudpickle would give the functions of a module another dictionary than the module has."""
        code, initial_globals, *other_arguments = arguments
        if module_name := get_globals_module(function):
            module = _DeferredCall(importlib.import_module, (module_name,))
            state = state[0], state[1] | {"__globals__": {}}
        else:
            module = self._get_module_copy(function.__globals__, initial_globals)
        return constructor, (code, _DeferredCall(vars, (module,)), *other_arguments), state, *rest

    def _get_module_copy(self, variables: Mapping[str, Any], initial_globals: Mapping[str, Any]) -> _DeferredCall:
        empty_module = _DeferredCall(types.ModuleType, (variables.get("__name__", ""),), initial_globals)
        return self._modules.setdefault(id(variables), empty_module)


def _reduce_standard_object(item: Any) -> Any:
    """For the objects of libraries that pickle would change or reject."""
    if type(item) is functools.cached_property:
        return functools.cached_property, (item.func,), {"attrname": item.attrname}
    if type(item) is NewType and get_module_kind(item.__module__) == "pickled":
        return NewType, (vars(item)["__name__"], object), vars(item)
    if type(item) in (ParamSpec, TypeVarTuple) and get_module_kind(item.__module__) == "pickled":
        return type(item), (item.__name__,)
    if type(item) in (ParamSpecArgs, ParamSpecKwargs):
        return type(item), (item.__origin__,)
    if type(item) is msgspec.Meta:
        return functools.partial(msgspec.Meta, **dict(item.__rich_repr__())), ()
    return NotImplemented


def _is_named_wrapper(item: Any) -> bool:
    """Whether item is a decorator's object that pickle would look up in a module that workers do not import."""
    if not callable(item) or isinstance(item, type | types.FunctionType | types.MethodType | CACHE_WRAPPER_TYPE):
        return False
    attributes = vars(item) if type(item).__dictoffset__ else {}
    if "__wrapped__" not in attributes or get_module_kind(attributes.get("__module__", "builtins")) != "pickled":
        return False
    return isinstance(item.__reduce_ex__(pickle.DEFAULT_PROTOCOL), str)


def _get_redeclared_attributes(cls: type) -> dict[str, object]:
    """cloudpickle omits an attribute that is identical to a base's. Metaclasses maintain the reserved data."""
    return {
        name: value
        for name, value in vars(cls).items()
        if any(name in vars(base) and vars(base)[name] is value for base in cls.__bases__)
        if name not in ("__dict__", "__weakref__")  # Since Python 3.15, all classes share these descriptors.
        if not name[0] == name[-1] == "_" or (name.startswith("__") and _is_method(value))
    }


def _is_method(value: object) -> bool:
    """None disables a method, as in `__hash__ = None`."""
    return value is None or callable(value) or hasattr(type(value), "__get__")


def _build_enum_namespace(cls: type[Enum]) -> dict[str, object]:
    """A __new__ method may have given a member of a str or int enumeration another content than its value."""
    members = {name: (member.value, get_member_content(member)) for name, member in cls.__members__.items()}
    if all(content in ((), (value,)) for value, content in members.values()):
        return {name: value for name, (value, _) in members.items()}
    return {"__new__": create_enum_member, **members}


def _list_hooks(cls: type) -> list[tuple[type, str]]:
    """Returns the methods that the creation of cls calls, each as its class and name."""
    hooks = [(base, "__init_subclass__") for base in cls.__mro__[1:]]
    hooks += [(base, name) for base in inspect.getmro(type(cls)) for name in ("__prepare__", "__new__", "__init__")]
    return [(owner, name) for owner, name in hooks if name in vars(owner)]


@contextmanager
def _register_modules(modules: list[types.ModuleType]) -> Iterator[None]:
    registered_names = cloudpickle.list_registry_pickle_by_value()
    modules = [module for module in modules if module.__name__ not in registered_names]
    for module in modules:
        cloudpickle.register_pickle_by_value(module)
    try:
        yield
    finally:
        for module in modules:
            cloudpickle.unregister_pickle_by_value(module)
