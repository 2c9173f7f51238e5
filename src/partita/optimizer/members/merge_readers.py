"""Moves the filters and projections of all readers of a source or shared subplan into one shared subplan."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace

from partita.ir import operators as op
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import NULL, TRUE, Attribute, Expression, build_case, build_cast, build_null_test
from partita.ir.members import build_member_root, list_member_branches, split_row_steps
from partita.ir.sharing import (
    calls_python,
    copy_operator,
    list_shared_ids,
    list_subplans,
    replace_all_in_plan,
    share_operator,
    skips_invalid_rows,
)
from partita.ir.types import ScalarType, contains_type
from partita.ir.widths import estimate_input_width
from partita.model import thresholds
from partita.optimizer.estimates import estimate_width
from partita.optimizer.logical.prune_partitions import prune_partitions
from partita.optimizer.logical.push_filters import push_filters
from partita.optimizer.members.merged_steps import MergedSteps
from partita.optimizer.pruning import prune_plan


@dataclass(frozen=True)
class _Reader:
    consumer: op.Operator
    operator: op.Operator
    """A child of consumer: steps over leaf."""
    leaf: op.Operator
    steps: Sequence[op.Filter | op.Project]


def merge_readers(root: op.Operator, context: PlanContext) -> op.Operator:
    """Each reader is left with a filter on one attribute, which tells the rows that it selects.

    Project(f(x), Filter(p, Scan)) and Filter(q, Scan)  both read  Project(p, q, CASE WHEN p THEN f(x) END, Scan)
    """
    if not (branches := list_member_branches(root)):
        return root
    root = build_member_root(part for branch in branches for part in _split_union(branch, context))
    root = op.transform_bottom_up(root, lambda operator: _extract_wide_arguments(operator, context))
    root = prune_plan(root, context)
    root = _merge_shared_readers(root, context)
    replacements: dict[op.Operator, op.Operator] = {}
    for readers in _group_scan_readers(root, context):
        columns = {a.name: context.copy_attribute(a) for reader in readers for a in reader.leaf.attributes}
        scan = readers[0].leaf
        assert isinstance(scan, op.Scan)
        shared_id = share_operator(replace(scan, outputs=tuple(columns.values())), context).shared_id
        inputs = {reader: {a: columns[a.name] for a in reader.leaf.attributes} for reader in readers}
        replacements |= _merge_into_subplan(shared_id, inputs, context)
    return replace_all_in_plan(root, replacements, context)


def _merge_shared_readers(root: op.Operator, context: PlanContext) -> op.Operator:
    """Visits each subplan after all that read it, because merging its readers changes its own."""
    inputs: dict[int, dict[_Reader, dict[Attribute, Attribute]]] = defaultdict(dict)
    replacements: dict[op.Operator, op.Operator] = {}

    def add_readers(subplan: op.Operator) -> None:
        for reader in _find_readers([subplan]):
            if isinstance(leaf := reader.leaf, op.SharedScan):
                inputs[leaf.shared_id][reader] = dict(zip(leaf.outputs, leaf.origins, strict=True))

    add_readers(root)
    for shared_id in reversed(list_shared_ids(root, context)):
        if len(inputs[shared_id]) > 1 and all(map(_is_exchangeable, inputs[shared_id])):
            replacements |= _merge_into_subplan(shared_id, inputs[shared_id], context)
        add_readers(context.shared[shared_id])
    return replace_all_in_plan(root, replacements, context)


def _merge_into_subplan(
    shared_id: int, inputs: Mapping[_Reader, Mapping[Attribute, Attribute]], context: PlanContext
) -> dict[op.Operator, op.Operator]:
    """Returns the replacement of each reader.

    inputs has all readers of the subplan, each with the subplan's attribute for every one of its leaf.
    """
    merged, guards, replacements = MergedSteps(context), [], {}
    for reader, attributes in inputs.items():
        rows = merged.add_reader(attributes, reader.steps)
        conditions = [merged.compute_condition(rows.guard)] if rows.guard else []
        outputs, flags = reader.operator.attributes, tuple(map(context.copy_attribute, conditions))
        origins = (merged.compute_value(rows.symbols[output], rows.guard) for output in outputs)
        scan = op.SharedScan((*outputs, *flags), shared_id, (*origins, *conditions))
        replacements[reader.operator] = op.filter_operator(scan, flags)
        guards.append(rows.guard)
    definition = push_filters(merged.filter_rows(context.shared[shared_id], guards), context)
    context.shared[shared_id] = merged.extend_rows(prune_partitions(definition, context, is_whole_plan=False))
    context.merged_ids.add(shared_id)
    return replacements


def _find_readers(subplans: Sequence[op.Operator]) -> Iterator[_Reader]:
    nodes = (node for subplan in subplans for node in op.walk_operators(subplan))
    consumers = (node for node in nodes if not isinstance(node, op.Filter | op.Project))
    for consumer in (*consumers, *(op.Unary(subplan) for subplan in subplans if not isinstance(subplan, op.Output))):
        for child in consumer.children:
            leaf, steps = split_row_steps(child)
            yield _Reader(consumer, child, leaf, tuple(steps))


def _group_scan_readers(root: op.Operator, context: PlanContext) -> list[list[_Reader]]:
    """Scans with equal partition filters have sources of their own, which are equal."""
    sources = list(zip(context.sources, context.listings, strict=True))
    groups: dict[int, list[_Reader]] = defaultdict(list)
    for reader in _find_readers(list_subplans(root, context)):
        if isinstance(reader.leaf, op.Scan) and not skips_invalid_rows(reader.leaf) and _gains_from_sharing(reader):
            groups[sources.index(sources[reader.leaf.source_index])].append(reader)
    return [readers for readers in groups.values() if len(readers) > 1]


def _gains_from_sharing(reader: _Reader) -> bool:
    """A reader that is no unordered output gets its rows from an exchange. For wide rows, a second scan costs less."""
    consumer = reader.consumer
    if not _is_exchangeable(reader) or (isinstance(consumer, op.TopK) and not consumer.operands):
        return False  # A LIMIT ends its own scan early.
    if (isinstance(consumer, op.Output) and not consumer.orders) or any(map(calls_python, reader.steps)):
        return True
    is_summary = (
        isinstance(consumer, op.Aggregate) or estimate_width(reader.leaf.attributes) >= thresholds.WIDE_VALUE_BYTES
    )
    return is_summary and estimate_width(reader.operator.attributes) < thresholds.WIDE_VALUE_BYTES


def _is_exchangeable(reader: _Reader) -> bool:
    return not any(contains_type(attribute.type, ScalarType.VARIANT) for attribute in reader.operator.attributes)


def _split_union(output: op.Operator, context: PlanContext) -> Iterator[op.Operator]:
    """Gives each branch of an unordered UNION ALL its own Output to the same member."""
    assert isinstance(output, op.Output)
    union, steps = split_row_steps(output.child)
    if output.orders or not isinstance(union, op.UnionAll):
        yield output
        return
    for branch, origins in zip(union.branches, union.origins, strict=True):
        renames = {result: origin for result, origin in zip(union.outputs, origins, strict=True) if result != origin}
        operator: op.Operator = op.Project(branch, union.outputs, renames)
        for step in (*steps, output):
            operator = step.replace_children([operator])
        yield from _split_union(copy_operator(operator, context)[0], context)


def _extract_wide_arguments(operator: op.Operator, context: PlanContext) -> op.Operator:
    """Makes the argument of sum(length(text)) a projection, so that the aggregate does not read the text."""
    if not isinstance(operator, op.Aggregate):
        return operator
    definitions = Definitions(context)

    def extract_value(value: Expression) -> Expression:
        return (
            definitions.define(value, "argument")
            if estimate_input_width(value) >= thresholds.WIDE_VALUE_BYTES
            else value
        )

    calls = {}
    for result, call in operator.calls.items():
        arguments = call.arguments
        if call.name == "count" and not call.is_distinct:
            tests = (build_null_test(argument, is_null=False) for argument in arguments)
            arguments = tuple(build_case([(test, TRUE)], build_cast(NULL, TRUE.type)) for test in tests)
        condition = call.filter and extract_value(call.filter)
        calls[result] = replace(call, arguments=tuple(map(extract_value, arguments)), filter=condition)
    return replace(operator, child=definitions.extend(operator.child), calls=calls)
