"""A function with cache=True receives only the arguments that no earlier job has passed to it."""

import os
import random
import shutil
from collections import Counter
from pathlib import Path
from types import SimpleNamespace

import pyarrow
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from partita.model.errors import PermanentTaskError
from partita.model.table import TableOptions
from partita.physical import call_caches
from partita.storage.state.removal import purge_runs
from tests.physical.test_call_stages import GPU, QUERIES, build_corpus
from tests.support.in_process_cluster import draw_scaled_config
from tests.support.scoring import Scorer

SCORES = "SELECT *, score(text) AS model FROM {pages}"


@pytest.fixture
def scorer(tmp_path):
    return Scorer(build_corpus(tmp_path), is_cached=True, version="1")


def list_result_runs(scorer):
    return [path for path in scorer.corpus.list_runs() if "-results" in path.name]


@pytest.mark.parametrize("seed", range(len(QUERIES)))
def test_second_job_passes_only_new_arguments(tmp_path, seed):
    generator = random.Random(seed)
    corpus = build_corpus(tmp_path, seed, draw_scaled_config(generator))
    scorer = Scorer(corpus, is_cached=True, version="1", resources=GPU * (seed % 2))
    scorer.run_query(QUERIES[seed], late_materialization=generator.choice(["auto", "on", "off"]))
    first_arguments = set(scorer.arguments)
    assert first_arguments <= scorer.expected_arguments
    scorer.run_query(QUERIES[seed], late_materialization=generator.choice(["auto", "on", "off"]))
    assert set(scorer.arguments) <= {"bad"}
    corpus.write_pages("pages/a", 7)
    scorer.run_query(QUERIES[seed])
    assert set(scorer.arguments) <= scorer.expected_arguments and len(scorer.arguments) <= 14


@pytest.mark.parametrize("settings", [{}, {"table": TableOptions()}, {"shard_count": 2}])
def test_results_survive_a_rewritten_reordered_and_widened_input(scorer, settings):
    scorer.run_query(SCORES, **settings)
    pages = pq.read_table(directory := scorer.corpus.directory / "pages").sort_by([("id", "descending")])
    shutil.rmtree(directory)
    new_pages = pq.read_table(scorer.corpus.write_pages("pages/new", 3, extra=[0, 1, 2]))
    pq.write_table(pages.append_column("extra", pages["id"]), directory / "all.parquet", row_group_size=17)
    scorer.run_query(SCORES, **settings)
    assert scorer.arguments == [text[:12] for text in new_pages["text"].to_pylist()]


@pytest.mark.parametrize("seed", range(2))
def test_shards_are_equal_with_an_empty_cache_a_full_cache_and_none(tmp_path, seed):
    corpus = build_corpus(tmp_path, seed, draw_scaled_config(random.Random(seed)) if seed else None)
    scorer, shards = Scorer(corpus, is_cached=True, version="1"), []
    query = "SELECT score(text) % 3 AS class, list(id), sum(id * 0.1::DOUBLE) FROM {pages} GROUP BY class"
    for index, uses_state in enumerate([True, True, False]):
        output_path = tmp_path / f"shards-{index}"
        corpus.cluster.run_request(scorer.build_request(query, output_path, shard_count=2, uses_state=uses_state))
        shards.append(corpus.connection.sql(f"FROM '{output_path}/*.parquet'").fetchall())
    assert shards[0] == shards[1] == shards[2]


def test_refresh_with_a_condition_on_a_joined_column_passes_only_new_texts(scorer):
    value = "CASE WHEN b.id % 2 = 0 THEN score(p.text) END"
    query = f"SELECT p.*, {value} AS model FROM {{pages}} p JOIN {{blocklist}} b USING (url)"
    scorer.run_query(query, table=TableOptions())
    first_arguments = set(scorer.arguments)
    scorer.corpus.write_pages("pages/p")
    scorer.run_query(query, table=TableOptions())
    assert set(scorer.arguments) == scorer.expected_arguments - first_arguments != set()


def test_key_has_the_version_and_the_constants_but_not_the_resources(scorer):
    scorer.run_query(SCORES)
    scorer.options["resources"] = GPU
    scorer.run_query("SELECT id, score(text) FROM {pages} WHERE id % 2 = 0")
    assert not scorer.arguments
    scorer.options["version"] = "2"
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 120
    for suffix in "ab":
        scorer.run_query(f"SELECT id, [score(item || '{suffix}') FOR item IN [text]] FROM {{pages}}")
        assert len(scorer.arguments) == 120


