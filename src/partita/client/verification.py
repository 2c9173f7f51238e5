"""Verifies a plain output or a Delta table."""

import os

from partita.model.errors import CorruptRecordError, UsageError
from partita.model.paths import is_object_url
from partita.storage.delta.log import LOG_DIRECTORY
from partita.storage.delta.snapshot import DamagedLogError, read_latest_snapshot
from partita.storage.delta.verification import verify_table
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
