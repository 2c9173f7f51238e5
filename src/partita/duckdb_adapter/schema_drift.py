"""Finds the values of an input file that reading it with its source's schema would change or drop.

The file's own schema is compared with the source's. Values are read only for the fields in which the two differ.
"""

from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass
from itertools import combinations
from typing import Any

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.csv_guesses import check_csv_guesses
from partita.duckdb_adapter.reader_options import FILE_OPTIONS, evaluate_option
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.ir.quoting import quote_identifier, quote_string
from partita.ir.types import INTEGER_TYPES
from partita.model.plan import Source

_Fields = Mapping[str, DuckDBPyType]
_EXAMPLE_LENGTH = 60
_EXACT_NUMBER_TYPES = {sql_type.value for sql_type in INTEGER_TYPES} | {"DECIMAL"}
_NONZERO_OFFSET_PATTERN = r":[0-9.]+ ?[+-][0:]*[1-9]"
_ZONED_IDS = ("timestamp with time zone", "time with time zone")
_EXACT_CASTS = frozenset(
    {("float", "double"), ("integer", "double"), *combinations(("tinyint", "smallint", "integer", "bigint"), 2)}
)
_LOSSLESS_OPTIONS = {"parquet": {}, "csv": {"all_varchar": "true"}, "json": {"sample_size": "-1"}}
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
        self._is_text = source.format != "parquet"
        self._generated_names = {name.lower() for name in source.generated_column_names}
        self._planned_fields = {column.name: connection.sqltype(column.type) for column in source.columns}
        names = FILE_OPTIONS[source.format] - {"auto_detect", "columns"}
        self._options = {name: value for name, value in source.options.items() if name in names}
        self._options |= _LOSSLESS_OPTIONS[source.format] | {"hive_partitioning": "false"}
        ignores_case = evaluate_option(connection, source.options, "case_insensitive_keys", "BOOLEAN")
        is_case_sensitive = source.format == "json" and not ignores_case
        self._normalize_name: Callable[[str], str] = str if is_case_sensitive else str.lower

    def check_file(self, path: str, is_decompressed: bool = False) -> bool:
        """Returns whether the file's schema alone shows that no value is lost. Raises ValueError if one is lost."""
        overrides = {"compression": "'uncompressed'"} if is_decompressed else {}
        if self._source.format == "csv":
            check_csv_guesses(self._connection, path, self._source.options | overrides)
        call = format_function_call(self._source.format, format_path_list([path]), self._options | overrides)
        relation = self._connection.sql(f"FROM {call}")
        fields = dict(zip(relation.columns, relation.types, strict=True))
        differences = list(self._compare_fields("file", (), fields, self._planned_fields))
        if not differences:
            return True
        select_list = ", ".join(f"any_value({item.lost_value_sql})[:{_EXAMPLE_LENGTH}]" for item in differences)
        (values,) = self._connection.execute(f"SELECT {select_list} FROM {call} AS file").fetchall()
        for difference, value in zip(differences, values, strict=True):
            if value is not None:
                raise ValueError(self._format_loss(difference, value))
        return False

    def _format_loss(self, difference: _Difference, value: str) -> str:
        effect = "lacks that column" if difference.planned_type is None else f"reads it as {difference.planned_type}"
        origin = "detected in the first rows" if self._is_text else "of the job"
        return (
            f'column "{".".join(difference.path)}" holds {value!r}, which would be lost: the schema {origin} {effect}. '
            + _REMEDIES[self._source.format]
        )

    def _is_used(self, path: tuple[str, ...], is_planned: bool) -> bool:
        usage, key = self._source.field_usage, tuple(map(str.lower, path))
        if key[0] in self._generated_names:
            return False
        if usage.paths is None or (len(path) == 1 and not is_planned and usage.includes_unknown_columns):
            return True
        return any(used[: len(key)] == key[: len(used)] for used in usage.paths)

    def _compare_fields(self, sql: str, path: tuple[str, ...], own: _Fields, planned: _Fields) -> Iterator[_Difference]:
        planned_types = {self._normalize_name(name): sql_type for name, sql_type in planned.items()}
        for name, own_type in own.items():
            planned_type = planned_types.get(self._normalize_name(name))
            if self._is_used((*path, name), planned_type is not None):
                field_sql = f"{sql}[{quote_string(name)}]" if path else f"{sql}.{quote_identifier(name)}"
                yield from self._compare_types(field_sql, (*path, name), own_type, planned_type)

    def _compare_types(
        self, sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType | None
    ) -> Iterator[_Difference]:
        if own.id == "null" or str(own) == str(planned):
            return
        if planned is None or planned.id == "null":
            yield _Difference(path, planned, f"{sql}::VARCHAR")
            return
        own_children, planned_children = _get_children(own), _get_children(planned)
        match own.id, planned.id:
            case _, "varchar" if self._is_text:
                pass
            case "struct", "struct":
                yield from self._compare_fields(sql, path, own_children, planned_children)
            case "struct", "map":
                yield from self._compare_fields(
                    sql, path, own_children, dict.fromkeys(own_children, planned_children["value"])
                )
            case "map", "struct":
                names = ", ".join(map(quote_string, planned_children))
                unknown_keys = f"list_filter(map_keys({sql}), lambda key: key NOT IN ({names}))"
                yield _Difference(path, planned, f"{unknown_keys}[1]::VARCHAR")
                yield from self._compare_fields(
                    sql, path, dict.fromkeys(planned_children, own_children["value"]), planned_children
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
        if self._is_text and str(own) == "JSON":
            sql = f"({sql} ->> '$')"
        if "thousands" in self._options:
            sql = f"replace({sql}, {self._options['thousands']}, '')"
        converted = f"TRY_CAST({sql} AS {planned})"
        if self._is_text and own.id == "varchar" and not _get_children(planned):
            is_changed = _format_parse_change_condition(sql, converted, planned)
        elif self._is_text and own.id in _ZONED_IDS:
            is_changed = "true"  # The text readers drop the offset.
        else:
            is_changed = f"TRY_CAST({converted} AS {own}) IS DISTINCT FROM {sql}"
        # A text reader either knows the format of such a value, or reports it, or was told to ignore errors.
        is_rejected = "false" if self._is_text and not _get_children(planned) else f"{sql} IS NOT NULL"
        return f"CASE WHEN {converted} IS NULL THEN {is_rejected} ELSE {is_changed} END"


def _format_parse_change_condition(text_sql: str, converted_sql: str, planned: DuckDBPyType) -> str:
    """Compares values, because text has many spellings of one: 1.50 is 1.5, but 007 is an identifier."""
    has_leading_zero = f"regexp_matches({text_sql}, '^-?0[0-9]')"
    match planned.id:
        case "double":
            is_rounded = f"TRY_CAST({text_sql} AS HUGEINT) != TRY_CAST({converted_sql} AS HUGEINT)"
            return f"{has_leading_zero} OR (regexp_full_match({text_sql}, '-?[0-9]{{16,}}') AND {is_rounded})"
        case "date":
            return f"TRY_CAST({text_sql} AS TIMESTAMP) != TRY_CAST({converted_sql} AS TIMESTAMP)"
        case "timestamp":
            return f"regexp_matches({text_sql}, '{_NONZERO_OFFSET_PATTERN}')"
        case "time":
            return f"NOT regexp_full_match({text_sql}, '[0-9:. ]+')"
        case type_id if type_id.upper() in _EXACT_NUMBER_TYPES:
            return f"{has_leading_zero} OR TRY_CAST({text_sql} AS DOUBLE) != {converted_sql}"
    return "false"


def _get_children(sql_type: DuckDBPyType) -> dict[str, Any]:
    return dict(sql_type.children) if sql_type.id in ("struct", "map", "list", "array") else {}
