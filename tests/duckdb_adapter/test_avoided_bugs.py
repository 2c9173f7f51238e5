"""Each DuckDB fault that a workaround avoids. If a case fails after an upgrade, its workaround can be removed."""

import duckdb
import pytest

from partita.model.errors import UnsupportedQueryError
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, read_output

ROWS = """
    CREATE TABLE l AS SELECT i AS id, i % 11 AS a, a + 2 AS b, if(i % 2 = 0, NULL, 1) AS fee FROM range(1500) t(i);
    CREATE TABLE r AS SELECT i AS id, i % 9 AS a, a + 1 AS b FROM range(1500) t(i);
    CREATE TABLE zeros AS SELECT i AS id, '-0.0'::FLOAT AS x FROM range(2) t(i);
"""
OVERLAP = "l.a < r.b AND l.b > r.a AND abs(l.id - r.id) < 20"
LAST_OF_STATES = "finalize(combine((SELECT last({1}) EXPORT_STATE), (SELECT last({0}) EXPORT_STATE)))"
STRUCT_LISTS = "(VALUES ([]), ([{'a': 1}])) t(items)"
WRONG_AND_AVOIDING_QUERIES = {
    "printer: a semi IEJoin with a predicate loses NULLs": (
        f"SELECT count(fee) FROM l SEMI JOIN r ON {OVERLAP}",
        f"SELECT count(fee) FROM l WHERE EXISTS (FROM r WHERE {OVERLAP})",
        614,
    ),
    "order_inheritance: an ordered first() drops the sign of a FLOAT zero": (
        "SELECT signbit(first(x ORDER BY id)) FROM zeros",
        "SELECT signbit(first(x::DOUBLE ORDER BY id)) FROM zeros",
        True,
    ),
    "aggregate_states: a UBIGINT key makes arg_min_null drop the sign of a zero": (
        "SELECT signbit(arg_min_null(x::DOUBLE, id::UBIGINT)) FROM zeros",
        "SELECT signbit(arg_min_null(x::DOUBLE, id)) FROM zeros",
        True,
    ),
    "wrap_last_values: combined states of last() keep the earlier number": (
        f"SELECT {LAST_OF_STATES.format(1, 2)}",
        f"SELECT {LAST_OF_STATES.format([1], [2])}[1]",
        2,
    ),
    "propagate_nulls: a NULL struct of constant_or_null keeps its fields": (
        "SELECT count(constant_or_null({'w': 5}, fee).w) FROM l",
        "SELECT count((CASE WHEN fee IS NOT NULL THEN constant_or_null({'w': 5}, fee) END).w) FROM l",
        750,
    ),
    "clear_null_elements: a NULL struct of list_select hashes like another row's struct": (
        f"SELECT count(DISTINCT hash(list_select(items, [1]))) FROM {STRUCT_LISTS}",
        f"SELECT count(DISTINCT hash([if(e IS NULL, NULL, e) FOR e IN list_select(items, [1])])) FROM {STRUCT_LISTS}",
        2,
    ),
    "clear_null_elements: a NULL struct of list_zip has the fields of another row's struct": (
        f"SELECT count(list_zip(items, [1])[1][1].a) FROM {STRUCT_LISTS}",
        f"SELECT count([if(e[1] IS NULL, NULL, e[1]) FOR e IN list_zip(items, [1])][1].a) FROM {STRUCT_LISTS}",
        1,
    ),
    "partition_global_windows: greatest() does not normalize intervals": (
        "SELECT greatest(INTERVAL 1 MONTH, INTERVAL 40 DAY)::VARCHAR",
        "SELECT list_aggregate([INTERVAL 1 MONTH, INTERVAL 40 DAY], 'max')::VARCHAR",
        "40 days",
    ),
    "lowering.joins: <> ANY of rows is true in a filter, and NULL as a value": (
        "SELECT count(*) FROM zeros WHERE (id, 9) <> ANY (SELECT 0, NULL::INTEGER)",
        "SELECT count((id, 9) <> ANY (SELECT 0, NULL::INTEGER)) FROM zeros",
        1,
    ),
}


@pytest.mark.parametrize("name", WRONG_AND_AVOIDING_QUERIES)
def test_only_the_avoiding_form_is_right(name, binder):
    wrong_query, avoiding_query, expected = WRONG_AND_AVOIDING_QUERIES[name]
    binder.run_statement(ROWS)
    assert binder.run_statement(avoiding_query) == [(expected,)]
    assert binder.run_statement(wrong_query) != [(expected,)]


