"""Finds the Parquet rows from which the rows of a result come, and the values that those rows determine."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from itertools import accumulate, compress

from partita.ir import operators as op
from partita.ir.context import PlanContext
from partita.ir.expressions import (
    NULL,
    Attribute,
    Call,
    Expression,
    build_cast,
    build_coalesce,
    build_infix,
    build_integer,
    build_null_test,
    find_attributes,
)
from partita.ir.positions import add_scan_position, add_virtual_column
from partita.ir.sharing import read_shared_attribute, rename_shared_attributes, walk_plan
from partita.ir.stack import call_with_free_stack
from partita.ir.types import UBIGINT, ScalarType, contains_type, get_fixed_width
from partita.ir.uniqueness import is_lookup_join, is_unique
from partita.model.plan import ROW_GROUP_ID_COLUMN
from partita.optimizer.estimates import estimate_width
from partita.optimizer.fingerprints import Fingerprints, fingerprint_column, fingerprint_expression, is_repeatable
from partita.optimizer.late_materialization.row_flow import list_row_inputs, replace_row_input

_MAX_REPEATED_BRANCH_COUNT = 32
"""A shared subplan has a branch for each path to a scan, and a chain of n that are each read twice has 2^n paths."""


@dataclass(frozen=True)
class Branch:
    """The rows of one scan."""

    scan: op.Scan
    fingerprints: Fingerprints
    """Of the scan's stored columns, and of the definitions."""
    definitions: Mapping[Attribute, Expression] = field(default_factory=dict)
    selectors: Mapping[Attribute, int | bool] = field(default_factory=dict)
    """Attributes that tell this branch from others: their value, or whether they have one."""

    def build_conditions(self) -> list[Expression]:
        return [
            build_null_test(name, is_null=not index)
            if isinstance(index, bool)
            else build_infix("=", [name, build_integer(index)])
            for name, index in self.selectors.items()
        ]

    def add_definitions(self, definitions: Mapping[Attribute, Expression], context: PlanContext) -> "Branch":
        added = {attribute: value for attribute, value in definitions.items() if attribute != value}
        fingerprints = {
            a: fingerprint_expression(value, self.fingerprints, context) or "" for a, value in added.items()
        }
        return replace(
            self, fingerprints={**self.fingerprints, **fingerprints}, definitions={**self.definitions, **added}
        )


@dataclass(frozen=True)
class Origin:
    """Each row of an operator holds one unchanged row of one of the branches."""

    position: Attribute
    row_group_id: Attribute
    branches: tuple[Branch, ...]
    derived: frozenset[Attribute]
    """The operator's attributes that depend on that row alone."""
    mixed: Mapping[Attribute, Expression] = field(default_factory=dict)
    """Definitions that combine the row's variable-width values with other attributes."""
    is_unique: bool = True
    """No two rows have one branch and position."""

    @property
    def selectors(self) -> tuple[Attribute, ...]:
        return tuple(dict.fromkeys(attribute for branch in self.branches for attribute in branch.selectors))

    @property
    def has_null_positions(self) -> bool:
        return any(value is False for branch in self.branches for value in branch.selectors.values())

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return (self.position, self.row_group_id, *self.selectors)

    def find_derivable_attributes(self, columns: Sequence[Attribute]) -> set[Attribute]:
        """Returns the derived attributes that a reader of the output columns could compute."""
        derivable = set(self.derived)
        for branch in self.branches:
            known = {branch.fingerprints[column] for column in columns if column in self.derived}
            for attribute, value in branch.definitions.items():
                if all(branch.fingerprints[item] in known for item in find_attributes(value)):
                    known.add(branch.fingerprints[attribute])
            derivable = {attribute for attribute in derivable if branch.fingerprints[attribute] in known}
        return derivable


_Traced = tuple[op.Operator, list[Origin]]


