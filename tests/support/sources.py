"""Scans and fetches input files as a task does."""

from contextlib import contextmanager

import pyarrow as pa

from partita.duckdb_adapter.script import parse_script
from partita.execution.context import TaskContext
from partita.execution.pipeline import open_pipeline
from partita.execution.scan.snapshot_task import snapshot_files
from partita.execution.scan.source_input import SourceRelation
from partita.model.plan import ALL_KEYS, POSITION_COLUMN, ScanInput
from partita.model.settings import JobSettings
from partita.model.task import FileSplit, QueryTask, SnapshotTask
from partita.planner.planner import plan_job


class SnapshotSource:
    """The Parquet files below a directory, planned and snapshotted as a job would."""

    def __init__(self, directory, extension="parquet"):
        text = f"COPY (FROM '{directory}/**/*.{extension}') TO '{directory}/output' (FORMAT parquet)"
        job = plan_job(parse_script(text), JobSettings())
        self.source = job.plan.sources[0]
        self.context = TaskContext(directory, "attempt", 1 << 30, directory)
        self.plan = job.plan
        self.splits = []
        for file in snapshot_files(SnapshotTask(0, job.listings[0]), job.plan, self.context).snapshots:
            first_key = sum(split.row_group_end for split in self.splits)
            self.splits.append(FileSplit(file, 0, len(file.row_group_row_counts), first_key))

    @contextmanager
    def open_relation(self, column_names, splits=None):
        with open_pipeline(QueryTask(0, ALL_KEYS, {}, {}), self.plan, self.context) as pipeline:
            scan = ScanInput("source", 0, tuple(column_names))
            yield pipeline.session, SourceRelation(scan, splits or self.splits, pipeline)

    def scan(self, column_names, splits=None):
        with self.open_relation(column_names, splits) as (session, relation):
            relation.define_scan_view(session.get_cursor("stage"), ALL_KEYS)
            return session.get_cursor("stage").connection.sql("FROM source").fetchall()

    def fetch(self, column_names, positions):
        batch = pa.record_batch([pa.array(positions, pa.uint64())], [POSITION_COLUMN])
        with self.open_relation(column_names) as (_, relation):
            batches = relation.fetch_rows(iter([batch[:2], batch[2:]]), POSITION_COLUMN)
            return [
                tuple(row.values())[: 1 + len(column_names)]
                for batch in map(relation.check_digests, batches)
                for row in batch.to_pylist()
            ]
