"""Builds small plans by hand and runs single tasks, to test execution apart from the planner."""

import uuid
from collections.abc import Sequence
from pathlib import Path

import duckdb

from partita.execution.context import TaskContext
from partita.execution.runner import execute_task
from partita.model.plan import (
    ALL_KEYS,
    Column,
    DirectorySink,
    Exchange,
    ExchangeInput,
    ExchangeOutput,
    KeyRange,
    ParquetOptions,
    Plan,
    SinkOutput,
    Stage,
)
from partita.model.task import ExchangeFile, OutputFile, QueryTask, TaskResult

MEMORY_LIMIT_BYTES = 1 << 30


def create_context(directory: Path, memory_limit_bytes: int = MEMORY_LIMIT_BYTES) -> TaskContext:
    for name in ("job", "spill"):
        (directory / name).mkdir(exist_ok=True)
    return TaskContext(directory / "job", uuid.uuid4().hex, memory_limit_bytes, directory / "spill")


def build_plan(
    producer_sql: str,
    columns: Sequence[Column],
    routing_key: str,
    consumer_sql: str,
    output_columns: Sequence[Column],
    setup_statements: Sequence[str] = (),
) -> Plan:
    """Stage 0 has no input and writes an exchange, which stage 1 reads as the relation "rows"."""
    return Plan(
        setup_statements=tuple(setup_statements),
        sources=(),
        exchanges=(Exchange("hash", tuple(columns), routing_key, bucket_count=16, estimated_bytes=0),),
        stages=(
            Stage("producer", (), producer_sql, ExchangeOutput(0)),
            Stage("consumer", (ExchangeInput("rows", 0),), consumer_sql, SinkOutput()),
        ),
        sink=DirectorySink("/unused", tuple(output_columns), ParquetOptions()),
        engine_version=duckdb.__version__,
    )


def write_output_file(query: str, context: TaskContext, key_range: KeyRange = ALL_KEYS, **options) -> OutputFile:
    """options are those of ParquetOptions."""
    relation = duckdb.sql(query)
    sink = DirectorySink(
        "/unused", tuple(map(Column, relation.columns, map(str, relation.types))), ParquetOptions(**options)
    )
    plan = Plan((), (), (), (Stage("output", (), query, SinkOutput()),), sink, duckdb.__version__)
    (file,) = execute_task(QueryTask(0, key_range, {}, {}), plan, context).output_files
    return file


def run_producer(plan: Plan, context: TaskContext) -> ExchangeFile:
    file = execute_task(QueryTask(0, ALL_KEYS, {}, {}), plan, context).exchange_file
    assert file is not None
    return file


def run_consumer(
    plan: Plan, files: Sequence[ExchangeFile], context: TaskContext, key_range: KeyRange = ALL_KEYS
) -> TaskResult:
    return execute_task(QueryTask(1, key_range, {}, {"rows": tuple(files)}), plan, context)
