"""Finds the values of an input file that reading it with its source's schema would change or drop.

The file's own schema is compared with the source's. Values are read only for the fields in which the two differ.
"""

from collections.abc import Callable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from itertools import combinations
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.csv_guesses import check_csv_guesses, format_sniffer_call
from partita.duckdb_adapter.json_drift import JsonLossFormatter
from partita.duckdb_adapter.reader_options import FILE_OPTIONS, evaluate_option
from partita.duckdb_adapter.reader_sql import (
    CSV_TYPE_OPTIONS,
    format_function_call,
    format_path_list,
    format_reader_call,
    format_type_struct,
    get_reader_options,
)
from partita.duckdb_adapter.text_casts import NON_ISO_DATE_PATTERN, NONZERO_OFFSET_PATTERN, format_text_change_condition
from partita.duckdb_adapter.type_members import get_children
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.plan import Column, Source

_Fields = Mapping[str, DuckDBPyType]
_EXAMPLE_LENGTH = 60
_EXACT_CASTS = frozenset(
    {("float", "double"), ("integer", "double"), *combinations(("tinyint", "smallint", "integer", "bigint"), 2)}
)
_LOSSLESS_OPTIONS = {"parquet": {}, "csv": {"all_varchar": "true"}, "json": {"sample_size": "-1"}}
_JSON_FRAMING_OPTIONS = ("compression", "format", "hive_partitioning", "ignore_errors", "maximum_object_size")
_DELIMITER_OPTIONS = frozenset({"delim", "delimiter", "sep", "separator"})
_UNNAMED_FIELD_REMEDY = "SQL has no type for a field with an empty name, so select the other fields by name."
_DATE_FORMAT_REMEDY = "Its dates have several formats, so state VARCHAR with columns = {...} and call strptime."
_REMEDIES = {
    "parquet": "Pass union_by_name = true, or select only the columns that the job needs.",
    "csv": "Pass union_by_name = true and sample_size = -1, or state the type with types = {...}.",
    "json": "Pass union_by_name = true and sample_size = -1, or state the types with columns = {...}.",
}


@dataclass(frozen=True)
class _Difference:
    path: tuple[str, ...]
    """The names of the column and of its struct fields."""
    planned_type: DuckDBPyType | None
    lost_value_sql: str
    """The text of a row's value if it would not survive, and otherwise NULL."""


