"""Finds, from their text alone, the views, macros and tables that the statements of a script may use."""

from collections.abc import Iterable, Sequence
from itertools import pairwise

from partita.duckdb_adapter.script import SetupStatement
from partita.duckdb_adapter.tokens import TABLE_KEYWORDS, list_reserved_words, tokenize
from partita.model.identifiers import fold_case

DYNAMIC_QUERY_NAMES = frozenset({"query", "query_table"})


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


def list_used_definitions(statement: SetupStatement, statements: Sequence[SetupStatement]) -> list[SetupStatement]:
    """Returns the views, macros and tables that statement may use, in any order, since each can be replaced."""
    used, unused = [statement], [other for other in statements if other.kind in ("view", "macro", "table")]
    for current in used:
        names = list_names(current.body)
        if has_table := bool(names & TABLE_KEYWORDS):
            pairs = pairwise(token for token in tokenize(current.body) if token.kind != "comment")
            if any(fold_case(name.name) in DYNAMIC_QUERY_NAMES and bracket.text == "(" for name, bracket in pairs):
                return used[1:] + unused
            names |= {fold_case(token.text.strip("'")) for token in tokenize(current.body)}
        used += [other for other in unused if fold_case(other.name) in names and (has_table or other.kind == "macro")]
        unused = [other for other in unused if other not in used]
    return used[1:]


def list_unused_views(statements: Sequence[SetupStatement], queries: Iterable[str]) -> list[SetupStatement]:
    """Binding a view lists its files. A string can name a view too, and query() can compute a name."""
    unused = [statement for statement in statements if statement.kind == "view"]
    texts = [*queries, *(statement.body or statement.sql for statement in statements if statement.kind != "view")]
    while texts and unused:
        text = texts.pop()
        names = list_names(text)
        if names & DYNAMIC_QUERY_NAMES:
            return []
        names |= {fold_case(token.text.strip("'")) for token in tokenize(text)}
        used = [view for view in unused if fold_case(view.name) in names]
        texts += [view.body for view in used]
        unused = [view for view in unused if view not in used]
    return unused
