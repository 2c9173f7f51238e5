"""Every way to merge a retained stage's files keeps each row exactly once, whichever the planner would choose."""

import random
from typing import get_args

import pytest
from msgspec.structs import replace

from partita.scheduler.graph.layout import RunMerge
from partita.scheduler.planning import TaskPlanner
from partita.storage.state import selection
from tests.state.corpus import CLEAN, NEWEST, Corpus
from tests.support.in_process_cluster import draw_scaled_config

QUERIES = (
    CLEAN,
    "SELECT id, count(*) OVER (PARTITION BY url) FROM {pages}",
    "SELECT a.id, b.id FROM {pages} a JOIN {pages} b USING (url, score)",
    NEWEST.format(pages="(FROM {pages} UNION ALL FROM {blocklist})"),
    "SELECT id, count(*) OVER (PARTITION BY url) FROM (FROM {pages} UNION ALL FROM {blocklist})",
)


@pytest.mark.parametrize("seed", [71, 72])
def test_random_merges_and_compactions_keep_each_row_once(tmp_path, monkeypatch, seed):
    def choose_run_merge(_planner, _file_count, compacted_runs):
        return generator.choice([*get_args(RunMerge)[bool(compacted_runs) :], "twice_before_consumers"])

    def choose_compacted_runs(matches):
        return {index for index in range(len(matches)) if generator.random() < 0.5}

    generator = random.Random(seed)
    monkeypatch.setattr(TaskPlanner, "_choose_run_merge", choose_run_merge)
    monkeypatch.setattr(selection, "choose_compacted_runs", choose_compacted_runs)
    corpus = Corpus(tmp_path, seed, replace(draw_scaled_config(generator), max_task_failures=20))
    paths = [corpus.write_pages(f"{name}/{index}") for name in ("pages", "blocklist") for index in "ab"][1::2]
    set_kinds = set()
    for night in range(4):
        for index in range(generator.randrange(4)):
            name = f"{generator.choice(['pages', 'blocklist'])}/{generator.randrange(100)}-{night}-{index}"
            paths.append(corpus.write_pages(name, generator.choice([0, 15, 40]), hot_share=generator.choice([0, 0.7])))
        if paths and generator.random() < 0.4:
            paths.pop(generator.randrange(len(paths))).unlink()
        corpus.cluster.max_fault_count = generator.choice([0, 4])
        for stage in corpus.run_query(QUERIES[seed % len(QUERIES)]).stages:
            set_kinds.add(tuple(name.partition("-")[2] for name in (stage.name, *stage.input_names)))
    assert ("run", "ranges", "compacted") in set_kinds
