"""Plans a query for a Delta table, so that a later run costs only what changed. See docs/internals/refresh.md.

Output(query)  becomes  Refresh(projection(Difference(core(derivations), identities in the table's files)))
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import msgspec

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    Attribute,
    build_case,
    build_cast,
    build_coalesce,
    build_null_test,
    find_attributes,
)
from partita.ir.members import split_row_steps
from partita.ir.positions import add_scan_position
from partita.ir.sharing import calls_python, isolate_shared_subplans, share_operator, walk_plan
from partita.ir.types import INTEGER, get_fixed_width
from partita.model import thresholds
from partita.model.plan import POSITION_COLUMN, Column, ParquetOptions, Source
from partita.model.table import KEY_HASH_COLUMN, MEASURE_COLUMN_PREFIX, ORIGIN_ROW_COLUMN, REJECTED_BY_COLUMN, RowLayout
from partita.optimizer.distribution.distribution import derive_distribution
from partita.optimizer.distribution.exchanges import insert_all_exchanges
from partita.optimizer.estimates import estimate_row_count, estimate_width
from partita.optimizer.incremental.derivations import isolate_derivations
from partita.optimizer.incremental.identity import (
    Keys,
    add_identity,
    complete_identity,
    list_comparison_keys,
    may_repeat_identities,
)
from partita.optimizer.incremental.layout import describe_layout, is_compatible
from partita.optimizer.incremental.origins import trace_origins
from partita.optimizer.incremental.projection import (
    Projection,
    apply_projection,
    build_currency_test,
    extract_projection,
)
from partita.optimizer.incremental.summaries import move_summaries_to_scans
from partita.optimizer.incremental.wide_keys import digest_wide_keys
from partita.optimizer.late_materialization.materialize_late import materialize_late
from partita.optimizer.pruning import prune_plan

_MAX_CARRIED_SHARE = 0.25
"""Of the input's decoded bytes. Hashing and exchanging more wide values costs more than writing them."""
_MIN_ROW_WIDTH = 128
_MAX_NARROW_ROW_COUNT = 2_000_000
"""Filtering a larger source of narrower rows again costs less than comparing their identities."""


@dataclass(frozen=True)
class DividedQuery:
    output: op.Output
    projection: Projection
    keys: Keys
    """The comparison partitions the rows by these. Without any, it partitions them by their identity."""
    layout: RowLayout


def divide_query(
    output: op.Output, options: ParquetOptions, stored: RowLayout | None, context: PlanContext
) -> DividedQuery | str:
    """Repeats the choices of the stored layout if that lets rows be reused. Otherwise estimates decide.

    Returns the reason if the rows should get no identities.
    """
    if context.settings.late_materialization == "off":
        return "late materialization is off"
    if context.settings.late_materialization == "auto" and _has_unordered_limit(output):
        return "a LIMIT without ORDER BY reads only the first files"
    original_subplans = dict(context.shared)
    rows, digested_names = digest_wide_keys(output.child, stored.digested_key_names if stored else None, context)
    rows, origins = trace_origins(rows, context)

    def choose_projection(projection: Projection, key_fingerprint: str) -> DividedQuery:
        keys = list_comparison_keys(projection, context).get(key_fingerprint, ())
        layout = msgspec.structs.replace(
            describe_layout(projection, output.names, options, context),
            key_fingerprint=key_fingerprint if keys else "",
            digested_key_names=digested_names,
        )
        return DividedQuery(output, projection, keys, layout)

    def iterate_projections(filter_fingerprints: tuple[str, ...] | None) -> Iterator[Projection]:
        for origin in origins:
            projection = extract_projection(rows, output.columns, origin, filter_fingerprints, context)
            if any(map(projection.list_fetched_columns, origin.branches)):
                yield projection
        yield Projection(rows, output.columns, tuple(dict.fromkeys(output.columns)))

    for projection in iterate_projections(stored.filter_fingerprints) if stored else ():
        if stored and is_compatible(stored, (query := choose_projection(projection, stored.key_fingerprint)).layout):
            return query
    projection = min(iterate_projections(None), key=lambda item: sum(value.width for value in item.carried))
    if context.settings.late_materialization == "auto" and (reason := _find_objection(output, projection, context)):
        context.shared = original_subplans
        return reason
    return choose_projection(projection, _choose_keys(projection, context))


