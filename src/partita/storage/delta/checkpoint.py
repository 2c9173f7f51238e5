"""Writes the checkpoints that keep a table's log quick to replay."""

import logging
import tempfile
from pathlib import Path

from partita.storage.delta import log
from partita.storage.interface import Storage
from partita.storage.layout import TEMPORARY_SUFFIX

_INTERVAL = 10
_POINTER_NAME = "_last_checkpoint"
_logger = logging.getLogger(__name__)


def write_checkpoint_if_due(storage: Storage, table_path: str, version: int, umask: int) -> None:
    """No guarantee depends on a checkpoint, so a failure is only logged."""
    if version == 0 or version % _INTERVAL:
        return
    try:
        with storage.open_directory(f"{table_path}/{log.LOG_DIRECTORY}") as directory:
            for name, data in _build_checkpoint(directory, version).items():
                temporary_name = f".{storage.generate_token()}{TEMPORARY_SUFFIX}"
                directory.write_file(temporary_name, data)
                directory.restrict_mode(temporary_name, umask)
                directory.rename(temporary_name, name)
                directory.sync_directory("")
    except Exception as error:  # deltalake also raises the base class.
        _logger.warning("checkpoint not written", extra={"table_path": table_path, "reason": str(error)})


def _build_checkpoint(directory: Storage, version: int) -> dict[str, bytes]:
    """deltalake does not fsync, so it works on a local copy of the log since the previous checkpoint."""
    from deltalake import DeltaTable

    names = [name for name in directory.list_directory("") if name[:20].isdigit() and int(name[:20]) < version]
    first_version = max((int(name[:20]) for name in names if name.endswith(".checkpoint.parquet")), default=0)
    with tempfile.TemporaryDirectory() as table_copy:
        log_copy = Path(table_copy, log.LOG_DIRECTORY)
        log_copy.mkdir()
        for name in (*names, f"{version:020}.json"):
            if int(name[:20]) >= first_version:
                (log_copy / name).write_bytes(directory.read_file(name))
        DeltaTable(table_copy, version).create_checkpoint()
        return {name: (log_copy / name).read_bytes() for name in (f"{version:020}.checkpoint.parquet", _POINTER_NAME)}
