"""Divides a stage's SQL at the operators that hold rows, so that they hold references in place of wide values.

DuckDB's sorts and joins keep a fixed number of rows of any width in memory, and its aggregates spill no values.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import partial

from partita.duckdb_adapter.function_properties import is_merge_sortable, is_volatile
from partita.duckdb_adapter.function_registry import get_properties
from partita.duckdb_adapter.printer import Select, build_select
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    AggregateCall,
    Attribute,
    Expression,
    SortKey,
    WindowCall,
    build_call,
    build_case,
    build_cast,
    build_formula,
    build_null_test,
    build_sort_key,
    build_string,
    contains_python_call,
    find_attributes,
)
from partita.ir.operators import Aggregate, Join, Operator, Project, Scan, TopK, Window, walk_operators
from partita.ir.types import BLOB, UBIGINT, VARCHAR, DataType, ListType, ScalarType, contains_type, get_fixed_width
from partita.ir.widths import estimate_value_width
from partita.model import thresholds
from partita.model.plan import Column, DividedStep, StoredRelation
from partita.physical.opaque_columns import is_value_selection

_TEXT_TYPES = (VARCHAR, BLOB)
_INVERSE_HASH_FACTOR = pow(0xD6E8FEB86659FD93, -1, 1 << 64)
_CONCATENATIONS = ("string_agg", "group_concat", "listagg")
_ARGUMENT_ROLES = {
    **dict.fromkeys(("list", "array_agg", *_CONCATENATIONS), ((0,), ())),
    **dict.fromkeys(("min", "max", "mode", "median", "quantile", "quantile_disc"), ((0,), (0,))),
    **dict.fromkeys(("arg_max_nulls_last", "arg_min_nulls_last"), ((0,), (1,))),
    **dict.fromkeys(("count", "entropy"), ((), (0,))),
}
"""The indexes of the arguments whose values a function returns, and of those that it compares."""


class _Sort(TopK):
    """The ORDER BY of a stage's result."""


def walk_stage(operator: Operator, is_input: Callable[[Operator], bool]) -> Iterator[Operator]:
    """Yields the operators above the stage's inputs, children first."""
    if not is_input(operator):
        for child in operator.children:
            yield from walk_stage(child, is_input)
        yield operator


def is_large_limit(operator: Operator) -> bool:
    """Whether operator is an ordered LIMIT of many rows or bytes, which DuckDB holds in a heap that cannot spill."""
    if not isinstance(operator, TopK) or operator.keys or not operator.orders:
        return False
    row_count = operator.count + operator.offset
    return (
        isinstance(operator, _Sort)
        or row_count > thresholds.MAX_SMALL_LIMIT_ROW_COUNT
        or row_count * sum(attribute.width for attribute in operator.attributes) > thresholds.MAX_SMALL_LIMIT_BYTES
    )


def find_sorted_operands(steps: Iterable[Operator]) -> set[Attribute]:
    """Returns the wide attributes that a narrow query would sort, because one of steps (children first) reads them."""
    carried, operands = set[Attribute](), set[Attribute]()
    for step in steps:
        carried |= find_sorted_attributes(step)
        values = step.definitions.values() if isinstance(step, Project) else step.operands
        operands |= carried & find_attributes(*values)
    return operands


def find_sorted_attributes(operator: Operator) -> set[Attribute]:
    """Returns the wide attributes that operator sorts, and that references can replace."""
    return _find_carried_attributes(operator) if isinstance(operator, Window | TopK) else set()


def plan_divided_steps(
    root: Operator,
    orders: Sequence[SortKey],
    inputs: Mapping[Operator, Select],
    context: PlanContext,
    *,
    ignores_estimates: bool,
) -> tuple[tuple[DividedStep, ...], Select, bool]:
    """Returns the steps in the order of their execution, the Select of root over them, and whether it has orders.

    A step sorts the result only if the executor's merge sort cannot. With ignores_estimates, every value of variable
    width counts as wide.
    """
    selects = dict(inputs)
    steps: list[DividedStep] = []
    is_merge_sorted = all(is_merge_sortable(key.attribute.type) for key in orders)
    sort = root if is_merge_sorted else _Sort(root, (), tuple(orders), 0)
    for operator in walk_stage(sort, inputs.__contains__):
        if carried := _find_carried_attributes(operator, ignores_estimates):
            relation = f"step_{len(steps)}"
            step, selects[operator] = _describe_step(operator, carried, relation, selects, context, ignores_estimates)
            steps.append(step)
    is_sorted = sort is not root and sort in selects
    return tuple(steps), build_select(sort if is_sorted else root, selects.get), is_sorted


