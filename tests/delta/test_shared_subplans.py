"""Refreshes of queries that compute a subplan once and read it several times."""

import pytest

from partita.model.plan import FetchInput

PAGES = """SELECT DISTINCT ON (body, number) id, number, repeat(left(text, 1), 400) || text[1:id - number] AS body
    FROM (SELECT DISTINCT ON (number) * FROM (SELECT *, id % 100000 AS number FROM {source}))"""
CASES = "LATERAL (SELECT upper(a.body) AS variant UNION ALL SELECT lower(a.body))"


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT number, variant FROM pages AS a, {CASES}",
        f"SELECT id, variant FROM pages AS a, {CASES}",
        "SELECT a.number, b.body FROM pages AS a LEFT JOIN pages AS b ON a.id + 7 = b.number",
        "SELECT id, body FROM pages WHERE md5(body) > (SELECT min(md5(body)) FROM pages)",
    ],
)
def test_readers_of_a_shared_subplan_keep_the_values_of_their_own_rows(crawl, query):
    query = f"WITH pages AS ({PAGES.format(source=crawl.source)}) {query}"
    crawl.run_job(query)
    crawl.write_pages("z", "range(2000, 2050)")
    assert crawl.run_job(query).reused_row_count > 1800


def test_shared_subplan_groups_by_the_digest_of_a_wide_key(crawl):
    pages = f"SELECT upper(text || text) AS body, min(id) AS id FROM {crawl.source} GROUP BY body"
    query = f"WITH pages AS ({pages}) SELECT a.id, b.body FROM pages AS a JOIN pages AS b ON a.id + 7 = b.id"
    crawl.run_job(query)
    crawl.write_pages("z", "range(2000, 2050)")
    change = crawl.run_job(query)
    assert (change.reused_row_count, change.added_row_count) == (1993, 50)


def test_shared_subplan_exchanges_the_summary_of_a_text_that_it_drops(crawl):
    """The cast fails for the short texts, which the window's filter removes."""
    rows = f"FROM {crawl.source} QUALIFY row_number() OVER (PARTITION BY id // 2 ORDER BY id DESC) = 1"
    pages = f"SELECT id, (strlen(text) - 33)::UINTEGER::BIGINT + ascii(text) AS score FROM ({rows})"
    query = f"WITH pages AS ({pages}) SELECT id FROM pages WHERE score >= (SELECT min(score) FROM pages)"
    plan = crawl.plan_job(query).plan
    assert all(column.type != "VARCHAR" for exchange in plan.exchanges for column in exchange.columns)
    fetches = (item for stage in plan.stages for item in stage.inputs if isinstance(item, FetchInput))
    assert not any("text" in fetch.column_names for fetch in fetches)
    crawl.run_job(query)
    crawl.write_pages("z", "range(2000, 2050)")
    assert crawl.run_job(query).added_row_count == 25
