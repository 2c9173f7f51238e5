"""Tasks that divide the rows of a row group or file call a function once for each row, and give DuckDB's result."""

import random
from contextlib import contextmanager
from unittest import mock

import pytest

from partita.model.errors import PermanentTaskError
from partita.model.plan import ROW_PART_INPUT
from partita.model.table import TableOptions
from partita.scheduler.graph.layout import StageLayout, divide_task
from partita.scheduler.sizing.stage_planner import StagePlanner
from partita.udf.batch_sizes import BatchSizer
from tests.physical.test_call_stages import QUERIES, build_corpus, get_plan
from tests.state.corpus import NEWEST
from tests.support.in_process_cluster import draw_scaled_config
from tests.support.scoring import Scorer


@contextmanager
def divide_rows():
    """Divides each task that has a part filter into thirds, and the last third into halves."""
    plan_stage = StagePlanner.plan_stage

    def plan_parts(planner, task_set):
        layout = plan_stage(planner, task_set)
        if task_set.kind != "query" or not planner.plan.stages[task_set.plan_index].has_part_filter:
            return layout
        thirds = [divide_task(spec, ROW_PART_INPUT, 3) for spec in layout.tasks]
        parts = (part for *first, last in thirds for part in (*first, *divide_task(last, ROW_PART_INPUT, 2)))
        return StageLayout(tuple(parts), layout.merge_levels)

    with mock.patch.object(StagePlanner, "plan_stage", plan_parts):
        yield


def count_parts(scorer, status):
    stages = get_plan(scorer.corpus, status).stages
    names = {f"stage{index}" for index, stage in enumerate(stages) if stage.has_part_filter}
    return sum(stage.task_count for stage in status.stages if stage.name in names)


@pytest.mark.parametrize("seed", [0, 2, 3, 6, 9, 10, 11, 12, 13, 15, 18, 21, 22, 24])
def test_parts_give_the_result_of_the_whole_task(tmp_path, seed):
    config = draw_scaled_config(random.Random(seed)) if seed % 2 else None
    scorer = Scorer(build_corpus(tmp_path, seed, config))
    scorer.run_query(QUERIES[seed], late_materialization="on")
    arguments = scorer.arguments
    scorer.corpus.cluster.max_fault_count = 3 * (seed % 3 == 1)
    with divide_rows():
        assert count_parts(scorer, scorer.run_query(QUERIES[seed], late_materialization="on")) >= 4
    assert scorer.arguments == arguments or scorer.corpus.cluster.max_fault_count


@pytest.mark.parametrize("extension", ["jsonl", "csv"])
def test_parts_divide_a_text_file(tmp_path, extension):
    scorer, path = Scorer(corpus := build_corpus(tmp_path)), tmp_path / f"pages.{extension}"
    corpus.connection.execute(f"COPY ({corpus.format_query('FROM {pages}')}) TO '{path}'")
    with divide_rows():
        assert count_parts(scorer, scorer.run_query(f"SELECT *, score(text) FROM '{path}' WHERE id % 5 > 0")) == 4
    assert scorer.arguments == sorted(scorer.expected_arguments)


@pytest.mark.parametrize("query", [QUERIES[2], QUERIES[12], f"SELECT *, score(text) AS model FROM ({NEWEST})"])
def test_later_jobs_reuse_the_rows_of_parts(tmp_path, query):
    scorer = Scorer(build_corpus(tmp_path), version="1")
    query = query.replace("sum(", "max(")
    with divide_rows():
        assert count_parts(scorer, scorer.run_query(query, table=TableOptions())) >= 4
        scorer.corpus.write_pages("pages/p", 9, url=["new"] * 9)
        scorer.run_query(query, table=TableOptions())
    assert 0 < len(scorer.arguments) <= 9


def test_parts_that_repeat_rows_fail_the_job(tmp_path):
    scorer = Scorer(build_corpus(tmp_path))
    with (
        divide_rows(),
        mock.patch("partita.execution.stage_query.PART_VARIABLES", ("other_index", "other_count")),
        mock.patch("partita.physical.row_parts.PART_VARIABLES", ("unset_index", "unset_count")),
        pytest.raises(PermanentTaskError, match="have divided 120 rows into 480"),
    ):
        scorer.run_query(QUERIES[0])


@pytest.mark.parametrize(
    ("load_seconds", "call_seconds", "row_seconds", "batch_size", "expected_range"),
    [
        (0, 0, 1e-6, 0, (2048, 2048)),
        (60, 0, 1e-6, 0, (2048, 2048)),
        (0, 0, 0.02, 0, (100, 200)),
        (60, 0, 6, 0, (1, 2)),
        (0, 20, 1e-4, 0, (2048, 2048)),
        (0, 0, 0.1, 50, (50, 50)),
        (0, 0, 0.02, 2048, (250, 512)),
    ],
)
def test_calls_grow_until_they_are_long(load_seconds, call_seconds, row_seconds, batch_size, expected_range):
    sizer = BatchSizer(batch_size)
    for index in range(14):
        assert row_seconds * sizer.row_count < 30
        sizer.record_call(sizer.row_count, load_seconds * (index == 0) + call_seconds + row_seconds * sizer.row_count)
    assert expected_range[0] <= sizer.row_count <= expected_range[1]


def test_calls_shrink_when_rows_become_slow():
    sizer = BatchSizer(0)
    for row_seconds in (0, 0, 0, 0, 0.02):
        sizer.record_call(sizer.row_count, row_seconds * sizer.row_count)
    assert sizer.row_count == 200