class _Rewriter:
    """Rewrites an operator so that it reads references in place of the wide values that it copies or compares."""

    def __init__(
        self, operator: Operator, define_attribute: Callable[[Expression], Attribute], ignores_estimates: bool
    ) -> None:
        """define_attribute returns the column of the operator's input that holds the references to a value."""
        self._original, self._define_attribute = operator, define_attribute
        self._is_wide = partial(_is_wide, operator=operator, ignores_estimates=ignores_estimates)
        self.references: set[Attribute] = set()
        """The inputs and results that hold references, or lists of them."""
        self.ordered_references: set[Attribute] = set()
        self.concatenations: dict[Attribute, AggregateCall] = {}
        """The results for which the new operator only lists the values."""
        self.histograms: dict[Attribute, DataType] = {}
        """The results that map references to counts, each with the type of the list of its keys."""

    def rewrite_operator(self) -> Operator:
        match operator := self._original:
            case Aggregate():
                return self._rewrite_aggregate(operator)
            case Window():
                calls = {
                    result: replace(
                        call,
                        function=self._rewrite_function(result, call.function),
                        orders=self._rewrite_orders(call.orders),
                    )
                    for result, call in operator.calls.items()
                }
                return replace(operator, keys=self._rewrite_keys(operator.keys), calls=calls)
            case TopK():
                orders = self._rewrite_orders(operator.orders)
                return replace(operator, keys=self._rewrite_keys(operator.keys), orders=orders)
        return operator

    def _rewrite_aggregate(self, aggregate: Aggregate) -> Aggregate:
        """A key that another attribute replaces becomes the result of a call."""
        calls = {result: self._rewrite_function(result, call) for result, call in aggregate.calls.items()}
        keys = self._rewrite_keys(aggregate.keys)
        for original, key in zip(aggregate.keys, keys, strict=True):
            if key != original:
                reference = self._define_reference(original, is_ordered=False)
                calls[original] = AggregateCall("first", (reference,), original.type)
                self.references.add(original)
        return replace(aggregate, keys=keys, calls=calls)

    def _define_reference(self, value: Expression, *, is_ordered: bool) -> Attribute:
        self.references.add(attribute := self._define_attribute(value))
        if is_ordered:
            self.ordered_references.add(attribute)
        return attribute

    def _rewrite_keys(self, keys: Sequence[Attribute]) -> tuple[Attribute, ...]:
        return tuple(key.attribute for key in self._rewrite_orders([SortKey(key) for key in keys]))

    def _rewrite_orders(self, orders: Sequence[SortKey]) -> tuple[SortKey, ...]:
        def rewrite_key(key: SortKey) -> SortKey:
            if not self._is_wide(key.attribute) or not is_merge_sortable(key.attribute.type):
                return key
            if get_fixed_width(key.attribute.type):  # Only a wrong estimate makes it wide, and fill subtracts its key.
                return key
            if key.attribute.type in _TEXT_TYPES:
                return replace(key, attribute=self._define_reference(key.attribute, is_ordered=True))
            return SortKey(self._define_reference(build_sort_key([key]), is_ordered=True))

        return tuple(map(rewrite_key, orders))

    def _rewrite_function(self, result: Attribute, function: AggregateCall) -> AggregateCall:
        if isinstance(self._original, Aggregate) and any(function.enclosure):
            return function  # It may export its state, which must hold values.
        if isinstance(self._original, Window) and not (function.is_distinct or any(function.enclosure)):
            match function.name, function.arguments:
                case "approx_count_distinct", [Attribute() as value] if self._is_wide(value):
                    return replace(function, arguments=(self._define_attribute(_build_equal_hash_value(value)),))
                case "histogram", [value] if self._is_wide_text(value):
                    self.references.add(result)
                    self.histograms[result] = ListType(value.type)
                    return replace(function, arguments=(self._define_reference(value, is_ordered=True),))
        arguments, (returned, compared) = list(function.arguments), _get_argument_roles(function)
        if not self._can_return_references(function, returned, compared):
            compared, returned = compared - returned, set()
        compared = {index for index in compared if index in returned or self._is_wide_text(arguments[index])}
        if function.is_distinct and function.orders and 0 not in compared:
            return function  # DuckDB requires its order keys to be among its arguments.
        for index in sorted(returned | compared):
            value = build_cast(arguments[index], function.type) if is_value_selection(function) else arguments[index]
            arguments[index] = self._define_reference(value, is_ordered=index in compared)
        if returned:
            self.references.add(result)
            if function.name in _CONCATENATIONS:
                self.concatenations[result] = function
                function, arguments = replace(function, name="list", type=ListType(VARCHAR)), arguments[:1]
        return replace(function, arguments=tuple(arguments), orders=self._rewrite_orders(function.orders))

    def _can_return_references(self, function: AggregateCall, returned: set[int], compared: set[int]) -> bool:
        values = [function.arguments[index] for index in returned]
        if any(function.enclosure) or not all(map(_is_stored, values)):
            return False
        if not any(self._is_wide(value) for value in values):
            return False
        value_type = function.arguments[0].type
        is_selection = function.type == value_type or _returns_list(function) or is_value_selection(function)
        return is_selection and (value_type in _TEXT_TYPES or 0 not in compared)

    def _is_wide_text(self, value: Expression) -> bool:
        return value.type in _TEXT_TYPES and self._is_wide(value) and _is_stored(value)