class DriftFinder:
    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        self._connection = connection
        self._source = source
        self._generated_names = frozenset(name.lower() for name in source.generated_column_names)
        self._cast_names = {
            name.lower() for name in (*source.column_expressions, *_list_typed_names(connection, source))
        }
        self._reader_options = get_reader_options(source)
        self._planned_fields = {column.name: connection.sqltype(column.type) for column in source.columns}
        names = FILE_OPTIONS[source.format] - {"auto_detect", "columns"}
        self._options = {name: value for name, value in self._reader_options.items() if name in names}
        self._options |= _LOSSLESS_OPTIONS[source.format] | {"hive_partitioning": "false"}
        ignores_case = evaluate_option(connection, source.options, "case_insensitive_keys", "BOOLEAN")
        is_case_sensitive = source.format == "json" and not ignores_case
        self._normalize_name: Callable[[str], str] = str if is_case_sensitive else str.lower
        iso_type_ids = frozenset(
            type_id
            for type_id in ("date", "timestamp")
            if "columns" in source.options and not source.options.keys() & {f"{type_id}format", f"{type_id}_format"}
        )
        self._parses_offsets = any(
            "%z" in (evaluate_option(connection, source.options, name, "VARCHAR") or "")
            for name in ("timestampformat", "timestamp_format")
        )
        self._json_formatter = JsonLossFormatter(
            source.field_usage,
            self._is_used,
            self._generated_names,
            bool(ignores_case),
            "columns" not in source.options,
            iso_type_ids,
            self._parses_offsets,
        )

    def check_file(self, path: str, decompressed_path: str | None = None) -> bool:
        """Returns whether the file's schema alone shows that no value is lost. Raises ValueError if one is lost."""
        readable_path = decompressed_path or path
        overrides = {"compression": "'uncompressed'"} if decompressed_path else {}
        try:
            return self._check_with_options(readable_path, overrides)
        except (ValueError, duckdb.InvalidInputException, duckdb.BinderException):
            if not (dialect := self._find_inherited_dialect(path)):
                raise
        return self._check_with_options(readable_path, overrides | dialect)

    def is_readable_csv_file(self, path: str) -> bool:
        """Whether DuckDB reads all fields of the file under the script's options."""
        if self._source.format != "csv":
            return False
        if "schema" in self._source.options:
            call = format_function_call("csv", format_path_list([path]), self._options | {"union_by_name": "true"})
        else:
            call = format_reader_call(self._source, [path])
        return self._hash_rows(call, "COLUMNS(*)") is not None

    def _find_inherited_dialect(self, path: str) -> dict[str, str]:
        """Returns the delimiter of the first schema file if the job's reader applies it to path, as DuckDB tries to."""
        source = self._source
        if source.format != "csv" or not source.schema_paths or source.options.keys() & _DELIMITER_OPTIONS:
            return {}
        columns = [column for column in source.columns if column.name not in source.generated_column_names]
        options = {name: value for name, value in self._reader_options.items() if name in FILE_OPTIONS["csv"]}
        sql = f"SELECT Delimiter FROM {format_sniffer_call(source.schema_paths[0], options)}"
        if not (delimiters := self._try_query(sql)):
            return {}
        dialect = {"delim": quote_string(delimiters[0][0])}
        if "columns" not in options:
            options = {name: value for name, value in options.items() if name not in CSV_TYPE_OPTIONS}
            options["types"] = format_type_struct(columns)
        call = format_function_call("csv", format_path_list([path]), options | dialect | {"hive_partitioning": "false"})
        select_list = ", ".join(quote_identifier(column.name) for column in columns)
        row_hash = self._hash_rows(call, f"row({select_list})")
        is_applied = row_hash and row_hash == self._hash_rows(format_reader_call(source, [path]), f"row({select_list})")
        return dialect if is_applied else {}

    def _hash_rows(self, call: str, value_sql: str) -> list[tuple[Any, ...]] | None:
        return self._try_query(f"SELECT sum(hash({value_sql})) FROM {call}")

    def _try_query(self, sql: str) -> list[tuple[Any, ...]] | None:
        """Returns None if the content of a file does not fit the reader's options."""
        try:
            return self._connection.execute(sql).fetchall()
        except (duckdb.InvalidInputException, duckdb.BinderException, duckdb.ConversionException):
            return None

    def _check_with_options(self, path: str, overrides: Mapping[str, str]) -> bool:
        if self._source.format == "csv":
            check_csv_guesses(self._connection, path, self._reader_options | dict(overrides))
        call = format_function_call(self._source.format, format_path_list([path]), {**self._options, **overrides})
        if self._source.format == "json":
            with suppress(duckdb.Error):  # Detection is the faster check, but it can fail on an unused field.
                if not self._list_differences(call) and not self._may_have_other_date_formats(path, overrides):
                    return True
            self._check_json_records(path, {**self._options, **overrides})
            return False
        if not (differences := self._list_differences(call)):
            return True
        select_list = ", ".join(f"any_value({item.lost_value_sql})[:{_EXAMPLE_LENGTH}]" for item in differences)
        (values,) = self._connection.execute(f"SELECT {select_list} FROM {call} AS file").fetchall()
        for difference, value in zip(differences, values, strict=True):
            if value is not None:
                raise ValueError(self._format_loss(".".join(difference.path), difference.planned_type, value))
        return False

    def _list_differences(self, call: str) -> list[_Difference]:
        relation = self._connection.sql(f"FROM {call}")
        fields = dict(zip(relation.columns, relation.types, strict=True))
        if self._source.format == "json" and list(fields) == ["json"]:  # The detection hides the keys.
            return [_Difference(("json",), None, "file.json")]
        return list(self._compare_fields("file", (), fields, self._planned_fields))

    def _may_have_other_date_formats(self, path: str, overrides: Mapping[str, str]) -> bool:
        """Equal detected types do not imply equal formats."""
        columns = [
            Column(name, "JSON")
            for name, sql_type in self._planned_fields.items()
            if self._is_used((name,)) and _contains_type(sql_type, self._json_formatter.iso_type_ids)
        ]
        if not columns:
            return False
        options = {**self._options, **overrides, "columns": format_type_struct(columns), "records": "'true'"}
        call = format_function_call("json", format_path_list([path]), options)
        condition = f"""regexp_matches(concat(*COLUMNS(*)), '"{NON_ISO_DATE_PATTERN}|{NONZERO_OFFSET_PATTERN}')"""
        return bool(self._connection.execute(f"SELECT bool_or({condition}) FROM {call}").fetchall()[0][0])

    def _check_json_records(self, path: str, options: Mapping[str, str]) -> None:
        options = {name: value for name, value in options.items() if name in _JSON_FRAMING_OPTIONS}
        call = format_function_call("json_objects_auto", format_path_list([path]), options)
        losses = f"SELECT {self._json_formatter.format_record('file.json', self._planned_fields)} AS loss"
        sql = f"SELECT any_value(loss) FROM ({losses} FROM {call} AS file)"
        if loss := self._connection.execute(sql).fetchall()[0][0]:
            raise ValueError(self._format_loss(*loss))

    def _format_loss(self, field_path: str, planned_type: DuckDBPyType | str | None, value: str) -> str:
        effect = "lacks that column" if planned_type is None else f"reads it as {planned_type}"
        origin = "of the job" if self._source.format == "parquet" else "detected in the first rows"
        remedy = _UNNAMED_FIELD_REMEDY if field_path.endswith(".") else _REMEDIES[self._source.format]
        if str(planned_type).lower() in self._json_formatter.iso_type_ids:
            remedy = _DATE_FORMAT_REMEDY
        example = value[:_EXAMPLE_LENGTH]
        return f'column "{field_path}" holds {example!r}, which would be lost: the schema {origin} {effect}. {remedy}'

    def _is_used(self, path: tuple[str, ...], is_planned: bool = True) -> bool:
        usage, key = self._source.field_usage, tuple(map(str.lower, path))
        if key[0] in self._generated_names or key[0] in self._cast_names:
            return False
        if usage.paths is None or (len(path) == 1 and not is_planned and usage.includes_unknown_columns):
            return True
        return any(used[: len(key)] == key[: len(used)] for used in usage.paths)

    def _compare_fields(self, sql: str, path: tuple[str, ...], own: _Fields, planned: _Fields) -> Iterator[_Difference]:
        planned_types = {self._normalize_name(name): sql_type for name, sql_type in planned.items()}
        for number, (name, own_type) in enumerate(own.items(), start=1):
            planned_type = planned_types.get(self._normalize_name(name))
            if self._is_used((*path, name), planned_type is not None):
                field_sql = f"struct_extract_at({sql}, {number})" if path else f"{sql}.{quote_identifier(name)}"
                yield from self._compare_types(field_sql, (*path, name), own_type, planned_type)

    def _compare_types(
        self, sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType | None
    ) -> Iterator[_Difference]:
        if own.id == "null" or str(own) == str(planned):
            return
        if planned is None or planned.id == "null":
            yield _Difference(path, planned, f"{sql}::VARCHAR")
            return
        own_children, planned_children = get_children(own), get_children(planned)
        match own.id, planned.id:
            case _, "varchar" if self._source.format != "parquet":
                pass
            case "struct", "struct":
                yield from self._compare_fields(sql, path, own_children, planned_children)
            case "struct", "map":
                yield from self._compare_fields(
                    sql, path, own_children, dict.fromkeys(own_children, planned_children["value"])
                )
            case "map", "map":
                for part in ("key", "value"):
                    yield from self._compare_items(
                        f"map_{part}s({sql})", path, own_children[part], planned_children[part]
                    )
            case "list" | "array", "list" | "array":
                yield from self._compare_items(sql, path, own_children["child"], planned_children["child"])
            case own_id, planned_id if (own_id, planned_id) not in _EXACT_CASTS:
                condition = self._format_change_condition(sql, own, planned)
                yield _Difference(path, planned, f"CASE WHEN {condition} THEN {sql}::VARCHAR END")

    def _compare_items(
        self, list_sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType
    ) -> Iterator[_Difference]:
        for item in self._compare_types("item", path, own, planned):
            lost_values = f"list_transform({list_sql}, lambda item: {item.lost_value_sql})"
            yield _Difference(item.path, item.planned_type, f"list_any_value({lost_values})")

    def _format_change_condition(self, sql: str, own: DuckDBPyType, planned: DuckDBPyType) -> str:
        if self._source.format == "csv" and own.id == "varchar" and not get_children(planned):
            if "thousands" in self._options:
                sql = f"replace({sql}, {self._options['thousands']}, '')"
            return format_text_change_condition(sql, planned, self._parses_offsets)
        return f"TRY_CAST(TRY_CAST({sql} AS {planned}) AS {own}) IS DISTINCT FROM {sql}"


def _list_typed_names(connection: duckdb.DuckDBPyConnection, source: Source) -> list[str]:
    """Returns the columns of a CSV union whose types the script states, by name or by position."""
    for option_name in source.options.keys() & CSV_TYPE_OPTIONS if "schema" in source.options else ():
        ((types,),) = connection.execute(f"SELECT {source.options[option_name]}").fetchall()
        return list(types) if isinstance(types, dict) else [column.name for column in source.columns[: len(types)]]
    return []


def _contains_type(sql_type: DuckDBPyType, type_ids: frozenset[str]) -> bool:
    return sql_type.id in type_ids or any(_contains_type(child, type_ids) for child in get_children(sql_type).values())
