"""Reads the target and the options of COPY. DuckDB validates and casts the values."""

import os
from collections.abc import Sequence
from typing import Any

import duckdb

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.error_texts import PATH_ERRNOS
from partita.duckdb_adapter.tokens import Token, get_text, split_tokens, strip_parentheses
from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PlanningError, StorageUnavailableError, UnsupportedQueryError
from partita.model.plan import ParquetOptions

_OPTION_ALIASES = {"CODEC": "COMPRESSION", "CHUNK_SIZE": "ROW_GROUP_SIZE"}
_SUPPORTED_OPTIONS = (
    "FORMAT",
    "COMPRESSION",
    "COMPRESSION_LEVEL",
    "ROW_GROUP_SIZE",
    "ROW_GROUP_SIZE_BYTES",
    "FILE_SIZE_BYTES",
    "PARTITION_BY",
    "WRITE_PARTITION_COLUMNS",
    "PER_THREAD_OUTPUT",  # The output is a directory of files with or without it.
)
_OVERWRITE_OPTIONS = ("OVERWRITE", "OVERWRITE_OR_IGNORE", "APPEND")


def parse_output_path(text: str, tokens: Sequence[Token]) -> str:
    """Returns the absolute path that the tokens after TO name."""
    if all(token.is_name or token.text == "." for token in tokens):
        path = "".join(token.name for token in tokens)
    else:
        path = _evaluate_constant("the output path", text, tokens, "VARCHAR")
    if placeholder := PLACEHOLDER.search(path):
        raise PlanningError(f"the output path contains {placeholder[0]}: pass --var {placeholder[1]}=VALUE")
    if not path or "://" in path or path.upper() in ("STDOUT", "/DEV/STDOUT"):
        raise PlanningError(f"the output path {path!r} is not a directory on a mounted file system")
    # abspath alone would cancel "link/..", which names the parent of the link's target.
    head, separator, tail = f"{os.path.expanduser(path)}/".rpartition("/../")
    if separator:
        try:
            directory = os.path.realpath(head + separator, strict=True)
        except OSError as error:
            if error.errno not in PATH_ERRNOS:
                raise StorageUnavailableError(f"cannot resolve the output path {path}: {error}") from error
            directory = os.path.realpath(head + separator)
        tail = os.path.join(directory, tail.lstrip("/"))
    return os.path.abspath(tail)


def parse_copy_options(text: str, tokens: Sequence[Token], output_path: str) -> ParquetOptions:
    """Parses the tokens between the parentheses of the option list."""
    values = _split_options(tokens)

    def evaluate_option(name: str, type_name: str) -> Any:
        return _evaluate_constant(name, text, values[name], type_name) if name in values else None

    def evaluate_size(name: str) -> int | None:
        if name in values and values[name][0].kind == "string_const":
            return int(_fetch_value(f"parse_formatted_bytes({quote_string(evaluate_option(name, 'VARCHAR'))})"))
        size_bytes: int | None = evaluate_option(name, "UBIGINT")
        return size_bytes

    file_format = evaluate_option("FORMAT", "VARCHAR") or ("parquet" if _has_parquet_extension(output_path) else "csv")
    if file_format.lower() != "parquet":
        raise UnsupportedQueryError(f"COPY to {file_format}", "outputs are Parquet files", "write (FORMAT parquet)")
    _refuse_unsupported_options(values)
    partition_by = _parse_partition_columns(values.get("PARTITION_BY", ()))
    _validate_with_duckdb(text, values, partition_by)
    options = ParquetOptions(
        compression=(evaluate_option("COMPRESSION", "VARCHAR") or "snappy").lower(),
        compression_level=evaluate_option("COMPRESSION_LEVEL", "BIGINT"),
        row_group_size=evaluate_option("ROW_GROUP_SIZE", "UBIGINT"),
        row_group_size_bytes=evaluate_size("ROW_GROUP_SIZE_BYTES"),
        file_size_bytes=evaluate_size("FILE_SIZE_BYTES"),
        partition_by=partition_by,
        write_partition_columns=bool(evaluate_option("WRITE_PARTITION_COLUMNS", "BOOLEAN")),
    )
    for name in ("row_group_size", "row_group_size_bytes", "file_size_bytes"):
        if getattr(options, name) == 0:
            raise PlanningError(f"COPY option {name.upper()} must be greater than 0")
    return options


