"""Reads the entries of functools.cache wrappers, which each executor computes again."""

import gc
from collections.abc import Iterable, Iterator, Mapping
from pathlib import PurePath
from typing import Any

from partita.udf.classes import CACHE_WRAPPER_TYPE
from partita.udf.state_digest import Description, StateHasher
from partita.udf.variables import LITERAL_TYPES, has_identity

Call = tuple[tuple[Any, ...], dict[str, Any]]
"""Positional and keyword arguments."""


def list_wrappers(descriptions: Iterable[Description]) -> list[Any]:
    return [item for description in descriptions for item in description.objects if type(item) is CACHE_WRAPPER_TYPE]


def map_cached_calls(wrappers: Iterable[Any]) -> dict[str, list[Call]]:
    """Returns the calls whose results are cached, by the wrapper's name, if their arguments are literals or paths."""
    return {_get_name(wrapper): calls for wrapper in wrappers if (calls := list(_list_calls(wrapper)))}


def list_results(wrapper: Any, calls: Mapping[str, list[Call]]) -> list[object]:
    """Computes those that wrapper has not cached."""
    return [wrapper(*arguments, **keywords) for arguments, keywords in calls.get(_get_name(wrapper), ())]


def hash_results(hasher: StateHasher, wrappers: Iterable[Any], calls: Mapping[str, list[Call]]) -> dict[str, str]:
    """Returns digests by the wrapper's name."""
    results = ((_get_name(wrapper), list_results(wrapper, calls)) for wrapper in wrappers)
    return {name: hasher.describe_value(values).digest for name, values in results if values}


def _get_name(wrapper: Any) -> str:
    return f"{wrapper.__module__}.{getattr(wrapper, '__qualname__', '')}"


def has_mutable_entry(wrapper: Any) -> bool:
    """Whether a cached result may be mutable. For a bounded cache, a mutable argument counts too."""
    *links, entries = _list_entry_referents(wrapper)
    values = entries.values() if wrapper.cache_info().maxsize is None else links
    return any(has_identity(value) and not isinstance(value, type) for value in values)


def list_singletons(wrapper: Any) -> list[object]:
    """Returns the cached result of the call without arguments, if there is one and it is mutable."""
    is_cached = wrapper.cache_info().currsize and () in _list_entry_referents(wrapper)[-1]
    return [result] if is_cached and has_identity(result := wrapper()) and not callable(result) else []


def _list_entry_referents(wrapper: Any) -> list[Any]:
    """A bounded cache visits its keys and results first. The dictionary of entries precedes the wrapped function."""
    referents = gc.get_referents(wrapper)
    indexes = [index for index, item in enumerate(referents) if type(item) is dict and item is not vars(wrapper)]
    return referents[: indexes[-1] + 1]


def _list_calls(wrapper: Any) -> Iterator[Call]:
    for key in list(_list_entry_referents(wrapper)[-1]):
        parts = key if type(key) is tuple else (key,)
        # An instance of object separates the positional arguments from pairs of a keyword and its value.
        count = next((index for index, part in enumerate(parts) if type(part) is object), len(parts))
        arguments, pairs = parts[:count], parts[count + 1 :]
        if all(type(part) in LITERAL_TYPES or isinstance(part, PurePath) for part in arguments + pairs):
            yield arguments, dict(zip(pairs[::2], pairs[1::2], strict=True))
