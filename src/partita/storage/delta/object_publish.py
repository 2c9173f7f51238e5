"""Stages and publishes a table version in an object store, where the attempts have uploaded its files.

The drivers first compete for a *verdict* record in the storage directory. It fails the commit, before the entry is
sent, or starts it. After a start, only the log decides. Each request that changes the log or the commit's metadata
goes through a RequestLog, and all of those are closed before the outcome, so no such request outlives the job.
"""

import itertools
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress

import msgspec
import xxhash

from partita.files.s3 import client
from partita.files.s3.conditional_writes import check_conditional_writes
from partita.model.assignment import StagingDirectory
from partita.model.errors import PlanningError
from partita.model.job import CommitIntent, JobHistory, JobSpec, Published, UnknownOutcome
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url
from partita.model.plan import TableSink
from partita.storage import layout
from partita.storage.commit_tickets import check_ticket
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.delta import log
from partita.storage.delta.actions import decode_entry, decode_removed_files
from partita.storage.delta.checkpoint import list_checkpoint_paths, write_checkpoint_if_due
from partita.storage.delta.commit_mark import COMMIT_MARK_NAME, has_commit_mark
from partita.storage.delta.deletion_vectors import get_vector_path
from partita.storage.delta.entry import arrange_version
from partita.storage.delta.previous_version import (
    check_removed_files,
    prepare_previous_version,
    write_refresh_checkpoint,
)
from partita.storage.delta.publish import (
    CONFLICT_REASON,
    VersionPublisher,
    build_version_failure,
    check_existing_table,
    generate_temporary_path,
)
from partita.storage.delta.request_log import RequestLog, UploadRecord, find_object_version, hash_content
from partita.storage.interface import read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import find_output_manifest
from partita.storage.publisher import Outcome, catch_permanent_error, describe_error
from partita.storage.reserve import COMMIT_BLOCK_NAMES, create_commit_record
from partita.storage.staged_directory import UNRECORDED_REASON
from partita.storage.staged_files import LostOutputFilesError
from partita.storage.staging import JobResult, build_intent
from partita.storage.trees import ObjectTree

_START_VERDICT = b"start"
_OTHER_INTENT_REASON = (
    "this job started a commit that its storage directory does not record, as after a restore. That commit may still "
    "arrive, so a resume cannot replace it. Unless another cluster runs this job, cancel it and use a new job id."
)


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
    _check_not_object(table.directory)
    try:
        check_existing_table(ObjectTree(spec.output_path.rpartition("/")[0]), spec)
        check_conditional_writes(table.resolve_path(generate_temporary_path(table)))
    except PermissionError as error:
        raise PlanningError(f"cannot create output {spec.output_path}: {error.strerror}") from error


def stage_object_version(store: JobStore, epoch: int, result: JobResult) -> CommitIntent:
    """Stage the manifest, the entry and the reserved blocks. Raises LostOutputFilesError and OSError."""
    assert isinstance(result.plan.sink, TableSink)
    content = arrange_version(result, commit_id := derive_commit_id(result.spec.submission_id))
    prepare_previous_version(store, result)
    sizes = {name: file.size_bytes for name, file in content.files.items()}
    try:
        lost_names = _find_lost_names(client.list_children(get_version_url(result.plan.sink, commit_id))[0], sizes)
    except PermissionError as error:
        raise PlanningError(f"cannot list {error.filename}: {error.strerror}, then resume the job.") from error
    if lost_names:
        raise LostOutputFilesError(tuple(content.files[name].path for name in lost_names))
    path = f"{layout.STAGING_PREFIX}{epoch}-{store.storage.generate_token()}{layout.HIDDEN_SUFFIX}"
    intent, manifests = build_intent(store, StagingDirectory(commit_id, path), result, content)
    with store.storage.open_directory(store.job_directory) as job_directory:
        job_directory.create_directory(path)
        files = {**manifests, **content.private_files, **dict.fromkeys(COMMIT_BLOCK_NAMES, bytes(1))}
        job_directory.run_parallel(lambda name: job_directory.write_file(f"{path}/{name}", files[name]), list(files))
        job_directory.run_parallel(job_directory.sync_directory, [path, ""])
    reach_crash_point(CrashPoint.STAGING_AFTER_MANIFEST)
    return intent


