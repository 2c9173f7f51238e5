"""Lets the removal of an output file that was never published free its space at once on MooseFS.

Storage.discard_file truncates only exchange files, because another program may still read a removed output. A file
that no output ever had therefore gets the suffix of an exchange file. Only space depends on it, so errors are ignored.
"""

from collections.abc import Sequence
from contextlib import suppress

from partita.model.job import CommitIntent, JobHistory
from partita.storage.close_pacing import is_on_moosefs
from partita.storage.delta.log import get_commit_directory
from partita.storage.interface import Storage
from partita.storage.job_store import JobStore
from partita.storage.layout import EXCHANGE_SUFFIX
from partita.storage.output_manifest import find_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.space_release import MIN_TRUNCATED_BYTES

_OUTPUT_SUFFIX = ".part"


def mark_unpublished_files(store: JobStore, history: JobHistory) -> None:
    """history is final. A file is unpublished if no intent's manifest has its size, so each manifest must be found."""
    if not _is_on_moosefs(store):
        return
    with (
        suppress(OSError),
        store.storage.open_directory(store.job_directory, prefetches_entries=True) as directory,
        store.open_record_directory(),  # Raises if a new job has taken the name of the directory.
    ):
        names = [name for name in directory.list_directory("") if name.endswith(_OUTPUT_SUFFIX)]
        infos = zip(names, map(directory.get_info, names), strict=True)
        sizes = {n: i.size_bytes for n, i in infos if i.link_count == 1 and i.size_bytes >= MIN_TRUNCATED_BYTES}
        published_sizes = {size for intent in history.intents if sizes for size in _read_sizes(store, intent)}
        for name in (name for name, size in sizes.items() if size not in published_sizes):
            _mark_file(directory, name)


def mark_unrecorded_files(store: JobStore, paths: Sequence[str]) -> Sequence[str]:
    """Return the new paths, which are relative to the job directory like paths."""
    if _is_on_moosefs(store):
        with suppress(OSError), store.storage.open_directory(store.job_directory) as directory:
            return [_mark_file(directory, path) if path.endswith(_OUTPUT_SUFFIX) else path for path in paths]
    return paths


def _mark_file(directory: Storage, name: str) -> str:
    with suppress(OSError):
        directory.rename(name, name + EXCHANGE_SUFFIX)
        return name + EXCHANGE_SUFFIX
    return name


def _read_sizes(store: JobStore, intent: CommitIntent) -> set[int]:
    """Raises FileNotFoundError if the output no longer has the manifest of intent."""
    directory = store.read_spec().output_path
    if intent.table:
        directory += f"/{get_commit_directory(intent.table.change.version, intent.commit_id)}"
    manifest = find_output_manifest(store.storage, directory)
    if manifest is None or manifest.commit_id != intent.commit_id:
        raise FileNotFoundError(directory)
    return {file.size_bytes for file in manifest.files}


def _is_on_moosefs(store: JobStore) -> bool:
    return isinstance(store.storage, PosixStorage) and is_on_moosefs(store.storage.directory)
