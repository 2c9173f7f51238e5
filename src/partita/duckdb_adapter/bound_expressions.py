"""Converts the expressions of DuckDB's bound plan to Expressions. round_trip.py checks the conversion."""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.constants import read_constant
from partita.duckdb_adapter.function_properties import INVALID_CAST
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.randomness import format_random_value
from partita.duckdb_adapter.types import Json, has_collation, read_type
from partita.ir.expressions import (
    NULL,
    NULL_SAFE_EQUAL,
    AggregateCall,
    Attribute,
    Call,
    Expression,
    FrameBound,
    Literal,
    SortKey,
    WindowCall,
    WindowFrame,
    build_case,
    build_cast,
    build_coalesce,
    build_infix,
    build_named_call,
    build_not,
    build_null_test,
    build_string,
    find_attributes,
    split_conjuncts,
)
from partita.ir.quoting import format_empty_relation
from partita.ir.types import BLOB, BOOLEAN, DataType, DecimalType, ScalarType, is_nested, walk_type
from partita.model.errors import UnsupportedQueryError

Columns = Sequence[Expression | None]
"""What each index of a bound reference means. None is a column that must not be read."""
Define = Callable[[Expression], Attribute]

ROW_IDENTITY_NAME = "__partita_row_identity"
"""Names the BLOB that replaces the BIGINT with which DuckDB numbers the outer rows of some correlated subqueries."""
COMPARISON_OPERATORS = {
    "COMPARE_EQUAL": "=",
    "COMPARE_NOTEQUAL": "<>",
    "COMPARE_LESSTHAN": "<",
    "COMPARE_LESSTHANOREQUALTO": "<=",
    "COMPARE_GREATERTHAN": ">",
    "COMPARE_GREATERTHANOREQUALTO": ">=",
    "COMPARE_DISTINCT_FROM": "IS DISTINCT FROM",
    "COMPARE_NOT_DISTINCT_FROM": NULL_SAFE_EQUAL,
}
_QUANTILE_FUNCTIONS = frozenset({"quantile", "quantile_cont", "quantile_disc"})
_ARITHMETIC_OPERATORS = frozenset({"+", "-", "*", "/", "//", "%"})
_WINDOW_FUNCTION_NAMES = {"WINDOW_RANK_DENSE": "dense_rank"}


