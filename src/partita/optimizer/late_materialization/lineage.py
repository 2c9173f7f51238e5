"""Traces attributes to the source rows that they come from, and computes them again from those rows' positions."""

from collections.abc import Mapping, Set
from dataclasses import dataclass, field, replace
from typing import Literal as TypeLiteral

from partita.ir.context import PlanContext
from partita.ir.expressions import (
    Attribute,
    Call,
    Expression,
    Literal,
    build_infix,
    build_integer,
    find_attributes,
    substitute_attributes,
    walk_expression,
)
from partita.ir.operators import (
    Fetch,
    Filter,
    Join,
    JoinKey,
    Operator,
    Project,
    Scan,
    SharedScan,
    UnionAll,
    extend_operator,
    measure_depth,
)
from partita.ir.positions import add_row_id, add_scan_position
from partita.ir.sharing import (
    VisitBudget,
    calls_python,
    copy_operator,
    list_open_recursion_ids,
    read_shared_attribute,
    share_operator,
)
from partita.ir.stack import call_with_free_stack
from partita.ir.types import INTEGER, ScalarType, contains_type
from partita.ir.uniqueness import is_unique
from partita.ir.widths import estimate_input_width
from partita.model import thresholds
from partita.model.plan import ROW_GROUP_ID_COLUMN, is_table_label
from partita.optimizer.estimates import estimate_width
from partita.optimizer.fingerprints import is_repeatable
from partita.optimizer.late_materialization.row_flow import (
    is_row_wise,
    list_row_inputs,
    replace_row_input,
)


@dataclass(frozen=True)
class Lineage:
    operator: Operator
    """The traced operator, with position and branch added."""
    position: Attribute
    derived: Set[Attribute]
    """The attributes that the recipes compute."""
    recipes: tuple[Operator, ...]
    """Projections over a Scan or a SharedScan with row ids, one for each branch of a union.

    They may read attributes that are not derived.
    """
    branch: Attribute | None = None
    """With several recipes: the index of each row's recipe."""


Origin = TypeLiteral["source", "new_exchange", "shared_subplan"]


def trace_lineage(operator: Operator, context: PlanContext, origin: Origin = "source") -> Lineage | None:
    """Follows the widest input of each join, through shared subplans and unions, down to Parquet sources.

    With "new_exchange", it ends at the last operator that computes a wide value or reads one from another format. That
    operator becomes a shared subplan, and the positions are its row ids. With "shared_subplan", it ends at the first
    existing one after that operator.
    """
    return _Tracer(context, origin).trace_operator(operator, frozenset())


def fetch_derived_attributes(lineage: Lineage, context: PlanContext) -> Operator:
    """Returns the rows of lineage.operator without reading a derived attribute from it."""
    carried = tuple(attribute for attribute in lineage.operator.attributes if attribute not in lineage.derived)
    rows = Project(lineage.operator, carried, {})
    if lineage.branch is None or _are_recipes_equal(lineage):
        return _apply_recipe(lineage.recipes[0], rows, lineage.position)
    shared_rows, outputs = share_operator(rows, context), lineage.operator.attributes
    branches, origins = [], []
    for index, recipe in enumerate(lineage.recipes):
        branch_rows = Filter(shared_rows, (build_infix("=", [lineage.branch, build_integer(index)]),))
        branch, copies = copy_operator(_apply_recipe(recipe, branch_rows, lineage.position), context)
        branches.append(branch)
        origins.append(tuple(copies[attribute] for attribute in outputs))
    return UnionAll(tuple(branches), outputs, tuple(origins))


def _are_recipes_equal(lineage: Lineage) -> bool:
    numbers: dict[object, Literal] = {}

    def number_values(recipe: Operator) -> dict[Attribute, Literal]:
        """Equal expressions over equal source columns get equal numbers."""
        if isinstance(recipe, Scan):
            known, values = {}, dict[Attribute, object]({a: (recipe.source_index, a.name) for a in recipe.outputs})
        else:
            assert isinstance(recipe, Project)
            known = number_values(recipe.child)
            values = {a: substitute_attributes(value, known) for a, value in recipe.definitions.items()}
        return known | {
            a: numbers.setdefault(value, Literal(f"#{len(numbers)}", a.type)) for a, value in values.items()
        }

    return len({tuple(values[a] for a in lineage.derived) for values in map(number_values, lineage.recipes)}) == 1


def _apply_recipe(recipe: Operator, rows: Operator, position: Attribute) -> Operator:
    if isinstance(recipe, Scan):
        return Fetch(rows, position, recipe.outputs, recipe.source_index, recipe.source)
    if isinstance(recipe, SharedScan):
        return Join(recipe, rows, "inner", keys=(JoinKey(recipe.outputs[-1], position),), is_fetch=True)
    assert isinstance(recipe, Project)
    return extend_operator(_apply_recipe(recipe.child, rows, position), recipe.definitions)


