"""Exposes settings that native code keeps as variables, so that they are compared and sent like a package's own."""

import copyreg
import csv
import decimal
import functools
import importlib
import locale
import sys
import threading
import warnings
from collections.abc import Callable
from types import FunctionType
from typing import Any

from partita.model.recursion_limit import get_program_recursion_limit
from partita.udf.modules import get_module_kind

_DECIMAL_FIELDS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")
_LOGURU_LEVEL_NAMES = ("TRACE", "DEBUG", "INFO", "SUCCESS", "WARNING", "ERROR", "CRITICAL")


class Setting:
    """Has the interface of a ContextVar."""

    def __init__(self, get_value: Callable[[], Any], set_value: Callable[[Any], object]) -> None:
        self.get, self.set = get_value, set_value


_import_numpy = functools.partial(importlib.import_module, "numpy")
_set_locale = functools.partial(locale.setlocale, locale.LC_ALL)


def _get_dialects() -> dict[str, dict[str, Any]]:
    dialects = {name: csv.get_dialect(name) for name in csv.list_dialects()}
    return {name: {key: getattr(item, key) for key in dir(item) if key[0] != "_"} for name, item in dialects.items()}


def _set_dialects(dialects: dict[str, dict[str, Any]]) -> None:
    for name, options in dialects.items():
        csv.register_dialect(name, **options)


def _get_stack_size() -> int:
    size_bytes = threading.stack_size()  # This call also restores the default.
    threading.stack_size(size_bytes)
    return size_bytes


class _CategoryReference(type):
    """Matches a warning category by its name, so that workers need not import its package."""

    def __subclasscheck__(cls, category: type) -> bool:
        return cls.__name__ in map(_format_category, category.__mro__)


def _format_category(category: Any) -> str:
    is_reference = type(category) is _CategoryReference
    return str(category.__name__) if is_reference else f"{category.__module__}.{category.__qualname__}"


def _get_warning_filters() -> list[tuple[Any, ...]]:
    """Omits the last filters if they raise nothing and concern only some messages, as those that imports add do."""
    filters: list[tuple[Any, ...]]
    filters = [(action, text, _format_category(category), *rest) for action, text, category, *rest in warnings.filters]
    error_count = max((index + 1 for index, item in enumerate(filters) if item[0] == "error"), default=0)
    general = [item for item in filters[error_count:] if item[1] is item[3] is None and item[2].startswith("builtins.")]
    return filters[:error_count] + general


def _set_warning_filters(filters: list[tuple[Any, ...]]) -> None:
    others = [item for item in warnings.filters if item[0] != "error" and (item[1] or item[3])]
    warnings.resetwarnings()
    sent = [(action, text, _CategoryReference(name, (Warning,), {}), *rest) for action, text, name, *rest in filters]
    warnings.filters[:] = sent + others  # type: ignore[index]


def _get_default_context() -> dict[str, Any]:
    context: Any = decimal.DefaultContext
    traps = {signal: bool(is_trapped) for signal, is_trapped in context.traps.items()}
    return {name: getattr(context, name) for name in _DECIMAL_FIELDS} | {"traps": traps}


def _set_default_context(fields: dict[str, Any]) -> None:
    for name, value in fields.items():
        setattr(decimal.DefaultContext, name, value)


def _get_reducers() -> dict[type, Any]:
    """Omits those of installed modules, which register them at import."""
    items = copyreg.dispatch_table.items()
    return {cls: item for cls, item in items if _is_program_function(item)}


def _is_program_function(value: object) -> bool:
    return type(value) is FunctionType and get_module_kind(str(value.__globals__.get("__name__"))) != "installed"


def _get_loguru_levels() -> dict[str, int]:
    """Returns the severities of the added levels. Unlike its sinks, they decide whether logger.log raises."""
    levels = sys.modules["loguru"].logger._core.levels if "loguru" in sys.modules else {}
    return {name: levels[name].no for name in sorted(levels) if name not in _LOGURU_LEVEL_NAMES}


def _set_loguru_levels(severities: dict[str, int]) -> None:
    for name in severities.keys() - _get_loguru_levels():
        importlib.import_module("loguru").logger.level(name, no=severities[name])


PICKLE_REDUCERS = Setting(_get_reducers, copyreg.dispatch_table.update)
CSV_DIALECTS = Setting(_get_dialects, _set_dialects)
LOCALE = Setting(_set_locale, _set_locale)
INTEGER_DIGIT_LIMIT = Setting(sys.get_int_max_str_digits, sys.set_int_max_str_digits)
RECURSION_LIMIT = Setting(get_program_recursion_limit, sys.setrecursionlimit)
WARNING_FILTERS = Setting(_get_warning_filters, _set_warning_filters)
DEFAULT_DECIMAL_CONTEXT = Setting(_get_default_context, _set_default_context)
CSV_FIELD_LIMIT = Setting(csv.field_size_limit, csv.field_size_limit)
THREAD_STACK_SIZE = Setting(_get_stack_size, threading.stack_size)
NUMPY_ERROR_MODES = Setting(lambda: _import_numpy().geterr(), lambda modes: _import_numpy().seterr(**modes))
LOGURU_LEVELS = Setting(_get_loguru_levels, _set_loguru_levels)

PACKAGES = {
    **dict.fromkeys(("LOCALE", "INTEGER_DIGIT_LIMIT", "RECURSION_LIMIT", "WARNING_FILTERS", "DEFAULT_DECIMAL_CONTEXT")),
    **dict.fromkeys(("CSV_DIALECTS", "CSV_FIELD_LIMIT", "THREAD_STACK_SIZE", "PICKLE_REDUCERS")),
    "NUMPY_ERROR_MODES": "numpy",
    "LOGURU_LEVELS": "loguru",
}
"""By variable name, the package that a function must use to depend on it. None for the standard library."""
