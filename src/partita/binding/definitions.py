"""Finds the views and macros that the statements of a script may use, before they are bound."""

from collections.abc import Iterable, Sequence

from partita.duckdb_adapter.binder import Binder
from partita.duckdb_adapter.macro_overloads import split_overloads
from partita.duckdb_adapter.references import References, find_references
from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.tokens import list_reserved_words, tokenize
from partita.model.identifiers import fold_case


class Dependencies:
    """Reads DuckDB's syntax trees. It ignores scopes, so a CTE counts as a use of the view with its name."""

    def __init__(self, binder: Binder) -> None:
        self._binder = binder
        self._references: dict[SetupStatement | str, References] = {}

    def find_references(self, sql: SetupStatement | str) -> References:
        """sql is a statement or a query."""
        if sql not in self._references:
            self._references[sql] = find_references(_list_queries(sql), self._binder)
        return self._references[sql]

    def list_used_definitions(
        self, users: Iterable[SetupStatement | str], statements: Iterable[SetupStatement]
    ) -> list[SetupStatement]:
        """Returns the views and macros among statements that users may reach, each version of a replaced one too."""
        definitions = [statement for statement in statements if statement.kind in ("view", "macro")]
        unused: dict[tuple[str, str], list[SetupStatement]] = {}
        for definition in definitions:
            unused.setdefault((definition.kind, fold_case(definition.name)), []).append(definition)
        pending = list(users)
        while pending and unused:
            references = self.find_references(pending.pop())
            if references.is_dynamic:
                return definitions
            for kind, names in ("view", references.table_names), ("macro", references.function_names):
                pending += (definition for name in names for definition in unused.pop((kind, name), ()))
        return [item for item in definitions if (item.kind, fold_case(item.name)) not in unused]

    def list_references(
        self, users: Sequence[SetupStatement | str], statements: Iterable[SetupStatement]
    ) -> list[References]:
        """Returns the references of users and of the definitions that they may reach."""
        return list(map(self.find_references, [*users, *self.list_used_definitions(users, statements)]))

    def list_unused_views(self, statements: Sequence[SetupStatement], queries: Iterable[str]) -> set[SetupStatement]:
        """Binding a view lists its files, so a job omits these."""
        views = [statement for statement in statements if statement.kind == "view"]
        target_names = list_defined_names(statements, "table", "insert", "drop")
        roots = [item for item in statements if item.kind != "view" or fold_case(item.name) in target_names]
        return set(views).difference(roots, self.list_used_definitions([*queries, *roots], views))


def _list_queries(sql: SetupStatement | str) -> list[str]:
    if isinstance(sql, str):
        return [sql]
    if sql.kind == "macro":
        return [query for overload in split_overloads(sql.body) for query in overload.list_queries()]
    if sql.kind == "variable":
        return [f"SELECT {sql.body}"]
    return [sql.body] if sql.body and sql.kind != "setting" else []


def list_names(text: str) -> set[str]:
    return {fold_case(token.name) for token in tokenize(text) if token.is_name}


def list_column_references(text: str) -> set[str]:
    """Returns the names that may refer to a column: no reserved keyword, function, qualifier or alias after AS."""
    tokens = [token for token in tokenize(text) if token.kind != "comment"]
    words = ["", *(token.word for token in tokens), "", "", ""]
    return {
        fold_case(token.name)
        for index, token in enumerate(tokens, start=1)
        if token.is_name and (words[index - 1] == "." or token.word not in list_reserved_words())
        if words[index - 1] != "AS" and words[index + 1] != "("
        if words[index + 1] != "." or words[index + 3] == "("  # A chained call, such as host.lower().
    }


def list_defined_names(statements: Iterable[SetupStatement], *kinds: str) -> set[str]:
    return {fold_case(statement.name) for statement in statements if statement.kind in kinds}