def test_equal_values_with_another_representation_have_their_own_results(scorer):
    values = (
        "(VALUES (0.0::DOUBLE, INTERVAL 1 MONTH), ('-0.0'::DOUBLE, INTERVAL 1 MONTH), (0.0, INTERVAL 30 DAY)) t(x, y)"
    )
    scorer.run_query(f"SELECT TRY(score(x::VARCHAR || y::VARCHAR)) FROM {values}")
    assert len(scorer.arguments) == 3


@pytest.mark.parametrize(("call", "on_error"), [("TRY(score(text))", "raise"), ("score(text)", "null")])
def test_errors_are_retried_without_exceeding_the_limit(scorer, call, on_error):
    scorer.options["on_error"], query = on_error, f"SELECT id, {call} FROM {{pages}}"
    scorer.corpus.write_pages("pages/bad", 20, text=[f"bad {index}" for index in range(20)])
    scorer.run_query(query)
    for is_repaired in (False, True):
        if is_repaired:
            scorer.log_path.with_suffix(".repaired").touch()
        scorer.run_query(query)
        assert sum(text.startswith("bad") for text in set(scorer.arguments)) == 20 and len(scorer.arguments) < 30
    scorer.run_query(query)
    assert sum(text.startswith("bad") for text in scorer.arguments) < 3  # Those for which it returns None.


@pytest.mark.parametrize(("call", "on_error"), [("TRY(score(text))", "raise"), ("score(text)", "null")])
def test_job_that_exceeded_the_error_limit_fails_again(scorer, call, on_error):
    scorer.options["on_error"] = on_error
    path = scorer.corpus.write_pages("bad", 8, text=[f"bad {index}" for index in range(8)])
    for _ in range(2):
        with pytest.raises(PermanentTaskError, match="nothing but NULL"):
            scorer.run_query(f"SELECT {call} FROM '{path}'")


def test_retried_errors_count_towards_the_limit_of_the_job(scorer):
    scorer.options |= {"on_error": "null", "max_error_share": 1.0}
    scorer.corpus.write_pages("pages/bad", 40, text=[f"bad {index}" for index in range(40)])
    scorer.run_query(SCORES)
    scorer.options["max_error_share"] = 0.1
    with pytest.raises(PermanentTaskError, match="40 of its 160 calls in the job"):
        scorer.run_query(SCORES)
    scorer.options["max_error_share"] = 0.3
    scorer.run_query(SCORES)
    with pytest.raises(PermanentTaskError, match="40 of its 40 calls in the job"):
        scorer.run_query(SCORES + " WHERE text LIKE 'bad%'")


def test_errors_of_a_recomputed_task_count_once(scorer, monkeypatch):
    scorer.options["on_error"], cluster = "null", scorer.corpus.cluster
    scorer.corpus.write_pages("pages/bad", 20, text=[f"bad {index}" for index in range(20)])
    scorer.run_query(SCORES)
    scorer.corpus.write_pages("pages/new", 5)
    run_attempt, is_lost = cluster._run_attempt, False

    def lose_files_after_the_calls(start):
        nonlocal is_lost
        run_attempt(start)
        if not is_lost and scorer.log_path.read_text():
            is_lost = True
            for path in Path(cluster.storage.directory).glob("work-*/*.exchange"):
                path.unlink()

    monkeypatch.setattr(cluster, "_run_attempt", lose_files_after_the_calls)
    scorer.run_query(SCORES)
    assert scorer.arguments.count("bad 0") == 2


def test_key_has_the_submitter_and_the_package_versions(scorer, monkeypatch):
    scorer.run_query(SCORES)
    scorer.options["package_versions"] = {"pyarrow": pyarrow.__version__}
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 120
    monkeypatch.setattr(call_caches, "os", SimpleNamespace(getuid=lambda: os.getuid() + 1))
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 120


def test_key_has_the_settings(scorer, tmp_path):
    """The call has the same argument in both jobs, and its constant list is formatted in the job's time zone."""
    value = "[score(item::VARCHAR || id) FOR item IN [to_timestamp(id - id)]]"
    request = scorer.build_request(f"SELECT {value} FROM {{pages}}", tmp_path / "scores")
    for zone, hour in (("UTC", "00"), ("Asia/Tokyo", "09")):
        scorer.corpus.cluster.run_request(replace(request, script=f"SET TimeZone = '{zone}'; {request.script}"))
        actual = scorer.corpus.connection.sql(f"FROM '{tmp_path}/scores/*.parquet'").fetchall()
        ids = scorer.corpus.connection.sql(scorer.corpus.format_query("SELECT id FROM {pages}")).fetchall()
        expected = [sum(f"1970-01-01 {hour}:00:00+{hour}{page_id}".encode()) % 101 or None for (page_id,) in ids]
        assert Counter(scores[0] for (scores,) in actual) == Counter(expected)


