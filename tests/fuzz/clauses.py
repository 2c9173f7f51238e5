"""Nests ORDER BY, LIMIT and OFFSET in each other, in set operations and in the other spellings of a query."""

import random
from pathlib import Path

from partita.ir.quoting import quote_string
from tests.fuzz.case import Query

# Every query has the columns id and a. {0} and {1} are queries.
_ORDERS = ("ALL", "ALL DESC", "id DESC, a", "a NULLS FIRST, id", "2 DESC NULLS LAST, 1", "id % 3, -id, a", "#2, #1")
_LIMITS = (
    *("LIMIT {0}", "LIMIT {0}", "OFFSET {1}", "OFFSET {1}", "LIMIT {0} OFFSET {1}", "LIMIT ALL OFFSET {1}"),
    *("LIMIT NULL", "LIMIT {0} + 1", "OFFSET {1} ROWS FETCH FIRST {0} ROWS ONLY", "LIMIT '{0}' OFFSET NULL"),
)
_ORDER_PRESERVING_FORMS = (
    "({0})",
    "FROM ({0})",
    "FROM ({0}) WHERE id % 4 <> 1",
    "FROM ({0}) AS t(x, y) SELECT id: x, a: - -y",
    "SELECT * REPLACE (a - (id - 1) AS a) FROM ({0})",
    "SELECT * EXCLUDE (b) RENAME (c AS a) FROM (SELECT id, 1 AS b, a AS c FROM ({0}))",
    "SELECT COLUMNS('^(id|a)$') FROM ({0})",
    "SELECT unnest(t) FROM ({0}) t",
    "WITH t AS ({0}) FROM t",
    "WITH t(id, a) AS NOT MATERIALIZED ({0}) TABLE t",
)
_OTHER_FORMS = (
    "({0}) UNION ALL ({1})",
    "({0}) UNION ({1})",
    "({0}) EXCEPT ALL ({1})",
    "({0}) UNION ALL BY NAME (SELECT a, id FROM ({1}))",
    "({0}) EXCEPT (({1}) EXCEPT VALUES (1, 1), (2, NULL))",
    "(VALUES (1, 1) LIMIT 0) UNION ALL ({0}) INTERSECT ALL ({1})",
    "WITH t AS MATERIALIZED ({0}) FROM t UNION ALL (FROM t ORDER BY ALL LIMIT 2)",
    "WITH t AS ({0}) (WITH t AS ({1}) FROM t) UNION ALL FROM t",
    "SELECT DISTINCT * FROM (SELECT id % 5 AS id, a FROM ({0}))",
    "SELECT DISTINCT ON (a) id, a FROM ({0}) ORDER BY a, id DESC",
    "SELECT max(id) AS id, a FROM ({0}) GROUP BY ALL",
    "SELECT id, count(a) OVER (w ORDER BY id) AS a FROM ({0}) WINDOW w AS (PARTITION BY id % 2)",
    "FROM ({0}) NATURAL FULL JOIN ({1})",
    "FROM ({0}) WHERE id NOT IN (SELECT id + 1 FROM ({1}))",
)


def generate_clause_query(directory: Path, generator: random.Random) -> Query:
    """Reads the tables of joins.create_join_tables."""

    def generate_query(depth: int) -> tuple[str, bool]:
        """Returns the SQL, and whether it determines the order of its rows."""
        if depth == 0:
            name = generator.choice(["small0", "small1", "small?", "small?", "large0"])
            return f"SELECT id, a FROM {quote_string(f'{directory}/{name}-*.parquet')}", False
        sql, is_ordered = generate_query(depth - 1)
        form = generator.choice(["limit", "limit", "preserving", "other"])
        if form == "preserving":
            return generator.choice(_ORDER_PRESERVING_FORMS).format(sql), is_ordered
        if form == "other":
            return generator.choice(_OTHER_FORMS).format(sql, generate_query(generator.randrange(2))[0]), False
        order = "" if is_ordered and generator.random() < 0.7 else f"ORDER BY {generator.choice(_ORDERS)}"
        limit = generator.choice(_LIMITS).format(generator.choice([0, 1, 5, 9, 20, 1100]), generator.choice([0, 2, 7]))
        return f"{generator.choice([sql, f'({sql})'])} {order} {limit}", True

    return Query("", *generate_query(generator.randint(2, 4)), is_exact=True)
