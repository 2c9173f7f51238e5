"""Seeded tables with NULLs, duplicates, hot keys, empty files, uneven row groups and many types."""

import csv
import gzip
import json
import random
from dataclasses import dataclass
from pathlib import Path

import duckdb
import pyarrow.parquet as pq

from partita.ir.quoting import quote_string


@dataclass(frozen=True)
class Field:
    name: str
    family: str
    """Values of one family can be compared with each other."""


@dataclass(frozen=True)
class Relation:
    sql: str
    fields: tuple[Field, ...]
    max_row_count: int


@dataclass(frozen=True)
class StoredType:
    name: str
    family: str
    values: tuple[str, ...]
    """Text that casts to the type. Floating-point values are dyadic, so that sums are exact in any order."""


_SMALL_INTEGERS = ("0", "1", "2", "3", "4", "7")
_WORDS = ("", "a", "A", "b", "ab", "é", "E", "1", "2", "07", "it's", "x y", "a long string, not stored inline")
_PAGES = tuple(f"{word} " * count for word in ("page", "Text", "é") for count in (1, 40, 150))
_INSTANTS = ("2026-01-01", "2026-01-02", "2026-03-29 01:30:00", "1969-12-31 23:59:59.5", "2026-01-01 23:00:00")
STORED_TYPES = (
    StoredType("INTEGER", "integer", (*_SMALL_INTEGERS, "-1", "-3", "100")),
    StoredType("BIGINT", "integer", (*_SMALL_INTEGERS, "-1", "9007199254740993")),
    StoredType("UTINYINT", "integer", (*_SMALL_INTEGERS, "255")),
    StoredType("SMALLINT", "integer", (*_SMALL_INTEGERS, "-1")),
    StoredType("DOUBLE", "float", ("0", "-0.0", "1", "2", "-1", "0.5", "2.25", "nan", "-nan", "inf")),
    StoredType("FLOAT", "float", ("0", "-0.0", "1", "3", "0.5", "-1")),
    StoredType("DECIMAL(9, 2)", "decimal", ("0", "1", "2.5", "-1", "0.25", "3")),
    StoredType("DECIMAL(24, 4)", "decimal", ("0", "1", "2.5", "-1", "7", "0.0625")),
    StoredType("VARCHAR", "text", _WORDS),
    StoredType("VARCHAR", "text", _PAGES),
    StoredType("BOOLEAN", "boolean", ("true", "false")),
    StoredType("DATE", "time", ("2026-01-01", "2026-01-02", "1969-12-31", "2026-03-29")),
    StoredType("TIMESTAMP", "time", _INSTANTS),
    StoredType("TIMESTAMP_NS", "timestamp_ns", ("2026-01-01 00:00:00.000000001", "2026-01-01", "1960-01-01")),
    StoredType("TIMESTAMPTZ", "time", tuple(f"{instant} 00:00:00+00" for instant in _INSTANTS[:2])),
    StoredType("TIME", "clock", ("00:00:00", "12:30:00.5", "23:59:59")),
    StoredType("BLOB", "blob", ("", "a", r"\x00\xFF", r"\x00")),
    StoredType("INTEGER[]", "list", ("[]", "[1]", "[1, 2]", "[NULL]", "[2, 2, NULL]", "[0, 3, 7]")),
    StoredType("STRUCT(n DOUBLE, s VARCHAR)", "struct", ("{n: 0, s: a}", "{n: -0.0, s: a}", "{n: 1, s: NULL}")),
    StoredType("MAP(VARCHAR, INTEGER)", "map", ("{}", "{a=1}", "{a=NULL, b=2}")),
    StoredType(
        "STRUCT(b BOOLEAN, l DATE[])[]", "records", ("[]", "[{b: true, l: [2026-01-01]}, NULL]", "[{b: false}]")
    ),
    StoredType("UUID", "uuid", tuple(f"{digit * 8}-0000-0000-0000-000000000001" for digit in "07f")),
    StoredType("INTERVAL", "interval", ("1 day", "24 hours", "1 month", "30 days", "0 seconds", "90 minutes")),
)
_COLLIDING_NAMES = ("file_row_number", "file_index", "filename", "key_3", "input_0", "a.b", "value_12", "é", "rowid")
_DUCKDB_WRITER_FAMILIES = ("uuid", "interval")
_REQUIRED_TYPES = (STORED_TYPES[0], STORED_TYPES[8], STORED_TYPES[9])

_Row = list[str | None]


def create_tables(directory: Path, generator: random.Random) -> list[Relation]:
    """Writes the files, and returns a FROM item for each table."""
    with duckdb.connect(config={"threads": 1}) as connection:
        tables = [_create_parquet_table(connection, directory / f"table{index}", generator) for index in range(4)]
    return [*tables, _create_text_table(directory / "list", generator)]


