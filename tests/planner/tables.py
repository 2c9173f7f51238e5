"""Small tables with NULLs, duplicates and several row groups, for the SQL fixtures."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb
import msgspec
import pyarrow.parquet as pq
import pytest

from partita.model.plan import InputFile, Source
from partita.optimizer.distribution import ranges
from partita.planner import planner
from partita.sources.resolve import resolve_source

_TABLE_QUERIES = {
    "pages": """
        SELECT i::INTEGER AS id,
            CASE WHEN i % 17 > 0 THEN (hash(i, 1) % 23)::INTEGER - 3 END AS host_id,
            CASE WHEN i % 13 > 0 THEN ['en', 'EN', 'de', 'fr', 'é', ''][1 + (hash(i, 2) % 6)::INTEGER] END AS language,
            CASE WHEN i % 11 > 0 THEN (hash(i, 3) % 41)::DOUBLE / 4 END AS score,
            CASE WHEN i % 19 > 0 THEN ((hash(i, 4) % 100000) / 100)::DECIMAL(15, 2) END AS price,
            CASE WHEN i % 7 > 0 THEN TIMESTAMP '2024-01-01' + to_hours((hash(i, 5) % 900)::INTEGER) END AS fetched_at,
            CASE WHEN i % 3 = 0 THEN 'n/a' ELSE (i % 50)::VARCHAR END AS code,
            CASE WHEN i % 9 > 0 THEN range(i % 4) END AS tags,
            {'depth': i % 3, 'title': 't' || i % 5} AS meta
        FROM range(240) AS t(i)""",
    "hosts": """
        SELECT i AS id, CASE WHEN i % 12 > 0 THEN i % 16 END AS host_id, 'host' || i % 9 AS name,
            CASE WHEN i % 5 > 0 THEN (i % 7)::DOUBLE END AS rank,
            TIMESTAMP '2024-01-01' + to_hours(37 * i::INTEGER) AS seen_at
        FROM range(30) AS t(i)""",
    "languages": "FROM (VALUES ('en', 1), ('de', 2), ('xx', 3), ('DE', 4)) AS t(language, weight)",
    "nothing": "SELECT 1::INTEGER AS host_id, 'a' AS name LIMIT 0",
    "specials": """
        SELECT i AS id, ['0.0', '-0.0', 'nan', '-nan', 'inf', '1.0', NULL][1 + i % 7]::DOUBLE AS number,
            ['1 month', '30 days', '720 hours', '1 day', NULL][1 + i % 5] AS duration
        FROM range(70) AS t(i)""",
}
_FILE_COUNT = 2


def write_tables(directory: Path) -> None:
    with duckdb.connect() as connection:
        for name, query in _TABLE_QUERIES.items():
            table = connection.sql(query).to_arrow_table()
            (directory / name).mkdir()
            step = -(-len(table) // _FILE_COUNT)
            for index in range(_FILE_COUNT):
                pq.write_table(
                    table.slice(index * step, step), directory / name / f"{index}.parquet", row_group_size=60
                )


def build_script(sql: str) -> str:
    """Wraps the last statement of sql in COPY, after a view for each table that sql names."""
    *setup, query = sql.removesuffix(";").split(";\n")
    names = [name for name in _TABLE_QUERIES if name in sql]
    views = [f"CREATE VIEW {name} AS FROM read_parquet('{{data}}/{name}/*.parquet')" for name in names]
    return ";\n".join([*views, *setup, f"COPY ({query}\n) TO '{{output}}' (FORMAT parquet)"])


def scale_sources(monkeypatch: pytest.MonkeyPatch, choose_row_count: Callable[[Source], int | None]) -> None:
    """Makes the planner see each source with the chosen row count, or unchanged for None."""

    def resolve_scaled_source(*arguments: Any) -> tuple[Source, tuple[InputFile, ...]]:
        source, listing = resolve_source(*arguments)
        if (row_count := choose_row_count(source)) is not None:
            source = msgspec.structs.replace(source, estimated_row_count=row_count, estimated_distinct_counts={})
        return source, listing

    # The sampling rate for 10^12 rows would leave no boundary, and all rows in one range.
    monkeypatch.setattr(ranges, "_OVERSAMPLING_FACTOR", 10**7)
    open_plan = planner.open_lowered_plan
    monkeypatch.setattr(
        planner, "open_lowered_plan", lambda *arguments: open_plan(*arguments[:2], resolve_scaled_source)
    )
