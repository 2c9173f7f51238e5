"""Detects in SQL the arguments that DuckDB would change. In Python they look like valid values."""

import json
import re
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from datetime import date, time, timedelta
from typing import Any

import duckdb
from duckdb.sqltypes import BOOLEAN, VARCHAR, DuckDBPyType

from partita.duckdb_adapter.type_members import get_children
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.call_record import NO_POSITION
from partita.model.errors import FunctionError, PlanningError
from partita.model.functions import PythonFunction
from partita.udf.calls import call_state

CHECKED_PREFIX = "__partita_checked_"

_IS_INFINITE = "isinf({0})"
_IS_INFINITE_TEXT = "suffix({0}::VARCHAR, 'infinity')"  # For the types that isinf has no overload for.
_HAS_NANOSECONDS = "nanosecond({0}) % 1000 <> 0"
_VARIANT_CHECK_NAME = "__partita_is_inexact_variant"
_REPORT_NAME = "__partita_report_inexact_argument"
_INEXACT_TEXT = re.compile(r"infinity|year|month|:\d\d\.\d\d\d\d\d\d+[1-9]")
"""Matches the text of each date, time or interval that DuckDB changes. It has no braces, because of str.format."""
_SCALAR_CONDITIONS = {
    **dict.fromkeys(("date", "timestamp", "timestamp with time zone"), _IS_INFINITE),
    **dict.fromkeys(("timestamp_s", "timestamp_ms"), _IS_INFINITE_TEXT),
    **dict.fromkeys(("timestamp_ns", "timestamptz_ns"), f"{_IS_INFINITE_TEXT} OR {_HAS_NANOSECONDS}"),
    "time_ns": _HAS_NANOSECONDS,
    "interval": "year({0}) <> 0 OR month({0}) <> 0",
    "variant": f"CASE WHEN regexp_matches({{0}}::VARCHAR, {quote_string(_INEXACT_TEXT.pattern)}) "
    f"THEN {_VARIANT_CHECK_NAME}({{0}}, {{0}}::JSON) END",
}
"""By type id, the condition under which DuckDB changes the value {0}."""
ARROW_CONDITIONS = {
    "interval": f"abs(hour({{0}})) > {2**63 // (3600 * 10**9)}",
    "time with time zone": "timezone({0}) <> 0",
    "uhugeint": f"{{0}} >= '{2**127}'::UHUGEINT",
}
"""arrow_arguments.py detects an overflow within the last hour of the range."""
_SCALAR_REMEDY = (
    "Python's types have no nanoseconds, infinite dates or months. Cast nanoseconds to TIMESTAMP, declare the "
    "parameter as VARCHAR and cast the argument, or use kind='arrow'."
)
_ARROW_REMEDY = (
    "Arrow cannot hold an INTERVAL whose time part exceeds 292 years, the offset of a TIMETZ, or a UHUGEINT of 2**127 "
    "or more. Cast it to VARCHAR first."
)


def format_checking_macro(function: PythonFunction, name: str, types: Sequence[DuckDBPyType]) -> str | None:
    """Returns None if DuckDB converts all values of types exactly.

    The macro calls CHECKED_PREFIX + name with a further first argument: the text of an inexact value, or NULL.
    """
    return _format_macro(
        function,
        name,
        types,
        lambda text, names: f"{quote_identifier(CHECKED_PREFIX + name)}({text}, {', '.join(names)})",
    )


def list_shadowing_macros(
    connection: duckdb.DuckDBPyConnection, functions: Iterable[PythonFunction], error_function_name: str = "error"
) -> list[str]:
    """Like format_checking_macro, for the planner, where each function is registered under its own name."""
    macros = (
        _format_shadowing_macro(function, list(map(connection.sqltype, function.parameter_types)), error_function_name)
        for function in functions
    )
    return list(filter(None, macros))


def check_bind_time_arguments(
    connection: duckdb.DuckDBPyConnection,
    functions: Iterable[PythonFunction],
    bind_steps: Iterable[Callable[[], object]],
) -> None:
    """DuckDB evaluates the arguments of a table function while it binds. Repeats bind_steps under shadowing macros."""
    if not (macros := list_shadowing_macros(connection, functions, _REPORT_NAME)):
        return
    messages: list[str] = []

    def record_message(message: str) -> bool:
        messages.append(message)
        return True

    # Unlike error(), this function is permitted inside TRY, which cannot suppress its report.
    connection.create_function(_REPORT_NAME, record_message, [VARCHAR], BOOLEAN)
    try:
        for run_step in bind_steps:
            connection.execute("; ".join(["BEGIN", *macros]))
            with suppress(PlanningError):  # The step is judged by its run without the macros.
                run_step()
            connection.execute("ROLLBACK")
    finally:
        connection.remove_function(_REPORT_NAME)
    if messages:
        raise PlanningError(messages[0])