def _generate_files(types: list[StoredType], generator: random.Random) -> list[list[_Row]]:
    """The first value of a row is unique in the table."""
    row_counts = generator.choice(
        [[0], [1], [9, 0, 20], [30], [0, 12, 25, 3], [15, 15], [20, 30], [90, 60]] * 3 + [[2100, 300]]
    )
    columns = []
    for stored_type in types:
        values = [None, *stored_type.values]
        weights = [generator.choice([0, 1, 1, 6]), *[1] * len(stored_type.values)]
        if generator.random() < 0.3:
            weights[generator.randrange(len(values))] = 40
        columns.append(generator.choices(values, weights, k=sum(row_counts)))
    rows = ([str(index), *values] for index, values in enumerate(zip(*columns, strict=True)))
    return [[next(rows) for _ in range(row_count)] for row_count in row_counts]


def _create_parquet_table(connection: duckdb.DuckDBPyConnection, directory: Path, generator: random.Random) -> Relation:
    types = [*_REQUIRED_TYPES, *generator.sample(STORED_TYPES, 5)]
    files = _generate_files(types, generator)
    types.insert(0, STORED_TYPES[1])
    fields = [Field(f"v{index}", stored_type.family) for index, stored_type in enumerate(types)]
    layout = generator.choice(["flat", "flat", "hive", "union", "repeated", "generated", "drifted", "colliding"])
    for file_index, rows in enumerate(files):
        path = directory / (f"part={file_index // 2}" if layout == "hive" else "") / f"{file_index}.parquet"
        path.parent.mkdir(parents=True, exist_ok=True)
        names = _COLLIDING_NAMES if layout == "colliding" else [field.name for field in fields]
        selected = [f'CAST(r[{i + 1}] AS {stored.name}) AS "{names[i]}"' for i, stored in enumerate(types)]
        if layout == "drifted" and file_index == 1:
            selected = [*selected[2:], "r[2]::SMALLINT AS V1", "r[1] AS v0", "1 AS extra"]
        if layout == "union" and file_index == 1:
            selected = selected[-2::-1]
        row_list = ", ".join(f"[{', '.join(quote_string(v) if v is not None else 'NULL' for v in r)}]" for r in rows)
        query = connection.sql(f"SELECT {', '.join(selected)} FROM unnest([{row_list}]::VARCHAR[][]) AS t(r)")
        if any(stored_type.family in _DUCKDB_WRITER_FAMILIES for stored_type in types):
            query.write_parquet(str(path))
        else:
            pq.write_table(
                query.to_arrow_table(), path, row_group_size=max(len(rows) // 8, generator.choice([4, 11, 1000]))
            )
    glob = quote_string(f"{directory}/**/*.parquet")
    arguments, generated_fields = {
        "flat": (glob, []),
        "drifted": (glob, []),
        "colliding": (glob, []),
        "hive": (glob, [Field("part", "integer")]),
        "union": (f"{glob}, union_by_name = true", []),
        "repeated": (f"[{glob}, {glob}]", []),
        "generated": (
            f"{glob}, filename = true, file_row_number = true",
            [Field("filename", "text"), Field("file_row_number", "integer")],
        ),
    }[layout]
    row_count = sum(map(len, files)) * (2 if layout == "repeated" else 1)
    aliases = f" AS t({', '.join(field.name for field in fields)})" if layout == "colliding" else ""
    return Relation(f"read_parquet({arguments}){aliases}", (*fields, *generated_fields), row_count)


def _create_text_table(directory: Path, generator: random.Random) -> Relation:
    """Writes the rows as CSV and as compressed JSON Lines, and reads one of the two."""
    directory.mkdir()
    files = _generate_files(list(_REQUIRED_TYPES[:2]), generator)
    fields = (Field("v0", "integer"), Field("v1", "integer"), Field("v2", "text"))
    names = [field.name for field in fields]
    for file_index, rows in enumerate(files):
        with open(directory / f"{file_index}.csv", "w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows([names, *rows])
        with gzip.open(directory / f"{file_index}.jsonl.gz", "wt") as file:
            file.writelines(json.dumps(dict(zip(names, row, strict=True))) + "\n" for row in rows)
    columns = "columns = {v0: 'BIGINT', v1: 'INTEGER', v2: 'VARCHAR'}"
    readers = [
        f"read_csv({quote_string(f'{directory}/*.csv')}, header = true, types = ['BIGINT', 'INTEGER', 'VARCHAR'])",
        f"read_ndjson({quote_string(f'{directory}/*.jsonl.gz')}, {columns})",
    ]
    return Relation(generator.choice(readers), fields, sum(map(len, files)))
