"""Finds the columns that DuckDB reads from a CSV file with ignore_errors. It drops a row if one of them is invalid."""

from collections.abc import Mapping

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_cast_bounds import walk_plan
from partita.duckdb_adapter.csv_casts import TABLE_ONLY_OPTIMIZERS
from partita.model.errors import PlanningError
from partita.model.plan import Source


def find_read_columns(query: str, csv_sources: Mapping[str, Source], binder: Binder) -> dict[int, set[str]]:
    """Returns the names of the stored columns in DuckDB's optimized plan, by the table index of the scan."""
    sources = {name: source for name, source in csv_sources.items() if "ignore_errors" in source.options}
    try:
        nodes = list(walk_plan(binder.optimize_query(query, TABLE_ONLY_OPTIMIZERS))) if sources else []
    except PlanningError:  # DuckDB cannot serialize every optimized plan.
        return {}
    read_names: dict[int, set[str]] = {}
    for scan in (node for node in nodes if node["type"] == "LOGICAL_GET"):
        if source := sources.get((scan.get("function_data") or {}).get("table", "")):
            indexes = {column["index"] for column in scan["column_indexes"]}
            names = {column.name for index, column in enumerate(source.columns) if index in indexes}
            names -= set(source.generated_column_names)
            read_names.setdefault(scan["table_index"], names).intersection_update(names)  # A scan can have copies.
    return read_names
