"""What the optimizer may ask the SQL engine."""

from typing import Any, Protocol

from partita.ir.expressions import AggregateCall
from partita.ir.types import DataType


class Engine(Protocol):
    """Knows the job's settings and Python functions but not its macros, like a worker. Errors are PlanningErrors."""

    def run_statement(self, sql: str) -> list[tuple[Any, ...]]: ...

    def evaluate_expression(self, sql: str) -> Any: ...

    def describe_query(self, sql: str) -> list[tuple[str, str]]:
        """Returns the name and the type of each result column."""

    def format_type(self, data_type: DataType) -> str:
        """Spells the type as describe_query does."""

    def derive_state_type(self, call: AggregateCall) -> DataType:
        """Returns the type of the value to which the aggregate's state is exported."""
