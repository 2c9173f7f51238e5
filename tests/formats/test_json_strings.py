"""A string in a field that DuckDB detects as JSON keeps its quotes, so a query must not use it as text or write it."""

import json

import duckdb
import pytest

import partita
from partita.model.errors import BadFileError, PlanningError
from tests.support.inline import run_script
from tests.support.text_input import check_bad_file, run_query, write_files


@pytest.fixture(autouse=True)
def write_pages(change_directory):
    """url, mixed and the values of metadata have the type JSON, as have the items of flags in the first file."""
    rows = [
        {
            "id": index,
            "url": f"u{index}" if index else float("nan"),
            "metadata": {"kind": "spam", "length": index, f"header{index}": "on"},
            "mixed": {"kind": "spam"} if index else [],
            "count": index or [],
            "flags": [],
        }
        for index in range(300)
    ]
    write_files("json", "\n".join(map(json.dumps, rows)), json.dumps({"id": 300, "flags": ["adult"]}))


PAGES = "read_json('*.json', maximum_sample_files = 1)"


@pytest.mark.parametrize(
    ("query", "column_name"),
    [
        ("SELECT trim(url) FROM t", "url"),
        ("SELECT concat_ws('/', url, id) FROM t", "url"),
        ("SELECT concat_ws('/', flags) FROM t", "flags"),
        ("SELECT lower(coalesce(count, url)) FROM t", "url"),
        ("SELECT lower(url) FROM (SELECT url FROM t UNION ALL SELECT url FROM '0.json')", "url"),
        ("SELECT lower(url) FROM t FULL JOIN '0.json' USING (url)", "url"),
        ("SELECT id FROM t WHERE hash(url) != hash('u1')", "url"),
        ("SELECT id FROM t ANTI JOIN (VALUES ('u1')) AS b(blocked) ON lower(url) = blocked", "url"),
        ("SELECT id FROM t WHERE url IN (SELECT '1')", "url"),
        ("SELECT url FROM t UNION SELECT '1'", "url"),
        ("SELECT concat(link, '/') FROM (SELECT max(url) AS link FROM t)", "url"),
        ("SELECT id FROM t WHERE metadata.kind NOT LIKE 'spam%'", "metadata"),
        ("SELECT id FROM t WHERE mixed.kind NOT LIKE 'spam%'", "mixed"),
        ("SELECT upper(mixed['kind']) FROM t", "mixed"),
        ("SELECT upper(mixed[0]) FROM t", "mixed"),
        ("SELECT id FROM t WHERE NOT list_contains(flags::VARCHAR[], 'adult')", "flags"),
        ("SELECT list_transform(flags, lambda flag: upper(flag)) FROM t", "flags"),
    ],
)
def test_text_use_fails(query, column_name):
    check_bad_file(f"WITH t AS (FROM {PAGES}) {query}", rf'column "{column_name}" .* would keep its quotes')


@pytest.mark.parametrize(
    ("query", "expected"),
    [
        ("SELECT url ->> '$' FROM t WHERE id = 1", ["u1"]),
        ("SELECT to_json(url) FROM t WHERE id = 1", ['"u1"']),
        ("SELECT count(*) FROM t WHERE metadata.kind ->> '$' = 'spam'", [300]),
        ("SELECT count(*) FROM t WHERE (mixed ->> 'kind') = 'spam'", [299]),
        ("SELECT metadata.length::INTEGER FROM t WHERE id = 7", [7]),
        ("SELECT to_json(url)::VARCHAR FROM t WHERE id = 1", ['"u1"']),
        ("SELECT to_json(url) FROM t WHERE count::VARCHAR = '2'", ['"u2"']),
        ("SELECT mixed::VARCHAR FROM t WHERE id = 1", ['{"kind":"spam"}']),
        ("SELECT count(DISTINCT metadata::VARCHAR) FROM t", [300]),
        ("""SELECT id FROM t WHERE url = '"u1"'""", [1]),
        ("SELECT to_json(url) FROM (FROM t UNION ALL BY NAME FROM '0.json') WHERE count::VARCHAR = '2'", ['"u2"'] * 2),
        ("SELECT count(*) FROM (SELECT DISTINCT ON (url) * FROM t WHERE id < 300 ORDER BY url, id)", [300]),
        ("SELECT arg_max(count, id) FROM t WHERE id < 300", ["299"]),
        ("SELECT count(url) FROM t WHERE len(flags) = 0", [300]),
    ],
)
def test_other_use_is_accepted(query, expected):
    assert run_query(f"WITH t AS (FROM {PAGES}) {query}") == [(value,) for value in expected]


