"""The root of a plan with several outputs: an Output without columns, over a union of the branches that write them."""

from collections.abc import Iterable

from partita.ir.operators import Filter, Operator, Output, Project, UnionAll


def build_member_root(branches: Iterable[Operator]) -> Output:
    """Each branch is an Output, or a SharedScan without attributes of a subplan that ends in a Tee."""
    branches = tuple(branches)
    return Output(UnionAll(branches, (), ((),) * len(branches)), (), ())


def list_member_branches(root: Operator) -> tuple[Operator, ...]:
    """Returns none for a plan with one output, and for a shared subplan."""
    return root.child.children if isinstance(root, Output) and not root.columns else ()


def split_row_steps(operator: Operator) -> tuple[Operator, list[Filter | Project]]:
    """Returns the first operator below the filters and projections at operator, and those from the lowest up."""
    steps: list[Filter | Project] = []
    while isinstance(operator, Filter | Project):
        steps.insert(0, operator)
        operator = operator.child
    return operator, steps
