"""Groups rows by the SHA-256 digest of a wide key, such as the text, which a derivation can then retain."""

from collections.abc import Collection
from dataclasses import replace

from partita.ir import operators as op
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import AggregateCall, Attribute, SortKey, build_call
from partita.ir.positions import add_row_id
from partita.ir.sharing import list_shared_ids
from partita.ir.types import BLOB, VARCHAR
from partita.model import thresholds
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input, select_attributes

_HYSTERESIS_FACTOR = 4


def digest_wide_keys(
    root: op.Operator, stored_names: Collection[str] | None, context: PlanContext
) -> tuple[op.Operator, tuple[str, ...]]:
    """Also returns the names of those keys. Only a very different width reverses the choice of stored_names."""
    names: set[str] = set()

    def is_wide(key: Attribute) -> bool:
        factor = 1 if stored_names is None else _HYSTERESIS_FACTOR ** (1 if key.name in stored_names else -1)
        return key.type in (VARCHAR, BLOB) and key.width * factor >= thresholds.WIDE_VALUE_BYTES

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
