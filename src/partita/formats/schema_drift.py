"""Finds the values of an input file that reading it with its source's schema would change or drop.

The file's own schema is compared with the source's. Values are read only for the fields in which the two differ.
"""

from collections.abc import Callable, Collection, Iterator, Mapping
from dataclasses import dataclass, replace
from itertools import combinations
from typing import ClassVar

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.duckdb_adapter.type_members import get_children
from partita.formats.file_checker import EXAMPLE_LENGTH, FileChecker
from partita.formats.schema import select_file_options
from partita.ir.quoting import quote_identifier
from partita.model.identifiers import fold_case
from partita.model.plan import Source

_Fields = Mapping[str, DuckDBPyType]
_EXACT_CASTS = frozenset(
    {("float", "double"), ("integer", "double"), *combinations(("tinyint", "smallint", "integer", "bigint"), 2)}
)
_CASE_VARIANT_REMEDY = "Two names differ only in case, so DuckDB matches them by order. Give all files the same order."
_BINARY_REMEDY = (
    "The file stores the text without the UTF8 annotation. Read it by read_parquet with binary_as_string = true."
)
_UNNAMED_FIELD_REMEDY = "SQL has no type for a field with an empty name, so select the other fields by name."


@dataclass(frozen=True)
class Difference:
    path: tuple[str, ...]
    """The names of the column and of its struct fields."""
    planned_type: DuckDBPyType | None
    lost_value_sql: str
    """The text of a row's value if it would not survive, and otherwise NULL."""
    remedy: str = ""
    """Replaces that of the file format."""


class DriftChecker(FileChecker):
    schema_origin: ClassVar[str]
    """Follows "the schema" in an error message."""
    default_remedy: ClassVar[str]

    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        super().__init__(connection, source)
        self._generated_names = frozenset(fold_case(name) for name in source.generated_column_names)
        self._cast_names = set(map(fold_case, source.column_expressions))
        self._planned_fields = {column.name: connection.sqltype(column.type) for column in source.columns}
        self._options = select_file_options(source.format, source.options)
        """Under these, DuckDB detects the schema of one file."""
        self._normalize_name: Callable[[str], str] = fold_case

    def _format_own_call(self, path: str, overrides: Mapping[str, str]) -> str:
        return format_function_call(self._source.format, format_path_list([path]), {**self._options, **overrides})

    def _check_values(self, call: str, fields: _Fields | None = None) -> bool:
        """call reads one file with its own schema, which is fields. Returns whether that has no difference."""
        if not (differences := self._list_differences(fields or self._bind_fields(call))):
            return True
        select_list = ", ".join(f"any_value({item.lost_value_sql})[:{EXAMPLE_LENGTH}]" for item in differences)
        (values,) = self._connection.execute(f"SELECT {select_list} FROM {call} AS file").fetchall()
        for item, value in zip(differences, values, strict=True):
            if value is not None:
                raise ValueError(self._format_loss(".".join(item.path), item.planned_type, value, item.remedy))
        return False

    def _list_differences(self, fields: _Fields) -> list[Difference]:
        return list(self._compare_fields("file", (), fields, self._planned_fields))

    def _format_loss(
        self, field_path: str, planned_type: DuckDBPyType | str | None, value: str, remedy: str = ""
    ) -> str:
        effect = "lacks that column" if planned_type is None else f"reads it as {planned_type}"
        remedy = remedy or (_UNNAMED_FIELD_REMEDY if field_path.endswith(".") else self.default_remedy)
        loss = f'column "{field_path}" holds {value[:EXAMPLE_LENGTH]!r}, which would be lost'
        return f"{loss}: the schema {self.schema_origin} {effect}. {remedy}"

    def _is_used(self, path: tuple[str, ...], is_planned: bool = True) -> bool:
        usage, name = self._source.field_usage, fold_case(path[0])
        if name in self._generated_names or name in self._cast_names:
            return False
        return usage.includes(path) or (len(path) == 1 and not is_planned and usage.includes_unknown_columns)

    def _compare_fields(self, sql: str, path: tuple[str, ...], own: _Fields, planned: _Fields) -> Iterator[Difference]:
        planned_types = {self._normalize_name(name): sql_type for name, sql_type in planned.items()}
        variants = self._list_case_variants(own) | self._list_case_variants(planned)
        for number, (name, own_type) in enumerate(own.items(), start=1):
            planned_type = planned_types.get(self._normalize_name(name))
            if self._is_used((*path, name), planned_type is not None):
                field_sql = f"struct_extract_at({sql}, {number})" if path else f"{sql}.{quote_identifier(name)}"
                if planned_type is not None and fold_case(name) in variants and name not in planned:
                    yield Difference((*path, name), None, f"{field_sql}::VARCHAR", _CASE_VARIANT_REMEDY)
                yield from self._compare_types(field_sql, (*path, name), own_type, planned_type)

    def _compare_types(
        self, sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType | None
    ) -> Iterator[Difference]:
        if own.id == "null" or str(own) == str(planned):
            return
        if planned is None or planned.id == "null":
            yield Difference(path, planned, f"{sql}::VARCHAR")
            return
        own_children, planned_children = get_children(own), get_children(planned)
        match own.id, planned.id:
            case "blob", "varchar":  # The cast escapes all but printable ASCII.
                lost_value_sql = f"CASE WHEN encode({sql}::VARCHAR) != {sql} THEN {sql}::VARCHAR END"
                yield Difference(path, planned, lost_value_sql, _BINARY_REMEDY)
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
                yield Difference(path, planned, f"CASE WHEN {condition} THEN {sql}::VARCHAR END")

    def _compare_items(
        self, list_sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType
    ) -> Iterator[Difference]:
        for item in self._compare_types("item", path, own, planned):
            lost_values = f"list_transform({list_sql}, lambda item: {item.lost_value_sql})"
            yield replace(item, lost_value_sql=f"list_any_value({lost_values})")

    def _format_change_condition(self, sql: str, own: DuckDBPyType, planned: DuckDBPyType) -> str:
        return f"TRY_CAST(TRY_CAST({sql} AS {planned}) AS {own}) IS DISTINCT FROM {sql}"

    def _list_case_variants(self, names: Collection[str]) -> set[str]:
        """Returns the lower-case names of which DuckDB has renamed some, as it presents ETag beside etag as ETag_1."""
        variants: set[str] = set()
        spellings = {fold_case(name): name for name in names}
        for name in names:
            base_name, _, suffix = name.rpartition("_")
            if suffix.isdigit() and spellings.get(fold_case(base_name), base_name) != base_name:
                variants |= {fold_case(name), fold_case(base_name)}
        return variants
