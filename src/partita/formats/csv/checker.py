"""Finds the invalid records of a CSV file, and the values that its source's types would change or drop."""

import re
from collections import deque
from collections.abc import Iterator, Sequence

import duckdb
from duckdb.sqltypes import DuckDBPyType
from msgspec.structs import replace

from partita.duckdb_adapter.reader_sql import format_type_struct
from partita.duckdb_adapter.type_members import get_children
from partita.formats.csv.dialect import DELIMITER_CANDIDATES, Dialect, format_dialect_options, parse_dialect_options
from partita.formats.csv.headers import is_evident_header, may_be_numbered_header
from partita.formats.csv.layout import (
    Head,
    check_delimiter,
    check_header_line,
    drop_single_fields,
    find_layout,
    find_table,
    list_field_names,
    match_names,
)
from partita.formats.csv.options import StatedOptions
from partita.formats.csv.pieces import PieceFileSystem, format_piece_call
from partita.formats.csv.quoting import check_quoting, may_have_other_quoting
from partita.formats.csv.reader import CsvReader
from partita.formats.csv.sniffer import FORMAT_OPTIONS, list_typed_names
from partita.formats.file_checker import EXAMPLE_LENGTH
from partita.formats.schema_drift import Difference, DriftChecker
from partita.formats.text_casts import format_text_change_condition
from partita.ir.quoting import quote_identifier, quote_string, quote_string_list
from partita.model.errors import DateFormatError
from partita.model.identifiers import fold_case
from partita.model.plan import Column, Source

_SHORT_YEAR_PATTERN = r"^\s*\d\d?[-/. ]\d\d?[-/. ]\d\d?(\D|$)"
_DATE_PATTERN = r"^\s*(\d{1,4})[-/. ](\d\d?)[-/. ](\d{1,4})(?:\D.*)?$"
_DATE_FORMATS = ("%d-%m-%Y", "%m-%d-%Y", "%Y-%m-%d")
"""%Y also parses a year of two digits."""


