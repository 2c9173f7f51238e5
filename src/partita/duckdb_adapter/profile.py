"""Reads what DuckDB's profiler measured at the probes of a query."""

from typing import Any

import duckdb
import msgspec

from partita.model.ledger import PROBE_LIMIT

PROFILING_STATEMENT = "SET enable_profiling = 'no_output'; SET tracked_metrics = ['operator.*']"


class _Operator(msgspec.Struct):
    type: str
    intermediate_rows: int
    intermediate_size_bytes: int
    timing: float
    extra_info: dict[str, Any]
    children: "list[_Operator]" = []


class _Profile(msgspec.Struct):
    operator: list[_Operator] = []


def read_probes(connection: duckdb.DuckDBPyConnection, step_count: int) -> dict[int, tuple[int, int, int]]:
    """Returns rows, bytes and microseconds by step, for the last query. DuckDB may have removed or repeated a step."""
    probes: dict[int, tuple[int, int, int]] = {}

    def visit_operator(operator: _Operator) -> float:
        """Returns the seconds that belong to the next probe above."""
        seconds = operator.timing + sum(map(visit_operator, operator.children))
        limit = str(operator.extra_info.get("Limit")) if operator.type.endswith("LIMIT") else ""
        if not limit.isdigit() or (index := int(limit) - PROBE_LIMIT) not in range(step_count):
            return seconds
        metrics = operator.intermediate_rows, operator.intermediate_size_bytes, round(seconds * 1e6)
        probes[index] = max(probes.get(index, metrics), metrics)
        return 0.0

    for root in msgspec.json.decode(connection.get_profiling_information(), type=_Profile).operator:
        visit_operator(root)
    return probes