@pytest.mark.parametrize(
    ("query", "column_name"),
    [
        ("FROM t", "url"),
        ("SELECT url AS link FROM t", "url"),
        ("SELECT {'link': url} AS page FROM t", "url"),
        ("SELECT list(url) FROM t", "url"),
        ("SELECT coalesce(count, url) FROM t", "url"),
        ("SELECT url FROM t UNION ALL SELECT url FROM '0.json'", "url"),
        ("SELECT flags FROM t", "flags"),
        ("SELECT unnest(flags) FROM t", "flags"),
        ("SELECT metadata.kind FROM t", "metadata"),
        ("SELECT map_values(metadata) FROM t", "metadata"),
        ("SELECT mixed.kind FROM t", "mixed"),
        ("SELECT MAP {'link': url} FROM t", "url"),
    ],
)
def test_written_string_fails(query, column_name):
    check_bad_file(f"WITH t AS (FROM {PAGES}) {query}", rf'column "{column_name}" .* would keep its quotes')


@pytest.mark.parametrize(
    "select_list",
    [
        "* EXCLUDE (url, flags)",
        "* REPLACE (url ->> '$' AS url, flags ->> '$[*]' AS flags)",
        "count, to_json(url) AS url, to_json(flags) AS flags",
        "mixed, metadata, mixed.kind ->> '$' AS a, metadata.kind ->> '$' AS b, mixed -> 'kind' AS c",
        "count, url IS NULL AS is_missing",
    ],
)
def test_other_json_is_written(select_list):
    query = f"SELECT {select_list} FROM {PAGES} ORDER BY id"
    assert run_query(query) == duckdb.sql(query).fetchall()


def test_struct_is_written_unless_a_member_outside_its_maps_is_a_string():
    pages = [
        {"page": {"MAP(": None, "tags": [], "headers": {f"name{index}": "on", "age": index % 2 or "old"}}}
        for index in range(300)
    ]
    write_files("jsonl", "\n".join(map(json.dumps, pages)))
    query = "FROM read_json('*.jsonl', maximum_sample_files = 1)"
    assert run_query(query) == duckdb.sql(query).fetchall()
    write_files("jsonl", "\n".join(map(json.dumps, pages)), '{"page": {"tags": ["adult"]}}')
    check_bad_file(query, 'column "page.tags" holds "adult", which would keep its quotes')


def test_copied_sparse_object_is_not_used_as_text():
    run_script(f"COPY (SELECT id, metadata FROM {PAGES}) TO 'copy' (FORMAT parquet)")
    query = "SELECT count(*) FROM 'copy/*.parquet' WHERE {} LIKE 'spam%'"
    with pytest.raises(PlanningError, match=r'column "metadata" .* would keep its quotes'):
        run_query(query.format("metadata.kind"))
    assert run_query(query.format("(metadata.kind ->> '$')")) == [(300,)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT lower(mixed.kind) AS kind FROM t",
        "SELECT id FROM t WHERE mixed['kind']::VARCHAR = 'spam'",
        "SELECT id FROM (SELECT id, mixed.kind AS kind FROM t) WHERE kind LIKE 'spam%'",
        "SELECT lower(mixed.kind.name) AS kind, mixed, mixed ->> 'kind' AS text FROM t",
    ],
)
def test_member_of_a_copied_object_is_not_used_as_text(query):
    run_script(f"COPY (SELECT id, mixed FROM {PAGES}) TO 'copy' (FORMAT parquet)")
    with pytest.raises(PlanningError, match=r'column "mixed" .* would keep its quotes'):
        run_query(f"WITH t AS (FROM 'copy/*.parquet') {query}")


