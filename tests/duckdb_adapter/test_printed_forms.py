"""Runs each construct that tasks execute in another form than the user's, on several vectors of rows with NULLs.

k and j are keys of one type, and p is a payload. For all types with every form, set PARTITA_ALL_FORMS.
"""

import os
import random

import duckdb
import pytest

from partita.model.settings import JobSettings
from tests.planner.tables import scale_sources
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb

VALUES = {
    "integer": "n",
    "tinyint": "(n - 20)::TINYINT",
    "hugeint": "n::HUGEINT << 70",
    "decimal": "(n / 4)::DECIMAL(20, 2)",
    "double": "coalesce(['nan', 'inf', '-inf'][n]::DOUBLE, n)",
    "float": "coalesce(['nan', 'inf'][n]::FLOAT, n)",
    "boolean": "n % 2 = 0",
    "text": "'a common prefix ' || n",
    "blob": "encode(chr(n % 3) || chr(n // 3))",
    "enum": "['z', 'b', 'a'][1 + n % 3]::ENUM('z', 'b', 'a')",
    "uuid": "md5(n::VARCHAR)::UUID",
    "timestamp": "make_timestamp_ns(n::BIGINT)",
    "timetz": "('12:00:' || n || '+0' || n % 7)::TIMETZ",
    "interval": "if(n % 2 = 0, to_days(n), to_hours(n * 24))",
    "bit": "bin(n)::BIT",
    "bignum": "(n * 50 - 900)::BIGNUM",
    "list": "if(n > 0, [n // 3, nullif(n % 3, 0)], NULL)",
    "array": "if(n > 0, array_value(n // 3, nullif(n % 3, 0)), NULL)",
    "struct": "if(n > 0, {'a': nullif(n // 3, 1), 'b': nullif(n % 3, 0)::VARCHAR}, NULL)",
    "tuple": "if(n > 0, (nullif(n // 3, 1), nullif(n % 3, 0)), NULL)",
    "intervals": "if(n > 0, {'a': [if(n % 2 = 0, to_days(n), to_hours(n * 24))]}, NULL)",
    "map": "if(n > 0, MAP {n // 3: nullif(n % 3, 0)}, NULL)",
}
FORMS = {
    "in": "SELECT id, p FROM t WHERE k IN (SELECT j FROM t WHERE id % 500 = 0)",
    "not in": "SELECT id, p FROM t WHERE k NOT IN (SELECT j FROM t u WHERE u.g = t.g)",
    "in value": "SELECT id, (p, k IN (SELECT j FROM t WHERE id < 9), k IN (SELECT j FROM t u WHERE u.g = t.g)) FROM t",
    "rows in": "SELECT id, (p, (k, g) IN (SELECT j, g FROM t WHERE id < 1100)) FROM t",
    "any": "SELECT id, (p, k < ANY (SELECT j FROM t WHERE id < 1100), k <> ANY (SELECT j FROM t WHERE id = 1)) FROM t",
    "all": "SELECT id, (p, k >= ALL (SELECT j FROM t u WHERE u.g = t.g)) FROM t",
    "exists": "SELECT id, p FROM t WHERE EXISTS "
    "(FROM t u WHERE u.id < 1100 AND t.k < u.k AND t.j > u.j AND abs(t.g - u.g) < 2)",
    "not exists": "SELECT id, p FROM t WHERE NOT EXISTS (FROM t u WHERE t.g = u.g AND t.k < u.j)",
    "scalar subquery": "SELECT id, (SELECT max(p) FROM t u WHERE u.j = t.k AND u.g = t.g) FROM t",
    "right join": "SELECT u.id, t.p FROM t RIGHT JOIN t u ON t.k = u.j AND t.g = u.g AND t.id + u.id > 3000",
    "asof join": "SELECT t.id, u.p FROM t ASOF LEFT JOIN t u ON t.k = u.j AND t.id > u.id",
    "small asof join": "SELECT t.id, u.p FROM (FROM t WHERE id % 90 = 0) t ASOF JOIN t u ON t.k = u.j AND t.id <= u.id",
    "intersect all": "SELECT g, k FROM t INTERSECT ALL SELECT g, j FROM t",
    "except": "SELECT g, k FROM t EXCEPT SELECT g, j FROM t",
    "distinct on": "SELECT DISTINCT ON (k) id, p FROM t ORDER BY k, j DESC NULLS FIRST, id",
    "first rank": "SELECT id, p FROM t QUALIFY row_number() OVER (PARTITION BY g ORDER BY k DESC, id) = 1",
    "first ranks": "SELECT id, p FROM t QUALIFY row_number() OVER (PARTITION BY k ORDER BY j NULLS FIRST, id) <= 9",
    "limit": "SELECT id, p FROM t ORDER BY k DESC, j, id LIMIT 2100 OFFSET 7",
    "merged states": "SELECT g % 9, (min(p), max(p), arg_max(p, id), arg_min_null(p, id), count(p)) FROM t GROUP BY 1",
    "aggregates by a key": "SELECT g, (arg_max(k, k), arg_min(k, k), approx_count_distinct(k)) FROM t GROUP BY 1",
    "selectors": "SELECT g, (first(p ORDER BY k, id), last(p ORDER BY k DESC, id), any_value(p ORDER BY j, id)) "
    "FROM t GROUP BY 1",
    "file order": "SELECT g % 9, (first(p), last(p), any_value(p)) FROM t GROUP BY 1",
    "lists": "SELECT g, (list(p), list(DISTINCT k ORDER BY k)) FROM t GROUP BY 1",
    "distinct aggregates": "SELECT g % 9, (count(DISTINCT k), count(DISTINCT p) FILTER (id < 99)) FROM t GROUP BY 1",
    "grouping sets": "SELECT count(*), (k, p, grouping(k, p)) FROM t GROUP BY CUBE (k, p)",
    "quantiles": "SELECT count(*), (quantile_disc(k, 0.3), quantile_disc(j, [0.1, 0.9])) FROM t",
    "global ranks": "SELECT id, (p, rank() OVER w, dense_rank() OVER w, max(j) OVER w) FROM t WINDOW w AS (ORDER BY k)",
    "frames": "SELECT id, (lag(p, 2) OVER w, min(j) OVER (w ROWS 3 PRECEDING)) FROM t WINDOW w AS (ORDER BY k, id)",
    "partitions": "SELECT id, (count(p) OVER (PARTITION BY k), max(p) OVER (PARTITION BY k), min(j) OVER ()) FROM t",
}
SETTINGS = {
    "exchanged": JobSettings(bucket_count=2, task_size_bytes=1, broadcast_limit_bytes=0),
    "fetched": JobSettings(late_materialization="on"),
}
HUGE_FORMS = ("quantiles", "global ranks", "frames", "partitions")
"""These are rewritten only if the input is large."""
EXCLUDED_KEYS = {
    "any": ("tuple", "timetz", "interval"),
    "all": ("timetz",),
    "rows in": ("tuple",),
    "quantiles": ("timetz", "bit", "intervals"),
    "global ranks": ("timetz", "bit", "intervals"),
}
"""These are refused, or fail in DuckDB."""


