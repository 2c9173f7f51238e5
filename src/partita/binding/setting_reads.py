"""Refuses current_setting where no plan shows it: in SQL that query() computes, and in what the binder evaluates."""

import re
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.plan_scans import find_plan_scans
from partita.duckdb_adapter.references import refuse_hidden_query
from partita.duckdb_adapter.session_settings import SEMANTIC_SETTINGS, check_readable_setting
from partita.ir.quoting import quote_string_list
from partita.model.errors import PlanningError

_PREFIX = "__partita_unreadable_"
_SHADOWING_MACRO = (
    "CREATE MACRO IF NOT EXISTS current_setting(name) AS system.main.current_setting(CASE WHEN "
    f"system.main.list_contains({quote_string_list(sorted(SEMANTIC_SETTINGS))}, system.main.lower(name)) "
    f"THEN name ELSE '{_PREFIX}' || name END)"
)
"""The binder rejects an unknown setting, and TRY cannot suppress that."""
_GAP = r"(?:\s|/\*.*?\*/|--.*?\n)*"
_CATALOG_PATTERN = rf'(?is)"?\bsystem"?{_GAP}\.{_GAP}(?:"?main"?{_GAP}\.{_GAP})?("?(?:current_setting|query)"?{_GAP}\()'
_QUERY_MACRO = (
    "CREATE MACRO IF NOT EXISTS query(__partita_sql) AS TABLE "
    f"FROM system.main.query(system.main.regexp_replace(__partita_sql, '{_CATALOG_PATTERN}', '\\1', 'g'))"
)
"""Removes the catalog from the calls in SQL that only the binder computes, so that they reach these two macros."""


def check_setting_reads(query: str, binder: Binder, has_query_macro: bool) -> None:
    """No transaction may be open. Any other error of query recurs when it is bound.

    has_query_macro says that query may use a macro that calls query(), whose SQL no syntax tree shows.
    """
    if not _binds_under(f"{_SHADOWING_MACRO}; {_QUERY_MACRO}", query, binder):
        # DuckDB rejects a nested query() under _QUERY_MACRO as a recursion.
        is_nested = _binds_under(_SHADOWING_MACRO, query, binder)
        if is_nested and has_query_macro:
            raise refuse_hidden_query("A nested query() beside a macro that calls query()")
    plan = None
    with suppress(PlanningError):
        plan = binder.serialize_plan(query)
    for name in _list_setting_names(plan):  # A call that names the catalog system bypasses the macro.
        check_readable_setting(name)


def _binds_under(macro_statements: str, query: str, binder: Binder) -> bool:
    try:
        find_plan_scans(query, binder, macro_statements)
    except PlanningError as error:
        if match := re.search(rf"{_PREFIX}(\w*)", str(error)):
            check_readable_setting(match[1])
        return False
    return True


def _list_setting_names(node: Any) -> Iterator[str]:
    match node:
        case {"qname": {"path": [*_, "current_setting"]}, "children": [{"value": {"value": str(name)}}]}:
            yield name
        case dict() | list():
            for child in node.values() if isinstance(node, dict) else node:
                yield from _list_setting_names(child)
