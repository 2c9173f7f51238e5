"""Attributes that tell where each row comes from, and that every attempt of a task computes alike."""

from dataclasses import dataclass, replace

from partita.ir import operators as op
from partita.ir.context import Definitions, PlanContext
from partita.ir.expressions import (
    AggregateCall,
    Attribute,
    Call,
    SortKey,
    WindowCall,
    build_call,
    build_formula,
    build_integer,
    build_sort_key,
)
from partita.ir.recursion import Recursion, RecursiveScan
from partita.ir.sharing import read_shared_attribute
from partita.ir.stack import call_with_free_stack
from partita.ir.types import BIGINT, UBIGINT, UHUGEINT, ListType, is_nested
from partita.ir.uniqueness import is_lookup_join, is_reverse_lookup_join
from partita.model.plan import POSITION_COLUMN

_MAX_SHARED_ORIGIN_COUNT = 16
"""A shared subplan with more origin attributes gets their digest as its row id. Each self-join doubles them."""
_Origin = tuple[op.Operator, tuple[Attribute, ...]]


def add_source_order(operator: op.Operator, context: PlanContext) -> tuple[op.Operator, tuple[SortKey, ...]]:
    """Returns operator with sort keys for the order of the files, and of the elements of each unnested list.

    An aggregate, a union or a join that may repeat rows ends the order of the rows below it, so there may be no key.
    """
    operator, attributes = _OriginTracer(context, must_be_unique=False).trace_origin(operator)
    return operator, tuple(map(SortKey, attributes))


def add_position(operator: op.Operator, context: PlanContext) -> tuple[op.Operator, Attribute] | None:
    """Returns operator with each row's position, if it only selects rows of a scan."""
    operator, orders = add_source_order(operator, context)
    return (operator, orders[0].attribute) if [key.attribute.name for key in orders] == [POSITION_COLUMN] else None


def add_row_id(operator: op.Operator, context: PlanContext) -> tuple[op.Operator, Attribute]:
    """Returns operator with an attribute that is never NULL, and differs between any two of its rows."""
    operator, attributes = _OriginTracer(context, must_be_unique=True).trace_origin(operator)
    if [attribute.name for attribute in attributes] == [POSITION_COLUMN]:
        return operator, attributes[0]
    return add_digest(operator, attributes, context)


def add_scan_position(scan: op.Scan, context: PlanContext) -> tuple[op.Scan, Attribute]:
    return add_virtual_column(scan, POSITION_COLUMN, context)


def add_virtual_column(scan: op.Scan, name: str, context: PlanContext) -> tuple[op.Scan, Attribute]:
    """name is POSITION_COLUMN or ROW_GROUP_ID_COLUMN."""
    for attribute in scan.outputs:
        if attribute.name == name:
            return scan, attribute
    column = Attribute(context.allocate_id(), name, UBIGINT, 8)
    return replace(scan, outputs=(*scan.outputs, column)), column


def add_ordinal(unnest: op.Unnest, context: PlanContext) -> tuple[op.Unnest, Attribute]:
    """Returns unnest with the index of each element in its list."""
    if ordinal := next((a for a in unnest.lists if a.name == op.ORDINAL_NAME), None):
        return unnest, ordinal
    definitions = Definitions(context)
    lists = {element: definitions.define(value, "list") for element, value in unnest.lists.items()}
    lengths = [build_call("len", [value], BIGINT) for value in lists.values() if is_nested(value.type)]
    length = build_call("greatest", [*lengths, build_integer(0, BIGINT)], BIGINT)
    ordinal = Attribute(context.allocate_id(), op.ORDINAL_NAME, BIGINT, 8)
    ordinals = build_call("range", [length], ListType(BIGINT))
    return replace(unnest, child=definitions.extend(unnest.child), lists={**lists, ordinal: ordinals}), ordinal


def build_row_group_start(position: Attribute) -> Call:
    """Returns the position of the first row of the same row group."""
    return build_formula("{0} >> 32 << 32", [position], UBIGINT)


def add_digest(
    operator: op.Operator, attributes: tuple[Attribute, ...], context: PlanContext
) -> tuple[op.Operator, Attribute]:
    digest = Attribute(context.allocate_id(), "row_id", UHUGEINT, 16, is_order_key=True)
    value = build_call("md5_number", [build_sort_key(list(map(SortKey, attributes)))], digest.type)
    return op.extend_operator(operator, {digest: value}), digest


