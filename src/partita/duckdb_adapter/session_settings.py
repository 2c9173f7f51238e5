"""Decides what a script's SET statements mean for a job."""

from collections.abc import Iterable

import duckdb

from partita.duckdb_adapter.binder import Binder
from partita.ir.quoting import quote_string
from partita.model.errors import UnsupportedQueryError

MACHINE_SETTINGS = ("timezone", "calendar")
"""Their defaults come from the machine, and a worker's may differ from the client's."""
SEMANTIC_SETTINGS = frozenset(
    {
        *MACHINE_SETTINGS,
        "default_null_order",
        "default_order",
        "disable_timestamptz_casts",
        "error_on_division_by_zero",
        "ieee_floating_point_ops",
        "integer_division",
        "lambda_syntax",
        "null_order",
        "order_by_non_integer_literal",
    }
)
_RESOURCE_SETTINGS = frozenset(
    {
        "enable_progress_bar",
        "max_memory",
        "max_temp_directory_size",
        "memory_limit",
        "preserve_insertion_order",
        "temp_directory",
        "threads",
        "worker_threads",
    }
)


def is_semantic_setting(name: str) -> bool:
    """True if the setting affects results, False if it only tunes one process. Any other setting is refused."""
    if name.lower() == "default_collation":
        raise UnsupportedQueryError(
            "SET default_collation", "it would also apply to internal keys", "write COLLATE after the columns"
        )
    if name.lower() not in SEMANTIC_SETTINGS | _RESOURCE_SETTINGS:
        raise UnsupportedQueryError(f"SET {name}", "its effect on a partitioned run is unknown", "remove the statement")
    return name.lower() in SEMANTIC_SETTINGS


def check_readable_setting(name: str) -> None:
    """The planner's connection has values of its own for the settings that do not affect results."""
    if name.lower() not in SEMANTIC_SETTINGS:
        raise UnsupportedQueryError(f"current_setting({name!r})", "it describes a single process", "use a constant")


def copy_settings(source: duckdb.DuckDBPyConnection, target: duckdb.DuckDBPyConnection) -> None:
    """Sets those that affect results, if they differ. Some of them apply to the whole database of target."""
    names = sorted(SEMANTIC_SETTINGS)
    query = f"SELECT {', '.join(f'system.main.current_setting({name!r})::VARCHAR' for name in names)}"
    (values,), (target_values,) = (connection.execute(query).fetchall() for connection in (source, target))
    for name, value, target_value in zip(names, values, target_values, strict=True):
        if value != target_value:
            target.execute(f"SET {name} = {quote_string(value)}")


def capture_settings(binder: Binder, names: Iterable[str]) -> tuple[str, ...]:
    """Returns SET statements that give another connection the current values of these settings."""
    unique_names = list(dict.fromkeys((*MACHINE_SETTINGS, *map(str.lower, names))))
    (values,) = binder.run_statement(
        f"SELECT {', '.join(f'system.main.current_setting({name!r})::VARCHAR' for name in unique_names)}"
    )
    return tuple(f"SET {name} = {quote_string(value)}" for name, value in zip(unique_names, values, strict=True))
