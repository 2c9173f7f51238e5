"""Writes calls of DuckDB's file readers."""

from collections.abc import Iterable, Mapping

from partita.ir.quoting import quote_identifier, quote_string


def format_function_call(file_format: str, path_list: str, options: Mapping[str, str]) -> str:
    arguments = [path_list, *(f"{quote_identifier(name)} := {value}" for name, value in options.items())]
    return f"read_{file_format}({', '.join(arguments)})"


def format_path_list(paths: Iterable[str]) -> str:
    """Returns a list argument whose paths DuckDB neither expands as globs nor checks with stat."""
    return "[" + ", ".join(f"{{'filename': {quote_string(path)}}}" for path in paths) + "]"
