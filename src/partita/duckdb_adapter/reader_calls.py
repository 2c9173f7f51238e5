"""Reduces the arguments of a file reader to constants, because tasks know no variables or macros."""

from collections.abc import Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import Binder, find_expressions
from partita.duckdb_adapter.bound_expressions import ExpressionReader
from partita.duckdb_adapter.reader_options import PATH_FUNCTION_NAMES
from partita.duckdb_adapter.types import Json
from partita.ir.quoting import quote_string
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.identifiers import fold_case

_CONSTRUCTORS = frozenset({"list_value", "map", "row", "struct_pack"})
"""An option that calls only these stays as written. It may be a bare word, which a reader takes for a string."""
_VALUE_FUNCTION_NAMES = frozenset(
    {"current_catalog", "current_date", "current_role", "current_schema", "current_time", "current_timestamp"}
    | {"current_user", "localtime", "localtimestamp", "session_user", "user"}
)
"""DuckDB parses these as columns, and calls them without parentheses."""


class ExplicitPaths(tuple[str, ...]):
    """The paths of a reader that no result of glob() has influenced. Any others get the checks of its matches."""


@dataclass(frozen=True)
class ReaderCall:
    function_name: str | None
    """None for FROM 'path'."""
    paths: tuple[str, ...]
    options: tuple[tuple[str, str], ...] = ()
    """Named arguments, with their values as SQL."""
    path_expressions: tuple[Json, ...] = field(default=(), compare=False)
    """The syntax trees from which paths were computed, including the arguments of an enclosing query()."""


def evaluate_reader_call(function: Json, binder: Binder, parameter_names: Collection[str] = ()) -> ReaderCall:
    """function is a syntax tree. parameter_names are those of the enclosing macro, in lower case."""
    name = fold_case(function["function_name"])
    positional, options = [], []
    for argument in function["arguments"]:
        option_name, expression = split_argument(argument)
        if option_name:
            description = f"The option {option_name} of {name}"
            options.append((option_name, _format_option(description, expression, binder, parameter_names)))
        else:
            positional.append(expression)
    if len(positional) != 1:
        raise PlanningError(f"{name} takes one path or list of paths, but got {len(positional)} unnamed arguments")
    _check_parameters(f"The path of {name}", positional[0], parameter_names)
    return ReaderCall(name, _evaluate_paths(name, positional[0], binder), tuple(options), (positional[0],))


def split_argument(argument: Json) -> tuple[str, Json]:
    """Returns the lower-case name of a table function's argument, or "" for a positional one, and its value."""
    name, expression = fold_case(argument["name"]), argument["expression"]
    if not name and expression["type"] == "COMPARE_EQUAL" and expression["left"]["class"] == "COLUMN_REF":
        return fold_case(expression["left"]["column_names"][-1]), expression["right"]
    return name, expression


def quote_identifiers(node: Any, binder: Binder) -> Any:
    """Replaces the identifiers in a table function's argument by strings, as DuckDB does."""
    if isinstance(node, list):
        return [quote_identifiers(item, binder) for item in node]
    if not isinstance(node, dict) or node.get("class") in ("LAMBDA", "SUBQUERY"):
        return node
    if node.get("class") != "COLUMN_REF" or fold_case(node["column_names"][-1]) in _VALUE_FUNCTION_NAMES:
        return {key: quote_identifiers(value, binder) for key, value in node.items()}
    query = binder.parse_query(f"SELECT {quote_string('.'.join(node['column_names']))}")
    return {**query["node"]["select_list"][0], "alias": node["alias"]}


def _check_parameters(description: str, expression: Json, parameter_names: Collection[str]) -> None:
    """Outside its macro, a parameter such as user or current_date would evaluate as the function of that name."""
    columns = find_expressions(expression, "COLUMN_REF")
    if any(fold_case(column["column_names"][0]) in parameter_names for column in columns):
        raise _refuse_argument(f"{description} as a macro parameter")


def _format_option(description: str, expression: Json, binder: Binder, parameter_names: Collection[str]) -> str:
    _check_parameters(description, expression, parameter_names)
    value = expression if expression["class"] == "COLUMN_REF" else quote_identifiers(expression, binder)
    sql = binder.print_expression({**value, "alias": ""})
    if {fold_case(call["function_name"]) for call in find_expressions(expression, "FUNCTION")} <= _CONSTRUCTORS:
        return sql
    with suppress(PlanningError):
        plan = binder.bind_select(f"SELECT {sql}")
        if isinstance(plan.children[0], bound.DummyScan):
            return ExpressionReader(binder).read_scalar(plan.expressions[0], ()).sql
    raise _refuse_argument(f"{description}, {sql},")


def _evaluate_paths(function_name: str, expression: Json, binder: Binder) -> tuple[str, ...]:
    if expression["class"] == "CONSTANT" and expression["literal"]["kind"] == "STRING":
        return (expression["literal"]["text"],)
    sql = binder.print_expression(quote_identifiers(expression, binder))
    try:
        value = binder.evaluate_argument(sql)
    except PlanningError as error:
        raise _refuse_argument(f"The path {sql} of {function_name}") from error
    paths = value if isinstance(value, list) else [value]
    if not (paths or function_name in PATH_FUNCTION_NAMES) or not all(isinstance(path, str) for path in paths):
        raise PlanningError(f"{function_name} needs a path or a non-empty list of paths, but got {sql}")
    return tuple(paths)


def _refuse_argument(construct: str) -> UnsupportedQueryError:
    return UnsupportedQueryError(
        construct, "input files must be known before the query is bound", "use a constant, --var or getvariable()"
    )
