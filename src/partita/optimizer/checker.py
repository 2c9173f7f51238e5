"""Validates a finished plan, without the code that placed its Shuffles. A failure here is a planner bug.

Rows are described by a routing: "whole" if every task sees all of them, "any" if they are divided arbitrarily, or the
set of all attribute tuples whose hash is the routing key.
"""

from collections.abc import Mapping, Sequence
from itertools import product
from typing import Literal

from partita.ir import operators as op
from partita.ir.engine import Engine
from partita.ir.expressions import Attribute, Expression, find_attributes
from partita.ir.quoting import format_empty_relation
from partita.model.errors import PlanningError
from partita.model.plan import POSITION_COLUMN, BucketedInput, Column, ExchangeInput, FetchInput, Plan, ScanInput, Stage
from partita.optimizer.position_sources import find_position_sources

Routing = Literal["whole", "any"] | frozenset[tuple[Attribute, ...]]


class InvalidPlanError(PlanningError):
    def __init__(self, problem: str) -> None:
        super().__init__(f"the plan failed its check, so the job did not run: {problem}. Please report this query.")


def check_operators(root: op.Operator, shared: Mapping[int, op.Operator]) -> None:
    """Checks that every operator can see its operands, and every row that it needs, in each task."""
    _Checker(shared).check(root)


def check_stages(plan: Plan, engine: Engine) -> None:
    """Checks the stage graph, and that each stage's SQL binds and returns the planned types."""
    for index, stage in enumerate(plan.stages):
        _check_inputs(plan, index)
        relations = ", ".join(
            f"{item.relation} AS {format_empty_relation((c.name, c.type) for c in _list_input_columns(plan, item))}"
            for item in stage.inputs
        )
        try:
            actual = engine.describe_query(f"WITH {relations} {stage.sql}" if relations else stage.sql)
        except PlanningError as error:
            raise InvalidPlanError(f"stage {index} does not bind: {str(error).splitlines()[0]}") from error
        expected = [(column.name, column.type) for column in _get_output_columns(plan, stage)]
        _require(actual == expected, f"stage {index} returns {actual} instead of {expected}")


def _require(condition: object, problem: str) -> None:
    if not condition:
        raise InvalidPlanError(problem)


def _get_output_columns(plan: Plan, stage: Stage) -> Sequence[Column]:
    return (
        plan.sink.columns
        if stage.output_exchange_index is None
        else plan.exchanges[stage.output_exchange_index].columns
    )


def _list_input_columns(plan: Plan, item: ScanInput | BucketedInput | ExchangeInput | FetchInput) -> list[Column]:
    columns = list(plan.exchanges[item.exchange_index].columns) if isinstance(item, ExchangeInput | FetchInput) else []
    if isinstance(item, ExchangeInput):
        columns += item.window_columns
    else:
        available = {c.name: c for c in (Column(POSITION_COLUMN, "UBIGINT"), *plan.sources[item.source_index].columns)}
        columns += [available[name] for name in item.column_names]
    return columns


def _check_inputs(plan: Plan, index: int) -> None:
    inputs = plan.stages[index].inputs
    for exchange_index in (item.exchange_index for item in inputs if isinstance(item, ExchangeInput | FetchInput)):
        producers = [i for i, stage in enumerate(plan.stages) if stage.output_exchange_index == exchange_index]
        _require(
            producers and max(producers) < index, f"stage {index} runs before exchange {exchange_index} is written"
        )
    divided = [item for item in inputs if not (isinstance(item, ExchangeInput) and item.is_broadcast)]
    are_hashed = (
        isinstance(item, BucketedInput)
        or (isinstance(item, ExchangeInput) and plan.exchanges[item.exchange_index].kind == "hash")
        for item in divided
    )
    _require(len(divided) <= 1 or all(are_hashed), f"the inputs of stage {index} are not divided alike")