def _format_shadowing_macro(
    function: PythonFunction, types: Sequence[DuckDBPyType], error_function_name: str
) -> str | None:
    def format_call(inexact_text: str, names: Sequence[str]) -> str:
        is_scalar = function.kind == "scalar"
        is_exact = " OR ".join(f"{value} IS NULL" for value in [inexact_text, *(names if is_scalar else ())])
        call = f"system.main.{quote_identifier(function.name)}({', '.join(names)})"
        prefix = quote_string(f"function {function.name} cannot receive the value ")
        suffix = quote_string(f" unchanged: {_SCALAR_REMEDY if is_scalar else _ARROW_REMEDY}")
        report = f"{error_function_name}({prefix} || {inexact_text} || {suffix})"
        return f"CASE WHEN {is_exact} THEN {call} WHEN {report} THEN NULL END"

    return _format_macro(function, function.name, types, format_call)


def register_variant_check(connection: duckdb.DuckDBPyConnection, functions: Iterable[PythonFunction]) -> None:
    """Call it once per connection, before the macros of functions are created."""
    if any("VARIANT" in data_type.upper() for function in functions for data_type in function.parameter_types):
        connection.create_function(
            _VARIANT_CHECK_NAME,
            lambda value, text: _is_inexact_variant(value, json.loads(text)),
            [connection.sqltype("VARIANT"), VARCHAR],
            BOOLEAN,
        )


def call_with_exact_arguments(
    function: PythonFunction, implementation: Callable[..., Any], has_positions: bool, inexact_text: Any, *values: Any
) -> Any:
    """Implements CHECKED_PREFIX + name. on_error does not apply, because a whole column may be inexact."""
    if function.kind == "scalar":
        if inexact_text is None or None in values:
            return implementation(*values)
        position, remedy = values[0] if has_positions else NO_POSITION, _SCALAR_REMEDY
    else:
        if (index := inexact_text.is_valid().index(True).as_py()) < 0:
            return implementation(*values)
        position, remedy = values[0][index].as_py() if has_positions else NO_POSITION, _ARROW_REMEDY
        inexact_text = inexact_text[index]
    details = f"it cannot receive the value {inexact_text} unchanged: {remedy}"
    raise call_state.record_error(FunctionError(function.name, (position, position), details, False), is_fatal=True)


def _format_macro(
    function: PythonFunction, name: str, types: Sequence[DuckDBPyType], format_call: Callable[[str, Sequence[str]], str]
) -> str | None:
    """format_call receives the SQL of the first inexact value's text, and the names of the arguments."""
    conditions = _SCALAR_CONDITIONS if function.kind == "scalar" else ARROW_CONDITIONS
    names = [f"__partita_argument_{index}" for index in range(len(types))]
    if not (inexact_text := format_inexact_text(list(zip(names, types, strict=True)), conditions)):
        return None
    parameters = [f"{item}_expression" for item in names]
    casts = [f"CAST({parameter} AS {data_type})" for parameter, data_type in zip(parameters, types, strict=True)]
    # invoke evaluates each argument once, which may be another Python call.
    body = f"invoke(lambda {', '.join(names)}: {format_call(inexact_text, names)}, {', '.join(casts)})"
    return f"CREATE MACRO {quote_identifier(name)}({', '.join(parameters)}) AS {body}"


def _is_inexact_variant(value: Any, document: Any) -> bool:
    """value is a VARIANT in Python's types. document is its parsed JSON, which has the exact text of each date."""
    if isinstance(value, dict):
        return any(_is_inexact_variant(member, document[name]) for name, member in value.items())
    if isinstance(value, list | tuple):
        return any(map(_is_inexact_variant, value, document.values() if isinstance(document, dict) else document))
    return isinstance(value, date | time | timedelta) and bool(_INEXACT_TEXT.search(document))


def format_inexact_text(values: Sequence[tuple[str, DuckDBPyType]], conditions: dict[str, str]) -> str | None:
    """values are SQL expressions with their types. Returns SQL for the text of the first inexact one, at any depth."""
    texts: list[str | None] = []
    for value, data_type in values:
        if condition := conditions.get(data_type.id):
            texts.append(f"CASE WHEN {condition.format(value)} THEN {value}::VARCHAR END")
        elif data_type.id in ("list", "array", "map"):
            lists = {"child": value, "key": f"map_keys({value})", "value": f"map_values({value})"}
            for role, child in get_children(data_type).items():
                if role in lists and (text := format_inexact_text([("__partita_item", child)], conditions)):
                    texts.append(f"list_aggregate(list_transform({lists[role]}, lambda __partita_item: {text}), 'min')")
        elif data_type.id in ("struct", "tuple", "union"):
            texts.append(format_inexact_text(_list_members(value, data_type), conditions))
    return f"coalesce({', '.join(filter(None, texts))})" if any(texts) else None


def _list_members(value: str, data_type: DuckDBPyType) -> list[tuple[str, Any]]:
    if data_type.id == "union":  # The first child is the tag.
        return [(f"union_extract({value}, {quote_string(name)})", child) for name, child in data_type.children[1:]]
    return [
        (f"struct_extract({value}, {quote_string(name) if name else index})", child)
        for index, (name, child) in enumerate(data_type.children, 1)
    ]
