"""Rewrites a chain of operators to carry row positions instead of source columns, and to fetch the columns after it.

The rewrite is an identity: a Fetch joins each row with the source row at its position, and the projections and filters
that were set aside then run again in their original order.
"""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass

from partita.duckdb_adapter.function_properties import can_fail
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    Attribute,
    Expression,
    build_infix,
    build_integer,
    find_attributes,
)
from partita.ir.operators import (
    Fetch,
    Filter,
    Operator,
    Project,
    Scan,
    SharedScan,
    TopK,
    UnionAll,
    Window,
    extend_operator,
    filter_operator,
)
from partita.ir.positions import add_scan_position
from partita.ir.types import INTEGER, ScalarType, contains_type
from partita.model.plan import POSITION_COLUMN
from partita.optimizer.late_materialization.chains import rebuild_narrowed, rebuild_step

_MAX_CARRIED_WIDTH = 256
"""A computed column up to this width travels with the positions. A wider one is computed again after the fetch."""
_MAX_EARLY_FILTER_WIDTH = 16
"""A filter on source columns up to this width is never postponed."""

FetchBase = Scan | UnionAll | Fetch
PostponedPredicates = Mapping[Operator, list[Expression]]


@dataclass(frozen=True)
class Chain:
    """Each step reads the step before it, and the first reads base. No step pads or merges the rows of base."""

    base: FetchBase
    steps: tuple[Operator, ...]


@dataclass(frozen=True)
class _Branch:
    scan: Scan
    steps: tuple[Operator, ...]
    """The filters and projections above the scan, lowest first."""


def can_fetch_from(operator: Operator) -> bool:
    """Whether the operator is a Parquet scan, or a union of filtered and projected Parquet scans."""
    if isinstance(operator, UnionAll):
        return all(_find_branch(branch) for branch in operator.branches)
    if any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in operator.attributes):
        return False  # Fetched rows pass through Arrow, which does not keep a VARIANT exactly.
    return isinstance(operator, Scan) and operator.source.format == "parquet"


def defer_columns(chain: Chain, context: PlanContext) -> Iterator[Operator]:
    """Yields equivalents of the last step: with filters on wide columns after the fetch, and with filters in place.

    They keep unused attributes, for column pruning to remove.
    """
    if postponed := _find_postponed_predicates(chain):
        yield _rewrite_chain(chain, postponed, context)
    yield _rewrite_chain(chain, {}, context)


def _rewrite_chain(chain: Chain, postponed: PostponedPredicates, context: PlanContext) -> Operator:
    base, position, branch_index = _add_positions(chain.base, context)
    steps = [_remove_predicates(step, postponed) for step in chain.steps]
    selection, _ = rebuild_narrowed(base, steps, {chain.base, *chain.steps}, context)
    used = _find_used_attributes(steps)

    deferred = _find_deferred_base_attributes(chain.base, used)
    replayed_steps: list[Mapping[Attribute, Expression] | list[Expression]] = []
    for step in chain.steps:
        if isinstance(step, Project):
            replayed_steps.append(_defer_definitions(step, deferred, used))
        elif step in postponed:
            replayed_steps.append(postponed[step])
    carried = Project(selection, tuple(a for a in selection.attributes if a not in deferred), {})

    if isinstance(base, Scan | Fetch):
        result = fetch_columns(carried, position, base, context)
    else:
        assert branch_index is not None
        result = _fetch_branches(carried, position, branch_index, base, deferred, context)
    for replayed in replayed_steps:
        result = filter_operator(result, replayed) if isinstance(replayed, list) else extend_operator(result, replayed)
    return Project(result, chain.steps[-1].attributes, {})


def _find_branch(operator: Operator) -> _Branch | None:
    steps: list[Operator] = []
    while isinstance(operator, Filter | Project):
        steps.insert(0, operator)
        operator = operator.child
    return _Branch(operator, tuple(steps)) if isinstance(operator, Scan) and can_fetch_from(operator) else None


def _get_branches(union: UnionAll) -> list[_Branch]:
    return [branch for operator in union.branches if (branch := _find_branch(operator))]


def _add_positions(base: FetchBase, context: PlanContext) -> tuple[FetchBase, Attribute, Attribute | None]:
    """Returns the new base, its position and, for a union, the index of the branch that the position refers to."""
    if isinstance(base, Scan):
        return *add_scan_position(base, context), None
    if isinstance(base, Fetch):
        return base, base.position, None
    branch_index = Attribute(context.allocate_id(), "branch", INTEGER, 4, len(base.branches))
    operators, origins = [], []
    for index, (branch, branch_origins) in enumerate(zip(_get_branches(base), base.origins, strict=True)):
        operator: Operator
        operator, scan_position = add_scan_position(branch.scan, context)
        for step in branch.steps:
            operator = rebuild_step(step, operator)
        index_value = context.copy_attribute(branch_index)
        operators.append(extend_operator(operator, {index_value: build_integer(index)}))
        origins.append((*branch_origins, scan_position, index_value))
    position = context.copy_attribute(origins[0][-2])
    return UnionAll(tuple(operators), (*base.outputs, position, branch_index), tuple(origins)), position, branch_index


