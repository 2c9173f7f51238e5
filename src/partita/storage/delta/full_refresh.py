"""Keeps the repair of a damaged log entry from adding rows to the version that a full refresh writes."""

from collections.abc import Sequence
from contextlib import suppress
from subprocess import CalledProcessError

from partita.model.errors import PlanningError
from partita.model.plan import TableSink
from partita.model.table import TableFile
from partita.model.task import FileSnapshot
from partita.storage.delta import log
from partita.storage.delta.checkpoint import run_checkpoint_process
from partita.storage.delta.log_check import may_replay_damaged_vector
from partita.storage.delta.snapshot import identify_vector, read_snapshot
from partita.storage.interface import Storage


def prepare_full_refresh(storage: Storage, sink: TableSink, snapshots: Sequence[Sequence[FileSnapshot]]) -> None:
    """Raises PlanningError unless the job removes all files of the previous version. Raises OSError.

    A remove action must name the file's deletion vector. If a repair could change that, a checkpoint of the previous
    version is written first, so that no reader of the new version replays the entry.
    """
    version, source_index = sink.table.version - 1, sink.table.removed_source_index
    # The publication reports a table that is missing, unreadable, replaced or at another version.
    with suppress(FileNotFoundError, NotADirectoryError, PermissionError), storage.open_directory(sink.path) as table:
        if log.list_versions(table, "")[-1:] != [version]:
            return
        if log.read_entry_hash(table, "", version) != sink.table.previous_entry_hash:
            return
        snapshot = read_snapshot(table, "", version)
        if may_replay_damaged_vector(table, snapshot):
            try:
                run_checkpoint_process(storage, sink.path, version, sink.umask, allows_damaged_entry=True)
            except CalledProcessError as error:
                reason = error.stderr.strip().rpartition("\n")[2]
                raise PlanningError(
                    f"cannot write the checkpoint that supersedes the damaged log entry of {sink.path}: {reason}\n"
                    "Repair that and resume the job, restore the entry, or write the table to another path."
                ) from error
            snapshot = read_snapshot(table, "", version)
        items = () if source_index is None else snapshots[source_index]
        removed_files = {_identify_file(item.table_file) for item in items if item.table_file}
        if not removed_files.issuperset(map(_identify_file, snapshot.files)):
            raise PlanningError(f"the log of {sink.path} changed after planning. Run the job with a new --job-id.")


def _identify_file(file: TableFile) -> object:
    return log.decode_log_path(file.log_path), identify_vector(file.deletion_vector)
