"""Ties follow the order of a subquery's ORDER BY, and then the order of the input."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.settings import JobSettings
from tests.support.inline import run_script

SETTINGS = {
    "default": JobSettings(task_size_bytes=1),
    "exchanged": JobSettings(bucket_count=3, task_size_bytes=1, broadcast_limit_bytes=0, late_materialization="off"),
    "late": JobSettings(bucket_count=3, task_size_bytes=1, broadcast_limit_bytes=0, late_materialization="on"),
}
AVERAGE = "(SELECT avg(score) FROM pages)"
HOST_AVERAGE = "(SELECT avg(score) FROM pages q WHERE q.host = p.host)"
LANGUAGE_COUNT = "(SELECT count(*) FROM pages q WHERE q.language = p.language AND q.score > 90)"


@pytest.fixture(params=SETTINGS)
def check_rows(request, tmp_path):
    for index in range(4):
        ids = range(index * 300, (index + 1) * 300)
        columns = {"url": 101, "score": 97, "host": 7, "language": 3}
        table = pa.table({"id": ids} | {name: [i * i * 31 % 1009 % n for i in ids] for name, n in columns.items()})
        pq.write_table(table, tmp_path / f"{index}.parquet", row_group_size=100)
    setup = f"CREATE VIEW pages AS FROM '{tmp_path}/*.parquet';"

    def check(query, reference, output_count=1):
        """reference has no ties. Rows are compared in their order if it ends with a LIMIT."""
        paths = [tmp_path / "output" / str(index) for index in range(output_count)]
        copies = "".join(f"COPY ({query}) TO '{path}' (FORMAT parquet);" for path in paths)
        run_script(setup + copies, SETTINGS[request.param], seed=1)
        with duckdb.connect() as connection:
            expected = connection.execute(setup + reference).fetchall()
            actual = connection.execute(f"FROM '{tmp_path}/output/**/*.parquet'").fetchall()
        assert expected
        assert actual == expected if "LIMIT" in reference[-12:] else sorted(actual) == sorted(expected * output_count)

    return check


@pytest.mark.parametrize("output_count", [1, 2])
@pytest.mark.parametrize(
    "condition",
    [
        f"score > {AVERAGE}",
        f"score > {AVERAGE} AND host < (SELECT max(host) FROM pages)",
        "host = (SELECT host FROM pages ORDER BY id LIMIT 1) + 1",
        f"score > {HOST_AVERAGE}",
        f"score > {HOST_AVERAGE} AND id > {LANGUAGE_COUNT} AND id > {AVERAGE}",
        f"{LANGUAGE_COUNT} < {HOST_AVERAGE}",
        "id > (SELECT id FROM pages q WHERE q.host = p.host ORDER BY score, id LIMIT 1)",
        "score > (SELECT avg(score) FROM pages q WHERE q.host < p.host)",
        f"score > {AVERAGE} AND url IN (SELECT url FROM pages WHERE score < 50)",
    ],
)
def test_scalar_subquery_keeps_file_order(check_rows, condition, output_count):
    rows = f"FROM pages p WHERE {condition}"
    check_rows(f"SELECT DISTINCT ON (url) url, id {rows}", f"SELECT url, min(id) {rows} GROUP BY url", output_count)


def test_scalar_subquery_in_the_select_list_keeps_file_order(check_rows):
    rows = f"(SELECT *, {HOST_AVERAGE} > 48 AS is_high, {AVERAGE} > score AS is_low FROM pages p)"
    query = f"SELECT is_high, is_low, list(id {{}}) FROM {rows} GROUP BY ALL"
    check_rows(query.format(""), query.format("ORDER BY id"))


@pytest.mark.parametrize("rows", ["range(60) t(id)", f"(VALUES {', '.join(f'({i})' for i in range(60))}) t(id)"])
def test_constant_rows_keep_their_order(check_rows, rows):
    query = f"SELECT g, first(s), last(s) FROM (SELECT id % 3 AS g, id * 7 % 61 AS s FROM {rows}) GROUP BY g"
    check_rows(query, f"SELECT id % 3, min(id) * 7 % 61, max(id) * 7 % 61 FROM {rows} GROUP BY 1")


@pytest.mark.parametrize("limit", ["LIMIT 20", ""])
def test_order_of_a_subquery_breaks_the_ties_of_an_outer_order(check_rows, limit):
    query = f"SELECT id FROM (FROM pages ORDER BY score DESC) ORDER BY host {limit}"
    check_rows(query, f"SELECT id FROM pages ORDER BY host, score DESC, id {limit or 'LIMIT 1200'}")


@pytest.mark.parametrize("limit", ["LIMIT 5", "OFFSET 2"])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT id, (SELECT list(id {order}) FROM {rows}) FROM pages p WHERE id < 9",
        "SELECT id, (SELECT first(id {order}) FROM {rows} WHERE id % 2 = 0) FROM pages p WHERE id < 9",
        "SELECT id, (SELECT id FROM {rows} {order} LIMIT 1) FROM pages p WHERE id < 9",
        "SELECT id, ids FROM pages p, (SELECT string_agg(id, ',' {order}) AS ids FROM {rows}) WHERE id < 9",
        "SELECT p.id, r.id AS other_id FROM pages p, {rows} r WHERE p.id < 9",
    ],
)
def test_order_of_a_correlated_limit_reaches_the_operators_above_it(check_rows, template, limit):
    rows = "(SELECT id, score FROM pages q WHERE q.host = p.host {} " + limit + ")"
    total_order = "ORDER BY score DESC, id"
    check_rows(
        template.format(rows=rows.format("ORDER BY score DESC"), order=""),
        template.format(rows=rows.format(total_order), order=total_order),
    )


@pytest.mark.parametrize("limit", ["LIMIT 5", ""])
@pytest.mark.parametrize("correlation", ["q.host = p.host", "q.host = p.host AND q.language <> p.language"])
@pytest.mark.parametrize("function", ["list", "first"])
def test_order_passes_an_unpartitioned_window_in_a_correlated_subquery(check_rows, function, correlation, limit):
    rows = f"(FROM pages q WHERE {correlation} ORDER BY id DESC {limit})"
    rows = f"(SELECT id, count(*) OVER () AS n FROM {rows}) WHERE n > 1"
    template = f"SELECT id, (SELECT {function}(id {{}}) FROM {rows}) FROM pages p WHERE id < 9"
    check_rows(template.format(""), template.format("ORDER BY id DESC"))


@pytest.mark.parametrize(
    "lateral",
    [
        "unnest([language, 3 + host]) t(tag)",
        "unnest([language, 3 + host]) WITH ORDINALITY t(tag, ordinal)",
        "range(language) t(tag)",
        "LATERAL (FROM (SELECT unnest([language, 3 + host]) AS tag) WHERE tag <> 1)",
        "unnest([language, 3 + host]) t(n), unnest([2 * n, 2 * n + 1]) u(tag)",
        "LATERAL (SELECT host + 1 AS tag)",
        "LATERAL (SELECT max(n) AS tag FROM unnest([language, host]) t(n))",
    ],
)
@pytest.mark.parametrize(
    "template",
    [
        "SELECT id, tag FROM {rows} {order} LIMIT 5",
        "SELECT DISTINCT ON (tag) id, tag FROM {rows} {order}",
        "SELECT host, list([id, tag] {order}) AS tags FROM {rows} GROUP BY host",
        "SELECT id, tag FROM {rows} {order} {limit}",
    ],
)
def test_order_passes_a_lateral_unnest_or_lookup(check_rows, template, lateral):
    rows = f"(FROM pages ORDER BY score DESC), {lateral}"
    check_rows(
        template.format(rows=rows, order="", limit=""),
        template.format(rows=rows, order="ORDER BY score DESC, id, tag", limit="LIMIT 9999"),
    )
