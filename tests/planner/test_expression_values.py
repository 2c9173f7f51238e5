"""Expressions whose planned form once differed from the query's. The expected rows are computed without DuckDB."""

from collections import Counter

import pytest

from tests.planner.test_reported_bugs import Tables, all_strategies


@pytest.fixture
def tables(tmp_path):
    tables = Tables(tmp_path)
    tables.add_file("t", id=[1, 2], score=[7, None])
    return tables


@all_strategies
@pytest.mark.parametrize(
    ("query", "expected_rows"),
    [
        ("SELECT s['0'], s['1'], s.\"404\" FROM (SELECT {'0': id, '1': 5, '404': 6} s FROM t)", [(1, 5, 6), (2, 5, 6)]),
        ("SELECT id, constant_or_null({'w': 5}, score).w FROM t ORDER BY id", [(1, 5), (2, None)]),
        ("SELECT count(a.*) FROM t a, t b", [(4,)]),
        (
            "SELECT extract(year FROM n), date_part('dow', n) FROM (SELECT make_timestamp_ns(id) n FROM t)",
            [(1970, 4)] * 2,
        ),
        ("SELECT id FROM t WHERE to_days(20 * id::INT) > INTERVAL '30 days'", [(2,)]),
        ("SELECT id FROM t WHERE to_days(id::INT) IN (INTERVAL '24 hours', INTERVAL '90 days')", [(1,)]),
        ("SELECT id FROM t WHERE to_days(id::INT) BETWEEN INTERVAL '25 hours' AND INTERVAL '45 days'", [(2,)]),
        ("SELECT id FROM t WHERE [to_days(id::INT)] = [INTERVAL '48 hours']", [(2,)]),
        ("SELECT id FROM t WHERE {'d': to_days(id::INT)} < {'d': INTERVAL '48 hours'}", [(1,)]),
        (
            "SELECT id, __mark_join_marker FROM t JOIN BY (TYPE MARK) (SELECT score AS other FROM t WHERE id = 2) "
            "ON score IS DISTINCT FROM other",
            [(1, True), (2, False)],
        ),
    ],
)
def test_expression_value(tables, settings, query, expected_rows):
    assert tables.run_query(query, settings) == Counter(expected_rows)


@all_strategies
@pytest.mark.parametrize("other_call", ["2", "count(*)"])
@pytest.mark.parametrize(
    "rows",
    [
        "(FROM old UNION ALL FROM new)",
        "(FROM old UNION ALL FROM new) JOIN t USING (id)",
        "(FROM (FROM old UNION ALL FROM new) ORDER BY id)",
        "(SELECT *, unnest([1]) FROM (FROM old UNION ALL FROM new))",
    ],
)
def test_first_and_last_select_different_rows(tables, settings, rows, other_call):
    for name in ("old", "new"):
        tables.add_file(name, id=[1, 2], text=[name * 300, "same" * 300])
    query = f"SELECT id, {other_call} FROM {rows} GROUP BY id HAVING first(text) <> last(text)"
    assert tables.run_query(query, settings) == Counter([(1, 2)])


@all_strategies
@pytest.mark.parametrize("pages", ["'{}/pages/0.parquet'", "pages", "page_cte"])
def test_stored_filename_column_beside_another_reader(tables, tmp_path, settings, pages):
    tables.add_file("pages", id=[1], filename=["a.warc"])
    join = f"(SELECT id, filename AS warc FROM {pages.format(tmp_path)}) JOIN '{tmp_path}/t/0.parquet' USING (id)"
    query = f"WITH page_cte AS (FROM pages) SELECT warc FROM (FROM {join}) JOIN t USING (id)"
    assert tables.run_query(query, settings) == Counter([("a.warc",)])
    query = f"SELECT filename FROM pages SEMI JOIN '{tmp_path}/t/0.parquet' USING (id)"
    assert tables.run_query(query, settings) == Counter([("a.warc",)])
