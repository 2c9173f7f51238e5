"""Estimates a task's progress from its calls of Python functions, which may lag far behind its reads."""

import bisect
import itertools

from partita.execution.context import TaskContext, limit_progress
from partita.model.call_record import NO_POSITION
from partita.model.plan import ExchangeInput, Plan
from partita.model.task import QueryTask
from partita.udf.calls import call_state


class FunctionProgress:
    def __init__(self, task: QueryTask, plan: Plan, context: TaskContext) -> None:
        self._context = context
        self._call_count = call_state.record.call_count
        self._read_progress = self._previous_read_progress = 0.0
        first_input = next(iter(plan.stages[task.stage_index].inputs), None)
        row_counts: dict[int, float] = {}
        if first_input is not None and not isinstance(first_input, ExchangeInput):
            source = plan.sources[first_input.source_index]
            rows_per_byte = source.is_text * source.estimated_row_count / max(source.estimated_bytes, 1)
            for split in task.file_splits[first_input.relation]:
                for index in range(split.row_group_start, split.row_group_end):
                    row_count = split.file.row_group_row_counts[index] or split.file.size_bytes * rows_per_byte
                    row_counts[split.first_routing_key + index] = row_count
        self._keys, self._offsets = list(row_counts), list(itertools.accumulate(row_counts.values(), initial=0.0))

    def estimate_progress(self) -> float:
        """Another thread calls it periodically. Without a call since then, the reads decide."""
        record, progress = call_state.record, self._context.progress
        if progress != self._read_progress:
            self._previous_read_progress, self._read_progress = self._read_progress, progress
        call_count, self._call_count = self._call_count, record.call_count
        if (call := record.read_last_call()) is None or (call_count == self._call_count and not record.read_call()):
            return progress
        if call.positions[0] != NO_POSITION and self._offsets[-1]:
            key, row_index = divmod(call.positions[0], 1 << 32)
            row_count = self._offsets[bisect.bisect_left(self._keys, key)] + row_index
            return limit_progress(row_count / self._offsets[-1]) if call_state.returned_counts else 0.0
        # Both are lower bounds: a filter may have removed rows, and the latest batch is unfinished.
        share = call_state.returned_counts[call.function_name] / max(self._context.counters.expected_row_count, 1)
        return max(limit_progress(share), self._previous_read_progress)
