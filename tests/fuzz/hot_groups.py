"""Aggregates and windows over groups of very unequal sizes, which a fallback plan computes in partitioned forms."""

import random
from pathlib import Path

import duckdb

from tests.fuzz.case import Query

_KEYS = ("language", "day", "sign", "tags", "age", "id % 211")
_NUMBERS = ("score", "ratio", "price", "cents", "day", "id", "seen_at", "seen_at::DATE")
_VALUES = (*_NUMBERS, "language", "url", "tags")
_FRAMES = (
    "",
    "ORDER BY day, id",
    "ORDER BY day",
    "ORDER BY url DESC NULLS FIRST, id ROWS 2 PRECEDING",
    "ORDER BY id ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING",
    "ORDER BY day, id ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING",
    "ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING",
    "ORDER BY day GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW EXCLUDE TIES",
)
_ROWS = """
SELECT id,
  if(hash(id, {seed}) % 5 > 0, 'en', ['de', 'fr', '', NULL][(hash(id, 1) % 4 + 1)::INT]) AS language,
  nullif(hash(id, 2) % 9, 0)::INT AS day,
  ['0.0', '-0.0', 'nan', NULL][id % 4 + 1]::DOUBLE AS sign,
  if(id % 11 > 0, [nullif(id % 3, 2), id % 2], NULL) AS tags,
  [INTERVAL 1 MONTH, INTERVAL 1 DAY, NULL][id % 3 + 1] AS age,
  if(language = 'fr', NULL, (hash(id, {seed}, 3) % 100003)::INT / 7 - 5000) AS score,
  (score / 3)::FLOAT AS ratio,
  (score * 1e9)::DECIMAL(18, 4) AS price,
  (score % 99)::DECIMAL(4, 0) AS cents,
  'page/' || nullif(hash(id, {seed}, 4) % 90, 0) AS url,
  make_timestamp((hash(id, 5) % 10000000000000)::BIGINT) AS seen_at
FROM range({start}, {end}) AS t(id)
"""


def create_group_table(connection: duckdb.DuckDBPyConnection, directory: Path, generator: random.Random) -> None:
    (directory / "groups").mkdir(exist_ok=True)
    seed, row_count = generator.randrange(1000), generator.choice([7, 150, 400])
    for index in range(3):
        rows = _ROWS.format(seed=seed, start=index * row_count, end=(index + 1) * row_count)
        connection.execute(f"COPY ({rows}) TO '{directory}/groups/{index}.parquet'")


def generate_group_query(directory: Path, generator: random.Random) -> Query:
    keys = generator.sample(_KEYS, generator.choice([0, 1, 1, 1, 2]))
    rows = f"'{directory}/groups/*.parquet' {generator.choice(['', '', '', 'WHERE day > 3', 'WHERE id % 50 = 1'])}"
    call_count = generator.choice([1, 1, 1, 2])
    if generator.random() < 0.5:
        calls = [_generate_aggregate(generator, "") for _ in range(call_count)]
        columns = [*(f"{key} + 0" if key == "sign" else key for key in keys), *calls]
        grouping = generator.choice(["{}", "{}", "{}", "ROLLUP ({})"]).format(", ".join(keys)) if keys else "()"
        clause = f"GROUP BY {grouping}"
    else:
        partition = f"PARTITION BY {', '.join(keys)}" if keys else ""
        calls = [
            _generate_aggregate(generator, f" OVER ({partition} {generator.choice(_FRAMES)})")
            for _ in range(call_count)
        ]
        columns, clause = ["id", *calls, _generate_window_call(generator, partition)], ""
    items = ", ".join(f"{column} AS c{index}" for index, column in enumerate(columns))
    return Query("", f"SELECT {items} FROM {rows} {clause}", needs_fallback=True)


def _generate_aggregate(generator: random.Random, window: str) -> str:
    number, value = generator.choice(_NUMBERS), generator.choice(_VALUES)
    quantile = generator.choice(["0", "0.1", "0.37", "0.5::DOUBLE", "1", "-0.25", "[0.9, 0.01, 0.5]"])
    suffix = generator.choice(["", "", " FILTER (id % 3 > 0)", " FILTER (language = 'de')"]) + window
    return generator.choice(
        [
            f"median({value}){suffix}",
            f"median(DISTINCT {number}){suffix}",
            f"quantile_disc({value}, {quantile}){suffix}",
            f"quantile_cont({number}, {quantile}){suffix}",
            f"mad({number}){suffix}",
            f"mode({value} ORDER BY id){suffix}",
            f"round(entropy({value}){suffix}, 7)",
            f"count(DISTINCT {value}){suffix}",
            f"max([{value}]){suffix}",
            f"len(list({value}){suffix})",
            f"sum(day){suffix}::BIGINT",
        ]
    )


def _generate_window_call(generator: random.Random, partition: str) -> str:
    value, total_order = generator.choice(_VALUES), f"{partition} ORDER BY day DESC, id"
    nulls = generator.choice(["", " IGNORE NULLS"])
    frame = generator.choice(["", "ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"])
    return generator.choice(
        [
            "url",
            f"{generator.choice(['rank', 'dense_rank', 'cume_dist'])}() OVER ({partition} ORDER BY {value})",
            f"{generator.choice(['row_number()', 'ntile(3)', f'lag({value}, 2)'])} OVER ({total_order})",
            f"{generator.choice(['first', 'last'])}_value({value}{nulls}) OVER ({total_order} {frame})",
        ]
    )
