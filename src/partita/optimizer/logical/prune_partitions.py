"""Removes from a scan the files whose hive partition values fail its filter, so that no task opens them."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.expressions import build_infix, find_attributes
from partita.ir.operators import Filter, Operator, Scan, transform_bottom_up
from partita.ir.sharing import calls_python
from partita.model.plan import POSITION_COLUMN
from partita.sources.partitions import list_partition_columns, select_partitions


def prune_partitions(root: Operator, context: PlanContext) -> Operator:
    """The filter stays, but no longer shrinks the estimates. The scan gets a source of its own.

    A scan that already has positions is left alone, because another scan may rely on seeing the same ones.
    """
    return transform_bottom_up(root, lambda node: _prune_scan(node, context) if isinstance(node, Filter) else node)


def _prune_scan(operator: Filter, context: PlanContext) -> Filter:
    scan = operator.child
    if not isinstance(scan, Scan) or any(attribute.name == POSITION_COLUMN for attribute in scan.outputs):
        return operator
    listing = context.listings[scan.source_index]
    names = list_partition_columns(scan.source, listing)
    keys = {attribute for attribute in scan.outputs if attribute.name in names}
    predicates = [
        predicate
        for predicate in operator.predicates
        if set() < find_attributes(predicate) <= keys and not calls_python(Filter(scan, (predicate,)))
    ]
    if not predicates:
        return operator
    aliases = {attribute.sql: attribute.name for attribute in find_attributes(*predicates)}
    condition = build_infix("AND", predicates).sql
    source, files = select_partitions(context.engine, scan.source, listing, aliases, condition)
    context.sampled_selectivities.update(dict.fromkeys(predicates, 1.0))
    if len(files) == len(listing):
        return operator
    context.notes.append(
        f"The partition filter keeps {len(files):,} of the {len(listing):,} files of {source.description}"
    )
    context.sources.append(source)
    context.listings.append(files)
    return replace(operator, child=replace(scan, source_index=len(context.sources) - 1, source=source))
