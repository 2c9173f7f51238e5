"""A bound query with what the lowering needs to know about its readers and tables."""

from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field

from partita.duckdb_adapter import bound_plan
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_casts import ReaderCast
from partita.duckdb_adapter.function_registry import list_function_names
from partita.model.errors import PlanningError
from partita.model.plan import Column

TableKey = tuple[str, str]
"""The catalog and the lower-case name."""
GUARD_FUNCTION_NAME = "__partita_check_variables"
"""Takes VariableGuard.encoded_query and the texts of the variables. Returns an error message or NULL."""


@dataclass(frozen=True)
class GuardedVariable:
    name: str
    type: str
    query_index: int
    text_template: str = ""
    """SQL that converts the value, for which {0} stands, to the text that the guard receives."""


@dataclass(frozen=True)
class VariableGuard:
    """The job fails if the values of variables change how DuckDB reads a CSV file. See variable_guards.py."""

    encoded_query: str
    variables: tuple[GuardedVariable, ...]


@dataclass(frozen=True)
class BoundQuery:
    plan: bound_plan.Operator
    column_names: tuple[str, ...]
    reader_casts: Mapping[int, Mapping[int, ReaderCast]]
    read_columns: Mapping[int, Collection[str]] = field(default_factory=dict)
    large_integer_indexes: Collection[int] = ()
    json_origins: Mapping[int, frozenset[tuple[str, Column]]] = field(default_factory=dict)
    """If the query fills a table, the result of find_json_origins."""
    table_query_indexes: Mapping[TableKey, tuple[int, ...]] = field(default_factory=dict)
    """For each of the script's tables at this statement, the table queries whose rows it holds."""
    clock_values: Mapping[str, str] = field(default_factory=dict)
    """The text that each clock function returned while the query was bound."""
    label: str = ""
    """Names the statement, if the script has tables."""
    variable_guard: VariableGuard | None = None


def read_clock(binder: Binder) -> dict[str, str]:
    """Returns BoundQuery.clock_values."""
    names = sorted(list_function_names("clock"))
    (values,) = binder.run_statement(f"SELECT {', '.join(f'system.main.{name}()::VARCHAR' for name in names)}")
    return dict(zip(names, values, strict=True))


@contextmanager
def name_statement(label: str) -> Iterator[None]:
    """Adds label, unless it is empty, to the message of a PlanningError."""
    try:
        yield
    except PlanningError as error:
        error.args = (f"in {label}: {error}",) if label else error.args
        raise
