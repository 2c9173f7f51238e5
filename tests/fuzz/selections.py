"""Pipelines of deduplications, filters and unions over wide rows, in many phrasings. Every step keeps id unique."""

import random
from collections.abc import Sequence
from pathlib import Path

import duckdb

from partita.ir.quoting import quote_string
from tests.fuzz.case import Query

_KEYS = ("url", "host", "lower(url)", "text", "md5(text)", "meta.depth", "host, status", "id % 40", "text, host")
_VALUES = ("status", "score", "strlen(text)", "text", "meta.depth", "-status", "url")
_PREDICATES = (
    "status = 200",
    "strlen(text) > 400",
    "text LIKE '%a1%' OR score > 1",
    "meta.depth < 2",
    "text IS NOT NULL",
    "strlen(text || meta.body) > id",
    "lower(url) <> 'page/3'",
)
_STEPS = (
    "FROM {a} WHERE {predicate}",
    "SELECT * REPLACE (upper(text) AS text, url || '/' AS url) FROM {a}",
    "SELECT * REPLACE (struct_pack(depth := status % 3, body := text) AS meta) FROM {a}",
    "SELECT DISTINCT * FROM {a}",
    "FROM {a} QUALIFY row_number() OVER (PARTITION BY {key} ORDER BY {order}, id) <= {count}",
    "FROM {a} QUALIFY rank() OVER (PARTITION BY {key} ORDER BY {order}) = 1 AND ({predicate})",
    "FROM {a} QUALIFY count(*) OVER (PARTITION BY {key}) <= {count}",
    "SELECT DISTINCT ON ({key}) * FROM {a} ORDER BY {key}, {order}, id",
    "FROM {a} ORDER BY {order}, id LIMIT 70",
    "SELECT unnest(arg_{extreme}(t, ({value}, id))) FROM {a} t GROUP BY {key}",
    "SELECT unnest({extreme}_by(t, ({value}, id), 1)[1]) FROM {a} t GROUP BY {key}",
    "SELECT unnest(list(t ORDER BY {order}, id)[1]) FROM {a} t GROUP BY {key} HAVING count(*) < 9",
    "SELECT unnest({extreme}(struct_pack(v := {value}, t)).t) FROM {a} t GROUP BY {key}",
    "SELECT {end}(COLUMNS(*) ORDER BY {order}, id) FROM {a} GROUP BY {key}",
    "SELECT arg_{extreme}(COLUMNS(*), ({value}, id)) FROM {a} GROUP BY {key}",
    "FROM (SELECT arg_{extreme}_null(COLUMNS(*), id + 0 * score) FROM {a} GROUP BY {key}) WHERE id IS NOT NULL",
    "SELECT r.* REPLACE (coalesce(r.id, m) AS id) "
    "FROM (SELECT arg_{extreme}(t, id + 0 * score) FILTER ({predicate}) AS r, min(id) AS m FROM {a} t GROUP BY {key})",
    "FROM {a} WHERE id IN (SELECT {end}(id ORDER BY {order}, id) FROM {b} GROUP BY {key})",
    "SELECT t.* FROM {a} t LEFT JOIN (FROM {b} WHERE {predicate}) u ON t.url = u.url AND t.id < u.id "
    "WHERE u.{column} IS NULL GROUP BY ALL",
    "SELECT t.* REPLACE (t.text || u.host AS text) "
    "FROM {a} t {join} JOIN (FROM {b} WHERE {predicate}) u ON t.id = u.id + 1",
    "SELECT u.* REPLACE (t.id AS id) FROM {a} t {join} JOIN {b} u ON t.id = u.id + 1",
    "FROM {a} t WHERE ({predicate}) AND NOT EXISTS "
    "(FROM unnest([t.url, t.host]) p(prefix) JOIN {b} u ON u.url = prefix AND u.id % 7 = 0)",
    "FROM {a} t WHERE ({predicate}) AND (SELECT count(*) FROM {b} u WHERE u.url = t.url) < 3",
    "SELECT * REPLACE (2 * id AS id) FROM {a} WHERE {predicate} UNION ALL SELECT * REPLACE (2 * id + 1 AS id) FROM {b}",
    "FROM {a} WHERE id % 2 = 0 UNION ALL FROM {b} WHERE id % 2 = 1",
)
_JOIN_STEPS = (
    "SELECT t.* FROM {a} t {join} JOIN (SELECT 'host' || range AS host FROM range(5)) USING (host)",
    "SELECT t.* FROM {a} t {join} JOIN (SELECT DISTINCT status FROM {b}) USING (status)",
    "SELECT t.* FROM (SELECT host FROM {b} GROUP BY host HAVING count(*) > 3) JOIN {a} t USING (host)",
    "FROM {a} SEMI JOIN (SELECT url FROM {b} WHERE {predicate}) USING (url)",
    "FROM {a} ANTI JOIN (SELECT url FROM {b} WHERE id % 9 = 0) USING (url)",
    "FROM {a} WHERE id > (SELECT min(id) + 3 FROM {b})",
    "WITH g AS (SELECT url, count(*) AS n, arg_max(text, id) AS text FROM {b} GROUP BY url) FROM {a} SEMI JOIN "
    "(FROM g WHERE md5(text) NOT IN (SELECT md5(text) FROM g WHERE n = 1)) USING (text)",
)
_FAILING_FILTER_STEPS = (
    "FROM {a} WHERE length(text) / len(string_split(text, 'a')) > 12",
    "FROM {a} WHERE strlen(text) + id > 400 AND ({predicate})",
    "FROM {a} WHERE split_part(url, '/', 2)::INTEGER % 5 > 0",
)


