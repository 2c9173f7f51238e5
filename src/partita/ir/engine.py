"""What the optimizer may ask the SQL engine."""

from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import Any, Protocol

from partita.ir.expressions import AggregateCall
from partita.ir.types import DataType
from partita.model.plan import Column, Source

SAMPLE_RANGE_COLUMN = "__partita_range"
"""The index of the range from which a sampled row comes."""


@dataclass(frozen=True)
class SampleRange:
    """Adjacent rows of a Parquet file."""

    path: str
    relative_offset: float
    """From 0 for the first rows of the file to 1 for the last."""
    row_count: int


class Engine(Protocol):
    """Knows the job's settings and Python functions but not its macros, like a worker. Errors are PlanningErrors."""

    def run_statement(self, sql: str) -> list[tuple[Any, ...]]: ...

    def evaluate_expression(self, sql: str) -> Any: ...

    def open_sample(
        self, source: Source, columns: Sequence[Column], ranges: Sequence[SampleRange]
    ) -> AbstractContextManager[str]:
        """Yields the name of a table with the readable ranges. Meanwhile, queries have limited time and memory."""

    def describe_query(self, sql: str) -> list[tuple[str, str]]:
        """Returns the name and the type of each result column."""

    def format_type(self, data_type: DataType) -> str:
        """Spells the type as describe_query does."""

    def derive_state_type(self, call: AggregateCall) -> DataType:
        """Returns the type of the value to which the aggregate's state is exported."""
