"""Recognizes the two common alternatives to RFC 4180: Spark's backslash escapes, and TSV whose quotes are text.

Planning pins one only if a sampled file contradicts RFC 4180. The snapshot refuses a file that suggests another.
"""

import re
from collections import Counter
from collections.abc import Iterable
from itertools import chain

from msgspec.structs import replace

from partita.duckdb_adapter.reader_options import infer_codec
from partita.formats.csv.chunks import read_chunks
from partita.formats.csv.dialect import Dialect
from partita.formats.csv.grammar import Grammar
from partita.formats.csv.headers import is_word
from partita.formats.csv.layout import Head, drop_single_fields, find_table, parse_head
from partita.formats.csv.reader import CsvReader

_RECORD_COUNT = 20_480
_OPENING_QUOTE = re.compile(rb'"(?:(?<![^\t\r\n]")|(?<=(?<![^\t\r\n]) "))')
_ENCLOSED_FIELD = re.compile(_OPENING_QUOTE.pattern + rb'[^\t\r\n]*" *(?![^\t\r\n])')
_INNER_QUOTE = re.compile(rb'"(?<=[^"\t\r\n]")(?<!(?<![^\t\r\n]) ")(?!"| *(?![^\t\r\n]))[^\t\r\n]*')
"""A single quote character within a TSV field, and the rest of that field. Truncation cannot produce one."""
_VALUE_BYTES = bytes(range(256)).translate(None, b'"\r\n')
_BYTE_CLASSES = bytes(ord("\t") if byte in b"\t\r\n" else byte if byte == ord('"') else ord("x") for byte in range(256))
_SPECIAL_BYTES = frozenset(b'"\t\r\n')
_DOUBLED_QUOTE = re.compile(rb'""(?:(?<=[^,;|\t\r\n]"")|(?![,;|\t\r\n]))')
"""Not an empty value."""
_OTHER_ESCAPE = re.compile(rb'\\[^\\"]')


def detect_quoting(reader: CsvReader, dialect: Dialect) -> Dialect:
    """dialect has the quoting of RFC 4180. Returns it, or the alternative that the start of the file proves."""
    data = reader.head.data
    if dialect.delim.encode() not in data:
        return dialect
    escaped, literal = replace(dialect, escape="\\"), replace(dialect, quote="", escape="")
    if b'\\"' in data and not _is_table(_parse_sample(reader, dialect)):
        head = _parse_sample(reader, escaped)
        fields = (field for record in head.records for field in record.fields)
        if _is_table(head) and any(b'\\"' in field and head.grammar.is_quoted(field) for field in fields):
            return escaped
    if dialect.delim == "\t" and _has_literal_quotes(_count_quotes(data)):
        head = _parse_sample(reader, literal)
        if _is_table(head) and len(drop_single_fields(head.records)) * 2 > len(head.records):
            return literal
    return dialect


def detect_later_quoting(readers: Iterable[CsvReader], dialect: Dialect) -> Dialect:
    """Returns the first alternative that a file proves, unless an earlier file contradicts it. Otherwise dialect."""
    earlier_readers: list[CsvReader] = []
    for reader in readers:
        if (alternative := detect_quoting(reader, dialect)) != dialect:
            return alternative if all(_fits_quoting(item, alternative) for item in earlier_readers) else dialect
        earlier_readers.append(reader)
    return dialect


def has_doubled_quotes(reader: CsvReader) -> bool:
    """Whether a quoted value of the first piece has one. The reader has the quoting of RFC 4180."""
    return bool(_count_escapes(reader.head.grammar, next(reader.read_pieces()))["doubled_quote"])


def may_have_other_quoting(path: str, dialect: Dialect) -> bool:
    """Whether check_quoting can refuse the file. Does not parse it."""
    if dialect.delim == "\t" or dialect.escape == "\\":
        return True
    if dialect.has_doubled_quotes:
        return False
    chunks = read_chunks(path, infer_codec(path, dialect.compression), None)
    pair = b"\\\\" if dialect.encoding == "utf-8" else b"\\"
    return any(pair in chunk or chunk.endswith(b"\\") for chunk in chunks)


