"""Finds the columns that DuckDB reads from a CSV file with ignore_errors. It drops a row if one of them is invalid."""

import json
import re
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from itertools import dropwhile

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_cast_bounds import walk_plan
from partita.duckdb_adapter.csv_casts import TABLE_ONLY_OPTIMIZERS
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list, format_type_struct
from partita.duckdb_adapter.types import Json
from partita.ir.context import PlanContext
from partita.ir.expressions import NULL, Attribute, build_cast, find_attributes, substitute_attributes
from partita.ir.operators import Filter, Operator, Scan, find_path, transform_bottom_up, walk_operators
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.plan import Column, Source

_DISABLED_OPTIMIZERS = (*TABLE_ONLY_OPTIMIZERS, "top_n_window_elimination")
"""Over a table, the last one moves the columns that a QUALIFY only returns to a second scan."""
_COLUMN_KEY = re.compile(r"(?<![\w.])t\d+c\d+")
_Read = frozenset[tuple[str, str]]
"""The table and the name of each stored column that one scan reads."""


def find_read_columns(query: str, sources: Mapping[str, Source], binder: Binder) -> dict[int, frozenset[str]]:
    """Returns the names of the stored columns in DuckDB's optimized plan, by the table index of the bound scan.

    A scan that DuckDB removes is absent. No transaction may be open.
    """
    sources = {name: source for name, source in sources.items() if source.skips_invalid_rows}
    if not sources:
        return {}
    (bound_plan,) = binder.serialize_plan(query)["plans"]
    bound_indexes = dict(_list_scans(bound_plan, sources)).keys()
    try:
        read_names = dict(_list_scans(binder.optimize_query(query, _DISABLED_OPTIMIZERS), sources))
        if not read_names.keys() <= bound_indexes:
            # Over a table DuckDB copies a CTE for each reader, under new indexes. It cannot copy a CSV scan.
            plan = binder.optimize_query(query, (*_DISABLED_OPTIMIZERS, "cte_inlining"))
            read_names = dict(_list_scans(plan, sources))
    except PlanningError:  # DuckDB cannot serialize every optimized plan.
        return {}
    if not (read_names := {index: names for index, names in read_names.items() if index in bound_indexes}):
        return {}
    names = {scan["table_index"]: scan["function_data"]["table"] for scan in _list_table_scans(bound_plan)}
    table_reads = {index: frozenset((names[index], name) for name in items) for index, items in read_names.items()}
    reads = _match_reads(table_reads, _explain_reads(query, bound_plan, sources, binder), names)
    return {index: frozenset(name for _, name in items) for index, items in reads.items()}


def refuse_extra_columns(root: Operator, context: PlanContext) -> Operator:
    """Refuses a pruned plan that would drop the rows with an invalid value in a column that DuckDB does not read."""
    for scan in walk_operators(root):
        if not isinstance(scan, Scan) or scan.checked_names is None:
            continue
        readers = dropwhile(lambda operator: isinstance(operator, Filter), find_path(root, scan)[1:])
        used = find_attributes(*root.attributes, *(operand for reader in readers for operand in reader.operands))
        for attribute in (item for item in _list_unread_columns(scan) if item in used):
            raise UnsupportedQueryError(
                f"With ignore_errors, this use of the column {attribute.name} of {scan.source.description}",
                "it cannot affect the result, so DuckDB keeps the rows in which that column is invalid",
                "remove the expression, join or ORDER BY that names it, or read it as VARCHAR",
            )
    return transform_bottom_up(root, _replace_unread_columns)


def _list_unread_columns(scan: Scan) -> list[Attribute]:
    """Returns the columns that can be invalid, and that DuckDB does not read."""
    names = {column.name for column in scan.source.columns if column.type != "VARCHAR"}
    names -= {*scan.source.generated_column_names, *(names if scan.checked_names is None else scan.checked_names)}
    return [item for item in scan.outputs if item.name in names]


