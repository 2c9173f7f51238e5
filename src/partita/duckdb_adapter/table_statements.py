"""Takes CREATE TABLE and INSERT statements apart. DuckDB's parser has already accepted them."""

from collections.abc import Sequence
from dataclasses import dataclass

from partita.duckdb_adapter.tokens import Token, find_token, get_text, split_tokens, strip_parentheses, tokenize
from partita.model.errors import UnsupportedQueryError

_QUERY_WORDS = ("SELECT", "FROM", "VALUES", "WITH", "TABLE", "PIVOT", "UNPIVOT", "(")


@dataclass(frozen=True)
class Insert:
    table_name: str
    column_names: tuple[str, ...]
    """Empty if the statement lists none."""
    is_by_name: bool
    query: str
    ctes: str
    """The WITH clause before INSERT."""

    def add_ctes(self, query: str) -> str:
        has_clause = self.ctes and _list_tokens(query)[0].word in ("WITH", "(")
        return f"{self.ctes} FROM ({query})" if has_clause else f"{self.ctes} {query}".lstrip()


def find_table_query(text: str, tokens: Sequence[Token]) -> str:
    """Returns the query of CREATE TABLE, or "" if it creates an empty table. tokens follow the table's name."""
    if (as_index := find_token(tokens, "AS")) is None:
        return ""
    query = tokens[as_index + 1 :]
    if [token.word for token in query[-3:]] == ["WITH", "NO", "DATA"]:
        return f"FROM ({get_text(text, query[:-3])}) LIMIT 0"
    return get_text(text, query[:-2] if [token.word for token in query[-2:]] == ["WITH", "DATA"] else query)


def get_table_prefix(sql: str) -> str:
    """Returns a CREATE TABLE statement up to and including AS."""
    tokens = _list_tokens(sql)
    return sql[: tokens[find_token(tokens, "AS") or 0].end]


def find_insert_index(tokens: Sequence[Token]) -> int | None:
    """Returns the index of the keyword INSERT, or None for another statement. A CTE may be named insert."""
    if tokens[0].word != "WITH":
        return 0 if tokens[0].word == "INSERT" else None
    index = 0
    while (offset := find_token(tokens[index + 1 :], "INSERT")) is not None:
        index += offset + 1
        if tokens[index - 1].text == ")" and [token.word for token in tokens[index + 1 : index + 2]] in (
            ["INTO"],
            ["OR"],
        ):
            return index
    return None


def parse_insert(sql: str) -> Insert:
    tokens = _list_tokens(sql)
    insert_index = find_insert_index(tokens)
    ctes, tokens = get_text(sql, tokens[: insert_index or 0]), tokens[insert_index:]
    words = [token.word for token in tokens]
    if words[1] != "INTO" or any(words[index : index + 2] == ["ON", "CONFLICT"] for index in range(len(words))):
        raise UnsupportedQueryError(
            "INSERT with a conflict clause", "a job's tables have no keys", "insert the rows of an ANTI JOIN"
        )
    if find_token(tokens, "RETURNING") is not None or words[-2:] == ["DEFAULT", "VALUES"]:
        raise UnsupportedQueryError(
            "INSERT with RETURNING or DEFAULT VALUES", "it only appends a query's rows", "write the rows as a query"
        )
    if words[3] == ".":
        raise UnsupportedQueryError("A schema name in INSERT", "a job has one schema", "omit it")
    index, names, is_by_name = 5 if words[3] == "AS" else 3, tuple[str, ...](), False
    if words[index] == "BY":
        is_by_name, index = words[index + 1] == "NAME", index + 2
    if words[index] == "(" and (words[index + 1] not in _QUERY_WORDS or words[index + 2] in (",", ")")):
        end = index + (find_token(tokens[index:], ")") or 0)
        names, index = tuple(token.name for token in tokens[index + 1 : end : 2]), end + 1
    return Insert(tokens[2].name, names, is_by_name, get_text(sql, tokens[index:]), ctes)


def split_values(query: str) -> tuple[slice, list[list[str]]]:
    """Returns the span of a VALUES list without its parentheses and clauses, and the SQL of each value."""
    tokens: Sequence[Token] = _list_tokens(query)
    while tokens[0].text == "(":
        tokens = tokens[1 : find_token(tokens, ")")]
    tokens = tokens[: find_token(tokens, "ORDER", "LIMIT", "OFFSET", "FETCH")]
    rows = (split_tokens(strip_parentheses(row), ",") for row in split_tokens(tokens[1:], ","))
    return slice(tokens[0].start, tokens[-1].end), [[get_text(query, value) for value in row] for row in rows]


def _list_tokens(sql: str) -> list[Token]:
    return [token for token in tokenize(sql) if token.kind != "comment"]
