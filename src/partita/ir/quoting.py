"""Writes users' text into SQL as text."""

from collections.abc import Iterable


def quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def unquote_identifier(text: str) -> str:
    return text[1:-1].replace('""', '"') if text.startswith('"') else text


def quote_string(value: str) -> str:
    return "'" + value.replace("'", "''") + "'"


def quote_string_list(values: Iterable[str]) -> str:
    return "[" + ", ".join(map(quote_string, values)) + "]"
