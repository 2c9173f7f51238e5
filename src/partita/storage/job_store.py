"""Reads and commits the records of one job."""

import heapq
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import partial
from typing import NamedTuple

from partita.model.assignment import Assignment
from partita.model.errors import CorruptRecordError, EarlierReleaseError, JobNotFoundError, StorageUnavailableError
from partita.model.input_record import InputRecord
from partita.model.job import (
    CorruptTaskRecord,
    JobHistory,
    JobSpec,
    RunDecision,
    TaskCommit,
    TaskManifest,
    TaskRecord,
    TaskSplit,
)
from partita.model.listing import PackedListing
from partita.model.plan import InputFile, Plan
from partita.model.plan_summary import ListedFile, PlanSummary, SourceSummary
from partita.storage import layout
from partita.storage.blocked_writes import FAILOVER_SECONDS, limit_blocked_writes
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage, is_present, list_if_present, read_if_present, translate_storage_errors
from partita.storage.listings import decode_listed_files, decode_listings
from partita.storage.mount_points import check_mounted
from partita.storage.records import (
    RECOMPUTABLE_RECORD_ERRORS,
    Value,
    create_exclusively,
    decode_record,
    encode_record,
    frame_payload,
    read_recomputable_record,
    read_task_content,
    try_create_inline,
    unframe_payload,
)
from partita.storage.reserve import (
    find_reserved_decision,
    get_reserved_path,
    has_reserved_record,
    ignore_full_storage,
    retry_with_reserved_inodes,
)

_MAX_ADAPTIVE_GENERATION_COUNT = 8
_HIDDEN_RECORD_DELAYS = (0.2, 1.0, 2.0, 4.0, 8.0, 8.0, 8.0)
"""In seconds. Their sum exceeds a FUSE client's cache timeout of up to 30 s for failed lookups."""
_HIDDEN_RECORD_COMMIT = TaskCommit("unknown", None, "storage error: the task record exists, but its lookup fails")
_SORT_RUN_LENGTH = 20_000
_TASK_CRASH_POINTS = {
    TaskManifest: (CrashPoint.TASK_BEFORE_LINK, CrashPoint.TASK_AFTER_LINK),
    TaskSplit: (CrashPoint.SPLIT_BEFORE_LINK, CrashPoint.SPLIT_AFTER_LINK),
}


class SavedWork(NamedTuple):
    task_records: list[TaskRecord]
    """Of all generations, ordered by generation."""
    adaptive_records: dict[str, bytes]