def test_a_small_semi_join_cannot_compare_intervals(binder):
    query = "SELECT count(*) FROM zeros a SEMI JOIN zeros b ON {}"
    condition = "to_days(a.id) < to_days(b.id)"
    binder.run_statement(ROWS)
    assert binder.run_statement(query.format(f"coalesce({condition}, false)")) == [(1,)]
    with pytest.raises(duckdb.NotImplementedException):
        binder.connection.execute(query.format(condition)).fetchall()


def test_a_reprint_with_another_meaning_is_refused(binder):
    with pytest.raises(UnsupportedQueryError, match="prints it with another meaning"):
        binder.print_query(binder.parse_query("(FROM range(9) LIMIT 5) OFFSET 2"))


def test_a_null_struct_of_list_select_joins_an_equal_key(tmp_path):
    """Plain DuckDB finds no match."""
    keys = "SELECT list_select(if(range % 2 = 0, [{'a': range}], []), [1]) AS items FROM range(10)"
    query = f"SELECT count(*) FROM ({keys}) JOIN (SELECT [NULL::STRUCT(a BIGINT)] AS items) USING (items)"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("5",)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(DISTINCT hash({items})) FROM range(10)",
        "SELECT approx_count_distinct({items}) FROM range(10)",
        "SELECT DISTINCT count(DISTINCT hash({items})) OVER (PARTITION BY range // 10) FROM range(10)",
        "SELECT 1 + count(*) FILTER (hash({items}) = hash({null_items})) FROM range(10)",
        "SELECT 1 + count(*) FROM range(10) ANTI JOIN (SELECT hash({null_items}) AS h) ON hash({items}) <> h",
    ],
)
def test_null_structs_of_list_select_hash_alike_in_every_operator(query, tmp_path):
    items = "list_select(if(range % 2 = 0, [{'a': range}], []), [1])"
    query = query.format(items=items, null_items="[NULL::STRUCT(a BIGINT)]")
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("6",)]


@pytest.mark.parametrize(
    "pairs",
    [
        "list_zip(if(range % 2 = 0, [struct_pack(a := range)], {default}), [1])",
        "array_zip(if(range % 2 = 0, [union_value(a := range)], {default}), [1], []::INTEGER[])",
    ],
)
@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT count(*) FROM {padded} JOIN {explicit} USING (pairs)", 30),
        ("SELECT count(*) FROM (FROM {padded} UNION FROM {explicit})", 6),
        ("SELECT count(*) FROM (SELECT pairs FROM (FROM {padded} UNION ALL FROM {explicit}) GROUP BY pairs)", 6),
        ("SELECT count(pair[1].a) FROM (SELECT unnest(pairs) AS pair FROM {padded})", 5),
    ],
)
def test_padding_of_list_zip_equals_an_explicit_null(pairs, query, expected, tmp_path):
    rows = f"(SELECT {pairs} AS pairs FROM range(10))"
    query = query.format(padded=rows.format(default="[]"), explicit=rows.format(default="[NULL]"))
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [(str(expected),)]


def test_correlated_result_of_a_range_search_is_not_inlined(tmp_path):
    """Its expression would have 2**32 nodes."""
    is_found = "EXISTS (FROM range(9) c(n) WHERE c.n < a.n AND c.n % 3 > a.n % 3)"
    query = f"SELECT count(*) FROM range(30) a(n) ANTI JOIN range(9) b(n) ON {is_found} AND b.n < a.n AND b.n * 2 > a.n"
    run_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    assert read_output(tmp_path / "output")[1] == [("21",)]


GUARDS = ("s LIKE '1'", "lower(s) <> ''", "year(day) = 2021", "n // 1 > 0", "pair.n > 0", "(n > abs(0) OR false)")
CONDITIONS = (
    *(f"{guard} AND s::INTEGER IN (1, 3)" for guard in GUARDS),
    "s::INTEGER IN (1, 3) AND s <> ''",
    "(s = '' OR s::INTEGER > 2) AND n > 0 AND s::INTEGER > n",
)


@pytest.mark.parametrize("condition", CONDITIONS)
def test_cast_runs_after_its_guard_outside_a_scan(condition, tmp_path):
    duckdb.sql("""
        SELECT range % 3 AS n, if(n = 0, '', (range % 7)::VARCHAR) AS s, {'n': n} AS pair,
            DATE '2020-01-01' + 400 * n::INTEGER AS day
        FROM range(300)""").write_parquet(f"{tmp_path}/input.parquet")
    query = f"FROM input WHERE {condition}"
    query = f"WITH input AS MATERIALIZED (FROM '{tmp_path}/input.parquet') {query} UNION ALL {query}"
    text, variables = f"COPY ({query}) TO '{{output}}' (FORMAT parquet)", {"output": f"{tmp_path}/output"}
    run_script(text, variables=variables)
    assert assert_matches_duckdb(text, tmp_path / "output", variables) > 0
