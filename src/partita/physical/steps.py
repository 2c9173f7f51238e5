"""Names the steps of a stage, bounds their row counts, and adds the probes that count their rows."""

import re
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import replace as replace_fields
from functools import cache

from msgspec.structs import replace

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    Literal,
    find_attributes,
    substitute_attributes,
    walk_expression,
)
from partita.ir.operators import (
    Aggregate,
    Difference,
    Fetch,
    Filter,
    Join,
    Operator,
    Project,
    Scan,
    TopK,
    Window,
    walk_operators,
)
from partita.ir.recursion import LocalRecursion
from partita.ir.statements import list_labels
from partita.model.ledger import PROBE_LIMIT, Bound, Step
from partita.model.plan import ROW_PART_INPUT, Exchange, ExchangeInput, ExchangeOutput, FanOut, Stage, StageInput
from partita.model.table import COMPARISON_STEP_NAME, REJECTED_BY_COLUMN
from partita.physical.row_parts import is_part_filter

_MAX_DETAIL_LENGTH = 200
_CAST_CONSTANT = re.compile(r"CAST\(('[^']*'|-?\d+) AS [A-Z ]+(?:\(\d+,\d+\))?\)")
_JOIN_BOUNDS: dict[str, Bound] = {"semi": "at_most", "anti": "at_most", "mark": "equal", "left": "at_least"}


class StepPlanner:
    def __init__(self, inputs: Mapping[Operator, StageInput]) -> None:
        self.steps: list[Step] = []
        """Children precede their parents."""
        self.indexes: dict[Operator, int] = {}
        self._inputs = inputs
        items = list(inputs.values())
        divided = [item for item in items if not item.is_broadcast] or items[:1]
        self._divided_inputs = {item: (items.index(item),) for item in divided}

    def add_probes(self, operator: Operator, may_stop_early: bool = False) -> Operator:
        """Adds the steps up to operator, and returns the operators to print."""
        if (item := self._inputs.get(operator)) is not None:
            return self._add_input(operator, item, may_stop_early)
        children, child_indexes = [], []
        for index, child in enumerate(operator.children):
            children.append(self.add_probes(child, may_stop_early or _may_skip_rows(operator, index)))
            child_indexes.append(len(self.steps) - 1)
        if isinstance(operator, Project | Window):
            return operator.replace_children(children)
        self._add_step(operator, child_indexes, may_stop_early)
        return self._add_probe(operator.replace_children(children))

    def _add_input(self, operator: Operator, item: StageInput, may_stop_early: bool) -> Operator:
        name = f"read exchange {item.exchange_index}" if isinstance(item, ExchangeInput) else name_operator(operator)
        step = Step(name, (), self._divided_inputs.get(item, ()), relation=item.relation)
        if isinstance(operator, TopK):  # Its narrow query has both probes.
            self.steps.append(step)
            self._add_step(operator, [len(self.steps) - 1], may_stop_early=False)
            return operator
        self.steps.append(replace(step, may_stop_early=may_stop_early))
        # A probe would keep filters out of DuckDB's Parquet reader, so a query of its own counts those rows.
        is_parquet_scan = isinstance(operator, Scan) and operator.source.has_row_groups
        return operator if is_parquet_scan else self._add_probe(operator)

    def _add_step(self, operator: Operator, children: Sequence[int], may_stop_early: bool) -> None:
        self.indexes[operator] = len(self.steps)
        inputs = tuple(index for child in children for index in self.steps[child].divided_inputs)
        name = ": ".join(filter(None, [name_operator(operator), _describe_operands(operator)[:_MAX_DETAIL_LENGTH]]))
        if is_part_filter(operator):
            name, inputs = "divide the rows among tasks", (*inputs, ROW_PART_INPUT)
        name += "".join(f" in {label}" for label in list_labels([operator])[:1])
        if isinstance(operator, Filter) and len(list_labels([replace_fields(operator, label="")])) > 1:
            name = f"filter: {_describe_merged_filter(operator)}"
        self.steps.append(Step(name, tuple(children), inputs, _derive_bound(operator), may_stop_early))

    def _add_probe(self, operator: Operator) -> Operator:
        return TopK(operator, (), (), PROBE_LIMIT + len(self.steps) - 1)


def add_write_steps(stage: Stage, exchanges: Sequence[Exchange], root: Operator) -> Stage:
    """The last steps of a stage are those of its destinations."""
    steps = list(stage.steps)
    for item in stage.destinations if steps else ():
        if not isinstance(item, ExchangeOutput):
            name = f"write output {item.member_index}" if isinstance(stage.output, FanOut) else "write output"
            if stage.sql and (predicates := dict.fromkeys(_list_rejecting_predicates(root))):
                name = f"filter: {' AND '.join(predicates)[:_MAX_DETAIL_LENGTH]}, {name}"
        else:
            reduction = "reduce hot keys, " if exchanges[item.exchange_index].hot_key_filter else ""
            name = f"{reduction}write exchange {item.exchange_index}"
        bound: Bound = "none" if isinstance(stage.output, FanOut) else "at_most"
        steps.append(Step(name, (len(stage.steps) - 1,), stage.steps[-1].divided_inputs, bound))
    return replace(stage, steps=tuple(steps))