@dataclass
class ExpressionReader:
    binder: Binder
    python_function_names: frozenset[str] = frozenset()
    """In lower case."""
    bindings: dict[int, Columns] = field(default_factory=dict)
    """Columns by table index, for the few references that DuckDB leaves unresolved."""
    scalars: list[Expression] = field(default_factory=list)
    aggregates: list[AggregateCall] = field(default_factory=list)
    windows: list[WindowCall] = field(default_factory=list)
    """These three lists hold everything that was read, for the round-trip check."""
    row_id: Attribute | None = None
    """Identifies the row for which the next expressions are evaluated, so that they may call random functions."""

    def build_random_value(self, function_name: str, row_id: Attribute) -> Expression:
        relation = format_empty_relation({row_id.sql: row_id.type})
        plan = self.binder.bind_query(f"SELECT {format_random_value(function_name, row_id.sql)} FROM {relation}")
        return self.read_scalar(plan["expressions"][0], [row_id])

    def read_scalar(self, node: Json, columns: Columns) -> Expression:
        self.scalars.append(self._read(node, columns, 0))
        return self.scalars[-1]

    def read_orders(self, nodes: Sequence[Json], columns: Columns, define: Define) -> tuple[SortKey, ...]:
        return tuple(
            SortKey(
                define(self.read_scalar(node["expression"], columns)),
                is_descending={"ASCENDING": False, "DESCENDING": True}[node["type"]],
                is_nulls_first={"NULLS LAST": False, "NULLS FIRST": True}[node["null_order"]],
            )
            for node in nodes
        )

    def read_aggregate(self, node: Json, columns: Columns, define: Define) -> AggregateCall:
        if node["state_export"] != "NONE":
            raise refuse_construct("EXPORT_STATE")
        orders = self.read_orders((node["order_bys"] or {}).get("orders", ()), columns, define)
        function = self._read_aggregate_function(_get_function_name(node), node, node["filter"], columns, define)
        if is_row_identity(function):
            return replace(function, type=BLOB)
        self.aggregates.append(replace(function, is_distinct=node["aggregate_type"] == "DISTINCT", orders=orders))
        return self.aggregates[-1]

    def read_window(self, node: Json, columns: Columns, define: Define) -> WindowCall:
        kind = node["type"]
        name = _WINDOW_FUNCTION_NAMES.get(kind, kind.removeprefix("WINDOW_").lower())
        function = replace(
            self._read_aggregate_function(
                _get_function_name(node) if "qname" in node else name, node, node["filters"], columns, define
            ),
            is_distinct=node["distinct"],
            orders=self.read_orders(node["arg_orders"], columns, define),
            suffix=" IGNORE NULLS" if node["ignore_nulls"] else "",
        )
        orders = self.read_orders(node["orders"], columns, define)
        self.windows.append(WindowCall(function, orders, self._read_frame(node, columns)))
        return self.windows[-1]

    def _read_aggregate_function(
        self, name: str, node: Json, filter_node: Json | None, columns: Columns, define: Define
    ) -> AggregateCall:
        """Arguments that depend on the row become attributes; the others stay constants, as some functions require."""
        _check_collations(name, node)
        arguments = [self.read_scalar(child, columns) for child in node["children"]]
        if name == "bitstring_agg" and len(arguments) == 1:
            raise UnsupportedQueryError(
                "bitstring_agg() without bounds", "it takes them from statistics", "write bitstring_agg(x, min, max)"
            )
        if name in _QUANTILE_FUNCTIONS and len(arguments) == 2 and "DECIMAL" in _format_bind_data(node):
            # DuckDB reads a DECIMAL quantile exactly, before it adds the cast to DOUBLE.
            arguments[1] = _strip_cast(arguments[1])
        return AggregateCall(
            name,
            tuple(define(argument) if find_attributes(argument) else argument for argument in arguments),
            _read_type(node),
            filter=define(self.read_scalar(filter_node, columns)) if filter_node else None,
            bind_data=_format_bind_data(node),
        )

    def _read_frame(self, node: Json, columns: Columns) -> WindowFrame | None:
        if (node["start"], node["end"], node["exclude_clause"]) == (
            "UNBOUNDED_PRECEDING",
            "CURRENT_ROW_RANGE",
            "NO_OTHER",
        ):
            return None
        units = {node[side].rpartition("_")[2] for side in ("start", "end")} & {"ROWS", "RANGE", "GROUPS"}
        unit: Any = units.pop() if units else "ROWS"
        # Ties are excluded by the ORDER BY values whatever the unit, so ROWS also serves for an unbounded frame.
        bounds = []
        for side in ("start", "end"):
            kind, _, direction = node[side].removesuffix(f"_{unit}").partition("_")
            offset = self._read(node[f"{side}_expr"], columns, 0) if kind == "EXPR" else None
            offset = _get_range_offset(offset) if offset and unit == "RANGE" else offset
            bounds.append(FrameBound("CURRENT ROW" if kind == "CURRENT" else direction, offset))
        exclusion = None if node["exclude_clause"] == "NO_OTHER" else node["exclude_clause"].replace("_", " ")
        return WindowFrame(unit, bounds[0], bounds[1], exclusion)

    def _read(self, node: Json, columns: Columns, lambda_depth: int) -> Expression:
        def read_child(child: Json) -> Expression:
            return self._read(child, columns, lambda_depth)

        match kind := node["type"]:
            case "BOUND_REF":
                return _check_reference(columns[node["index"]], node)
            case "BOUND_COLUMN_REF" if node["binding"]["table_index"] in self.bindings and node["depth"] == 0:
                binding = node["binding"]
                return _check_reference(self.bindings[binding["table_index"]][binding["column_index"]], node)
            case "VALUE_CONSTANT":
                return read_constant(node["value"])
            case "CASE_EXPR":
                branches = [(read_child(c["when_expr"]), read_child(c["then_expr"])) for c in node["case_checks"]]
                return replace(build_case(branches, read_child(node["else_expr"])), type=_read_type(node))
            case "BOUND_FUNCTION":
                return self._read_function(node, columns, lambda_depth)
        arguments = tuple(map(read_child, node.get("children", ())))
        match kind:
            case _ if kind in COMPARISON_OPERATORS:
                return build_infix(COMPARISON_OPERATORS[kind], arguments)
            case "CONJUNCTION_AND" | "CONJUNCTION_OR":
                connective = kind.removeprefix("CONJUNCTION_")
                return build_infix(
                    connective, [term for item in arguments for term in split_conjuncts(item, connective)]
                )
            case "OPERATOR_CAST":
                if node["function_data"]["is_default_cast"]:
                    self._check_default_cast(arguments[0].type, _read_type(node))
                keyword = "TRY_CAST" if node["function_data"]["try_cast"] else "CAST"
                return self._mark_invalid_cast(build_cast(arguments[0], _read_type(node), keyword))
            case "COMPARE_BETWEEN" if all(node["function_data"].values()):
                return Call("BETWEEN", arguments, BOOLEAN, ("(", " BETWEEN ", " AND ", ")"))
            case "COMPARE_IN" | "COMPARE_NOT_IN":
                test = Call("IN", arguments, BOOLEAN, ("(", " IN (", *[", "] * (len(arguments) - 2), "))"))
                return test if kind == "COMPARE_IN" else build_not(test)
            case "OPERATOR_NOT":
                return build_not(arguments[0])
            case "OPERATOR_IS_NULL" | "OPERATOR_IS_NOT_NULL":
                return build_null_test(arguments[0], is_null=kind == "OPERATOR_IS_NULL")
            case "OPERATOR_COALESCE":
                return build_coalesce(arguments)
            case "OPERATOR_TRY":
                return Call("TRY", arguments, _read_type(node), ("TRY(", ")"))
        raise refuse_construct(f"The expression {kind}")

    def _check_default_cast(self, source_type: DataType, target_type: DataType) -> None:
        """DuckDB casts the values of an IN or ANY subquery as if TimeZone were UTC."""
        if source_type == NULL.type or _count_zoned_types(source_type) == _count_zoned_types(target_type):
            return
        if self.binder.evaluate_expression("current_setting('TimeZone') NOT IN ('UTC', 'Etc/UTC')"):
            raise UnsupportedQueryError(
                f"This implicit cast from {source_type} to {target_type}",
                "DuckDB would ignore TimeZone in it",
                "cast the column of the subquery explicitly",
            )

    def _mark_invalid_cast(self, cast: Expression) -> Expression:
        match cast:
            case Call(name="CAST", arguments=(Literal() as text,)) if text.sql.startswith("'"):
                if self.binder.evaluate_expression(f"TRY_{cast.sql} IS NULL"):
                    return replace(cast, name=INVALID_CAST)
        return cast

    def _read_function(self, node: Json, columns: Columns, lambda_depth: int) -> Expression:
        name, result_type, children = _get_function_name(node), _read_type(node), node["children"]
        is_python = name.lower() in self.python_function_names
        stability = "deterministic" if is_python else get_properties(name).stability
        if not is_python:
            _check_collations(name, node)
        if stability == "random" and self.row_id and lambda_depth == 0:
            return self.build_random_value(name, self.row_id)
        if stability in ("random", "unrepeatable"):
            raise UnsupportedQueryError(
                f"{name}() at this point",
                "a retried task would compute other values",
                "derive the value from hash(key, seed)",
            )
        if name == "age" and len(children) == 1:
            raise UnsupportedQueryError("age() with one argument", "it reads the clock", "write age(current_date, x)")
        if len(children) > 1 and children[1]["type"] == "LAMBDA":
            return self._read_lambda_call(node, columns, lambda_depth)
        arguments = [self._read(child, columns, lambda_depth) for child in children]
        if name in _ARITHMETIC_OPERATORS | {"||"} and len(arguments) == 2:
            call = build_infix(name, arguments, result_type)
            assert isinstance(call, Call)
        else:
            call = build_named_call(name, arguments, node.get("named_arguments", ()), result_type)
        if name == "error":
            return build_cast(replace(call, type=NULL.type), result_type)
        if stability in ("clock", "session"):
            text = self.binder.evaluate_expression(f"CAST({call.sql} AS VARCHAR)")
            return build_cast(NULL if text is None else build_string(text), result_type)
        if isinstance(result_type, DecimalType) and name in _ARITHMETIC_OPERATORS:
            # The arguments already carry the binder's casts, so binding them again can widen the result.
            return replace(call, fragments=(f"CAST({call.fragments[0]}", *call.fragments[1:-1], f") AS {result_type})"))
        return replace(call, bind_data=_format_bind_data(node), is_python=is_python)

    def _read_lambda_call(self, node: Json, columns: Columns, lambda_depth: int) -> Expression:
        """The body's references are the parameters in reverse, then the captured values that follow the arguments."""
        first, function, *others = node["children"]
        values = [self._read(child, columns, lambda_depth) for child in (first, *others)]
        argument_count = 2 if node["function_data"].get("has_initial") else 1
        names = [f"x{lambda_depth}p{index}" for index in range(function["parameter_count"])]
        scope = [*(Literal(name, ScalarType.INTERNAL) for name in reversed(names)), *values[argument_count:]]
        body = self._read(function["lambda_expr"], scope, lambda_depth + 1)
        call = Call("LAMBDA", (body,), ScalarType.INTERNAL, (f"lambda {', '.join(names)}: ", ""))
        return build_named_call(
            _get_function_name(node), [values[0], call, *values[1:argument_count]], (), _read_type(node)
        )


