"""Lists the jobs of a storage directory, with the driver and workers if a driver answers."""

from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from itertools import islice

from partita.client.job import JobClient
from partita.control.client import DriverClient
from partita.control.errors import DriverUnavailableError, VersionMismatchError
from partita.control.messages import DriverStatus
from partita.model.errors import CorruptRecordError, FormatVersionError, JobNotFoundError
from partita.model.job import JobSpec
from partita.model.record import Record
from partita.model.status import JobStatus, WorkerStatus
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.job_index import IndexEntry, is_index_complete, iterate_entries, read_entries
from partita.storage.job_store import JobStore
from partita.storage.layout import get_record_directory
from partita.storage.posix import PosixStorage
from partita.storage.records import skip_inaccessible_job
from partita.storage.submission import list_job_ids, list_open_job_ids


class ClusterOverview(Record, frozen=True):
    driver: DriverStatus | None
    driver_error: str | None
    workers: tuple[WorkerStatus, ...]
    lost_workers: tuple[WorkerStatus, ...]
    jobs: tuple[JobStatus, ...]
    """In the order of submission."""
    job_errors: tuple[str, ...]


def read_overview(storage: PosixStorage, finished_job_limit: int | None) -> ClusterOverview:
    """With finished_job_limit, finished queries are omitted."""
    try:
        with DriverClient(storage) as driver:
            cluster, driver_error = driver.get_cluster_status(), None
    except (DriverUnavailableError, VersionMismatchError) as error:
        cluster, driver_error = None, str(error)
    live_statuses = {status.job_id: status for status in cluster.jobs} if cluster else {}
    job_errors: list[str] = []

    @contextmanager
    def skip_unreadable_job(job_id: str) -> Iterator[None]:
        try:
            with skip_inaccessible_job(storage, job_id, job_errors):
                yield
        except (CorruptRecordError, FormatVersionError, JobNotFoundError) as error:
            job_errors.append(str(error))

    def read_spec(job_id: str) -> JobSpec | None:
        with skip_unreadable_job(job_id):
            return JobStore(storage, job_id).read_spec()
        return None

    def read_status(spec: JobSpec) -> JobStatus | None:
        with skip_unreadable_job(spec.job_id), closing(JobClient(storage, spec)) as job:
            return job.add_saved_task_count(job.read_recorded_status(live_statuses.get(spec.job_id)))
        return None

    job_ids = set(list_job_ids(storage) if finished_job_limit is None else list_open_job_ids(storage))
    job_ids.update(islice(_iterate_finished_job_ids(storage, job_ids.copy()), finished_job_limit or 0))
    specs = sorted(filter(None, storage.run_parallel(read_spec, sorted(job_ids))), key=lambda spec: spec.submitted_at)
    return ClusterOverview(
        driver=cluster.driver if cluster else None,
        driver_error=driver_error,
        workers=cluster.workers if cluster else (),
        lost_workers=cluster.lost_workers if cluster else (),
        jobs=tuple(filter(None, storage.run_parallel(read_status, specs))),
        job_errors=tuple(job_errors),
    )


def _iterate_finished_job_ids(storage: PosixStorage, excluded_ids: set[str]) -> Iterator[str]:
    """Yields the newest first, without queries. Adds each to excluded_ids, because an id can have stale entries."""
    entries: Iterable[IndexEntry] = iterate_entries(storage)
    if not is_index_complete(storage):
        entries = sorted(read_entries(storage, set(list_job_ids(storage)) - excluded_ids), reverse=True)
    with translate_storage_errors():
        for _, kind, job_id in entries:
            if kind != "query" and job_id not in excluded_ids and is_present(storage, get_record_directory(job_id)):
                excluded_ids.add(job_id)
                yield job_id
