"""Loads a stored function: imports its modules, checks their variables, and applies the program's changes."""

import abc
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any, Literal

from partita.model.errors import PermanentTaskError
from partita.udf.call_context import enter_call_context
from partita.udf.constants import restore_constant
from partita.udf.loader import load_code
from partita.udf.sources import SourceTree, block_imports, import_sources
from partita.udf.state_digest import Description, StateHasher
from partita.udf.variables import VariableKey, list_variables, replace_content

Update = tuple[Literal["assign", "replace_content", "delete"], Any]

_MAX_RESTORE_ROUND_COUNT = 8

_loaded_variables: dict[VariableKey, Description] = {}
"""Those that an earlier function of this process has checked and updated, with their state before the update."""


@dataclass(frozen=True)
class Bundle:
    """Its pickle loads as the function."""

    tree: SourceTree
    unshipped_names: tuple[str, ...]
    """The program's other local modules."""
    installed_keys: tuple[VariableKey, ...]
    """The variables of installed modules that the function reaches."""
    configured_keys: frozenset[VariableKey]
    """The part of installed_keys that a local module changes at import. They are checked like its own variables."""
    digests: dict[VariableKey, str]
    """Of the variables that an import reproduces."""
    constants: dict[VariableKey, bytes]
    """The pickles of the small ones among them."""
    payload: bytes
    """The pickle of the function, of an Update for each other variable, and of the virtual subclasses to register."""
    has_hash_methods: bool
    """Whether a class in payload defines __hash__."""
    class_holders: frozenset[VariableKey]
    """The updated variables that share a pickled class with the function."""

    def __reduce__(self) -> tuple[Any, ...]:
        return load_bundle, (vars(self),)

    def list_variables(self) -> dict[VariableKey, Any]:
        return list_variables(self.tree.loaded_names, self.installed_keys)


def load_bundle(fields: Mapping[str, Any]) -> object:
    """Stored function code refers to this by name.

    The functions of a job share their modules. An earlier one may have run, so its variables are left as they are,
    unless the import of a further module changes them.
    """
    bundle = Bundle(**fields)
    block_imports(bundle.unshipped_names)
    earlier_digests = _describe_loaded_variables(bundle.tree)
    path_prefix = import_sources(bundle.tree)
    enter_call_context(bundle.tree.working_directory, bundle.tree.arguments)
    kept_keys = {key for key, _ in earlier_digests.items() & _describe_loaded_variables(bundle.tree).items()}
    kept_keys |= _loaded_variables.keys() & bundle.installed_keys
    if conflicts := kept_keys & bundle.class_holders:
        raise PermanentTaskError(
            f"two functions of the job use {min(conflicts)}, which holds a class of the main program. "
            "Move that class into a module."
        )
    _restore_constants(bundle, kept_keys)
    descriptions = _check_variables(bundle, kept_keys, path_prefix)

    def resolve_reference(reference: tuple[str, str, int | None]) -> object:
        key, index = VariableKey(*reference[:2]), reference[2]
        if index is None:
            return key.get_value()
        if key not in descriptions:
            raise _build_difference_error(key)
        return descriptions[key].objects[index]

    function, updates, registrations = load_code(bundle.payload, bundle.has_hash_methods, resolve_reference)
    for base, cls in registrations:
        abc.ABCMeta.register(base, cls)
    for key, update in updates.items():
        if key not in kept_keys:
            _apply_update(key, update)
    _loaded_variables.update(dict.fromkeys(updates, Description()) | descriptions)
    return function


def _describe_loaded_variables(tree: SourceTree) -> dict[VariableKey, str]:
    module_names = {key.module_name for key in _loaded_variables}.intersection(tree.loaded_names)
    hasher = StateHasher(list_variables(module_names))
    return {key: hasher.describe_variable(key).digest for key in hasher.variables}


def _restore_constants(bundle: Bundle, kept_keys: set[VariableKey]) -> None:
    """Repeats, because the holders of a replaced object differ only afterwards."""
    for _ in range(_MAX_RESTORE_ROUND_COUNT):
        hasher, keys = StateHasher(bundle.list_variables()), []
        for key in bundle.constants:
            digest = hasher.describe_variable(key).digest if key in hasher.variables else None
            if key not in kept_keys and digest != bundle.digests[key]:
                keys.append(key)
        for key in keys:
            restore_constant(key, bundle.constants[key], hasher.variables.get(key))
        if not keys:
            return


def _check_variables(bundle: Bundle, kept_keys: set[VariableKey], path_prefix: str) -> dict[VariableKey, Description]:
    """Returns the descriptions that equal the submitter's. Raises if a local module has another value."""
    hasher, descriptions = StateHasher(bundle.list_variables(), path_prefix=path_prefix), {}
    for key, expected in bundle.digests.items():
        description = _loaded_variables.get(key) if key in kept_keys else None
        if (description is None or description.digest != expected) and key in hasher.variables:
            description = hasher.describe_variable(key)
        if description and description.digest == expected:
            descriptions[key] = description
        elif key not in kept_keys and (key not in bundle.installed_keys or key in bundle.configured_keys):
            raise _build_difference_error(key)
    return descriptions


def _build_difference_error(key: VariableKey) -> PermanentTaskError:
    return PermanentTaskError(
        f"importing {key.module_name} on a worker gives another value of {key} than in the program. Give workers the "
        "environment variables and files that the module reads, or create the value in a functools.cache loader."
    )


def _apply_update(key: VariableKey, update: Update) -> None:
    action, value = update
    if action == "assign":
        key.set_value(value)
    elif action == "replace_content":
        replace_content(key.get_value(), value)
    else:
        key.delete_value()
