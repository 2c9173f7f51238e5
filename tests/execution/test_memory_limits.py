"""Operators whose memory grew with the width of their values or the length of their SQL, and a full spill disk."""

import errno
import os
import re
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.execution import stage_query
from partita.execution.divided_sql import run_divided_step
from partita.execution.spill import translate_spill_errors
from partita.model.errors import LocalDiskError, SpillLimitError, TaskMemoryError
from partita.model.settings import JobSettings
from tests.support.command import run_command
from tests.support.inline import run_script
from tests.support.oracle import assert_matches_duckdb, run_in_duckdb


def check_command(query, directory, task_memory):
    (directory / "job.sql").write_text(script := f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
    run_command("run", directory / "job.sql", "--slots=1", f"--task-memory={task_memory}")
    return assert_matches_duckdb(script, directory / "output")


@pytest.fixture(scope="module")
def documents_path(tmp_path_factory):
    """200 MB in one row group, in which each document occurs twice."""
    path = tmp_path_factory.mktemp("documents") / "documents.parquet"
    table = pa.table({"id": range(2000), "text": [f"{index % 1000:07} " * 12_500 for index in range(2000)]})
    pq.write_table(table, path, compression="zstd", write_batch_size=10, use_dictionary=False)
    return path


@pytest.mark.parametrize(
    ("query", "row_count"),
    [
        ("SELECT md5(text), count(*) FROM '{}' GROUP BY text", 1000),
        ("SELECT md5(upper(text) || id) FROM (FROM '{}' ORDER BY text, id LIMIT 1900)", 1900),
    ],
)
def test_few_long_documents_fit_in_memory(documents_path, query, row_count, tmp_path):
    assert check_command(query.format(documents_path), tmp_path, "300MB") == row_count


@pytest.mark.parametrize(
    "query",
    [
        "SELECT DISTINCT text, day FROM pages",
        "SELECT text, count(*), avg(strlen(text)), max(text), count(text) FROM pages GROUP BY text",
        "SELECT text, arg_max(text, id), list(id ORDER BY id) FROM pages GROUP BY text",
        "SELECT DISTINCT tokens, page FROM pages",
        "SELECT tokens, sum(id)::INT, max(tokens) FROM pages GROUP BY tokens",
    ],
)
def test_aggregate_groups_references_to_wide_keys(query, tmp_path):
    rows = """
        SELECT id, id % 3 AS day, repeat(['a', 'b', '', NULL][id % 4 + 1], 2000 + id % 5) AS text,
          if(id % 7 > 0, [text, NULL], NULL) AS tokens, {'body': text, 'day': day} AS page
        FROM range(300) AS t(id)"""
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    script = f"COPY (WITH pages AS (FROM '{tmp_path}/pages.parquet') {query}) TO '{tmp_path}/output' (FORMAT parquet)"
    run_range = stage_query.StageQuery._run_range

    def fail_undivided_sql(self, *arguments):
        if self._stage.divided_sql and not self._context.memory_failure_count:
            raise TaskMemoryError("injected")
        return run_range(self, *arguments)

    with (
        mock.patch.object(stage_query.StageQuery, "_run_range", fail_undivided_sql),
        mock.patch.object(stage_query, "run_divided_step", wraps=run_divided_step) as run_step,
    ):
        run_script(script, JobSettings(late_materialization="off"))
    assert any(call.args[0].ordered_names for call in run_step.call_args_list)
    assert assert_matches_duckdb(script, tmp_path / "output") > 1


@pytest.mark.parametrize(
    ("term_count", "template"), [(2000, "{}"), (70, "code <> 'x' AND nullif(id, 17) < 900 AND {} AND code::INT > 9")]
)
def test_filter_of_many_terms_fits_in_memory_and_keeps_its_guards(term_count, template, tmp_path):
    for index in range(4):
        ids = f"range({index * 5000}, {(index + 1) * 5000})"
        rows = f"SELECT range AS id, md5(id::VARCHAR) AS text, if(id % 9 > 0, id::VARCHAR, 'x') AS code FROM {ids}"
        run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/{index}.parquet'")
    terms = " AND ".join(f"text NOT LIKE '%{index:04x}%'" for index in range(term_count))
    query = f"SELECT id, text FROM '{tmp_path}/*.parquet' WHERE {template.format(terms)}"
    assert 500 < check_command(query, tmp_path, "1GB") < 10_000


@pytest.mark.parametrize(
    ("call", "frame", "needs_index"),
    [
        ("first_value(score)", "ORDER BY day DESC", False),
        ("last_value(score IGNORE NULLS)", "", False),
        ("nth_value(score, 3)", "ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING", False),
        ("first_value(score IGNORE NULLS)", "ORDER BY day", True),
        ("last_value(score)", "ORDER BY day", True),
    ],
)
def test_value_window_has_no_index_unless_peers_matter(call, frame, needs_index, tmp_path):
    """DuckDB cannot spill the index of a function with its own ORDER BY. Ties follow the order of the input."""
    rows = "SELECT range AS id, id % 2 AS host, id % 5 AS day, if(id % 3 > 0, id, NULL) AS score FROM range(60)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    query = f"SELECT id, {{}} OVER (PARTITION BY host {frame}) AS value FROM '{tmp_path}/pages.parquet'"
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    sql = run_script(script.format(call)).plan.stages[-1].sql
    assert bool(re.search(r'_value"\([^()]*ORDER BY', sql)) == needs_index
    order = ", ".join([*re.findall(r"day(?: DESC)?", frame), "id"])
    ordered_call = re.sub(r"( IGNORE NULLS)?\)", rf" ORDER BY {order}\1)", call)
    assert assert_matches_duckdb(script.format(ordered_call), tmp_path / "output") == 60


@pytest.mark.parametrize(
    ("code", "expected_type"),
    [(errno.ENOSPC, SpillLimitError), (errno.EDQUOT, SpillLimitError), (errno.EIO, LocalDiskError)],
)
def test_full_spill_disk_is_a_reason_to_split(code, expected_type, tmp_path):
    with pytest.raises(LocalDiskError) as raised, translate_spill_errors(tmp_path):
        raise OSError(code, os.strerror(code))
    assert type(raised.value) is expected_type