@dataclass(frozen=True)
class _OriginTracer:
    context: PlanContext
    must_be_unique: bool

    def trace_origin(self, operator: op.Operator) -> _Origin:
        match operator:
            case op.Scan():
                scan, position = add_scan_position(operator, self.context)
                return scan, (position,)
            case op.SharedScan():
                return self._trace_shared_scan(operator)
            case op.Unnest():
                child, origin = self.trace_origin(operator.child)
                unnest, ordinal = add_ordinal(replace(operator, child=child), self.context)
                return unnest, (*origin, ordinal)
            case op.Project():
                return self._trace_projection(operator)
            case op.Join(is_fetch=True):
                right, origin = self.trace_origin(operator.right)
                return replace(operator, right=right), origin
            case (
                op.Filter()
                | op.Fetch()
                | op.Tee()
                | op.Window()
                | op.TopK()
                | op.TableRows()
                | op.Join(is_existence_test=True)
            ):
                child, origin = self.trace_origin(operator.children[0])
                return operator.replace_children([child, *operator.children[1:]]), origin
            case op.Constant() if operator.row_count > 1:
                number = Attribute(self.context.allocate_id(), "row_number", BIGINT, 8, is_order_key=True)
                sql = f"(SELECT *, row_number() OVER () FROM {operator.sql})"
                return replace(operator, outputs=(*operator.outputs, number), sql=sql), (number,)
            case op.Join(kind="inner" | "left", asof_condition=None) if not self.must_be_unique:
                return self._trace_lookup(operator)
        return self._trace_unordered(operator) if self.must_be_unique else (operator, ())

    def _trace_projection(self, project: op.Project) -> _Origin:
        """A group key that project hides gets a new id, because a fetch above may define the old one again."""
        child, origin = self.trace_origin(project.child)
        hidden = set(project.child.attributes).difference(project.outputs)
        keys = (a for a in origin if a in hidden and a.name not in (POSITION_COLUMN, op.ORDINAL_NAME))
        copies = {key: self.context.copy_attribute(key) for key in keys}
        origin = tuple(copies.get(attribute, attribute) for attribute in origin)
        definitions = {**project.definitions, **{copy: key for key, copy in copies.items()}}
        outputs = tuple(dict.fromkeys(project.outputs + origin))
        return replace(project, child=child, outputs=outputs, definitions=definitions), origin

    def _trace_lookup(self, join: op.Join) -> _Origin:
        """A scalar subquery is a join with at most one match, which order_joins may have put on either side."""
        if is_lookup_join(join, self.context):
            left, origin = self.trace_origin(join.left)
            if origin:
                return replace(join, left=left), origin
        if is_reverse_lookup_join(join, self.context):
            right, origin = self.trace_origin(join.right)
            return replace(join, right=right), origin
        return join, ()

    def _trace_unordered(self, operator: op.Operator) -> _Origin:
        match operator:
            case op.Aggregate():
                return operator, operator.keys
            case op.DomainScan():
                return operator, operator.outputs
            case op.Join():
                left, left_origin = self.trace_origin(operator.left)
                right, right_origin = operator.right, tuple[Attribute, ...]()
                if operator.kind == "full" or not is_lookup_join(operator):
                    right, right_origin = self.trace_origin(right)
                # An unmatched row has a NULL origin. It must differ from a NULL group key, and not be the row id.
                if operator.kind == "full" or (operator.kind == "left" and right_origin and not left_origin):
                    left, left_id = add_digest(left, left_origin, self.context)
                    left_origin = (left_id,)
                return replace(operator, left=left, right=right), left_origin + right_origin
            case op.UnionAll():
                return self._trace_union(operator)
            case Recursion() | RecursiveScan():
                call = WindowCall(AggregateCall("row_number", (), BIGINT), ())
                number = self.context.create_attribute("duplicate_number", call)
                return op.Window(operator, operator.outputs, {number: call}), (*operator.outputs, number)
        assert isinstance(operator, op.Constant)
        return operator, ()

    def _trace_shared_scan(self, scan: op.SharedScan) -> _Origin:
        """Extends each subplan once, because n tables may have 2^n paths, and n readers that trace them."""
        shared, origins = self.context.shared, self.context.traced_origins
        if (shared[scan.shared_id], self.must_be_unique) not in origins:
            shared[scan.shared_id], attributes = call_with_free_stack(self.trace_origin, shared[scan.shared_id])
            if self.must_be_unique and len(attributes) > _MAX_SHARED_ORIGIN_COUNT:
                shared[scan.shared_id], digest = add_digest(shared[scan.shared_id], attributes, self.context)
                attributes = (digest,)
            origins[shared[scan.shared_id], self.must_be_unique] = attributes
        outputs = []
        for origin in origins[shared[scan.shared_id], self.must_be_unique]:
            scan, output = read_shared_attribute(scan, origin, self.context)
            outputs.append(output)
        return scan, tuple(outputs)

    def _trace_union(self, union: op.UnionAll) -> _Origin:
        branches, origins = [], []
        for index, (branch, columns) in enumerate(zip(union.branches, union.origins, strict=True)):
            branch, origin = self.trace_origin(branch)
            branch, branch_index = self.context.define_attribute(branch, "branch", build_integer(index))
            branch, digest = add_digest(branch, (branch_index, *origin), self.context)
            branches.append(branch)
            origins.append((*columns, digest))
        row_id = self.context.copy_attribute(digest)
        return op.UnionAll(tuple(branches), (*union.outputs, row_id), tuple(origins)), (row_id,)
