"""The state that the nodes of one simulated schedule share."""

import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from msgspec.structs import replace

from partita.model.job import JobSpec
from partita.scheduler.config import SchedulerConfig
from tests.simulation.faulty_storage import STORAGE_DIRECTORY, FaultyStorage, FileService
from tests.simulation.file_system import FileSystem
from tests.simulation.kernel import Kernel, Process
from tests.simulation.workloads import ROW_BYTES, Workload

OUTPUT_DIRECTORY = "/outputs"


@dataclass(frozen=True)
class SimulatedJob:
    spec: JobSpec
    workload: Workload
    is_planned: bool = False
    """spec has the commit of the output that its first submission saw."""


@dataclass
class FaultRates:
    """Probabilities per message and per attempt. FileService holds those per storage operation."""

    message_disorder: float = 0.0
    memory_failure: float = 0.0
    executor_crash: float = 0.0
    slow_attempt: float = 0.0
    sql_error: float = 0.0


class World:
    def __init__(self, seed: int, is_verbose: bool) -> None:
        self.kernel = Kernel(seed, is_verbose)
        self.random: random.Random = self.kernel.random
        self.counters: Counter[str] = Counter()
        self.file_system = FileSystem(lambda: self.kernel.now)
        self.change_observers: list[Callable[[str, tuple[str, ...]], None]] = []
        self.service = FileService(self.kernel, self.file_system, self.counters, self.change_observers, Process("io"))
        self.fault_rates = FaultRates()
        self.has_request_digests = True
        """False simulates jobs of format versions 1 and 2, whose publication does not use the output's writes."""
        self.has_prefixes = False
        """Attempts commit a prefix when they are asked to, and at random."""
        self.has_functions = False
        """Every other stage calls a function that needs a unit of a resource."""
        self.has_slow_writes = False
        """Attempts often wait in fsync for seconds, and report it."""
        self.slow_probes_end_at = self.kernel.now + 20
        """Until then, a worker with several such attempts reports that its write probe is overdue."""
        self.has_groups = False
        self.has_recursion = False
        self.has_lost_records = False
        """The only faults of a table's schedule are those that remove the evidence of a write, or its client."""
        self.has_backlog = False
        self.backlog_ends_at = self.kernel.now + 45
        """Until then, with has_backlog, a driver takes up to seconds for a message."""
        self.jobs: dict[str, SimulatedJob] = {}
        self.removed_jobs: list[SimulatedJob] = []
        """Their ids have been used again."""
        self.processes: list[Process] = []
        self.config = SchedulerConfig(
            is_storage_remote=seed % 5 < 3,
            min_large_wave_size=2,
            min_task_bytes=ROW_BYTES,
            tail_task_bytes=4 * ROW_BYTES,
            max_task_bytes=self.random.choice([4, 16, 64]) * ROW_BYTES,
            max_task_seconds=(120.0, 120.0, 120.0, 0.15)[seed % 4],
            min_merge_open_count=self.random.choice([4, 10_000]),
            open_cost_bytes=1 << 30,
            task_cost_open_count=0,
            min_group_slot_count=1 << 30,
            checkpoint_record_count=self.random.choice([2, 500]),
            max_merge_fan_in=self.random.choice([2, 256]),
            compacted_file_bytes=(0, 40, 1000)[seed % 3],
            max_uncompacted_file_count=0,
            min_linking_task_count=self.random.choice([1, 1, 1, 4]),
        )
        for path in (STORAGE_DIRECTORY, OUTPUT_DIRECTORY):
            self.file_system.create_directory(self.file_system.resolve(path))

    def is_reused(self, job_id: str) -> bool:
        return any(job.spec.job_id == job_id for job in self.removed_jobs)

    def find_workload(self, spec: JobSpec) -> Workload:
        spec = replace(spec, ticket_path="")
        return next(job.workload for job in (*self.jobs.values(), *self.removed_jobs) if job.spec == spec)

    def start_process(self, role: str) -> tuple[Process, FaultyStorage]:
        process = Process(f"{role}{len(self.processes)}")
        self.processes.append(process)
        return process, FaultyStorage(self.service, process)
