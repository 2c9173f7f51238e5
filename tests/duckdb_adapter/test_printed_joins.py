"""Runs the printed form of random joins at sizes that select each of DuckDB's join operators.

The expected rows come from a filtered cross product. For a longer campaign, set PARTITA_JOIN_COUNT.
"""

import os
import random
import re

import duckdb

from partita.duckdb_adapter.printer import build_select
from partita.duckdb_adapter.task_settings import TASK_SETTINGS
from partita.ir.expressions import NULL_SAFE_EQUAL, Attribute, Call, build_formula, build_infix, format_list
from partita.ir.operators import Constant, Join, JoinKey
from partita.ir.types import (
    BIGINT,
    BOOLEAN,
    DOUBLE,
    HUGEINT,
    INTEGER,
    INTERVAL,
    VARCHAR,
    DecimalType,
    ListType,
    StructType,
)

KEY_VALUES = {
    INTEGER: "n",
    HUGEINT: "n - 9",
    DOUBLE: "coalesce(['nan', '-0.0', '0.0', '-inf'][n]::DOUBLE, n)",
    VARCHAR: "'a common prefix ' || n",
    INTERVAL: "normalized_interval(to_hours(n * 30))",
    DecimalType(20, 2): "n / 4",
    ListType(INTEGER): "[n // 3, nullif(n % 3, 0)]",
    StructType(("a", "b"), (INTEGER, VARCHAR)): "(nullif(n // 3, 1), n % 3)",
}
ROW_COUNTS = [(2100, 1100), (1100, 2100), (2100, 40), (40, 2100), (2100, 3), (3, 2100), (40, 0)]
OPERATORS = ["<", "<=", ">", ">="] * 2 + ["<>", "IS DISTINCT FROM"]
EXPECTED_QUERIES = {
    "inner": "FROM matches",
    "left": "FROM matches UNION ALL BY NAME FROM l WHERE id_1 NOT IN (SELECT id_1 FROM matches)",
    "full": "FROM matches UNION ALL BY NAME FROM l WHERE id_1 NOT IN (SELECT id_1 FROM matches) "
    "UNION ALL BY NAME FROM r WHERE id_11 NOT IN (SELECT id_11 FROM matches)",
    "semi": "FROM l WHERE id_1 IN (SELECT id_1 FROM matches)",
    "anti": "FROM l WHERE id_1 NOT IN (SELECT id_1 FROM matches)",
    "mark": "SELECT *, id_1 IN (SELECT id_1 FROM matches) FROM l",
}


def create_side(connection, name, first_id, key_type, row_count):
    """The columns are an id, three keys and two payloads. All but the id have NULLs."""
    columns = [("id", BIGINT), *[("key", key_type)] * 3, ("number", BIGINT), ("text", VARCHAR)]
    outputs = tuple(Attribute(first_id + index, *column, 8) for index, column in enumerate(columns))
    connection.execute(f"CREATE OR REPLACE MACRO build_key(n) AS if(n > 0, ({KEY_VALUES[key_type]})::{key_type}, NULL)")
    keys = ", ".join(f"build_key((hash(i * 100 + {first_id + index}) % 12)::INTEGER)" for index in range(3))
    connection.execute(
        f"CREATE OR REPLACE TABLE {name} ({format_list(outputs)}) AS "
        f"SELECT i, {keys}, if(i % 2 = 0, i, NULL), if(i % 3 = 0, md5(i::VARCHAR), NULL) FROM range({row_count}) t(i)"
    )
    return Constant(outputs, name, row_count)


def generate_join(generator, left, right):
    key_pairs = list(zip(left.outputs[1:4], right.outputs[1:4], strict=True))
    conditions = [
        build_infix(generator.choice(OPERATORS), pair) for pair in key_pairs[: generator.choice([0, 1, 2, 2, 3])]
    ]
    if generator.random() < 0.1:
        conditions = [
            Call("BETWEEN", (left.outputs[1], *right.outputs[1:3]), BOOLEAN, ("(", " BETWEEN ", " AND ", ")"))
        ]
    if generator.random() < 0.5:
        template = generator.choice(
            ["abs({0} - {1}) < 20", "abs({0} - {1}) < 20", "{0} % 3 = 0", "{0} = {1} OR {0} < 3"]
        )
        conditions.append(build_formula(template, [left.outputs[0], right.outputs[4]], BOOLEAN))
    keys = (JoinKey(*key_pairs[2], generator.random() < 0.5),) if generator.random() < 0.3 or not conditions else ()
    kind = generator.choice([*EXPECTED_QUERIES, "semi"])
    mark = Attribute(20, "mark", BOOLEAN, 1) if kind == "mark" else None
    return Join(left, right, kind, tuple(conditions), keys, mark)


def test_printed_joins_match_a_filtered_cross_product():
    operator_names, failures = set(), []
    with duckdb.connect(config=TASK_SETTINGS) as connection:

        def compute_digest(sql):
            return connection.execute(f"SELECT count(*), sum(hash(*COLUMNS(*))) FROM ({sql})").fetchall()

        for seed in range(int(os.environ.get("PARTITA_JOIN_COUNT", 120))):
            generator = random.Random(seed)
            key_type, row_counts = generator.choice(list(KEY_VALUES)), generator.choice(ROW_COUNTS)
            left = create_side(connection, "l", 1, key_type, row_counts[0])
            join = generate_join(generator, left, create_side(connection, "r", 11, key_type, row_counts[1]))
            equalities = [build_infix(NULL_SAFE_EQUAL if k.is_null_safe else "=", [k.left, k.right]) for k in join.keys]
            condition = build_infix("AND", [*equalities, *join.conditions]).sql
            connection.execute(
                f"CREATE OR REPLACE VIEW matches AS FROM (FROM l, r OFFSET 0) WHERE coalesce({condition}, false)"
            )
            sql = build_select(join, lambda _: None).format_query()
            try:
                operator_names.update(
                    re.findall(r"\w+_JOIN", connection.execute(f"EXPLAIN (FORMAT json) {sql}").fetchone()[1])
                )
                assert compute_digest(sql) == compute_digest(EXPECTED_QUERIES[join.kind]), "wrong rows"
            except (AssertionError, duckdb.NotImplementedException) as error:
                failures.append(
                    f"seed {seed}: {join.kind} join of {row_counts} {key_type} on {condition}: {error!s:.50}"
                )
    assert not failures, "\n".join(failures)
    assert operator_names >= {"HASH_JOIN", "IE_JOIN", "PIECEWISE_MERGE_JOIN", "NESTED_LOOP_JOIN", "BLOCKWISE_NL_JOIN"}
