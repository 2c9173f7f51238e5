"""Gives each job to a scheduler, leases the workers to the schedulers, and answers for all of them.

Scheduler 0 runs in the driver's process, and is the only one unless a large cluster has many jobs.
"""

import asyncio
import contextlib
import functools
import logging
import math
import os
import socket
import time
from collections.abc import Callable, Coroutine, Iterator
from dataclasses import dataclass
from itertools import chain
from typing import Any

from partita.control.channel import CHANNEL_ERRORS
from partita.control.messages import JobStatusRequest, TimelineRequest, WorkerRegistrationRequest
from partita.control.process import retry_storage_call, run_in_thread, run_until_first_exits
from partita.control.threads import Result
from partita.driver.active_driver import ActiveDriver
from partita.driver.remote_scheduler import RemoteScheduler
from partita.driver.removal_orders import ROUND_SECONDS, select_discarded_files
from partita.driver.scheduler_process import SchedulerSettings
from partita.model.errors import PartitaError, StorageUnavailableError
from partita.model.status import AttemptStatus, JobState, JobStatus, WorkerStatus
from partita.scheduler import leases
from partita.scheduler.config import MAX_SCHEDULER_COUNT, SchedulerConfig
from partita.storage.cleanup import empty_trash, list_discarded_paths
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore
from partita.storage.layout import LOCAL_STORAGE_PREFIX
from partita.storage.lost_job_directories import fail_jobs_without_directory
from partita.storage.replaced_outputs import remove_queued_outputs
from partita.storage.reserve import write_reserved_decisions
from partita.storage.submission import list_open_job_ids
from partita.storage.write_slots import mark_driver_mount

_DISCOVERY_SECONDS = 3.0
_TRASH_POLL_SECONDS = 30.0
_UNDISCOVERABLE_JOB_SECONDS = 30.0
_BALANCE_SECONDS = 0.25
_PLACEMENT_TIMEOUT_SECONDS = 5.0
_TAKEOVER_SECONDS = 30.0
"""For this long after a takeover, the connected workers do not tell whether the cluster is large."""
_UNREPORTED_JOB_SECONDS = 3.0
_INDEX_FILE_NAME = "scheduler-index"
"""In the job directory. Without it, a new driver would not find the job's attempts, and would start them again."""

_logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class _Placement:
    index: int
    submission_id: str


