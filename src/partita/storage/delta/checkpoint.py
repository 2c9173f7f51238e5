"""Writes the checkpoints that keep a table's log quick to replay.

The driver runs this module as a process, with the storage directory, the table's path, the version and the umask as
arguments, because a checkpoint takes memory and time in proportion to the table. For a table in an object store,
the first argument is a local directory instead, which receives the files.
"""

import dataclasses
import errno
import json
import logging
import os
import posixpath
import subprocess
import sys
import tempfile
from contextlib import nullcontext
from pathlib import Path

from partita.files.posix.real_paths import OUTAGE_ERRNOS
from partita.model import thresholds
from partita.model.errors import PlanningError
from partita.model.paths import is_object_url
from partita.storage.delta import log
from partita.storage.delta.log_check import check_log, matches_replay
from partita.storage.delta.request_log import RequestLog, find_object_version
from partita.storage.delta.snapshot import DamagedLogError, read_snapshot
from partita.storage.interface import FileTree, Storage
from partita.storage.layout import TEMPORARY_SUFFIX
from partita.storage.posix import PosixStorage
from partita.storage.reserve import NO_SPACE_ERRNOS
from partita.storage.trees import ObjectTree, select_tree

_MAX_ENTRY_COUNT = 10
_DAMAGED_ENTRY_OPTION = "--allow-damaged-entry"
_logger = logging.getLogger(__name__)


def write_checkpoint_if_due(
    storage: FileTree,
    table_path: str,
    version: int,
    umask: int,
    is_full_refresh: bool,
    requests: RequestLog | None = None,
) -> None:
    """The version is already committed, so a failure is only logged.

    A full refresh may have superseded a damaged entry. Its checkpoint keeps a repair of that entry from adding rows.
    """
    try:
        max_entry_count = 1 if is_full_refresh else _MAX_ENTRY_COUNT
        if _is_checkpoint_due(select_tree(storage, table_path), table_path, version, max_entry_count):
            run_checkpoint_process(storage, table_path, version, umask, requests=requests)
    except (OSError, PlanningError, subprocess.CalledProcessError) as error:
        reason = error.stderr if isinstance(error, subprocess.CalledProcessError) else str(error)
        _logger.warning("checkpoint not written", extra={"table_path": table_path, "reason": reason})


def run_checkpoint_process(
    storage: FileTree,
    table_path: str,
    version: int,
    umask: int,
    *,
    allows_damaged_entry: bool = False,
    requests: RequestLog | None = None,
) -> None:
    """A table in an object store needs requests, which sends the files. Raises CalledProcessError and OSError."""
    assert is_object_url(table_path) == (requests is not None)
    with tempfile.TemporaryDirectory() if requests else nullcontext(storage.resolve_path("")) as directory:
        arguments = [directory, table_path, str(version), str(umask)]
        arguments += [_DAMAGED_ENTRY_OPTION] if allows_damaged_entry else []
        subprocess.run([sys.executable, "-Pm", __name__, *arguments], capture_output=True, text=True, check=True)
        if requests:
            checkpoint_url, pointer_url = (f"{table_path}/{path}" for path in list_checkpoint_paths(version))
            old_version = find_object_version(checkpoint_url)
            if old_version and old_version.size_bytes:  # Another driver has written it.
                return
            if requests.write_object(checkpoint_url, _read_copy(directory, checkpoint_url), old_version):
                requests.write_object(pointer_url, _read_copy(directory, pointer_url), find_object_version(pointer_url))


def list_checkpoint_paths(version: int) -> tuple[str, str]:
    """Return the paths of the checkpoint and of the pointer to it, relative to the table."""
    return f"{log.LOG_DIRECTORY}/{version:020}.checkpoint.parquet", log.POINTER_PATH


def _read_copy(directory: str, url: str) -> bytes:
    return Path(directory, posixpath.basename(url)).read_bytes()


def _is_checkpoint_due(storage: FileTree, table_path: str, version: int, max_entry_count: int) -> bool:
    checkpoints = log.list_log(storage, table_path).checkpoints
    if version - max(checkpoints, default=0) >= max_entry_count:
        return True
    paths = [log.get_entry_path(table_path, item) for item in range(max(checkpoints, default=-1) + 1, version + 1)]
    return sum(storage.get_info(path).size_bytes for path in paths) > thresholds.MAX_REPLAYED_LOG_BYTES