def build_table_plan(query: DividedQuery, table_source_index: int | None, context: PlanContext) -> op.Output:
    """Returns a plan with all its Shuffles. It writes only the difference from the table's files, if they are given.

    Sets the columns of that source.
    """
    root = prune_plan(_build_root(query, table_source_index, context), context)
    assert isinstance(root, op.Output)
    return root


def _build_root(query: DividedQuery, table_source_index: int | None, context: PlanContext) -> op.Output:
    projection = query.projection
    rows, identity = add_identity(_plan_core(projection, query.keys, context), projection, context)
    keys = query.keys or (next(iter(identity.values())),)
    is_compared = table_source_index is not None or may_repeat_identities(projection, context)
    if is_compared and not derive_distribution(rows, context).is_hashed_on(keys):
        rows = op.Shuffle(rows, "hash", keys)
    rows, identity = complete_identity(rows, identity, keys, projection, context)
    hidden_types = {name: attribute.type for name, attribute in identity.items()}
    hidden_types |= {f"{MEASURE_COLUMN_PREFIX}{index}": value.type for index, value in enumerate(projection.measures)}
    hidden_types |= {REJECTED_BY_COLUMN: INTEGER} if projection.filters else {}
    inputs = tuple(dict.fromkeys((*projection.inputs, *identity.values())))
    names = (*query.output.names, *hidden_types)

    def project_rows(added: op.Operator) -> tuple[op.Operator, tuple[Attribute, ...]]:
        return apply_projection(projection, op.Project(added, inputs, {}), tuple(identity.values()), context)

    if table_source_index is None:
        if len(projection.branches) > 1:
            rows = share_operator(op.Shuffle(rows, "prehashed", (identity[KEY_HASH_COLUMN],)), context)
        return op.Output(*project_rows(rows), names)
    columns = {
        name: Attribute(context.allocate_id(), name, data_type, get_fixed_width(data_type) or 0)
        for name, data_type in hidden_types.items()
    }
    scan, position = add_scan_position(_scan_table(table_source_index, tuple(columns.values()), context), context)
    changes = _compare_rows(query, rows, identity, scan, columns, context)
    added = op.Filter(changes, (build_null_test(position, is_null=True),))
    stale = op.Project(op.Filter(changes, (build_null_test(position, is_null=False),)), (position,), {})
    stale_rows = op.Shuffle(stale, "position", (position,))
    return op.Refresh(*project_rows(added), names, stale_rows=stale_rows, table_source_index=table_source_index)


def _has_unordered_limit(output: op.Output) -> bool:
    """Whether the result has only the leading rows of a scan."""
    limit = split_row_steps(output.child)[0]
    is_limit = isinstance(limit, op.TopK) and not limit.keys
    return is_limit and all(key.name == POSITION_COLUMN for key in find_attributes(*limit.operands[:1]))


def _find_objection(output: op.Output, projection: Projection, context: PlanContext) -> str:
    operators = list(walk_plan(output, context))
    sources = [node.source for node in operators if isinstance(node, op.Scan)]
    input_bytes = sum(
        item.estimated_row_count * item.estimate_row_width(item.estimated_column_widths) for item in sources
    )
    wide_values = [value for value in projection.carried if value.width >= thresholds.WIDE_VALUE_BYTES]
    carried_bytes = estimate_row_count(output.child, context) * estimate_width(wide_values)
    if wide_values and carried_bytes > _MAX_CARRIED_SHARE * input_bytes:
        return f"the wide value {wide_values[0].name} does not come from one row of a Parquet file"
    scan = split_row_steps(output.child)[0]
    is_large = isinstance(scan, op.Scan) and scan.source.estimated_row_count > _MAX_NARROW_ROW_COUNT
    if is_large and estimate_width(scan.attributes) < _MIN_ROW_WIDTH and not any(map(calls_python, operators)):
        return "the rows are so narrow that writing them costs less than comparing them"
    return ""