class ObjectTablePublisher(VersionPublisher):
    def __init__(self, store: JobStore, spec: JobSpec, history: JobHistory) -> None:
        super().__init__(store, spec, history)
        self._table = ObjectTree(spec.output_path)
        self._is_full_refresh = bool(spec.settings.table and spec.settings.table.full_refresh)
        self._has_other_manifest = False
        self._upload_sizes: dict[str, int] = {}
        self._entry_requests, self._metadata_requests, self._retractions = (
            _open_request_log(store, history.intents[-1], phase) for phase in ("entry", "metadata", "retraction")
        )

    def publish(self) -> Outcome:
        table = self._table
        try:
            refusal = self._start_commit()
        except PermissionError as error:
            if not is_object_url(str(error.filename)):
                raise
            # Once the request log is closed, a repetition sends nothing, so it cannot meet the denial again.
            self._create_record("denial", describe_error(error).encode())
            refusal = ""
        entry_uploads = self._entry_requests.close()
        self._retract_checkpoint(entry_uploads, self._version - 1, self._intent.previous_entry_hash)
        is_committed = None if refusal else self._metadata_requests.has_requests() or self._read_commit_status()
        if is_committed:
            self._write_metadata()
        if metadata_uploads := self._metadata_requests.close():  # A driver has confirmed the commit.
            self._retract_checkpoint(metadata_uploads, self._version, self._intent.entry_hash)
            self._retract_mark()
            is_committed = True
        if not refusal and not metadata_uploads:
            self._retract_entry()
        self._retractions.close()
        if is_committed:
            return Published(time.time())
        if is_committed is None and not refusal:
            if self._has_other_manifest:
                return UnknownOutcome(
                    f"version {self._version} of {table.directory}: {_OTHER_INTENT_REASON}", time.time()
                )
            # If the manifest is gone, a sent entry may have been removed with the table.
            is_sent = any(record.upload.url == table.resolve_path(self._entry_path) for record in entry_uploads)
            denial = read_if_present(self._storage, self._get_record_path("denial"))
            if not denial or (is_sent and find_output_manifest(table, self._directory) is None):
                return self._build_unknown_outcome()
            refusal = denial.decode(errors="replace")
        return build_version_failure(table.directory, self._version, refusal or CONFLICT_REASON)

    def clean_up(self) -> None:
        """Vacuum removes the files that the log does not name, because a late attempt can still add some."""

    def _start_commit(self) -> str:
        """Send the entry unless the log has the version. Return the reason if the verdict has failed the commit."""
        staged_files: dict[str, bytes] = {}

        def prepare_commit() -> None:
            files = self._read_checked_files()
            if self._version == 0:
                _check_not_object(self._table.directory)
            elif self._is_full_refresh and self._intent.change.operation not in ("append", "refresh"):
                self._prepare_full_refresh(files[log.STAGED_ENTRY_NAME])
            staged_files.update(files)

        if (verdict := read_if_present(self._storage, self._get_record_path("verdict"))) is None:
            error = catch_permanent_error(prepare_commit)
            verdict = self._create_record("verdict", describe_error(error).encode() if error else _START_VERDICT)
        if verdict != _START_VERDICT:
            return verdict.decode(errors="replace") or UNRECORDED_REASON
        if staged_files or self._has_own_entry(self._table) is None:
            with suppress(PlanningError):  # Usually another driver or job has just committed.
                self._send_entry(staged_files or self._read_checked_files())
        return ""

    def _get_record_path(self, kind: str) -> str:
        return f"{self._store.record_directory}/{kind}-{self._staging_path.partition('.')[0]}"

    def _create_record(self, kind: str, data: bytes) -> bytes:
        """Compete for this intent's record of a kind, and return the winner's content."""
        block_directory = f"{self._store.job_directory}/{self._staging_path}"
        return create_commit_record(self._storage, self._get_record_path(kind), data, block_directory)

    def _read_checked_files(self) -> dict[str, bytes]:
        """Return the staged manifest and entry by name. Raises PlanningError unless the entry can extend the log."""
        table = self._table
        self._check_previous_version(table, "")
        check_ticket(self._store, self._history)
        check_conditional_writes(table.resolve_path(generate_temporary_path(table)))
        with self._storage.open_directory(self._store.job_directory) as job_directory:
            names = (layout.OUTPUT_MANIFEST_NAME, log.STAGED_ENTRY_NAME)
            files = {name: read_if_present(job_directory, f"{self._staging_path}/{name}") or b"" for name in names}
            manifest = find_output_manifest(job_directory, self._staging_path)
        if manifest is None or log.compute_entry_hash(files[log.STAGED_ENTRY_NAME]) != self._intent.entry_hash:
            raise PlanningError("its staged files were damaged or removed in the storage directory. Resume the job.")
        self._upload_sizes = {file.path: file.size_bytes for file in manifest.files}
        self._check_uploads()
        return files

    def _check_uploads(self) -> None:
        """Raise PlanningError if a file of the manifest is lost, or if uncommitted_uploads may still remove one."""
        objects = client.list_children(self._table.resolve_path(self._directory))[0]
        if any(name.startswith(layout.REMOVAL_MARKER_PREFIX) for name in objects):
            raise PlanningError(
                "the job was cancelled or has expired in a copy of its storage directory, which is removing its "
                "uploaded files. Use a new job id."
            )
        for name in _find_lost_names(objects, self._upload_sizes):
            raise PlanningError(f"its uploaded file {name} was removed or replaced. Resume the job.")

    def _prepare_full_refresh(self, entry: bytes) -> None:
        table, path, version = self._table, self._spec.output_path, self._version - 1
        write_refresh_checkpoint(self._storage, table, path, version, self._intent.umask, self._entry_requests)
        removed_files = ((file.path, file.deletion_vector) for file in decode_removed_files(self._entry_path, entry))
        check_removed_files(table, path, version, removed_files)

    def _send_entry(self, staged_files: Mapping[str, bytes]) -> None:
        table = self._table
        for url in map(table.resolve_path, (log.GUARD_NAME, log.GLOB_GUARD_PATH)):
            if not (version := find_object_version(url)) or version.size_bytes != len(log.GUARD_CONTENT):
                self._entry_requests.write_object(url, log.GUARD_CONTENT, version)
        if self._write_manifest(staged_files[layout.OUTPUT_MANIFEST_NAME]):
            self._check_uploads()  # From now on, the manifest keeps them.
            reach_crash_point(CrashPoint.VERSION_BEFORE_LINK)
            entry = staged_files[log.STAGED_ENTRY_NAME]
            self._entry_requests.write_object(table.resolve_path(self._entry_path), entry, None)
            reach_crash_point(CrashPoint.VERSION_AFTER_LINK)

    def _write_manifest(self, manifest: bytes) -> bool:
        """Return False if another intent of this submission has started, as in a copy of the storage directory.

        An earlier intent of this history has no request left, and the log lacks the version, so its manifest is unused.
        """
        url = self._table.resolve_path(f"{self._directory}/{layout.OUTPUT_MANIFEST_NAME}")
        earlier_logs = (_open_request_log(self._store, intent, "entry") for intent in self._history.intents[:-1])
        earlier_uploads = [upload for requests in earlier_logs for upload in requests.close()]
        if self._entry_requests.write_object(url, manifest, _find_own_version(url, earlier_uploads)):
            return True
        content = read_if_present(self._table, url)
        self._has_other_manifest = content not in (None, manifest) and not _find_own_version(url, earlier_uploads)
        return content == manifest

    def _read_commit_status(self) -> bool | None:
        """Return whether the version is this commit, or None if the log does not show the version."""
        has_entry = self._has_own_entry(self._table)
        is_orphaned = has_entry and self._is_entry_orphaned()
        if (is_checkpointed := self._read_checkpointed_status(self._table)) is not None:
            return is_checkpointed
        return None if is_orphaned else has_entry

    def _is_entry_orphaned(self) -> bool:
        """Return whether the entry lacks its predecessor or its files, as when it arrives after the table's removal.

        Neither log cleanup nor a vacuum may have that result, because readers have seen the version that it retracts.
        """
        table = self._table
        if self._version and not self._has_previous_entry(table, ""):
            listing = log.list_log(table, "")
            if self._version - 1 in listing.versions or self._version - 1 not in listing.checkpoints:
                return True
        if not self._lacks_added_file():
            return False
        if log.list_versions(table, "")[-1:] == [self._version]:  # Listed last: a vacuum spares only the latest.
            return True
        return self._version == 0 and find_output_manifest(table, self._directory) is None

    def _lacks_added_file(self) -> bool:
        """Considers the uploads that the entry names. The manifest may list others, which a vacuum removes."""
        table, sizes = self._table, dict[str, int | None]()
        try:
            added_files = decode_entry(table.read_file(self._entry_path), includes_files=True).added_files
        except ValueError:  # Damage says nothing about the table's removal.
            return False
        for file in added_files:
            sizes[log.resolve_log_path(table.directory, file.log_path)] = file.size_bytes
            if file.deletion_vector and (path := get_vector_path(table.directory, file.deletion_vector)):
                sizes[path] = None
        objects = client.list_children(directory_url := table.resolve_path(self._directory))[0]
        actual_sizes = {f"{directory_url}/{name}": info.version.size_bytes for name, info in objects.items()}
        own_urls = (url for url in sizes if url.startswith(f"{directory_url}/"))
        return any(url not in actual_sizes or sizes[url] not in (None, actual_sizes[url]) for url in own_urls)

    def _write_metadata(self) -> None:
        """The outcome waits for the mark, without which a later job would not detect the loss of the entry."""
        with suppress(PermissionError):
            self._metadata_requests.write_object(self._get_mark_url(), b"", None)
            version, umask = self._version, self._intent.umask
            path, requests = self._spec.output_path, self._metadata_requests
            write_checkpoint_if_due(self._storage, path, version, umask, self._is_full_refresh, requests)

    def _get_mark_url(self) -> str:
        return self._table.resolve_path(f"{self._directory}/{COMMIT_MARK_NAME}")

    def _retract_mark(self) -> None:
        """In a table that was created again, the mark would stand for a lost version."""
        manifest_url = self._table.resolve_path(f"{self._directory}/{layout.OUTPUT_MANIFEST_NAME}")
        if not find_object_version(manifest_url) and (version := find_object_version(self._get_mark_url())):
            self._retractions.delete_object(self._get_mark_url(), version)

    def _retract_checkpoint(self, uploads: Sequence[UploadRecord], version: int, entry_hash: str) -> None:
        """Undo the uploads of a checkpoint that arrived after the table was removed or replaced."""
        urls = [self._table.resolve_path(path) for path in reversed(list_checkpoint_paths(version))]
        if all(record.upload.url not in urls for record in uploads):
            return
        if (entry := read_if_present(self._table, log.get_entry_path("", version))) is not None:
            if log.compute_entry_hash(entry) == entry_hash:
                return
        elif max(log.list_log(self._table, "").versions, default=-1) > version:  # Log cleanup has removed the entry.
            return
        for url in urls:
            if object_version := _find_own_version(url, uploads):
                self._retractions.delete_object(url, object_version)

    def _retract_entry(self) -> None:
        """Undo an entry that arrived after the table was removed or replaced, or after log cleanup freed its name."""
        table = self._table
        version = find_object_version(url := table.resolve_path(self._entry_path))
        if not version or not self._has_own_entry(table) or (is_committed := self._read_commit_status()):
            return
        if has_commit_mark(table, self._directory):  # A driver of a copy of the storage directory has confirmed it.
            return
        listing = log.list_log(table, "")
        if is_committed is False:
            self._retractions.delete_object(url, version)
        elif max(listing.checkpoints, default=-1) >= self._version:  # Log cleanup may have removed the previous entry.
            return
        elif self._version - 1 in listing.versions:  # Another writer may add a version, above a deletion's gap.
            commit_info = {"timestamp": int(time.time() * 1000), "operation": "RETRACT", "operationParameters": {}}
            self._retractions.write_object(url, msgspec.json.encode({"commitInfo": commit_info}) + b"\n", version)
        elif max(listing.versions, default=-1) == self._version:
            self._retractions.delete_object(url, version)


