"""Finds the guesses of DuckDB's CSV sniffer that would silently drop or alter rows."""

import glob
import re
from collections.abc import Mapping, Sequence

import duckdb

from partita.duckdb_adapter.reader_options import FILE_OPTIONS
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.ir.quoting import quote_string

_MAX_TITLE_LINE_COUNT = 4
_NAME_OPTIONS = frozenset({"names", "column_names"})
_SAMPLE_ROW_COUNT = 100
_MAX_ENTRY_LENGTH = 500
_LIST_ENTRY = re.compile(
    r"\s*(([0-9.:]+\s+)?\S*(://|\w@\w|\w\.\w|\*\.\w|::)\S*|(\w+:)?([0-9a-fA-F:-]{16,}|[A-Z2-7]{32}))\s*(#.*)?"
)
"""A URL, an address, a host, a pattern of hosts, a line of a hosts file or a hash."""
_FIELD_PATH = re.compile(
    r"(?i)[a-z_]\w*(\.\w+)*\.(\d+|\w*_\w*|ur[il]s?|href|domain|hostname|path|file(name)?|hash|digest|md5|sha\d+|ip)"
)
"""A dotted column name whose last part is no top-level domain."""
_LINE_OPTIONS = {
    "auto_detect": "false",
    "header": "false",
    "columns": "{line: 'VARCHAR'}",
    "ignore_errors": "true",
    "strict_mode": "false",  # A quoted field may hold other line ends than the file's.
    "delim": "chr(1)",
    "quote": "''",
    "escape": "''",
}


def check_csv_guesses(connection: duckdb.DuckDBPyConnection, path: str, options: Mapping[str, str]) -> None:
    """Raises ValueError with the guess and the option that overrides it."""
    options = {name: value for name, value in options.items() if name in FILE_OPTIONS["csv"] - {"auto_detect"}}

    def format_call(call_options: Mapping[str, str]) -> str:
        return format_function_call("csv", format_path_list([path]), {**call_options, "hive_partitioning": "false"})

    stated_options = {name: options[name] for name in ("compression", "encoding") if name in options}
    all_lines = format_call(_LINE_OPTIONS | stated_options)

    def find_line(condition: str = "true", offset: int = 0, lines: str = all_lines) -> str:
        sql = f"SELECT line FROM {lines} WHERE {condition} LIMIT 1 OFFSET {offset}"
        return "".join(line or "" for (line,) in connection.execute(sql).fetchall())

    sql = f"SELECT SkipRows, HasHeader, Delimiter, Quote, Comment, Columns FROM {format_sniffer_call(path, options)}"
    ((skipped_count, has_header, delimiter, quote, comment, columns),) = connection.execute(sql).fetchall()
    # With text in every column, nothing tells a header from a row, and DuckDB assumes a header.
    is_header_assumed = has_header and "header" not in options and all(c["type"] == "VARCHAR" for c in columns)
    is_title = has_header and not (is_header_assumed and skipped_count > _MAX_TITLE_LINE_COUNT)
    if skipped_count and "skip" not in options and not is_title and find_line(offset=skipped_count - 1)[:1] not in "#":
        raise ValueError(
            f"DuckDB would guess that its first {skipped_count} lines are a title, because later lines have more "
            "fields. Pass skip, and for a list with one value per line also a delim that does not occur in it."
        )
    if is_header_assumed and "columns" not in options:
        names = [column["name"] for column in columns]
        if options.keys() & _NAME_OPTIONS:
            is_row = names[0].lower() not in find_line(offset=skipped_count).lower()
        else:
            sql = f"FROM {format_call(options)} LIMIT {_SAMPLE_ROW_COUNT}"
            is_row = any(map(_LIST_ENTRY.fullmatch, names)) and not _is_header(
                names, connection.execute(sql).fetchall()
            )
        if is_row:
            raise ValueError(
                f"DuckDB would guess that the line {find_line(offset=skipped_count)[:80]!r} is a header, and drop it. "
                "Pass header = false or header = true."
            )
    if quote == "'" and "quote" not in options and (line := find_line(is_odd := f"{_format_count(quote)} % 2 = 1")):
        # A quoted line break leaves a line that is no complete row, whereas an apostrophe in a word does not.
        is_partial_row = f"{is_odd} AND {_format_count(delimiter)} < {len(columns) - 1}"
        if not re.fullmatch("'.*'", find_line(offset=skipped_count)) and not find_line(is_partial_row):
            raise ValueError(f"DuckDB would guess that the apostrophe in {line[:80]!r} is a quote. Pass quote.")
    if comment == "#" and "comment" not in options:
        lines = _add_unquoted_text(all_lines, "'" if quote == "'" else '"')
        if line := find_line("unquoted_text SIMILAR TO '[^#]*[^#[:space:]]#.*'", lines=lines):
            raise ValueError(f"DuckDB would guess that a comment starts within {line[:80]!r}. Pass comment and skip.")


def format_sniffer_call(path: str, options: Mapping[str, str]) -> str:
    options = {name: value for name, value in options.items() if name != "auto_detect"}
    return format_function_call("csv", quote_string(glob.escape(path)), options).replace("read_", "sniff_", 1)


def _is_header(names: Sequence[str], rows: Sequence[Sequence[str | None]]) -> bool:
    """Whether some name is evidently no value of its column. Blank values and comments are no evidence."""
    for index, name in enumerate(names):
        values = [value for row in rows if (value := (row[index] or "").strip()) and value[0] not in "#!;"]
        kinds = {bool(_LIST_ENTRY.fullmatch(value[:_MAX_ENTRY_LENGTH])) for value in values}
        names_numbers = values and all(map(str.isdigit, values)) and not name.isdigit()
        if names_numbers or kinds == {not _LIST_ENTRY.fullmatch(name)}:
            return True
    return all(map(_FIELD_PATH.fullmatch, filter(_LIST_ENTRY.fullmatch, names)))


def _format_count(character: str) -> str:
    """Returns the SQL for the number of times that character occurs in `line` without a backslash before it."""
    return rf"(len(string_split(regexp_replace(line, '\\.', '', 'g'), {quote_string(character)})) - 1)"


def _add_unquoted_text(lines: str, quote: str) -> str:
    """Adds the column unquoted_text, in which a space replaces each quoted part, also of a multi-line field."""
    count = _format_count(quote)
    starts_in_field = f"(sum({count}) OVER (ROWS UNBOUNDED PRECEDING) - {count}) % 2 = 1"
    text = rf"if({starts_in_field}, {quote_string(quote)}, '') || regexp_replace(line, '\\.', '', 'g')"
    quoted_part = quote_string(f"{quote}[^{quote}]*({quote}|$)")
    return f"(SELECT line, regexp_replace({text}, {quoted_part}, ' ', 'g') AS unquoted_text FROM {lines})"
