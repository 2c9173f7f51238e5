"""Puts a value into each position of a query: the output, a payload of an exchange, and every kind of key."""

import random

from tests.fuzz.case import Query
from tests.fuzz.queries import SETTINGS

# {t} has a unique id, a group key k and a wide body. {x} is an expression over its columns, and {v} is {t} with x.
_PAYLOAD_POSITIONS = (
    "SELECT id, {x} AS x FROM {t}",
    "FROM {v}",
    "FROM {v}",
    "FROM {v} WHERE k > 0",
    "SELECT id, body, x::VARCHAR AS text, typeof(x) AS type FROM {v}",
    "FROM {v} QUALIFY row_number() OVER (PARTITION BY id // 2 ORDER BY id DESC) = 1",
    "SELECT a.*, b.x AS y FROM {v} a LEFT JOIN {v} b ON a.id = b.id + 5",
    "SELECT id, lag({x}) OVER (PARTITION BY k ORDER BY id) AS x FROM {t}",
    "SELECT k, list({x} ORDER BY id)::VARCHAR AS text, arg_max({x}, id) AS x FROM {t} GROUP BY k",
    "WITH m AS MATERIALIZED (FROM {v}) SELECT id, x::VARCHAR AS x FROM m UNION ALL SELECT k, typeof(x) FROM m",
    "SELECT id, unnest([x, NULL]) AS x FROM {v}",
    "SELECT id, list_transform([1, 2], lambda e: {x}) AS x FROM {t}",
    "SELECT id, CASE WHEN k = 1 THEN {x} END AS x FROM {t}",
    "SELECT id, (SELECT x FROM {v} WHERE id = 13) AS x FROM {t}",
    "SELECT id, body FROM {t} WHERE {x} IS NOT NULL",
    "SELECT n FROM range(9, 30) r(n) LEFT JOIN {t} ON n = id WHERE {x} IS NOT NULL",
    "FROM {v} ORDER BY id DESC",
)
_KEY_POSITIONS = (
    "SELECT x, count(*) AS n FROM {v} GROUP BY x",
    "SELECT DISTINCT {x} AS x FROM {t}",
    "SELECT k, min({x}) AS low, max({x}) AS high, count(DISTINCT {x}) AS n FROM {t} GROUP BY k",
    "SELECT id, body FROM {t} QUALIFY row_number() OVER (PARTITION BY {x} ORDER BY id) = 1",
    "SELECT id, body FROM {t} QUALIFY row_number() OVER (PARTITION BY k ORDER BY {x} DESC, id) = 1",
    "SELECT id, rank() OVER (ORDER BY {x}) AS n FROM {t}",
    "SELECT a.id, b.id AS other FROM {v} a JOIN {v} b ON a.x = b.x",
    "SELECT a.id, b.id AS other FROM {v} a FULL JOIN {v} b ON a.x IS NOT DISTINCT FROM b.x AND a.id < b.id",
    "SELECT id FROM {v} a ANTI JOIN {v} b ON a.x < b.x",
    "SELECT id, x IN (SELECT x FROM {v} WHERE id % 9 = 0) AS is_found FROM {v}",
    "SELECT id, (SELECT count(*) FROM {v} b WHERE b.x = a.x) AS n FROM {v} a",
    "SELECT x FROM {v} EXCEPT ALL SELECT x FROM {v} WHERE k = 0",
    "SELECT id, x FROM {v} ORDER BY x, id DESC",
    "FROM (FROM {v} ORDER BY x DESC, id LIMIT 5) ORDER BY id DESC",
)
_COPY_OPTIONS = ("", "", "", "COMPRESSION zstd", "COMPRESSION gzip", "ROW_GROUP_SIZE 5")


def generate_position_query(
    generator: random.Random, table: str, value: str, subjects: tuple[str, ...], columns: str = "id, k, body"
) -> Query:
    """table is a query, and value an expression over it. Positions that return whole rows return columns and value."""
    is_payload = generator.random() < 0.6
    template = generator.choice(_PAYLOAD_POSITIONS if is_payload else _KEY_POSITIONS)
    setting_names = generator.choice([[], [], ["TimeZone"], list(SETTINGS)])
    setup = "".join(f"SET {name} = {SETTINGS[name]}; " for name in setting_names)
    table = f"({table})"
    if generator.random() < 0.3:
        setup, table = f"{setup}CREATE TEMP VIEW input AS {table};", "input"
    sql = template.format(t=table, x=value, v=f"(SELECT {columns}, {value} AS x FROM {table})")
    is_ordered = template.endswith("id DESC")
    return Query(setup, sql, is_ordered, (), is_payload, generator.choice(_COPY_OPTIONS), subjects)
