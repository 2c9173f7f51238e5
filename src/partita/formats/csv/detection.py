"""Detects the parts of a dialect that a script does not state: the delimiter, the quoting, the header and the columns.

Unless stated otherwise, a function raises ValueError with the option to pass if a file has two readings.
"""

import re
from collections import Counter
from collections.abc import Iterable, Sequence
from functools import cache
from itertools import islice, takewhile

from msgspec.structs import replace

from partita.formats.csv.dialect import DELIMITER_CANDIDATES, Dialect
from partita.formats.csv.grammar import Record
from partita.formats.csv.headers import (
    has_row_numbers,
    is_evident_header,
    is_value,
    may_be_numbered_header,
    may_be_row,
    may_name_labeled_rows,
    names_values,
)
from partita.formats.csv.layout import (
    HEAD_RECORD_COUNT,
    MAX_TITLE_COUNT,
    Head,
    build_title_error,
    check_header_line,
    drop_single_fields,
    find_table,
    has_too_many_titles,
    list_field_names,
    match_names,
    parse_head,
)
from partita.formats.csv.options import StatedOptions
from partita.formats.csv.quoting import detect_quoting
from partita.formats.csv.reader import CsvReader
from partita.formats.csv.sniffer import sniff_sample

_SAMPLE_RECORD_COUNT = 2048
_COMPARED_FILE_COUNT = 10
_DELIMITER = re.compile(f"[{''.join(DELIMITER_CANDIDATES)}]".encode())
_NON_DECIMAL_COMMA = re.compile(rb"(?<!\d),|,(?!\d)|,\d+,")
_APOSTROPHE_FIELD = rb"(?:^|%b)'[^']*(?:(?:''|(?<=\\)')[^']*)*'(?:%b|$)"
"""Takes the delimiter twice."""


def detect_dialect(path: str, stated: StatedOptions, dialect: Dialect) -> tuple[Dialect, bool] | None:
    """Completes the stated dialect from one file. Also returns whether it has rows. None if it has no record."""
    reader = CsvReader(path, dialect)

    @cache
    def parse_sample(dialect: Dialect) -> tuple[Dialect, Head]:
        dialect = detect_quoting(reader, dialect) if stated.detects_quoting else dialect
        data, is_whole = reader.head.data, reader.is_head_whole
        return dialect, parse_head(data, dialect, is_whole=is_whole, max_record_count=_SAMPLE_RECORD_COUNT)

    if not reader.head.records:
        return None
    if stated.detects and "delim" not in stated:
        reserved = [dialect.comment, dialect.quote]
        if stated.evaluate("decimal_separator") == "," and not _NON_DECIMAL_COMMA.search(reader.head.records[0].text):
            reserved.append(",")
        candidates = (replace(dialect, delim=item) for item in DELIMITER_CANDIDATES if item not in reserved)
        heads = {item.delim: parse_sample(item)[1] for item in candidates}
        dialect = replace(dialect, delim=_choose_delimiter(heads, stated, dialect))
    dialect, head = parse_sample(dialect)
    if stated.detects and "quote" not in stated and dialect.quote:
        _check_apostrophes(head)
    if stated.detects and stated.header is None:
        dialect = replace(dialect, header=_detect_header(head, stated, dialect))
    table = find_table(head, dialect)
    check_header_line(head, table, dialect)
    if "delim" not in stated and len(stated.names) < 2 and table[0] is not head.records[0]:
        _check_single_column(head, table, dialect)
    # A list whose only delimiter is in its last line may be titles and a header.
    may_be_header = not dialect.delim and len(table) <= MAX_TITLE_COUNT + 1 and _DELIMITER.search(table[-1].text)
    return _add_columns(head, table, stated, dialect), len(table) > 1 and not may_be_header


def extend_union(path: str, stated: StatedOptions, dialect: Dialect) -> Dialect:
    """Adds the columns that only this file has."""
    head = CsvReader(path, dialect).head
    if not (table := find_table(head, dialect)):
        return dialect
    check_header_line(head, table, dialect)
    names = _list_column_names(head, table, stated, dialect)
    indexes = set(match_names(dialect.header_names, names))
    fields, *rows = (head.decode_fields(record) for record in table)
    if stated.header is None and dialect.header and indexes == {None} and not is_evident_header(fields, rows):
        raise ValueError(f"{head.describe_record(table[0])} may be a row or a header. Pass header.")
    return replace(dialect, header_names=(*dialect.header_names, *(n for i, n in enumerate(names) if i not in indexes)))


def find_unproven_header(paths: Iterable[str], dialect: Dialect) -> tuple[str, str] | None:
    """For text columns of which the script names none. Returns the path and description of a header that has no proof.

    Two files prove it if they share no row, because versions of one list also start with the same line.
    """
    header, first_rows = None, None
    for path in islice(paths, _COMPARED_FILE_COUNT):
        try:
            head = CsvReader(path, dialect).head
            fields, *rows = map(head.decode_fields, table := find_table(head, dialect))
        except (OSError, ValueError):  # The file is empty, or the snapshot reports it.
            continue
        if names_values(fields, rows) or (first_rows is not None and first_rows.isdisjoint(map(tuple, rows))):
            return None
        if first_rows is None:
            header = path, head.describe_record(table[0])
            first_rows = set(map(tuple, rows))
    return header


