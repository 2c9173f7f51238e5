"""Reads a bucketed source by hash range where that saves an exchange."""

from dataclasses import replace

from partita.ir.context import PlanContext
from partita.ir.operators import Operator, Scan, transform_bottom_up, walk_operators
from partita.optimizer.costs import estimate_cost


def use_bucketed_inputs(root: Operator, context: PlanContext) -> Operator:
    """Source.bucketing is set only if manifests prove it for every file.

    All such scans start as bucketed, since a join of two of them gains only then. A scan whose buckets save nothing
    goes back to an ordinary one, whose tasks can be cut at any row group. The rule runs again after late
    materialization, which can shrink the other side of a join until reading by bucket pays.
    """
    bucketed_scans = {
        node: bucketed for node in walk_operators(root) if isinstance(node, Scan) and (bucketed := _add_keys(node))
    }
    if not bucketed_scans:
        return root
    cost = estimate_cost(_replace_scans(root, bucketed_scans), context)
    for scan in list(bucketed_scans):
        other_scans = {node: bucketed for node, bucketed in bucketed_scans.items() if node is not scan}
        other_cost = estimate_cost(_replace_scans(root, other_scans), context)
        if other_cost.total <= cost.total:
            bucketed_scans, cost = other_scans, other_cost
    for scan in bucketed_scans.values():
        key_names = ", ".join(key.name for key in scan.bucket_keys)
        context.notes.append(f"{scan.source.description} is bucketed by {key_names}, so it is read without an exchange")
    return _replace_scans(root, bucketed_scans)


def _add_keys(scan: Scan) -> Scan | None:
    if scan.source.bucketing is None or scan.bucket_keys:
        return None
    attributes = {attribute.name: attribute for attribute in scan.outputs}
    key_names = [column.name for column in scan.source.bucketing.columns]
    if not attributes.keys() >= set(key_names):
        return None
    return replace(scan, bucket_keys=tuple(attributes[name] for name in key_names))


def _replace_scans(root: Operator, scans: dict[Scan, Scan]) -> Operator:
    return transform_bottom_up(root, lambda node: scans.get(node, node) if isinstance(node, Scan) else node)