class JobStore:
    """Threads may share it. Task ids and adaptive record names must be valid file names.

    A job id is free again if someone removes its records, so a store is bound to one submission: submission_id, or
    else the first that it reads. It raises JobNotFoundError if the id has come to name another.

    Methods raise StorageUnavailableError unless stated otherwise, and may then be repeated.
    """

    def __init__(self, storage: Storage, job_id: str, submission_id: str = "") -> None:
        layout.validate_job_id(job_id)
        self.submission_id = submission_id
        self.storage = storage
        self.job_id = job_id
        self.record_directory = layout.get_record_directory(job_id)
        self.job_directory = layout.get_job_directory(job_id)
        """Relative to the storage directory. Attempts create files in it, and never the directory itself."""
        self.cached_spec: JobSpec | None = None
        """Set by read_spec, and by the call that binds the store to a submission."""

    @translate_storage_errors()
    def read_spec(self) -> JobSpec:
        """Raises JobNotFoundError."""
        try:
            with self.storage.open_directory(layout.JOBS_DIRECTORY) as directory, suppress(FileNotFoundError):
                directory.revalidate(self.job_id)
                return self._decode_spec(directory.read_file(f"{self.job_id}/{layout.SPEC_NAME}"))
        except FileNotFoundError:
            check_mounted(self.storage.resolve_path(layout.JOBS_DIRECTORY))
        raise JobNotFoundError(self.job_id)

    def read_plan(self) -> Plan:
        """Raises EarlierReleaseError."""
        if self.read_spec().is_from_earlier_release:
            raise EarlierReleaseError(self.job_id)
        return self._read_submitted_record(layout.PLAN_NAME, Plan)

    def read_running_plan(self) -> Plan:
        """For a job that a driver of this release runs. It spares each worker's mount the open of the specification."""
        try:
            return self._read_submitted_record(layout.PLAN_NAME, Plan)
        except (JobNotFoundError, StorageUnavailableError):  # The mount may have cached an earlier job's directory.
            return self.read_plan()

    def read_listings(self) -> tuple[PackedListing, ...]:
        """Only for a job of this release. gc removes the listings of a finished job."""
        return decode_listings(*self._read_listing_record())

    @translate_storage_errors()
    def read_input_record(self) -> InputRecord | None:
        """Includes the files that the latest run reads in place of listed ones. None if it is absent or damaged."""
        if not (spec := self.cached_spec or self.read_spec()).input_set_digest:
            return None
        with self.open_record_directory() as directory:
            data = read_recomputable_record(directory, layout.INPUT_RECORD_NAME)
        try:
            record: InputRecord = decode_record(layout.INPUT_RECORD_NAME, data or b"", InputRecord)
        except RECOMPUTABLE_RECORD_ERRORS:
            return None
        versions = self.read_history().get_run_options(spec).replaced_files
        return record.add_files(InputFile(path, planned_version=version) for path, version in versions.items())

    def read_plan_summary(self) -> PlanSummary:
        return self._read_submitted_record(layout.PLAN_NAME, PlanSummary)

    def read_submitted_inputs(self) -> list[tuple[SourceSummary, list[ListedFile]]]:
        """For a job of an earlier release. Omits the files of the table that the job replaces."""
        listings = decode_listed_files(*self._read_listing_record())
        inputs = zip(self.read_plan_summary().sources, listings, strict=True)
        return [(source, listing) for source, listing in inputs if source.format != "table"]

    def commit_task(self, record: TaskManifest | TaskSplit) -> TaskCommit:
        """Compete for the name of the record's task and generation. A storage error is the outcome "unknown".

        Every file that a manifest names must already be fsynced. Repeating the call with the same record is safe.
        """
        if isinstance(record, TaskManifest):
            reach_crash_point(CrashPoint.TASK_BEFORE_WRITE)
        data = encode_record(record)
        name = self._format_name(record.task_id, record.generation, layout.TASK_SUFFIX)
        try:
            winner = self._create_record(name, data, _TASK_CRASH_POINTS[type(record)])
        except FileExistsError:
            return _HIDDEN_RECORD_COMMIT
        except OSError as error:
            return TaskCommit("unknown", None, f"storage error: {error}")
        if winner == data:
            return TaskCommit("won", record)
        return TaskCommit("lost", _decode_task_record(record.task_id, record.generation, winner))

    def commit_task_until_visible(self, manifest: TaskManifest, sleep: Callable[[float], object]) -> TaskCommit:
        """Repeat commit_task while a cached failed lookup hides the winner, because a retry would execute the task.

        Each link reaches the file service, so manifest wins if the winner's record is lost in the meantime.
        """
        for delay in _HIDDEN_RECORD_DELAYS:
            if (commit := self.commit_task(manifest)) is not _HIDDEN_RECORD_COMMIT:
                return commit
            sleep(delay)
        return self.commit_task(manifest)

    @translate_storage_errors()
    def find_assigned_record(self, assignment: Assignment, sleep: Callable[[float], object]) -> TaskRecord | None:
        """Like read_task_record, but wait while the listing has a record that a cached failed lookup hides."""
        task_id, generation = assignment.attempt.task_id, assignment.attempt.generation
        record = self.read_task_record(task_id, generation)
        if record or not (assignment.is_repeated and self.storage.may_hide_entries()):
            return record
        name = self._format_name(task_id, generation, layout.TASK_SUFFIX)
        if name not in self.storage.list_directory(self.job_directory):
            return None
        for delay in _HIDDEN_RECORD_DELAYS:
            sleep(delay)
            if record := self.read_task_record(task_id, generation):
                return record
        raise StorageUnavailableError(_HIDDEN_RECORD_COMMIT.error)

    @translate_storage_errors()
    def read_task_record(self, task_id: str, generation: int) -> TaskRecord | None:
        with self.storage.open_directory(self.job_directory) as directory:
            data = read_task_content(directory, self._format_name(task_id, generation, layout.TASK_SUFFIX))
        return None if data is None else _decode_task_record(task_id, generation, data)

    @translate_storage_errors()
    def commit_adaptive_record(self, name: str, content: bytes) -> bytes:
        """Compete for the name and return the winner's content, which the caller must use in place of its own."""
        crash_points = (CrashPoint.ADAPTIVE_BEFORE_LINK, CrashPoint.ADAPTIVE_AFTER_LINK)
        for generation in range(_MAX_ADAPTIVE_GENERATION_COUNT):
            record_name = self._format_name(name, generation, layout.ADAPTIVE_SUFFIX)
            winner = self._create_record(record_name, frame_payload(content), crash_points)
            with suppress(*RECOMPUTABLE_RECORD_ERRORS):
                return unframe_payload(record_name, winner)
        raise CorruptRecordError(f"{self.job_directory}/{record_name}", "and so is each earlier generation")

    @translate_storage_errors()
    def create_marker(self, name: str) -> None:
        """Add an adaptive record without content, which needs no free space."""
        file_name = self._format_name(name, 0, layout.MARKER_SUFFIX)
        with self.storage.open_directory(self.job_directory) as directory:
            with ignore_full_storage():
                directory.create_empty_file(file_name)
            if not is_present(directory, file_name):  # A link needs no inode.
                directory.link(self.storage.resolve_path(f"{self.record_directory}/{layout.SPEC_NAME}"), file_name)
            directory.sync_directory("")

    @translate_storage_errors()
    def write_checkpoint(self, records: Sequence[TaskRecord]) -> None:
        """Copy committed records into one file, which spares load_saved_work an open for each."""
        name = self._format_name(self.storage.generate_token(), 0, layout.CHECKPOINT_SUFFIX)
        self.storage.write_file(f"{self.job_directory}/{name}", encode_record(records))

    @translate_storage_errors()
    def count_saved_tasks(self) -> int:
        """Count the tasks that have a manifest or a split, with one listing."""
        submission_id = self._get_submission_id()
        names = (name for name in list_if_present(self.storage, self.job_directory) if submission_id in name)
        return len({layout.parse_record_name(name)[0] for name in names if name.endswith(layout.TASK_SUFFIX)})

    @translate_storage_errors()
    def load_saved_work(self) -> SavedWork:
        """Read all task and adaptive records in parallel.

        The listing is only a hint: a record that it misses is found when a later commit loses to it.
        """
        suffixes = (layout.TASK_SUFFIX, layout.ADAPTIVE_SUFFIX)
        submission_id = self._get_submission_id()
        with self.storage.open_directory(self.job_directory) as directory:
            all_names = _sort_names([name for name in directory.list_directory("") if submission_id in name])
            copies = {
                self._format_name(record.task_id, record.generation, layout.TASK_SUFFIX): record
                for record in _read_checkpoints(directory, all_names)
            }
            names = [name for name in all_names if name.endswith(suffixes) and name not in copies]
            contents = directory.run_parallel(
                lambda name: read_task_content(directory, name), names, is_latency_bound=True
            )
        markers = {layout.parse_record_name(name)[0]: b"" for name in all_names if name.endswith(layout.MARKER_SUFFIX)}
        saved_work = SavedWork([copies[name] for name in all_names if name in copies], markers)
        for name, data in zip(names, contents, strict=True):
            if data is None:
                continue
            subject, generation = layout.parse_record_name(name)
            if name.endswith(layout.TASK_SUFFIX):
                saved_work.task_records.append(_decode_task_record(subject, generation, data))
            else:
                with suppress(*RECOMPUTABLE_RECORD_ERRORS):
                    saved_work.adaptive_records[subject] = unframe_payload(name, data)
        saved_work.task_records.sort(key=lambda record: record.generation)
        return saved_work

    @translate_storage_errors()
    def read_history(self, known_history: JobHistory | None = None) -> JobHistory:
        """Read the decisions that follow known_history. An unknown job id has an empty history: use read_spec."""
        try:
            with self.open_record_directory() as directory:
                return self._read_decisions(directory, known_history or JobHistory())
        except FileNotFoundError:
            return known_history or JobHistory()

    @translate_storage_errors()
    def read_existing_history(self) -> JobHistory:
        """Unlike read_history, raises StorageUnavailableError if the job is absent, as while the mount is missing."""
        with self.open_record_directory() as directory:
            return self._read_decisions(directory, JobHistory())

    def read_decision_time(self, history: JobHistory) -> float:
        """A reserved decision has no time, but linking it changed the record directory. Raises OSError."""
        return history.decisions[-1].decided_at or self.storage.get_info(self.record_directory).modified_at

    def commit_decision(self, history: JobHistory, decision: RunDecision) -> JobHistory:
        """Compete for the record that follows history, and return the job's current history.

        The decision won if the result holds it at index len(history.decisions). Nothing is written if the state of
        history does not allow the decision.
        """
        if not history.allows(decision):
            return self.read_history(history)
        return self.append_decision(
            history, decision, (CrashPoint.DECISION_BEFORE_LINK, CrashPoint.DECISION_AFTER_LINK)
        )

    @translate_storage_errors()
    def link_reserved_decision(self, decision: RunDecision) -> JobHistory:
        """Like commit_latest_decision, with the reserved record of the decision's type, which needs no write."""
        history = self.read_existing_history()
        while history.allows(decision):
            with self.open_record_directory() as directory:
                with suppress(FileExistsError):
                    self._link_reserved_record(directory, get_reserved_path(decision), _format_decision_name(history))
                previous_history, history = history, self._read_decisions(directory, history)
            if history == previous_history:
                raise StorageUnavailableError(f"the decision of job {self.job_id} is absent after its link")
        return history

    def commit_latest_decision(self, decision: RunDecision) -> JobHistory:
        """For cancel and resume: compete until the decision wins or the job's state no longer allows it."""
        self.read_spec()
        history = self.read_existing_history()
        while history.allows(decision):
            index = len(history.decisions)
            history = self.commit_decision(history, decision)
            if history.decisions[index] == decision:
                break
        return history

    @translate_storage_errors()
    def append_decision(
        self, history: JobHistory, decision: RunDecision, crash_points: tuple[CrashPoint, CrashPoint]
    ) -> JobHistory:
        """commit_decision without the state check, for the outcome of publish_output."""
        name = _format_decision_name(history)
        with self.open_record_directory() as directory:
            try:
                # A reserved record lacks the decision's message, so it must not replace a write that is only slow.
                with limit_blocked_writes(has_reserved_record(decision), FAILOVER_SECONDS):
                    data = create_exclusively(directory, name, encode_record(decision), crash_points)
            except OSError as error:
                if (reserved_path := find_reserved_decision(decision, error)) is None:
                    raise
                with suppress(OSError):
                    self._link_reserved_record(directory, reserved_path, name)
                if (current_history := self._read_decisions(directory, history)) == history:
                    raise
                return current_history
            return self._read_decisions(directory, self._add_decision(history, data))

    @translate_storage_errors()
    def _read_submitted_record(self, name: str, record_type: type[Value]) -> Value:
        with self.open_record_directory() as directory:
            return decode_record(f"{self.record_directory}/{name}", directory.read_file(name), record_type)

    @translate_storage_errors()
    def _read_listing_record(self) -> tuple[str, bytes]:
        with self.open_record_directory() as directory:
            return f"{self.record_directory}/{layout.LISTINGS_NAME}", directory.read_file(layout.LISTINGS_NAME)

    def _link_reserved_record(self, directory: Storage, path: str, name: str) -> None:
        retry_with_reserved_inodes(self.storage, partial(directory.link, self.storage.resolve_path(path), name))

    def _create_record(self, name: str, data: bytes, crash_points: tuple[CrashPoint, CrashPoint]) -> bytes:
        """Compete for a name in the job directory, and return the winner's content."""
        arguments = (self.storage, f"{self.job_directory}/{name}", data, crash_points)
        winner = try_create_inline(*arguments)
        return create_exclusively(*arguments, read_winner=read_task_content) if winner is None else winner

    def _get_submission_id(self) -> str:
        return self.submission_id or self.read_spec().submission_id

    def _format_name(self, subject: str, generation: int, suffix: str) -> str:
        return layout.format_record_name(subject, self._get_submission_id(), generation, suffix)

    @contextmanager
    def open_record_directory(self) -> Iterator[Storage]:
        """A record directory belongs to one submission for its lifetime, so one check covers all calls on it."""
        with self.storage.open_directory(self.record_directory) as directory:
            if not (self.submission_id and is_present(directory, layout.SUBMISSION_PREFIX + self.submission_id)):
                self._decode_spec(directory.read_file(layout.SPEC_NAME))
            yield directory

    def _decode_spec(self, data: bytes) -> JobSpec:
        spec: JobSpec = decode_record(f"{self.record_directory}/{layout.SPEC_NAME}", data, JobSpec)
        self.submission_id = self.submission_id or spec.submission_id
        if spec.submission_id != self.submission_id:
            self.storage.revalidate(self.record_directory)  # In case the cached entry is the outdated one.
            raise JobNotFoundError(self.job_id)
        self.cached_spec = spec
        return spec

    def _read_decisions(self, directory: Storage, history: JobHistory) -> JobHistory:
        known_count = len(history.decisions)
        while not history.is_final:
            data = read_if_present(directory, _format_decision_name(history))
            if data is None:
                break
            history = self._add_decision(history, data)
        if len(history.decisions) > known_count:
            # The writer may have died between link and fsync, and callers act irreversibly on the result.
            directory.sync_directory("")
        return history

    def _add_decision(self, history: JobHistory, data: bytes) -> JobHistory:
        path = f"{self.record_directory}/{_format_decision_name(history)}"
        return JobHistory((*history.decisions, decode_record(path, data, RunDecision)))