def _has_parquet_extension(path: str) -> bool:
    return path.lower().endswith(".parquet")


def _split_options(tokens: Sequence[Token]) -> dict[str, Sequence[Token]]:
    values: dict[str, Sequence[Token]] = {}
    for name_token, *value_tokens in split_tokens(tokens, ","):
        name = name_token.name.upper()
        name = _OPTION_ALIASES.get(name, name)
        if name in values:
            raise PlanningError(f"COPY option {name} is given twice")
        values[name] = strip_parentheses(value_tokens) or [Token("keyword", "true", name_token.end)]
    return values


def _refuse_unsupported_options(values: dict[str, Sequence[Token]]) -> None:
    for name in values:
        if name in _OVERWRITE_OPTIONS:
            raise UnsupportedQueryError(
                f"COPY option {name}",
                "an output is published whole, in one step",
                "remove the option and use a new path or --overwrite",
            )
        if name not in _SUPPORTED_OPTIONS:
            raise UnsupportedQueryError(
                f"COPY option {name}", "the output writer does not have it", f"use {', '.join(_SUPPORTED_OPTIONS)}"
            )


def _parse_partition_columns(tokens: Sequence[Token]) -> tuple[str, ...]:
    column_names = []
    for token, *other_tokens in split_tokens(tokens, ","):
        if other_tokens or not (token.is_name or token.kind == "string_const"):
            raise UnsupportedQueryError(
                "PARTITION_BY with * or an expression", "it takes column names", "select the value and name its column"
            )
        column_names.append(token.name if token.is_name else _fetch_value(token.text))
    return tuple(column_names)


def _validate_with_duckdb(text: str, values: dict[str, Sequence[Token]], partition_by: tuple[str, ...]) -> None:
    """Binds the options over a stub query. EXPLAIN writes nothing."""
    column_list = ", ".join(f"1 AS {quote_identifier(name)}" for name in (*partition_by, "__partita_value"))
    option_list = ", ".join(
        f"{name} ({get_text(text, tokens) if name == 'PARTITION_BY' else _format_value(name, text, tokens)})"
        for name, tokens in values.items()
    )
    suffix = f"({option_list})" if option_list else ""
    _execute_query(f"EXPLAIN COPY (SELECT {column_list}) TO 'unused.parquet' {suffix}")


def _format_value(description: str, text: str, tokens: Sequence[Token]) -> str:
    """Returns a constant as SQL. A bare word is a string, as in COPY."""
    if len(tokens) == 1 and tokens[0].is_name:
        return tokens[0].text if tokens[0].word in ("TRUE", "FALSE", "NULL") else quote_string(tokens[0].name)
    if any(token.is_name for token in tokens):
        raise UnsupportedQueryError(
            f"A computed value for {description}", "it is read before the script runs", "write a literal or use --var"
        )
    return get_text(text, tokens)


def _evaluate_constant(description: str, text: str, tokens: Sequence[Token], type_name: str) -> Any:
    return _fetch_value(f"CAST(({_format_value(description, text, tokens)}) AS {type_name})")


def _fetch_value(expression: str) -> Any:
    return _execute_query(f"SELECT {expression}")[0][0]


def _execute_query(sql: str) -> list[Any]:
    try:
        with borrow_database() as connection:
            return connection.execute(sql).fetchall()
    except duckdb.Error as error:
        raise PlanningError(f"invalid COPY option: {str(error).splitlines()[0]}") from error