def _build_core(projection: Projection, keys: Keys, context: PlanContext) -> op.Operator:
    columns = tuple(dict.fromkeys((*projection.inputs, *keys)))
    root = prune_plan(op.Output(projection.core, columns, tuple(column.sql for column in columns)), context)
    return prune_plan(move_summaries_to_scans(root, context), context)


def _choose_keys(projection: Projection, context: PlanContext) -> str:
    """Returns the fingerprint of the keys of the core's last stage, so that the comparison needs no exchange."""
    for fingerprint, keys in list_comparison_keys(projection, context).items():
        with isolate_shared_subplans(context):
            core = insert_all_exchanges(_build_core(projection, keys, context), context)
            if estimate_width(keys) < thresholds.WIDE_VALUE_BYTES and derive_distribution(core, context).is_hashed_on(
                keys
            ):
                return fingerprint
    return ""


def _plan_core(projection: Projection, keys: Keys, context: PlanContext) -> op.Operator:
    root = _build_core(projection, keys, context)
    operators = (node for node in walk_plan(root, context) if not isinstance(node, op.Filter | op.Project))
    if any(
        a.width >= thresholds.WIDE_VALUE_BYTES
        for node in operators
        for child in node.children
        for a in child.attributes
    ):
        root = prune_plan(materialize_late(root, context), context)
    return isolate_derivations(root, context).children[0]


def _scan_table(source_index: int, columns: tuple[Attribute, ...], context: PlanContext) -> op.Scan:
    source: Source = msgspec.structs.replace(
        context.sources[source_index],
        columns=tuple(Column(column.name, context.engine.format_type(column.type)) for column in columns),
        estimated_column_widths=context.sources[source_index].estimated_column_widths
        | {c.name: c.width for c in columns},
    )
    context.sources[source_index] = source
    return op.Scan(columns, source_index, source)


def _compare_rows(
    query: DividedQuery,
    rows: op.Operator,
    identity: dict[str, Attribute],
    scan: op.Scan,
    columns: dict[str, Attribute],
    context: PlanContext,
) -> op.SharedScan:
    """Returns the rows that the table's files lack, and the rows of those files that the result lacks."""
    stored: op.Operator = op.Shuffle(scan, "prehashed", (columns[KEY_HASH_COLUMN],))
    pairs = {name: op.JoinKey(attribute, columns[name]) for name, attribute in identity.items()}
    if not query.keys:  # Older rows may have the hash of a key that the query no longer has.
        del pairs[KEY_HASH_COLUMN]
        stored = op.Shuffle(scan, "hash", scan.outputs[:1])
    if query.projection.filters:
        *measures, rejected_by = list(columns.values())[len(identity) :]
        is_current, pair = build_currency_test(query.projection, measures, rejected_by), pairs[ORIGIN_ROW_COLUMN]
        value = build_case([(is_current, pair.right)], build_cast(NULL, pair.right.type))
        stored, current_row = context.define_attribute(stored, "current_row", value)
        pairs[ORIGIN_ROW_COLUMN] = replace(pair, right=current_row)
    difference = op.Difference(rows, stored, tuple(pairs.values()), may_repeat=bool(context.function_identities))
    key_hash = build_coalesce([identity[KEY_HASH_COLUMN], columns[KEY_HASH_COLUMN]])
    changes, routing_hash = context.define_attribute(difference, "key_hash", key_hash)
    return share_operator(op.Shuffle(changes, "prehashed", (routing_hash,)), context)
