"""Searches the input files for the value of a failed cast, if the row came from an exchange and so has no file."""

import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

import duckdb

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.error_texts import parse_conversion_error
from partita.duckdb_adapter.object_file_system import register_object_file_system
from partita.formats.csv.pieces import PieceFileSystem
from partita.formats.registry import format_reader_call
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.plan import ExchangeInput, InputFile, Plan, Source

_TIMEOUT_SECONDS = 5.0
"""The job fails only after the search."""


def describe_value_origin(
    message: str, plan: Plan, read_listings: Callable[[], Sequence[Sequence[InputFile]]], memory_limit_bytes: int
) -> str:
    """Returns the text to append to message. It is empty unless message is of a failed cast and names no file."""
    text, column_name = parse_conversion_error(message)
    if text is None or "\nwhile reading " in message or not (columns := _select_columns(plan, column_name)):
        return ""
    value, listings = quote_string(text), read_listings()
    with borrow_database(is_reusable=False) as connection:
        PieceFileSystem.register_once(connection)
        register_object_file_system(connection)
        connection.execute(f"SET memory_limit = '{memory_limit_bytes // 4} bytes'")
        timer, deadline = threading.Timer(_TIMEOUT_SECONDS, connection.interrupt), time.monotonic() + _TIMEOUT_SECONDS
        timer.start()
        try:
            for source, path, names in _iterate_files(plan, listings, columns):
                if found_name := _search_file(connection, source, path, names, value):
                    return f"\nthe value occurs in {path}, column {quote_identifier(found_name)}"
                if time.monotonic() >= deadline:
                    condition = " OR ".join(_format_comparison(name, value) for name in names)
                    return f"\nto find its file, read {source.description} with filename = true WHERE {condition}"
        finally:
            timer.cancel()
            timer.join()
    return ""


def _select_columns(plan: Plan, column_name: str | None) -> dict[int, list[str]]:
    """Returns, by source index, the columns that the plan reads, or only column_name if it is one of them."""
    columns = {
        (item.source_index, column.name)
        for stage in plan.stages
        for item in stage.inputs
        if not isinstance(item, ExchangeInput) and not plan.sources[item.source_index].is_replaced_table
        if not plan.sources[item.source_index].generator_name
        for column in plan.sources[item.source_index].columns
        if column.name in item.column_names
    }
    names: dict[int, list[str]] = {}
    for source_index, name in sorted([column for column in columns if column[1] == column_name] or columns):
        names.setdefault(source_index, []).append(name)
    return names


def _iterate_files(
    plan: Plan, listings: Sequence[Sequence[InputFile]], columns: dict[int, list[str]]
) -> Iterator[tuple[Source, str, list[str]]]:
    for index in sorted(columns, key=lambda index: plan.sources[index].estimated_bytes):
        yield from ((plan.sources[index], file.path, columns[index]) for file in listings[index])


def _search_file(
    connection: duckdb.DuckDBPyConnection, source: Source, path: str, names: Sequence[str], value: str
) -> str | None:
    """Returns the name of a column that holds value, which is a SQL literal."""
    cases = " ".join(f"WHEN {_format_comparison(name, value)} THEN {quote_string(name)}" for name in names)
    matches = f"SELECT CASE {cases} END AS name FROM {format_reader_call(source, [path])}"
    with suppress(duckdb.Error):
        row = connection.execute(f"FROM ({matches}) WHERE name IS NOT NULL LIMIT 1").fetchone()
        return str(row[0]) if row else None
    return None


def _format_comparison(column_name: str, value: str) -> str:
    return f"{quote_identifier(column_name)}::VARCHAR = {value}"
