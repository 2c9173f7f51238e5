"""Relational operators. They are immutable and compare by identity; rewrite them with dataclasses.replace.

Every operator has `children`, `attributes` (its output, in no significant order) and `operands` (the expressions that
it evaluates over its children). Keys and sort keys are always attributes, which a Project below computes.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Literal, Self

from partita.ir.expressions import AggregateCall, Attribute, Expression, SortKey, WindowCall
from partita.model.plan import HotKeyFilter, Source
from partita.model.state import ResultCache

SMALL_RELATION_BYTES = 512 << 20
"""A relation that cannot exceed this size may go to a single task, or to every task."""
ORDINAL_NAME = "__partita_ordinal"
"""Names the output of an Unnest that only counts the elements of its other lists."""
TEXT_VARIABLE_NAME = "__partita_text_variable"
"""Names the value of a VARCHAR variable that the job computes."""


@dataclass(frozen=True, eq=False)
class Operator:
    label: str = field(default="", compare=False, kw_only=True)
    """See statements.py."""

    @property
    def children(self) -> tuple["Operator", ...]:
        return ()

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        raise NotImplementedError

    @cached_property
    def attribute_set(self) -> frozenset[Attribute]:
        return frozenset(self.attributes)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return ()

    def replace_children(self, children: Sequence["Operator"]) -> Self:
        return self


@dataclass(frozen=True, eq=False)
class Leaf(Operator):
    outputs: tuple[Attribute, ...]

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return self.outputs


@dataclass(frozen=True, eq=False)
class Unary(Operator):
    child: Operator

    @property
    def children(self) -> tuple[Operator, ...]:
        return (self.child,)

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return self.child.attributes

    def replace_children(self, children: Sequence[Operator]) -> Self:
        return replace(self, child=children[0])


@dataclass(frozen=True, eq=False)
class Scan(Leaf):
    """Reads a source. The name of each attribute is a source column or POSITION_COLUMN."""

    source_index: int
    source: Source = field(repr=False)
    bucket_keys: tuple[Attribute, ...] = ()
    """If set, the scan is a BucketedInput, hash-partitioned on these outputs."""
    checked_names: frozenset[str] | None = None
    """If source.skips_invalid_rows, the columns in which an invalid value makes DuckDB drop the row."""


@dataclass(frozen=True, eq=False)
class Constant(Leaf):
    """A small deterministic relation that needs no input: VALUES, range(), or the one row of a SELECT without FROM."""

    sql: str
    """A FROM item whose columns are, in order, the outputs."""
    row_count: int


@dataclass(frozen=True, eq=False)
class SharedScan(Leaf):
    """Reads PlanContext.shared[shared_id], which is computed once. outputs[i] is its attribute origins[i]."""

    shared_id: int
    origins: tuple[Attribute, ...]


@dataclass(frozen=True, eq=False)
class DomainScan(Leaf):
    """The distinct correlated values of the enclosing Join with this domain_id. Decorrelation removes it."""

    domain_id: int


@dataclass(frozen=True, eq=False)
class Project(Unary):
    """Returns outputs. Each is either a key of definitions, whose values read only the child, or passes through."""

    outputs: tuple[Attribute, ...]
    definitions: Mapping[Attribute, Expression]

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return self.outputs

    @property
    def operands(self) -> tuple[Expression, ...]:
        return tuple(self.definitions.get(output, output) for output in self.outputs)


@dataclass(frozen=True, eq=False)
class Filter(Unary):
    predicates: tuple[Expression, ...]
    """Conjuncts."""

    @property
    def operands(self) -> tuple[Expression, ...]:
        return self.predicates


@dataclass(frozen=True, eq=False)
class Unnest(Unary):
    """Repeats each row for the elements of its lists, which are zipped and padded with NULL."""

    lists: Mapping[Attribute, Expression]

    @cached_property
    def attributes(self) -> tuple[Attribute, ...]:
        return (*self.child.attributes, *self.lists)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return tuple(self.lists.values())


@dataclass(frozen=True, eq=False)
class Aggregate(Unary):
    """GROUP BY keys. Without calls it is DISTINCT; without keys it returns exactly one row."""

    keys: tuple[Attribute, ...]
    calls: Mapping[Attribute, AggregateCall]
    is_partial: bool = False
    """Runs on whatever rows a task has; a later Aggregate combines the results."""

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return (*self.keys, *self.calls)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (*self.keys, *(operand for call in self.calls.values() for operand in call.operands))


@dataclass(frozen=True, eq=False)
class Window(Unary):
    keys: tuple[Attribute, ...]
    """PARTITION BY of all calls."""
    calls: Mapping[Attribute, WindowCall]

    @cached_property
    def attributes(self) -> tuple[Attribute, ...]:
        return (*self.child.attributes, *self.calls)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (*self.keys, *(operand for call in self.calls.values() for operand in call.operands))


@dataclass(frozen=True, eq=False)
class TopK(Unary):
    """Keeps, for each value of keys, the first `count` rows by orders after skipping `offset`.

    DISTINCT ON and `row_number() <= count` have keys and no offset. LIMIT has no keys.
    """

    keys: tuple[Attribute, ...]
    orders: tuple[SortKey, ...]
    count: int
    offset: int = 0
    is_partial: bool = False
    """Runs on whatever rows a task has; a later TopK makes the final choice."""

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (*self.keys, *(key.attribute for key in self.orders))


@dataclass(frozen=True, eq=False)
class TableRows(Unary):
    """Until the first rule: marks the rows of a table, so that its readers find its order (table_order.py)."""

    orders: tuple[SortKey, ...]
    is_total: bool = False
    """No two rows tie on orders."""


@dataclass(frozen=True)
class JoinKey:
    """An equality of two attributes of the same type."""

    left: Attribute
    right: Attribute
    is_null_safe: bool = False


JoinKind = Literal["inner", "left", "full", "semi", "anti", "mark"]


@dataclass(frozen=True, eq=False)
class Join(Operator):
    """Rows match if all keys and conditions hold. A right join is a left join with its children exchanged.

    A semi or anti join returns the left attributes; a mark join adds `mark`, which tells whether any row matches.
    """

    left: Operator
    right: Operator
    kind: JoinKind
    conditions: tuple[Expression, ...] = ()
    keys: tuple[JoinKey, ...] = ()
    """Empty until extract_join_keys has moved the equalities here."""
    mark: Attribute | None = None
    in_comparisons: tuple[Expression, ...] = ()
    """Until expand_in_subqueries: further conditions, which make mark NULL if no row matches but one might have."""
    asof_condition: Expression | None = None
    """Makes it an ASOF join: each left row matches only the nearest right row under this inequality."""
    domain_id: int | None = None
    """Until decorrelation: each DomainScan with this id below right reads the distinct values of domain."""
    domain: tuple[Attribute, ...] = ()
    is_fetch: bool = False
    """An inner join that only adds the wide values of left, in which each right row has exactly one match."""

    @property
    def children(self) -> tuple[Operator, ...]:
        return (self.left, self.right)

    @property
    def is_symmetric(self) -> bool:
        """The two sides can be exchanged."""
        return self.kind == "inner" and self.asof_condition is None

    @property
    def is_existence_test(self) -> bool:
        """The result depends only on whether a left row has a match."""
        return self.kind in ("semi", "anti", "mark")

    @cached_property
    def attributes(self) -> tuple[Attribute, ...]:
        if self.is_existence_test:
            return (*self.left.attributes, *([self.mark] if self.mark else []))
        return (*self.left.attributes, *self.right.attributes)

    @property
    def operands(self) -> tuple[Expression, ...]:
        keys = (attribute for key in self.keys for attribute in (key.left, key.right))
        asof_conditions = [self.asof_condition] if self.asof_condition else []
        return (*keys, *self.conditions, *self.in_comparisons, *self.domain, *asof_conditions)

    def replace_children(self, children: Sequence[Operator]) -> Self:
        return replace(self, left=children[0], right=children[1])


@dataclass(frozen=True, eq=False)
class UnionAll(Operator):
    """outputs[i] is origins[b][i] in the rows of branches[b]."""

    branches: tuple[Operator, ...]
    outputs: tuple[Attribute, ...]
    origins: tuple[tuple[Attribute, ...], ...]
    hash_keys: tuple[Attribute, ...] = ()
    """If every branch is hash-partitioned on the origins of these outputs, one stage reads all branches."""

    @property
    def children(self) -> tuple[Operator, ...]:
        return self.branches

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        return self.outputs

    @property
    def operands(self) -> tuple[Expression, ...]:
        return tuple(attribute for branch_origins in self.origins for attribute in branch_origins)

    def replace_children(self, children: Sequence[Operator]) -> Self:
        return replace(self, branches=tuple(children))


@dataclass(frozen=True, eq=False)
class Fetch(Unary):
    """Late materialization: extends each row by the source columns, named like `fetched`, of the row at `position`."""

    position: Attribute
    fetched: tuple[Attribute, ...]
    source_index: int
    source: Source = field(repr=False)

    @cached_property
    def attributes(self) -> tuple[Attribute, ...]:
        return (*self.child.attributes, *self.fetched)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (self.position,)


@dataclass(frozen=True, eq=False)
class Difference(Operator):
    """The rows of each side that match no row of the other, padded with NULL. Each side has distinct keys."""

    left: Operator
    right: Operator
    keys: tuple[JoinKey, ...]
    may_repeat: bool = False
    """Right rows may have equal keys. Only one of them then matches."""
    group_keys: tuple[JoinKey, ...] = ()
    group_calls: Mapping[Attribute, AggregateCall] = field(default_factory=dict)
    """Each result row gets these aggregates over its task's result rows that agree with it in group_keys."""

    @property
    def children(self) -> tuple[Operator, ...]:
        return (self.left, self.right)

    @cached_property
    def attributes(self) -> tuple[Attribute, ...]:
        return (*self.left.attributes, *self.right.attributes, *self.group_calls)

    @property
    def operands(self) -> tuple[Expression, ...]:
        keys = (attribute for key in self.keys for attribute in (key.left, key.right))
        return (*keys, *(operand for call in self.group_calls.values() for operand in call.operands))

    def replace_children(self, children: Sequence[Operator]) -> Self:
        return replace(self, left=children[0], right=children[1])