def _write_checkpoint(
    table: Storage | ObjectTree, version: int, umask: int, allows_damaged_entry: bool, upload_directory: str = ""
) -> None:
    """deltalake does not fsync, so it works on a local copy of the log since the previous checkpoint."""
    from deltalake import DeltaTable

    listing = log.list_log(table, "")
    previous_version = log.find_checkpoint_version(table, listing, version - 1)
    snapshot = read_snapshot(table, "", version)  # The checkpoint inherits its damage.
    check_log(table, snapshot, version, is_recent_only=True, is_full_refresh=allows_damaged_entry)
    entry_paths = [log.get_entry_path("", item) for item in range(previous_version + 1, version + 1)]
    with tempfile.TemporaryDirectory() as table_copy:
        Path(table_copy, log.LOG_DIRECTORY).mkdir()
        for path in (*listing.checkpoints.get(previous_version, ()), *entry_paths):
            Path(table_copy, path).write_bytes(table.read_file(path))
        if dataclasses.replace(read_snapshot(PosixStorage(table_copy), "", version), path=snapshot.path) != snapshot:
            raise DamagedLogError(f"the local copy of the log of {snapshot.path} differs from the checked log")
        DeltaTable(table_copy, version).create_checkpoint()
        _add_page_checksums(Path(table_copy, list_checkpoint_paths(version)[0]))
        if not matches_replay(read_snapshot(PosixStorage(table_copy), "", version), snapshot):
            raise DamagedLogError(f"the checkpoint in the local copy of {snapshot.path} does not match the log")
        for path in list_checkpoint_paths(version):
            if isinstance(table, ObjectTree):
                Path(table_copy, path).rename(Path(upload_directory, posixpath.basename(path)))
                continue
            temporary_path = f"{log.LOG_DIRECTORY}/.{table.generate_token()}{TEMPORARY_SUFFIX}"
            table.write_file(temporary_path, Path(table_copy, path).read_bytes())
            table.restrict_mode(temporary_path, umask)
            # Whatever empties the log after this check also removes the temporary file.
            if log.read_entry_hash(table, "", version) != snapshot.entry_hash:
                table.remove_file(temporary_path)
                raise DamagedLogError(f"the table {snapshot.path} was replaced during its checkpoint")
            table.rename(temporary_path, path)
            table.sync_directory(log.LOG_DIRECTORY)


def _add_page_checksums(path: Path) -> None:
    """deltalake writes none. Column statistics would have no checksum, so they are omitted."""
    import pyarrow.parquet as pq

    with pq.ParquetFile(path.rename(path.with_name(TEMPORARY_SUFFIX))) as reader:
        options = {"write_page_checksum": True, "write_statistics": False, "store_schema": False}
        with pq.ParquetWriter(path, reader.schema_arrow, **options) as writer:
            for batch in reader.iter_batches():
                writer.write_batch(batch)
    pointer = json.loads((pointer_path := path.with_name(posixpath.basename(log.POINTER_PATH))).read_bytes())
    pointer_path.write_text(json.dumps(pointer | {"sizeInBytes": path.stat().st_size}))


def main() -> None:
    """Exits with EX_TEMPFAIL on unreachable or full storage."""
    directory, table_path, version, umask, *options = sys.argv[1:]
    try:
        root = ObjectTree(table_path) if is_object_url(table_path) else PosixStorage(directory)
        with root.open_directory(table_path) as table:
            _write_checkpoint(table, int(version), int(umask), _DAMAGED_ENTRY_OPTION in options, directory)
    except Exception as error:
        error_numbers = {getattr(item, "errno", None) for item in (error, error.__cause__)}
        if error_numbers.isdisjoint((*OUTAGE_ERRNOS, *NO_SPACE_ERRNOS, errno.EREMOTEIO)):
            raise
        sys.stderr.write(f"{error!r}\n")
        sys.exit(os.EX_TEMPFAIL)


if __name__ == "__main__":
    main()
