"""Verifies a plain output or a Delta table."""

import os

from partita.model.errors import CorruptRecordError, StorageUnavailableError, UsageError
from partita.model.paths import is_object_url
from partita.storage.delta.log import LOG_DIRECTORY
from partita.storage.delta.snapshot import DamagedLogError, read_latest_snapshot
from partita.storage.delta.verification import verify_table
from partita.storage.lost_metadata import find_lost_metadata
from partita.storage.records import LOSS_ERRNOS
from partita.storage.trees import open_tree
from partita.storage.verification import CheckRunner, VerificationReport, verify_output


def verify_path(path: str | os.PathLike[str], run_checks: CheckRunner | None) -> VerificationReport:
    """Without run_checks, threads of this process read the files."""
    storage = open_tree(path)
    try:
        snapshot = read_latest_snapshot(storage, storage.directory)
        if snapshot is None and is_object_url(storage.directory):
            raise UsageError(f"{path} is not a Delta table: it has no {LOG_DIRECTORY}")
        return verify_table(snapshot, run_checks) if snapshot else verify_output(path, run_checks)
    except (DamagedLogError, CorruptRecordError) as error:
        return VerificationReport("", 0, 0, 0, (str(error),))
    except StorageUnavailableError as error:
        if isinstance(cause := error.__cause__, PermissionError):
            raise UsageError(f"cannot read {cause.filename}: {cause.strerror}") from error
        if isinstance(cause, OSError) and cause.errno in LOSS_ERRNOS and (problems := find_lost_metadata(path)):
            return VerificationReport("", 0, 0, 0, problems)
        raise
