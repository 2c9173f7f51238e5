"""Finds where the table of a CSV file starts, and which of its fields belongs to which column.

Every function raises ValueError with the option to pass if the lines have two readings.
"""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from itertools import dropwhile

from partita.formats.csv.dialect import DELIMITER_CANDIDATES, Dialect
from partita.formats.csv.grammar import Grammar, Record, find_line_end, get_grammar
from partita.formats.csv.headers import is_list_entry, is_second_header, is_value
from partita.model.identifiers import fold_case

HEAD_RECORD_COUNT = 100
MAX_TITLE_COUNT = 5
_DELIMITER_DECLARATION = re.compile(rb"sep=.")
"""Excel's."""
SKIP_REMEDY = "Pass skip with the number of lines above the table, or skip = 0."


@dataclass(frozen=True)
class Head:
    """The start of a file."""

    data: bytes
    grammar: Grammar
    records: Sequence[Record]
    """Those after the stated skip, without blank lines, comments and a first line such as sep=;."""

    def decode_fields(self, record: Record) -> list[str]:
        return list(map(self.grammar.decode_field, record.fields))

    def count_lines(self, end: int) -> int:
        return self.data.count(self.grammar.line_end[-1], 0, end)

    def describe_record(self, record: Record) -> str:
        return describe_line(self.count_lines(record.start) + 1, record.text)


@dataclass(frozen=True)
class Layout:
    start: int
    """The offset of the first row."""
    field_count: int
    field_indexes: Sequence[int | None]
    """By column. None if the file lacks the column."""
    unknown_names: Sequence[str] = ()
    """Of the fields that belong to no column."""


def parse_head(data: bytes, dialect: Dialect, *, is_whole: bool, max_record_count: int = HEAD_RECORD_COUNT) -> Head:
    """data starts a file. If is_whole, it also ends it."""
    grammar, records, position, skipped_count = get_grammar(dialect, find_line_end(data)), list[Record](), 0, 0
    if is_whole and not data.endswith(grammar.line_end[-1:]):
        data += grammar.line_end
    while len(records) < max_record_count:
        record = grammar.match_record(data, position)
        if not record and (is_whole or len(data) - position > dialect.max_line_size):
            record = grammar.match_line(data, position)
        if not record:
            break
        position = record.end
        if skipped_count < (dialect.skip or 0):
            skipped_count += 1
            if record.is_comment:
                raise ValueError(f"skip = {dialect.skip} may or may not count its comment lines. Omit skip or comment.")
        elif not record.is_blank and (record.start or not _DELIMITER_DECLARATION.fullmatch(record.text)):
            records.append(record)
    return Head(data, grammar, records)


def drop_single_fields(records: Sequence[Record]) -> Sequence[Record]:
    """Returns the records from the first that is malformed or has several fields."""
    return list(dropwhile(lambda record: len(record.fields) == 1, records))


def has_too_many_titles(titles: Sequence[Record]) -> bool:
    """Lines that start with # do not count."""
    return sum(not record.text.startswith(b"#") for record in titles) > MAX_TITLE_COUNT


def find_table(head: Head, dialect: Dialect) -> Sequence[Record]:
    """Returns the records after the titles. A title has one field, whereas most records after it have several."""
    records = head.records
    if dialect.skip is not None or not records:
        return records
    table = drop_single_fields(records)
    single_count = sum(len(record.fields) == 1 for record in table)
    table = table if dialect.header and single_count * 2 < len(table) else records
    if dialect.comment is None and table[0].text.startswith(b"#"):
        raise build_comment_error(head.describe_record(table[0]))
    if titles := records[: -len(table)]:
        may_be_row = dialect.null_padding or (dialect.ignore_errors and single_count > 0)
        is_list = any(is_list_entry(head.decode_fields(record)[0]) for record in titles)
        if may_be_row or is_list or has_too_many_titles(titles):
            if dialect.comment is None and titles[0].text.startswith(b"#"):
                raise build_comment_error(head.describe_record(titles[0]))
            raise build_title_error(head.describe_record(titles[0]))
    return table


def has_comment_title(head: Head, dialect: Dialect) -> bool:
    """Whether a title starts with #. The table then has two readings if it contains that character."""
    titles = head.records[: -len(find_table(head, dialect))]
    return dialect.comment is None and any(record.text.startswith(b"#") for record in titles)


def check_header_line(head: Head, table: Sequence[Record], dialect: Dialect) -> None:
    """Refuses a first record of table that may be a title with delimiters."""
    if dialect.skip is not None or not dialect.header or not table or not table[0].fields:
        return
    names, *rows = (head.decode_fields(record) for record in table[:HEAD_RECORD_COUNT] if record.fields)
    # A spreadsheet pads a title to the width of the table.
    is_padded = not names[-1] and any(len(row) >= len(names) and row[len(names) - 1] for row in rows)
    is_short = dialect.null_padding and sum(len(row) > len(names) for row in rows) * 2 > len(rows)
    if is_padded or is_short or is_second_header(names, rows) or _is_sentence(head, table):
        raise ValueError(f"{head.describe_record(table[0])} may be a title or the header. {SKIP_REMEDY}")


def _is_sentence(head: Head, table: Sequence[Record]) -> bool:
    """Whether only the first record has spaces after its commas, and the second has nothing but possible names."""
    if head.grammar.delimiter != b"," or len(table) < 3 or b'"' in table[0].text or b", " not in table[0].text:
        return False
    return b", " not in table[1].text and all(name and not is_value(name) for name in head.decode_fields(table[1]))


