"""Finds the values of a JSON file that its source's schema would change or drop."""

import re
from collections.abc import Collection, Iterator, Mapping
from contextlib import suppress

import duckdb
from duckdb.sqltypes import DuckDBPyType

from partita.duckdb_adapter.reader_options import evaluate_option
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list, format_type_struct
from partita.duckdb_adapter.type_members import contains_type
from partita.formats.json.dates import CANDIDATE_FORMATS, has_format_option
from partita.formats.json.drift import JsonLossFormatter, describe_misread_json
from partita.formats.json.gzip_files import GzipFileSystem, format_gzip_url
from partita.formats.json.renamed_keys import get_key, list_renaming_candidates, parse_renamed_columns
from partita.formats.schema import select_file_options
from partita.formats.schema_drift import Difference, DriftChecker
from partita.formats.text_casts import EXCESS_PRECISION_PATTERNS, NON_ISO_DATE_PATTERN, NONZERO_OFFSET_PATTERN
from partita.formats.text_streams import get_codec_options, verify_text_file
from partita.ir.quoting import quote_identifier
from partita.model.identifiers import fold_case
from partita.model.plan import Column, Source

_FRAMING_OPTIONS = ("compression", "format", "hive_partitioning", "ignore_errors", "maximum_object_size")


class JsonChecker(DriftChecker):
    schema_origin = "detected in the first rows"
    default_remedy = "Pass union_by_name = true and sample_size = -1, or state the types with columns = {...}."

    def __init__(self, connection: duckdb.DuckDBPyConnection, source: Source) -> None:
        super().__init__(connection, source)
        GzipFileSystem.register_once(connection)
        self._pinned_options = self._options
        stated_options = source.call.options if source.call else source.options
        self._options = select_file_options("json", stated_options) | {"sample_size": "-1"}
        self._options |= {name: source.options[name] for name in source.options.keys() & {"geojson"}}
        self._date_formats = {
            type_id: source.options.get(f"{type_id}format")
            for type_id in CANDIDATE_FORMATS
            if not has_format_option(stated_options, type_id)
        }
        ignores_case = bool(evaluate_option(connection, source.options, "case_insensitive_keys", "BOOLEAN"))
        self._normalize_name = fold_case if ignores_case else str
        self._has_records = evaluate_option(connection, source.options, "records", "VARCHAR") != "false"
        parses_offsets = any(
            re.search("%[zZp]", evaluate_option(connection, source.options, name, "VARCHAR") or "")
            for name in ("timestampformat", "timestamp_format")
        )
        self._loss_formatter = JsonLossFormatter(
            self._source.field_usage,
            self._is_used,
            self._generated_names,
            ignores_case,
            self._date_formats,
            parses_offsets,
            {name: get_key(name) for name in parse_renamed_columns(source.options)},
        )

    def check_file(self, path: str, decompressed_path: str | None = None) -> bool:
        readable_path = decompressed_path or format_gzip_url(path, self._options.get("compression"))
        overrides = {"compression": "'uncompressed'"} if decompressed_path else get_codec_options(path, self._options)
        if "ignore_errors" in self._options:
            self._check_any_record(readable_path, overrides)
        if self._source.has_detected_types:
            own_names = self._check_records(readable_path, overrides)
            keys = [key for key in self._list_used_keys(path) if own_names is None or fold_case(key) in own_names]
            self._check_members(path, readable_path, overrides, keys)
        else:
            self._check_hive_keys(path, self._format_pinned_call(readable_path, overrides))
        return False

    def check_client_file(self, path: str) -> None:
        if verify_text_file(path, evaluate_option(self._connection, self._options, "compression", "VARCHAR")):
            self.check_file(path)

    def check_stored_keys(self, path: str) -> bool:
        readable_path = format_gzip_url(path, self._options.get("compression"))
        overrides = get_codec_options(path, self._options)
        if self._source.has_detected_types:
            self._check_members(path, readable_path, overrides, self._list_used_keys(path))
        else:
            self._check_hive_keys(path, self._format_pinned_call(readable_path, overrides))
        return False

    def _check_members(self, path: str, readable_path: str, overrides: dict[str, str], keys: Collection[str]) -> None:
        """Compares the hive keys in keys with the members of those names."""
        if keys and self._has_records:
            columns = {"columns": format_type_struct(Column(key, "VARCHAR") for key in keys)}
            options = overrides | columns | {"case_insensitive_keys": "true"}
            fields = dict.fromkeys(keys, duckdb.sqltypes.VARCHAR)
            self._check_hive_keys(path, self._format_pinned_call(readable_path, options), fields)

    def _format_pinned_call(self, path: str, overrides: Mapping[str, str]) -> str:
        return format_function_call("json", format_path_list([path]), {**self._pinned_options, **overrides})

    def _format_objects_call(self, path: str, overrides: Mapping[str, str]) -> str:
        """Returns a FROM item with the text of each value in its column json, which is NULL for an ignored one."""
        options = {name: value for name, value in self._options.items() if name in _FRAMING_OPTIONS}
        return format_function_call("json_objects_auto", format_path_list([path]), {**options, **overrides})

    def _check_any_record(self, path: str, overrides: Mapping[str, str]) -> None:
        """ignore_errors would read each line of a file in another format as a row of NULLs."""
        call = self._format_objects_call(path, overrides)
        is_valid = "json_type(json) = 'OBJECT'" if self._has_records else "json IS NOT NULL"
        sql = f"SELECT EXISTS (FROM {call} LIMIT 1), EXISTS (FROM {call} WHERE {is_valid} LIMIT 1)"
        if self._connection.execute(sql).fetchall() == [(True, False)]:
            raise ValueError("it has no valid JSON record, so ignore_errors would read only rows of NULLs.")

    def _check_records(self, path: str, overrides: Mapping[str, str]) -> set[str] | None:
        """Returns the lower-case keys of the file's records, or None if they are unknown."""
        with suppress(duckdb.Error):  # Detection is the faster check, but it can fail on an unused field.
            fields = self._bind_fields(self._format_own_call(path, overrides))
            if (
                self._has_records
                and list(fields) != ["json"]  # The detection hides the keys.
                and not any(self._is_used((name,)) for name in list_renaming_candidates(self._planned_fields))
                and not any(self._compare_fields("file", (), fields, self._planned_fields))
                and not self._may_have_changed_texts(path, overrides)
            ):
                return set(map(fold_case, fields))
        loss_sql = self._loss_formatter.format_record("file.json", self._planned_fields, self._has_records)
        call = self._format_objects_call(path, overrides)
        sql = f"SELECT any_value({loss_sql}) FROM {call} AS file"
        if loss := self._connection.execute(sql).fetchall()[0][0]:
            raise ValueError(self._describe_loss(*loss))
        return None

    def _may_have_changed_texts(self, path: str, overrides: Mapping[str, str]) -> bool:
        """Equal detected types do not imply equal formats, and detection itself may choose a type that rounds."""
        patterns = list(EXCESS_PRECISION_PATTERNS.items())
        for type_id, format_sql in self._date_formats.items():
            patterns.append((type_id, '"' if format_sql else f'"{NON_ISO_DATE_PATTERN}|{NONZERO_OFFSET_PATTERN}'))
        conditions = [
            (name, f"regexp_matches({quote_identifier(name)}, '{pattern}')")
            for name, sql_type in self._planned_fields.items()
            for type_id, pattern in patterns
            if self._is_used((name,)) and contains_type(sql_type, type_id)
        ]
        for name in sorted(self._source.field_usage.json_checked_names):
            loss_sql = self._loss_formatter.format_value(
                f"file.{quote_identifier(name)}", (name,), self._planned_fields[name]
            )
            conditions.append((name, f"({loss_sql}) IS NOT NULL"))
        if not conditions:
            return False
        columns = format_type_struct(Column(name, "JSON") for name in dict(conditions))
        call = self._format_pinned_call(path, {**overrides, "columns": columns})
        condition = " OR ".join(sql for _, sql in conditions)
        return bool(self._connection.execute(f"SELECT bool_or({condition}) FROM {call} AS file").fetchall()[0][0])

    def _describe_loss(self, field_path: str, planned_type: str | None, value: str) -> str:
        if planned_type == "JSON":
            return f"{describe_misread_json(field_path, value)}, or state its type with columns = {{...}}."
        type_id, remedy = str(planned_type).lower(), ""
        if type_id in EXCESS_PRECISION_PATTERNS and re.search(EXCESS_PRECISION_PATTERNS[type_id], value):
            remedy = "State VARCHAR or another type that holds it with columns = {...}."
        elif type_id in self._date_formats:
            remedy = "Its dates have several formats, so state VARCHAR with columns = {...} and call strptime."
        elif planned_type is None and fold_case(field_path) in map(fold_case, self._planned_fields):
            remedy = "The schema has that key in another case. Pass case_insensitive_keys = true."
        return self._format_loss(field_path, planned_type, value, remedy)

    def _compare_types(
        self, sql: str, path: tuple[str, ...], own: DuckDBPyType, planned: DuckDBPyType | None
    ) -> Iterator[Difference]:
        if planned is None or planned.id != "varchar":
            yield from super()._compare_types(sql, path, own, planned)

    def _list_case_variants(self, names: Collection[str]) -> set[str]:
        return set()
