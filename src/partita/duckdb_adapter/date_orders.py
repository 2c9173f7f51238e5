"""Refuses a CSV or JSON source in which DuckDB would swap the day, month or year of some dates.

DuckDB guesses the order of these fields for each file of a CSV union and for each JSON value. Under ignore_errors, it
drops the CSV rows that contradict its guess.
"""

import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import datetime
from functools import lru_cache
from typing import NamedTuple

import duckdb
from duckdb.sqltypes import DuckDBPyType
from msgspec.structs import replace

from partita.duckdb_adapter.error_texts import is_storage_fault, shorten_message
from partita.duckdb_adapter.reader_sql import (
    CSV_TYPE_OPTIONS,
    format_reader_call,
    format_schema_map,
    format_type_struct,
)
from partita.duckdb_adapter.type_members import get_children
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.plan import Column, InputFile, Source

_ISO_DATE_PATTERN = r"\d{4}-\d\d-\d\d"
_AMBIGUOUS_DATE = re.compile(r"\d\d?([-/. ])\d\d?[-/. ]\d\d(\d\d)?")
_LONG_YEAR_FORMATS = ("%d-%m-%Y", "%m-%d-%Y")
_SHORT_YEAR_FORMATS = ("%y-%m-%d", "%d-%m-%y", "%m-%d-%y")
"""Both are in DuckDB's order of preference."""
_SAMPLE_ROW_COUNT = 20_480
_MAX_THREAD_COUNT = 8


class DateField(NamedTuple):
    names: tuple[str, ...]
    """Those of the column and of its struct fields."""
    json_path: str
    """Relative to the column."""
    option_name: str


_DateTexts = dict[DateField, set[str]]


def check_date_orders(connection: duckdb.DuckDBPyConnection, source: Source, files: Sequence[InputFile]) -> None:
    """Raises PlanningError if one format fits all dates of a field, and DuckDB would read some with another."""
    if not (fields := _list_guessed_fields(connection, source)):
        return
    text_source, paths = _build_text_source(source), [file.path for file in files]

    def sample_file(path: str) -> _DateTexts:
        return _read_dates(connection, text_source, path, fields, _AMBIGUOUS_DATE.pattern, _SAMPLE_ROW_COUNT)

    with ThreadPoolExecutor(min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT)) as pool:
        samples = list(pool.map(sample_file, paths if "schema" in source.options else source.schema_paths or paths[:1]))
    for field in fields:
        texts = {text for sample in samples for text in sample[field]}
        for path in paths:
            if all(formats in ([], [candidates[0]]) for candidates, formats in _find_common_formats(texts).items()):
                break
            texts |= _read_dates(connection, text_source, path, [field], _AMBIGUOUS_DATE.pattern)[field]
        for candidates, formats in _find_common_formats(texts).items():
            for path in paths if formats and formats[0] != candidates[0] else ():
                _check_file(connection, source, path, field, formats[0])


def list_date_fields(sql_type: DuckDBPyType, names: tuple[str, ...], json_path: str = "$") -> Iterator[DateField]:
    """Yields each date or timestamp in a value of sql_type."""
    if sql_type.id.startswith(("date", "timestamp")):
        yield DateField(names, json_path, "dateformat" if sql_type.id == "date" else "timestampformat")
    for name, child in get_children(sql_type).items():
        if sql_type.id == "struct":
            key = re.sub(r'["\\]', r"\\\g<0>", name)
            yield from list_date_fields(child, (*names, name), f'{json_path}."{key}"')
        elif name in ("child", "value"):
            yield from list_date_fields(child, names, json_path + (".*" if sql_type.id == "map" else "[*]"))


def _list_guessed_fields(connection: duckdb.DuckDBPyConnection, source: Source) -> list[DateField]:
    """Returns the fields that can affect the result, and for which a wrong guess would raise no error."""
    is_lenient_csv = source.format == "csv" and bool(source.options.keys() & {"schema", "ignore_errors"})
    if not is_lenient_csv and (source.format != "json" or "columns" in source.options):
        return []
    option_names, used_paths = {name.replace("_", "") for name in source.options}, source.field_usage.paths

    def is_used(key: tuple[str, ...]) -> bool:
        return used_paths is None or any(used[: len(key)] == key[: len(used)] for used in used_paths)

    return [
        field
        for column in source.columns
        if column.name not in source.generated_column_names
        for field in list_date_fields(connection.sqltype(column.type), (column.name,))
        if field.option_name not in option_names and is_used(tuple(map(str.lower, field.names)))
    ]


