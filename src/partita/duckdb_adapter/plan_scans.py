"""Asks DuckDB's binder what a statement scans, also where its plan cannot be serialized."""

import json
from dataclasses import dataclass

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_cast_bounds import walk_plan

_OTHER_LEAF_NAMES = frozenset({"chunk_get", "cte_scan", "delim_get", "dummy_scan", "empty_result", "reset", "seq_scan"})
"""The operators without children that are no table functions."""


@dataclass(frozen=True)
class PlanScans:
    table_names: frozenset[str]
    """Qualified, as DuckDB prints them."""
    function_names: frozenset[str]
    """Of table functions, in lower case."""


def find_plan_scans(sql: str, binder: Binder, temporary_statement: str = "") -> PlanScans:
    """Binds sql without optimizing or running it. temporary_statement changes the catalog only for this binding."""
    binder.run_statement("PRAGMA disable_optimizer; SET explain_output = 'all'; BEGIN")
    try:
        if temporary_statement:
            binder.run_statement(temporary_statement)
        (plan,) = json.loads(dict(binder.run_statement(f"EXPLAIN (FORMAT json) {sql}"))["logical_plan"])
    finally:
        binder.run_statement("ROLLBACK")
        binder.run_statement("PRAGMA enable_optimizer; RESET explain_output")
    # A correlated table function has a child. Its Filters entry tells it from other operators.
    scans = [node for node in walk_plan(plan) if not node["children"] or "Filters" in node["extra_info"]]
    return PlanScans(
        frozenset(node["extra_info"]["Table"] for node in scans if node["name"] == "SEQ_SCAN"),
        frozenset(node["name"].lower() for node in scans) - _OTHER_LEAF_NAMES,
    )
