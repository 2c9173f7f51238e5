"""Stages and publishes a table version in an object store, where the attempts have uploaded its files.

No driver can revoke a PUT that another has sent. The drivers therefore first compete for a *verdict* record in the
storage directory. It fails the commit, before any such PUT, or starts it. After a start, only the log decides.
"""

import errno
import itertools
import time
from collections.abc import Mapping
from contextlib import suppress

import msgspec
import xxhash

from partita.files.s3 import client
from partita.files.s3.conditional_writes import check_conditional_writes
from partita.model.assignment import StagingDirectory
from partita.model.errors import PlanningError
from partita.model.job import CommitIntent, JobSpec, Published
from partita.model.plan import TableSink
from partita.storage import layout
from partita.storage.commit_tickets import check_ticket
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.delta import log
from partita.storage.delta.commit_mark import has_commit_mark, mark_committed
from partita.storage.delta.entry import arrange_version
from partita.storage.delta.previous_version import prepare_previous_version
from partita.storage.delta.publish import (
    CONFLICT_REASON,
    VersionPublisher,
    build_version_failure,
    check_existing_table,
    generate_temporary_path,
)
from partita.storage.interface import read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import find_output_manifest
from partita.storage.publisher import Outcome, catch_permanent_error, describe_error
from partita.storage.records import create_exclusively
from partita.storage.staged_files import LostOutputFilesError
from partita.storage.staging import JobResult, build_intent
from partita.storage.trees import ObjectTree

_START_VERDICT = b"start"


def derive_commit_id(submission_id: str) -> str:
    """Attempts need it for their keys, so all runs of a submission share it."""
    return xxhash.xxh3_64_hexdigest(submission_id.encode())


def get_version_url(sink: TableSink, commit_id: str) -> str:
    return f"{sink.path}/{log.get_commit_directory(sink.table.version, commit_id)}"


@translate_storage_errors()
def check_object_output(spec: JobSpec) -> None:
    """Raise PlanningError unless the job can publish to its output URL."""
    table = ObjectTree(spec.output_path)
    parents = [spec.output_path.rsplit("/", depth)[0] for depth in range(1, spec.output_path.count("/") - 1)]
    with suppress(PermissionError):  # A policy may allow only the table's prefix.
        names = table.run_parallel(table.list_directory, [f"{parent}/{log.LOG_DIRECTORY}" for parent in parents])
        for parent in itertools.compress(parents, names):  # Another program's vacuum would delete the new files.
            raise PlanningError(f"output {spec.output_path} is inside the Delta table {parent}. Choose another path.")
    try:
        check_existing_table(ObjectTree(spec.output_path.rpartition("/")[0]), spec)
        check_conditional_writes(table.resolve_path(generate_temporary_path(table)))
    except PermissionError as error:
        raise PlanningError(f"cannot create output {spec.output_path}: {error.strerror}") from error


def stage_object_version(store: JobStore, epoch: int, result: JobResult) -> CommitIntent:
    """The staging directory holds only the manifest and the entry. Raises LostOutputFilesError and OSError."""
    assert isinstance(result.plan.sink, TableSink)
    content = arrange_version(result, commit_id := derive_commit_id(result.spec.submission_id))
    prepare_previous_version(store, result)
    sizes = {name: file.size_bytes for name, file in content.files.items()}
    try:
        lost_names = _find_lost_names(get_version_url(result.plan.sink, commit_id), sizes)
    except PermissionError as error:
        raise PlanningError(f"cannot list {error.filename}: {error.strerror}, then resume the job.") from error
    if lost_names:
        raise LostOutputFilesError(tuple(content.files[name].path for name in lost_names))
    path = f"{layout.STAGING_PREFIX}{epoch}-{store.storage.generate_token()}{layout.HIDDEN_SUFFIX}"
    intent, manifests = build_intent(store, StagingDirectory(commit_id, path), result, content)
    with store.storage.open_directory(store.job_directory) as job_directory:
        job_directory.create_directory(path)
        for name, data in {**manifests, **content.private_files}.items():
            job_directory.write_file(f"{path}/{name}", data)
        job_directory.run_parallel(job_directory.sync_directory, [path, ""])
    reach_crash_point(CrashPoint.STAGING_AFTER_MANIFEST)
    return intent


