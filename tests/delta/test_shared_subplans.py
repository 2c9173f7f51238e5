"""Refreshes of queries that compute a subplan once and read it several times."""

import pytest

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