ShuffleKind = Literal["hash", "prehashed", "range", "position", "broadcast"]


@dataclass(frozen=True, eq=False)
class Shuffle(Unary):
    """A stage boundary, placed by insert_exchanges.

    "hash" routes by the hash of keys, and "prehashed" alike by its one key, which holds such a hash. "range" routes by
    its one key, which is the routing key itself, and "position" by the row group of its one key. "broadcast" has no
    keys and gives all rows to every task of the consumer.
    """

    kind: ShuffleKind
    keys: tuple[Attribute, ...] = ()
    hot_key_filter: HotKeyFilter | None = None
    result_cache: ResultCache | None = None

    @property
    def operands(self) -> tuple[Expression, ...]:
        return self.keys


@dataclass(frozen=True, eq=False)
class Output(Unary):
    """The root: writes columns[i] under names[i]."""

    columns: tuple[Attribute, ...]
    names: tuple[str, ...]
    orders: tuple[SortKey, ...] = ()
    range_key: Attribute | None = None
    """With orders: a routing key that never decreases along the order. None sorts in one task."""
    bucket_keys: tuple[Attribute, ...] = ()
    """If set, the rows must be hash-partitioned on exactly these attributes, in this order."""
    member_index: int = 0
    """In a plan with several outputs (members.py)."""

    @property
    def operands(self) -> tuple[Expression, ...]:
        range_keys = [self.range_key] if self.range_key else []
        return (*self.columns, *(key.attribute for key in self.orders), *range_keys, *self.bucket_keys)


