"""Reads JSON files. Planning detects the schema once, and every task reads with the columns option."""

import os
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from itertools import islice

import duckdb
from msgspec import structs

from partita.duckdb_adapter.databases import use_threads
from partita.duckdb_adapter.reader_options import evaluate_option
from partita.duckdb_adapter.reader_sql import format_type_struct, get_filename_column
from partita.formats.json.checker import JsonChecker
from partita.formats.json.dates import pin_date_formats
from partita.formats.json.gzip_files import PREFIX_PATTERN, format_gzip_url
from partita.formats.json.renamed_keys import format_json_reader, pin_renamed_keys
from partita.formats.json.sample import JsonSample
from partita.formats.schema import (
    ResolvedSchema,
    bind_schema,
    resolve_readable_files,
    select_file_options,
)
from partita.formats.text_format import TextFormat, count_sampled_files
from partita.formats.text_streams import check_any_text_file, get_codec_options, is_text_file
from partita.ir.quoting import quote_identifier
from partita.model.errors import UnsupportedQueryError
from partita.model.plan import RefusedField, Source
from partita.model.task import FileSplit

_DETECTION_OPTIONS = frozenset(
    {"auto_detect", "convert_strings_to_integers", "field_appearance_threshold", "map_inference_threshold"}
    | {"maximum_depth", "maximum_sample_files", "sample_size", "union_by_name"}
)


class JsonFormat(TextFormat):
    name = "json"

    def resolve_schema(
        self, connection: duckdb.DuckDBPyConnection, paths: Sequence[str], options: Mapping[str, str]
    ) -> ResolvedSchema:
        file_count = count_sampled_files(connection, options, "maximum_sample_files", 32, len(paths))
        check_any_text_file(paths, evaluate_option(connection, options, "compression", "VARCHAR"))
        return resolve_readable_files(partial(_pin_schema, connection, options, file_count), paths, file_count)

    def create_checker(self, connection: duckdb.DuckDBPyConnection, source: Source) -> JsonChecker:
        return JsonChecker(connection, source)

    def format_scan(self, source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> str:
        compression = source.options.get("compression")
        urls = [format_gzip_url(split.file.path, compression, split.file.version) for split in splits]
        url_splits = [
            structs.replace(split, file=structs.replace(split.file, path=url))
            for split, url in zip(splits, urls, strict=True)
        ]
        rows_sql = super().format_scan(source, url_splits, numbers_rows=numbers_rows)
        if "filename" not in source.options:
            return rows_sql
        name = quote_identifier(get_filename_column(source))
        return f"(SELECT * REPLACE (regexp_replace({name}, '{PREFIX_PATTERN}', '') AS {name}) FROM {rows_sql})"

    def _format_reader(self, options: Mapping[str, str], paths: Sequence[str]) -> str:
        return format_json_reader(options, paths)


def _pin_schema(
    connection: duckdb.DuckDBPyConnection, options: Mapping[str, str], schema_file_count: int, paths: Sequence[str]
) -> ResolvedSchema:
    compression = evaluate_option(connection, options, "compression", "VARCHAR")
    schema_paths = list(islice((path for path in paths if is_text_file(path, compression)), schema_file_count))
    if any(map(_has_geojson_name, paths)):  # DuckDB applies the first file's name to all.
        options = {"geojson": str(_has_geojson_name(paths[0])).lower(), **options}
    pinned_options = {name: value for name, value in options.items() if name not in _DETECTION_OPTIONS}
    file_options = select_file_options("json", options, "union_by_name")
    sample = JsonSample(connection, schema_paths or paths[:1], file_options)
    refused_fields: tuple[RefusedField, ...] = ()
    key_options = {}
    if "columns" in options:
        pinned_options["records"] = _pin_stated_records(sample)
    else:
        with use_threads(connection, min(len(os.sched_getaffinity(0)), len(sample.paths))):
            columns = sample.bind_columns()
            # DuckDB reads values other than objects, and maps, as one column named json.
            has_records = [item.name for item in columns] != ["json"] or sample.bind_columns(
                records="'false'"
            ) != columns
        pinned_options |= {"columns": format_type_struct(columns), "records": f"'{str(has_records).lower()}'"}
        sample = replace(sample, options=select_file_options("json", pinned_options))
        date_options, refused_fields = pin_date_formats(sample, columns)
        pinned_options |= date_options
        key_options = pin_renamed_keys(sample, columns)
    # With these, DuckDB opens only the first file.
    binding_options = {"maximum_sample_files": "1", **get_codec_options(sample.paths[0], options)}
    schema = bind_schema(connection, "json", paths, sample.paths[:1], pinned_options | binding_options)
    pinned_options = {name: value for name, value in schema.options.items() if name not in binding_options}
    pinned_options |= {name: options[name] for name in options.keys() & {"compression"}}
    return replace(schema, options=pinned_options | key_options, refused_fields=schema.refused_fields + refused_fields)


def _has_geojson_name(path: str) -> bool:
    return ".geojson" in os.path.basename(path).lower()


def _pin_stated_records(sample: JsonSample) -> str:
    """Returns the records option. DuckDB would decide for each file whether one stated column is a key."""
    if evaluate_option(sample.connection, sample.options, "records", "VARCHAR") not in (None, "auto"):
        return sample.options["records"]
    if len(replace(sample, paths=sample.paths[:1]).bind_columns()) > 1:
        return "'true'"
    options = {name: value for name, value in sample.options.items() if name not in ("auto_detect", "columns")}
    (column,) = replace(sample, options=options).bind_columns(maximum_depth="2", records="'false'")
    if column.type.startswith("MAP"):
        raise UnsupportedQueryError(
            f"One stated column over the sparse objects of {sample.paths[0]}",
            "it may be a key or the whole object",
            "pass records = true to read the key, or records = false",
        )
    values = sample.format_call(columns="{json: 'JSON'}", records="'false'")
    sql = f"SELECT json_type(json) FROM {values} WHERE json IS NOT NULL LIMIT 1"
    return "'true'" if sample.connection.execute(sql).fetchall() in ([], [("OBJECT",)]) else "'false'"
