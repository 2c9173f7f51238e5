"""Creates jobs and finds them. A job id is used once: its specification and decisions are never deleted."""

import itertools
import operator
import os
import pwd
import re
import secrets
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from operator import attrgetter

import msgspec
import xxhash

from partita.model.errors import JobNotFoundError, UsageError
from partita.model.functions import PythonFunction
from partita.model.input_record import InputRecord
from partita.model.job import DEFAULT_STALL_TIMEOUT_SECONDS, FORMAT_VERSION, JobSpec
from partita.model.plan import PlannedJob
from partita.model.settings import JobSettings
from partita.model.version import RESULT_VERSION
from partita.storage import layout
from partita.storage.cleanup import clean_up_job, remove_tree
from partita.storage.commit_tickets import (
    create_record_permits,
    create_ticket,
    generate_private_directory,
    generate_ticket_path,
    remove_ticket,
    remove_ticket_if_full,
)
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.function_files import store_function_files
from partita.storage.interface import Storage, is_present, list_if_present, translate_storage_errors
from partita.storage.job_index import add_entries, build_entry
from partita.storage.job_store import JobStore
from partita.storage.listings import encode_listings
from partita.storage.records import encode_record

_encode_value = msgspec.msgpack.Encoder().encode
_get_file_identity = attrgetter("path", "size_bytes", "footer_hash", "key_range", "table_file")
"""Without the version, because a resumed job accepts a restored file."""


def generate_job_id() -> str:
    return f"{time.strftime('%Y%m%d-%H%M%S', time.gmtime())}-{secrets.token_hex(4)}"


def is_generated_job_id(job_id: str) -> bool:
    return re.fullmatch(r"[0-9]{8}-[0-9]{6}-[0-9a-f]{8}", job_id) is not None


def build_job_spec(
    job_id: str,
    script: str,
    settings: JobSettings,
    planned_job: PlannedJob,
    *,
    partita_version: str,
    overwrite: bool = False,
    force: bool = False,
    priority: int = 0,
    stall_timeout_seconds: float = DEFAULT_STALL_TIMEOUT_SECONDS,
    max_bad_files: int = 0,
    input_identity: str = "",
) -> JobSpec:
    """input_identity enters the fingerprint, for what the listings lack, such as schemas and UDF code."""
    layout.validate_job_id(job_id)
    plan = planned_job.plan
    identity = (FORMAT_VERSION, plan.engine_version, script, settings, plan.sink.path, overwrite, input_identity)
    fingerprint = xxhash.xxh3_128(msgspec.msgpack.encode((identity, list(map(len, planned_job.listings)))))
    for file in itertools.chain.from_iterable(planned_job.listings):
        fingerprint.update(_encode_value(_get_file_identity(file)))
    return JobSpec(
        job_id=job_id,
        script=script,
        settings=settings,
        output_path=plan.sink.path,
        overwrite=overwrite,
        priority=priority,
        stall_timeout_seconds=stall_timeout_seconds,
        user=get_user_name(),
        submitted_at=time.time(),
        partita_version=partita_version,
        engine_version=plan.engine_version,
        fingerprint=fingerprint.hexdigest(),
        pins_clock=plan.pins_clock,
        force=force,
        max_bad_files=max_bad_files,
        result_version=RESULT_VERSION,
    )


def get_user_name() -> str:
    """Not $USER, which su and setpriv can leave unchanged."""
    try:
        return pwd.getpwuid(os.geteuid()).pw_name
    except KeyError:  # A container may run under a user id that has no name.
        return str(os.geteuid())