@pytest.mark.parametrize(
    "select_list",
    [
        "mixed.kind ->> '$' AS a, mixed ->> 'kind' AS b, mixed::VARCHAR AS c",
        "mixed.length::INTEGER AS a, mixed.a.b::INTEGER AS b, mixed::VARCHAR AS c",
        "mixed.kind AS a, (mixed -> 'kind')::VARCHAR AS b, json_extract(mixed, '$.kind')::VARCHAR AS c",
    ],
)
def test_other_use_of_a_copied_object_is_as_in_duckdb(select_list):
    run_script(f"COPY (SELECT id, mixed FROM {PAGES}) TO 'copy' (FORMAT parquet)")
    query = f"SELECT {select_list} FROM 'copy/*.parquet' WHERE id = 1"
    assert run_query(query) == duckdb.sql(query).fetchall()


def test_stated_json_type_is_written():
    assert run_query("FROM read_json('0.json', columns = {id: 'INTEGER', url: 'JSON'}) WHERE id = 1") == [(1, '"u1"')]


def test_stated_type_reads_the_text():
    assert run_query("SELECT url FROM read_json('0.json', columns = {url: 'VARCHAR'}) LIMIT 2") == [("NaN",), ("u1",)]


def test_variable_must_extract_the_text():
    query = "SELECT getvariable('urls')::VARCHAR[]"
    with pytest.raises(PlanningError, match="would keep its quotes"):
        run_query(query, "SET VARIABLE urls = (SELECT list(url) FROM '0.json' WHERE id = 1);")
    assert run_query(query, "SET VARIABLE urls = (SELECT list(url ->> '$') FROM '0.json' WHERE id = 1);") == [(["u1"],)]


def test_partition_key_is_text():
    with pytest.raises(BadFileError, match=r'column "url" .* would keep its quotes'):
        run_script(f"COPY (SELECT id, url FROM {PAGES} WHERE id = 1) TO 'output' (FORMAT parquet, PARTITION_BY URL)")


def test_map_batches_receives_text():
    with partita.connect(slots=1) as session:
        pages = session.read_json("0.json").filter("id = 1")
        with pytest.raises(partita.JobFailedError, match=r'column "url" .* would keep its quotes'):
            pages.select("count", "url").map_batches(lambda batch: batch).to_arrow()
        accepted = pages.select("url ->> '$' AS url", "mixed").map_batches(lambda batch: batch).to_arrow()
    assert accepted.to_pylist() == [{"url": "u1", "mixed": '{"kind":"spam"}'}]


def test_type_that_a_parquet_file_declares_is_read_as_in_duckdb():
    duckdb.execute(f"COPY (FROM {PAGES}) TO 'copy.parquet'")
    query = "SELECT upper(url) FROM 'copy.parquet' WHERE id = 1"
    assert run_query(query) == duckdb.sql(query).fetchall() == [('"U1"',)]


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM t ORDER BY {0} DESC NULLS LAST LIMIT 1",
        "SELECT id FROM t QUALIFY row_number() OVER (ORDER BY {0} DESC NULLS LAST) = 1",
        "SELECT DISTINCT ON (id >= 0) id FROM t ORDER BY id >= 0, {0} DESC NULLS LAST",
        "SELECT first(id ORDER BY {0} DESC NULLS LAST) FROM t",
        "SELECT arg_max(id, {0}) FROM t",
        "SELECT id FROM t QUALIFY {0} = max({0}) OVER ()",
        "WITH s AS (SELECT id, {0} AS v FROM t) SELECT a.id FROM s AS a JOIN s AS b ON a.v > b.v",
    ],
)
def test_numbers_beside_a_string_are_not_ordered_as_text(query):
    write_files("jsonl", '{"id": 0, "score": 9}\n{"id": 1, "score": 10}\n{"id": 2, "score": "n/a"}\n')
    view = "CREATE VIEW t AS FROM '0.jsonl';"
    with pytest.raises(BadFileError, match=r'column "score" holds \d+, which would be ordered as text'):
        run_query(query.format("score"), view)
    assert run_query(query.format("TRY_CAST(score AS DOUBLE)"), view) == [(1,)]
