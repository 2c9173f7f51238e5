"""Operators whose memory grew with the width of their values or the length of their SQL, and a full spill disk."""

import errno
import os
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


def test_filter_of_many_terms_fits_in_memory_and_keeps_its_guards(tmp_path):
    rows = "SELECT range AS id, md5(id::VARCHAR) AS text, if(id % 9 > 0, id::VARCHAR, 'x') AS code FROM range(2000)"
    run_in_duckdb(f"COPY ({rows}) TO '{tmp_path}/pages.parquet'")
    terms = " AND ".join(f"text NOT LIKE '%{index:04x}%'" for index in range(1000))
    query = f"FROM '{tmp_path}/pages.parquet' WHERE code <> 'x' AND nullif(id % 5, 0) < 4 AND {terms} AND code::INT > 9"
    assert 500 < check_command(query, tmp_path, "400MB") < 1200


@pytest.mark.parametrize(
    ("code", "expected_type"),
    [(errno.ENOSPC, SpillLimitError), (errno.EDQUOT, SpillLimitError), (errno.EIO, LocalDiskError)],
)
def test_full_spill_disk_is_a_reason_to_split(code, expected_type, tmp_path):
    with pytest.raises(LocalDiskError) as raised, translate_spill_errors(tmp_path):
        raise OSError(code, os.strerror(code))
    assert type(raised.value) is expected_type