@translate_storage_errors()
def submit_job(
    storage: Storage, spec: JobSpec, planned_job: PlannedJob, input_record: InputRecord | None = None
) -> JobSpec:
    """Create the job unless its id is taken, and return the specification that holds the id.

    The result differs from spec if an identical job was submitted earlier; a different job raises UsageError.
    After StorageUnavailableError the job may exist, and the call may be repeated.
    """
    store = JobStore(storage, spec.job_id)
    try:
        winner = store.read_spec()
    except JobNotFoundError:
        spec = msgspec.structs.replace(spec, ticket_path=generate_ticket_path(storage, spec))
        files = {
            layout.SPEC_NAME: encode_record(spec),
            layout.PLAN_NAME: encode_record(planned_job.plan),
            layout.LISTINGS_NAME: encode_listings(planned_job.listings),
        }
        if input_record:
            files[layout.INPUT_RECORD_NAME] = encode_record(input_record)
        with remove_ticket_if_full(storage, spec.ticket_path):
            winner = _create_job(store, spec, files, planned_job.plan.functions)
        if winner.ticket_path != spec.ticket_path:
            remove_ticket(storage, spec.ticket_path)
    storage.sync_directory(layout.JOBS_DIRECTORY)
    if winner.fingerprint != spec.fingerprint:
        raise UsageError(
            f"job id {spec.job_id!r} belongs to a job with a different script, settings or input, "
            f"submitted by {winner.user}. Choose another --job-id."
        )
    return winner


@translate_storage_errors()
def list_job_ids(storage: Storage) -> list[str]:
    return sorted(filter(layout.is_valid_job_id, list_if_present(storage, layout.JOBS_DIRECTORY)))


@translate_storage_errors()
def list_open_job_ids(storage: Storage) -> list[str]:
    """The jobs that still have a job directory: running, publishing, failed, or final but not cleaned up."""
    prefix = layout.JOB_DIRECTORY_PREFIX
    names = sorted(name.removeprefix(prefix) for name in list_if_present(storage, "") if name.startswith(prefix))
    job_ids = list(filter(layout.is_valid_job_id, names))
    paths = list(map(layout.get_record_directory, job_ids))
    are_submitted = storage.run_parallel(partial(is_present, storage), paths, is_latency_bound=True)
    return list(itertools.compress(job_ids, are_submitted))


def _create_job(
    store: JobStore, spec: JobSpec, files: Mapping[str, bytes], functions: Sequence[PythonFunction]
) -> JobSpec:
    storage, submission_id = store.storage, spec.submission_id
    private_directory = generate_private_directory(storage)

    def write_records() -> None:
        storage.create_directory(private_directory)
        with storage.open_directory(private_directory) as directory:
            steps: list[Callable[[], None]] = [
                partial(write_spec_and_ticket, directory),
                partial(create_record_permits, storage, private_directory, spec.ticket_path),
                *(partial(write_record, directory, name) for name in files if name != layout.SPEC_NAME),
            ]
            directory.run_parallel(operator.call, steps, min_items_per_thread=1)
            directory.sync_directory("")

    def write_record(directory: Storage, name: str) -> None:
        """The variables of a function may hold a key."""
        directory.write_file(name, files[name], is_secret=name == layout.PLAN_NAME and bool(functions))

    def write_spec_and_ticket(directory: Storage) -> None:
        directory.write_file(layout.SPEC_NAME, files[layout.SPEC_NAME])
        with suppress(FileExistsError):  # A resent link.
            directory.link(layout.SPEC_NAME, layout.SUBMISSION_PREFIX + submission_id)
        directory.sync_directory("")
        create_ticket(storage, spec.ticket_path)

    def create_job_directory() -> None:
        """Only submission does this, so no late attempt or old driver can undo the cleanup."""
        storage.create_directory(store.job_directory)
        store_function_files(storage, store.job_directory, functions)
        storage.sync_directory("")

    steps: list[Callable[[], None]] = [write_records, create_job_directory]
    if layout.LOCAL_STORAGE_PREFIX not in storage.resolve_path(""):  # A local run keeps no finished jobs.
        steps.append(partial(add_entries, storage, [build_entry(spec)]))
    storage.run_parallel(operator.call, steps, min_items_per_thread=1)
    reach_crash_point(CrashPoint.SUBMIT_BEFORE_RENAME)
    try:
        storage.rename(private_directory, store.record_directory)
    except OSError as rename_error:
        try:
            winner = store.read_spec()
        except JobNotFoundError:
            raise rename_error from None
        if winner.submission_id != submission_id:  # Otherwise a cached entry of the old name may lead to the job.
            with suppress(OSError):
                remove_tree(storage, private_directory)
        clean_up_job(store, store.read_history())  # The winner may have finished before this call's create_directory.
        return winner
    reach_crash_point(CrashPoint.SUBMIT_AFTER_RENAME)
    return store.read_spec()