class ObjectTablePublisher(VersionPublisher):
    def publish(self) -> Outcome:
        table = ObjectTree(self._spec.output_path)
        staged_files: dict[str, bytes] = {}

        def prepare_commit() -> None:
            check_ticket(self._store, self._history)
            check_conditional_writes(table.resolve_path(generate_temporary_path(table)))
            staged_files.update(self._read_checked_files(table))

        verdict_path = f"{self._store.record_directory}/verdict-{self._staging_path.partition('.')[0]}"
        if (verdict := read_if_present(self._storage, verdict_path)) is None:
            error = catch_permanent_error(prepare_commit)
            verdict = create_exclusively(
                self._storage, verdict_path, describe_error(error).encode() if error else _START_VERDICT
            )
        if verdict != _START_VERDICT:
            return build_version_failure(table.directory, self._version, verdict.decode(errors="replace"))
        is_sent = False
        if staged_files or (is_committed := self._read_commit_status(table)) is None:
            with suppress(PlanningError):  # Usually another driver or job has just committed.
                is_sent = self._send_entry(table, staged_files or self._read_checked_files(table, is_started=True))
            is_committed = self._read_commit_status(table)
        if is_committed is None:
            if not self._retract_orphaned_entry(table) and is_sent:
                # As after 409, the answer to a conflict with a request that has not ended.
                raise OSError(errno.EAGAIN, "the log entry is absent after its PUT", table.directory)
            return self._build_unknown_outcome()
        if not is_committed:
            return build_version_failure(table.directory, self._version, CONFLICT_REASON)
        mark_committed(table, self._directory, 0)
        return Published(time.time())

    def clean_up(self) -> None:
        """Vacuum removes the files that the log does not name, because a late attempt can still add some."""

    def _read_checked_files(self, table: ObjectTree, *, is_started: bool = False) -> dict[str, bytes]:
        """Return the staged manifest and entry by name. Raises PlanningError unless the entry can extend the log."""
        if is_started:  # This driver may have another endpoint.
            check_conditional_writes(table.resolve_path(generate_temporary_path(table)))
        self._check_previous_version(table, "")
        with self._storage.open_directory(self._store.job_directory) as job_directory:
            names = (layout.OUTPUT_MANIFEST_NAME, log.STAGED_ENTRY_NAME)
            files = {name: read_if_present(job_directory, f"{self._staging_path}/{name}") or b"" for name in names}
            manifest = find_output_manifest(job_directory, self._staging_path)
        if manifest is None or log.compute_entry_hash(files[log.STAGED_ENTRY_NAME]) != self._intent.entry_hash:
            raise PlanningError("its staged files were damaged or removed in the storage directory. Resume the job.")
        sizes = {file.path: file.size_bytes for file in manifest.files}
        for name in _find_lost_names(table.resolve_path(self._directory), sizes):
            raise PlanningError(f"its uploaded file {name} was removed or replaced. Resume the job.")
        return files

    def _send_entry(self, table: ObjectTree, staged_files: Mapping[str, bytes]) -> bool:
        """Return False if another intent of this submission has started, as in a copy of the storage directory."""
        manifest_url = table.resolve_path(f"{self._directory}/{layout.OUTPUT_MANIFEST_NAME}")
        guard_urls = [table.resolve_path(path) for path in (log.GUARD_NAME, log.GLOB_GUARD_PATH)]
        table.run_parallel(lambda url: client.write_object(url, log.GUARD_CONTENT), guard_urls)
        try:
            client.write_object(manifest_url, staged_files[layout.OUTPUT_MANIFEST_NAME], is_exclusive=True)
        except FileExistsError:
            if client.read_latest(manifest_url) != staged_files[layout.OUTPUT_MANIFEST_NAME]:
                return False
        reach_crash_point(CrashPoint.VERSION_BEFORE_LINK)
        with suppress(FileExistsError):
            entry = staged_files[log.STAGED_ENTRY_NAME]
            client.write_object(table.resolve_path(self._entry_path), entry, is_exclusive=True)
        reach_crash_point(CrashPoint.VERSION_AFTER_LINK)
        return True

    def _read_commit_status(self, table: ObjectTree) -> bool | None:
        """Return whether the version is this commit, or None if the log does not show the version."""
        has_entry = self._has_own_entry(table)
        # The PUT may have arrived after the table was removed, with the uploaded files.
        is_orphaned = has_entry and self._version and not self._has_previous_entry(table, "")
        if (is_checkpointed := self._read_checkpointed_status(table)) is None:
            return None if is_orphaned else has_entry
        if has_entry and not is_checkpointed:  # A late PUT took a name that log cleanup had freed.
            table.remove_file(self._entry_path)
        return is_checkpointed

    def _retract_orphaned_entry(self, table: ObjectTree) -> bool:
        """Undo a PUT that arrived after the table was removed or replaced. Return False if there is no such entry."""
        url = table.resolve_path(self._entry_path)
        try:
            version = client.read_info(url).version
        except FileNotFoundError:
            return False
        if not self._version or not self._has_own_entry(table) or self._has_previous_entry(table, ""):
            return False
        if has_commit_mark(table, self._directory):  # Another driver has confirmed it, in this table.
            return False
        listing = log.list_log(table, "")
        if max(listing.checkpoints, default=-1) >= self._version:  # Log cleanup may have removed the previous entry.
            return False
        if self._version - 1 in listing.versions:  # Another writer may add a version, so a deletion could leave a gap.
            commit_info = {"timestamp": int(time.time() * 1000), "operation": "RETRACT", "operationParameters": {}}
            client.replace_object(url, version, msgspec.json.encode({"commitInfo": commit_info}) + b"\n")
        elif max(listing.versions, default=-1) == self._version:
            table.remove_file(self._entry_path)
        return True


def _find_lost_names(directory_url: str, sizes: Mapping[str, int]) -> list[str]:
    objects = client.list_children(directory_url)[0]
    return [name for name, size in sizes.items() if name not in objects or objects[name].version.size_bytes != size]
