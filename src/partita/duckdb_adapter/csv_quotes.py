"""Finds the records of a CSV file whose quotes are malformed under DuckDB's grammar.

The csv module has another grammar: it rejects `"a" ` and `"a" "b"`, and has no equivalent of strict_mode = false.
"""

import re
from collections.abc import Iterable
from dataclasses import dataclass

from partita.duckdb_adapter.csv_dialects import Dialect


@dataclass
class QuoteErrors:
    has_malformed_record: bool = False
    has_subsequent_record: bool = False
    """After a malformed one."""
    ambiguous_line_number: int | None = None
    """Starts a malformed record whose following lines may be rows, or lines of its value."""


def find_quote_errors(
    numbered_lines: Iterable[tuple[int, str]], dialect: Dialect, min_field_count: int, *, is_strict: bool
) -> QuoteErrors:
    """Continues in the line after an error, as the serial reader does. A row has at least min_field_count fields."""
    first_pattern, continuation_pattern = _compile_line_patterns(dialect, is_strict)
    errors, start_line_number = QuoteErrors(), 0
    is_open = may_be_open = has_row_candidate = False
    for line_number, line in numbered_lines:
        if line.isspace():
            continue
        errors.has_subsequent_record = errors.has_malformed_record
        if is_open or may_be_open:
            has_row_candidate = has_row_candidate or len(dialect.split_line(line)) >= min_field_count
        if dialect.quote not in line:
            continue
        match = (continuation_pattern if is_open else first_pattern).fullmatch(line)
        ends_in_value = bool(match and match.lastgroup)
        if is_open and not match and (has_row_candidate or _starts_multiline_record(first_pattern, line)):
            return QuoteErrors(ambiguous_line_number=start_line_number)
        # The misplaced quote may have been inside a multi-line value that this line closes.
        if may_be_open and has_row_candidate and match and not ends_in_value and _has_closing_quote(line, dialect):
            return QuoteErrors(ambiguous_line_number=start_line_number)
        if not is_open and (ends_in_value or not (match or may_be_open)):
            start_line_number, has_row_candidate = line_number, False
        if not match:
            errors.has_malformed_record = may_be_open = True
        elif may_be_open:
            may_be_open = not any(field.lstrip().startswith(dialect.quote) for field in dialect.split_line(line))
        is_open = ends_in_value
    if is_open and has_row_candidate:
        return QuoteErrors(ambiguous_line_number=start_line_number)
    errors.has_malformed_record |= is_open
    return errors


def _starts_multiline_record(first_pattern: re.Pattern[str], line: str) -> bool:
    return bool((match := first_pattern.fullmatch(line)) and match.lastgroup)


def _has_closing_quote(line: str, dialect: Dialect) -> bool:
    is_unpaired = line.count(dialect.quote) % 2 == 1
    return is_unpaired and any(field.rstrip().endswith(dialect.quote) for field in dialect.split_line(line))


def _compile_line_patterns(dialect: Dialect, is_strict: bool) -> tuple[re.Pattern[str], re.Pattern[str]]:
    """Returns the patterns of a line that starts a record, and of one that starts inside a quoted value.

    A named group matches only if the line ends inside a quoted value.
    """
    quote, comment = re.escape(dialect.quote), re.escape(dialect.comment)
    delimiter = re.escape(dialect.delimiter.strip("\r\n")) or "(?!)"
    content = f"[^{quote}]*+"
    if dialect.escape not in ("", dialect.quote):
        escape = re.escape(dialect.escape)
        escaped = f"[{quote}{escape}]" if is_strict else "."
        content = f"[^{quote}{escape}]*(?:{escape}{escaped}[^{quote}{escape}]*)*"
    space, padding = ("", "") if dialect.delimiter.startswith(" ") else (" ?", " *")
    gap = padding if is_strict else rf"(?:(?!{delimiter})[^{quote}{comment}\r\n])*"
    value = f"{content}(?:{quote}{gap}{quote}{content})*"
    if not is_strict and not dialect.escape:  # Then no quote reopens a value.
        value, gap = content, rf"(?:(?!{delimiter})[^{comment}\r\n])*"
        padding = f"(?:{gap}{quote})?{padding}"
    field = rf"(?:{space}{quote}{value}{quote}{gap}|(?!{space}{quote})(?:(?!{delimiter})[^{comment}\r\n])*)"
    line_end = rf"(?:{comment}.*|[\r\n]*)" if comment else r"[\r\n]*"
    record = f"(?:{field}{delimiter})*(?:{field}{line_end}|{space}{quote}{value}(?P<open>))"
    continuation = f"{value}(?:{quote}{padding}(?:{line_end}|{delimiter}{record})|(?P<still_open>))"
    return re.compile(record, re.DOTALL), re.compile(continuation, re.DOTALL)
