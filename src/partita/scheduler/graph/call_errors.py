"""Applies the limit of partita.model.error_limit to the calls of a job's task sets."""

from collections.abc import Sequence

from msgspec.structs import replace

from partita.model.error_limit import CallCounts, add_call_counts, find_job_error
from partita.model.identifiers import fold_case
from partita.model.plan import ExchangeInput, FetchInput, Plan
from partita.scheduler.graph.task_set import TaskSet


def find_call_error(task_sets: Sequence[TaskSet], function_names: Sequence[str] = ()) -> str | None:
    """Omits the retries of cached calls. function_names are in lower case, and none selects all functions."""
    items = (item for task_set in task_sets for item in task_set.statistics.call_counts.items())
    return find_job_error(item for item in items if not function_names or fold_case(item[0][0]) in function_names)


def find_retry_error(plan: Plan, task_sets: Sequence[TaskSet]) -> str | None:
    """Includes the retries, and counts each row that a cached call has looked up as a call. All sets are complete."""
    totals: dict[str, CallCounts] = {}
    for task_set in task_sets:
        for (name, _), counts in task_set.statistics.call_counts.items():
            add_call_counts(totals, name, counts)
    for name, counts in totals.items():
        if not counts.retried_error_count:
            continue
        call_count = error_count = 0
        for task_set in task_sets:
            if task_set.kind == "query" and fold_case(name) in plan.stages[task_set.plan_index].function_names:
                items = [item for key, item in task_set.statistics.call_counts.items() if key[0] == name]
                own_count = sum(item.call_count + item.retried_error_count for item in items)
                call_count += max(own_count, _count_looked_up_rows(plan, task_set))
                current = (manifest.result.call_counts.get(name) for manifest in task_set.manifests.values())
                error_count += sum(item.error_count + item.retried_error_count for item in current if item)
        total = replace(counts, call_count=call_count, error_count=error_count)
        if message := total.describe_excess(name, "in the job, cached ones included,"):
            return message
    return None


def _count_looked_up_rows(plan: Plan, task_set: TaskSet) -> int:
    """Returns the input rows of the nearest upstream stage that reads a cache, or 0."""
    cache_indexes = {index for stage in plan.stages if stage.result_cache for index in stage.output_exchange_indexes}
    inputs = [
        item
        for item in task_set.inputs
        if isinstance(item.declaration, ExchangeInput | FetchInput)
        and item.declaration.exchange_index not in cache_indexes
    ]
    if not inputs:
        return 0
    if len(inputs) == len(task_set.inputs) or task_set.kind != "query":
        return _count_looked_up_rows(plan, inputs[0].file_sets[0])
    return sum(result.exchange_row_count for result in inputs[0].get_results()[2])