class CsvChecker(DriftChecker):
    schema_origin = "detected in the first rows"
    default_remedy = "State VARCHAR or another type that holds it with types = {...}."

    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        super().__init__(connection, source)
        PieceFileSystem.register_once(connection)
        self._dialect = parse_dialect_options(source.options)
        self._pinned = pinned = StatedOptions(connection, source.options)
        self._text_columns = [Column(name, "VARCHAR") for name in pinned.names]
        stated = StatedOptions(connection, source.call.options) if source.call else pinned
        self._checks_delimiter = stated.checks_delimiter
        self._is_header_detected = stated.detects and stated.header is None
        self._checks_quoting = stated.detects_quoting
        self._typed_names = list_typed_names(stated, self._text_columns)
        self._formats = {sql_type: pinned.evaluate(name) or "" for sql_type, name in FORMAT_OPTIONS.items()}
        fields = dict.fromkeys(pinned.names, duckdb.sqltypes.VARCHAR)
        self._differences = [item for item in self._list_differences(fields) if self._is_detected(item.path[0])]
        self._date_differences = list(self._list_dropped_dates()) if self._dialect.ignore_errors else []

    def check_file(self, path: str, decompressed_path: str | None = None) -> bool:
        readable_path = decompressed_path or path
        dialect = replace(self._dialect, compression="uncompressed") if decompressed_path else self._dialect
        reader = CsvReader(readable_path, dialect)
        self._check_head(reader.head)
        checks_quoting = self._checks_quoting and may_have_other_quoting(readable_path, dialect)
        if checks_quoting:
            check_quoting(reader, dialect)
        if not (differences := [*self._differences, *self._date_differences]):
            if not checks_quoting:
                deque(reader.read_pieces(), 0)
            self._check_key_fields(path, readable_path, reader.head, dialect)
            return True
        call = self._format_text_call(readable_path, dialect, self._text_columns)
        aggregates = [f"any_value({item.lost_value_sql})[:{EXAMPLE_LENGTH}]" for item in differences]
        try:
            (values,) = self._connection.execute(
                f"SELECT {', '.join([*aggregates, 'count(*)'])} FROM {call} AS file"
            ).fetchall()
        except duckdb.Error:
            deque(CsvReader(readable_path, dialect).read_pieces(), 0)  # DuckDB has wrapped the error of the reader.
            raise
        self._check_key_fields(path, readable_path, reader.head, dialect)
        for item, value in zip(differences, values, strict=False):
            if value is not None and item in self._date_differences:
                raise DateFormatError(
                    f'column "{item.path[0]}" of {path} holds {value!r}, which ignore_errors would drop because its '
                    "format differs. Read each format with a separate call, or read VARCHAR and call strptime."
                )
            if value is not None:
                raise ValueError(self._format_loss(item.path[0], item.planned_type, value))
        return False

    def check_client_file(self, path: str) -> None:
        self.check_file(path)

    def check_stored_keys(self, path: str) -> bool:
        dialect = self._dialect
        head = CsvReader(path, dialect).head
        self._check_key_fields(path, path, head, dialect)
        if self._checks_delimiter and head.records and not drop_single_fields(head.records):
            # Files of one column show no delimiter, and one that also stores the key has two columns.
            for delimiter in (item for item in DELIMITER_CANDIDATES if item.encode() in head.records[0].text):
                dialect = replace(dialect, delim=delimiter)
                self._check_key_fields(path, path, CsvReader(path, dialect).head, dialect)
        return False

    def _check_key_fields(self, path: str, readable_path: str, head: Head, dialect: Dialect) -> None:
        """Compares the used hive keys that this file stores, whether or not its other fields fit the schema."""
        keys, columns = set(map(fold_case, self._list_used_keys(path))), self._text_columns
        if not keys or not (table := find_table(head, dialect)):
            return
        if dialect.header and dialect.match_by != "position":
            names = list_field_names(head, table[0], dialect)
            column_names = dict(zip(match_names(dialect.header_names, names), self._pinned.names, strict=True))
            key_names: dict[str, str] = {}
            for index, name in enumerate(names):
                if (key := fold_case(column_names.get(index, name))) in keys:
                    key_names.setdefault(key, name)
            dialect = replace(dialect, header_names=tuple(key_names.values()), match_by="name")
            columns = [Column(key, "VARCHAR") for key in key_names]
        if any(fold_case(column.name) in keys for column in columns):
            self._check_hive_keys(path, self._format_text_call(readable_path, dialect, columns))

    def _format_text_call(self, path: str, dialect: Dialect, columns: Sequence[Column]) -> str:
        options = self._pinned.select_texts("nullstr", "allow_quoted_nulls") | format_dialect_options(dialect)
        options |= {"columns": format_type_struct(columns), "hive_partitioning": "false"}
        return format_piece_call(options, [path])

    def _check_head(self, head: Head) -> None:
        """Makes the checks of the first lines that a scan need not repeat."""
        dialect = self._dialect
        if self._checks_delimiter:
            check_delimiter(head, dialect)
        table = find_table(head, dialect)
        check_header_line(head, table, dialect)
        for name in find_layout(head, dialect).unknown_names:
            if name and self._is_used((name,), is_planned=False):
                raise ValueError(f'it has a column "{name}" that the schema lacks. Pass union_by_name = true.')
        if table and not dialect.header and self._is_header_detected:
            fields, *rows = map(head.decode_fields, table)
            if is_evident_header(fields, rows) or may_be_numbered_header(fields, rows):
                raise ValueError(
                    f"{head.describe_record(table[0])} may be a header, which the other files lack. "
                    "Read the file with a separate call, or pass header = false."
                )

    def _is_detected(self, name: str) -> bool:
        return fold_case(name) not in self._typed_names

    def _list_dropped_dates(self) -> Iterator[Difference]:
        """Yields the dates that have another format than their column's."""
        for name, planned in self._planned_fields.items():
            if planned.id.startswith(("date", "timestamp")) and self._is_used((name,)):
                text = f"file.{quote_identifier(name)}"
                date = rf"regexp_replace({text}, '{_DATE_PATTERN}', '\1-\2-\3')"
                is_date = f"try_strptime({date}, {quote_string_list(_DATE_FORMATS)}) IS NOT NULL"
                condition = f"{self._format_conversion(text, planned)} IS NULL AND {is_date}"
                yield Difference((name,), planned, f"CASE WHEN {condition} THEN {text} END")

    def _format_conversion(self, text_sql: str, planned: DuckDBPyType) -> str:
        if date_format := self._formats.get(str(planned)):
            return f"try_strptime({text_sql}, {quote_string(date_format)})"
        return f"TRY_CAST({text_sql} AS {planned})"

    def _compare_types(
        self, sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType | None
    ) -> Iterator[Difference]:
        """own is VARCHAR."""
        if planned is None or planned.id == "varchar" or get_children(planned):
            return
        number_sql = f"replace({sql}, {self._pinned.texts['thousands']}, '')" if "thousands" in self._pinned else sql
        parses_offsets = bool(re.search("%[zZp]", self._formats["TIMESTAMP"]))
        condition = format_text_change_condition(number_sql, planned, parses_offsets)
        if planned.id.startswith(("date", "timestamp")) and "%y" not in self._formats.get(str(planned), ""):
            is_converted = f"{self._format_conversion(sql, planned)} IS NOT NULL"
            condition += f" OR (regexp_matches({sql}, '{_SHORT_YEAR_PATTERN}') AND {is_converted})"
        if condition != "false":
            yield Difference(path, planned, f"CASE WHEN {condition} THEN {sql} END")
