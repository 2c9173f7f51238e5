"""Adds up the step metrics of a stage's tasks, and compares the fingerprint of each input with its producers'."""

from collections.abc import Sequence

import numpy as np

from partita.model.errors import IntegrityError
from partita.model.ledger import STEP_METRICS_TYPE, StepStatus
from partita.model.plan import ROW_PART_INPUT, ExchangeOutput, Plan, ScanInput
from partita.scheduler.graph.results import CommittedTask, ResolvedInput, ResolvedSet


def sum_steps(
    task_set: ResolvedSet, tasks: Sequence[CommittedTask], plan: Plan
) -> tuple[tuple[StepStatus, ...], list[int | None]]:
    """Also return the fingerprint that the readers of each written exchange must find. A merge passes it on."""
    if task_set.kind != "query":
        return (), [task_set.inputs[0].fingerprint] if task_set.kind == "merge" else []
    if not (stage := plan.stages[task_set.plan_index]).steps:
        return (), [None] * len(stage.output_exchange_indexes)
    metrics = np.frombuffer(b"".join(task.manifest.result.step_metrics for task in tasks), STEP_METRICS_TYPE)
    # The parts of a divided task repeat the other inputs, so only the first part counts for those.
    own_inputs = np.array([spec.divided_input_index if spec.part_index else -1 for spec, _ in tasks], int)
    inputs = {item.declaration.relation: item for item in task_set.inputs}
    statuses: list[StepStatus] = []
    fingerprints, end_key = [], tasks[-1].spec.key_range.end if tasks else 0
    for index, step in enumerate(stage.steps):
        rows = metrics[index :: len(stage.steps)]
        counted = rows[np.isin(own_inputs, (-1, *step.divided_inputs))]
        # Without a divided input, each task has all rows.
        totals = counted.sum(axis=0, keepdims=True) if step.divided_inputs else rows
        if step.relation in inputs:
            _check_fingerprints(task_set.name, inputs[step.relation], set(totals[:, 3].tolist()), end_key)
        row_count, size_bytes = totals[:, :2].max(axis=0, initial=0).tolist()
        input_counts = tuple(statuses[child].output_row_count for child in step.children)
        is_part_filter = step.divided_inputs[-1:] == (ROW_PART_INPUT,) and not any(
            ROW_PART_INPUT in stage.steps[child].divided_inputs for child in step.children
        )
        if is_part_filter and not step.may_stop_early and input_counts != (row_count,):
            raise IntegrityError(
                f"the tasks of {task_set.name} have divided {input_counts[0]:,} rows into {row_count:,}"
            )
        statuses.append(StepStatus(step.name, input_counts, row_count, size_bytes, int(rows[:, 2].sum()) / 1e6))
        fingerprints.append(max(totals[:, 3].tolist(), default=0))
    written = zip(stage.destinations, fingerprints[-len(stage.destinations) :], strict=True)
    return tuple(statuses), [value for output, value in written if isinstance(output, ExchangeOutput)]


def _check_fingerprints(set_name: str, item: ResolvedInput, fingerprints: set[int], end_key: int) -> None:
    """NumPy's sums wrap around."""
    is_scan = isinstance(item.declaration, ScanInput)
    expected = item.source_index.predict_fingerprint(end_key) if is_scan else item.fingerprint
    if expected is not None and any((value - expected) % 2**64 for value in fingerprints):
        raise IntegrityError(f"the rows that {set_name} read differ from those that {item.producer_name} wrote")
