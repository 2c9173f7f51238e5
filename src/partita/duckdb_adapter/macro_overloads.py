"""Divides the definition of a macro into the parts that DuckDB's parser serializes: queries and expressions."""

from collections.abc import Sequence
from dataclasses import dataclass

from partita.duckdb_adapter.tokens import Token, find_token, get_text, split_tokens, strip_parentheses, tokenize
from partita.model.identifiers import fold_case


@dataclass(frozen=True)
class MacroOverload:
    head: str
    """(parameters) AS [TABLE]"""
    definition: str
    is_table_macro: bool
    parameter_names: frozenset[str]
    """In lower case."""
    default_values: tuple[str, ...]

    def list_queries(self) -> list[str]:
        definition = self.definition if self.is_table_macro else f"SELECT {self.definition}"
        return [definition, *(f"SELECT {value}" for value in self.default_values)]


def split_overloads(body: str) -> list[MacroOverload]:
    """body is the text after the name in a CREATE MACRO statement that DuckDB's parser has accepted."""
    overloads: list[list[Token]] = []
    for part in split_tokens([token for token in tokenize(body) if token.kind != "comment"], ","):
        # A table macro's own commas are outside brackets too, but only a new overload has AS TABLE after one.
        if overloads and _is_table_macro(overloads[0]) and not _is_table_macro(part):
            overloads[-1] += part
        else:
            overloads.append(part)
    return [_parse_overload(body, tokens) for tokens in overloads]


def _is_table_macro(tokens: Sequence[Token]) -> bool:
    end = find_token(tokens, ")") if tokens[0].text == "(" else None
    return end is not None and [token.word for token in tokens[end + 1 : end + 3]] == ["AS", "TABLE"]


def _parse_overload(body: str, tokens: Sequence[Token]) -> MacroOverload:
    as_index, is_table_macro = find_token(tokens, "AS") or 0, _is_table_macro(tokens)
    start = as_index + 1 + is_table_macro
    parameters = split_tokens(strip_parentheses(tokens[:as_index]), ",")
    return MacroOverload(
        get_text(body, tokens[:start]),
        get_text(body, tokens[start:]),
        is_table_macro,
        frozenset(fold_case(parameter[0].name) for parameter in parameters),
        tuple(get_text(body, item[index + 1 :]) for item in parameters if (index := find_token(item, ":=", "=>"))),
    )
