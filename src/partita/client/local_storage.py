"""The private storage directory of a local run. It lies beside the output and exists only while a retry needs it."""

import fcntl
import logging
import os
import socket
import stat
import tempfile
import time
import zlib
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path, PurePath

import xxhash

from partita.files.posix.real_paths import OUTAGE_ERRNOS, resolve_real_path
from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError
from partita.model.job import Cancellation, JobHistory
from partita.model.paths import is_object_url
from partita.storage import layout
from partita.storage.cleanup import clean_up_job, empty_trash, remove_entries
from partita.storage.commit_directory import remove_commit_directory
from partita.storage.committer import publish_output, write_table_checkpoint
from partita.storage.delta.uncommitted_uploads import remove_uncommitted_uploads
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.interface import read_if_present, translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.mount import create_directories, initialize_storage
from partita.storage.posix import PosixStorage
from partita.storage.publish import is_publication_undone
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.submission import get_user_name, is_generated_job_id, list_job_ids, list_open_job_ids

_HOST_LOCK_PREFIX = "lock-"
_BOOT_MARKER_PREFIX = "boot-"
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")
_MAX_CLOCK_SKEW_SECONDS = 60.0
_SHARED_WRITE_BITS = stat.S_IWGRP | stat.S_IWOTH
_ACTIVITY_TIMEOUT_SECONDS = 6.0
"""Three of the periods in which a driver rewrites its activity file."""
_ACTIVITY_POLL_SECONDS = 0.2
_logger = logging.getLogger(__name__)