def _choose_delimiter(heads: dict[str, Head], stated: StatedOptions, dialect: Dialect) -> str:
    """Returns the candidate that gives most records one number of fields above 1, or "" for a list of single values."""
    shares, rare_delimiters = {}, []
    for delimiter, head in heads.items():
        counts = Counter(len(record.fields) for record in head.records if len(record.fields) > 1)
        if not counts:
            continue
        share = (counts.total() if dialect.null_padding else max(counts.values())) / len(head.records)
        table = drop_single_fields(head.records)
        follows_titles = 1 < len(table) == max(counts.values()) and not has_too_many_titles(head.records[: -len(table)])
        is_in_header = len(head.records[0].fields) > 1 or follows_titles
        if len(stated.names) < 2 and all(record.text.startswith(b"||") for record in table) and delimiter == "|":
            rare_delimiters.append(delimiter)  # The rules of an ad blocker.
        elif share > 0.5 or len(stated.names) > 1 or (stated.header is not False and is_in_header):
            fits_columns = "columns" in stated and len(stated.names) in counts
            shares[delimiter] = (fits_columns, share)
        elif (dialect.null_padding and not stated.header) or _starts_with_header(head, table):
            rare_delimiters.append(delimiter)
    if rare_delimiters and not shares:
        raise ValueError(f"its delimiter may be {rare_delimiters[0]!r}, or '' for one value per line. Pass delim.")
    best = [delimiter for delimiter, share in shares.items() if share == max(shares.values())]
    if len(best) > 1:
        raise ValueError(f"its delimiter may be {best[0]!r} or {best[1]!r}. Pass delim.")
    return best[0] if best else "," if len(stated.names) > 1 else ""


def _starts_with_header(head: Head, records: Sequence[Record]) -> bool:
    """Whether the first records have one number of fields, and are evidently a header and rows."""
    table = takewhile(lambda record: len(record.fields) == len(records[0].fields), records[:HEAD_RECORD_COUNT])
    fields, *rows = map(head.decode_fields, table)
    return is_evident_header(fields, rows)


def _check_single_column(head: Head, table: Sequence[Record], dialect: Dialect) -> None:
    """Refuses a table below titles if the file may be one column whose values contain the detected delimiter."""
    header, fields = table[0], (field for record in table for field in record.fields)
    if not header.fields or any(map(head.grammar.is_quoted, fields)) or _starts_with_header(head, table):
        return
    # A writer of comma-separated values does not quote a value for its ; or |.
    if dialect.delim in ";|" or b", " in header.text or is_value(head.decode_fields(header)[0]):
        raise build_title_error(head.describe_record(head.records[0]))


def _check_apostrophes(head: Head) -> None:
    if not any(
        head.grammar.is_quoted(field) for record in head.records if b'"' in record.text for field in record.fields
    ):
        pattern = re.compile(_APOSTROPHE_FIELD % ((re.escape(head.grammar.delimiter),) * 2))
        for record in head.records:
            if b"'" in record.text and pattern.search(record.text):
                raise ValueError(
                    f"the apostrophes in {head.describe_record(record)} may be quotes. "
                    "Pass quote = '''' if they are, or quote = '\"'."
                )


def _detect_header(head: Head, stated: StatedOptions, dialect: Dialect) -> bool:
    """Follows DuckDB, unless it would drop a line that may be a row, or keep a header above row labels."""
    table = [record for record in find_table(head, replace(dialect, header=True, null_padding=False)) if record.fields]
    if not table:
        return True  # The reader reports the malformed record.
    field_count, grammar = len(stated.names) if "columns" in stated else len(table[0].fields), head.grammar
    padding = [dialect.missing_value.encode()] * field_count
    name_count = max((index + 1 for index, field in enumerate(table[0].fields) if field), default=0)
    later_records = (  # Any record may end with delimiters.
        item
        for item in table[1:]
        if dialect.null_padding
        or (len(item.fields) >= min(name_count, field_count) and not any(item.fields[field_count:]))
    )
    records = [table[0], *later_records]
    sample = b"".join(grammar.format_row((item.fields + padding)[:field_count]) for item in records)
    result = sniff_sample(stated, dialect, sample, field_count, has_header=None)
    fields, *rows = map(head.decode_fields, records[:HEAD_RECORD_COUNT])
    has_labels = may_name_labeled_rows(fields, rows)
    if has_labels and (has_row_numbers(rows) or is_evident_header(fields[1:], [row[1:] for row in rows])):
        return True
    if result.has_header:
        is_ambiguous = may_be_row(fields, rows, [column.type for column in result.columns], stated.names)
    else:
        is_ambiguous = has_labels or may_be_numbered_header(fields, rows)
    if is_ambiguous:
        raise ValueError(
            f"{head.describe_record(table[0])} may be a row or a header. Pass header = false or header = true."
        )
    return result.has_header


def _add_columns(head: Head, table: Sequence[Record], stated: StatedOptions, dialect: Dialect) -> Dialect:
    if stated.is_union and "columns" not in stated:
        dialect = replace(dialect, match_by="union", union_names=tuple(stated.names))
    elif dialect.header and not stated.names:
        dialect = replace(dialect, match_by="name")
    elif stated.detects and stated.header is None:
        dialect = replace(dialect, match_by="equal_header")
    names = _list_column_names(head, table, stated, dialect)
    if "columns" in stated:
        names = (names + [""] * len(stated.names))[: len(stated.names)]
    return replace(dialect, header_names=tuple(names))


def _list_column_names(head: Head, table: Sequence[Record], stated: StatedOptions, dialect: Dialect) -> list[str]:
    """The header decides their number. Under null_padding the longest record does, and without a header most do."""
    field_counts = Counter(len(record.fields) for record in table if record.fields)
    if not dialect.header and not dialect.null_padding and dialect.match_by != "union" and field_counts:
        return [""] * field_counts.most_common(1)[0][0]
    names = list_field_names(head, table[0], dialect)
    if dialect.null_padding:
        names += [""] * (max(*field_counts, 0 if stated.is_union else len(stated.names)) - len(names))
    return names
