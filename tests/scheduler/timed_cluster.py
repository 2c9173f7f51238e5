"""A FakeCluster whose attempts take time, share the bandwidth of storage and fill the workers' read caches."""

import random
from collections import OrderedDict, defaultdict
from dataclasses import dataclass, field

from msgspec.structs import replace

from partita.model.plan import Plan
from partita.model.settings import JobSettings
from partita.model.status import FINAL_JOB_STATES
from partita.model.task import QueryTask
from partita.scheduler.commands import StopAttempt
from tests.scheduler import plans
from tests.scheduler.fake_cluster import TEST_CONFIG, TIMER_SECONDS, FakeCluster
from tests.scheduler.fake_executor import ROWS_PER_ROW_GROUP

ROW_GROUP_BYTES = ROWS_PER_ROW_GROUP * plans.ROW_BYTES
ROW_GROUPS_PER_FILE = 4
REMOTE_CONFIG = replace(TEST_CONFIG, is_storage_remote=True, max_task_bytes=12 * ROW_GROUP_BYTES)


@dataclass
class TimedJob:
    file_count: int = 240
    first_file_index: int = 0
    delay_seconds: float = 0.0
    cpu_seconds: float = 0.05
    """For one row group."""
    write_cost: float = 0.0
    """The storage time of a row group's output, as a multiple of that of reading it."""
    row_groups_per_task: int = 0
    priority: int = 0
    plan: Plan = field(default_factory=plans.build_scan_plan)


class TimedCluster(FakeCluster):
    """Storage reads one row group per second for each slot."""

    def __init__(self, directory, slowdowns=(1, 1, 1), slot_count=4, cached_row_group_count=120, config=REMOTE_CONFIG):
        super().__init__(directory, config)
        self.read_row_group_count = 0
        self._cached_row_group_count = cached_row_group_count
        self._caches = defaultdict(OrderedDict)
        self._slowdowns = {f"worker{index}": slowdown for index, slowdown in enumerate(slowdowns)}
        self._costs = {}
        for worker_id in self._slowdowns:
            self.add_worker(worker_id, slot_count, cached_row_group_count * ROW_GROUP_BYTES // slot_count)

    def run_jobs(self, jobs, observe=lambda seconds: None):
        """Return the seconds after which each job ended. The ids are job0, job1 and so on."""
        jobs, started_at, end_times = {f"job{index}": job for index, job in enumerate(jobs)}, self.now, {}
        while len(end_times) < len(jobs):
            seconds = self.now - started_at
            assert seconds < 10_000
            observe(seconds)
            for job_id, job in jobs.items():
                if job_id not in self.executors and seconds >= job.delay_seconds:
                    settings = JobSettings(task_size_bytes=job.row_groups_per_task * ROW_GROUP_BYTES or None)
                    arguments = job.file_count, ROW_GROUPS_PER_FILE, settings, job.first_file_index
                    self.submit_job(job.plan, job_id, *arguments, priority=job.priority)
                if job_id in self.executors and self.get_status(job_id).state in FINAL_JOB_STATES:
                    end_times.setdefault(job_id, seconds)
            self._advance_attempts(jobs)
        for job_id in jobs:
            if self.get_status(job_id).state == "committed":
                self.run_to_commit(job_id)
        return [end_times[job_id] for job_id in jobs]

    def _advance_attempts(self, jobs):
        for command in self.list_commands(StopAttempt):
            if command.attempt_id in self.running:
                self.fail_attempt(self.running[command.attempt_id], "aborted")
        self.commands.clear()
        for attempt_id, start in self.running.items():
            if attempt_id not in self._costs:
                self._costs[attempt_id] = self._compute_costs(start, jobs[start.assignment.attempt.job_id])
        load = sum(self._costs[attempt_id][0] > 0 for attempt_id in self.running) / sum(self.slot_counts.values())
        for attempt_id, start in list(self.running.items()):
            storage_cost, cpu_seconds = self._costs[attempt_id]
            seconds = max(storage_cost * load, cpu_seconds, TIMER_SECONDS)
            self.progress[attempt_id] = self.progress.get(attempt_id, 0.0) + TIMER_SECONDS / seconds
            if self.progress[attempt_id] >= 1:
                self.finish_attempt(start)
        self.advance_time(TIMER_SECONDS)

    def _compute_costs(self, start, job):
        task, mode, cache = start.assignment.task, start.assignment.cache_mode, self._caches[start.worker_id]
        splits = task.file_splits.get("rows", ()) if isinstance(task, QueryTask) else ()
        keys = [(item.file.path, index) for item in splits for index in range(item.row_group_start, item.row_group_end)]
        missing_keys = [key for key in keys if mode == "bypass" or key not in cache]
        self.read_row_group_count += len(missing_keys)
        cache.update(dict.fromkeys(missing_keys if mode == "read_write" else ()))
        while len(cache) > self._cached_row_group_count:
            cache.popitem(last=False)
        slowdown = self._slowdowns[start.worker_id] * random.Random(start.assignment.attempt.attempt_id).uniform(
            0.8, 1.2
        )
        return len(missing_keys) + job.write_cost * len(keys), job.cpu_seconds * len(keys) * slowdown
