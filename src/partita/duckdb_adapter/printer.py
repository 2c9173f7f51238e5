"""Prints the operators of one stage as a SELECT. Attribute names are unique, so no column needs a qualifier."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from types import UnionType

from partita.duckdb_adapter.function_properties import COMPARISONS, can_fail, is_volatile
from partita.duckdb_adapter.range_search import format_range_search
from partita.ir.expressions import (
    NULL_SAFE_EQUAL,
    AggregateCall,
    Attribute,
    Call,
    Expression,
    WindowCall,
    build_infix,
    contains_python_call,
    find_attributes,
    format_list,
    walk_expression,
)
from partita.ir.operators import (
    Aggregate,
    Constant,
    Difference,
    Filter,
    Join,
    Operator,
    Project,
    TopK,
    UnionAll,
    Unnest,
    Window,
)
from partita.ir.recursion import LocalRecursion, format_column_names, format_cte_name
from partita.ir.types import BIGINT, INTERVAL, get_fixed_width
from partita.ir.widths import reads_wide_value
from partita.model import thresholds

_JOIN_KEYWORDS = {"inner": "JOIN", "left": "LEFT JOIN", "full": "FULL JOIN", "semi": "SEMI JOIN", "anti": "ANTI JOIN"}


@dataclass(frozen=True)
class Select:
    values: Mapping[Attribute, str]
    """The SQL of each output attribute over source."""
    source: str
    predicates: tuple[str, ...] = ()
    clauses: str = ""
    """GROUP BY, QUALIFY, ORDER BY or LIMIT."""

    def format_query(self, columns: Sequence[tuple[Attribute, str]] | None = None) -> str:
        """columns are the attributes to return with their SQL names. The default is all under their own names."""
        named = [(attribute, attribute.sql) for attribute in self.values] if columns is None else columns
        items = [name if self.values[a] == name else f"{self.values[a]} AS {name}" for a, name in named]
        where = f" WHERE {' AND '.join(self.predicates)}" if self.predicates else ""
        return f"SELECT {', '.join(items) or 'true'} FROM {self.source}{where}{self.clauses}"

    def expose_attributes(self) -> "Select":
        """Returns the same rows in a form whose clauses can name the attributes."""
        if not self.clauses and all(value == attribute.sql for attribute, value in self.values.items()):
            return self
        return Select({attribute: attribute.sql for attribute in self.values}, f"({self.format_query()})")

    def block_filter_pushdown(self) -> "Select":
        return replace(self.expose_attributes(), clauses=" OFFSET 0").expose_attributes()

    def format_source(self) -> str:
        return f"({self.format_query()})"


InputReader = Callable[[Operator], Select | None]
"""Returns the Select for an operator that is an input of the stage."""


def build_select(operator: Operator, read_input: InputReader, filtered: frozenset[Attribute] = frozenset()) -> Select:
    """filtered holds the attributes on which the filters above operator depend."""
    if select := read_input(operator):
        return select
    definitions = operator.definitions if isinstance(operator, Project) else {}
    filtered_values = [value for attribute, value in definitions.items() if attribute in filtered]
    filtered |= find_attributes(*(operator.predicates if isinstance(operator, Filter) else filtered_values))
    children = [build_select(child, read_input, filtered) for child in operator.children]
    names = {attribute: attribute.sql for attribute in operator.attributes}
    match operator:
        case Constant():
            return Select(
                names,
                f"{operator.sql} AS t{operator.outputs[0].id}({', '.join(names.values())})" if names else operator.sql,
            )
        case UnionAll():
            branches = [
                child.format_query(list(zip(origins, names.values(), strict=True)))
                for child, origins in zip(children, operator.origins, strict=True)
            ]
            return Select(names, f"(({') UNION ALL ('.join(branches)}))")
        case Join():
            return _build_join(operator, *children)
        case LocalRecursion():
            return _build_recursion(operator, children)
        case Difference():
            return _build_difference(operator, *children)
        case Project() if not operator.definitions:
            return replace(children[0], values={attribute: children[0].values[attribute] for attribute in names})
    child = children[0].expose_attributes()
    match operator:
        case Project():
            if any(map(can_fail, filtered_values)) and _contains_operator(operator.child, Filter | Join, read_input):
                # DuckDB would substitute the value into the filter above, and evaluate that before the value's guard.
                child = child.block_filter_pushdown()
            select = replace(child, values=names | {a: value.sql for a, value in operator.definitions.items()})
            # DuckDB would repeat such a call in each filter on its result.
            is_costly = any(map(contains_python_call, operator.operands)) or any(map(reads_wide_value, filtered_values))
            return select.block_filter_pushdown() if is_costly else select
        case Filter():
            if any(map(can_fail, operator.predicates)) and _contains_operator(operator.child, Join, read_input):
                # DuckDB would move the filter below the join, to rows that the join removes.
                child = child.block_filter_pushdown()
            return replace(child, predicates=(*child.predicates, *_format_predicates(operator.predicates)))
        case Unnest():
            elements = {attribute: f"unnest({value.sql})" for attribute, value in operator.lists.items()}
            return replace(child, values=names | elements).expose_attributes()
        case Aggregate():
            values = names | {attribute: call.sql for attribute, call in operator.calls.items()}
            return replace(child, values=values, clauses=f" GROUP BY {format_list(operator.keys) or '()'}")
        case Window():
            return replace(
                child, values=names | {a: call.format_over(operator.keys) for a, call in operator.calls.items()}
            )
        case TopK(keys=()):
            offset = f" OFFSET {operator.offset}" if operator.offset else ""
            orders = f" ORDER BY {format_list(operator.orders)}" if operator.orders else ""
            return replace(child, clauses=f"{orders} LIMIT {operator.count}{offset}")
        case TopK():
            rank = WindowCall(AggregateCall("row_number", (), BIGINT), operator.orders).format_over(operator.keys)
            return replace(child, clauses=f" QUALIFY {rank} <= {operator.count}")
    raise AssertionError(f"{type(operator).__name__} is inside a stage")


def _format_predicates(predicates: Sequence[Expression]) -> Iterator[str]:
    """A predicate that can fail sees only the rows that pass the earlier ones, and the narrow ones that cannot fail.

    Outside a scan, DuckDB evaluates last whatever it simplifies to a comparison, but it never moves a CASE.
    """
    ordered = sorted(predicates, key=lambda predicate: can_fail(predicate) or reads_wide_value(predicate))
    if len(ordered) > thresholds.MAX_FILTER_TERM_COUNT:
        pruning = [predicate for predicate in ordered if _may_prune_row_groups(predicate) and not can_fail(predicate)]
        yield from (predicate.sql for predicate in pruning[: thresholds.MAX_FILTER_TERM_COUNT])
        yield f"CASE {' '.join(f'WHEN ({term.sql}) IS NOT TRUE THEN false' for term in ordered)} ELSE true END"
        return
    guard_count = max((index for index, predicate in enumerate(ordered) if can_fail(predicate)), default=0)
    for guard in ordered[:guard_count]:
        if _may_prune_row_groups(guard):
            yield guard.sql
        yield f"CASE WHEN {guard.sql} THEN true END"
    yield from (predicate.sql for predicate in ordered[guard_count:])


def _may_prune_row_groups(predicate: Expression) -> bool:
    """Such a predicate is also cheap to evaluate twice."""
    if not isinstance(predicate, Call) or contains_python_call(predicate) or is_volatile(predicate):
        return False
    calls = [argument for argument in predicate.arguments if isinstance(argument, Call)]
    computed = find_attributes(*(calls if predicate.name in {*COMPARISONS, "BETWEEN", "IN"} else [predicate]))
    return len(predicate.attributes) == 1 and all(get_fixed_width(attribute.type) for attribute in computed)


def _contains_operator(root: Operator, kind: type | UnionType, read_input: InputReader) -> bool:
    """Searches only the stage of root."""
    if read_input(root):
        return False
    return isinstance(root, kind) or any(_contains_operator(child, kind, read_input) for child in root.children)


def _build_join(join: Join, left: Select, right: Select) -> Select:
    names = {attribute: attribute.sql for attribute in join.attributes}
    if rows := format_range_search(join, left.format_source(), right.format_source()):
        if join.mark:
            return Select(names | {join.mark: "is_found"}, rows)
        return Select(names, rows, ("is_found" if join.kind == "semi" else "(NOT is_found)",))
    equalities = [build_infix(NULL_SAFE_EQUAL if key.is_null_safe else "=", [key.left, key.right]) for key in join.keys]
    conditions = [*equalities, *([join.asof_condition] if join.asof_condition else []), *join.conditions]
    condition = " AND ".join(condition.sql for condition in conditions) or "true"
    if join.kind in ("semi", "anti") and not join.keys and any(map(_compares_intervals, join.conditions)):
        # DuckDB's nested loop join, which it picks for a task with few rows, cannot compare intervals for these kinds.
        condition = f"coalesce({condition}, false)"
    elif join.kind in ("semi", "anti") and not join.asof_condition and _may_run_as_inequality_join(join):
        # With a further predicate, DuckDB's semi IEJoin turns NULL payloads into garbage. EXISTS runs an inner one.
        test = f"{'NOT ' if join.kind == 'anti' else ''}EXISTS (FROM {right.format_source()} WHERE {condition})"
        return Select(names, _format_correlated_source(left), (test,)).block_filter_pushdown()
    if join.mark is None:
        keyword = ("ASOF " if join.asof_condition else "") + _JOIN_KEYWORDS[join.kind]
        return Select(names, f"{left.format_source()} {keyword} {right.format_source()} ON {condition}")
    if join.conditions or not join.keys:
        test = f"EXISTS (FROM {right.format_source()} WHERE {condition})"
        return Select(names | {join.mark: test}, _format_correlated_source(left))
    keys = format_list(dict.fromkeys(key.right for key in join.keys))
    matches = f"(SELECT DISTINCT {keys}, true AS is_found FROM {right.format_source()})"
    return Select(
        names | {join.mark: "(is_found IS NOT NULL)"}, f"{left.format_source()} LEFT JOIN {matches} ON {condition}"
    )


def _format_correlated_source(rows: Select) -> str:
    """DuckDB inlines all projections that define a correlated column, which can double it each. A union stops that."""
    return f"({rows.format_source()} UNION ALL SELECT {', '.join(['NULL'] * max(len(rows.values), 1))} WHERE false)"


def _build_recursion(recursion: LocalRecursion, branches: Sequence[Select]) -> Select:
    definitions = []
    for index, (branch, origins) in enumerate(zip(branches, recursion.origins, strict=True)):
        query = branch.format_query(list(zip(origins, format_column_names(len(origins)), strict=True)))
        definitions.append(f"{format_cte_name(recursion.recursion_id, index)} AS MATERIALIZED ({query})")
    query = f"WITH RECURSIVE {', '.join(definitions)}, {recursion.sql} FROM {format_cte_name(recursion.recursion_id)}"
    return Select(dict(zip(recursion.outputs, format_column_names(len(recursion.outputs)), strict=True)), f"({query})")


def _build_difference(difference: Difference, left: Select, right: Select) -> Select:
    """A join costs a third of any form that allows repeated keys."""
    equalities = [f"{key.left.sql} = {key.right.sql}" for key in difference.keys]
    left_key, right_key, right_rows = difference.keys[0].left.sql, difference.keys[0].right.sql, right.format_source()
    if difference.may_repeat:
        number = f"row_number() OVER (PARTITION BY {format_list(key.right for key in difference.keys)})"
        right_rows = f"(SELECT *, {number} = 1 AS is_first FROM {right_rows})"
        equalities.append(f"({left_key} IS NOT NULL) = is_first")
    group = ", ".join(f"coalesce({key.left.sql}, {key.right.sql})" for key in difference.group_keys)
    results = {result: f"{call.sql} OVER (PARTITION BY {group})" for result, call in difference.group_calls.items()}
    return Select(
        {attribute: attribute.sql for attribute in difference.attributes} | results,
        f"{left.format_source()} FULL JOIN {right_rows} ON {' AND '.join(equalities)}",
        (f"({left_key} IS NULL OR {right_key} IS NULL)",),
    ).expose_attributes()


def _may_run_as_inequality_join(join: Join) -> bool:
    """It needs two inequalities. DuckDB also finds them in BETWEEN and under NOT."""
    names = [
        node.name for condition in join.conditions for node in walk_expression(condition) if isinstance(node, Call)
    ]
    return not join.keys and sum(name in ("<", "<=", ">", ">=") for name in names) + 2 * names.count("BETWEEN") >= 2


def _compares_intervals(condition: Expression) -> bool:
    return isinstance(condition, Call) and any(argument.type == INTERVAL for argument in condition.arguments)
