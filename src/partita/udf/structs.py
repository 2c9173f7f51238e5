"""Stores a msgspec.Struct class, whose metaclass reads the fields only when it creates the class.

Stored function code refers to this module by name.
"""

import types
from collections.abc import Mapping
from typing import Any

import msgspec


def get_struct_definition(cls: Any) -> dict[str, Any]:
    """Unlike msgspec.structs.fields, this does not evaluate the annotations, which may name undefined classes."""
    names, config = cls.__struct_fields__, cls.__struct_config__
    defaults = dict(zip(reversed(names), reversed(cls.__struct_defaults__), strict=False))
    encoded_names = dict(zip(names, cls.__struct_encode_fields__, strict=True))
    fields = {
        name: {"name": encoded_names[name]} | _get_default_argument(defaults.get(name, msgspec.NODEFAULT))
        for name in cls.__annotations__
        if name in names
    }
    options = {name: getattr(config, name) for name in dir(config) if not name.startswith("_")}
    options["tag"] = False if config.tag is None else config.tag
    options["kw_only"] = fields.keys().isdisjoint(cls.__match_args__)
    hooks = {"__post_init__": cls.__post_init__} if hasattr(cls, "__post_init__") else {}
    return {"fields": fields, "options": options, "hooks": hooks}


def create_struct_class(
    definition: Mapping[str, Any],
    metaclass: type,
    name: str,
    bases: tuple[Any, ...],
    attributes: Mapping[str, object],
    *_: object,
) -> type:
    """The other arguments are cloudpickle's. The state of the class then replaces the annotations."""
    fields = {field_name: msgspec.field(**arguments) for field_name, arguments in definition["fields"].items()}
    namespace = {**attributes, **definition["hooks"], **fields, "__annotations__": dict.fromkeys(fields, Any)}
    options = {"metaclass": metaclass, **definition["options"]}
    return types.new_class(name, bases, options, lambda target: target.update(namespace))


def is_default_factory(default: object) -> bool:
    return (type(default).__module__, type(default).__name__) == ("msgspec._core", "Factory")


def _get_default_argument(default: Any) -> dict[str, object]:
    """Returns the argument of msgspec.field for an item of __struct_defaults__."""
    return {"default_factory": default.factory} if is_default_factory(default) else {"default": default}
