"""Tells an output's lost manifest or log file from an outage, for `partita verify`."""

import os
from functools import partial
from pathlib import Path

from partita.storage.delta.log import LOG_DIRECTORY
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.posix import PosixStorage
from partita.storage.verification import call_unless_lost

_METADATA_PATTERNS = (f"**/{OUTPUT_MANIFEST_NAME}", f"{LOG_DIRECTORY}/[0-9_]*.*", f"{LOG_DIRECTORY}/_last_checkpoint")


@translate_storage_errors()
def find_lost_metadata(path: str | os.PathLike[str]) -> tuple[str, ...]:
    """Return a problem for each such file that stays unreadable while a data file is readable."""
    storage = PosixStorage(path)
    directory = Path(storage.directory)
    if (probe_path := next(directory.rglob("part-*.*"), None)) is None:
        return ()
    storage.read_file(str(probe_path), max_bytes=1, use_cache=False)
    paths = sorted(
        str(item.relative_to(directory)) for pattern in _METADATA_PATTERNS for item in directory.glob(pattern)
    )

    def find_problem(file_path: str) -> str:
        result = call_unless_lost(partial(storage.read_file, file_path, use_cache=False), storage, str(probe_path))
        return f"{file_path}: {result}" if isinstance(result, str) else ""

    return tuple(filter(None, storage.run_parallel(find_problem, paths, may_block=True)))
