"""Tracks the views, macros and tables that the statements so far have left, since each can hide a file or a reader.

DuckDB resolves the names in a view or a macro at each use, but its readers are replaced once, at its definition. So
a later statement that would change them is refused.
"""

from collections.abc import Callable, Sequence
from dataclasses import replace

import msgspec

from partita.binding.definitions import Dependencies, list_defined_names
from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.reader_calls import ReaderCall
from partita.duckdb_adapter.reader_options import READER_FORMATS, infer_reader_name
from partita.duckdb_adapter.readers import ReaderReplacer
from partita.duckdb_adapter.references import DYNAMIC_QUERY_NAMES
from partita.duckdb_adapter.script import SetupStatement
from partita.model.errors import UnsupportedQueryError
from partita.model.identifiers import fold_case


class ScriptNames:
    def __init__(self, binder: Binder, dependencies: Dependencies, create_table: Callable[[ReaderCall], str]) -> None:
        self._binder = binder
        self._dependencies = dependencies
        self.replacer = build_replacer(binder, (), create_table)
        self.definitions: list[SetupStatement] = []
        """Each version of each view and macro that has not been dropped, with replaced readers in sql only."""
        self._originals: dict[tuple[str, tuple[str, str]], tuple[SetupStatement, SetupStatement]] = {}
        """By kind and key, the version in effect: as written, and as in definitions."""
        self._tables: list[SetupStatement] = []

    def create_definition(self, statement: SetupStatement) -> None:
        self._check_new_name(statement)
        definition = msgspec.structs.replace(statement, sql=self.replacer.replace_in_statement(statement))
        self._binder.run_statement(definition.sql)
        self.definitions.append(definition)
        if not statement.is_conditional or (statement.kind, statement.key) not in self._originals:
            self._originals[statement.kind, statement.key] = statement, definition
        self._update_replacer()

    def add_table(self, statement: SetupStatement) -> None:
        self._check_new_name(statement)
        self._tables.append(statement)
        self._update_replacer()

    def remove_dropped(self, statement: SetupStatement) -> None:
        """Call it after the DROP statement has run."""
        keys = dict.fromkeys(("table", "view"), self._binder.list_table_keys())
        if fold_case(statement.name) in list_defined_names(self.definitions, "macro"):
            keys["macro"] = self._binder.list_macro_keys()
        for statements in self.definitions, self._tables:
            statements[:] = [item for item in statements if item.kind not in keys or item.key in keys[item.kind]]
        self._originals = {key: pair for key, pair in self._originals.items() if pair[1] in self.definitions}
        self._update_replacer()

    def list_used_definitions(self, queries: Sequence[str]) -> list[SetupStatement]:
        """Returns the version in effect of each view and macro that queries may reach, as in definitions."""
        return self._dependencies.list_used_definitions(queries, [item for _, item in self._originals.values()])

    def check_uses(self, queries: Sequence[str]) -> None:
        """Refuses queries if a view or a macro would now read other files than at its definition."""
        find_references = self._dependencies.find_references
        originals = {definition: statement for statement, definition in self._originals.values()}
        used = self._dependencies.list_used_definitions(queries, originals)
        users: list[SetupStatement | str] = [*queries, *used] if used else []
        cte_names = {name for user in users for name in find_references(user).cte_names}
        for definition in used:
            references = find_references(definition)
            if references.is_dynamic and self.replacer.replace_in_statement(originals[definition]) != definition.sql:
                raise UnsupportedQueryError(
                    f"Changing the argument of query() or query_table() after the {definition.kind} {definition.name}",
                    "its files were chosen at that definition",
                    f"create {definition.name} again after the change",
                )
            # A macro sees the CTEs of its caller, but a view does not.
            for name in filter(infer_reader_name, cte_names - references.cte_names):
                if definition.kind == "macro" and (references.is_dynamic or name in references.path_names):
                    raise _refuse_name(f"A CTE named {name}", definition)

    def _check_new_name(self, statement: SetupStatement) -> None:
        name, is_macro = fold_case(statement.name), statement.kind == "macro"
        if is_macro and name not in {*self.replacer.reader_names, *self.replacer.query_function_names}:
            return
        if not is_macro and (name in self.replacer.view_names or not infer_reader_name(name)):
            return
        for _, definition in self._originals.values():
            references = self._dependencies.find_references(definition)
            if name in (references.table_function_names if is_macro else references.table_names):
                raise _refuse_name(f"The {statement.kind} {statement.name}", definition)

    def _update_replacer(self) -> None:
        self.replacer = _limit_names(self.replacer, [*self.definitions, *self._tables])


def build_replacer(
    binder: Binder, statements: Sequence[SetupStatement], create_table: Callable[[ReaderCall], str]
) -> ReaderReplacer:
    """Returns a replacer for which the names that statements create hide a file or a reader."""
    return _limit_names(ReaderReplacer(binder, (), create_table, ()), statements)


def _limit_names(replacer: ReaderReplacer, statements: Sequence[SetupStatement]) -> ReaderReplacer:
    macro_names = list_defined_names(statements, "macro")
    return replace(
        replacer,
        reader_names=READER_FORMATS.keys() - macro_names,
        view_names=list_defined_names(statements, "view", "table"),
        query_function_names=DYNAMIC_QUERY_NAMES - macro_names,
    )


def _refuse_name(construct: str, definition: SetupStatement) -> UnsupportedQueryError:
    return UnsupportedQueryError(
        f"{construct} after the {definition.kind} {definition.name}",
        f"it would change the files that {definition.name} reads",
        "choose another name",
    )
