"""Substitutes --var values so that a value can never become SQL syntax."""

import bisect
import re
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

from partita.duckdb_adapter.tokens import Token, tokenize
from partita.model.errors import UsageError

PLACEHOLDER = re.compile(r"\{([^\W\d][\w-]*)\}")
_UNICODE_PROPERTY = re.compile(r"\\[pPx]\{\w+\}")
"""Of a regular expression, such as \\p{L}."""
_NUMBER = re.compile(r"-?[0-9]+(\.[0-9]+)?([eE][-+]?[0-9]+)?")
_UNICODE_SPACE = re.compile("[\u00a0\u2000-\u200b\u202f\u205f\u2060\u3000\ufeff]")
"""Before DuckDB parses a script, it replaces these by spaces wherever it takes them to be outside quotes."""


def substitute_variables(text: str, variables: Mapping[str, str]) -> str:
    """Replaces {NAME} for the given names, in one pass. Outside quotes only a number is accepted."""
    for name, value in variables.items():
        if not PLACEHOLDER.fullmatch(f"{{{name}}}"):
            raise UsageError(f"--var name {name!r} is invalid: use letters, digits and underscores")
        if "\0" in value or not _is_valid_unicode(value):
            raise UsageError(f"--var {name} contains a NUL character or is not valid UTF-8")
    if any(_UNICODE_SPACE.search(value) for name, value in variables.items() if f"{{{name}}}" in text):
        text = _remove_ambiguous_quotes(text)
    tokens = tokenize(text)
    token_starts = [token.start for token in tokens]
    escape_string_starts = _find_escape_strings(tokens)

    def format_replacement(match: re.Match[str]) -> str:
        name = match[1]
        token = tokens[bisect.bisect_right(token_starts, match.start()) - 1]
        if name not in variables or token.kind == "comment":
            return match[0]
        return _escape_value(name, variables[name], token, token.start in escape_string_starts)

    return PLACEHOLDER.sub(format_replacement, text)


def check_variable_names(text: str, names: Collection[str]) -> None:
    """Refuses a placeholder without a value if text does not use one of names, which then may be misspelled."""
    if not names:
        return
    comments = " ".join(token.text for token in tokenize(text) if token.kind == "comment")
    placeholders = Counter(PLACEHOLDER.findall(_UNICODE_PROPERTY.sub("", text)))
    placeholders -= Counter(PLACEHOLDER.findall(_UNICODE_PROPERTY.sub("", comments)))
    unused_names = [name for name in names if name not in placeholders and f"\\p{{{name}}}" not in text]
    if unused_names and (open_names := [name for name in placeholders if name not in names]):
        raise UsageError(
            f"the script has no value for {{{open_names[0]}}}, and does not use the given {', '.join(unused_names)}. "
            f"Correct the name, or omit what is unused if {{{open_names[0]}}} is meant as text."
        )


def _remove_ambiguous_quotes(text: str) -> str:
    """Returns an equivalent script for the pass that replaces _UNICODE_SPACE. It knows no block comment or escape."""
    for token in reversed(tokenize(text)):
        replacement = token.text
        if token.text.startswith("/*"):
            replacement = re.sub("['\"$-]", " ", token.text)
        elif token.kind == "string_const" and token.word.startswith("E"):
            replacement = re.sub(r"\\.", lambda match: "''" if match[0] == "\\'" else match[0], token.text)
        elif token.is_name and "$" in token.text and not token.text.startswith('"'):
            raise UsageError(f"a --var value has a Unicode space, which DuckDB may change: quote the name {token.text}")
        if replacement != token.text:
            text = text[: token.start] + replacement + text[token.end :]
    return text


def _find_escape_strings(tokens: Sequence[Token]) -> set[int]:
    """Returns the start of each E'' string, and of each string that continues one on a later line."""
    starts, is_escape_string = set(), False
    for token in tokens:
        if token.kind != "comment":
            is_escape_string = token.kind == "string_const" and (is_escape_string or token.word.startswith("E"))
            if is_escape_string:
                starts.add(token.start)
    return starts


def _is_valid_unicode(value: str) -> bool:
    return not any("\ud800" <= character <= "\udfff" for character in value)


def _escape_value(name: str, value: str, token: Token, is_escape_string: bool) -> str:
    if token.text.startswith('"'):
        return value.replace('"', '""')
    if token.kind != "string_const":
        if not _NUMBER.fullmatch(value):
            raise UsageError(
                f"--var {name}={value} is not a number, and the script uses {{{name}}} outside quotes: "
                f"write '{{{name}}}' for a string or \"{{{name}}}\" for a column name"
            )
        return f"({value})" if value.startswith("-") else f" {value} "
    if token.text.startswith("$"):
        # A dollar-quoted string has no escapes. An empty value could join the text around it into the closing tag.
        if "$" in value or "$" in token.text.split("$", 2)[2].rsplit("$", 2)[0]:
            raise UsageError(f"--var {name} cannot be escaped in a dollar-quoted string with '$': write '{{{name}}}'")
        return value
    if is_escape_string:
        text_before_placeholders = token.text.replace("\\\\", "")
        if f"\\{{{name}}}" in text_before_placeholders:
            raise UsageError(f"--var {name} follows a backslash in an escape string: write '{{{name}}}'")
        value = value.replace("\\", "\\\\")
    return value.replace("'", "''")