def trace_origins(operator: op.Operator, context: PlanContext) -> _Traced:
    """Returns operator with the attributes of all its origins, and with every attribute that a projection dropped."""
    max_branch_count = _MAX_REPEATED_BRANCH_COUNT + sum(isinstance(n, op.Scan) for n in walk_plan(operator, context))
    # A branch keeps the definitions of a shared subplan, whose ids must not also name the values of another row.
    return _Tracer(context, max_branch_count).trace_operator(rename_shared_attributes(operator, context))


@dataclass
class _Tracer:
    context: PlanContext
    max_branch_count: int
    """Of a shared subplan's origins, only the first ones with up to this many branches in total are kept."""
    shared_origins: dict[int, list[Origin]] = field(default_factory=dict)

    def trace_operator(self, operator: op.Operator) -> _Traced:
        match operator:
            case op.Scan() if operator.source.has_row_groups:
                return self._trace_scan(operator)
            case op.SharedScan():
                return self._trace_shared_scan(operator)
            case op.UnionAll():
                return self._trace_union(operator)
        result, origins = operator, []
        for child in list_row_inputs(operator):
            traced_child, child_origins = self.trace_operator(child)
            result = replace_row_input(result, child, traced_child)
            is_repeated = _may_repeat_rows(operator, child)
            origins += [replace(origin, is_unique=False) if is_repeated else origin for origin in child_origins]
        if isinstance(result, op.Join) and result.kind == "left":
            right, candidates = self.trace_operator(result.right)
            result = replace(result, right=right)
            for origin in (item for item in candidates if not item.has_null_positions):
                result, origin = self._add_unmatched_branch(result, origin)
                origins.append(origin)
        if isinstance(operator, op.Project):
            origins = [self._add_definitions(origin, operator.definitions) for origin in origins]
        return result, origins

    def _trace_scan(self, scan: op.Scan) -> _Traced:
        scan, position = add_scan_position(scan, self.context)
        scan, row_group_id = add_virtual_column(scan, ROW_GROUP_ID_COLUMN, self.context)
        fingerprints = {
            column: fingerprint_column(scan.source, column)
            for column in scan.outputs
            if column not in (position, row_group_id) and not contains_type(column.type, ScalarType.VARIANT)
        }
        branch = Branch(replace(scan, outputs=tuple(fingerprints)), fingerprints)
        return scan, [Origin(position, row_group_id, (branch,), frozenset(fingerprints))]

    def _add_definitions(self, origin: Origin, definitions: Mapping[Attribute, Expression]) -> Origin:
        repeatable = {a: value for a, value in definitions.items() if is_repeatable(value, self.context)}
        derived = {a: value for a, value in repeatable.items() if find_attributes(value) <= origin.derived}
        mixed = {a: value for a, value in repeatable.items() if a not in derived and _needs_fetch(value, origin)}
        return replace(
            origin,
            branches=tuple(branch.add_definitions(derived, self.context) for branch in origin.branches),
            derived=origin.derived.union(derived),
            mixed={**origin.mixed, **mixed},
        )

    def _add_unmatched_branch(self, join: op.Operator, origin: Origin) -> tuple[op.Operator, Origin]:
        """origin belongs to the right side of a left join."""
        value = build_coalesce([origin.row_group_id, build_integer(0, UBIGINT)])
        join, row_group_id = self.context.define_attribute(join, "row_group_id", value)
        nulls = {attribute: build_cast(NULL, attribute.type) for attribute in origin.derived}
        unmatched = Branch(replace(origin.branches[0].scan, outputs=()), {}, {}, {origin.position: False})
        branches = [
            replace(branch, selectors={**branch.selectors, origin.position: True}) for branch in origin.branches
        ]
        branches.append(unmatched.add_definitions(nulls, self.context))
        return join, Origin(origin.position, row_group_id, tuple(branches), origin.derived, {}, is_unique=False)

    def _trace_shared_scan(self, scan: op.SharedScan) -> _Traced:
        shared_id, shared = scan.shared_id, self.context.shared
        if shared_id not in self.shared_origins:
            shared[shared_id], candidates = call_with_free_stack(self.trace_operator, shared[shared_id])
            totals = accumulate(len(origin.branches) for origin in candidates)
            self.shared_origins[shared_id] = list(compress(candidates, (n <= self.max_branch_count for n in totals)))
        origins = []
        for origin in self.shared_origins[shared_id]:
            names = {}
            for attribute in origin.attributes:
                scan, names[attribute] = read_shared_attribute(scan, attribute, self.context)
            origins.append(self._rename_origin(origin, names, scan.outputs, scan.origins))
        return scan, origins

    def _trace_union(self, union: op.UnionAll) -> _Traced:
        children, origins = [], []
        for child, columns in zip(union.branches, union.origins, strict=True):
            child, candidates = self.trace_operator(child)
            if not (candidates := [origin for origin in candidates if not origin.has_null_positions]):
                return union, []
            children.append(child)
            origins.append(max(candidates, key=lambda origin: estimate_width(origin.derived.intersection(columns))))
        position, row_group_id = map(self.context.copy_attribute, origins[0].attributes[:2])
        union_index = self.context.create_attribute("branch", build_integer(0))
        inner_indexes = {a: self.context.copy_attribute(a) for origin in origins for a in origin.selectors}
        rows, branches = [], []
        for index, (origin, columns) in enumerate(zip(origins, union.origins, strict=True)):
            child, constant = self.context.define_attribute(children[index], "branch", build_integer(index))
            inner_values = (a if a in origin.selectors else constant for a in inner_indexes)
            rows.append((*columns, origin.position, origin.row_group_id, constant, *inner_values))
            names = {origin.position: position, origin.row_group_id: row_group_id, **inner_indexes}
            children[index], origins[index] = child, self._rename_origin(origin, names, union.outputs, columns)
            branches += [
                replace(branch, selectors={**branch.selectors, union_index: index})
                for branch in origins[index].branches
            ]
        outputs = (*union.outputs, position, row_group_id, union_index, *inner_indexes.values())
        derived = frozenset.intersection(*(origin.derived for origin in origins))
        origin = Origin(position, row_group_id, tuple(branches), derived, {}, all(o.is_unique for o in origins))
        return op.UnionAll(tuple(children), outputs, tuple(rows)), [origin]

    def _rename_origin(
        self,
        origin: Origin,
        names: Mapping[Attribute, Attribute],
        outputs: Sequence[Attribute],
        inputs: Sequence[Attribute],
    ) -> Origin:
        """names replaces origin.attributes, and outputs[i] is inputs[i]."""
        aliases = {output: value for output, value in zip(outputs, inputs, strict=True) if value in origin.derived}
        branches = tuple(
            replace(
                branch.add_definitions(aliases, self.context),
                selectors={names[attribute]: index for attribute, index in branch.selectors.items()},
            )
            for branch in origin.branches
        )
        position, row_group_id = names[origin.position], names[origin.row_group_id]
        return Origin(position, row_group_id, branches, frozenset(aliases), {}, origin.is_unique)


def _may_repeat_rows(operator: op.Operator, child: op.Operator) -> bool:
    if not isinstance(operator, op.Join):
        return isinstance(operator, op.Unnest)
    if child is operator.left:
        return not is_lookup_join(operator)
    return not is_unique(operator.left, {key.left for key in operator.keys})


def _needs_fetch(value: Expression, origin: Origin) -> bool:
    """Whether the core could compute value only from a variable-width value of the source row."""
    if (inputs := find_attributes(value)) <= origin.derived:
        return bool(inputs) and not get_fixed_width(value.type)
    if isinstance(value, Call):
        return any(_needs_fetch(argument, origin) for argument in value.arguments)
    return value in origin.mixed