@dataclass(frozen=True, eq=False, kw_only=True)
class Refresh(Output):
    """The root of a Delta refresh: adds the rows of child to the table, and keeps the stored rows but stale_rows."""

    stale_rows: Operator
    """Its one attribute is a position in the source that lists the table's files."""
    table_source_index: int

    @property
    def children(self) -> tuple[Operator, ...]:
        return (self.child, self.stale_rows)

    @property
    def operands(self) -> tuple[Expression, ...]:
        return (*self.columns, *self.stale_rows.attributes)

    def replace_children(self, children: Sequence[Operator]) -> Self:
        return replace(self, child=children[0], stale_rows=children[1])


@dataclass(frozen=True)
class TeeTarget:
    member_index: int
    columns: tuple[Attribute, ...]
    condition: Attribute | None = None
    """Selects the rows, and is never NULL."""


@dataclass(frozen=True, eq=False)
class Tee(Unary):
    """Ends a shared subplan. It writes rows to members of the sink, and passes on those that meet condition."""

    targets: tuple[TeeTarget, ...]
    condition: Attribute | None = None

    @property
    def operands(self) -> tuple[Attribute, ...]:
        attributes = (attribute for target in self.targets for attribute in (*target.columns, target.condition))
        return tuple(filter(None, (*attributes, self.condition)))


def walk_operators(operator: Operator) -> Iterator[Operator]:
    """Yields parents before children. Does not follow a SharedScan."""
    pending = [operator]
    while pending:  # Nested generators would pass each operator through all its ancestors.
        yield (operator := pending.pop())
        pending += reversed(operator.children)


def measure_depth(operator: Operator) -> int:
    """Returns the number of operators on the longest path to a leaf."""
    return 1 + max(map(measure_depth, operator.children), default=0)


def find_path(root: Operator, target: Operator) -> tuple[Operator, ...]:
    """Returns the operators from target up to root, or none if target is not below root."""
    if root is target:
        return (root,)
    paths = (find_path(child, target) for child in root.children)
    return next(((*path, root) for path in paths if path), ())


def map_children(operator: Operator, transform: Callable[[Operator], Operator]) -> Operator:
    children = [transform(child) for child in operator.children]
    is_unchanged = all(new is old for new, old in zip(children, operator.children, strict=True))
    return operator if is_unchanged else operator.replace_children(children)


def transform_bottom_up(operator: Operator, transform: Callable[[Operator], Operator]) -> Operator:
    return transform(map_children(operator, lambda child: transform_bottom_up(child, transform)))


def extend_operator(child: Operator, definitions: Mapping[Attribute, Expression]) -> Operator:
    """Adds computed attributes and keeps all others."""
    return Project(child, (*child.attributes, *definitions), definitions) if definitions else child


def filter_operator(child: Operator, predicates: Sequence[Expression]) -> Operator:
    return Filter(child, tuple(predicates)) if predicates else child


def build_empty(outputs: tuple[Attribute, ...]) -> Constant:
    values = ", ".join(f"NULL::{attribute.type}" for attribute in outputs)
    return Constant(outputs, f"(SELECT {values or 'NULL'} LIMIT 0)", 0)