class LocalStorage:
    """Holds a lock on the directory, so that a second run with the same output is refused at once."""

    @translate_storage_errors()
    def __init__(self, output_path: str) -> None:
        self.published_job_ids: list[str] = []
        self._open_directory(_find_directory(output_path), output_path, may_replace=True)

    def _open_directory(self, directory: str, output_path: str, *, may_replace: bool) -> None:
        parent = os.path.dirname(directory)
        if "\n" in parent:  # The nodes read their storage directory as one line.
            raise PlanningError(f"the output's directory {parent!r} contains a newline. Choose another path.")
        try:
            create_directories(directory, 0o700)
            descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY | os.O_NOFOLLOW)
        except OSError as error:
            if error.errno in (*OUTAGE_ERRNOS, *NO_SPACE_ERRNOS):
                raise
            if isinstance(error, PermissionError) and _find_owner(directory) not in (None, os.geteuid()):
                raise PlanningError(
                    f"cannot create output {output_path}: another user has an unfinished local run of it. "
                    f"Let that user finish it. If it will never run again, rename {directory}."
                ) from error
            raise PlanningError(
                f"cannot create output {output_path}: {error.strerror}: {parent}. Choose a writable directory."
            ) from error
        with ExitStack() as locks:
            locks.callback(os.close, descriptor)
            if reason := _explain_distrust(descriptor, directory):  # The nodes would run others' jobs as this user.
                _check_replaceable(descriptor, directory, f"cannot create output {output_path}: {reason}", may_replace)
            if not _acquire_lock(descriptor):
                raise PlanningError(
                    f"another local run is writing {output_path}. Wait for it, or choose another output path."
                )
            self._host_lock_name = _HOST_LOCK_PREFIX + socket.gethostname()
            opener = partial(_open_lock_file, descriptor)
            self._host_lock = locks.enter_context(open(self._host_lock_name, "ab", opener=opener))
            self._exclude_other_hosts(directory, output_path, is_trusted=not reason)
            if reason:
                os.rename(directory, new_path := f"{directory}-untrusted-{PosixStorage(directory).generate_token()}")
                _logger.warning("%s: %s, so no saved work is used. Remove %s", output_path, reason, new_path)
                return self._open_directory(directory, output_path, may_replace=False)
            write_bits = os.fstat(self._host_lock.fileno()).st_mode & _SHARED_WRITE_BITS
            self.identity = DirectoryIdentity.read_from_descriptor(descriptor)._replace(entry_write_bits=write_bits)
            self.storage = initialize_storage(directory, identity=self.identity)
            self._locks = locks.pop_all()

    def finish_commits(self, excluded_script: str | None = None) -> list[str]:
        """Publishes any output whose commit is decided, unless its job has excluded_script.

        Returns the ids of the jobs that are still unfinished.
        """
        job_ids = list_open_job_ids(self.storage)
        return [job_id for job_id in job_ids if not self._finish_commit(job_id, excluded_script).is_final]

    @translate_storage_errors()
    def discard_job(self, job_id: str) -> None:
        """Removes the job, so that its id is free again. No driver may serve the directory.

        A job whose commit is decided is published instead, now, so that it cannot overwrite a later job's output.
        """
        self._finish_commit(job_id, None)
        store = JobStore(self.storage, job_id)
        store.commit_latest_decision(Cancellation(get_user_name(), time.time()))
        self.remove_cancelled_jobs()

    @translate_storage_errors()
    def remove_cancelled_jobs(self) -> None:
        """A retry must not take the cancellation of an interrupted discard_job for the user's."""
        for job_id in list_job_ids(self.storage):
            if JobStore(self.storage, job_id).read_history().job_state == "cancelled":
                self._remove_job(job_id)

    def close(self, current_job_id: str | None = None) -> bool:
        """Returns whether an unfinished job remains. The cluster must have stopped.

        Keeps only such jobs, and the record of a job whose outcome is unknown, unless another run generated its id.
        """
        try:
            unfinished_job_ids = self.finish_commits()
            stores = [JobStore(self.storage, job_id) for job_id in list_job_ids(self.storage)]
            histories = {store: store.read_history() for store in stores}
            for store, history in histories.items():
                write_table_checkpoint(store, history)
            remove_commit_directory(self.storage, {history.published_commit_id for history in histories.values()})
            kept_stores = [
                store
                for store, history in histories.items()
                if _is_needed_by_retry(store.job_id, history, current_job_id)
            ]
            with suppress(OSError, StorageUnavailableError):  # The next run removes what remains.
                for store, history in histories.items():
                    if store in kept_stores:
                        clean_up_job(store, history)
                    else:
                        self._remove_job(store.job_id)
                if kept_stores:
                    empty_trash(self.storage)
                else:
                    self._remove_directory()
            return bool(unfinished_job_ids)
        finally:
            self.release_lock()

    def is_directory_gone(self) -> bool:
        """Whether the directory was moved or removed. Without its mount, its nearest ancestor has another device."""
        directory = PurePath(self.storage.directory)
        with suppress(OSError):
            for path in (directory, *directory.parents):
                with suppress(FileNotFoundError):
                    return os.stat(path).st_dev == self.identity.device and path != directory
        return False

    def release_lock(self) -> None:
        with suppress(OSError):
            self._locks.close()

    def _exclude_other_hosts(self, directory: str, output_path: str, *, is_trusted: bool) -> None:
        """FUSE and NFS lock a directory on one machine only.

        Each host has its own lock file, because MooseFS keeps the locks of a crashed machine for a day.
        """
        with suppress(OSError):  # Locks that span machines are not among the requirements on the file system.
            if _acquire_lock(self._host_lock.fileno()):
                if is_trusted:
                    _replace_boot_marker(directory)
            elif _has_marker_of_other_machine(directory):
                raise PlanningError(
                    f"another local run is writing {output_path} on a machine with the same host name. "
                    f"Wait for it, or remove {directory}/{self._host_lock_name} if that machine has crashed."
                )
            elif self._is_lock_holder_active(directory):
                raise PlanningError(
                    f"another local run is writing {output_path} on a machine with the same host name. "
                    "Wait for it, or choose another output path."
                )
        for name in os.listdir(directory):
            if name.startswith(_HOST_LOCK_PREFIX) and name != self._host_lock_name:
                with suppress(OSError), open(f"{directory}/{name}", "r+b") as file:
                    if not _acquire_lock(file.fileno()):
                        raise PlanningError(
                            f"another local run is writing {output_path} on {name.removeprefix(_HOST_LOCK_PREFIX)}. "
                            f"Wait for it, or remove {file.name} if that machine has crashed."
                        )

    def _is_lock_holder_active(self, directory: str) -> bool:
        """The holder of this host's lock is either this machine before a crash, or another one with its name."""
        storage, deadline = PosixStorage(directory), time.monotonic() + _ACTIVITY_TIMEOUT_SECONDS
        activity = read_if_present(storage, layout.ACTIVITY_PATH)
        while time.monotonic() < deadline and not _acquire_lock(self._host_lock.fileno()):
            time.sleep(_ACTIVITY_POLL_SECONDS)
            if read_if_present(storage, layout.ACTIVITY_PATH) != activity:
                return True
        return read_if_present(storage, self._host_lock_name) is None  # A run that has finished removes it.

    def _remove_job(self, job_id: str) -> None:
        """The records go last, and at once: a later job with this id must find neither part of them nor saved work."""
        with suppress(PartitaError):  # Vacuum removes them once the log has their version.
            remove_uncommitted_uploads(store := JobStore(self.storage, job_id), store.read_history())
        for path in (layout.get_job_directory(job_id), layout.get_record_directory(job_id)):
            with suppress(FileNotFoundError):
                self.storage.rename(path, f"{layout.TRASH_DIRECTORY}/{self.storage.generate_token()}")

    def _remove_directory(self) -> None:
        storage = self.storage
        remove_entries(storage, "", sorted(set(storage.list_directory("")) - {self._host_lock_name}))
        self._host_lock.close()  # NFS renames an open file instead of removing it.
        storage.remove_file(self._host_lock_name)
        os.rmdir(storage.directory)

    def _finish_commit(self, job_id: str, excluded_script: str | None) -> JobHistory:
        store = JobStore(self.storage, job_id)
        spec = store.read_spec()
        history = store.read_history()
        # An in-place update and the next version of a table are planned from the new output.
        is_plain_write = spec.preconditions.commit_id is None and spec.settings.table is None
        if spec.script == excluded_script and is_plain_write and not is_publication_undone(store, spec, history):
            return history
        was_publishing = history.state == "publishing"
        history = publish_output(store, spec, history)
        if was_publishing and history.failure_message:  # No other message names the backup of the previous output.
            _logger.warning("interrupted job %s: %s", job_id, history.failure_message)
        if was_publishing and history.state == "committed":
            self.published_job_ids.append(job_id)
        if history.job_state == "unknown":
            # No local run continues the job, so its saved work is released.
            history = store.commit_decision(history, Cancellation(get_user_name(), time.time()))
        return history


