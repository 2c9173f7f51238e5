"""A simulated cluster with its jobs, and an operator who restarts dead nodes."""

import re

from msgspec.structs import replace

from partita.model.job import Preconditions
from partita.model.settings import JobSettings
from partita.storage.layout import MANAGED_DIRECTORIES, STATE_DIRECTORY, TOP_LEVEL_DIRECTORIES
from partita.storage.submission import build_job_spec
from tests.simulation.checker import FINAL_DECISIONS, Checker
from tests.simulation.clients import Clients
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.file_system import Directory
from tests.simulation.kernel import Violation
from tests.simulation.nodes import Driver, Worker
from tests.simulation.workloads import ROW_BYTES, SourceData, add_functions, generate_workload
from tests.simulation.world import OUTPUT_DIRECTORY, SimulatedJob, World

_RESTART_SECONDS = 1.0
_SETTLE_TIMEOUT_SECONDS = 1500.0
_TAKEN_PATH = re.compile("already exists|is inside the Partita output|Permission denied|that this job read")
_MAX_LATE_DECISION_COUNT = 6
"""Three failures and resumes. Under a short stall timeout, each unreadable file may cost one."""


class Cluster:
    def __init__(self, world: World, worker_count: int) -> None:
        self.world = world
        self.checker = Checker(world)
        self.clients = Clients(world, self.checker, self.find_driver)
        self.drivers: list[Driver] = []
        self.workers: list[Worker] = []
        self._worker_count = worker_count
        for name in TOP_LEVEL_DIRECTORIES:
            world.file_system.create_directory(world.file_system.resolve(f"{STORAGE_DIRECTORY}/{name}"))
        world.file_system.sync_all()
        self._restart_nodes()

    def add_job(
        self,
        output_name: str,
        shape: str | None = None,
        overwrite: bool = False,
        job_id: str = "",
        sources: list[SourceData] | None = None,
    ) -> str:
        """Define a job without submitting it."""
        random, job_id = self.world.random, job_id or f"job{len(self.world.jobs)}"
        shape = "recursion" if self.world.has_recursion else shape
        workload = generate_workload(random, f"{OUTPUT_DIRECTORY}/{output_name}", shape, sources)
        workload = add_functions(workload) if self.world.has_functions else workload
        settings = JobSettings(
            bucket_count=random.choice([None, *(item.bucket_count for item in workload.planned_job.plan.exchanges)]),
            task_size_bytes=random.choice([None, ROW_BYTES]),
        )
        spec = build_job_spec(
            job_id,
            workload.shape,
            settings,
            workload.planned_job,
            partita_version="simulated",
            overwrite=overwrite,
            priority=random.randint(0, 1) * (1 + len(self.world.jobs) % 2 * 15),
            stall_timeout_seconds=random.choice([8.0, 3600.0]),
            max_bad_files=random.choice([0, len(workload.damaged_files)]) if workload.damaged_files else 0,
        )
        if self.world.has_request_digests:  # Each workload is another request, also under a reused job id.
            spec = replace(spec, request_digest=f"{len(self.world.jobs):08x}{len(self.world.removed_jobs):08x}")
        self.world.jobs[job_id] = SimulatedJob(spec, workload)
        self.world.counters[f"{workload.shape} plan"] += 1
        return job_id

    def add_update(self, output_name: str) -> None:
        """Submit a job that has read the output that is visible now, and replaces it."""
        if commit_id := self.checker.get_commit_id(f"{OUTPUT_DIRECTORY}/{output_name}"):
            job = self.world.jobs[job_id := self.add_job(output_name, overwrite=True)]
            spec = replace(job.spec, preconditions=Preconditions(commit_id))
            self.world.jobs[job_id] = SimulatedJob(spec, job.workload)
            self.clients.submit_job(job_id)

    def add_overwrite(self, output_name: str) -> None:
        self.clients.submit_job(self.add_job(output_name, overwrite=True))

    def find_driver(self) -> Driver | None:
        """The driver that the latest epoch record names, if it is alive."""
        active_drivers = [driver for driver in self.drivers if driver.scheduler is not None]
        latest = max(active_drivers, key=lambda driver: driver.epoch, default=None)
        return latest if latest is not None and latest.process.is_alive else None

    def start_driver(self) -> None:
        self.drivers.append(Driver(self.world, self.checker))

    def wait_until_finished(self) -> None:
        """Once the faults have ended, every job must finish and be cleaned up, after a resume if it had failed."""
        kernel = self.world.kernel
        deadline = kernel.now + _SETTLE_TIMEOUT_SECONDS
        decision_counts = {job_id: len(self.checker.read_decisions(job_id)) for job_id in self.world.jobs}
        commit_ids = {key: self.checker.get_commit_id(job.spec.output_path) for key, job in self.world.jobs.items()}
        while unfinished_ids := [job_id for job_id in self.world.jobs if not self._is_finished(job_id)]:
            if kernel.now > deadline:
                states = {job_id: self.checker.get_last_decision(job_id) for job_id in unfinished_ids}
                raise Violation(f"liveness: jobs did not finish without faults: {states}")
            for job_id in unfinished_ids:
                # An outage or a pause has not ended yet, or the job is new.
                if kernel.now <= kernel.last_delay_end or job_id not in decision_counts:
                    decision_counts[job_id] = len(self.checker.read_decisions(job_id))
                commit_id = self.checker.get_commit_id(self.world.jobs[job_id].spec.output_path)
                if commit_id and commit_id != commit_ids.get(job_id):  # A conflict costs three decisions.
                    commit_ids[job_id], decision_counts[job_id] = commit_id, decision_counts[job_id] + 3
                decision = self.checker.get_last_decision(job_id)
                if self._find(f"jobs/{job_id}") is None:
                    self.clients.submit_job(job_id)
                elif decision["type"] == "fail" and _TAKEN_PATH.search(decision["message"]):
                    self.clients.cancel_job(job_id)
                elif decision["type"] in ("fail", "unknown"):
                    if len(self.checker.read_decisions(job_id)) > decision_counts[job_id] + _MAX_LATE_DECISION_COUNT:
                        raise Violation(f"liveness: {job_id} keeps failing without faults: {decision['message']}")
                    self.clients.resume_job(job_id)
            kernel.run_until(kernel.now + 1.0)
        self.checker.check_all()

    def check_garbage_collection(self) -> None:
        """After the jobs have finished, gc must leave nothing but their records."""
        process = self.clients.collect_garbage(0.0, clock_offset=1e6)
        while process.is_alive:
            self.world.kernel.run_until(self.world.kernel.now + 3.0)
        names = sorted(set(self._find("").entries) - set(MANAGED_DIRECTORIES))
        names += [
            name for path in ("scratch", STATE_DIRECTORY) if self._find(path) for name in self._find(path).entries
        ]
        # A late driver may queue the removal of a replaced output again.
        if names := names + [name for name in self._find("trash").entries if not name.startswith("replaced-")]:
            raise Violation(f"cleanup: gc left {names}")
        self.checker.check_backups_removed()
        self.checker.check_all()

    def _is_finished(self, job_id: str) -> bool:
        is_final = self.checker.get_last_decision(job_id)["type"] in FINAL_DECISIONS
        job_directory = self._find(f"work-{job_id}")
        # A repeated submission that died late can leave an empty directory, which gc removes.
        return is_final and (job_directory is None or job_id in self.checker.cleaned_job_ids)

    def _find(self, path: str) -> Directory | None:
        return self.world.file_system.find(f"{STORAGE_DIRECTORY}/{path}")

    def _restart_nodes(self) -> None:
        is_starting = any(driver.process.is_alive and driver.scheduler is None for driver in self.drivers)
        if self.find_driver() is None and not is_starting:
            self.start_driver()
        self.workers = [worker for worker in self.workers if worker.process.is_alive]
        while len(self.workers) < self._worker_count:
            self.workers.append(Worker(self.world, self.checker, self.find_driver))
        self.world.kernel.call_later(_RESTART_SECONDS, None, self._restart_nodes)
