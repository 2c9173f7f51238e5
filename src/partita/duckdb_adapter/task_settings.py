"""The DuckDB settings of a task."""

from typing import Any

UNSOUND_OPTIMIZERS = (
    # It has dropped rows and kept wrong ones when the ordering expression is NULL (duckdb#23677, #23678, #24363).
    "top_n_window_elimination",
    # Its copy of a Parquet scan lacks the filters on hive keys and file names.
    "window_self_join",
)
"""They must be disabled wherever DuckDB evaluates a user's query over files."""
_DISABLED_OPTIMIZERS = (
    *UNSOUND_OPTIMIZERS,
    # parquet_can_have_nan makes NaN the upper bound of every float column, which it would return as max(x).
    # It would also remove the limits that serve as the ledger's probes.
    "statistics_propagation",
    # It changes values. csv_casts.py has decided which casts a reader applies, from the plan of the user's query.
    "type_pushdown",
)
TASK_SETTINGS: dict[str, Any] = {
    "threads": 1,
    "async_threads": 0,
    "autoinstall_known_extensions": False,
    "python_enable_replacements": False,
    "enable_external_file_cache": False,
    # PyArrow's statistics omit NaN. Trusting them drops NaN rows, depending on which files share a task.
    "parquet_can_have_nan": True,
    "disabled_optimizers": ",".join(_DISABLED_OPTIMIZERS),
}
CONNECTION_STATEMENTS = (
    "SET enable_progress_bar = false",
    "SET disable_parquet_prefetching = true",  # It would hold whole row groups. scan/read_ahead.py replaces it.
)
SINK_STATEMENTS = ("SET SESSION TimeZone = 'UTC'", "SET SESSION Calendar = 'gregorian'")
"""COPY names partition directories without regard to the script's settings."""
VECTOR_FILLING_STATEMENTS = {True: "SET enable_caching_operators = true", False: "SET enable_caching_operators = false"}
"""By default, filters and joins copy small outputs into a full vector, outside DuckDB's memory limit."""
SMALL_SORT_STATEMENTS = {True: "PRAGMA verify_parallelism", False: "PRAGMA disable_verify_parallelism"}
"""Makes an external sort merge 2,048 rows at a time instead of 122,880. Only this pragma controls that."""