def _is_needed_by_retry(job_id: str, history: JobHistory, current_job_id: str | None) -> bool:
    if history.job_state == "unknown":  # No output records the job id, so its retry would run as a new job.
        return job_id == current_job_id or not is_generated_job_id(job_id)
    return not history.is_final


def _get_boot_marker_prefix() -> str:
    return f"{_BOOT_MARKER_PREFIX}{zlib.crc32(os.fsencode(socket.gethostname())):08x}-"


def _list_boot_markers(directory: str) -> list[Path]:
    return list(Path(directory).glob(f"{_get_boot_marker_prefix()}*"))


def _replace_boot_marker(directory: str) -> None:
    """Records which kernel has acquired this host's lock, and when. The file is empty, so it needs no data server."""
    for path in _list_boot_markers(directory):
        path.unlink()
    Path(directory, _get_boot_marker_prefix() + _BOOT_ID_PATH.read_text().strip()).touch(exist_ok=False)


def _has_marker_of_other_machine(directory: str) -> bool:
    """A kernel that has acquired this host's lock since this machine started cannot be this machine before a crash."""
    with suppress(OSError):
        boot_id, booted_at = _BOOT_ID_PATH.read_text().strip(), time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
        paths = (path for path in _list_boot_markers(directory) if not path.name.endswith(boot_id))
        return any(path.lstat().st_mtime > booted_at + _MAX_CLOCK_SKEW_SECONDS for path in paths)
    return False


def _acquire_lock(descriptor: int) -> bool:
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


def _open_lock_file(descriptor: int, name: str, flags: int) -> int:
    return os.open(name, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o666, dir_fd=descriptor)


def _explain_distrust(descriptor: int, directory: str) -> str:
    """Returns "" if no other user may write to directory."""
    if not _is_own_directory(descriptor, parent := os.path.dirname(directory)):
        return f"its storage directory {directory} belongs to another user"
    if not _is_private_directory(descriptor, parent):
        return f"other users may write to its storage directory {directory}"
    return ""


