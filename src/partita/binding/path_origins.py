"""Tracks the variables that may hold a match of glob(), because a reader checks such a path like its own matches."""

from collections.abc import Sequence
from dataclasses import replace

from partita.binding.definitions import Dependencies
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.reader_calls import ExplicitPaths, ReaderCall, quote_identifiers
from partita.duckdb_adapter.reader_options import PATH_FUNCTION_NAMES
from partita.duckdb_adapter.references import References
from partita.duckdb_adapter.script import SetupStatement


class PathOrigins:
    def __init__(self, binder: Binder, dependencies: Dependencies) -> None:
        self._binder = binder
        self._dependencies = dependencies
        self._variable_names: set[str] = set()
        """A name stays after another assignment, since a macro's default may hold the earlier value."""

    def add_variable(self, name: str, references: Sequence[References]) -> None:
        """references are those of the variable's statement and of the definitions that it may use."""
        if self._may_hold_match(references):
            self._variable_names.add(name)

    def mark_explicit_paths(self, call: ReaderCall, definitions: Sequence[SetupStatement]) -> ReaderCall:
        """Returns call with ExplicitPaths, unless they may come from one of these variables."""
        expressions = quote_identifiers(list(call.path_expressions), self._binder) if self._variable_names else ()
        queries = [f"SELECT {self._binder.print_expression({**item, 'alias': ''})}" for item in expressions]
        if self._may_hold_match(self._dependencies.list_references(queries, definitions)):
            return call
        return replace(call, paths=ExplicitPaths(call.paths))

    def _may_hold_match(self, references: Sequence[References]) -> bool:
        return any(
            item.is_dynamic
            or not item.table_function_names.isdisjoint(PATH_FUNCTION_NAMES)
            or any(map(item.may_read_variable, self._variable_names))
            for item in references
        )