def _open_request_log(store: JobStore, intent: CommitIntent, phase: str) -> RequestLog:
    name = f"{layout.REQUEST_PREFIX}{intent.staging_directory.partition('.')[0]}-{phase}"
    block_directory = f"{store.job_directory}/{intent.staging_directory}"
    return RequestLog(store.storage, f"{store.record_directory}/{name}", block_directory)


def _find_own_version(url: str, uploads: Sequence[UploadRecord]) -> ObjectVersion | None:
    """Return the version of the object if one of uploads has its content."""
    hashes = {record.content_hash for record in uploads if record.upload.url == url}
    with suppress(FileNotFoundError):
        if hashes and (version := find_object_version(url)) and hash_content(client.read_latest(url)) in hashes:
            return version
    return None


def _check_not_object(table_url: str) -> None:
    """Readers of the URL would keep getting that object's rows."""
    with suppress(PermissionError):  # A policy may allow only the keys below the table.
        if table_url.count("/") > 2 and find_object_version(table_url):
            raise PlanningError(
                f"output {table_url} already exists and is not a Delta table. Remove it or choose another path."
            )


def _find_lost_names(objects: Mapping[str, client.ObjectInfo], sizes: Mapping[str, int]) -> list[str]:
    return [name for name, size in sizes.items() if name not in objects or objects[name].version.size_bytes != size]