def check_quoting(reader: CsvReader, dialect: Dialect) -> None:
    """For a quoting that the script does not state. Raises ValueError if the file's values have two readings."""
    grammar, column_count = reader.head.grammar, len(dialect.header_names)
    counts = Counter(doubled_quote=int(dialect.has_doubled_quotes))
    header = find_table(reader.head, dialect)[: dialect.header]
    has_quoted_header = any(grammar.is_quoted(field) for record in header for field in record.fields)
    # The byte for which a writer of TSV quotes a value: DuckDB for #, Excel for a comma, and R for none.
    triggers = {b"#"} | ({b","} if b"\r" in grammar.line_end else set()) | (set() if header else {b""})
    for rows in reader.read_pieces():
        if b'"' not in rows:
            triggers = {trigger for trigger in triggers if not (rows and trigger in rows)}
            continue
        if dialect.escape == "\\":
            _check_escapes(grammar, rows)
            continue
        if not dialect.quote:
            counts += _count_quotes(rows)
            continue
        if not counts["doubled_quote"]:  # Neither alternative writes one.
            counts += _count_escapes(grammar, rows)
        if dialect.delim == "\t":  # A valid quoted field has no single quote character between two others.
            classes = b"\t" + rows.translate(_BYTE_CLASSES)
            merged = _has_merged_rows(grammar, rows, column_count)
            counts += Counter(opening=b'\t"' in classes, inner=b'x"x' in classes, merged=merged)
            if not counts["opening"]:
                triggers = {trigger for trigger in triggers if trigger not in rows}
            elif not (has_quoted_header or counts["doubled_quote"]) and (triggers or not counts["optional"]):
                values, bare_fields = _list_optionally_quoted_values(grammar, rows, column_count)
                counts["optional"] += len(values)
                triggers = {trigger for trigger in triggers if _explains_quotes(trigger, values, bare_fields)}
    if dialect.quote:
        is_unexplained = counts["optional"] and not (triggers or counts["doubled_quote"])
        suggests_other = counts["inner"] or counts["merged"] or is_unexplained
    else:
        suggests_other = not _has_literal_quotes(counts)
    if counts["opening"] and suggests_other:
        raise ValueError("a value that starts with a quote has two readings. Pass quote = '' or quote = '\"'.")
    if counts["doubled_backslash"] and not (counts["single_backslash"] or counts["doubled_quote"]):
        raise ValueError(
            "the backslashes of its quoted values are all doubled, which has two readings. "
            "Pass escape = '\\' to halve them, as for a file of Spark, or escape = '\"' to keep them."
        )


def _count_escapes(grammar: Grammar, rows: bytes) -> Counter[str]:
    """Counts the quoted values with each kind of escape, up to the first with a doubled quote."""
    counts = Counter[str]()
    for row in grammar.list_rows(rows) if b"\\" in rows or _DOUBLED_QUOTE.search(rows) else ():
        for field in filter(grammar.is_quoted, grammar.split_fields(row)) if b"\\" in row or b'""' in row else ():
            if b'"' in field[1:-1]:
                return Counter(doubled_quote=1)
            if b"\\" in field:
                counts["single_backslash" if b"\\" in field.replace(b"\\\\", b"") else "doubled_backslash"] += 1
    return counts


def _list_optionally_quoted_values(grammar: Grammar, rows: bytes, column_count: int) -> tuple[list[bytes], set[bytes]]:
    """Returns the distinct quoted values that TSV could also hold without quotes, and the unquoted fields."""
    groups = grammar.split_columns(rows, column_count) or map(grammar.split_fields, grammar.list_rows(rows))
    fields = set(chain.from_iterable(groups))
    quoted = {field for field in fields if field.startswith(b'"')}
    values = (field[1:-1] for field in quoted)
    return [value for value in values if value and _SPECIAL_BYTES.isdisjoint(value)], fields - quoted


def _explains_quotes(trigger: bytes, values: Iterable[bytes], bare_fields: Iterable[bytes]) -> bool:
    """Whether exactly the text values that contain trigger are quoted."""
    has_bare_text = any(trigger in field and is_word(field.decode(errors="replace")) for field in bare_fields)
    return not has_bare_text and all(trigger in value for value in values)


def _check_escapes(grammar: Grammar, rows: bytes) -> None:
    """Spark escapes only quotes and backslashes. DuckDB would delete any other backslash of a quoted value."""
    if not _has_other_escape(rows):
        return
    for row in filter(_has_other_escape, grammar.list_rows(rows)):
        for field in filter(grammar.is_quoted, grammar.split_fields(row)):
            if _has_other_escape(field):
                raise ValueError(
                    f"{field[:60].decode(errors='replace')!r} has two readings. "
                    "Pass escape = '\\' to delete its backslashes, or read the file with a separate call."
                )


def _has_other_escape(text: bytes) -> bool:
    return bool(_OTHER_ESCAPE.search(text.replace(b"\\\\", b"")))


def _has_merged_rows(grammar: Grammar, rows: bytes, column_count: int) -> bool:
    """Whether a quoted value spans lines, although each line has the tabs of a whole row."""
    if b'"' not in rows.translate(None, _VALUE_BYTES).replace(b'""', b""):
        return False  # No line has an odd number of quotes.
    lines = rows.splitlines()
    return all(line.count(b"\t") == column_count - 1 for line in lines) and len(grammar.list_rows(rows)) < len(lines)


def _count_quotes(text: bytes) -> Counter[str]:
    """Counts the TSV fields that start with a quote, that quotes enclose, and the others that have an inner one."""
    remainder, enclosed_count = _ENCLOSED_FIELD.subn(b"", text)
    opening_count = enclosed_count + len(_OPENING_QUOTE.findall(remainder))
    return Counter(opening=opening_count, enclosed=enclosed_count, inner=len(_INNER_QUOTE.findall(remainder)))


def _has_literal_quotes(counts: Counter[str]) -> bool:
    return counts["inner"] > counts["enclosed"]


def _fits_quoting(reader: CsvReader, alternative: Dialect) -> bool:
    if not alternative.quote:
        return not _OPENING_QUOTE.search(reader.head.data)
    return all(record.fields for record in _parse_sample(reader, alternative).records)


def _parse_sample(reader: CsvReader, dialect: Dialect) -> Head:
    return parse_head(reader.head.data, dialect, is_whole=reader.is_head_whole, max_record_count=_RECORD_COUNT)


def _is_table(head: Head) -> bool:
    field_counts = {len(record.fields) for record in drop_single_fields(head.records) or head.records}
    return len(field_counts) == 1 and field_counts != {0}
