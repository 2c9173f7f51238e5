"""Writes an output from the stage that computes its shared subplan, so that its rows need no exchange."""

from collections import defaultdict

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, build_infix
from partita.ir.members import build_member_root, list_member_branches, split_row_steps
from partita.ir.sharing import walk_plan


def insert_tees(root: op.Operator, context: PlanContext) -> op.Operator:
    """Applies to each unordered Output whose steps merge_readers has moved into a subplan."""
    if not list_member_branches(root):
        return root
    branches = []
    targets: dict[int, list[op.TeeTarget]] = defaultdict(list)
    for output in list_member_branches(root):
        assert isinstance(output, op.Output)
        scan, steps = split_row_steps(output.child)
        if isinstance(scan, op.SharedScan) and (target := _describe_target(output, scan, steps)):
            targets[scan.shared_id].append(target)
        else:
            branches.append(output)
    tee_branches = [op.SharedScan((), shared_id, ()) for shared_id in targets]
    root = build_member_root([*tee_branches, *branches])
    for branch in tee_branches:
        rows, condition = context.shared[branch.shared_id], None
        if conditions := _list_reader_conditions(root, branch, context):
            rows, condition = context.define_attribute(rows, "is_forwarded", build_infix("OR", conditions))
        context.shared[branch.shared_id] = op.Tee(rows, tuple(targets[branch.shared_id]), condition)
    return root


def _describe_target(
    output: op.Output, scan: op.SharedScan, steps: list[op.Filter | op.Project]
) -> op.TeeTarget | None:
    origins = dict(zip(scan.outputs, scan.origins, strict=True))
    condition = _find_condition(steps[0]) if steps else None
    if output.orders or any(isinstance(step, op.Filter) or step.definitions for step in steps[bool(condition) :]):
        return None
    return op.TeeTarget(output.member_index, tuple(origins[column] for column in output.columns), condition)


def _list_reader_conditions(root: op.Operator, branch: op.SharedScan, context: PlanContext) -> list[Attribute]:
    """Returns none if a reader of the subplan needs all its rows."""
    operators = list(walk_plan(root, context))
    conditions = {node.children[0]: condition for node in operators if (condition := _find_condition(node))}
    scans = (node for node in operators if isinstance(node, op.SharedScan) and node is not branch)
    readers = [scan for scan in scans if scan.shared_id == branch.shared_id]
    return [conditions[reader] for reader in readers] if conditions.keys() >= set(readers) else []


def _find_condition(operator: op.Operator) -> Attribute | None:
    """If operator filters a SharedScan on one attribute, returns the origin of that."""
    match operator:
        case op.Filter(child=op.SharedScan() as scan, predicates=(Attribute() as flag,)):
            return scan.origins[scan.outputs.index(flag)]
    return None
