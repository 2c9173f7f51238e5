"""The fallback for a valid CSV file in which DuckDB's parallel reader starts a row inside a quoted value.

The serial reader is no default: it holds a whole decompressed file in memory, and drops a row with an open quote.
"""

from collections.abc import Sequence
from contextlib import suppress

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.csv_dialects import CONTENT_ERRORS
from partita.duckdb_adapter.reader_sql import format_reader_call
from partita.ir.quoting import quote_identifier
from partita.model.plan import Source

PARALLEL_READER_ERRORS = (*CONTENT_ERRORS, duckdb.NotImplementedException)


def find_serial_source(connection: duckdb.DuckDBPyConnection, source: Source, paths: Sequence[str]) -> Source | None:
    """Returns source with parallel = false if a value in paths has a line break, and that reader returns every row."""
    names = ", ".join(quote_identifier(column.name) for column in source.columns)
    if source.format != "csv" or source.options.get("parallel") == "false" or not paths:
        return None
    serial_source = replace(source, options=source.options | {"parallel": "false"})
    # Unlike the strict reader, this one returns a last row whose quote is not closed.
    lenient_source = replace(source, options=serial_source.options | {"strict_mode": "false"})

    def count_rows(reader: Source, clauses: str = "") -> int:
        query = f"SELECT count(*) FROM (FROM {format_reader_call(reader, paths)} {clauses})"
        return int(connection.execute(query).fetchall()[0][0])

    with suppress(*PARALLEL_READER_ERRORS):
        has_line_break = count_rows(source, rf"WHERE regexp_matches(concat_ws('', {names}), '[\r\n]') LIMIT 1")
        if has_line_break and count_rows(serial_source) == count_rows(lenient_source):
            return serial_source
    return None
