"""Lets the columns that a stage only repeats from its first input pass around DuckDB."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from partita.duckdb_adapter.printer import Select
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, find_attributes
from partita.ir.operators import Fetch, Filter, Join, Operator, Project, Scan, find_path, walk_operators
from partita.ir.quoting import unquote_identifier
from partita.ir.sharing import calls_python
from partita.ir.uniqueness import is_unique
from partita.model import thresholds
from partita.model.plan import (
    ROW_INDEX_COLUMN,
    Column,
    ColumnBypass,
    NarrowQuery,
    ScanInput,
    Stage,
)
from partita.optimizer.distribution.distribution import derive_distribution
from partita.optimizer.estimates import estimate_bytes, estimate_unfiltered_bytes, estimate_width
from partita.physical.narrow_queries import ROW_INDEX, build_indexed_select
from partita.physical.streamed_scans import stream_scan


def plan_column_bypass(
    stage: Stage,
    root: Operator,
    probed_root: Operator,
    columns: Sequence[tuple[Attribute, str]],
    routing_keys: Sequence[Attribute],
    inputs: Mapping[Operator, Select],
    context: PlanContext,
) -> Stage:
    """Sets Stage.is_row_wise and Stage.strategy."""
    leaf = root
    while leaf not in inputs:
        if not isinstance(leaf, Filter | Project) and not _is_small_lookup(leaf, inputs, context):
            return stage
        leaf = leaf.children[0]
    stage = replace(stage, is_row_wise=not any(isinstance(step, Join) for step in find_path(root, leaf)))
    leaf_select = inputs[leaf]
    repeatable = set(leaf.attributes)
    origins = {
        index: origin
        for index, (attribute, _) in enumerate(columns)
        if attribute not in routing_keys
        and (origin := _trace_attribute(root, attribute, leaf))
        and origin in repeatable
    }
    stored_width = leaf.source.estimate_row_width(a.name for a in origins.values()) if isinstance(leaf, Scan) else 0
    is_narrow = max(estimate_width(origins.values()), stored_width) < thresholds.BYPASSED_ROW_BYTES
    if not origins or (is_narrow and not isinstance(leaf, Fetch)):
        return stage
    if isinstance(leaf, Scan):
        if not isinstance(item := stage.inputs[0], ScanInput):
            return stage
        item, streamed_select = stream_scan(root, leaf, item, leaf_select)
        if not item.is_streamed:
            return stage
        stage, inputs = replace(stage, inputs=(item, *stage.inputs[1:])), {**inputs, leaf: streamed_select}
    computed = [column for index, column in enumerate(columns) if index not in origins]
    read_attributes = find_attributes(*(value for value, _ in computed))
    for step in find_path(root, leaf):
        read_attributes |= find_attributes(*(step.definitions.values() if isinstance(step, Project) else step.operands))
    select = build_indexed_select(probed_root, inputs, ROW_INDEX_COLUMN, set(origins.values()) - read_attributes)
    names = {index: unquote_identifier(leaf_select.values[origin]) for index, origin in origins.items()}
    query = NarrowQuery(
        select.format_query([(ROW_INDEX, ROW_INDEX_COLUMN), *computed]),
        tuple(Column(unquote_identifier(name), context.engine.format_type(value.type)) for value, name in computed),
    )
    return replace(stage, strategy=ColumnBypass(query, names), divided_sql=None, fallback_sql=None)


def _is_small_lookup(operator: Operator, inputs: Mapping[Operator, Select], context: PlanContext) -> bool:
    """Whether operator is a join that repeats no left row, and whose right side is cheap to evaluate for each batch."""
    if (
        not isinstance(operator, Join)
        or operator.kind == "full"
        or not derive_distribution(operator.right, context).is_single
    ):
        return False
    input_bytes = sum(estimate_unfiltered_bytes(leaf, context) for leaf in inputs if find_path(operator.right, leaf))
    has_one_match = operator.is_existence_test or is_unique(operator.right, set(), context)
    return (
        has_one_match
        and input_bytes + estimate_bytes(operator.right, context) <= thresholds.MAX_LOOKUP_BYTES
        and not any(map(calls_python, walk_operators(operator.right)))
    )


def _trace_attribute(operator: Operator, attribute: Attribute, leaf: Operator) -> Attribute | None:
    """Returns the attribute that it repeats, which belongs to leaf unless a join adds it."""
    while operator is not leaf:
        value = operator.definitions.get(attribute, attribute) if isinstance(operator, Project) else attribute
        if not isinstance(value, Attribute):
            return None
        operator, attribute = operator.children[0], value
    return attribute