def check_delimiter(head: Head, dialect: Dialect) -> None:
    """Refuses a file in which no record has the delimiter of dialect, and all have another equally often.

    Under a dialect of one column each line is a valid row. DuckDB then divides only at a comma.
    """
    if not drop_single_fields(head.records):
        texts = [record.text for record in head.records if not head.grammar.is_quoted(record.text)]
        candidates = DELIMITER_CANDIDATES if dialect.delim else (",",)
        for delimiter in candidates if len(texts) == len(head.records) else ():
            counts = {text.count(delimiter.encode()) for text in texts}
            if len(counts) == 1 and counts != {0}:
                raise ValueError(
                    f"{head.describe_record(head.records[0])} may have the delimiter {delimiter!r}, unlike the other "
                    f"files. Read the file with a separate call, or pass delim = {dialect.delim!r}."
                )


def list_field_names(head: Head, record: Record, dialect: Dialect) -> list[str]:
    """record is the first of the table."""
    if not record.fields:
        raise build_record_error(head.describe_record(record), record, dialect, 0)
    names = head.decode_fields(record) if dialect.header else [""] * len(record.fields)
    if dialect.match_by == "union" and len(names) == 1 and not set(names[0]).isdisjoint(DELIMITER_CANDIDATES):
        raise ValueError(f"{head.describe_record(record)} has another delimiter. Read the file with a separate call.")
    return [*dialect.union_names[: len(names)], *names[len(dialect.union_names) :]]


def match_names(column_names: Sequence[str], field_names: Sequence[str]) -> list[int | None]:
    """Returns the index of each column's field. Equal names match in their order, and before those in another case."""
    indexes: list[int | None] = [None] * len(column_names)
    for normalize in (str, fold_case):
        unmatched: dict[str, list[int]] = {}
        for index in sorted(set(range(len(field_names))).difference(indexes), reverse=True):
            unmatched.setdefault(normalize(field_names[index]), []).append(index)
        for column_index, name in enumerate(column_names):
            if indexes[column_index] is None and (candidates := unmatched.get(normalize(name))):
                indexes[column_index] = candidates.pop()
    return indexes


def find_layout(head: Head, dialect: Dialect) -> Layout:
    column_count = len(dialect.header_names)
    if not (table := find_table(head, dialect)):
        return Layout(len(head.data), column_count, range(column_count))
    first, start = table[0], table[0].end if dialect.header else table[0].start
    if not dialect.header and dialect.match_by != "union":
        return Layout(start, column_count, range(column_count))
    names, description = list_field_names(head, first, dialect), head.describe_record(first)
    if dialect.match_by == "position":
        if any(names[column_count:]) or (len(names) < column_count and not dialect.null_padding):
            raise build_record_error(description, first, dialect, column_count)
        return Layout(start, column_count, range(column_count))
    names += [""] * (dialect.header_names.count("") - names.count("") if dialect.null_padding else 0)
    indexes = match_names(dialect.header_names, names)
    unknown_names = [names[index] for index in sorted(set(range(len(names))).difference(indexes))]
    if dialect.match_by == "union":
        is_match, remedy = not unknown_names, "Pass header, or read the file with a separate call."
    elif dialect.match_by == "name":
        is_match, remedy = None not in indexes, "Pass union_by_name = true, or read the file with a separate call."
    else:
        is_match, remedy = indexes == list(range(len(names))), "Pass header = true if it is a header."
    if not is_match:
        if set(indexes) == {None}:
            remedy = f"Pass header = false if the files have no header. Otherwise p{remedy[1:]}"
        expected = dialect.delim.join(dialect.header_names)
        raise ValueError(f"{description} does not match the header {expected[:200]!r} of the other files. {remedy}")
    return Layout(start, len(names), indexes, unknown_names)


def describe_line(line_number: int, text: bytes) -> str:
    return f"line {line_number} ({text[:60].decode(errors='replace')!r})"


def build_title_error(description: str) -> ValueError:
    return ValueError(
        f"{description} may be a title or belong to the table. {SKIP_REMEDY} For one value per line, pass delim = ''."
    )


def build_comment_error(description: str) -> ValueError:
    return ValueError(f"{description} may be a comment. Pass comment = '#', or comment = '' if it is not.")


def build_record_error(description: str, record: Record, dialect: Dialect, field_count: int) -> ValueError:
    """record is malformed, or has not field_count fields."""
    if not record.fields and b"\r" in record.text:
        return ValueError(f"{description} has a carriage return outside quotes. Correct that row.")
    if not record.fields:
        return ValueError(
            f"{description} has an unclosed or unescaped quote. Correct that row, or pass escape = '\\' if quotes are "
            "written as \\\", or quote = '' if they are text."
        )
    problem = f"{description} has {len(record.fields)} fields instead of {field_count} under delim = {dialect.delim!r}"
    if dialect.ignore_errors or (dialect.null_padding and len(record.fields) < field_count):
        return ValueError(
            f"{problem}, and is not certain to be an invalid row. Correct that row, or pass skip or delim."
        )
    return ValueError(
        f"{problem}. Pass skip for a title, comment for a comment, delim = '' for one value per line, "
        "null_padding = true for short rows, or ignore_errors = true to drop the line."
    )