def name_operator(operator: Operator) -> str:
    match operator:
        case Scan() | Fetch():
            return f"{type(operator).__name__.lower()} {'/'.join(operator.source.description.split('/')[-2:])}"
        case Join(kind="mark"):
            return "test for a match"
        case Join():
            return f"{'asof ' if operator.asof_condition else ''}{operator.kind} join"
        case LocalRecursion():
            return f"recursion {operator.name}"
        case Difference():
            return COMPARISON_STEP_NAME
        case Aggregate():
            return f"{'partial ' if operator.is_partial else ''}{'aggregate' if operator.calls else 'distinct'}"
        case TopK():
            name = f"top {operator.count} per key" if operator.keys else "limit"
            return ("limit in each task", f"partial {name}")[bool(operator.keys)] if operator.is_partial else name
    return type(operator).__name__.lower().replace("unionall", "union all")


def _list_rejecting_predicates(root: Operator) -> Iterator[str]:
    """The filters of a table's projection only mark rows, with CASE WHEN NOT coalesce(predicate, false)."""
    marks = (value for key, value in _collect_definitions(root).items() if key.name == REJECTED_BY_COLUMN)
    for expression in (node for mark in marks for node in walk_expression(mark)):
        match expression:
            case Call("NOT", [Call("COALESCE", [predicate, _])]):
                yield from describe_expressions([predicate], root)


def _may_skip_rows(operator: Operator, child_index: int) -> bool:
    """A join ends once an empty side, or a match without keys, has decided its result."""
    if isinstance(operator, Join):
        return bool(child_index) or not operator.keys or operator.kind in ("inner", "semi")
    return isinstance(operator, LocalRecursion) or (isinstance(operator, TopK) and not operator.keys)


def _derive_bound(operator: Operator) -> Bound:
    if isinstance(operator, Join):
        return _JOIN_BOUNDS.get(operator.kind, "none")
    is_grouping = isinstance(operator, Aggregate) and operator.keys
    return "at_most" if is_grouping or isinstance(operator, Filter | TopK) else "none"


def _describe_operands(operator: Operator) -> str:
    match operator:
        case Filter():
            return " AND ".join(describe_expressions(operator.predicates, operator))
        case Join():
            keys = [f"{key.left.name} = {key.right.name}" for key in operator.keys]
            return " AND ".join([*keys, *describe_expressions(operator.conditions, operator)])
        case Aggregate() | TopK():
            return ", ".join(describe_expressions(operator.keys, operator))
    return ""


def _describe_merged_filter(operator: Filter) -> str:
    """The predicates of several statements run together, so that the reader can apply them, and share one row count."""
    texts: dict[str, list[str]] = {}
    for predicate, text in zip(operator.predicates, describe_expressions(operator.predicates, operator), strict=True):
        labels = list_labels([replace_fields(operator, predicates=(predicate,))])
        texts.setdefault("".join(f" in {label}" for label in labels[:1]), []).append(text)
    return ", and ".join(" AND ".join(items)[:_MAX_DETAIL_LENGTH] + suffix for suffix, items in texts.items())


def list_fallible_labels(operators: Sequence[Operator]) -> tuple[str, ...]:
    """Scans, filters, projections and limits raise errors only in their calls. Any other operator may raise its own."""
    calls = [node for item in operators for value in item.operands for node in walk_expression(value)]
    labels = [node.label for node in calls if isinstance(node, Call) and can_fail(node)]
    labels += list_labels(item for item in operators if not isinstance(item, Scan | Fetch | Filter | Project | TopK))
    return tuple(label for label in list_labels(operators) if label in labels)


def _collect_definitions(root: Operator) -> dict[Attribute, Expression]:
    projections = (operator for operator in walk_operators(root) if isinstance(operator, Project))
    return {key: value for item in projections for key, value in item.definitions.items()}


def describe_expressions(expressions: Iterable[Expression], root: Operator) -> list[str]:
    """Approximates the user's text: no column that the optimizer has added, and no casts of constants."""
    definitions = _collect_definitions(root)

    @cache
    def describe_attribute(attribute: Attribute) -> Literal:
        """Truncates each definition, because a chain of them that use a column twice has an exponential text."""
        call = definitions.get(attribute)
        if isinstance(call, Call) and attribute.name in (call.name, "key", "is_accepted", "measure"):
            return Literal(_format_expression(restore_names(call)), attribute.type)
        return Literal(attribute.name, attribute.type)

    def restore_names(value: Expression) -> Expression:
        match value:
            case Call("COALESCE", [Call("TRY", [Call("COALESCE", [predicate, _])]), _]):  # See build_total_predicate.
                return restore_names(predicate)
            case Call("CASE", [Call("=", [Attribute(name=name), _]), masked, _]) if name == REJECTED_BY_COLUMN:
                return restore_names(masked)
            case Call("struct_extract", [attempt, _]):  # See build_attempt_value.
                match definitions.get(attempt) if isinstance(attempt, Attribute) else None:
                    case Call("TRY", [Call("struct_pack", [attempted])]):
                        return restore_names(attempted)
        return substitute_attributes(value, {item: describe_attribute(item) for item in find_attributes(value)})

    return [_format_expression(restore_names(expression)) for expression in expressions]


def _format_expression(expression: Expression) -> str:
    text = expression.sql
    while _CAST_CONSTANT.search(text):
        text = _CAST_CONSTANT.sub(r"\1", text)
    return re.sub(r'"(\w+)"\(', r"\1(", text)[:_MAX_DETAIL_LENGTH]