class Coordinator:
    def __init__(self, driver: ActiveDriver, config: SchedulerConfig, engine_version: str) -> None:
        self.driver = driver
        self.storage, self.epoch, self.get_time = driver.storage, driver.epoch, driver.get_time
        self._config = config
        storage, log_level = driver.storage, logging.getLogger("partita").getEffectiveLevel()
        self._settings = SchedulerSettings(
            storage.directory, storage.identity, driver.epoch, config, engine_version, log_level
        )
        self._remotes: dict[int, RemoteScheduler] = {}
        self._placements: dict[str, asyncio.Task[_Placement]] = {}
        self._unfinished_jobs: dict[str, tuple[float, int, leases.JobProfile]] = {}
        """Each with the time of its placement, and its scheduler."""
        self._loads: dict[int, leases.SchedulerLoad] = {}
        self._tasks: set[asyncio.Task[Any]] = set()
        self._outcome: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """Done once one of _tasks has raised, or the epoch is over."""
        self._balancer = leases.LeaseBalancer()
        self._started_at = time.monotonic()

    async def run(self) -> None:
        """Runs until cancelled, or raises the first unexpected error."""
        await run_until_first_exits(
            self._watch_tasks(),
            self._balance_leases(),
            self.driver.run(),
            self.driver.publish_activity(),
            self._discover_jobs(),
            self._poll_trash(functools.partial(empty_trash, skips_claimed=True)),
            self._poll_trash(_remove_queued_outputs),  # It writes guards, which blocks on full storage.
            self._distribute_removals(),
            self._limit_mount_writes(),
            self._fail_undiscoverable_jobs(),
        )

    def get_remote(self, index: int) -> RemoteScheduler:
        """Starts the scheduler's process if it has none yet."""
        if index not in self._remotes:
            self._remotes[index] = RemoteScheduler(index, self._settings)
            self._start_task(self._remotes[index].run())
        return self._remotes[index]

    def notify_job(self, job_id: str) -> None:
        """Has the job's scheduler read its history."""
        if (placement := self._find_placement(job_id, may_be_new=True)) is None:
            self.driver.notify_job(job_id)
        else:
            placement.add_done_callback(lambda _: self._notify_scheduler(job_id, placement))

    async def get_job_status(self, job_id: str, wait_seconds: float = 0) -> JobStatus | None:
        if (remote := await self._find_remote(job_id, may_place=wait_seconds > 0)) is None:
            return await self.driver.wait_for_status(job_id, wait_seconds)
        last_status = next((status for status in remote.report.jobs if status.job_id == job_id), None)
        request = JobStatusRequest(job_id, wait_seconds)
        status: JobStatus | None = await _ask_remote(remote, request, JobStatus | None, last_status)
        return status

    async def get_timeline(self, job_id: str) -> list[AttemptStatus]:
        if (remote := await self._find_remote(job_id, may_place=False)) is None:
            return self.driver.scheduler.get_timeline(job_id)
        return list(await _ask_remote(remote, TimelineRequest(job_id), list[AttemptStatus], []))

    async def has_worker(self, request: WorkerRegistrationRequest) -> bool:
        if not request.scheduler_index:
            return self.driver.has_worker(request.worker_id)
        return bool(await _ask_remote(self.get_remote(request.scheduler_index), request, bool, True))

    def list_job_statuses(self) -> list[JobStatus]:
        """Two schedulers may have run a job with one id. The latest run counts."""
        statuses = self.driver.scheduler.list_job_statuses()
        if not self._remotes:
            return statuses
        statuses += (status for remote in self._iterate_remotes() for status in remote.report.jobs)
        statuses.sort(key=lambda status: (status.finished_at or math.inf, status.started_at or math.inf))
        return list({status.job_id: status for status in statuses}.values())

    def list_states_without_status(self) -> list[JobState]:
        states = (state for remote in self._iterate_remotes() for state in remote.report.states_without_status)
        return [*self.driver.scheduler.list_states_without_status(), *states]

    def list_worker_statuses(self) -> list[WorkerStatus]:
        """A worker that has moved also drains at its earlier schedulers."""
        statuses = self.driver.scheduler.list_worker_statuses()
        if not self._remotes:
            return statuses
        statuses += (status for remote in self._iterate_remotes() for status in remote.report.workers)
        statuses.sort(key=lambda status: (status.worker_id, status.state != "draining"))
        return list({status.worker_id: status for status in statuses}.values())

    def list_lost_workers(self, since: float = 0.0) -> list[WorkerStatus]:
        statuses = self.driver.scheduler.list_lost_workers()
        if self._remotes:
            statuses += (status for remote in self._iterate_remotes() for status in remote.report.lost_workers)
            live_ids = {status.worker_id for status in self.list_worker_statuses()}
            statuses = list({item.worker_id: item for item in statuses if item.worker_id not in live_ids}.values())
        return [status for status in statuses if (status.lost_at or 0.0) >= since]

    def _start_task(self, coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
        def forget_task(task: asyncio.Task[Result]) -> None:
            self._tasks.remove(task)
            if not (task.cancelled() or self._outcome.done()) and (error := task.exception()):
                self._outcome.set_exception(error)

        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(forget_task)
        if self._outcome.done():
            task.cancel()
        return task

    async def _watch_tasks(self) -> None:
        try:
            await self._outcome
        finally:
            for task in self._tasks:
                task.cancel()

    def _iterate_remotes(self) -> Iterator[RemoteScheduler]:
        return (remote for remote in self._remotes.values() if remote.is_usable)

    def _find_placement(self, job_id: str, may_be_new: bool = False) -> asyncio.Task[_Placement] | None:
        """Returns None if the job belongs to scheduler 0 without a placement, which costs storage calls."""
        previous, scheduler = self._placements.get(job_id), self.driver.scheduler
        if previous is None:
            is_takeover = self.epoch.epoch > 1 and time.monotonic() - self._started_at < _TAKEOVER_SECONDS
            is_large = bool(self._remotes) or scheduler.count_slots() >= self._config.min_leased_slot_count
            is_due = (is_takeover or is_large) and not scheduler.has_job(job_id)
        else:  # The job may have been resumed, or its id reused.
            is_due = may_be_new and previous.done() and bool(self._remotes) and job_id not in self._unfinished_jobs
        if is_due:
            self._placements[job_id] = self._start_task(
                self._place_job(job_id, previous.result() if previous else None)
            )
        return self._placements.get(job_id)

    async def _find_remote(self, job_id: str, may_place: bool) -> RemoteScheduler | None:
        placement = self._find_placement(job_id) if may_place else self._placements.get(job_id)
        return self._get_usable_remote((await asyncio.shield(placement)).index) if placement else None

    def _get_usable_remote(self, index: int) -> RemoteScheduler | None:
        return remote if index and (remote := self.get_remote(index)).is_usable else None

    def _notify_scheduler(self, job_id: str, placement: asyncio.Task[_Placement]) -> None:
        if not self._outcome.done():
            (self._get_usable_remote(placement.result().index) or self.driver).notify_job(job_id)

    async def _place_job(self, job_id: str, previous: _Placement | None) -> _Placement:
        """Scheduler 0 gets a job whose records cannot be read in time, and reports the cause."""
        store = JobStore(self.storage, job_id)
        try:
            reading = run_in_thread(_read_placement, store, self._config)
            submission_id, index, profile = await asyncio.wait_for(reading, _PLACEMENT_TIMEOUT_SECONDS)
        except (PartitaError, OSError):  # Includes TimeoutError.
            return previous or _Placement(0, "")
        if previous is not None and previous.submission_id in ("", submission_id):
            index = previous.index
        elif index is None and len(slot_counts := self._list_leased_slot_counts()) > 1:
            placed_jobs = [item[1:] for item in self._unfinished_jobs.values()]
            index = leases.choose_scheduler(profile, placed_jobs, slot_counts, self._config)
            run_in_thread(_try_write_index, store, index)
        if index is not None and previous is None:
            _logger.info("job placed", extra={"job_id": job_id, "scheduler_index": index})
        self._unfinished_jobs[job_id] = time.monotonic(), index or 0, profile
        return _Placement(index or 0, submission_id)

    def _list_leased_slot_counts(self) -> list[int]:
        """Has one item for each scheduler that the cluster's size and this machine's cores permit."""
        workers = leases.list_common_workers(self._loads or {0: self.driver.scheduler.get_load()})
        counts = [sum(item.slot_count for item in workers.get(i, ())) for i in range(MAX_SCHEDULER_COUNT)]
        slot_count = self._balancer.count_slots(chain(*workers.values()))
        if slot_count < self._config.min_leased_slot_count:
            return counts[:1]
        return counts[: min(slot_count // self._config.slots_per_scheduler, len(os.sched_getaffinity(0)))]

    async def _balance_leases(self) -> None:
        while True:
            await asyncio.sleep(_BALANCE_SECONDS)
            if self._remotes:
                self._loads = {0: self.driver.scheduler.get_load()}
                self._loads |= {index: item.report.load for index, item in self._remotes.items() if item.is_current}
                self._synchronize_schedulers()
            self._forget_finished_jobs()

    def _synchronize_schedulers(self) -> None:
        self.driver.activity.has_worker_message |= any(load.workers for index, load in self._loads.items() if index)
        moves = self._balancer.plan_moves(self._loads, time.monotonic())
        slot_count = self._balancer.count_slots(worker for load in self._loads.values() for worker in load.workers)
        sizes = dict.fromkeys(self._unfinished_jobs, math.inf)
        sizes |= {job_id: size for load in self._loads.values() for job_id, size in load.job_sizes.items()}
        for index in (0, *self._remotes):
            request = leases.SyncRequest(slot_count, sizes, moves.get(index, {}))
            (self._remotes.get(index) or self.driver).synchronize(request)

    def _forget_finished_jobs(self) -> None:
        loads, now = self._loads.values(), time.monotonic()
        self._unfinished_jobs = {
            job_id: item
            for job_id, item in self._unfinished_jobs.items()
            if now - item[0] < _UNREPORTED_JOB_SECONDS
            or self.driver.scheduler.is_running(job_id)
            or any(job_id in load.job_sizes for load in loads)
        }

    async def _discover_jobs(self) -> None:
        """Finds the submissions, cancellations and resumptions of clients that reached storage but no driver."""
        while True:
            with contextlib.suppress(StorageUnavailableError):
                for job_id in await run_in_thread(list_open_job_ids, self.storage):
                    self.notify_job(job_id)
                await run_in_thread(write_reserved_decisions, self.storage)
            await asyncio.sleep(_DISCOVERY_SECONDS)

    async def _poll_trash(self, remove: Callable[[Storage], object]) -> None:
        while True:
            await asyncio.sleep(_TRASH_POLL_SECONDS)
            with contextlib.suppress(StorageUnavailableError):
                await run_in_thread(self.driver.call_removal_function, remove)

    async def _limit_mount_writes(self) -> None:
        """A local run has no other job whose removal could free space."""
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as marker:
            if LOCAL_STORAGE_PREFIX not in self.storage.directory:
                await run_in_thread(mark_driver_mount, self.storage.directory, marker)
            await asyncio.Event().wait()

    async def _distribute_removals(self) -> None:
        """The workers get the files of each directory that has stayed in the trash for a whole round."""
        directory_paths: list[str] = []
        while True:
            await asyncio.sleep(ROUND_SECONDS)
            with contextlib.suppress(OSError, StorageUnavailableError):
                previous_paths = set(directory_paths)
                directory_paths = await run_in_thread(list_discarded_paths, self.storage)
                if old_paths := [path for path in directory_paths if path in previous_paths]:
                    select = functools.partial(select_discarded_files, directory_paths=old_paths)
                    self.driver.send_removal_orders(await run_in_thread(self.driver.call_removal_function, select))

    async def _fail_undiscoverable_jobs(self) -> None:
        """Runs once, after the clients that wait for such a job have had time to name it to this driver."""
        await asyncio.sleep(_UNDISCOVERABLE_JOB_SECONDS)
        known_job_ids = [status.job_id for status in self.list_job_statuses()]
        await retry_storage_call(fail_jobs_without_directory, self.storage, known_job_ids)
        await asyncio.Event().wait()


async def _ask_remote(remote: RemoteScheduler, request: Any, reply_type: Any, default: object) -> Any:
    """Returns default after a short delay if the process does not answer. It is then replaced."""
    with contextlib.suppress(*CHANNEL_ERRORS):
        async with asyncio.timeout(getattr(request, "wait_seconds", 0) + _PLACEMENT_TIMEOUT_SECONDS):
            return await remote.send_request(request, reply_type)
    await asyncio.sleep(_BALANCE_SECONDS)
    return default


def _read_placement(store: JobStore, config: SchedulerConfig) -> tuple[str, int | None, leases.JobProfile]:
    spec, index = store.read_spec(), None
    with contextlib.suppress(FileNotFoundError, ValueError):
        index = int(store.storage.read_record(f"{store.job_directory}/{_INDEX_FILE_NAME}")) % MAX_SCHEDULER_COUNT
    return spec.submission_id, index, leases.build_job_profile(store.read_plan(), spec.priority, config)


def _try_write_index(store: JobStore, index: int) -> None:
    with contextlib.suppress(OSError, StorageUnavailableError):
        store.storage.create_inline_record(f"{store.job_directory}/{_INDEX_FILE_NAME}", b"%d" % index)


def _remove_queued_outputs(storage: Storage) -> None:
    remove_queued_outputs(storage, time.time())
