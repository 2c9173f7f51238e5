"""Compares large results by their column names, types, row count and an order-independent sum of row hashes."""

import tempfile
from dataclasses import dataclass
from pathlib import Path

import duckdb


@dataclass(frozen=True)
class Fingerprint:
    columns: tuple[tuple[str, str], ...]
    row_count: int
    hash_sum: int | None


def fingerprint_script(text: str, data_directory: Path) -> Fingerprint:
    """Runs a script that has the placeholders {data} and {output} in one plain DuckDB process."""
    with tempfile.TemporaryDirectory() as directory:
        with duckdb.connect(config={"temp_directory": f"{directory}/spill"}) as connection:
            for name, path in (("{data}", str(data_directory)), ("{output}", f"{directory}/expected.parquet")):
                text = text.replace(name, path.replace("'", "''"))
            connection.execute(text)
        return fingerprint_output(Path(directory))


def fingerprint_output(directory: Path, cast_to: Fingerprint | None = None) -> Fingerprint:
    """cast_to selects and casts the columns, for an engine whose Parquet types differ from DuckDB's."""
    with duckdb.connect() as connection:
        connection.execute("SET enable_progress_bar = false")
        relation = connection.read_parquet(f"{directory}/**/*.parquet")
        if cast_to:
            relation = relation.select(", ".join(f'"{name}"::{type} AS "{name}"' for name, type in cast_to.columns))
        row_count, hash_sum = relation.aggregate("count(*), sum(hash(*COLUMNS(*)))").fetchall()[0]
        return Fingerprint(tuple(zip(relation.columns, map(str, relation.types), strict=True)), row_count, hash_sum)