def create_page_tables(connection: duckdb.DuckDBPyConnection, directory: Path, generator: random.Random) -> None:
    def generate_number(modulus: int) -> str:
        seed = generator.randrange(1000)
        return f"if(hash(id + {seed}) % 9 = 0, NULL, hash(id * 1009 + {seed}) % {modulus})::INTEGER"

    for index, name in enumerate(("new-0", "new-1", "new-2", "old-0")):
        rows = (
            f"SELECT id, ['page/', 'PAGE/'][id % 2 + 1] || {generate_number(50)} AS url, "
            f"'host' || {generate_number(7)} AS host, 200 + {generate_number(4)} // 3 AS status, "
            f"{generate_number(5)} / 2 AS score, repeat(md5({generate_number(90)}::VARCHAR), 10 + id % 2 * 5) AS text, "
            f"if(id % 11 > 0, {{'depth': {generate_number(3)}, 'body': repeat('b', 300) || id}}, NULL) AS meta "
            f"FROM range({50 * index}, {50 * index + 50}) t(id)"
        )
        connection.execute(f"COPY ({rows}) TO {quote_string(f'{directory}/{name}.parquet')}")


def generate_selection_query(directory: Path, generator: random.Random) -> Query:
    return _build_query(directory, [_STEPS] * generator.randint(1, 4), generator, is_script=False)


def generate_pipeline_query(directory: Path, generator: random.Random) -> Query:
    """Mixes in joins with small inputs and filters that can fail, which a retained scan must leave to a later stage."""
    step_groups = [_JOIN_STEPS, _FAILING_FILTER_STEPS, *generator.choices([_STEPS, _STEPS, _JOIN_STEPS], k=2)]
    if generator.random() < 0.5:
        generator.shuffle(step_groups)
    return _build_query(directory, step_groups[: generator.randint(3, 4)], generator, generator.random() < 0.4)


def _build_query(
    directory: Path, step_groups: Sequence[Sequence[str]], generator: random.Random, is_script: bool
) -> Query:
    """Takes one step from each group. With is_script, each step is a table and not a CTE."""
    choose = generator.choice
    steps = [f"FROM {quote_string(f'{directory}/{name}-*.parquet')}" for name in ("old", "new")]
    for templates in step_groups:
        step = choose(templates).format(
            a=f"s{len(steps) - 1}",
            b=f"s{generator.randrange(len(steps))}",
            key=choose(_KEYS),
            value=choose(_VALUES),
            order=f"{choose(_VALUES)} {choose(['ASC', 'DESC'])} NULLS {choose(['FIRST', 'LAST'])}",
            predicate=choose(_PREDICATES),
            count=choose([1, 1, 2]),
            extreme=choose(["min", "max"]),
            end=choose(["first", "last"]),
            join=choose(["INNER", "LEFT"]),
            column=choose(["id", "url", "score"]),
        )
        steps.append(step)
    definitions = ", ".join(f"s{i} AS {choose(['', '', 'MATERIALIZED'])} ({step})" for i, step in enumerate(steps))
    columns, predicate = choose(["*", "*", "id, text", "id, url, meta.body"]), choose(["true", choose(_PREDICATES)])
    order = choose(["", "", "", "ORDER BY id"])
    sql = f"SELECT {columns} FROM s{len(steps) - 1} WHERE {predicate} {order}"
    if is_script:
        setup = "".join(f"CREATE TEMP TABLE s{index} AS {step};\n" for index, step in enumerate(steps))
        return Query(setup, sql, is_ordered=bool(order))
    return Query("", f"WITH {definitions} {sql}", is_ordered=bool(order))