def test_error_that_becomes_another_value_is_not_cached(scorer):
    scorer.corpus.write_pages("pages/bad", 1, text=["bad"])
    scorer.options["on_error"], query = "null", "SELECT id, [coalesce(score(t), -1) FOR t IN [text]] FROM {pages}"
    scorer.run_query(query)
    scorer.log_path.with_suffix(".repaired").touch()
    scorer.run_query(query)
    assert not list_result_runs(scorer)


@pytest.mark.parametrize("damage", ["remove", "flip", "manifest"])
def test_damage_costs_only_the_results_of_one_run(scorer, damage):
    scorer.run_query(SCORES)
    (first_run,) = list_result_runs(scorer)
    scorer.corpus.write_pages("pages/p", 9)
    scorer.run_query(SCORES)
    (run,) = set(list_result_runs(scorer)) - {first_run}
    path = run / "manifest" if damage == "manifest" else next(run.glob("*.exchange"))
    content = path.read_bytes()
    path.unlink()
    if damage != "remove":
        path.write_bytes(content[:20] + bytes([content[20] ^ 1]) + content[21:])
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 9
    scorer.run_query(SCORES)
    assert not scorer.arguments


def test_runs_are_compacted_without_losing_a_result(scorer):
    for night in range(9):
        scorer.corpus.write_pages(f"pages/night{night}", 5)
        scorer.run_query(f"SELECT score(text) FROM '{scorer.corpus.directory}/pages/night{night}.parquet'")
    assert len(list_result_runs(scorer)) <= 5
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 120


@pytest.mark.parametrize(
    "query", [SCORES, "SELECT *, score(text) AS model FROM {pages} ANTI JOIN {blocklist} USING (url)"]
)
def test_purge_keeps_exactly_the_results_that_it_looks_up(scorer, query):
    scorer.options["version"] = "0"
    scorer.run_query(query, table=TableOptions())
    scorer.options["version"] = "1"
    scorer.run_query(query, table=TableOptions())
    arguments = scorer.arguments
    (path := scorer.corpus.directory / "pages/m.parquet").rename(moved_path := path.with_suffix(".removed"))
    scorer.run_query(query, table=TableOptions(purge_deleted=True))
    assert not scorer.arguments and len(list_result_runs(scorer)) == 1
    moved_path.rename(path)
    scorer.run_query(query)
    assert scorer.arguments == [text for text in arguments if text.startswith("100")]


def test_purge_of_the_input_by_a_job_without_the_function_keeps_the_results(scorer):
    scorer.run_query(SCORES)
    directory = scorer.corpus.directory
    purge_runs(scorer.corpus.cluster.storage, f"{directory}/pages", [f"{directory}/pages/m.parquet"])
    scorer.run_query(SCORES)
    assert not scorer.arguments


def test_job_that_was_unfinished_during_a_purge_stores_no_result(scorer):
    cluster = scorer.corpus.cluster
    job = cluster.submit_request(scorer.build_request(SCORES, scorer.corpus.directory / "earlier"))
    scorer.run_query(SCORES + " WHERE id % 2 = 0", table=TableOptions(purge_deleted=True))
    cluster.run_job(job)
    scorer.run_query(SCORES)
    assert len(scorer.arguments) == 60


def test_small_job_reads_few_blocks_of_a_large_cache(scorer):
    query = "SELECT score(range::VARCHAR) FROM range({})"
    scorer.run_query(query.format(40_000))
    full_bytes, small_bytes = (scorer.run_query(query.format(count)).shuffle_read_bytes for count in (40_000, 1))
    (run,) = list_result_runs(scorer)
    assert not scorer.arguments and small_bytes < sum(path.stat().st_size for path in run.iterdir()) < full_bytes


def test_job_without_state_uses_no_cache(scorer):
    scorer.run_query(SCORES)
    scorer.run_query(SCORES, uses_state=False)
    assert len(scorer.arguments) == 120


@pytest.mark.parametrize("seed", range(6))
def test_faults_change_no_result(tmp_path, seed):
    corpus = build_corpus(tmp_path, seed, draw_scaled_config(random.Random(seed)))
    scorer, corpus.cluster.max_fault_count = Scorer(corpus, is_cached=True, version="1"), 5
    for night in range(3):
        corpus.write_pages(f"pages/night{night}", 10)
        scorer.run_query(QUERIES[seed], may_discard_runs=True)
