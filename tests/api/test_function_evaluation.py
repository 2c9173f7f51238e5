"""A function receives each row at most once, and no row that a cheap filter removes."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita

RESULT_TYPE = "STRUCT(label INTEGER, score INTEGER)"
SCORED = "(SELECT *, classify(text) AS result FROM pages)"
QUERIES = {  # The value selects the rows that the function may receive.
    f"FROM {SCORED} WHERE result.label = 1 AND result.score > 3 AND id % 10 = 0": "id % 10 = 0",
    "FROM (SELECT id, unnest(classify(text)) FROM pages) WHERE label = 1 AND score > 3 AND id < 50": "id < 50",
    "SELECT id, classify(text).score FROM pages WHERE classify(text).label = 1 AND text LIKE '1%'": "text LIKE '1%'",
    "SELECT id FROM pages WHERE classify(text).score < 2 OR classify(text).label = 1 OR id >= 70": "id < 70",
    """SELECT id, CASE WHEN id >= 90 THEN -1 WHEN classify(text).label = 1 THEN classify(text).score
        WHEN id % 2 = 0 THEN -2 ELSE -classify(text).score END FROM pages""": "id < 90",
    "SELECT id, [classify(item).score FOR item IN [text]] AS scores FROM pages WHERE scores[1] > 3": "true",
    "SELECT id, TRY(classify(text).score) AS score FROM pages WHERE score > 3 AND id < 40": "id < 40",
    "SELECT id, coalesce(nullif(id % 4, 0), classify(text).score) FROM pages": "id % 4 = 0",
    f"SELECT id, result FROM {SCORED} WHERE result.score > 3 QUALIFY id = max(id) OVER (PARTITION BY url)": "true",
    """SELECT id, classify(text) AS result FROM (SELECT DISTINCT ON (url) * FROM pages ORDER BY url, id)
        WHERE (result).label = 1 AND (result).score > 3""": "id < 100",
    """SELECT id, classify(text).score AS score FROM pages ANTI JOIN (FROM pages WHERE id < 60) USING (url)
        WHERE score > 3""": "id % 100 >= 60",
    "SELECT classify(text).label, max(classify(text).score) FROM pages WHERE id < 30 GROUP BY ALL": "id < 30",
    f"WITH s AS {SCORED} SELECT id FROM s WHERE result.score > (SELECT avg(result.score) FROM s)": "true",
}


def classify_text(text):
    id = int(text.split()[0])
    return {"label": id % 3, "score": id % 7 or None}


@pytest.mark.parametrize("late_materialization", ["on", "off"])
@pytest.mark.parametrize(("query", "candidate_filter"), QUERIES.items(), ids=range(len(QUERIES)))
def test_function_runs_once_for_each_remaining_row(cluster, tmp_path, query, candidate_filter, late_materialization):
    log_path = tmp_path / "calls"

    def log_call(text):
        with log_path.open("a") as log_file:
            log_file.write(f"{text.split()[0]}\n")
        return classify_text(text)

    rows = [{"id": id, "url": f"site{id % 100}", "text": f"{id} {'word ' * 200}"} for id in range(300)]
    pq.write_table(pa.Table.from_pylist(rows), tmp_path / "pages.parquet")
    view = f"CREATE VIEW pages AS FROM '{tmp_path}/pages.parquet'"
    with partita.connect(cluster.storage.directory, late_materialization=late_materialization) as session:
        session.execute(view)
        session.create_function("classify", log_call, ["VARCHAR"], RESULT_TYPE)
        actual = [tuple(row.values()) for row in session.sql(query).to_arrow().to_pylist()]
    with duckdb.connect() as connection:
        connection.execute(view).create_function("classify", classify_text, ["VARCHAR"], RESULT_TYPE)
        assert sorted(actual, key=str) == sorted(connection.sql(query).fetchall(), key=str)
        candidate_ids = [id for (id,) in connection.sql(f"SELECT id FROM pages WHERE {candidate_filter}").fetchall()]
    assert sorted(map(int, log_path.read_text().split())) == candidate_ids


@pytest.mark.parametrize(
    ("expression", "expected"),
    [
        ("[parse_number(text) + id FOR text IN texts IF text <> 'a']", [8, 14]),
        ("[parse_number(text) FOR text IN texts IF (text <> 'a')::INTEGER]", [1, 7]),
        ("[parse_number(text) FOR text, index IN texts IF index <> 2]", [1, None, 7]),
        ("[parse_number(index::VARCHAR) FOR text, index IN texts IF text <> 'a']", [1, 4]),
        ("[text::INTEGER FOR text IN texts IF is_number(text)]", [1, 7]),
        (
            "[[parse_number(x || y) FOR y IN texts IF y < '5'] FOR x IN texts IF is_number(x)]",
            [[11], [71]],
        ),
        ("[parse_number(text) FOR text IN texts IF NULL]", []),
        ("[parse_number(text) FOR text IN if(id < 0, texts, NULL) IF text <> 'a']", None),
    ],
)
def test_comprehension_evaluates_its_filter_first(session, expression, expected):
    session.create_function("parse_number", lambda text: int(text), ["VARCHAR"], "BIGINT")
    session.create_function("is_number", lambda text: text.isdigit(), ["VARCHAR"], "BOOLEAN")
    rows = session.sql("SELECT range AS id, ['1', 'a', NULL, range::VARCHAR] AS texts FROM range(7, 8)")
    assert rows.select(expression).to_arrow()[0].to_pylist() == [expected]
