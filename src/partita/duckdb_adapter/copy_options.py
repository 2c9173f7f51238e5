"""Reads the target and the options of COPY. DuckDB validates and casts the values."""

import os
from collections.abc import Sequence
from typing import Any, Literal

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.error_texts import PATH_ERRNOS
from partita.duckdb_adapter.reader_options import READER_FORMATS, infer_codec, infer_reader_name
from partita.duckdb_adapter.tokens import Token, get_text, split_tokens, strip_parentheses
from partita.duckdb_adapter.variables import PLACEHOLDER
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PlanningError, StorageUnavailableError, UnsupportedQueryError
from partita.model.paths import S3_PREFIX, is_object_url, normalize_path
from partita.model.plan import CsvFraming, ParquetOptions

_OPTION_ALIASES = {
    "CODEC": "COMPRESSION",
    "CHUNK_SIZE": "ROW_GROUP_SIZE",
    "DELIM": "DELIMITER",
    "SEP": "DELIMITER",
    "SEPARATOR": "DELIMITER",
    "NULL": "NULLSTR",
    "DATE_FORMAT": "DATEFORMAT",
    "TIMESTAMP_FORMAT": "TIMESTAMPFORMAT",
}
_FORMATS: dict[str, Literal["parquet", "json", "csv"]] = {
    "parquet": "parquet",
    "json": "json",
    "jsonl": "json",
    "ndjson": "json",
    "csv": "csv",
}
_COMMON_OPTIONS = (
    "FORMAT",
    "COMPRESSION",
    "FILE_SIZE_BYTES",
    "PARTITION_BY",
    "WRITE_PARTITION_COLUMNS",
    "PER_THREAD_OUTPUT",  # The output is a directory of files with or without it.
)
_TIME_OPTIONS = ("DATEFORMAT", "TIMESTAMPFORMAT")
_ROW_OPTIONS = ("DELIMITER", "QUOTE", "ESCAPE", "NULLSTR", "NEW_LINE", "FORCE_QUOTE", *_TIME_OPTIONS)
"""They decide the bytes of a row, and tasks pass them to DuckDB."""
_FORMAT_OPTIONS = {
    "parquet": ("COMPRESSION_LEVEL", "ROW_GROUP_SIZE", "ROW_GROUP_SIZE_BYTES"),
    "json": ("ARRAY", *_TIME_OPTIONS),
    "csv": ("HEADER", *_ROW_OPTIONS),
}
_FRAMING_DEFAULTS = {"QUOTE": '"', "ESCAPE": '"', "NEW_LINE": "\n", "NULLSTR": "", "DELIMITER": ","}
_TEXT_COMPRESSIONS = ("auto", "auto_detect", "infer", "none", "uncompressed", "gzip", "zstd")
_OVERWRITE_OPTIONS = ("OVERWRITE", "OVERWRITE_OR_IGNORE", "APPEND")


def parse_output_path(text: str, tokens: Sequence[Token]) -> str:
    """Returns the absolute path that the tokens after TO name."""
    if all(token.is_name or token.text == "." for token in tokens):
        path = "".join(token.name for token in tokens)
    else:
        path = _evaluate_constant("the output path", text, tokens, "VARCHAR")
    if placeholder := PLACEHOLDER.search(path):
        raise PlanningError(f"the output path contains {placeholder[0]}: pass --var {placeholder[1]}=VALUE")
    if is_object_url(path):
        if (url := normalize_path(path)) != path.rstrip("/") or "/" not in url.removeprefix(S3_PREFIX):
            raise PlanningError(f"the output path {path!r} must be s3://BUCKET/PREFIX, without '.', '..' or '//'")
        return url
    if not path or "://" in path or path.upper() in ("STDOUT", "/DEV/STDOUT"):
        raise PlanningError(f"the output path {path!r} is not a directory on a mounted file system or S3")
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

    format_name = evaluate_option("FORMAT", "VARCHAR") or READER_FORMATS[infer_reader_name(output_path) or "read_csv"]
    if (file_format := _FORMATS.get(format_name.lower())) is None:
        raise UnsupportedQueryError(
            f"COPY to {format_name}", "there is no writer for that format", "write FORMAT parquet, json or csv"
        )
    _refuse_unsupported_options(values, file_format)
    partition_by = _parse_column_names("PARTITION_BY", values.get("PARTITION_BY", ()))
    formatted_options = {name: _format_option(name, text, tokens) for name, tokens in values.items()}
    formatted_options["FORMAT"] = f"FORMAT {file_format}"
    # Only check_text_options knows the columns that FORCE_QUOTE may name.
    _bind_copy((*partition_by, "__partita_value"), [v for k, v in formatted_options.items() if k != "FORCE_QUOTE"])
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
    if file_format == "parquet":
        return options
    if evaluate_option("ARRAY", "BOOLEAN"):
        raise UnsupportedQueryError("COPY option ARRAY", "files are joined line by line", "remove it for JSON Lines")
    compression = (evaluate_option("COMPRESSION", "VARCHAR") or "auto").lower()
    if compression not in _TEXT_COMPRESSIONS:
        raise PlanningError(f"COPY option COMPRESSION is {compression}: FORMAT {file_format} takes gzip, zstd or none")
    has_header = file_format == "csv" and evaluate_option("HEADER", "BOOLEAN") is not False
    texts = {name: evaluate_option(name, "VARCHAR") for name in _FRAMING_DEFAULTS if name in values}
    return replace(
        options,
        csv_framing=_describe_framing(_FRAMING_DEFAULTS | texts, has_header) if file_format == "csv" else None,
        format=file_format,
        compression=infer_codec(output_path, compression) or "uncompressed",
        has_header=has_header,
        text_options=tuple(option for name, option in formatted_options.items() if name in _ROW_OPTIONS),
    )


