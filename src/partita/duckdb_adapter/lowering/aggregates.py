"""Lowers GROUP BY, DISTINCT and window functions."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

from partita.duckdb_adapter import bound_plan as bound
from partita.duckdb_adapter.bound_expressions import ROW_IDENTITY_NAME, ExpressionReader, is_row_identity
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.lowering.relation import Relation
from partita.duckdb_adapter.order_inheritance import (
    inherit_aggregate_orders,
    inherit_subquery_orders,
    inherit_window_orders,
    order_aggregate_calls,
)
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    NULL,
    TRUE,
    AggregateCall,
    Attribute,
    Call,
    Expression,
    WindowCall,
    append_orders,
    build_call,
    build_case,
    build_cast,
    build_formula,
    build_integer,
    build_string,
    contains_python_call,
    find_attributes,
)
from partita.ir.operators import Aggregate, Constant, Operator, TopK, UnionAll, Unnest, Window, extend_operator
from partita.ir.positions import add_source_order
from partita.ir.table_order import Orders, add_table_order
from partita.ir.types import BIGINT, BOOLEAN, DataType, ListType
from partita.model.errors import PlanningError


def lower_aggregate(node: bound.Aggregate, child: Relation, reader: ExpressionReader, context: PlanContext) -> Relation:
    definitions = Definitions(context)
    keys = [definitions.define(reader.read_scalar(group, child.columns)) for group in node.groups]
    functions = [reader.read_aggregate(item, child.columns, definitions.define) for item in node.expressions]
    results = [context.create_attribute(ROW_IDENTITY_NAME if is_row_identity(f) else f.name, f) for f in functions]
    calls = {result: inherit_subquery_orders(f, child.orders) for result, f in zip(results, functions, strict=True)}
    operator, ties = definitions.extend(child.operator), Orders()
    if any(get_properties(call).is_order_sensitive for call in functions):
        operator, ties = add_table_order(operator, context)
    grouping_sets = node.grouping_sets or [list(range(len(keys)))]
    if len(grouping_sets) > 1 or len(grouping_sets[0]) < len(keys) or node.grouping_functions:
        calls = {result: inherit_aggregate_orders(call, ties) for result, call in calls.items()}
        return _lower_grouping_sets(operator, keys, calls, grouping_sets, node.grouping_functions, context)
    aggregate = Aggregate(operator, tuple(dict.fromkeys(keys)), calls)
    return Relation(order_aggregate_calls(aggregate, ties, context), (*keys, *calls))


def lower_distinct(node: bound.Distinct, child: Relation, reader: ExpressionReader, context: PlanContext) -> Relation:
    definitions = Definitions(context)
    targets = [definitions.define(reader.read_scalar(item, child.columns)) for item in node.distinct_targets]
    keys = tuple(dict.fromkeys(targets))
    orders = reader.read_orders(node.order_by.orders if node.order_by else (), child.columns, definitions.define)
    if set(keys) == set(child.columns):
        return Relation(Aggregate(child.operator, keys, {}), child.columns)
    operator, ties = add_table_order(definitions.extend(child.operator), context)
    return Relation(TopK(operator, keys, append_orders(orders + child.orders, ties), 1), child.columns)


def lower_window(
    node: bound.Window, child: Relation, correlated_column_count: int, reader: ExpressionReader, context: PlanContext
) -> Relation:
    """DuckDB appends correlated_column_count keys to the PARTITION BY of each call."""
    definitions = Definitions(context)
    operator, ties = add_table_order(child.operator, context)
    input_orders = append_orders(child.orders, ties)
    results = []
    groups: dict[frozenset[Attribute], dict[Attribute, WindowCall]] = {}
    for item in node.expressions:
        keys = frozenset(definitions.define(reader.read_scalar(key, child.columns)) for key in item.partitions)
        call = inherit_window_orders(reader.read_window(item, child.columns, definitions.define), input_orders)
        calls = groups.setdefault(keys, {})
        # An alias in QUALIFY repeats the call that it names.
        result = next((result for result, other in calls.items() if other == call), None)
        results.append(result or context.create_attribute(call.function.name, call))
        calls[results[-1]] = call
    operator = definitions.extend(operator)
    # Rows that are partitioned on some keys are also partitioned on every superset of them.
    for keys in sorted(groups, key=lambda keys: len(keys) or float("inf")):
        operator = Window(operator, tuple(sorted(keys, key=lambda key: key.id)), groups[keys])
    is_partitioned = any(len(item.partitions) not in (0, correlated_column_count) for item in node.expressions)
    orders = () if is_partitioned else child.orders
    if any(groups) and [item.alias for item in node.expressions] == ["limit_rownum"]:
        orders = call.orders  # DuckDB replaces a correlated LIMIT and its ORDER BY with this row_number().
    return Relation(operator, (*child.columns, *results), orders)


def _lower_grouping_sets(
    child: Operator,
    keys: Sequence[Attribute],
    calls: Mapping[Attribute, AggregateCall],
    grouping_sets: Sequence[Sequence[int]],
    grouping_functions: Sequence[Sequence[int]],
    context: PlanContext,
) -> Relation:
    """Repeats each row once per grouping set, with NULL for the keys outside the set, and groups by the set too."""
    if any(get_properties(call).is_order_sensitive for call in calls.values()) and not all(grouping_sets):
        child, orders = add_source_order(child, context)  # The union with the empty groups hides it from break_ties.
        calls = {result: inherit_aggregate_orders(call, orders) for result, call in calls.items()}
    set_index = Attribute(context.allocate_id(), "grouping_set", BIGINT, 8, len(grouping_sets))
    operator: Operator = Unnest(
        child, {set_index: build_call("range", [build_integer(len(grouping_sets))], ListType(BIGINT))}
    )

    set_keys: dict[Attribute, Expression] = {
        context.copy_attribute(key): build_case(
            [(_look_up_set_value([index in s for s in grouping_sets], set_index, BOOLEAN), key)],
            build_cast(NULL, key.type),
        )
        for index, key in enumerate(keys)
    }
    operator = extend_operator(operator, set_keys)
    if empty_indexes := [index for index, members in enumerate(grouping_sets) if not members]:
        operator, calls = _add_empty_groups(operator, set_index, tuple(set_keys), calls, empty_indexes, context)
    operator = Aggregate(operator, (set_index, *set_keys), calls)
    definitions = Definitions(context)
    mask_lists = ([_compute_grouping_mask(arguments, s) for s in grouping_sets] for arguments in grouping_functions)
    masks = [definitions.define(_look_up_set_value(values, set_index, BIGINT), "grouping") for values in mask_lists]
    return Relation(definitions.extend(operator), (*set_keys, *calls, *masks))


def _look_up_set_value(values: Sequence[int], set_index: Attribute, value_type: DataType) -> Expression:
    """Returns values[set_index]. Unlike a CASE over the sets, it takes the same time for any number of them."""
    elements = build_cast(build_string(str(list(map(int, values)))), ListType(value_type))
    value = build_formula("{0}[{1} + 1]", [elements, set_index], value_type)
    return Call("TRY", (value,), value_type, ("TRY(", ")"))  # Otherwise the rules would assume that it can fail.


def _compute_grouping_mask(arguments: Sequence[int], grouping_set: Sequence[int]) -> int:
    return int("".join("0" if index in grouping_set else "1" for index in arguments) or "0", 2)


def _add_empty_groups(
    rows: Operator,
    set_index: Attribute,
    keys: tuple[Attribute, ...],
    calls: Mapping[Attribute, AggregateCall],
    empty_indexes: Sequence[int],
    context: PlanContext,
) -> tuple[Operator, Mapping[Attribute, AggregateCall]]:
    """An empty grouping set has a group even without rows, so it gets one row that every aggregate filters out."""
    definitions = Definitions(context)

    def filter_call(call: AggregateCall) -> AggregateCall:
        """DuckDB evaluates the arguments before the filter, so an invalid constant must become a column."""
        arguments = (definitions.define(a) if _is_invalid_constant(a, context) else a for a in call.arguments)
        return replace(call, arguments=tuple(arguments), filter=call.filter or definitions.define(TRUE, "is_row"))

    calls = {result: filter_call(call) for result, call in calls.items()}
    inputs = find_attributes(*(operand for call in calls.values() for operand in call.operands))
    outputs = (set_index, *keys, *sorted(inputs, key=lambda attribute: attribute.id))
    nulls = "".join(f", NULL::{attribute.type}" for attribute in outputs[1:])
    values = ", ".join(f"({index}::BIGINT{nulls})" for index in empty_indexes)
    padding = Constant(tuple(map(context.copy_attribute, outputs)), f"(VALUES {values})", len(empty_indexes))
    return UnionAll((definitions.extend(rows), padding), outputs, (outputs, padding.outputs)), calls


def _is_invalid_constant(expression: Expression, context: PlanContext) -> bool:
    if not isinstance(expression, Call) or contains_python_call(expression):
        return False
    try:
        context.engine.evaluate_expression(f"({expression.sql})::VARCHAR")
    except PlanningError:
        return True
    return False
