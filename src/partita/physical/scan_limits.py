"""Finds the stages whose LIMIT is met by the leading rows of their scan."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from partita.ir.expressions import SortKey
from partita.ir.operators import ORDINAL_NAME, Filter, Join, Operator, Project, Scan, TopK, Unnest
from partita.model.plan import POSITION_COLUMN, BucketedInput, PlainSql, ScanInput, Stage


def plan_scan_limit(root: Operator) -> tuple[Operator, int | None]:
    """Returns the operators of a stage, without a sort that only restores the scan's order, and Stage.row_limit."""
    if isinstance(root, Project):
        child, row_limit = plan_scan_limit(root.child)
        return (root if child is root.child else replace(root, child=child)), row_limit
    if not isinstance(root, TopK) or root.keys or not root.is_partial:
        return root, None
    path = [root.child]
    while isinstance(step := path[-1], Filter | Project | Unnest) or (isinstance(step, Join) and step.kind != "full"):
        path.append(step.children[0])
    *steps, scan = path
    if not isinstance(scan, Scan) or scan.bucket_keys:
        return root, None
    scan_order = tuple(SortKey(attribute) for attribute in scan.outputs if attribute.name == POSITION_COLUMN)
    if root.orders[:1] not in ((), scan_order):
        return root, None
    ordinals = [a for step in reversed(steps) if isinstance(step, Unnest) for a in step.lists if a.name == ORDINAL_NAME]
    has_join = any(isinstance(step, Join) for step in steps)
    is_sorted = root.orders == (*scan_order, *map(SortKey, ordinals)) and not has_join
    return (replace(root, orders=()) if is_sorted else root), root.count


def drop_limits_of_shared_sources(stages: Sequence[Stage]) -> list[Stage]:
    """A limit also ends the snapshot of its source, which any other scan needs in full."""
    scans = [[item.source_index for item in s.inputs if isinstance(item, ScanInput | BucketedInput)] for s in stages]
    scan_counts = Counter(index for indexes in scans for index in indexes)
    return [
        stage
        if stage.row_limit is None or sum(scan_counts[index] for index in indexes) == 1
        else msgspec.structs.replace(stage, strategy=PlainSql())
        for stage, indexes in zip(stages, scans, strict=True)
    ]
