"""Writes Delta tables in the calling process, and compares them, as other programs read them, with DuckDB's result."""

import os
from contextlib import suppress
from pathlib import Path
from unittest import mock

import duckdb
import numpy as np
import polars as pl
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from msgspec.structs import replace

from partita.duckdb_adapter.script import parse_script
from partita.model.job import JobHistory, StageLedger
from partita.model.ledger import STEP_METRICS_TYPE, StepStatus
from partita.model.settings import JobSettings
from partita.model.table import TableChange, TableOptions
from partita.model.task import QueryTask
from partita.planner.planner import plan_job
from partita.storage.committer import publish_output, stage_output, write_table_checkpoint
from partita.storage.crash_points import CRASH_POINT_VARIABLE
from partita.storage.input_summary import summarize_inputs
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.submission import build_job_spec, generate_job_id, submit_job
from tests.support.inline import InlineJob
from tests.support.object_store import STORAGE_OPTIONS


class SimulatedCrash(BaseException):
    pass


class TableJob:
    """The constructor plans the job and runs its tasks."""

    def __init__(self, query, table_path, settings=None, options="", seed=None, setup="", functions=(), **flags):
        settings = settings or JobSettings(table=TableOptions(**flags))
        script = f"{setup} COPY ({query}) TO '{table_path}' (FORMAT parquet{options})"
        planned_job = plan_job(replace(parse_script(script), functions=functions), settings)
        storage = initialize_storage(Path(table_path).parent / "storage")
        self.plan = planned_job.plan
        self.spec = build_job_spec(generate_job_id(), script, settings, planned_job, partita_version="test")
        self.store = JobStore(storage, submit_job(storage, self.spec, planned_job).job_id)
        self.has_crashed = False
        self.tasks = InlineJob(planned_job, settings, seed)
        self.tasks.run_tasks(Path(storage.resolve_path(self.store.job_directory)))

    def commit(self, crash_point=None) -> TableChange:
        """With crash_point, a first attempt ends there."""
        if crash_point:
            with (
                suppress(SimulatedCrash),
                mock.patch.dict(os.environ, {CRASH_POINT_VARIABLE: crash_point}),
                mock.patch("partita.storage.crash_points._hit_counter", iter([1])),
                mock.patch("signal.raise_signal", side_effect=SimulatedCrash) as raise_signal,
            ):
                self.publish()
            self.has_crashed = raise_signal.called
        history = self.publish()
        assert history.state == "committed", history
        write_table_checkpoint(self.store, history)
        return history.intents[-1].table.change

    def decide_commit(self) -> JobHistory:
        history = self.store.read_history()
        if history.decisions:
            return history
        ledger = [
            StageLedger(
                task.stage_index,
                "",
                1,
                {},
                result.output_row_count,
                _count_steps(self.plan.stages[task.stage_index], result),
            )
            for task, result in self.tasks.results
            if isinstance(task, QueryTask)
        ]
        intent = stage_output(
            self.store,
            1,
            self.spec,
            self.plan,
            self.tasks.output_files,
            ledger,
            summarize_inputs(self.plan, ([block] for block in self.tasks.snapshots)),
        )
        return self.store.commit_decision(history, intent)

    def publish(self) -> JobHistory:
        return publish_output(self.store, self.spec, self.decide_commit())


def _count_steps(stage, result):
    counts = np.frombuffer(result.step_metrics, STEP_METRICS_TYPE)[:, 0].tolist()
    return tuple(
        StepStatus(step.name, tuple(counts[child] for child in step.children), count, 0, 0.0)
        for step, count in zip(stage.steps, counts, strict=True)
    )


def read_with_deltalake(table_path, version=None) -> pa.Table:
    builder = QueryBuilder().register("rows", DeltaTable(table_path, version, _get_options(table_path)))
    return pa.table(builder.execute('SELECT * FROM "rows"').read_all())


def read_with_polars(table_path, version=None) -> pa.Table:
    return pl.read_delta(str(table_path), version=version, storage_options=_get_options(table_path)).to_arrow()


def _get_options(table_path) -> dict[str, str] | None:
    return STORAGE_OPTIONS if str(table_path).startswith("s3://") else None


def assert_table_equals(
    table_path, query, version=None, readers=(read_with_deltalake, read_with_polars), setup=""
) -> int:
    """Returns the row count."""
    with duckdb.connect(config={"threads": 1}) as connection:
        connection.execute(f"{setup} CREATE TABLE expected AS {query}")
        for read_table in readers:
            actual = read_table(table_path, version)
            assert sorted(actual.column_names) == sorted(connection.table("expected").columns)
            connection.register("actual", actual.select(connection.table("expected").columns))
            difference = "(FROM actual EXCEPT ALL FROM expected) UNION ALL (FROM expected EXCEPT ALL FROM actual)"
            assert connection.sql(difference).limit(3).fetchall() == [], read_table.__name__
    return len(actual)
