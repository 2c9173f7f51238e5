"""Explains why no active worker can run a task."""

from partita.model.plan import Plan
from partita.scheduler.dispatch.workers import WorkerPool
from partita.scheduler.graph.task_set import TaskState

_MAX_NAMED_REQUIREMENT_COUNT = 8


def explain_missing_worker(task: TaskState, plan: Plan, pool: WorkerPool) -> str | None:
    """Returns None if an active worker can run the task once it has free slots. pool must have an active worker."""
    task_set, group = task.task_set, pool.get_group(task.task_set)
    if group.active_workers:
        active_count = max(worker.slot_count for worker in group.active_workers.values())
        if active_count >= min(max(task.slot_count, task_set.slot_count), group.get_max_slot_count()):
            return None
        return f"a task needs the memory of more than {active_count} slots, and no healthy worker has that many"
    names = ", ".join(function.name for function in plan.list_functions(task_set.plan_index))
    if worker := next(iter(group.workers.values()), None):
        return f"no worker that can call {names} accepts tasks; worker {worker.worker_id} is {worker.state}"
    unmet_by_id = {key: task_set.requirements.list_unmet(worker.environment) for key, worker in pool.workers.items()}

    def measure_distance(worker_id: str) -> tuple[int, int]:
        units = pool.workers[worker_id].environment.resources
        missing_units = sum(max(count - units.get(name, 0), 0) for name, count in task_set.requirements.resources)
        return len(unmet_by_id[worker_id]), missing_units

    unmet = unmet_by_id[worker_id := min(unmet_by_id, key=measure_distance)]
    suffix = " and others" if len(unmet) > _MAX_NAMED_REQUIREMENT_COUNT else ""
    resources = "the resources and " if task_set.requirements.resources else ""
    return (
        f"no worker has {resources}the submitter's versions of the packages of {names}. "
        f"The closest, {worker_id}, lacks {', '.join(unmet[:_MAX_NAMED_REQUIREMENT_COUNT])}{suffix}"
    )
