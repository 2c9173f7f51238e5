"""Finds the guesses of DuckDB's CSV sniffer that would silently drop or alter rows."""

import glob
import re
from collections.abc import Mapping

import duckdb

from partita.duckdb_adapter.reader_options import FILE_OPTIONS
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.ir.quoting import quote_string

_MAX_TITLE_LINE_COUNT = 4
_NAME_OPTIONS = frozenset({"names", "column_names"})
_LIST_ENTRY = re.compile(r".*(://|@).*|[\w-]+(\.[\w-]+)+(/.*)?|[0-9a-f]{16,}")
"""A URL, an address, a host or a hash."""
_LINE_OPTIONS = {
    "auto_detect": "false",
    "header": "false",
    "columns": "{line: 'VARCHAR'}",
    "ignore_errors": "true",
    "delim": "chr(1)",
    "quote": "''",
    "escape": "''",
}


def check_csv_guesses(connection: duckdb.DuckDBPyConnection, path: str, options: Mapping[str, str]) -> None:
    """Raises ValueError with the guess and the option that overrides it."""
    options = {name: value for name, value in options.items() if name in FILE_OPTIONS["csv"] - {"auto_detect"}}

    def format_call(call_options: Mapping[str, str]) -> str:
        return format_function_call("csv", format_path_list([path]), {**call_options, "hive_partitioning": "false"})

    def find_line(condition: str = "true", offset: int = 0) -> str:
        stated = {name: options[name] for name in ("compression", "encoding") if name in options}
        sql = f"FROM {format_call(_LINE_OPTIONS | stated)} WHERE {condition} LIMIT 1 OFFSET {offset}"
        return "".join(line or "" for (line,) in connection.execute(sql).fetchall())

    sniffer_call = format_function_call("csv", quote_string(glob.escape(path)), options).replace("read_", "sniff_", 1)
    sql = f"SELECT SkipRows, HasHeader, Quote, Comment, Columns FROM {sniffer_call}"
    ((skipped_count, has_header, quote, comment, columns),) = connection.execute(sql).fetchall()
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
            rows = (
                connection.execute(f"FROM {format_call(options)} LIMIT 1").fetchall()
                if _LIST_ENTRY.fullmatch(names[0])
                else None
            )
            is_row = rows is not None and all(_LIST_ENTRY.fullmatch(row[0] or "") for row in rows)
        if is_row:
            raise ValueError(
                f"DuckDB would guess that the line {find_line(offset=skipped_count)[:80]!r} is a header, and drop it. "
                "Pass header = false or header = true."
            )
    if quote == "'" and "quote" not in options and (line := find_line("len(string_split(line, '''')) % 2 = 0")):
        raise ValueError(f"DuckDB would guess that the apostrophe in {line[:80]!r} is a quote. Pass quote.")
    if comment == "#" and "comment" not in options and (line := find_line("""line SIMILAR TO '[^#"]*[^#" ]#.*'""")):
        raise ValueError(f"DuckDB would guess that a comment starts within {line[:80]!r}. Pass comment and skip.")
