"""Turns statements that end with a query into a script that writes the query's rows as JSON Lines."""

import duckdb

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.tokens import Token, get_text, split_tokens, tokenize
from partita.ir.quoting import quote_string
from partita.model.errors import PlanningError, UnsupportedQueryError, UsageError

_FINAL_QUERY_WORDS = (
    *("SELECT", "FROM", "WITH", "VALUES", "TABLE", "SUMMARIZE", "("),
    *("PIVOT", "PIVOT_WIDER", "UNPIVOT", "PIVOT_LONGER"),
)
_DESCRIBE_WORDS = ("DESCRIBE", "DESC")


def ends_with_describe(text: str) -> bool:
    """The script of such a text writes no rows, and the columns of its output are the result."""
    return any(tokens[0].word in _DESCRIBE_WORDS for tokens in _split_statements(text)[-1:])


def _split_statements(text: str) -> list[list[Token]]:
    return split_tokens([token for token in tokenize(text) if token.kind != "comment"], ";")


def format_query_script(text: str, output_path: str, row_limit: int | None) -> str:
    """The statements keep their line numbers."""
    try:
        with borrow_database() as connection:
            connection.extract_statements(text)  # A syntax error then quotes the user's text.
    except duckdb.Error as error:
        raise PlanningError(str(error)) from error
    statements = _split_statements(text)
    if not statements or any(tokens[0].word == "COPY" for tokens in statements):
        raise UsageError("the query must end with a SELECT and have no COPY. `partita run` writes outputs.")
    query, (first_token, *other_tokens) = get_text(text, statements[-1]), statements[-1]
    if first_token.word in _DESCRIBE_WORDS and other_tokens:
        query, row_limit = get_text(text, other_tokens), 0
        query = query if other_tokens[0].word in _FINAL_QUERY_WORDS else f"FROM {query}"
    elif first_token.word not in _FINAL_QUERY_WORDS:
        raise UnsupportedQueryError(
            f"{first_token.word} as the last statement",
            "only rows are printed",
            "end with a SELECT or DESCRIBE a query",
        )
    if first_token.word == "SUMMARIZE":  # COPY accepts it only as a subquery.
        query = f"FROM ({query})"
    if row_limit is not None:
        query = f"FROM ({query}) LIMIT {row_limit:d}"
    return f"{text[: statements[-1][0].start]}COPY ({query}) TO {quote_string(output_path)} (FORMAT json)"
