"""Converts the expressions of DuckDB's bound plan to Expressions. round_trip.py checks the conversion."""

import json
import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.binder import LOCATION_FIELDS, Binder, remove_fields
from partita.duckdb_adapter.constants import read_constant
from partita.duckdb_adapter.function_properties import INVALID_CAST
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.randomness import format_random_value
from partita.duckdb_adapter.session_settings import check_readable_setting
from partita.duckdb_adapter.types import has_collation, read_type
from partita.duckdb_adapter.utc_offsets import check_time_conversion, count_zoned_types
from partita.ir.expressions import (
    NULL,
    NULL_SAFE_EQUAL,
    AggregateCall,
    Attribute,
    Call,
    ClockValue,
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
    walk_expression,
)
from partita.ir.quoting import format_empty_relation
from partita.ir.types import BLOB, BOOLEAN, DataType, DecimalType, ScalarType, is_nested
from partita.model.errors import UnsupportedQueryError
from partita.model.identifiers import fold_case

Columns = Sequence[Expression | None]
"""What each index of a bound reference means. None is a column that must not be read."""
Define = Callable[[Expression], Attribute]

VARIABLE_PREFIX = "__partita_variable_"
"""With the index of a table query, it forms the text whose cast to BIT stands for the value that this query returns."""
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
_FRAME_BOUND = re.compile("(UNBOUNDED_|EXPR_)?(PRECEDING|CURRENT_ROW|FOLLOWING)(?:_(ROWS|RANGE|GROUPS))?")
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
    cast_results: dict[Expression, Attribute] = field(default_factory=dict)
    """The casts that a CSV reader applies."""
    row_id: Attribute | None = None
    """Identifies the row for which the next expressions are evaluated, so that they may call random functions."""
    variables: dict[int, Attribute] = field(default_factory=dict)
    """The values of the variables that the next expressions read, by the index of their table query."""
    clock_values: Mapping[str, str] = field(default_factory=dict)

    def build_random_value(self, function_name: str, row_id: Attribute) -> Expression:
        relation = format_empty_relation({row_id.sql: row_id.type})
        plan = self.binder.bind_select(f"SELECT {format_random_value(function_name, row_id.sql)} FROM {relation}")
        return self.read_scalar(plan.expressions[0], [row_id])

    def read_scalar(self, node: bound.Expression, columns: Columns) -> Expression:
        self.scalars.append(self._read(node, columns, 0))
        return self.scalars[-1]

    def read_orders(self, nodes: Sequence[bound.Order], columns: Columns, define: Define) -> tuple[SortKey, ...]:
        return tuple(
            SortKey(
                define(self.read_scalar(node.expression, columns)),
                is_descending=node.type == "DESCENDING",
                is_nulls_first=node.null_order == "NULLS FIRST",
            )
            for node in nodes
        )

    def read_aggregate(self, node: bound.AggregateFunction, columns: Columns, define: Define) -> AggregateCall:
        orders, is_distinct = node.order_bys.orders if node.order_bys else [], node.aggregate_type == "DISTINCT"
        name = node.qname.path[-1]
        if name == "count" and not node.children:  # From count(t.*). Its printed form would bind to count_star.
            name = "count_star"
        function = self._read_aggregate_function(name, node, orders, is_distinct, columns, define)
        if is_row_identity(function):
            return replace(function, type=BLOB)
        self.aggregates.append(function)
        return function

    def read_window(self, node: bound.WindowFunction, columns: Columns, define: Define) -> WindowCall:
        name = _WINDOW_FUNCTION_NAMES.get(node.type, node.type.removeprefix("WINDOW_").lower())
        if node.qname and (name == "aggregate" or get_properties(name).window):
            name = node.qname.path[-1]
        function = self._read_aggregate_function(name, node, node.arg_orders, node.distinct, columns, define)
        function = replace(function, suffix=" IGNORE NULLS" if node.ignore_nulls else "")
        orders = self.read_orders(node.orders, columns, define)
        self.windows.append(WindowCall(function, orders, self._read_frame(node, columns)))
        return self.windows[-1]

    def _read_aggregate_function(
        self,
        name: str,
        node: bound.AggregateFunction | bound.WindowFunction,
        order_nodes: Sequence[bound.Order],
        is_distinct: bool,
        columns: Columns,
        define: Define,
    ) -> AggregateCall:
        """Arguments that depend on the row become attributes; the others stay constants, as some functions require."""
        properties = get_properties(name)
        if properties.stability != "deterministic":
            raise refuse_construct(f"The function {name}")
        # The binder applies the collation to the argument of count(DISTINCT), but not to that of other aggregates.
        is_collation_applied = name == "count" and isinstance(node, bound.AggregateFunction)
        if properties.reads_collation or (is_distinct and not is_collation_applied):
            _refuse_collations(name, node.children)
        arguments = [self.read_scalar(child, columns) for child in node.children]
        bind_data = _format_bind_data(node.function_data)
        if name == "bitstring_agg" and len(arguments) == 1:
            raise UnsupportedQueryError(
                "bitstring_agg() without bounds", "it takes them from statistics", "write bitstring_agg(x, min, max)"
            )
        if name in _QUANTILE_FUNCTIONS and len(arguments) == 2 and "DECIMAL" in bind_data:
            # DuckDB reads a DECIMAL quantile exactly, before it adds the cast to DOUBLE.
            arguments[1] = _strip_cast(arguments[1])

        def define_distinct_key(key: Expression) -> Attribute:
            """With DISTINCT, a sort key must be spelled like an argument. Binding adds their conversions again."""
            for part in walk_expression(key):
                for index, argument in enumerate(arguments):
                    if part in (argument, _strip_cast(argument)):
                        arguments[index] = part
                        return define(part)
            return define(key)

        if is_distinct and order_nodes:
            bind_data += ", ".join(str(argument.type) for argument in arguments)
        orders = self.read_orders(order_nodes, columns, define_distinct_key if is_distinct else define)
        return AggregateCall(
            name,
            tuple(define(argument) if find_attributes(argument) else argument for argument in arguments),
            _read_type(node.return_type),
            is_distinct,
            define(self.read_scalar(node.filter, columns)) if node.filter else None,
            orders,
            bind_data=bind_data,
        )

    def _read_frame(self, node: bound.WindowFunction, columns: Columns) -> WindowFrame | None:
        if (node.start, node.end, node.exclude_clause) == ("UNBOUNDED_PRECEDING", "CURRENT_ROW_RANGE", "NO_OTHER"):
            return None
        start, start_unit = self._read_frame_bound(node.start, node.start_expr, columns)
        end, end_unit = self._read_frame_bound(node.end, node.end_expr, columns)
        exclusion: Any = None if node.exclude_clause == "NO_OTHER" else node.exclude_clause.replace("_", " ")
        # Ties are excluded by the ORDER BY values whatever the unit, so ROWS also serves for an unbounded frame.
        return WindowFrame(start_unit or end_unit or "ROWS", start, end, exclusion)

    def _read_frame_bound(self, kind: str, node: bound.Expression | None, columns: Columns) -> tuple[FrameBound, Any]:
        """Returns the bound and its unit, which an unbounded one lacks."""
        match: Any = _FRAME_BOUND.fullmatch(kind)
        if not match or (match[1] == "EXPR_") != (node is not None):
            raise refuse_construct(f"The window frame {kind}")
        offset = self._read(node, columns, 0) if node else None
        if offset and match[3] == "RANGE":
            offset = _get_range_offset(offset)
        return FrameBound(match[2].replace("_", " "), offset), match[3]

    def _read(self, node: bound.Expression, columns: Columns, lambda_depth: int) -> Expression:
        def read_child(child: bound.Expression) -> Expression:
            return self._read(child, columns, lambda_depth)

        match node:
            case bound.Reference():
                return _check_reference(columns, node.index, node)
            case bound.ColumnReference(binding=binding):
                return _check_reference(self.bindings.get(binding.table_index, ()), binding.column_index, node)
            case bound.Constant():
                return read_constant(node.value)
            case bound.Case():
                branches = [(read_child(check.when_expr), read_child(check.then_expr)) for check in node.case_checks]
                return replace(build_case(branches, read_child(node.else_expr)), type=_read_type(node.return_type))
            case bound.Conjunction():
                connective = node.type.removeprefix("CONJUNCTION_")
                terms = [term for child in node.children for term in split_conjuncts(read_child(child), connective)]
                return build_infix(connective, terms)
            case bound.Function() if (query_index := find_variable_index(node)) is not None:
                if query_index not in self.variables:
                    raise refuse_construct("A variable from a table at this point")
                return self.variables[query_index]
            case bound.Function(type="BOUND_FUNCTION"):
                return self._read_function(node, columns, lambda_depth)
            case bound.Function() | bound.Operation():
                return self._read_operation(node, tuple(map(read_child, node.children)))
        raise refuse_construct(f"The expression {node.type}")

    def _read_operation(self, node: bound.Function | bound.Operation, arguments: tuple[Expression, ...]) -> Expression:
        data = node.function_data if isinstance(node, bound.Function) else None
        match kind := node.type:
            case _ if kind in COMPARISON_OPERATORS and not data:
                return build_infix(COMPARISON_OPERATORS[kind], arguments)
            case "OPERATOR_CAST":
                cast, target_type = bound.decode_node(data, bound.CastData), _read_type(node.return_type)
                if cast.is_default_cast:
                    self._check_default_cast(arguments[0].type, target_type)
                keyword = "TRY_CAST" if cast.try_cast else "CAST"
                value = build_cast(arguments[0], target_type, keyword)
                check_time_conversion(value, self.binder)
                return self.cast_results.get(value) or self._mark_invalid_cast(value)
            case "COMPARE_BETWEEN":
                bounds = bound.decode_node(data, bound.BetweenData)
                if bounds.lower_inclusive and bounds.upper_inclusive:
                    if isinstance(value := arguments[0], Attribute):  # A variable. DuckDB binds a column in this way.
                        tests = [build_infix(">=", [value, arguments[1]]), build_infix("<=", [value, arguments[2]])]
                        return build_infix("AND", tests)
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
                return Call("TRY", arguments, _read_type(node.return_type), ("TRY(", ")"))
        raise refuse_construct(f"The expression {kind}")

    def _check_default_cast(self, source_type: DataType, target_type: DataType) -> None:
        """DuckDB casts the values of an IN or ANY subquery as if TimeZone were UTC."""
        if source_type == NULL.type or count_zoned_types(source_type) == count_zoned_types(target_type):
            return
        if self.binder.evaluate_expression("system.main.current_setting('TimeZone') NOT IN ('UTC', 'Etc/UTC')"):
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

    def _read_function(self, node: bound.Function, columns: Columns, lambda_depth: int) -> Expression:
        name, result_type = node.qname.path[-1], _read_type(node.return_type)
        if any(isinstance(child, bound.Lambda) for child in node.children):
            arguments = self._read_lambda_arguments(node, columns, lambda_depth)
            bind_data = ""
        else:
            arguments = [self._read(child, columns, lambda_depth) for child in node.children]
            bind_data = _format_bind_data(node.function_data)
        if node.positional_arguments == 2 and [argument.type for argument in arguments] == [ScalarType.TIMESTAMP_NS]:
            # The binder renames date_part('year', x) to year(x), an overload that SQL cannot call for this type.
            name, arguments = "date_part", [build_string(name), *arguments]
        if name in _ARITHMETIC_OPERATORS | {"||"} and len(arguments) == 2:
            call = build_infix(name, arguments, result_type)
            assert isinstance(call, Call)
        else:
            call = build_named_call(name, arguments, node.named_arguments, result_type)
        call = replace(call, bind_data=bind_data, is_python=fold_case(name) in self.python_function_names)
        if call.is_python:
            return call
        properties = get_properties(call)
        if properties.reads_collation:
            _refuse_collations(name, node.children)
        match properties.stability:
            case "random" if self.row_id and lambda_depth == 0:
                return self.build_random_value(name, self.row_id)
            case "random" | "unrepeatable":
                raise UnsupportedQueryError(
                    f"{name}() at this point",
                    "a task or its retry might compute other values",
                    "use a constant, or derive the value from hash(key, seed)",
                )
            case "clock" | "session":
                return self._evaluate_call(call)
        if name == "age" and len(arguments) == 1:
            raise UnsupportedQueryError("age() with one argument", "it reads the clock", "write age(current_date, x)")
        check_time_conversion(call, self.binder)
        if name == "error":
            return build_cast(replace(call, type=NULL.type), result_type)
        if isinstance(result_type, DecimalType) and name in _ARITHMETIC_OPERATORS:
            if node.function_data:
                bound.decode_node(node.function_data, bound.DecimalArithmeticData)
            # The arguments already carry the binder's casts, so binding them again can widen the result.
            fragments = (f"CAST({call.fragments[0]}", *call.fragments[1:-1], f") AS {result_type})")
            return replace(call, fragments=fragments, bind_data="")
        return call

    def _evaluate_call(self, call: Call) -> Expression:
        if find_attributes(call):
            raise refuse_construct(f"{call.name}() of a column")
        if call.name == "current_setting":
            check_readable_setting(self.binder.evaluate_expression(call.arguments[0].sql))
        text = self.clock_values.get(call.name) or self.binder.evaluate_expression(f"CAST({call.sql} AS VARCHAR)")
        value = NULL if text is None else build_string(text)
        is_clock = get_properties(call).stability == "clock"
        return build_cast(ClockValue(value.sql, value.type) if is_clock else value, call.type)

    def _read_lambda_arguments(self, node: bound.Function, columns: Columns, lambda_depth: int) -> list[Expression]:
        """The body's references are the parameters in reverse, then the captured values that follow the arguments."""
        bound.decode_node(node.function_data, bound.LambdaData)
        argument_count = node.positional_arguments + len(node.named_arguments)
        captures = [self._read(child, columns, lambda_depth) for child in node.children[argument_count:]]

        def read_argument(child: bound.Expression) -> Expression:
            if not isinstance(child, bound.Lambda):
                return self._read(child, columns, lambda_depth)
            names = [f"x{lambda_depth}p{index}" for index in range(child.parameter_count)]
            scope = [*(Literal(name, ScalarType.INTERNAL) for name in reversed(names)), *captures]
            body = self._read(child.lambda_expr, scope, lambda_depth + 1)
            return Call("LAMBDA", (body,), ScalarType.INTERNAL, (f"lambda {', '.join(names)}: ", ""))

        return list(map(read_argument, node.children[:argument_count]))