def refuse_construct(construct: str) -> UnsupportedQueryError:
    return UnsupportedQueryError(construct, "the planner has no partitioned form of it", "rewrite the query without it")


def is_row_identity(value: Expression | AggregateCall) -> bool:
    if isinstance(value, AggregateCall):
        return value.name == "first" and is_row_identity(value.arguments[0])
    return isinstance(value, Attribute) and value.name == ROW_IDENTITY_NAME


def _get_function_name(node: Json) -> str:
    return str(node["qname"]["path"][-1])


def _read_type(node: Json) -> DataType:
    sql_type = read_type(node["return_type"])
    if is_nested(sql_type) and has_collation(node["return_type"]):
        raise UnsupportedQueryError(
            "A collated string inside a list or struct",
            "an exchange cannot keep its collation",
            'build the list or struct from the string COLLATE "binary"',
        )
    return sql_type


def _check_collations(name: str, node: Json) -> None:
    # The binder applies the collation to the argument of count(DISTINCT), but not to that of other aggregates.
    is_distinct = node.get("aggregate_type") == "DISTINCT" and name != "count"
    reads_collation = is_distinct or get_properties(name).reads_collation
    if reads_collation and any(has_collation(_get_type(child)) for child in node["children"]):
        raise UnsupportedQueryError(
            f"{name}() of a collated string", "an exchange cannot keep its collation", "apply lower() or ORDER BY"
        )


