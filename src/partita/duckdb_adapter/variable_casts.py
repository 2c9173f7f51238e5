"""Corrects the casts of CSV readers for the difference between a variable's placeholder and a constant.

A placeholder can raise an error, so DuckDB does not push a filter on it below a projection. A filter on a constant
reaches the scan, where it stops the reader's casts. The result is a prediction, which variable_guards.py checks.
"""

import re
import sys
from collections.abc import Callable, Mapping, Sequence
from contextlib import AbstractContextManager, suppress
from dataclasses import replace
from itertools import product

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.bound_expressions import VARIABLE_PREFIX
from partita.duckdb_adapter.bound_query import BoundQuery
from partita.duckdb_adapter.csv_cast_bounds import CastBounds, walk_plan
from partita.duckdb_adapter.csv_casts import TABLE_ONLY_OPTIMIZERS, ReaderCast, find_reader_casts
from partita.model.errors import PlanningError
from partita.model.plan import Source

_SAMPLES = (
    ("3", "{3=3}", "true", "04:05:06", "00000000-0000-0000-0000-000000000003"),
    ("1901-02-03", "-43"),
    ("2101-02-03", "1000003", "109"),
)
"""A variable takes the first text that its type accepts. One sample can contradict another term of its filter."""


def predict_reader_casts(
    sql: str,
    query: BoundQuery,
    sources: Mapping[str, Source],
    binder: Binder,
    assume_sample: Callable[[Sequence[str], Sequence[int]], AbstractContextManager[None]],
) -> BoundQuery:
    """query is the binding of sql. A scan gets the casts on which all samples agree, and none if one has none."""
    if not (csv_sources := {name: source for name, source in sources.items() if source.casts_text}):
        return query
    indexes = sorted(set(map(int, re.findall(rf"{VARIABLE_PREFIX}(\d+)", str(binder.serialize_plan(sql))))))
    removed_scans: set[int] = set()
    sampled_casts: dict[int, list[Mapping[int, ReaderCast]]] = {}
    # Equal values contradict `x >= low AND x < high`, so DuckDB removes the scan. Then each variable is sampled alone.
    for subset, texts in product([indexes, *([index] for index in indexes)], _SAMPLES if indexes else ()):
        if subset is not indexes and not any(map(query.reader_casts.get, removed_scans)):
            break
        with suppress(PlanningError), assume_sample(texts, subset):
            casts = find_reader_casts(sql, csv_sources, binder, CastBounds(0, sys.maxsize))
            plan = binder.optimize_query(sql, (*TABLE_ONLY_OPTIMIZERS, "cte_inlining"))
            scan_indexes = {node["table_index"] for node in walk_plan(plan) if node["type"] == "LOGICAL_GET"}
            removed_scans |= query.reader_casts.keys() - scan_indexes
            for index in scan_indexes:
                sampled_casts.setdefault(index, []).append(casts.get(index, {}))
    reader_casts = dict(query.reader_casts)
    for index, (first, *others) in sampled_casts.items():
        if not all([first, *others]):
            reader_casts.pop(index, None)
        elif all(item == first for item in others):
            reader_casts[index] = first
    return replace(query, reader_casts=reader_casts)
