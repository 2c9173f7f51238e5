"""Reads the listed files of a reader in SET VARIABLE, and finds those that its filters exclude."""

import json
import os
import re
from collections.abc import Iterator, Sequence
from typing import Any

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.csv_cast_bounds import SOURCE_SUBQUERY
from partita.duckdb_adapter.variable_settings import ignore_float_bounds
from partita.formats.registry import format_reader_call
from partita.ir.quoting import quote_identifier
from partita.model.errors import PlanningError
from partita.model.plan import InputFile, Source


def create_reader_view(binder: Binder, name: str, source: Source, paths: Sequence[str]) -> None:
    """The view reads paths with the options of a task."""
    aliases = {column.name: quote_identifier(column.name) for column in source.columns}
    items = (f"{source.column_expressions.get(key, alias)} AS {alias}" for key, alias in aliases.items())
    binder.run_statement(f"CREATE VIEW {name} AS SELECT {', '.join(items)} FROM {format_reader_call(source, paths)}")


def inline_csv_readers(query: str, sources: Sequence[Source], listings: Sequence[Sequence[InputFile]]) -> str:
    """Puts each CSV reader in place of its view, which would keep DuckDB from applying a cast to the file's text."""

    def format_reader(match: re.Match[str]) -> str:
        source, paths = sources[int(match[1])], [file.path for file in listings[int(match[1])]]
        if not source.casts_text:
            return match[0]
        if source.column_expressions:  # The filename column has relative paths.
            paths = [path.removeprefix(os.path.join(os.getcwd(), "")) for path in paths]
        return format_reader_call(source, paths)

    return SOURCE_SUBQUERY.sub(format_reader, query)


def is_excluded_file(
    binder: Binder, query: str, table_name: str, source: Source, paths: Sequence[str], path: str
) -> bool:
    """Whether the filters of query, which reads source from the empty table table_name, exclude path in every scan.

    DuckDB reports only how many files a scan keeps, so path is excluded if listing it twice changes no count.
    """

    def list_file_counts(listed_paths: Sequence[str]) -> list[str]:
        binder.run_statement(f"BEGIN; DROP TABLE {table_name}")
        try:
            create_reader_view(binder, table_name, source, listed_paths)
            return list(_iterate_file_counts(json.loads(binder.run_statement(f"EXPLAIN (FORMAT json) {query}")[0][1])))
        finally:
            binder.run_statement("ROLLBACK")

    try:
        with ignore_float_bounds(binder.connection):  # With statistics, a join with an empty table would have no scan.
            counts = list_file_counts(paths)
            return all(counts) and counts == list_file_counts([*paths, path])
    except PlanningError:  # For example, the first file cannot be opened.
        return False


def _iterate_file_counts(operators: Sequence[Any]) -> Iterator[str]:
    """Yields the number of files that each reader keeps, or an empty string if it has no filter on files."""
    for operator in operators:
        details = operator["extra_info"]
        if details.get("Function", "").startswith("READ_"):
            yield details.get("Scanning Files", "").partition("/")[0]
        yield from _iterate_file_counts(operator["children"])
