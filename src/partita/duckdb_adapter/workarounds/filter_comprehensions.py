"""Makes a list comprehension evaluate its filter before its result, as DuckDB's optimizer does."""

from dataclasses import replace

from partita.duckdb_adapter.function_properties import is_volatile
from partita.ir.context import PlanContext
from partita.ir.expressions import Call, Expression, Literal, build_cast, build_string, walk_expression
from partita.ir.operators import Operator
from partita.ir.sharing import rewrite_calls
from partita.ir.types import BOOLEAN, StructType


def filter_comprehensions(root: Operator, context: PlanContext) -> Operator:
    """The parser emits list_apply(list_filter(list_apply(items, lambda x: {filter: ..., result: ...}), ...), ...).

    DuckDB would not recognize that form after another rule has moved one of its calls to another operator.
    """
    return rewrite_calls(root, _rewrite_comprehension)


def _rewrite_comprehension(call: Call) -> Expression:
    match call:
        case Call("list_apply", (Call("list_filter", (pairs, filter_lambda)) as filter_call, result_lambda)):
            if not (_extracts_field(filter_lambda, "filter") and _extracts_field(result_lambda, "result")):
                return call
        case _:
            return call
    match pairs:
        case Call("list_apply", (items, Call("LAMBDA", (Call("struct_pack", (condition, result)) as pair,)) as header)):
            if pair.type != StructType(("filter", "result"), (condition.type, result.type)):
                return call
        case _:
            return call
    if is_volatile(result) or _reads_index(result, header):
        return call
    predicate = replace(header, arguments=(build_cast(condition, BOOLEAN),))
    filtered = replace(filter_call, arguments=(items, predicate), type=items.type)
    return replace(call, arguments=(filtered, replace(header, arguments=(result,))))


def _extracts_field(function: Expression, field_name: str) -> bool:
    """Whether the lambda returns that field of its only parameter."""
    if not isinstance(function, Call):
        return False
    body = function.arguments[0]
    if field_name == "filter" and isinstance(body, Call) and body.name == "CAST":
        body = body.arguments[0]
    match body:
        case Call("struct_extract", (Literal(parameter_name), field)):
            return list_lambda_parameters(function) == [parameter_name] and field == build_string(field_name)
    return False


def _reads_index(value: Expression, function: Call) -> bool:
    index_names = list_lambda_parameters(function)[1:]
    return any(isinstance(node, Literal) and node.sql in index_names for node in walk_expression(value))


def list_lambda_parameters(function: Call) -> list[str]:
    return function.fragments[0].removeprefix("lambda ").removesuffix(": ").split(", ")
