"""A query task is a pipeline: a source yields batches, steps transform them, and a sink writes them."""

import os
from collections.abc import Collection, Hashable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property

import pyarrow as pa
import xxhash

from partita.execution.context import TaskContext
from partita.execution.ledger import Ledger
from partita.execution.session import Session, open_session
from partita.files.interface import FileReader
from partita.model import thresholds
from partita.model.plan import ColumnBypass, Plan, Stage
from partita.model.task import QueryTask

Batches = Iterator[pa.RecordBatch]
"""Rows in transport encoding."""
_DECODED_RATIO = 4


@dataclass
class Pipeline:
    """What the source, steps and sink of one attempt share."""

    task: QueryTask
    plan: Plan
    session: Session
    context: TaskContext
    stack: ExitStack
    """Closes when the sink has returned."""
    member_index: int = 0
    """Of the output in a SinkGroup. It is added to the digest of each written row."""
    input_readers: dict[str, FileReader] = field(default_factory=dict)
    """The input files that stay open until stack closes, by path."""

    def __post_init__(self) -> None:
        self.ledger = Ledger(self.stage.steps)

    @property
    def stage(self) -> Stage:
        return self.plan.stages[self.task.stage_index]

    @cached_property
    def passthrough_indexes(self) -> dict[str, int]:
        """For each input column that passes around DuckDB, its last index in the result, which may start with a key."""
        columns = self.stage.strategy.passthrough_columns if isinstance(self.stage.strategy, ColumnBypass) else {}
        return {name: index + (self.stage.output_exchange_index is not None) for index, name in columns.items()}

    def compute_sample_share(self, size_bytes: int = 0) -> float:
        """Returns the share of the rows whose values are checked. size_bytes is a lower bound on the job's size."""
        size_bytes = max(size_bytes, self._input_bytes)
        return max((thresholds.VALUE_CHECK_BYTES / size_bytes) ** 2, 1 / thresholds.MAX_VALUE_CHECK_RATIO)

    @cached_property
    def _input_bytes(self) -> int:
        """Of the largest input. A trial checks the same share as the full job, whose cost it projects."""
        sizes = [1]
        for source in (item for item in self.plan.sources if not item.is_key_check):
            sizes.append(source.file_sample.total_bytes if source.file_sample else source.estimated_bytes)
            sizes.append(
                int(source.estimated_row_count * sum(source.estimated_column_widths.values()) / _DECODED_RATIO)
            )
        return max(sizes)

    def is_sampled(self, index: int | None, size_bytes: int = 0, kinds: Collection[Hashable] = ()) -> bool:
        """Whether to check the values of the task's row group with this index. The stage's first is always checked.

        kinds name its code paths. The stage checks one row group of each kind, also if index is None.
        """
        if self.context.memory_failure_count:  # DuckDB's reader may have caused that.
            return False
        checked_kinds = self.session.get_checked_kinds(self.context.job_directory, self.task.stage_index)
        if new_kinds := set(kinds) - checked_kinds:
            checked_kinds.update(kinds)
            if self._claim_kinds(new_kinds):
                return True
        if index is None:
            return False
        share = 1 if self.is_first_task and not index else self.compute_sample_share(size_bytes)
        return xxhash.xxh32_intdigest(b"%d" % index, self.task.key_range.start) < share * 2**32

    def _claim_kinds(self, kinds: set[Hashable]) -> bool:
        """A link names the first task that meets kinds, so all its attempts check them, and no other task does."""
        digest = xxhash.xxh3_64_hexdigest(ascii((self.task.stage_index, sorted(map(repr, kinds)))).encode())
        path, owner = self.context.job_directory / f"checked-{digest}", str(self.task.key_range.start)
        with suppress(OSError):
            os.symlink(owner, path)
        with suppress(OSError):
            return os.readlink(path) == owner
        return True

    @cached_property
    def checks_sequence(self) -> bool:
        """See Cursor.define_stream_view. It lowers DuckDB's estimate of a join, which can mislead a second join."""
        return len(self.stage.inputs) <= 2 or self.compute_sample_share() > 1

    @cached_property
    def is_first_task(self) -> bool:
        """Whether no task with smaller keys gets a row of the stage's input."""
        start, row_counts = self.task.key_range.start, self.task.exchange_row_counts
        first_keys = (file.key_range.start for files in self.task.exchange_files.values() for file in files)
        return not start or (
            row_counts is not None and not row_counts.preceding and start <= min(first_keys, default=0)
        )


@contextmanager
def open_pipeline(task: QueryTask, plan: Plan, context: TaskContext) -> Iterator[Pipeline]:
    with open_session(plan, context) as session, ExitStack() as stack:
        session.load_functions(plan.list_functions(task.stage_index), context)
        yield Pipeline(task, plan, session, context, stack)
