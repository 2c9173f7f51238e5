"""Groups rows by the SHA-256 digest of a wide key, such as the text, which a derivation can then retain."""

from collections.abc import Collection
from dataclasses import replace

from partita.ir import operators as op
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import AggregateCall, Attribute, SortKey, build_call
from partita.ir.positions import add_row_id
from partita.ir.sharing import list_shared_ids, walk_plan
from partita.ir.types import BLOB, VARCHAR
from partita.model import thresholds
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input, select_attributes

_HYSTERESIS_FACTOR = 4


def digest_wide_keys(
    root: op.Operator, stored_names: Collection[str] | None, context: PlanContext
) -> tuple[op.Operator, tuple[str, ...]]:
    """Also returns the names of those keys.

    The widest key of each of stored_names is digested at any width, because the stored rows' origin can depend on it.
    """
    names: set[str] = set()
    groupings = (node for node in walk_plan(root, context) if isinstance(node, op.Aggregate | op.TopK | op.Window))
    text_keys = (key for node in groupings for key in node.keys if key.type in (VARCHAR, BLOB))
    max_widths = {key.name: key.width for key in sorted(text_keys, key=lambda key: key.width)}

    def is_wide(key: Attribute) -> bool:
        if key.type not in (VARCHAR, BLOB):
            return False
        if stored_names is None:
            return key.width >= thresholds.WIDE_VALUE_BYTES
        if key.name in stored_names:
            return key.width >= min(max_widths[key.name], thresholds.WIDE_VALUE_BYTES / _HYSTERESIS_FACTOR)
        return key.width >= thresholds.WIDE_VALUE_BYTES * _HYSTERESIS_FACTOR

    def rewrite_grouping(operator: op.Operator) -> op.Operator:
        if not isinstance(operator, op.Aggregate | op.TopK | op.Window) or not any(map(is_wide, operator.keys)):
            return operator
        names.update(key.name for key in filter(is_wide, operator.keys))
        digests = Definitions(context)
        keys = tuple(
            digests.define(build_call("sha256", [k], VARCHAR), "digest") if is_wide(k) else k for k in operator.keys
        )
        grouping = replace(operator, child=digests.extend(operator.child), keys=keys)
        if not isinstance(grouping, op.Aggregate) or list_row_inputs(grouping):
            return replace_row_input(grouping, grouping.child, grouping.child)
        child, row_id = add_row_id(grouping.child, context)
        if not grouping.calls:
            return op.TopK(child, keys, (SortKey(row_id),), 1)
        return select_attributes(
            replace(grouping, child=child), AggregateCall("first", (), row_id.type, orders=(SortKey(row_id),))
        )

    for shared_id in list_shared_ids(root, context):
        context.shared[shared_id] = op.transform_bottom_up(context.shared[shared_id], rewrite_grouping)
    return op.transform_bottom_up(root, rewrite_grouping), tuple(sorted(names))
