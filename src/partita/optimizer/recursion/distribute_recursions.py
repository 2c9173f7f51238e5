"""Rewrites a recursion over large inputs as an Iteration, whose only state is an exchange that grows.

| Form | The exchange holds | The CTE's rows are |
|---|---|---|
| UNION ALL | The rows of each iteration | All of them |
| UNION | Those that no earlier iteration had | All of them |
| USING KEY, UNION ALL | The rows of each iteration, with a version that grows for each key | Their aggregates by key |
| USING KEY, UNION | The new values of each key that has changed, with such a version | The latest of each key |
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from partita.duckdb_adapter.function_registry import get_properties
from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL_SAFE_EQUAL,
    AggregateCall,
    Attribute,
    Expression,
    SortKey,
    build_call,
    build_coalesce,
    build_infix,
    build_integer,
    build_null_test,
    build_string,
    substitute_attributes,
)
from partita.ir.recursion import Iteration, RecursiveCte, RecursiveScan
from partita.ir.sharing import isolate_shared_subplans, list_open_recursion_ids, replace_in_plan, walk_plan
from partita.ir.stack import call_with_free_stack
from partita.ir.statements import label_operators
from partita.ir.types import INTEGER, ListType
from partita.model.errors import UnsupportedQueryError
from partita.optimizer.estimates import bound_row_count, estimate_row_count, is_provably_small
from partita.optimizer.logical.remove_empty_inputs import is_empty, remove_empty_inputs
from partita.optimizer.pruning import prune_plan
from partita.optimizer.recursion.deduplicate_iterations import deduplicate_iterations

_MERGEABLE_NAMES = ("last", "min", "max", "sum", "bool_and", "bool_or", "bit_and", "bit_or", "bit_xor")
"""Applying one of these to its earlier result and its result over the new rows gives its result over all rows."""
_Rows = tuple[op.Operator, tuple[Attribute, ...]]


def distribute_recursions(root: op.Operator, context: PlanContext) -> op.Operator:
    """Leaves a recursion whose inputs are all small to localize_recursions.

    A fallback plan does so only if no iteration has several rows, because stages would then save no memory.
    """

    def rewrite_operator(operator: op.Operator) -> op.Operator:
        if not isinstance(operator, RecursiveCte):
            return operator
        operator = deduplicate_iterations(operator)
        with isolate_shared_subplans(context):
            pruned = prune_plan(op.Output(operator, operator.outputs, ()), context).children[0]
            may_stay = not context.bounds_state or all(_has_single_row(rows, context) for rows in operator.branches)
            if may_stay and _has_small_inputs(pruned, context):
                return operator
        scans = (node for node in walk_plan(operator, context) if isinstance(node, op.Scan))
        row_count = max(estimate_row_count(node, context) for node in (operator.branches[0], *scans))
        rewritten: op.Operator = label_operators(_Rewriter(operator, row_count, context).rewrite(), operator.label)
        return rewritten

    return op.transform_bottom_up(root, rewrite_operator)


def _has_single_row(operator: op.Operator, context: PlanContext) -> bool:
    """Whether operator returns at most one row, if the previous iteration has."""
    if not list_open_recursion_ids(operator, context):
        return bound_row_count(operator, context) <= 1
    match operator:
        case RecursiveScan():
            return not operator.is_cumulative
        case op.Filter() | op.Project() | op.Aggregate() | op.Join(kind="inner" | "left" | "semi" | "anti" | "mark"):
            return all(call_with_free_stack(_has_single_row, child, context) for child in operator.children)
    return False


def _has_small_inputs(root: op.Operator, context: PlanContext) -> bool:
    results: dict[op.Operator, bool] = {}

    def is_small(operator: op.Operator) -> bool:
        if operator not in results:
            inputs = [context.shared[operator.shared_id]] if isinstance(operator, op.SharedScan) else operator.children
            # A step may return few rows, and still need all of a large input in each iteration.
            is_step = inputs and list_open_recursion_ids(operator, context)
            is_bounded = not is_step and not isinstance(operator, RecursiveCte) and is_provably_small(operator, context)
            are_inputs_small = (call_with_free_stack(is_small, item) for item in inputs)
            results[operator] = is_bounded or (bool(inputs) and all(are_inputs_small))
        return results[operator]

    return is_small(root)


@dataclass(frozen=True)
class _Rewriter:
    cte: RecursiveCte
    row_count: float
    context: PlanContext

    @property
    def _key_indexes(self) -> tuple[int, ...]:
        return self.cte.key_indexes or tuple(range(len(self.cte.outputs)))

    @property
    def _calls(self) -> dict[int, AggregateCall]:
        """By column index."""
        indexes = (index for index in range(len(self.cte.outputs)) if index not in self._key_indexes)
        return dict(zip(indexes, self.cte.calls, strict=True))

    def rewrite(self) -> op.Operator:
        cte, (anchor, step) = self.cte, self.cte.branches
        # In this form alone, DuckDB does not run the step after an empty anchor.
        if cte.key_indexes and cte.is_distinct and not self._propagates_empty_input(step):
            previous_rows = RecursiveScan(
                tuple(map(self.context.copy_attribute, cte.outputs)), cte.recursion_id, False, self.row_count
            )
            step = op.Join(step, previous_rows, "semi")
        for scan in [node for node in walk_plan(step, self.context) if isinstance(node, RecursiveScan)]:
            if scan.recursion_id == cte.recursion_id:
                rows = self._scan_exchange(scan.is_cumulative)
                rows = self._read_state(rows) if scan.is_cumulative else rows
                step = replace_in_plan(step, scan, _rename_columns(rows, scan.outputs), self.context)
        branches = [self._build_changes((anchor, cte.origins[0]), None)]
        branches.append(self._build_changes((step, cte.origins[1]), self._scan_exchange(is_cumulative=True)))
        operators, origins = zip(*branches, strict=True)
        outputs = self._create_columns()
        iteration = Iteration(
            operators, origins, outputs, cte.recursion_id, cte.name, self.row_count, self._key_indexes
        )
        return _rename_columns(self._read_state((iteration, outputs)), cte.outputs)

    def _reads_cte(self, operator: op.Operator) -> bool:
        return isinstance(operator, RecursiveScan) and operator.recursion_id == self.cte.recursion_id

    def _propagates_empty_input(self, step: op.Operator) -> bool:
        """Whether step provably returns no rows while the CTE has none."""
        step = op.transform_bottom_up(
            step, lambda node: op.build_empty(node.attributes) if self._reads_cte(node) else node
        )
        return is_empty(remove_empty_inputs(step, self.context))

    def _create_columns(self) -> tuple[Attribute, ...]:
        """Returns new attributes for the columns of the exchange."""
        columns = self.cte.outputs if self.cte.is_distinct else self.cte.parameters
        versions = [Attribute(0, "version", INTEGER, 4)] if self.cte.key_indexes else []
        return tuple(map(self.context.copy_attribute, (*columns, *versions)))

    def _scan_exchange(self, is_cumulative: bool) -> _Rows:
        columns = self._create_columns()
        return RecursiveScan(columns, self.cte.recursion_id, is_cumulative, self.row_count, self._key_indexes), columns

    def _read_state(self, rows: _Rows) -> _Rows:
        """Returns the CTE's rows for those of the exchange. With USING KEY, the latest version follows the columns."""
        if not self.cte.key_indexes:
            return rows
        columns = rows[1]
        order = (SortKey(columns[-1], is_descending=True),)
        if self.cte.is_distinct:
            calls = {i: AggregateCall("first", (columns[i],), columns[i].type, orders=order) for i in self._calls}
        else:
            calls = self._apply_calls(columns[:-1], columns[-1:])
        return self._group_rows(rows, calls | {len(columns) - 1: AggregateCall("max", columns[-1:], INTEGER)})

    def _apply_calls(self, columns: Sequence[Attribute], versions: Sequence[Attribute]) -> dict[int, AggregateCall]:
        """Rows of one iteration have no order, so their values decide it. All readers then compute the same result."""
        arguments = dict(zip(self.cte.parameters, columns, strict=True))
        order = [*versions, *(columns[index] for index in self._calls)]
        calls = {}
        for index, call in self._calls.items():
            call = replace(call, arguments=tuple(substitute_attributes(item, arguments) for item in call.arguments))
            if call.name == "last":
                call = replace(call, name="first", orders=tuple(SortKey(key, is_descending=True) for key in order))
            elif (get_properties(call).is_order_sensitive or get_properties(call).has_ties) and not call.is_distinct:
                call = replace(call, orders=tuple(map(SortKey, order)))
            calls[index] = call
        return calls

    def _group_rows(self, rows: _Rows, calls: dict[int, AggregateCall]) -> _Rows:
        """Each result takes the place of the column at the index of its call."""
        operator, columns = rows
        results = {index: self.context.create_attribute(columns[index].name, call) for index, call in calls.items()}
        keys = tuple(dict.fromkeys(columns[index] for index in self._key_indexes))
        aggregate = op.Aggregate(operator, keys, {results[index]: call for index, call in calls.items()})
        return aggregate, tuple(results.get(index, column) for index, column in enumerate(columns))

    def _build_changes(self, rows: _Rows, earlier_rows: _Rows | None) -> _Rows:
        """Returns what an iteration adds to the exchange, if its branch returns rows."""
        if self.cte.is_distinct:
            rows = self._group_rows(rows, self._apply_calls(rows[1], ()))
        operator, columns = rows
        if earlier_rows is None:
            return self._define_columns(operator, (*columns, build_integer(0))) if self.cte.key_indexes else rows
        if not self.cte.key_indexes and not self.cte.is_distinct:
            return rows
        state, old = self._read_state(earlier_rows)
        conditions = tuple(build_infix(NULL_SAFE_EQUAL, [columns[i], old[i]]) for i in self._key_indexes)
        if not self.cte.key_indexes:
            return op.Join(operator, state, "anti", conditions), columns
        operator = op.Join(operator, state, "left", conditions)
        version = build_coalesce([build_infix("+", [old[-1], build_integer(1)], INTEGER), build_integer(0)])
        if not self.cte.is_distinct:
            return self._define_columns(operator, (*columns, version))
        values = (self._merge_values(index, old[index], column) for index, column in enumerate(columns))
        operator, columns = self._define_columns(operator, (*values, version))
        changes = (build_infix("IS DISTINCT FROM", [columns[index], old[index]]) for index in self._calls)
        return op.Filter(operator, (build_infix("OR", [build_null_test(old[-1], is_null=True), *changes]),)), columns

    def _merge_values(self, index: int, old_value: Attribute, new_value: Attribute) -> Expression:
        if (call := self._calls.get(index)) is None or call.name == "last":
            return new_value
        if call.name not in _MERGEABLE_NAMES or call.is_distinct or len(call.arguments) > 1:
            raise UnsupportedQueryError(
                f"{call.name}() in USING KEY with UNION over a large input",
                "its result cannot be updated from its earlier result",
                f"use one of {', '.join(_MERGEABLE_NAMES)}, or UNION ALL",
            )
        values = build_call("list_value", [old_value, new_value], ListType(call.type))
        return build_call("list_aggregate", [values, build_string(call.name)], call.type)

    def _define_columns(self, operator: op.Operator, values: Sequence[Expression]) -> _Rows:
        columns = tuple(v if isinstance(v, Attribute) else self.context.create_attribute("value", v) for v in values)
        definitions = {column: value for column, value in zip(columns, values, strict=True) if column is not value}
        return op.extend_operator(operator, definitions), columns


def _rename_columns(rows: _Rows, outputs: tuple[Attribute, ...]) -> op.Operator:
    return op.Project(rows[0], outputs, dict(zip(outputs, rows[1], strict=False)))
