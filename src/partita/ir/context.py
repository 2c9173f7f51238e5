"""The state that all passes over one query share."""

from collections.abc import Iterable
from copy import copy
from dataclasses import dataclass, field, replace

from partita.ir.engine import Engine
from partita.ir.expressions import AggregateCall, Attribute, Expression, WindowCall, find_attributes
from partita.ir.operators import Operator, extend_operator
from partita.ir.types import BOOLEAN
from partita.ir.widths import estimate_aggregate_width, estimate_value_width
from partita.model.functions import PythonFunction
from partita.model.plan import InputFile, Source
from partita.model.settings import JobSettings


@dataclass
class PlanContext:
    settings: JobSettings
    engine: Engine
    batch_function_names: frozenset[str] = frozenset()
    """In lower case."""
    functions: dict[str, PythonFunction] = field(default_factory=dict)
    """By lower-case name."""
    function_identities: dict[str, str] = field(default_factory=dict)
    """For each Python function that maps a row to a value, by lower-case name: what changes with its results."""
    try_function_names: tuple[str, ...] = ()
    """See Plan. A TRY that the planner adds is not included, because the query repeats its calls outside it."""
    setting_statements: tuple[str, ...] = ()
    sources: list[Source] = field(default_factory=list)
    listings: list[tuple[InputFile, ...]] = field(default_factory=list)
    """These two are indexed by Scan.source_index."""
    excluding_keys: dict[str, frozenset[str]] = field(default_factory=dict)
    """By the path of each file that a scan omits, the lower-case hive keys that it must not store with other values."""
    shared: dict[int, Operator] = field(default_factory=dict)
    """Subplans that are computed once and read by several SharedScans."""
    merged_ids: set[int] = field(default_factory=set)
    """The shared subplans that hold the filters and projections of their readers."""
    row_ids: dict[int, Attribute] = field(default_factory=dict)
    """By shared subplan: an attribute that differs between any two of its rows, unless it has been pruned."""
    notes: list[str] = field(default_factory=list)
    """Optimizer decisions that explain prints."""
    row_count_cache: dict[tuple[object, Operator], float] = field(default_factory=dict)
    """The estimates and bounds, by the function that computes them."""
    traced_origins: dict[tuple[Operator, bool], tuple[Attribute, ...]] = field(default_factory=dict)
    """The origin attributes that positions.py has added to a shared subplan, by the result and must_be_unique."""
    sampled_selectivities: dict[Expression, float] = field(default_factory=dict)
    costly_keys: set[Attribute] = field(default_factory=set)
    """Carrying these values through one more exchange costs less than computing them again."""
    min_guessed_selectivity: float = 0.0
    has_recursive_scans: bool = False
    reuses_state: bool = False
    """The job reads and leaves retained runs."""
    has_fixed_plan: bool = False
    """The plan decides ties in shards, so no timing or timeout of a sample may change it."""
    uses_cache: bool = False
    """The job reads and leaves the results of cached functions."""
    ignores_filters: bool = False
    """Estimates assume that no filter or join removes a row."""
    bounds_state: bool = False
    """The plan is a fallback, in which aggregates, windows and recursions have their partitioned forms."""
    reserved_ids: set[int] = field(default_factory=set)
    """Ids with which an attribute's SQL name could equal the name of a source or output column."""
    _last_id: int = 0

    @property
    def plans_cache(self) -> bool:
        """A cache's stages change the order of tied rows, so a fixed plan has them also without uses_cache."""
        return self.uses_cache or self.has_fixed_plan

    def allocate_id(self) -> int:
        self._last_id += 1
        while self._last_id in self.reserved_ids:
            self._last_id += 1
        return self._last_id

    def copy_state(self) -> "PlanContext":
        """Returns a context for a second plan of the same operators."""
        return replace(self, **{name: copy(value) for name, value in vars(self).items() if name != "engine"})

    def copy_without_filters(self) -> "PlanContext":
        return replace(self.copy_state(), row_count_cache={}, ignores_filters=True)

    def copy_attribute(self, attribute: Attribute) -> Attribute:
        """Returns an attribute with a new id and the same name, type and estimates."""
        return replace(attribute, id=self.allocate_id())

    def copy_selectivities(self, predicates: Iterable[Expression], equivalents: Iterable[Expression]) -> None:
        for predicate, equivalent in zip(predicates, equivalents, strict=True):
            if predicate in self.sampled_selectivities:
                self.sampled_selectivities[equivalent] = self.sampled_selectivities[predicate]

    def create_attribute(self, name: str, value: Expression | AggregateCall | WindowCall) -> Attribute:
        """Returns a new attribute for the result of value, with estimates derived from the attributes that it reads."""
        if isinstance(value, AggregateCall | WindowCall):
            width = estimate_aggregate_width(value.function if isinstance(value, WindowCall) else value)
            return Attribute(self.allocate_id(), name, value.type, width)
        distinct_count = max((attribute.distinct_count for attribute in find_attributes(value)), default=1.0)
        distinct_count = min(distinct_count, 2) if value.type == BOOLEAN else distinct_count
        return Attribute(self.allocate_id(), name, value.type, estimate_value_width(value), distinct_count)

    def define_attribute(self, child: Operator, name: str, value: Expression) -> tuple[Operator, Attribute]:
        """Computes one more attribute on top of child."""
        attribute = self.create_attribute(name, value)
        return extend_operator(child, {attribute: value}), attribute


class Definitions:
    """Gives expressions attributes, for operators whose keys must be attributes."""

    def __init__(self, context: PlanContext) -> None:
        self._context = context
        self._attributes: dict[Expression, Attribute] = {}

    def define(self, expression: Expression, name: str = "key") -> Attribute:
        if isinstance(expression, Attribute):
            return expression
        if expression not in self._attributes:
            self._attributes[expression] = self._context.create_attribute(name, expression)
        return self._attributes[expression]

    def extend(self, child: Operator) -> Operator:
        """Computes the attributes defined so far on top of child."""
        return extend_operator(child, {attribute: value for value, attribute in self._attributes.items()})
