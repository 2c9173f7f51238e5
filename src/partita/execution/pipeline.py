"""A query task is a pipeline: a source yields batches, steps transform them, and a sink writes them."""

from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass

import pyarrow as pa

from partita.execution.context import TaskContext
from partita.execution.session import Session
from partita.model.plan import Plan, Stage
from partita.model.task import QueryTask

Batches = Iterator[pa.RecordBatch]
"""Rows in transport encoding."""


@dataclass(frozen=True)
class Pipeline:
    """What the source, steps and sink of one attempt share."""

    task: QueryTask
    plan: Plan
    session: Session
    context: TaskContext
    stack: ExitStack
    """Closes when the sink has returned."""

    @property
    def stage(self) -> Stage:
        return self.plan.stages[self.task.stage_index]
