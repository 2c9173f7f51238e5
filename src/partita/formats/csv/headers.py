"""Tells from the values of a table whether one of its records may be a header, or may be a row."""

import operator
import re
from collections.abc import Sequence
from itertools import pairwise

_MAX_ENTRY_LENGTH = 500
_LIST_ENTRY = re.compile(
    r"\s*(([0-9.:]+\s+)?(\S*(://|\w@\w|\w\.\w|\*\.\w|::)\S*|localhost)|"
    r"(\w+:)?([0-9a-fA-F:-]{16,}|[A-Z2-7]{32}))\s*(#.*)?"
)
_FIELD_PATH = re.compile(
    r"(?i)[a-z_]\w*(\.\w+)*\.(\d+|\w*_\w*|ur[il]s?|href|domain|hostname|path|file(name)?|hash|digest|md5|sha\d+|ip)"
)
"""A dotted column name whose last part is no top-level domain."""
_ENTRY_NAME = re.compile(
    r"(?i)(.*[ _.])?(ur[il]|link|host ?(name)?|domain|(web)?site|ip|address|e-?mail|hash|digest|md5|sha\d+|id|path|"
    r"file ?(name)?)s?"
)
"""Names the kind of a list entry. Any other word may be an entry itself, such as a host without a dot."""
_MISSING_VALUE = re.compile(r"(?i)\s*(#?n/?a|null|none|nil|nan|-?inf(inity)?|unknown|\\N|[-?.]+)?\s*")
_NUMBER = re.compile(r"[+-]?\d[\d.,:/ eE+-]*")
"""Also a date or a time."""
_YEARS = range(1900, 2100)

_Rows = Sequence[Sequence[str]]


def is_list_entry(value: str) -> bool:
    """Whether value is a URL, an address, a host, a pattern of hosts, a line of a hosts file or a hash."""
    return bool(_LIST_ENTRY.fullmatch(value[:_MAX_ENTRY_LENGTH]))


def is_value(field: str) -> bool:
    """Whether field is a number, a date or a list entry."""
    return bool(_NUMBER.fullmatch(field)) or is_list_entry(field)


def is_word(value: str) -> bool:
    """Whether value is text other than a number, a date or a marker of a missing value."""
    return not (_NUMBER.fullmatch(value) or _MISSING_VALUE.fullmatch(value))


def may_be_row(fields: Sequence[str], rows: _Rows, column_types: Sequence[str], stated_names: Sequence[str]) -> bool:
    """DuckDB takes fields for the header of rows: it has text above another type or NULL, or all is text."""
    if stated_names and _has_stated_name(fields, stated_names):
        return False
    if not any(fields) or any(
        "://" in name and any("://" in value for value in _list_values(rows, i)) for i, name in enumerate(fields)
    ):
        return True
    pairs = zip(fields, column_types, strict=False)
    if values := [field for field, sql_type in pairs if sql_type != "VARCHAR" and not _MISSING_VALUE.fullmatch(field)]:
        return all(_NUMBER.fullmatch(value) or value.lower() in ("true", "false") for value in values)
    if any(_is_evident_name(name, _list_values(rows, index)) for index, name in enumerate(fields)):
        return False
    for index, name in enumerate(fields):
        if _NUMBER.fullmatch(name) or name.startswith('{"') or name in _list_values(rows, index):
            return True
    has_typed_column = any(sql_type != "VARCHAR" for sql_type in column_types)
    return bool(stated_names) or has_typed_column or not all(map(_FIELD_PATH.fullmatch, filter(is_list_entry, fields)))


def is_evident_header(fields: Sequence[str], rows: _Rows, min_row_count: int = 1) -> bool:
    """Whether all fields look like names, and one is above a column of only numbers, or of only list entries."""
    if any(_MISSING_VALUE.fullmatch(name) or is_value(name) for name in fields):
        return False
    columns = (_list_values(rows, index) for index in range(len(fields)))
    return any(len(values) >= min_row_count and all(map(is_value, values)) for values in columns)


def names_values(fields: Sequence[str], rows: _Rows) -> bool:
    """Whether a field is a word above only numbers, or the name of their kind above only list entries."""
    for index, name in enumerate(fields):
        values = list(filter(None, _list_values(rows, index)))
        if _ENTRY_NAME.fullmatch(name) and all(map(is_value, values)):
            return True
        if is_word(name) and values and all(map(_NUMBER.fullmatch, values)):
            return True
    return False


def may_be_numbered_header(fields: Sequence[str], rows: _Rows) -> bool:
    """Whether fields are the default names of pandas, or end with two consecutive years above other numbers."""
    if len(fields) > 2 and all(name == str(index) for index, name in enumerate(fields)):
        return True
    years = [str(year) for year in _YEARS]
    return tuple(fields[-2:]) in set(pairwise(years)) and not (rows and all(row[-1] in years for row in rows if row))


def may_name_labeled_rows(fields: Sequence[str], rows: _Rows) -> bool:
    """Whether fields may be a header of pandas or R, which give no name to a first column of numbers or dates."""
    has_labels = bool(rows) and all(_NUMBER.fullmatch(row[0]) for row in rows)
    return has_labels and not fields[0] and len(fields) > 1 and all(fields[1:])


def has_row_numbers(rows: _Rows) -> bool:
    """Whether the first column counts from 0, or in several rows from 1."""
    starts = (0, 1) if len(rows) > 1 else (0,)
    return any(all(row[0] == str(number) for number, row in enumerate(rows, start)) for start in starts)


def is_second_header(names: Sequence[str], rows: _Rows) -> bool:
    """Whether the first of rows that has a value is evidently a header, and no comment or repetition of names."""
    first, *others = [row for row in rows if any(row)] or [names]
    is_candidate = first != names and all(len(row) <= len(first) for row in others) and first[0][:1] not in "#!;"
    return is_candidate and is_evident_header(first, others, min_row_count=2)


def _list_values(rows: _Rows, index: int) -> list[str]:
    """Blank values and comments are no evidence."""
    return [row[index] for row in rows if index < len(row) and row[index][:1] not in "#!;"]


def _is_evident_name(name: str, values: Sequence[str]) -> bool:
    names_numbers = values and all(map(str.isdigit, values)) and not (name.isdigit() or _MISSING_VALUE.fullmatch(name))
    return bool(names_numbers) or (bool(name) and set(map(is_list_entry, values)) == {not is_list_entry(name)})


def _has_stated_name(header: Sequence[str], names: Sequence[str]) -> bool:
    """Ignores case and punctuation. The first name may be part of its field, as host is of Hostname."""
    fields, names = ([re.sub(r"[\W_]", "", text.lower()) for text in texts] for texts in (header, names))
    is_entry = is_list_entry(header[0]) and not _FIELD_PATH.fullmatch(header[0][:_MAX_ENTRY_LENGTH])
    return (names[0] in fields[0] and not is_entry) or any(map(operator.eq, fields, names))