def generate_cases():
    generator = random.Random(0)
    for form in FORMS:
        for key_name in VALUES if "PARTITA_ALL_FORMS" in os.environ else [generator.choice(["double", "text", "list"])]:
            if key_name not in EXCLUDED_KEYS.get(form, ()):
                yield form, key_name, generator.choice(list(VALUES))


@pytest.fixture(scope="module")
def input_path(tmp_path_factory):
    path = tmp_path_factory.mktemp("forms") / "input.parquet"
    numbers = ", ".join(
        f"if(hash(i * 7 + {n}) % 9 > 0, hash(i * 7 + {n + 3}) % 40, NULL)::INTEGER AS n{n}" for n in range(3)
    )
    duckdb.execute(
        f"COPY (SELECT i AS id, i % 900 AS g, {numbers} FROM range(4500) t(i)) TO '{path}' (ROW_GROUP_SIZE 4096)"
    )
    return path


@pytest.mark.parametrize("settings_name", SETTINGS)
@pytest.mark.parametrize(("form", "key_name", "payload_name"), list(generate_cases()))
def test_printed_form_matches_the_users(form, key_name, payload_name, settings_name, input_path, tmp_path, monkeypatch):
    scale_sources(monkeypatch, lambda _: 10**10 if form in HUGE_FORMS else None)
    script = f"""
        CREATE MACRO build_key(n) AS {VALUES[key_name]};
        CREATE MACRO build_value(n) AS {VALUES[payload_name]};
        CREATE VIEW t AS SELECT id, g, build_key(n0) AS k, build_key(n1) AS j, build_value(n2) AS p FROM '{input_path}';
        COPY (SELECT a, b::VARCHAR AS b FROM ({FORMS[form]}) result(a, b)) TO '{tmp_path}/output' (FORMAT parquet)"""
    run_script(script, SETTINGS[settings_name])
    assert_matches_duckdb(script, tmp_path / "output")
