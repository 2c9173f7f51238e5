"""Finds which columns and struct fields of a table can affect a query's result, including those that it lacks."""

import itertools
from collections.abc import Iterator, Mapping, Sequence
from functools import lru_cache
from typing import Any

from msgspec.structs import astuple, replace

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.json_usage import JsonOrigins, add_json_usage
from partita.duckdb_adapter.script import Script
from partita.duckdb_adapter.tokens import tokenize
from partita.model.errors import PlanningError
from partita.model.identifiers import fold_case
from partita.model.plan import FieldUsage, Source

_PROBE_PREFIX = "__partita_probe_"
_DISABLED_OPTIMIZERS_SQL = (
    "(SELECT list(name) FROM duckdb_optimizers() WHERE name NOT IN ('unused_columns', 'cte_inlining'))"
)
_PATTERN_WORDS = ("LIKE", "ILIKE", "GLOB", "SIMILAR", "NOT")


def add_field_usage(
    sources: Sequence[Source],
    table_prefix: str,
    queries: Sequence[str],
    script: Script,
    binder: Binder,
    *,
    has_text_result: bool = False,
    tables: Mapping[str, Source] | None = None,
    origins: JsonOrigins | None = None,
) -> tuple[Source, ...]:
    """The queries read source i from the table table_prefix + i.

    With has_text_result, their results count as text, because their later use is unknown. The script's own tables,
    by SQL name, follow the sources in the result.
    """
    has_structs = any("STRUCT(" in column.type for source in sources for column in source.columns)
    # The schema of even a single Parquet file lacks the struct fields that have no name.
    can_drift = has_structs or any(
        source.file_count > 1 or source.is_text or source.generated_column_names for source in sources
    )
    table_names = [f"{table_prefix}{index}" for index in range(len(sources))]
    usages = [source.field_usage for source in sources]
    if can_drift and not any(map(_has_column_pattern, [*queries, *(item.body for item in script.setup_statements)])):
        row_hashes = (f"SELECT hash(__partita_row) FROM ({query}\n) AS __partita_row" for query in queries)
        query = " UNION ALL ".join(row_hashes) if len(queries) > 1 else queries[0]
        usages = _find_field_usage(binder, query, table_names)
    items = zip(table_names, sources, usages, strict=True)
    used_sources = {name: replace(source, field_usage=usage) for name, source, usage in items}
    used_sources |= tables or {}
    return add_json_usage(used_sources, queries, script, binder, has_text_result=has_text_result, origins=origins or {})


def merge_field_usage(first: FieldUsage, second: FieldUsage) -> FieldUsage:
    def merge_values(left: Any, right: Any) -> Any:
        if left is None or right is None:
            return None
        return left or right if isinstance(left, bool) else tuple(sorted({*left, *right}))

    return FieldUsage(*map(merge_values, astuple(first), astuple(second)))


def check_refused_fields(source: Source) -> None:
    """source is a result of add_field_usage."""
    for field in source.refused_fields:
        if source.field_usage.includes(field.path):
            raise PlanningError(f"in {source.description}, {field.message}")


def _find_field_usage(binder: Binder, query: str, table_names: Sequence[str]) -> list[FieldUsage]:
    """Adds a probe column to each table, and reads what DuckDB's column pruning leaves of it and of the others."""
    disabled_optimizers = binder.evaluate_expression(_DISABLED_OPTIMIZERS_SQL)
    binder.run_statement("BEGIN")
    try:
        for name in table_names:
            binder.run_statement(f"ALTER TABLE {name} ADD COLUMN {_PROBE_PREFIX}{name} VARCHAR")
        plan = binder.optimize_query(query, disabled_optimizers)
    except PlanningError:  # A star may have passed the probe to something that rejects it.
        return [FieldUsage()] * len(table_names)
    except RecursionError:  # With its CTEs inlined, a long chain nests too deeply to be decoded.
        return [FieldUsage()] * len(table_names)
    finally:
        binder.run_statement("ROLLBACK")
    paths: dict[str, set[tuple[str, ...]]] = {name: set() for name in table_names}
    for scan in _iterate_scans(plan):
        for column in scan["column_indexes"]:
            if column["index"] < len(scan["names"]) and scan["function_data"]["table"] in paths:
                name, sql_type = scan["names"][column["index"]], scan["returned_types"][column["index"]]
                paths[scan["function_data"]["table"]].update(_iterate_paths(column, name, sql_type))
    return [FieldUsage(tuple(sorted(paths[name])), (f"{_PROBE_PREFIX}{name}",) in paths[name]) for name in table_names]


@lru_cache(maxsize=4096)  # Each statement of a script checks all others.
def _has_column_pattern(text: str) -> bool:
    """COLUMNS(...) and * LIKE may select a column of another name than the probe's."""
    tokens = (token for token in tokenize(text) if token.kind != "comment")
    return any(
        (first.word == "COLUMNS" and second.text == "(") or (first.text == "*" and second.word in _PATTERN_WORDS)
        for first, second in itertools.pairwise(tokens)
    )


def _iterate_scans(operator: Any) -> Iterator[Any]:
    if operator["type"] == "LOGICAL_GET" and operator["qname"]["path"][-1] == "seq_scan":
        yield operator
    for child in operator["children"]:
        yield from _iterate_scans(child)


def _iterate_paths(column: Any, name: str, sql_type: Any) -> Iterator[tuple[str, ...]]:
    if sql_type["id"] != "STRUCT" or not column["child_indexes"]:
        yield (fold_case(name),)
        return
    for child in column["child_indexes"]:
        member = sql_type["type_info"]["child_types"][child["index"]]
        yield from ((fold_case(name), *path) for path in _iterate_paths(child, member["first"], member["second"]))
