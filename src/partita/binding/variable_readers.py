"""Reads the listed files of a reader in SET VARIABLE, and finds those that its filters exclude."""

import json
import os
import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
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


@dataclass(frozen=True)
class FileFilters:
    """The filters on paths of the scans in query, which reads source from the empty table table_name.

    DuckDB reports only how many files a scan keeps, so each test lists some files twice and compares the counts.
    """

    binder: Binder
    query: str
    table_name: str
    source: Source
    paths: Sequence[str]

    def is_excluded(self, path: str) -> bool:
        """Whether no scan keeps path."""
        counts = self._count_kept_files()
        return counts is not None and counts == self._count_kept_files(path)

    def are_separated(self, first_paths: Sequence[str], second_paths: Sequence[str]) -> bool:
        """Whether no scan keeps a file of each group.

        The order of the scans can change with their counts, but the sum of the squared counts does not. Repeating both
        groups raises it by more than repeating each alone does, exactly if a scan has files of both.
        """
        groups = ((), first_paths, second_paths, (*first_paths, *second_paths))
        results = [counts for paths in groups if (counts := self._count_kept_files(*paths)) is not None]
        if len(results) < len(groups) or len(set(map(len, results))) > 1:
            return False
        neither, first, second, both = (sum(count**2 for count in counts) for counts in results)
        return both + neither == first + second

    def _count_kept_files(self, *repeated_paths: str) -> list[int] | None:
        """Returns the count of each scan, or None if one has no filter on files."""
        # With statistics, a join with an empty table would have no scan.
        with suppress(PlanningError), ignore_float_bounds(self.binder.connection):  # The first file may be unreadable.
            self.binder.run_statement(f"BEGIN; DROP TABLE {self.table_name}")
            try:
                create_reader_view(self.binder, self.table_name, self.source, [*self.paths, *repeated_paths])
                plan = json.loads(self.binder.run_statement(f"EXPLAIN (FORMAT json) {self.query}")[0][1])
            finally:
                self.binder.run_statement("ROLLBACK")
            counts = list(_iterate_file_counts(plan))
            return list(map(int, counts)) if all(counts) else None
        return None


def _iterate_file_counts(operators: Sequence[Any]) -> Iterator[str]:
    """Yields the number of files that each reader keeps, or an empty string if it has no filter on files."""
    for operator in operators:
        details = operator["extra_info"]
        if details.get("Function", "").startswith("READ_"):
            yield details.get("Scanning Files", "").partition("/")[0]
        yield from _iterate_file_counts(operator["children"])