def _format_decision_name(history: JobHistory) -> str:
    return f"{layout.DECISION_PREFIX}{len(history.decisions)}"


def _sort_names(names: Sequence[str]) -> list[str]:
    """Sorts in runs, because sorted() holds the GIL."""
    runs = (sorted(names[start : start + _SORT_RUN_LENGTH]) for start in range(0, len(names), _SORT_RUN_LENGTH))
    return list(heapq.merge(*runs))


def _read_checkpoints(directory: Storage, names: Sequence[str]) -> list[TaskRecord]:
    """An incomplete or damaged checkpoint is ignored. Decoding in 32 threads would starve a driver's event loop."""
    checkpoint_names = [name for name in names if name.endswith(layout.CHECKPOINT_SUFFIX)]
    contents = directory.run_parallel(
        partial(read_recomputable_record, directory), checkpoint_names, is_latency_bound=True
    )
    records: list[TaskRecord] = []
    for name in reversed(checkpoint_names):
        with suppress(*RECOMPUTABLE_RECORD_ERRORS):
            records += decode_record(name, contents.pop() or b"", list[TaskRecord])
    return records


def _decode_task_record(task_id: str, generation: int, data: bytes) -> TaskRecord:
    try:
        return decode_record(f"the record of task {task_id}", data, TaskManifest | TaskSplit)
    except RECOMPUTABLE_RECORD_ERRORS:
        return CorruptTaskRecord(task_id, generation)
