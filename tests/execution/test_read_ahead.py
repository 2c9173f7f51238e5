"""DuckDB reads ahead on a network mount, if several row groups fit in its memory."""

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.duckdb_adapter.script import parse_script
from partita.execution.scan import source_input
from partita.execution.session import Session
from partita.model.settings import JobSettings
from partita.planner.planner import plan_job
from partita.storage import file_systems
from tests.support.inline import InlineJob


@pytest.mark.parametrize(
    ("is_network_mount", "has_large_row_groups", "is_read_ahead_expected"),
    [(True, False, True), (True, True, False), (False, False, False)],
)
def test_filtered_scan(tmp_path, monkeypatch, is_network_mount, has_large_row_groups, is_read_ahead_expected):
    def record_thread_count(session):
        cursor = session.get_cursor("sink").connection
        thread_counts.append(cursor.sql("SELECT current_setting('async_threads')").fetchall()[0][0])
        end_task(session)

    thread_counts, end_task = [], Session.end_task
    monkeypatch.setattr(Session, "end_task", record_thread_count)
    monkeypatch.setattr(file_systems, "_is_network_directory", lambda _: is_network_mount)
    if has_large_row_groups:
        monkeypatch.setattr(source_input, "_MIN_ROW_GROUPS_IN_MEMORY", 1 << 30)
    for index in range(3):
        table = pa.table({"n": pa.arange(1000 * index, 1000 * (index + 1))})
        pq.write_table(table, tmp_path / f"{index}.parquet", row_group_size=50)
    query = f"FROM '{tmp_path}/*.parquet' WHERE n >= 520 AND n % 7 = 0"
    script = parse_script(f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)")
    InlineJob(plan_job(script, JobSettings()), JobSettings()).run()
    assert duckdb.sql(f"FROM '{tmp_path}/output/*.parquet'").fetchall() == [(n,) for n in range(525, 3000, 7)]
    assert {count > 0 for count in thread_counts} == {is_read_ahead_expected}
