"""DuckDB's file readers, and which of their options give the same rows when a task reads only some of the files."""

from collections.abc import Mapping
from difflib import get_close_matches
from typing import Any, Literal

import duckdb

from partita.model.errors import PlanningError, UnsupportedQueryError

READER_FORMATS: dict[str, Literal["parquet", "csv", "json", "python"]] = {
    "read_parquet": "parquet",
    "parquet_scan": "parquet",
    "delta_scan": "parquet",
    "read_csv": "csv",
    "read_csv_auto": "csv",
    "read_json": "json",
    "read_json_auto": "json",
    "read_ndjson": "json",
    "read_ndjson_auto": "json",
    "read_files": "python",
}
PATH_FUNCTION_NAMES = frozenset(
    {"glob", "read_text", "read_blob", "read_json_objects", "read_json_objects_auto", "read_ndjson_objects"}
    | {"parquet_metadata", "parquet_file_metadata", "parquet_kv_metadata", "parquet_full_metadata", "parquet_schema"}
    | {"parquet_page_index", "parquet_bloom_probe", "sniff_csv"}
)
"""The other table functions whose paths Partita lists. Only SET VARIABLE may call them."""
_READERS_BY_EXTENSION = {
    "parquet": "read_parquet",
    "csv": "read_csv",
    "tsv": "read_csv",
    "json": "read_json",
    "jsonl": "read_json",
    "ndjson": "read_json",
}
_CODECS_BY_EXTENSION = {"gz": "gzip", "zst": "zstd", "zstd": "zstd"}

LISTING_OPTIONS = frozenset(
    {"allow_empty", "file_row_number", "filename", "hive_partitioning", "hive_types", "hive_types_autocast"}
    | {"union_by_name"}
)
"""These concern the set of files and the generated columns, and not the content of a file."""
FILE_OPTIONS = {
    "parquet": frozenset(
        {"binary_as_string", "can_have_nan", "compression", "debug_use_openssl", "explicit_cardinality", "int96_as"}
        | {"maximum_files_for_stats", "parquet_version", "prefetch_strategy", "utf8_validation"}
    ),
    "csv": frozenset(
        {"all_varchar", "allow_quoted_nulls", "auto_detect", "auto_type_candidates", "buffer_size", "column_names"}
        | {"column_types", "columns", "comment", "compression", "date_format", "dateformat", "decimal_separator"}
        | {"delim", "delimiter", "dtypes", "encoding", "escape", "files_to_sniff", "header"}
        | {"ignore_errors", "max_line_size", "maximum_line_size", "names", "new_line", "normalize_names", "null"}
        | {"null_padding", "nullstr", "parallel", "quote", "sample_size", "sep", "separator", "skip", "strict_mode"}
        | {"thousands", "timestamp_format", "timestampformat", "types"}
    ),
    "json": frozenset(
        {"array", "auto_detect", "case_insensitive_keys", "columns", "compression", "convert_strings_to_integers"}
        | {"date_format", "dateformat", "field_appearance_threshold", "format", "geojson", "ignore_errors"}
        | {"map_inference_threshold", "maximum_depth", "maximum_object_size", "maximum_sample_files", "records"}
        | {"sample_size", "timestamp_format", "timestampformat"}
    ),
    "python": frozenset({"columns", "generator"}),
}
REFUSED_OPTIONS = {
    **dict.fromkeys(("schema", "bound_schema"), "Partita sets it to read all files with one schema"),
    "column_statistics": "they describe all files, and a task reads some",
    "force_not_null": "DuckDB applies it to other columns if a query omits or reorders some; use coalesce(column, '')",
    "encryption_config": "tasks read footers without the key",
    **dict.fromkeys(
        ("store_rejects", "rejects_table", "rejects_scan", "rejects_limit", "rejects_line_size_limit"),
        "a job has no table to store rejected lines in",
    ),
}
"""Each with its reason."""


def infer_reader_name(path: str) -> str | None:
    """Returns the function that DuckDB calls for FROM 'path', or None if path is the name of a table."""
    _, separator, extension = (
        path.lower().removesuffix(".gz").removesuffix(".zst").removesuffix(".zstd").rpartition(".")
    )
    return _READERS_BY_EXTENSION.get(extension) if separator else None


def infer_codec(path: str, compression_option: str | None) -> str | None:
    """Returns "gzip" or "zstd" for a compressed CSV or JSON file. get_codec_options tells DuckDB where it differs."""
    name = (compression_option or "auto").lower()
    if name in ("auto", "auto_detect", "infer"):
        path = path.lower().removesuffix(".tmp")
        url_codec = _CODECS_BY_EXTENSION.get(path.partition("?")[0].rpartition(".")[2])  # DuckDB trims any path so.
        return _CODECS_BY_EXTENSION.get(path.rpartition(".")[2], url_codec)
    return name if name in _CODECS_BY_EXTENSION.values() else None


def normalize_options(function_name: str, options: Mapping[str, str]) -> dict[str, str]:
    """Returns the options of the equivalent read_parquet, read_csv or read_json call. Refuses an unlisted option."""
    normalized = {name.lower(): value for name, value in options.items()}
    allowed_names = LISTING_OPTIONS | FILE_OPTIONS[READER_FORMATS[function_name]]
    for name in sorted(normalized.keys() - allowed_names):
        if name in REFUSED_OPTIONS:
            raise UnsupportedQueryError(f"The {function_name} option {name}", REFUSED_OPTIONS[name], "omit it")
        candidates = ", ".join(get_close_matches(name, allowed_names, cutoff=0))
        raise PlanningError(f"{function_name} has no option {name}. The most similar are {candidates}.")
    if "ndjson" in function_name:
        normalized.setdefault("format", "'newline_delimited'")
    return normalized


def evaluate_option(
    connection: duckdb.DuckDBPyConnection, options: Mapping[str, str], name: str, type_name: str
) -> Any:
    """Returns None for an absent option."""
    if name not in options:
        return None
    return connection.execute(f"SELECT CAST(({quote_bare_word(options[name])}) AS {type_name})").fetchall()[0][0]


def quote_bare_word(sql: str) -> str:
    """A reader takes an identifier for a string."""
    word = sql.strip('"')
    return f"'{word}'" if word.isidentifier() and sql.lower() not in ("null", "true", "false") else sql