def _replace_unread_columns(operator: Operator) -> Operator:
    """In the filters of a scan, such a column cannot affect the result, as in true OR a > 0. So NULL stands for it."""
    scan = operator
    while isinstance(scan, Filter):
        (scan,) = scan.children
    if not (isinstance(operator, Filter) and isinstance(scan, Scan) and (columns := _list_unread_columns(scan))):
        return operator
    nulls = {column: build_cast(NULL, column.type) for column in columns}
    return replace(operator, predicates=tuple(substitute_attributes(item, nulls) for item in operator.predicates))


def _explain_reads(query: str, plan: Json, sources: Mapping[str, Source], binder: Binder) -> list[_Read]:
    """Returns what each scan of sources reads if all tables in plan are text readers, which have no statistics.

    Only then can DuckDB's statistics_propagation run, which removes a term such as 4 IN (4, x). EXPLAIN shows no index.
    """
    columns: dict[str, tuple[str, str]] = {}
    keys = {(scan["function_data"]["catalog"], scan["function_data"]["table"]) for scan in _list_table_scans(plan)}
    binder.run_statement("BEGIN")
    try:
        for table_index, (catalog, table) in enumerate(sorted(keys)):
            name = f"{quote_identifier(catalog)}.main.{quote_identifier(table)}"
            items = {f"t{table_index}c{i}": item for i, item in enumerate(binder.describe_query(f"FROM {name}"))}
            if source := sources.get(table):
                columns |= {key: (table, c) for key, (c, _) in items.items() if c not in source.generated_column_names}
            types = format_type_struct(Column(key, sql_type) for key, (_, sql_type) in items.items())
            # With one column, read_json would open the file to detect whether it has records.
            options = {"auto_detect": "false", "columns": types} | ({} if source else {"records": "true"})
            reader = format_function_call("csv" if source else "json", format_path_list(["unread"]), options)
            aliases = ", ".join(quote_identifier(column_name) for column_name, _ in items.values())
            kind = "TEMP VIEW" if catalog == "temp" else "VIEW"
            binder.run_statement(f"DROP TABLE {name}; CREATE {kind} {name}({aliases}) AS FROM system.main.{reader}")
        (root,) = json.loads(binder.run_statement(f"EXPLAIN (FORMAT json) {query}")[0][1])
    finally:
        binder.run_statement("ROLLBACK")
    texts = (str(node["extra_info"].get("Projections")) for node in walk_plan(root) if node["name"] == "READ_CSV")
    return [frozenset(columns[key] for key in _COLUMN_KEY.findall(text) if key in columns) for text in texts]


def _match_reads(
    table_reads: Mapping[int, _Read], reader_reads: Sequence[_Read], table_names: Mapping[int, str]
) -> dict[int, _Read]:
    """Each of reader_reads that is not among table_reads replaces the one that includes it, or the one of its table."""
    results = dict(table_reads)
    for read in Counter(reader_reads) - Counter(table_reads.values()):
        indexes = [index for index, item in table_reads.items() if read < item]
        tables = {table for table, _ in read}
        indexes = indexes or [index for index in table_reads if table_names[index] in tables]
        if len(indexes) > 1:
            raise UnsupportedQueryError(
                "With ignore_errors, a term that is constant beside several scans of CSV files",
                "DuckDB's plan does not show which of them keeps the rows with invalid values",
                "remove that term, or store the rows of each file in a table first",
            )
        results |= dict.fromkeys(indexes, read)
    return results


def _list_table_scans(plan: Json) -> list[Json]:
    return [n for n in walk_plan(plan) if n["type"] == "LOGICAL_GET" and "table" in (n.get("function_data") or {})]


def _list_scans(plan: Json, sources: Mapping[str, Source]) -> Iterator[tuple[int, frozenset[str]]]:
    """Yields the table index and the stored columns of each scan of sources."""
    for scan in _list_table_scans(plan):
        if source := sources.get(scan["function_data"]["table"]):
            indexes = {column["index"] for column in scan["column_indexes"]}
            names = {column.name for index, column in enumerate(source.columns) if index in indexes}
            yield scan["table_index"], frozenset(names - set(source.generated_column_names))