def _find_carried_attributes(operator: Operator, ignores_estimates: bool = False) -> set[Attribute]:
    """Returns the wide attributes that operator holds in memory, and that references can replace."""
    holds_rows = (
        isinstance(operator, Window | Join | Aggregate)
        or (isinstance(operator, TopK) and (operator.keys or (operator.orders and ignores_estimates)))
        or is_large_limit(operator)
    )
    inputs = [attribute for child in operator.children for attribute in child.attributes] if holds_rows else []
    wide_attributes = {attribute for attribute in inputs if _is_wide(attribute, operator, ignores_estimates)}
    if isinstance(operator, Join) and any(isinstance(n, Scan) and n.bucket_keys for n in walk_operators(operator)):
        # No index cuts a bucket by size, and the estimate is a mean over all buckets.
        wide_attributes |= {attribute for attribute in inputs if attribute.type in _TEXT_TYPES}
    if not wide_attributes or any(contains_type(a.type, ScalarType.VARIANT) for a in (*inputs, *operator.attributes)):
        return set()
    if not all(relation.attributes for relation in (operator, *operator.children)):
        return set()  # A stored relation needs a column.
    rewriter = _Rewriter(operator, lambda value: Attribute(0, "placeholder", value.type, 0), ignores_estimates)
    return wide_attributes - find_attributes(*rewriter.rewrite_operator().operands)