class _Checker:
    def __init__(self, shared: Mapping[int, op.Operator]) -> None:
        self._shared = shared
        self._shared_routings: dict[int, Routing] = {}

    def check(self, operator: op.Operator) -> Routing:
        name = type(operator).__name__
        routings = [self.check(child) for child in operator.children]
        available = {attribute for child in operator.children for attribute in child.attributes}
        _require(find_attributes(*operator.operands) <= available, f"{name} reads an attribute that no child has")
        _require(len(set(operator.attributes)) == len(operator.attributes), f"{name} returns an attribute twice")
        match operator:
            case op.Constant() | op.Shuffle(kind="broadcast"):
                return "whole"
            case op.Shuffle():
                return frozenset({operator.keys}) if operator.kind == "hash" and operator.keys else "any"
            case op.Scan():
                return frozenset({operator.bucket_keys}) if operator.bucket_keys else "any"
            case op.SharedScan():
                return _map_routing(
                    self._check_shared(operator), dict(zip(operator.outputs, operator.origins, strict=True))
                )
            case op.UnionAll():
                types = [[attribute.type for attribute in row] for row in (operator.outputs, *operator.origins)]
                _require(all(row == types[0] for row in types), "the branches of a union differ in type")
                return "whole" if all(routing == "whole" for routing in routings) else "any"
            case op.Join():
                return _check_join(operator, *routings)
            case op.Project():
                return _map_routing(routings[0], dict(zip(operator.outputs, operator.operands, strict=True)))
            case op.Aggregate(is_partial=False) | op.TopK(is_partial=False) | op.Window():
                is_grouped = not isinstance(routings[0], str) and any(
                    set(keys) <= set(operator.keys) for keys in routings[0]
                )
                is_grouped |= any(_is_range_key(operator.child, key) for key in operator.keys)
                _require(routings[0] == "whole" or is_grouped, f"the rows of one {name} group can be in several tasks")
            case op.Fetch():
                _check_fetch(operator, self._shared)
            case op.Output():
                _check_output(operator, routings[0])
            case _:
                _require(
                    isinstance(operator, op.Filter | op.Unnest | op.Aggregate | op.TopK), f"{name} is not executable"
                )
        return _map_routing(routings[0], {attribute: attribute for attribute in operator.attributes})

    def _check_shared(self, scan: op.SharedScan) -> Routing:
        definition = self._shared[scan.shared_id]
        _require(isinstance(definition, op.Shuffle), "a shared subplan is not written to an exchange")
        _require(set(scan.origins) <= set(definition.attributes), "a shared subplan lacks an attribute that is read")
        if scan.shared_id not in self._shared_routings:
            self._shared_routings[scan.shared_id] = self.check(definition)
        return self._shared_routings[scan.shared_id]


def _map_routing(routing: Routing, values: Mapping[Attribute, Expression]) -> Routing:
    if isinstance(routing, str):
        return routing
    choices = ([[output for output, value in values.items() if value == key] for key in keys] for keys in routing)
    return frozenset(keys for choice in choices for keys in product(*choice)) or "any"


def _check_join(join: op.Join, left: Routing, right: Routing) -> Routing:
    _require(not join.domain and not join.in_comparisons, "a subquery was not turned into joins")
    _require(not set(join.left.attributes) & set(join.right.attributes), "both sides of a join have one attribute")
    _require(all(key.left.type == key.right.type for key in join.keys), "the two sides of a join key differ in type")
    pairs = {(key.left, key.right) for key in join.keys}
    if right == "whole":
        _require(
            left == "whole" or join.kind != "full", "every task of a full join would return the unmatched right rows"
        )
        # Tasks that computed the right side separately could each choose other rows for it.
        _require(left == "whole" or isinstance(join.right, op.Shuffle), "a broadcast side is not read from an exchange")
    else:
        candidates = () if isinstance(left, str) or isinstance(right, str) else product(left, right)
        is_aligned = any(len(a) == len(b) and set(zip(a, b, strict=True)) <= pairs for a, b in candidates)
        _require(is_aligned, f"matching rows of the {join.kind} join can be in different tasks")
    if join.kind == "full":
        return "whole" if left == "whole" else "any"
    if join.kind != "inner" or isinstance(left, str):
        return left
    equal = {a: {a} | {key.right for key in join.keys if key.left == a} for keys in left for a in keys}
    for members in equal.values():
        members |= {key.left for key in join.keys if key.right in members}
    return frozenset(choice for keys in left for choice in product(*(equal[attribute] for attribute in keys)))


def _check_output(output: op.Output, routing: Routing) -> None:
    if output.bucket_keys:
        _require(
            not isinstance(routing, str) and output.bucket_keys in routing, "the output is not divided by its buckets"
        )
    if output.orders:
        is_ranged = output.range_key is not None and _is_range_key(output.child, output.range_key)
        _require(routing == "whole" or is_ranged, "ordered output is not divided into ranges")


def _is_range_key(operator: op.Operator, attribute: Attribute) -> bool:
    """Whether the operator's rows come from a range exchange whose routing key is the unchanged attribute."""
    match operator:
        case op.Shuffle():
            return (operator.kind, operator.keys) == ("range", (attribute,))
        case op.Project() if attribute in operator.definitions:
            return False
    return isinstance(operator, op.Unary) and _is_range_key(operator.child, attribute)


def _check_fetch(fetch: op.Fetch, shared: Mapping[int, op.Operator]) -> None:
    """A fetch is a join on the position. So a position may repeat, but each must name a row of the fetched source."""
    shuffle = fetch.child
    is_routed = isinstance(shuffle, op.Shuffle) and (shuffle.kind, shuffle.keys) == ("position", (fetch.position,))
    _require(is_routed, "the rows of a fetch are not routed by position")
    source_indexes = find_position_sources(shuffle, fetch.position, shared, {})
    _require(source_indexes <= {fetch.source_index}, "a fetch position can be NULL or belong to another source")
