"""Edits the text of a query at the locations of its syntax tree. DuckDB's own printer can change a query's meaning."""

import bisect
from collections.abc import Iterator
from itertools import accumulate, pairwise
from typing import Any

from partita.duckdb_adapter.tokens import find_token, tokenize
from partita.duckdb_adapter.types import Json
from partita.ir.quoting import quote_identifier


class QueryEdits:
    """A location can be wrong, for example after a no-break space, so the caller must parse the result and check it."""

    def __init__(self, query: str) -> None:
        self.query = query
        self._tokens = [token for token in tokenize(query) if token.kind != "comment"]
        starts = [0, *(token.start for token in self._tokens)]
        self._byte_offsets = list(accumulate(len(query[start:end].encode()) for start, end in pairwise(starts)))
        self._replacements: dict[tuple[int, int], str] = {}

    def replace_table(self, node: Json, sql: str) -> None:
        """Replaces the name and the arguments of a FROM item, but not its alias or sample."""
        tokens = self._tokens[self._find_token_index(node["query_location"]) :]
        texts = [*(token.text for token in tokens), ""]
        first = last = 2 if texts[1] == ":" else 0
        while texts[last + 1] == ".":
            last += 2
        if node["type"] == "TABLE_FUNCTION":
            last = find_token(tokens, ")") or last
        self._replacements[tokens[first].start, tokens[last].end] = f" {sql} "

    def add_alias(self, select_item: Json, alias: str) -> None:
        index = self._find_token_index(min(_list_locations(select_item)))
        while self._tokens[index - 1].text == "(":
            index -= 1
        start = self._tokens[index].start
        self._replacements[start, start] = f" {quote_identifier(alias)}: "

    def format_query(self) -> str:
        parts, offset = [], 0
        for (start, end), text in sorted(self._replacements.items()):
            parts += [self.query[offset:start], text]
            offset = end
        return "".join([*parts, self.query[offset:]])

    def _find_token_index(self, byte_offset: int) -> int:
        return bisect.bisect_right(self._byte_offsets, byte_offset) - 1


def _list_locations(node: Any) -> Iterator[int]:
    if isinstance(node, dict) and "query_location" in node:
        yield node["query_location"]
    if isinstance(node, dict | list):
        for child in node.values() if isinstance(node, dict) else node:
            yield from _list_locations(child)
