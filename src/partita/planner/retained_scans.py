"""Lets the next full run skip a scan that reduces text to narrow values, so that it reads the text only once."""

from partita.ir.context import PlanContext
from partita.ir.members import list_member_branches
from partita.ir.operators import Fetch, Operator, Scan, Shuffle, walk_operators
from partita.ir.sharing import isolate_shared_subplans, walk_plan
from partita.optimizer.distribution.exchanges import insert_all_exchanges
from partita.optimizer.incremental.derivations import isolate_derivations
from partita.optimizer.late_materialization.lineage import has_wide_attribute
from partita.physical.retention import find_retained_derivation


def insert_retainable_exchanges(root: Operator, context: PlanContext) -> Operator:
    """Like insert_all_exchanges. A union, a join or the clock in a scan's stage would prevent its retention.

    A stage of its own exchanges more rows and may reduce no hot key, so only a scan of wide columns is a reason.
    """
    nodes = list(walk_plan(root, context))
    scans, is_fetched = [node for node in nodes if isinstance(node, Scan)], any(isinstance(n, Fetch) for n in nodes)
    is_supported = not list_member_branches(root) and not any(scan.bucket_keys for scan in scans)
    if is_fetched and is_supported and any(map(has_wide_attribute, scans)):
        with isolate_shared_subplans(context):
            plain_count = _count_retained_wide_scans(insert_all_exchanges(root, context), context)
        with isolate_shared_subplans(context):
            isolated_count = _count_retained_wide_scans(isolate_derivations(root, (), context), context)
        if isolated_count > plain_count:
            return isolate_derivations(root, (), context)
    return insert_all_exchanges(root, context)


def _count_retained_wide_scans(root: Operator, context: PlanContext) -> int:
    shuffles = (node for node in walk_plan(root, context) if isinstance(node, Shuffle))
    retained = (shuffle for shuffle in shuffles if find_retained_derivation(shuffle, context))
    nodes = (node for shuffle in retained for node in walk_operators(shuffle))
    return sum(isinstance(node, Scan) and has_wide_attribute(node) for node in nodes)
