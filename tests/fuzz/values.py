"""Columns and constants of every type that DuckDB's test_all_types() lists, and of types with parameters."""

import random
from dataclasses import dataclass
from functools import cache
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string

ROW_COUNT = 24
_FURTHER_TYPES = (
    *("JSON", "VARIANT", "GEOMETRY('OGC:CRS83')", "GEOMETRY('OGC:CRS84')", "FLOAT[]", "FLOAT[3]", "DOUBLE[3]"),
    *("BIGINT[]", "BOOLEAN[]", "DECIMAL(38,0)", "MAP(INTEGER, DOUBLE)", "ENUM('b', 'a', '', 'it''s')"),
)
# The ordinary values of a type are those of these texts that cast to it.
_TEXTS = (
    *("0", "1", "2", "3", "7", "-1", "100", "0.5", "-0.0", "2.25", "nan", "infinity", "-infinity", "true", "0101"),
    *("", "a", "A", "b", "é", "it's", 'a "b" \\ c', " x y ", "a/b.c", "NULL", "a long string, not stored inline"),
    *("2026-01-01", "2026-03-29 01:30:00", "1969-12-31 23:59:59.5", "2026-01-01 00:00:00.123456789+05:45"),
    *("12:30:00.5", "13:30:00.5+01", "24:00:00", "1 day", "24 hours", "1 month", "30 days", r"\x00\xFF"),
    *(f"{digit * 8}-0000-7000-8000-000000000001" for digit in "07f"),
    *("[]", "[1]", "[1, 2, 3]", "[2, 0.5, 7]", "[2, NULL, 2]", "[[1], NULL, []]", "[2026-01-01]", "[true, false]"),
    *('{"a": 1, "b": "x"}', '{"a": null, "b": "y"}', '[{"a": 2, "b": null}]', "{}", "{1=2}", "{3=NULL, 1=0.5}"),
    *("POINT (1 2)", "POINT M (9 48 5)", "POINT Z (1 2 3)", "LINESTRING (0 0, 1 1)", "GOOSE", "enum_0"),
)
_NESTINGS = (
    "[{0}, {1}]",
    "[{0}, {1}][:id % 3]",
    "array_value({0}, {1})",
    "{{'a': {0}, 'b': {1}}}",
    "{{'a.b': {0}, 'é \"c\", d': id}}",
    "{{'list': {0}}}",
    "MAP {{'a': {0}, 'b': {1}}}",
    "CASE WHEN {0} IS NOT NULL THEN map([{0}], [id]) END",
    "union_value(a := {0})",
    "{0}::VARIANT",
)


@dataclass(frozen=True)
class Samples:
    ordinary: tuple[str, ...]
    extreme: tuple[str, ...]


@cache
def load_samples() -> dict[str, Samples]:
    """Returns texts that cast to each type, by type name."""
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute("SET TimeZone = 'UTC'")
        type_names = [row[1] for row in connection.execute("DESCRIBE FROM test_all_types()").fetchall()]
        rows = connection.execute("SELECT COLUMNS(*)::VARCHAR FROM test_all_types() LIMIT 2").fetchall()
        extremes = dict.fromkeys(_FURTHER_TYPES, ()) | dict(zip(type_names, zip(*rows, strict=True), strict=True))

        def select_castable(texts: tuple[str, ...], type_name: str) -> tuple[str, ...]:
            query = f"FROM unnest($1::VARCHAR[]) AS t(text) WHERE TRY(text::{type_name}) IS NOT NULL"
            return tuple(text for (text,) in connection.execute(query, [list(texts)]).fetchall())

        return {
            name: Samples(select_castable(_TEXTS, name) or texts, select_castable(texts, name))
            for name, texts in extremes.items()
        }


def _format_text(text: str | None) -> str:
    return "NULL" if text is None else " || chr(0) || ".join(map(quote_string, text.split("\0")))


class TableBuilder:
    """A table with a unique id, a group key k, a wide body, and the columns that are added to it."""

    def __init__(self, generator: random.Random, *, has_extremes: bool) -> None:
        self._random = generator
        self._has_extremes = has_extremes
        self._columns: dict[str, tuple[str, str]] = {}
        """The SQL of each column's text, and its type."""

    def choose_type(self) -> str:
        return self._random.choice(list(load_samples()))

    def generate_constant(self, type_name: str) -> str:
        literal = _format_text(
            None if self._random.random() < 0.04 else self._random.choice(self._list_texts(type_name))
        )
        return f"({literal})" if self._random.random() < 0.15 else f"CAST({literal} AS {type_name})"

    def add_column(self, type_name: str) -> str:
        """Returns its name. The table's halves may have different values, and one of them only NULLs."""
        texts: list[str | None] = []
        for half in range(2):
            if half == 0 or self._random.random() < 0.4:
                choices: list[str | None] = [None] * self._random.choice([0, 1, 1])
                choices += self._random.choices(self._list_texts(type_name), k=self._random.choice([0, 1, 3, 3, 6, 9]))
            texts += self._random.choices(choices or [None], k=ROW_COUNT // 2)
        name = f"c{len(self._columns)}"
        self._columns[name] = (f"([{', '.join(map(_format_text, texts))}]::VARCHAR[])[id + 1]", type_name)
        return name

    def add_nested_value(self, type_name: str) -> str:
        """Returns an expression that puts new columns of the type into up to two levels of nested types."""
        values = [self.add_column(type_name), self.add_column(type_name)]
        # DuckDB's windows missort the rows of maps that are equal but hold 1 day and 24 hours.
        choices = [nesting for nesting in _NESTINGS if type_name != "INTERVAL" or "map" not in nesting.lower()]
        for nesting in self._random.choices(choices, k=self._random.choice([0, 0, 0, 1, 1, 2])):
            nestings = (nesting.format(*values), nesting.format(*values[::-1]))
            values = [f"(CASE WHEN id % 7 <> {self._random.randrange(9)} THEN {sql} END)" for sql in nestings]
        return values[0]

    def format_rows(self, text_columns: frozenset[str] = frozenset()) -> str:
        """Returns a query for the rows, with text_columns left as VARCHAR."""
        columns = "".join(
            f", CAST({sql} AS {'VARCHAR' if name in text_columns else type_name}) AS {name}"
            for name, (sql, type_name) in self._columns.items()
        )
        return (
            f"SELECT id, id * 7 % 3 AS k, repeat(md5(id::VARCHAR), 40) AS body{columns} FROM range({ROW_COUNT}) t(id)"
        )

    def write_files(self, connection: duckdb.DuckDBPyConnection, directory: Path) -> str:
        """Writes a file for each half, and returns a query that reads the rows back with their types."""
        rows = self.format_rows(frozenset(name for name in self._columns if self._random.random() < 0.4))
        for half in range(2):
            path = quote_string(f"{directory}/input{half}.parquet")
            connection.execute(f"COPY ({rows} WHERE id // {ROW_COUNT // 2} = {half}) TO {path}")
        casts = "".join(f", CAST({name} AS {type_name}) AS {name}" for name, (_, type_name) in self._columns.items())
        return f"SELECT id, k, body{casts} FROM {quote_string(f'{directory}/input?.parquet')}"

    def _list_texts(self, type_name: str) -> tuple[str, ...]:
        samples = load_samples()[type_name]
        return samples.ordinary + samples.extreme * (3 if self._has_extremes else 0)