def _get_type(node: Json) -> Json:
    serialized_type: Json = node["value"]["type"] if node["type"] == "VALUE_CONSTANT" else node.get("return_type", {})
    return serialized_type


def _check_reference(value: Expression | None, node: Json) -> Expression:
    """A type that differs from DuckDB's would mean that the column layout of some operator was misread."""
    expected_type = _read_type(node)
    if isinstance(value, Literal) and value.type is ScalarType.INTERNAL:
        return replace(value, type=expected_type)
    if value is None or (value.type != expected_type and not is_row_identity(value)):
        raise refuse_construct(f"The reference to {node['alias'] or 'an internal column'}")
    return value


def _count_zoned_types(data_type: DataType) -> int:
    zoned_types = (ScalarType.TIMETZ, ScalarType.TIMESTAMPTZ, ScalarType.TIMESTAMPTZ_NS)
    return sum(part in zoned_types for part in walk_type(data_type))


def _strip_cast(expression: Expression) -> Expression:
    return expression.arguments[0] if isinstance(expression, Call) and expression.name == "CAST" else expression


def _get_range_offset(boundary: Expression) -> Expression:
    """DuckDB binds a RANGE boundary as the ORDER BY value plus or minus the offset."""
    boundary = _strip_cast(boundary)
    if not isinstance(boundary, Call) or boundary.name not in ("+", "-") or len(boundary.arguments) != 2:
        raise refuse_construct("This RANGE frame")
    return boundary.arguments[1]


def _format_bind_data(node: Json) -> str:
    def remove_locations(value: Any) -> Any:
        if isinstance(value, Mapping):
            return {
                k: remove_locations(v) for k, v in value.items() if not k.startswith(("query_location", "collation"))
            }
        return list(map(remove_locations, value)) if isinstance(value, list) else value

    return json.dumps(remove_locations(node["function_data"])) if node.get("function_data") else ""
