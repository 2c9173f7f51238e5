"""Removes the runs that other runs have superseded, and those that hold purged rows."""

import functools
from collections.abc import Iterable
from contextlib import suppress

import numpy as np

from partita.model.state import CACHE_PREFIX
from partita.storage import layout
from partita.storage.cleanup import discard_directory
from partita.storage.interface import Storage, is_present, translate_storage_errors
from partita.storage.state.matching import ListedFiles, match_runs
from partita.storage.state.purges import Purge, record_purge, resolve_directories
from partita.storage.state.runs import (
    RUN_KEY_PREFIX,
    CachedExchange,
    format_table_marker,
    parse_run_key,
    read_input_sizes,
    read_runs,
)
from partita.storage.state.store import StateEntry, StateStore
from partita.storage.trees import select_tree

_PROBED_FILE_COUNT = 32


def remove_superseded_runs(state: StateStore, job_id: str, fingerprint: str, listed: ListedFiles | None) -> None:
    """Remove each run that this listing no longer needs, unless another listing or an open job may. Raises OSError."""
    runs = read_runs(state, fingerprint)
    needed_entries = {match.run.entry for match in match_runs(runs, listed)}
    for run in runs:
        if run.entry not in needed_entries and not (listed and _covers_other_files(state, run, listed)):
            state.remove_unless_used(run.entry, job_id)


@translate_storage_errors()
def purge_runs(
    storage: Storage,
    table_path: str,
    input_paths: Iterable[str],
    cache_fingerprints: Iterable[str] = (),
    submission_id: str = "",
) -> None:
    """Remove the runs that the table has used, and all runs of any job over it or over its inputs' directories.

    Of the results under cache_fingerprints, and of those that the table has used, only the runs of submission_id stay.
    Each unfinished job gets a record of the purge first, so that it publishes no such run later.
    """
    state = StateStore(storage)

    @functools.cache
    def read_directories(entry: StateEntry) -> set[str]:
        return resolve_directories(storage, read_input_sizes(state, entry) or ())

    directories, fingerprints = resolve_directories(storage, input_paths), set(cache_fingerprints)
    for entry in state.list_entries(RUN_KEY_PREFIX):
        if is_present(storage, entry.get_path(format_table_marker(table_path))):
            directories |= read_directories(entry)
            fingerprints.add(parse_run_key(entry)[0])
    fingerprints = {fingerprint for fingerprint in fingerprints if fingerprint.startswith(CACHE_PREFIX)}
    purge = Purge(storage.get_real_path(table_path), frozenset(directories), frozenset(fingerprints))
    record_purge(storage, purge)
    state.remove_unpublished_entries()  # Before the listing, which could otherwise miss an entry that is being renamed.
    for entry in state.list_entries(RUN_KEY_PREFIX):
        fingerprint, name = parse_run_key(entry)
        if fingerprint.startswith(CACHE_PREFIX):
            if fingerprint in fingerprints and not name.startswith(f"{submission_id}-"):
                state.remove_entry(entry)
        elif not read_directories(entry) or purge.covers_any(read_directories(entry)):
            state.remove_entry(entry)
    for name in storage.list_directory(layout.SCRATCH_DIRECTORY):
        if (path := f"{layout.SCRATCH_DIRECTORY}/{name}").startswith(layout.RETAINED_PREFIX):
            discard_directory(storage, path)


def _covers_other_files(state: StateStore, run: CachedExchange, listed: ListedFiles) -> bool:
    """Whether a sample finds a file of the run that still exists outside the listing."""
    if np.isin(run.covered_files["file_id"], listed.file_ids).all():
        return False
    sizes = read_input_sizes(state, run.entry) or {}
    for file in listed.files:
        sizes.pop(file.path, None)
    paths = [path for path in sizes if not (listed.table_path and path.startswith(f"{listed.table_path}/"))]
    for path in paths[:: len(paths) // _PROBED_FILE_COUNT + 1]:
        with suppress(FileNotFoundError, NotADirectoryError):
            if select_tree(state.storage, path).get_info(state.storage.get_real_path(path)).size_bytes == sizes[path]:
                return True
    return False