def _find_postponed_predicates(chain: Chain) -> PostponedPredicates:
    """Finds the predicates on wide columns that may run after the chain.

    They cannot pass a step that compares rows with each other, or one that could fail on the rows that they remove.
    """
    wide = {attribute for attribute in chain.base.attributes if attribute.width > _MAX_EARLY_FILTER_WIDTH}
    for step in chain.steps:
        if isinstance(step, Project):
            wide.update(a for a, value in step.definitions.items() if not wide.isdisjoint(find_attributes(value)))
    postponed: dict[Operator, list[Expression]] = {}
    for step in reversed(chain.steps):
        if isinstance(step, Filter) and not wide.isdisjoint(find_attributes(*step.predicates)):
            postponed[step] = [p for p in step.predicates if can_fail(p) or not wide.isdisjoint(find_attributes(p))]
        elif isinstance(step, TopK | Window) or any(map(can_fail, step.operands)):
            break
    return postponed


def _remove_predicates(step: Operator, postponed: PostponedPredicates) -> Operator:
    if not isinstance(step, Filter) or step not in postponed:
        return step
    predicates = tuple(predicate for predicate in step.predicates if predicate not in postponed[step])
    return Filter(step.child, predicates) if predicates else Project(step.child, step.attributes, {})


def _find_used_attributes(steps: Sequence[Operator]) -> set[Attribute]:
    """Returns the attributes that decide on the rows of the last step."""
    used: set[Attribute] = set()
    for step in reversed(steps):
        if isinstance(step, Project):
            used |= find_attributes(*(value for attribute, value in step.definitions.items() if attribute in used))
        else:
            used |= find_attributes(*step.operands)
    return used


def _is_worth_carrying(attribute: Attribute, used: set[Attribute]) -> bool:
    return attribute in used and attribute.width <= _MAX_CARRIED_WIDTH


def _defer_definitions(step: Project, deferred: set[Attribute], used: set[Attribute]) -> dict[Attribute, Expression]:
    """Returns the definitions to compute after the fetch, and adds their attributes to deferred."""
    definitions = {
        attribute: value
        for attribute, value in step.definitions.items()
        if not deferred.isdisjoint(find_attributes(value))
        and (isinstance(value, Attribute) or not _is_worth_carrying(attribute, used))
    }
    deferred.update(definitions)
    return definitions


def _find_deferred_base_attributes(base: FetchBase, used: set[Attribute]) -> set[Attribute]:
    if isinstance(base, Scan | Fetch):
        return set(_list_stored_attributes(base))
    return {attribute for attribute in base.outputs if not _is_worth_carrying(attribute, used)}


def _list_stored_attributes(reader: Scan | Fetch) -> tuple[Attribute, ...]:
    attributes = reader.outputs if isinstance(reader, Scan) else reader.fetched
    return tuple(attribute for attribute in attributes if attribute.name != POSITION_COLUMN)


def fetch_columns(child: Operator, position: Attribute, reader: Scan | Fetch, context: PlanContext) -> Operator:
    """Gives the Fetch a position attribute of its own, which identifies it across later rewrites."""
    own_position = context.copy_attribute(position)
    child = extend_operator(child, {own_position: position})
    return Fetch(child, own_position, _list_stored_attributes(reader), reader.source_index, reader.source)


def _fetch_branches(
    selection: Operator,
    position: Attribute,
    branch_index: Attribute,
    union: UnionAll,
    deferred: set[Attribute],
    context: PlanContext,
) -> Operator:
    """Computes the selection once. Each branch fetches its own rows of it, and repeats its projections."""
    shared_id = context.allocate_id()
    context.shared[shared_id] = selection
    operators, origins = [], []
    for index, (branch, branch_origins) in enumerate(zip(_get_branches(union), union.origins, strict=True)):
        copies = {attribute: context.copy_attribute(attribute) for attribute in selection.attributes}
        operator: Operator = SharedScan(tuple(copies.values()), shared_id, selection.attributes)
        operator = Filter(operator, (build_infix("=", [copies[branch_index], build_integer(index)]),))
        operator = fetch_columns(operator, copies[position], branch.scan, context)
        operator = extend_operator(operator, {add_scan_position(branch.scan, context)[1]: copies[position]})
        for step in branch.steps:
            operator = rebuild_step(step, operator) if isinstance(step, Project) else operator
        deferred_origins = [origin for a, origin in zip(union.outputs, branch_origins, strict=True) if a in deferred]
        operators.append(operator)
        origins.append((*copies.values(), *deferred_origins))
    outputs = (*selection.attributes, *(attribute for attribute in union.outputs if attribute in deferred))
    return UnionAll(tuple(operators), outputs, tuple(origins))