def refuse_construct(construct: str) -> UnsupportedQueryError:
    return UnsupportedQueryError(construct, "the planner has no partitioned form of it", "rewrite the query without it")


def find_variable_index(node: bound.Function) -> int | None:
    """Returns the index of the table query for whose value node stands."""
    match node.type, node.children:
        case "OPERATOR_CAST", [bound.Function(type="OPERATOR_CAST", children=[bound.Function() as call]) as cast]:
            match cast.return_type.id, call.children:
                case "BIT", [bound.Constant(value=value), _] if str(value.value).startswith(VARIABLE_PREFIX):
                    return int(value.value.removeprefix(VARIABLE_PREFIX))
    return None


def is_row_identity(value: Expression | AggregateCall) -> bool:
    if isinstance(value, AggregateCall):
        return value.name == "first" and is_row_identity(value.arguments[0])
    return isinstance(value, Attribute) and value.name == ROW_IDENTITY_NAME


def _read_type(node: bound.Type) -> DataType:
    data_type = read_type(node)
    if is_nested(data_type) and has_collation(node):
        raise UnsupportedQueryError(
            "A collated string inside a list or struct",
            "an exchange cannot keep its collation",
            'build the list or struct from the string COLLATE "binary"',
        )
    return data_type


def _refuse_collations(name: str, arguments: Sequence[bound.Expression]) -> None:
    if any(map(has_collation, arguments)):
        raise UnsupportedQueryError(
            f"{name}() of a collated string", "an exchange cannot keep its collation", "apply lower() or ORDER BY"
        )


def _check_reference(columns: Columns, index: int, node: bound.Reference | bound.ColumnReference) -> Expression:
    """A type that differs from DuckDB's would mean that the column layout of some operator was misread."""
    value, expected_type = columns[index] if index < len(columns) else None, _read_type(node.return_type)
    if isinstance(value, Literal) and value.type is ScalarType.INTERNAL:
        return replace(value, type=expected_type)
    if value is None or (value.type != expected_type and not is_row_identity(value)):
        raise refuse_construct(f"The reference to {node.alias or 'an internal column'}")
    return value


def _strip_cast(expression: Expression) -> Expression:
    return expression.arguments[0] if isinstance(expression, Call) and expression.name == "CAST" else expression


def _get_range_offset(boundary: Expression) -> Expression:
    """DuckDB binds a RANGE boundary as the ORDER BY value plus or minus the offset."""
    boundary = _strip_cast(boundary)
    if not isinstance(boundary, Call) or boundary.name not in ("+", "-") or len(boundary.arguments) != 2:
        raise refuse_construct("This RANGE frame")
    return boundary.arguments[1]


def _format_bind_data(function_data: Any) -> str:
    return json.dumps(remove_fields(function_data, (*LOCATION_FIELDS, "collation"))) if function_data else ""