@dataclass(frozen=True)
class _Tracer:
    context: PlanContext
    origin: Origin
    is_self_contained: bool = False
    """The recipes may read only derived attributes."""
    untraceable_ids: set[int] = field(default_factory=set)
    """Shared subplans without a lineage. A chain of n tables that are each read twice has 2^n paths."""
    budget: VisitBudget = field(default_factory=VisitBudget)

    def trace_operator(self, operator: Operator, used: Set[Attribute]) -> Lineage | None:
        """used holds the attributes that decide on rows above operator, and so are computed before the fetch."""
        match operator:
            case _ if self.origin != "source" and self._creates_wide_value(operator):
                return (
                    self._store_rows(operator)
                    if self.origin == "new_exchange" or isinstance(operator, SharedScan)
                    else None
                )
            case Join(is_fetch=True, left=SharedScan() as stored_rows) if self.origin != "source":
                return self._start_stored_lineage(operator, stored_rows, operator.keys[0].right, operator.keys[0].left)
            case Scan() | Fetch() | UnionAll() if self.origin != "source":
                return None
            case Scan() if operator.source.has_row_groups:
                scan, position = add_scan_position(operator, self.context)
                stored = tuple(a for a in scan.outputs if a != position and a.name != ROW_GROUP_ID_COLUMN)
                return _start_lineage(scan, position, stored)
            case Fetch():
                return _start_lineage(operator, operator.position, operator.fetched)
            case Project():
                return self._trace_projection(operator, used)
            case SharedScan():
                lineage = self._trace_shared_scan(operator, used)
                return lineage or (self._store_rows(operator) if self.origin == "shared_subplan" else None)
            case UnionAll():
                return self._trace_union(operator, used)
        lineages = [
            replace(lineage, operator=replace_row_input(operator, child, lineage.operator))
            for child in list_row_inputs(operator)
            if (lineage := self.trace_operator(child, used | find_attributes(*operator.operands)))
        ]
        return max(lineages, key=lambda item: estimate_width(item.derived & operator.attribute_set), default=None)

    def _creates_wide_value(self, operator: Operator) -> bool:
        """Whether operator, or an operator before it without an exchange in between, gives it a new wide attribute."""
        if isinstance(operator, SharedScan):
            operator = self.context.shared[operator.shared_id]
        wide = {attribute for attribute in operator.attributes if attribute.width >= thresholds.WIDE_VALUE_BYTES}
        while is_row_wise(operator):
            if isinstance(operator, Project):
                values = {operator.definitions.get(attribute, attribute) for attribute in wide}
                wide = {value for value in values if isinstance(value, Attribute)}
                if wide != values:
                    return True
            if not wide <= set((operator := operator.children[0]).attributes):
                return True
        if isinstance(operator, Scan):
            return bool(wide) and not operator.source.has_row_groups
        inputs = {attribute for child in list_row_inputs(operator) for attribute in child.attributes}
        return not isinstance(operator, Fetch | SharedScan) and not wide <= inputs

    def _store_rows(self, operator: Operator) -> Lineage | None:
        context = self.context
        if (
            not has_wide_attribute(operator)
            or is_unique(operator, set(), context)
            or list_open_recursion_ids(operator, context)
        ):
            return None
        if not isinstance(operator, SharedScan):
            definition, copies = copy_operator(operator, context)
            origins = tuple(copies[attribute] for attribute in operator.attributes)
            operator = SharedScan(operator.attributes, share_operator(definition, context).shared_id, origins)
        if (row_id := context.row_ids.get(operator.shared_id)) not in context.shared[operator.shared_id].attributes:
            context.shared[operator.shared_id], row_id = add_row_id(context.shared[operator.shared_id], context)
            context.row_ids[operator.shared_id] = row_id
        scan, position = read_shared_attribute(operator, row_id, context)
        return self._start_stored_lineage(scan, scan, position, position)

    def _start_stored_lineage(
        self, rows: Operator, scan: SharedScan, position: Attribute, row_id: Attribute
    ) -> Lineage:
        """row_id is the output of scan that equals position."""
        origins = dict(zip(scan.outputs, scan.origins, strict=True))
        stored = {a: origin for a, origin in origins.items() if a != row_id and a.width > thresholds.NARROW_VALUE_BYTES}
        outputs = (*stored, self.context.copy_attribute(row_id))
        return Lineage(
            rows, position, stored.keys(), (SharedScan(outputs, scan.shared_id, (*stored.values(), origins[row_id])),)
        )

    def _trace_projection(self, project: Project, used: Set[Attribute]) -> Lineage | None:
        used_inputs = find_attributes(*(value for result, value in project.definitions.items() if result in used))
        if not (lineage := self.trace_operator(project.child, used | used_inputs)):
            return None
        definitions = {
            result: value
            for result, value in project.definitions.items()
            if self._is_derived(result, value, lineage.derived, result in used)
        }
        return replace(
            lineage,
            operator=extend_operator(lineage.operator, project.definitions),
            derived=lineage.derived | definitions.keys(),
            recipes=tuple(extend_operator(recipe, definitions) for recipe in lineage.recipes),
        )

    def _is_derived(self, result: Attribute, value: Expression, derived: Set[Attribute], is_used: bool) -> bool:
        """A value is computed a second time only if that is cheap, or if it is too wide to carry."""
        inputs = find_attributes(value)
        is_summary = result.width < thresholds.WIDE_VALUE_BYTES <= estimate_input_width(value)
        if is_used and (is_summary or result in self.context.costly_keys or calls_python(Filter(Operator(), (value,)))):
            return False
        is_retainable = self.context.reuses_state and _calls_python_in_table(value)
        if is_summary and is_retainable and is_repeatable(value, self.context):
            return False  # A scan's results are retained for the next job, and those of a fetch are not.
        return inputs <= derived or (
            not self.is_self_contained and estimate_width(inputs & derived) >= thresholds.WIDE_VALUE_BYTES
        )

    def _trace_renamed(
        self, operator: Operator, origins: Mapping[Attribute, Attribute], used: Set[Attribute]
    ) -> Lineage | None:
        """Returns a lineage whose recipes compute the keys of origins, and otherwise have new attributes."""
        used_origins = {origin for output, origin in origins.items() if output in used}
        if not (lineage := replace(self, is_self_contained=True).trace_operator(operator, used_origins)):
            return None
        if max(map(measure_depth, lineage.recipes)) > thresholds.MAX_TABLE_DEPTH:
            return None
        derived = {output: origin for output, origin in origins.items() if origin in lineage.derived}
        recipes = tuple(
            Project(recipe, tuple(derived), {output: copies[origin] for output, origin in derived.items()})
            for recipe, copies in (copy_operator(original, self.context) for original in lineage.recipes)
        )
        return replace(lineage, derived=derived.keys(), recipes=recipes)

    def _trace_shared_scan(self, scan: SharedScan, used: Set[Attribute]) -> Lineage | None:
        if scan.shared_id in self.untraceable_ids or not self.budget.try_visit(scan.shared_id):
            return None
        origins = dict(zip(scan.outputs, scan.origins, strict=True))
        if not (
            lineage := call_with_free_stack(self._trace_renamed, self.context.shared[scan.shared_id], origins, used)
        ):
            self.untraceable_ids.add(scan.shared_id)
            return None
        self.context.shared[scan.shared_id] = lineage.operator
        scan, position = read_shared_attribute(scan, lineage.position, self.context)
        scan, branch = read_shared_attribute(scan, lineage.branch, self.context) if lineage.branch else (scan, None)
        return replace(lineage, operator=scan, position=position, branch=branch)

    def _trace_union(self, union: UnionAll, used: Set[Attribute]) -> Lineage | None:
        branch = Attribute(self.context.allocate_id(), "branch", INTEGER, 4, len(union.branches))
        operators, origins, recipes, derived = [], [], [], set(union.outputs)
        for index, (operator, columns) in enumerate(zip(union.branches, union.origins, strict=True)):
            lineage = self._trace_renamed(operator, dict(zip(union.outputs, columns, strict=True)), used)
            if not lineage or lineage.branch:
                return None
            operator, branch_index = self.context.define_attribute(lineage.operator, "branch", build_integer(index))
            operators.append(operator)
            origins.append((*columns, lineage.position, branch_index))
            recipes += [recipe for recipe in lineage.recipes if isinstance(recipe, Project)]
            derived &= lineage.derived
        position = self.context.copy_attribute(origins[0][-2])
        return Lineage(
            UnionAll(tuple(operators), (*union.outputs, position, branch), tuple(origins)),
            position,
            derived,
            tuple(extend_operator(r.child, {a: v for a, v in r.definitions.items() if a in derived}) for r in recipes),
            branch,
        )


def has_wide_attribute(operator: Operator) -> bool:
    return any(attribute.width >= thresholds.WIDE_VALUE_BYTES for attribute in operator.attributes)


def _calls_python_in_table(value: Expression) -> bool:
    return any(
        isinstance(node, Call) and node.is_python and is_table_label(node.label) for node in walk_expression(value)
    )


def _start_lineage(reader: Scan | Fetch, position: Attribute, columns: tuple[Attribute, ...]) -> Lineage:
    columns = tuple(a for a in columns if not contains_type(a.type, ScalarType.VARIANT))  # Arrow would change them.
    return Lineage(reader, position, frozenset(columns), (Scan(columns, reader.source_index, reader.source),))