def _describe_step(
    operator: Operator,
    carried: set[Attribute],
    relation: str,
    inputs: Mapping[Operator, Select],
    context: PlanContext,
    ignores_estimates: bool,
) -> tuple[DividedStep, Select]:
    """Also returns the Select of operator over the step's result."""
    attributes: dict[Expression, Attribute] = {attribute: attribute for attribute in carried}

    def define_attribute(value: Expression) -> Attribute:
        if value not in attributes:
            attributes[value] = context.create_attribute("value", value)
        return attributes[value]

    rewriter = _Rewriter(operator, define_attribute, ignores_estimates)
    rewritten, references = rewriter.rewrite_operator(), rewriter.references | carried
    definitions = {attribute: value for value, attribute in attributes.items() if attribute not in carried}
    children = [Project(child, (*child.attributes, *definitions), definitions) for child in operator.children]
    calls = operator.calls if isinstance(operator, Window | Aggregate) else {}
    # A result may have the id of the input that it selects, whose values another call may still read.
    results = rewritten.calls.keys() if isinstance(rewritten, Window | Aggregate) else ()
    input_references = rewriter.references.difference(results) | carried
    stored = {
        child: StoredRelation(
            f"{relation}_input_{index}",
            build_select(child, inputs.get).format_query([(a, a.sql) for a in child.attributes]),
            _describe_columns({a: a.type for a in child.attributes}, context),
            tuple(a.sql for a in child.attributes if a in input_references),
        )
        for index, child in enumerate(children)
    }
    stored_selects: dict[Operator, Select] = {child: _select_attributes(child, stored[child]) for child in children}
    select = build_select(rewritten.replace_children(children), stored_selects.get)
    if isinstance(operator, _Sort):
        select = replace(select, clauses=select.clauses.removesuffix(" LIMIT 0"))
    functions = {a: call.function if isinstance(call, WindowCall) else call for a, call in calls.items()}
    list_types = dict.fromkeys(rewriter.concatenations, ListType(VARCHAR)) | rewriter.histograms
    list_results = {a for a in references & functions.keys() if a in list_types or _returns_list(functions[a])}
    types = {a: list_types.get(a, a.type) for a in operator.attributes}
    values, final_values = dict(select.values), {}
    for histogram in rewriter.histograms:
        counts = context.create_attribute("counts", build_call("map_values", [histogram], ListType(UBIGINT)))
        values |= {histogram: f"map_keys({values[histogram]})", counts: f"map_values({values[histogram]})"}
        types[counts], final_values[histogram] = counts.type, f"map({histogram.sql}, {counts.sql})"
    result = StoredRelation(
        relation,
        replace(select, values=values).format_query([(a, a.sql) for a in types]),
        _describe_columns(types, context),
        tuple(a.sql for a in operator.attributes if a in references - list_results),
        tuple(a.sql for a in operator.attributes if a in list_results),
    )
    ordered_names = tuple(sorted(a.sql for a in rewriter.ordered_references))
    select = _select_attributes(operator, result)
    final_values |= {
        a: build_call("list_aggregate", [a, build_string("string_agg"), *function.arguments[1:]], VARCHAR).sql
        for a, function in rewriter.concatenations.items()
    }
    select = replace(select, values={**select.values, **final_values}).expose_attributes()
    return DividedStep(tuple(stored.values()), ordered_names, result), select


def _build_equal_hash_value(value: Expression) -> Expression:
    """Returns the UBIGINT that has the hash of value, or NULL for NULL. DuckDB's hash of integers is a bijection."""
    result = build_call("hash", [value], UBIGINT)
    for factor in (_INVERSE_HASH_FACTOR, _INVERSE_HASH_FACTOR, 1):
        template = f"list_transform([{{0}}], lambda bits: xor(bits, bits >> 32)::UHUGEINT * {factor}::UHUGEINT)[1]"
        result = build_formula(f"{template} % {1 << 64}::UHUGEINT", [result], UBIGINT)
    return build_case([(build_null_test(value, is_null=False), result)], build_cast(NULL, UBIGINT))


def _get_argument_roles(function: AggregateCall) -> tuple[set[int], set[int]]:
    """Returns an entry of _ARGUMENT_ROLES, which is empty for a function that inspects its arguments."""
    returned, compared = _ARGUMENT_ROLES.get(function.name, ((), ()))
    if is_value_selection(function):
        returned = (0, 2)  # lag and lead return their default.
    elif get_properties(function).selection is not None:
        returned, compared = (0,), (1,)
    indexes = set(range(len(function.arguments)))
    return indexes & {*returned}, indexes & {*compared, *(returned if function.is_distinct else ())}


def _returns_list(function: AggregateCall) -> bool:
    return function.type == ListType(function.arguments[0].type)


def _is_stored(value: Expression) -> bool:
    """Whether a task may evaluate value for every row, although a call might need it only for some."""
    is_constant = not find_attributes(value) and not is_volatile(value) and not contains_python_call(value)
    return is_constant or isinstance(value, Attribute)


def _is_wide(value: Expression, operator: Operator, ignores_estimates: bool) -> bool:
    """A limit ignores the estimate, which can be far too low for computed values."""
    if ignores_estimates or is_large_limit(operator):
        return not get_fixed_width(value.type)
    return estimate_value_width(value) >= thresholds.WIDE_VALUE_BYTES


def _select_attributes(operator: Operator, relation: StoredRelation) -> Select:
    return Select({attribute: attribute.sql for attribute in operator.attributes}, relation.name)


def _describe_columns(types: Mapping[Attribute, DataType], context: PlanContext) -> tuple[Column, ...]:
    return tuple(Column(attribute.sql, context.engine.format_type(data_type)) for attribute, data_type in types.items())
