"""DuckDB's tokenizer, with character offsets and helpers for cutting token sequences."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cache

import duckdb

from partita.ir.quoting import unquote_identifier
from partita.model.errors import PlanningError

UNICODE_SPACE = re.compile("[\u00a0\u2000-\u200b\u202f\u205f\u2060\u3000\ufeff]")
"""DuckDB's parser replaces these by spaces outside quotes. Its tokenizer does not."""
_OPENING_BRACKETS = ("(", "[", "{")
_CLOSING_BRACKETS = (")", "]", "}")


@dataclass(frozen=True, slots=True)
class Token:
    kind: str
    """The name of a duckdb.token_type."""
    text: str
    start: int

    @property
    def end(self) -> int:
        return self.start + len(self.text)

    @property
    def word(self) -> str:
        """The text for case-insensitive comparison. A quoted token keeps its quotes, so it equals no keyword."""
        return self.text.upper() if self.text.isascii() else self.text

    @property
    def is_name(self) -> bool:
        return self.kind in ("identifier", "keyword")

    @property
    def name(self) -> str:
        """The identifier without its quotes. A string can name a table, a view or a macro."""
        if self.text.startswith("'"):
            return self.text[1:-1].replace("''", "'")
        return unquote_identifier(self.text)


def tokenize(text: str) -> list[Token]:
    """Returns all tokens, comments included. Only whitespace, which includes UNICODE_SPACE, lies between them."""
    spaced_text = UNICODE_SPACE.sub(lambda match: " " * len(match[0].encode()), text)
    encoded_text, spaced_bytes = text.encode(), spaced_text.encode()
    raw_tokens = duckdb.tokenize(spaced_text)
    byte_offsets = [offset for offset, _ in raw_tokens] + [len(encoded_text)]
    start = len(encoded_text[: byte_offsets[0]].decode())
    tokens = []
    for (byte_start, kind), byte_end in zip(raw_tokens, byte_offsets[1:], strict=True):
        token_end = byte_start + len(spaced_bytes[byte_start:byte_end].rstrip())
        tokens.append(Token(kind.name, encoded_text[byte_start:token_end].decode(), start))
        start += len(encoded_text[byte_start:byte_end].decode())
    return tokens


def check_unicode_spaces(text: str, connection: duckdb.DuckDBPyConnection) -> None:
    """Raises unless DuckDB's parser replaces each UNICODE_SPACE between the tokens of text, and none inside one.

    The parser finds quotes in a separate pass, which knows neither block comments nor escapes.
    """
    if not (match := UNICODE_SPACE.search(text)):
        return
    try:
        parsed_text = "".join(statement.query for statement in connection.extract_statements(f"{text}\n"))
    except duckdb.Error as error:
        raise PlanningError(str(error)) from error
    parsed_tokens = tokenize(parsed_text)
    texts, parsed_texts = (
        [token.text for token in tokens if token.kind != "comment" and token.text != ";"]
        for tokens in (tokenize(text), parsed_tokens)
    )
    # tokenize strips the spaces at the end of a line comment, which belong to it.
    ends = [0, *(max(t.end, parsed_text.find("\n", t.end) if t.text.startswith("--") else 0) for t in parsed_tokens)]
    gaps = zip(ends, (token.start for token in parsed_tokens), strict=False)
    if texts != parsed_texts or any(UNICODE_SPACE.search(parsed_text, *gap) for gap in gaps):
        raise PlanningError(
            f"the SQL contains the Unicode space U+{ord(match[0]):04X}, which DuckDB misreads after a quote in a /* */ "
            "comment, an escaped quote or a name with $. Use an ASCII space between tokens, "
            f"and chr({ord(match[0])}) in a string."
        )


@cache
def list_reserved_words() -> frozenset[str]:
    """Returns the upper-case keywords that name a column only in quotes."""
    sql = "SELECT upper(keyword_name) FROM duckdb_keywords() WHERE keyword_category IN ('reserved', 'type_function')"
    with duckdb.connect(config={"threads": 1}) as connection:
        return frozenset(word for (word,) in connection.execute(sql).fetchall())


def get_text(text: str, tokens: Sequence[Token]) -> str:
    """Returns the part of text from the first of the tokens to the last."""
    return text[tokens[0].start : tokens[-1].end] if tokens else ""


def split_tokens(tokens: Sequence[Token], separator: str) -> list[list[Token]]:
    """Splits at each separator outside brackets, and drops empty parts."""
    parts: list[list[Token]] = [[]]
    depth = 0
    for token in tokens:
        depth += _get_depth_change(token)
        if depth == 0 and token.text == separator:
            parts.append([])
        else:
            parts[-1].append(token)
    return [part for part in parts if part]


def find_token(tokens: Sequence[Token], *words: str) -> int | None:
    """Returns the index of the first token that is one of the upper-case words and is not inside brackets."""
    depth = 0
    for index, token in enumerate(tokens):
        outer_depth = depth
        depth += _get_depth_change(token)
        if min(depth, outer_depth) == 0 and token.word in words:
            return index
    return None


def strip_parentheses(tokens: Sequence[Token]) -> Sequence[Token]:
    """Removes one pair of parentheses if it encloses all the tokens."""
    if tokens and tokens[0].text == "(" and find_token(tokens, ")") == len(tokens) - 1:
        return tokens[1:-1]
    return tokens


def _get_depth_change(token: Token) -> int:
    return (token.text in _OPENING_BRACKETS) - (token.text in _CLOSING_BRACKETS)