def _check_replaceable(descriptor: int, directory: str, message: str, may_replace: bool) -> None:
    """Raises PlanningError with message unless the untrusted directory holds only work that can be computed again."""
    identity, parent = DirectoryIdentity.read_from_descriptor(descriptor), os.path.dirname(directory)
    storage, job_ids = PosixStorage(directory, identity), None
    with suppress(PermissionError, FileNotFoundError, PartitaError):
        storage.get_info(layout.JOBS_DIRECTORY)
        states = {job_id: JobStore(storage, job_id).read_history().job_state for job_id in list_job_ids(storage)}
        job_ids = [job_id for job_id, state in states.items() if state in ("committing", "committed", "unknown")]
    # chown -R gives it the owner of its parent. A third user's saved work stays in place.
    has_expected_owner = identity.owner_id == _find_owner(parent) or _is_own_directory(descriptor, parent)
    if job_ids == [] and has_expected_owner and may_replace:
        return
    message += ". If you trust its content, give it your user id and mode 700."
    if not job_ids:
        raise PlanningError(f"{message} Otherwise check that no interrupted run has written the output, and remove it.")
    raise PlanningError(
        f"{message} Otherwise remove it. It records a job that may have written the output. "
        f"To retry that job, pass --job-id {' or '.join(job_ids)} (job_id= in Python)."
    )


def _is_own_directory(descriptor: int, parent: str) -> bool:
    """A mount may map user ids, as NFS does for root, so a new file in parent shows the id that this user has there."""
    if (owner_id := os.fstat(descriptor).st_uid) == os.geteuid():
        return True
    status = _stat_new_private_file(parent)
    return status is not None and status.st_uid == owner_id


def _is_private_directory(descriptor: int, parent: str) -> bool:
    """On a mount that stores no modes, a new private file has the same write bits."""
    mode = os.fstat(descriptor).st_mode
    with suppress(FileNotFoundError):  # Each search bit makes the write bit to its left effective for the entries.
        mode |= mode << 1 & os.lstat(layout.JOBS_DIRECTORY, dir_fd=descriptor).st_mode
    if not (write_bits := mode & _SHARED_WRITE_BITS):
        return True
    status = _stat_new_private_file(parent)
    return status is not None and status.st_mode & write_bits == write_bits


def _stat_new_private_file(parent: str) -> os.stat_result | None:
    with suppress(PermissionError), tempfile.TemporaryFile(dir=parent, prefix=layout.LOCAL_STORAGE_PREFIX) as file:
        return os.fstat(file.fileno())
    return None


def _find_directory(output_path: str) -> str:
    """The directory is in the nearest ancestor of the output that existed when the first unfinished run started.

    Each spelling of output_path selects the directory of its real path. 0.5.0 did not resolve symbolic links.
    """
    if is_object_url(output_path):  # The directory is in the working directory.
        output_path = os.path.abspath(xxhash.xxh3_64_hexdigest(output_path.encode()))
    real_paths, literal_paths = map(_list_candidate_directories, (resolve_real_path(output_path), output_path))
    is_writable = os.access(os.path.dirname(real_paths[0]), os.W_OK)  # The output itself may be a link.
    default_path = (real_paths if is_writable else literal_paths)[0]
    # After chown -R it has the owner of the output's parent, who could also occupy default_path.
    owners = {path: owner for path in (*literal_paths, *real_paths) if (owner := _find_owner(path)) is not None}
    owner_ids = (os.geteuid(), _find_owner(os.path.dirname(default_path)))
    return next((path for owner_id in owner_ids for path in owners if owners[path] == owner_id), default_path)


def _list_candidate_directories(output_path: str) -> list[str]:
    name = f"{layout.LOCAL_STORAGE_PREFIX}{zlib.crc32(os.fsencode(output_path)):08x}"
    parent = PurePath(output_path).parent
    return [str(ancestor / name) for ancestor in (parent, *parent.parents) if _find_owner(ancestor) is not None]


def _find_owner(path: str | PurePath) -> int | None:
    """Returns None for a path that is absent or inaccessible. During an outage, that would select another directory."""
    try:
        return os.lstat(path).st_uid
    except OSError as error:
        if error.errno in OUTAGE_ERRNOS:
            raise
        return None