def _build_text_source(source: Source) -> Source:
    """Returns a source that reads the same columns without converting them."""
    text_type = "JSON" if source.format == "json" else "VARCHAR"
    columns = [Column(c.name, text_type) for c in source.columns if c.name not in source.generated_column_names]
    options = {name: value for name, value in source.options.items() if name not in CSV_TYPE_OPTIONS}
    if source.format == "csv":
        options |= {"all_varchar": "true", "files_to_sniff": "1"}
    if source.format == "json" or "columns" in options:
        options["columns"] = format_type_struct(columns)
    if "schema" in options:
        options["schema"] = format_schema_map(columns)
    return replace(source, options=options, schema_paths=source.schema_paths[:1])


def _read_dates(
    connection: duckdb.DuckDBPyConnection,
    source: Source,
    path: str,
    fields: Sequence[DateField],
    pattern: str,
    row_limit: int | None = None,
) -> _DateTexts:
    """Returns the distinct prefixes of each field's values that match pattern."""
    values = (f"json_extract(to_json({quote_identifier(f.names[0])}), {quote_string(f.json_path)})" for f in fields)
    matches = (rf"""regexp_extract_all({value}::VARCHAR, '"\s*({pattern})', 1)""" for value in values)
    select_list = ", ".join(f"flatten(list(DISTINCT {item}))" for item in matches)
    sql = f"SELECT {select_list} FROM (FROM {format_reader_call(source, [path])} LIMIT {row_limit or 'ALL'})"
    try:
        with connection.cursor() as cursor:
            (row,) = cursor.execute(sql).fetchall()
    except duckdb.Error as error:
        if is_storage_fault(error):
            raise StorageUnavailableError(f"cannot read {path}: {shorten_message(error)}") from error
        return {field: set() for field in fields}  # The tasks report a bad file, or skip it.
    return {field: set(texts or ()) for field, texts in zip(fields, row, strict=True)}


def _list_candidate_formats(text: str) -> tuple[str, ...]:
    if not (match := _AMBIGUOUS_DATE.fullmatch(text)):
        return ("%Y-%m-%d",)
    return tuple(item.replace("-", match[1]) for item in (_LONG_YEAR_FORMATS if match[2] else _SHORT_YEAR_FORMATS))


@lru_cache(maxsize=1 << 16)
def _parse_date(text: str) -> dict[str, str]:
    """Returns the ISO date under each format that fits text."""
    dates = {}
    for date_format in _list_candidate_formats(text):
        with suppress(ValueError):
            dates[date_format] = datetime.strptime(text, date_format).date().isoformat()
    return dates


def _find_common_formats(texts: Collection[str]) -> dict[tuple[str, ...], list[str]]:
    """Groups the valid texts by their candidate formats, and returns the candidates that fit the whole group."""
    groups = defaultdict(list)
    for text in filter(_parse_date, texts):
        groups[_list_candidate_formats(text)].append(_parse_date(text))
    return {key: [item for item in key if all(item in dates for dates in group)] for key, group in groups.items()}


def _check_file(
    connection: duckdb.DuckDBPyConnection, source: Source, path: str, field: DateField, date_format: str
) -> None:
    """Raises PlanningError if the job's reader returns a date that only another format than date_format explains."""
    pattern = f"{_ISO_DATE_PATTERN}|{_AMBIGUOUS_DATE.pattern}"
    texts = sorted(_read_dates(connection, _build_text_source(source), path, [field], pattern)[field])
    unexpected_dates = _read_dates(connection, source, path, [field], _ISO_DATE_PATTERN)[field]
    for dates in map(_parse_date, texts):
        unexpected_dates -= {dates[date_format]} if date_format in dates else set(dates.values())
    for text in texts:
        for date in unexpected_dates.intersection(_parse_date(text).values()):
            suffix = "" if field.option_name == "dateformat" else ", extended by the format of the time"
            raise PlanningError(
                f'DuckDB would read {text!r} in column "{".".join(field.names)}" of {path} as {date}, but other dates '
                f"of that column contradict this format. Pass {field.option_name}, such as '{date_format}'{suffix}."
            )
