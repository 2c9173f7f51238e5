"""A call that needs a resource runs in a stage of its own, once for each argument that DuckDB passes to it."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from partita.model.plan import ExchangeInput
from partita.model.table import TableOptions
from partita.storage.job_store import JobStore
from tests.state.corpus import NEWEST, Corpus
from tests.support.in_process_cluster import draw_scaled_config
from tests.support.scoring import Scorer

GPU = (("gpu", 1),)
QUERIES = [
    "SELECT *, score(text) AS model FROM {pages}",
    "SELECT id, score(url) FROM {pages}",
    "SELECT id, text FROM {pages} WHERE id % 3 = 0 AND score(upper(text)) > 40",
    "SELECT id, CASE WHEN id % 4 = 1 THEN score(text) WHEN id % 4 = 2 THEN score(url) ELSE -1 END FROM {pages}",
    "SELECT id, CASE WHEN id % 2 = 0 THEN score(if(id % 2 = 0, text, error('odd'))) END FROM {pages}",
    "SELECT id, coalesce(nullif(id % 4, 0), score(nullif(url, 'u1'))) FROM {pages}",
    "SELECT id, text, score(url || score(text)) FROM {pages}",
    "SELECT id, text, score(score(text)::VARCHAR) FROM {pages}",
    "SELECT id, TRY(score(if(id % 5 = 0 AND id % 3 = 0 AND id % 2 = 0, 'bad', text))) FROM {pages}",
    "SELECT id, [score(item) FOR item IN [url, text]] FROM {pages}",
    "SELECT id, unnest([score(text), id]) FROM {pages}",
    "SELECT url, sum(score(text)) FILTER (id % 2 = 0), max(text) FROM {pages} GROUP BY url",
    "SELECT id, sum(score(text)) OVER (PARTITION BY url ORDER BY id) FROM {pages}",
    f"SELECT url, count(*), max(score(text)) FROM ({NEWEST}) GROUP BY url",
    "SELECT url, s, count(*) FROM (SELECT url, score(max(text)) AS s FROM {pages} GROUP BY url) GROUP BY url, s",
    "SELECT p.id, CASE WHEN b.id % 2 = 0 THEN score(p.text) END FROM {pages} p JOIN {blocklist} b USING (url)",
    "SELECT b.url, max(score(p.text || b.id)) FROM {pages} p JOIN {blocklist} b ON p.url = b.url GROUP BY ALL",
    "SELECT p.id, score(b.text) FROM {pages} p LEFT JOIN {blocklist} b USING (url)",
    "SELECT score(text), id, text FROM {pages} ORDER BY ALL",
    "SELECT id, score(text) AS s FROM {pages} QUALIFY rank() OVER (ORDER BY s, id) <= 9",
    "SELECT count(*), sum(score(text)) FROM (FROM {pages} ORDER BY id LIMIT 30)",
    "SELECT id, score(text) FROM (FROM {pages} UNION ALL FROM {blocklist})",
    "WITH s AS (SELECT id, score(text) AS s FROM {pages}) FROM s WHERE s > (SELECT avg(s) FROM s)",
    "SELECT score('text ' || range % 7) FROM range(20)",
    "SELECT id, score(text) FROM {pages} WHERE id % 1000 = 999",
]


def build_corpus(directory, seed=0, config=None):
    corpus = Corpus(directory, seed, config)
    for name in "mno":
        corpus.write_pages(f"pages/{name}", hot_share=0.3)
    corpus.write_pages("blocklist/a", 20)
    return corpus


def get_plan(corpus, status):
    return JobStore(corpus.cluster.storage, status.job_id).read_plan()


@pytest.mark.parametrize("seed", range(len(QUERIES)))
def test_call_has_its_own_stage_and_gets_only_the_rows_of_duckdb(tmp_path, seed):
    generator = random.Random(seed)
    scorer = Scorer(build_corpus(tmp_path, seed, draw_scaled_config(generator)), resources=GPU)
    mode = generator.choice(["auto", "auto", "on", "off"])
    status = scorer.run_query(
        QUERIES[seed], late_materialization=mode, broadcast_limit_bytes=generator.choice([0, None])
    )
    assert set(scorer.arguments) <= scorer.expected_arguments
    plan = get_plan(scorer.corpus, status)
    stages = [stage for stage in plan.stages if stage.function_names]
    assert stages
    for stage in stages:
        (rows,) = stage.inputs
        assert isinstance(rows, ExchangeInput) and stage.is_row_wise
        columns = plan.exchanges[rows.exchange_index].columns
        assert all(column.name in stage.sql for column in columns) and len(columns) <= 3


def test_equal_arguments_are_passed_once(tmp_path):
    scorer = Scorer(build_corpus(tmp_path), resources=GPU)
    scorer.run_query("SELECT id, score(url) FROM {pages}")
    assert scorer.arguments == sorted(scorer.expected_arguments)


def test_text_is_exchanged_only_as_the_argument(tmp_path):
    scorer = Scorer(build_corpus(tmp_path), resources=GPU)
    plan = get_plan(scorer.corpus, scorer.run_query(QUERIES[0]))
    assert sum(any(column.type == "VARCHAR" for column in exchange.columns) for exchange in plan.exchanges) == 1


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM (FROM {pages} WHERE score(text) > 5 LIMIT 3)",
        "SELECT p.id, b.id FROM {pages} p LEFT JOIN {blocklist} b ON p.url = b.url AND score(p.url || b.id) > 50",
        "WITH RECURSIVE r(n) AS (SELECT id % 3 FROM {pages} UNION SELECT score(n::VARCHAR) % 9 FROM r) FROM r",
    ],
)
def test_call_that_stays_in_its_stage_gives_the_same_result(tmp_path, query):
    Scorer(build_corpus(tmp_path), resources=GPU).run_query(query)


@pytest.mark.parametrize("query", [QUERIES[0], QUERIES[2], f"SELECT *, score(text) AS model FROM ({NEWEST})"])
def test_refresh_passes_only_new_rows(tmp_path, query):
    scorer = Scorer(build_corpus(tmp_path), resources=GPU, version="1")
    scorer.run_query(query, table=TableOptions())
    scorer.corpus.write_pages("pages/p", 9, url=["new"] * 9)
    assert scorer.run_query(query, table=TableOptions()).table.reused_row_count
    assert 0 < len(scorer.arguments) <= 9


def test_retained_scan_keeps_its_call(tmp_path):
    scorer, query = Scorer(build_corpus(tmp_path), resources=GPU, version="1"), QUERIES[12]
    scorer.run_query(query)
    scorer.corpus.write_pages("pages/p", 9)
    scorer.run_query(query)
    assert len(scorer.arguments) == 9


@pytest.mark.parametrize("seed", range(4))
def test_faults_change_no_result(tmp_path, seed):
    scorer = Scorer(build_corpus(tmp_path, seed, draw_scaled_config(random.Random(seed))), resources=GPU)
    scorer.corpus.cluster.max_fault_count = 6
    scorer.run_query(QUERIES[seed], may_discard_runs=True)


def test_several_outputs_share_the_call(tmp_path):
    scorer = Scorer(corpus := build_corpus(tmp_path), resources=GPU)
    queries = {"a": "FROM {pages} WHERE score(text) > 50", "b": "SELECT url, max(score(text)) FROM {pages} GROUP BY 1"}
    expected = {name: scorer.compute_expected_rows(query) for name, query in queries.items()}
    script = ";".join(
        f"COPY ({corpus.format_query(query)}) TO '{tmp_path}/out/{name}' (FORMAT parquet)"
        for name, query in queries.items()
    )
    corpus.cluster.run_request(replace(scorer.build_request(QUERIES[0], tmp_path), script=script))
    for name, rows in expected.items():
        assert Counter(corpus.connection.sql(f"FROM '{tmp_path}/out/{name}/*.parquet'").fetchall()) == Counter(rows)