def _describe_framing(texts: dict[str, str], has_header: bool) -> CsvFraming | None:
    """DuckDB quotes each value that has a line break, but never NULLSTR."""
    terminator = {"\\n": "\n", "\\r\\n": "\n", "\r\n": "\n", "\\r": "\r"}.get(texts["NEW_LINE"], texts["NEW_LINE"])
    characters = texts["QUOTE"], texts["ESCAPE"], terminator
    if terminator not in ("\n", "\r") or terminator in texts["NULLSTR"] + texts["DELIMITER"] + "".join(characters[:2]):
        return None
    return CsvFraming(*characters, has_header) if all(len(item.encode()) == 1 for item in characters) else None


def check_text_options(options: ParquetOptions, column_names: Sequence[str]) -> None:
    """Raises PlanningError if an option of a JSON or CSV output names a column that its files do not store."""
    names = [name for name in column_names if options.write_partition_columns or name not in options.partition_by]
    _bind_copy(names, [f"FORMAT {options.format}", *options.text_options])


def format_text_copy(query: str, path: str, options: ParquetOptions, has_header: bool) -> str:
    """Returns the COPY that writes the rows of query to one uncompressed JSON or CSV file."""
    option_list = [f"FORMAT {options.format}", "COMPRESSION none", "USE_TMP_FILE false", *options.text_options]
    option_list += [f"HEADER {has_header}"] * (options.format == "csv")
    return f"COPY ({query}) TO {quote_string(path)} ({', '.join(option_list)})"


def _split_options(tokens: Sequence[Token]) -> dict[str, Sequence[Token]]:
    values: dict[str, Sequence[Token]] = {}
    for name_token, *value_tokens in split_tokens(tokens, ","):
        name = name_token.name.upper()
        name = _OPTION_ALIASES.get(name, name)
        if name in values:
            raise PlanningError(f"COPY option {name} is given twice")
        values[name] = strip_parentheses(value_tokens) or [Token("keyword", "true", name_token.end)]
    return values


def _refuse_unsupported_options(values: dict[str, Sequence[Token]], file_format: str) -> None:
    supported_names = (*_COMMON_OPTIONS, *_FORMAT_OPTIONS[file_format])
    for name in values:
        if name in _OVERWRITE_OPTIONS:
            raise UnsupportedQueryError(
                f"COPY option {name}",
                "an output is published whole, in one step",
                "remove the option and use a new path or --overwrite",
            )
        if name not in supported_names:
            raise UnsupportedQueryError(
                f"COPY option {name}",
                f"the {file_format} writer does not have it",
                f"use {', '.join(n for n in supported_names if n != 'ARRAY')}",
            )


def _parse_column_names(option_name: str, tokens: Sequence[Token]) -> tuple[str, ...]:
    column_names = []
    for token, *other_tokens in split_tokens(tokens, ","):
        if other_tokens or not (token.is_name or token.kind == "string_const"):
            raise UnsupportedQueryError(
                f"{option_name} with * or an expression",
                "it takes column names",
                "select the value and name its column",
            )
        column_names.append(token.name if token.is_name else _fetch_value(token.text))
    return tuple(column_names)


def _format_option(name: str, text: str, tokens: Sequence[Token]) -> str:
    if name == "FORCE_QUOTE" and [token.text for token in tokens] in (["*"], ["'*'"]):
        return "FORCE_QUOTE *"
    if name in ("PARTITION_BY", "FORCE_QUOTE"):
        return f"{name} ({', '.join(map(quote_identifier, _parse_column_names(name, tokens)))})"
    return f"{name} ({_format_value(name, text, tokens)})"


def _bind_copy(column_names: Sequence[str], options: Sequence[str]) -> None:
    """Binds the options over a stub query. EXPLAIN writes nothing."""
    column_list = ", ".join(f"1 AS {quote_identifier(name)}" for name in column_names)
    _execute_query(f"EXPLAIN COPY (SELECT {column_list}) TO 'unused' ({', '.join(options)})")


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
