"""What users do: submit, wait, cancel, resume, remove an output and run gc. Each action is its own process."""

from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from partita.driver.removal_orders import select_discarded_files
from partita.model.errors import JobNotFoundError, StorageUnavailableError
from partita.model.job import Cancellation, JobHistory, Resumption
from partita.scheduler.events import JobChanged
from partita.storage.cleanup import list_discarded_paths, remove_discarded_files
from partita.storage.committer import commit_resumption
from partita.storage.garbage_collection import collect_garbage
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore
from partita.storage.submission import submit_job
from tests.simulation.checker import Checker
from tests.simulation.kernel import Process
from tests.simulation.nodes import Driver
from tests.simulation.world import OUTPUT_DIRECTORY, SimulatedJob, World


class Clients:
    def __init__(self, world: World, checker: Checker, find_driver: Callable[[], Driver | None]) -> None:
        self._world = world
        self._checker = checker
        self._find_driver = find_driver

    def submit_job(self, job_id: str) -> None:
        if (job := self._world.jobs[job_id]).spec.overwrite and not job.is_planned:
            spec = replace(job.spec, output_commit_id=self._checker.get_commit_id(job.spec.output_path) or "")
            self._world.jobs[job_id] = SimulatedJob(spec, job.workload, is_planned=True)

        def submit(storage: Storage) -> None:
            job = self._world.jobs[job_id]
            submit_job(storage, job.spec, job.workload.planned_job)
            self._checker.check_history(job_id, JobStore(storage, job_id).read_history())
            self._notify_driver(job_id)

        self._start_client(submit)

    def read_history(self, job_id: str) -> None:
        def read(storage: Storage) -> None:
            if (history := JobStore(storage, job_id).read_history()).decisions:
                self._checker.check_history(job_id, history)

        self._start_client(read)

    def cancel_job(self, job_id: str) -> None:
        cancellation = Cancellation(decided_at=self._world.kernel.now)
        self._decide(job_id, lambda store: store.commit_latest_decision(cancellation))

    def resume_job(self, job_id: str) -> None:
        resumption = Resumption("", self._world.kernel.now, len(self._world.jobs[job_id].workload.damaged_files))
        self._decide(job_id, lambda store: commit_resumption(store, resumption))

    def collect_garbage(self, retention_seconds: float, clock_offset: float = 0.0) -> Process:
        now = self._world.kernel.now + clock_offset
        self._checker.has_exact_clocks &= clock_offset <= 0
        return self._start_client(lambda storage: collect_garbage(storage, now, retention_seconds))

    def remove_discarded_files(self) -> None:
        """Like a worker with a RemovalOrder, which runs beside the directory's own remover."""

        def remove(storage: Storage) -> None:
            with suppress(OSError):
                for path in select_discarded_files(storage, list_discarded_paths(storage)):
                    _, token, name = path.split("/")
                    remove_discarded_files(storage, token, [name], bool)

        self._start_client(remove)

    def remove_output(self, job_id: str) -> None:
        def remove(storage: Storage) -> None:
            with suppress(OSError):
                target = f"{OUTPUT_DIRECTORY}/removed-{storage.generate_token()}"
                storage.rename(self._world.jobs[job_id].spec.output_path, target)

        self._start_client(remove)

    def exchange_output(self, job_id: str) -> None:
        """Move an output that was removed earlier to the job's path, in place of the current one."""
        file_system, path = self._world.file_system, self._world.jobs[job_id].spec.output_path
        names = [name for name in file_system.find(OUTPUT_DIRECTORY).entries if name.startswith("removed-")]
        paths = [f"{OUTPUT_DIRECTORY}/{name}" for name in names]
        source = next((item for item in paths if file_system.find(f"{item}/_manifest.json")), None)

        def move(storage: Storage) -> None:
            with suppress(OSError):
                storage.rename(path, f"{OUTPUT_DIRECTORY}/removed-{storage.generate_token()}")
            with suppress(OSError):
                storage.rename(source, path)

        if source and all(job.spec.output_path == path for job in self._world.jobs.values()):
            self._start_client(move)

    def _decide(self, job_id: str, commit_decision: Callable[[JobStore], JobHistory]) -> None:
        def decide(storage: Storage) -> None:
            if (history := commit_decision(JobStore(storage, job_id))).decisions:
                self._checker.check_history(job_id, history)
            self._notify_driver(job_id)

        self._start_client(decide)

    def _notify_driver(self, job_id: str) -> None:
        if (driver := self._find_driver()) is not None and self._world.random.random() < 0.8:
            self._world.kernel.call_later(0.001, driver.process, lambda: driver.handle_event(JobChanged(job_id)))

    def _start_client(self, action: Callable[[Storage], object]) -> Process:
        process, storage = self._world.start_process("client")

        def run_action() -> None:
            with suppress(StorageUnavailableError, JobNotFoundError):
                action(storage)
            process.is_alive = False

        self._world.kernel.start_thread(process, run_action)
        return process
