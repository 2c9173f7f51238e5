"""An operator together with what DuckDB's plan expects of it, during lowering."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

from partita.duckdb_adapter.bound_expressions import refuse_construct
from partita.ir.context import PlanContext
from partita.ir.expressions import Attribute, SortKey
from partita.ir.operators import Operator, SharedScan
from partita.ir.sharing import copy_operator, share_operator


@dataclass(frozen=True)
class Relation:
    operator: Operator
    columns: tuple[Attribute | None, ...]
    """The attribute for each column index of DuckDB's node. None is a placeholder that nothing reads."""
    orders: tuple[SortKey, ...] = ()
    """The order in which DuckDB would deliver the rows, after an ORDER BY. Only an operator that needs it sorts."""
    is_order_incidental: bool = False
    """The result of a statement has the order of a DISTINCT ON."""

    @property
    def attributes(self) -> tuple[Attribute, ...]:
        attributes = tuple(column for column in self.columns if column is not None)
        if len(attributes) != len(self.columns):
            raise refuse_construct("A reference to an internal column")
        return attributes

    def copy(self, context: PlanContext) -> "Relation":
        """Returns the same rows under new attribute ids, for one more reader."""
        operator, mapping = copy_operator(self.operator, context)
        orders = tuple(replace(key, attribute=mapping[key.attribute]) for key in self.orders)
        return Relation(operator, tuple(mapping[attribute] for attribute in self.attributes), orders)

    def share(self, context: PlanContext) -> "Relation":
        """Returns the same rows from a shared subplan, without the attributes that only earlier steps have needed."""
        outputs = tuple(dict.fromkeys((*self.attributes, *(key.attribute for key in self.orders))))
        return replace(self, operator=SharedScan(outputs, share_operator(self.operator, context).shared_id, outputs))


def select_columns(columns: tuple[Attribute | None, ...], indexes: Sequence[int]) -> tuple[Attribute | None, ...]:
    """Applies a projection map, which keeps all columns if it is empty."""
    return tuple(columns[index] for index in indexes) if indexes else columns
