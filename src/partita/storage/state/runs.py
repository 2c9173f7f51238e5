"""The stored form of a retained run: links to one job's exchange files, and the file versions that they cover."""

import zlib
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from numpy.typing import NDArray

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.record import Record
from partita.model.state import CACHE_PREFIX
from partita.model.task import ExchangeFile, FileSnapshot, KeyHistogram
from partita.storage.job_store import JobStore
from partita.storage.records import frame_payload, unframe_payload
from partita.storage.state.purges import is_purged
from partita.storage.state.store import StateEntry, StateStore

RUN_KEY_PREFIX = "run"
TABLE_MARKER_PREFIX = "table-"
_RUN_FORMAT_VERSION = 2
"""Raise it when RunManifest, the exchange file format, the fingerprint or the transport encoding of a type changes."""
_MANIFEST_NAME = "manifest"
_INPUTS_NAME = "inputs"
COVERED_FILE = np.dtype([("file_id", "<u8"), ("row_count", "<i8"), ("fingerprint", "<i8"), ("first_key", "<u4")])
"""first_key is the file's first row group in the run's positions. The scan tasks checksummed its rows."""


class RunManifest(Record, frozen=True):
    covered_files: bytes
    """An array of COVERED_FILE, sorted by file_id."""
    exchange_files: tuple[ExchangeFile, ...]
    histogram: KeyHistogram
    bucket_count: int


class CachedExchange(NamedTuple):
    entry: StateEntry
    manifest: RunManifest

    @property
    def covered_files(self) -> NDArray[np.void]:
        return np.frombuffer(self.manifest.covered_files, COVERED_FILE)


def read_runs(state: StateStore, fingerprint: str) -> list[CachedExchange]:
    """Return the readable runs, and remove those whose manifest is damaged."""

    def read_run(entry: StateEntry) -> CachedExchange | None:
        with suppress(OSError):
            try:
                payload = unframe_payload(entry.name, state.storage.read_file(entry.get_path(_MANIFEST_NAME)))
                return CachedExchange(entry, msgspec.msgpack.decode(payload, type=RunManifest))
            except (CorruptRecordError, FormatVersionError, FileNotFoundError):
                state.remove_entry(entry)
        return None

    with suppress(OSError):
        return list(filter(None, state.storage.run_parallel(read_run, state.list_entries(_format_key(fingerprint)))))
    return []


def read_input_sizes(state: StateStore, entry: StateEntry) -> dict[str, int] | None:
    """Return the size of each covered file by path, or None if the run is damaged. Raises OSError."""
    try:
        paths, sizes = msgspec.msgpack.decode(zlib.decompress(state.storage.read_file(entry.get_path(_INPUTS_NAME))))
    except (FileNotFoundError, zlib.error):
        return None
    return dict(zip(paths, sizes, strict=True))


def publish_run(
    store: JobStore,
    fingerprint: str,
    producer_name: str,
    manifest: RunManifest,
    files: Iterable[FileSnapshot],
    marker_names: Iterable[str],
) -> None:
    """Replace the run that the job has published under producer_name, unless that is equal. Raises OSError.

    An earlier run of results stays valid.
    """
    exchange_files = tuple(msgspec.structs.replace(file, bundle_entry=None) for file in manifest.exchange_files)
    manifest = msgspec.structs.replace(manifest, exchange_files=exchange_files)
    state, content = StateStore(store.storage), frame_payload(msgspec.msgpack.encode(manifest))
    prefix = f"{_format_key(fingerprint)}{store.submission_id}-{producer_name}."
    key = prefix + xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode((manifest.covered_files, manifest.exchange_files)))
    for entry in state.list_entries(prefix):
        if entry.key == key:
            return
        if not fingerprint.startswith(CACHE_PREFIX):
            state.remove_unless_used(entry, store.job_id)  # One of its files was lost, or it covers a bad file.
    sizes = {file.path: file.size_bytes for file in files}
    inputs = msgspec.msgpack.encode((paths := list(sizes), list(sizes.values())))
    linked_sizes = {f"{store.job_directory}/{file.path}": file.size_bytes for file in manifest.exchange_files}
    contents = {_MANIFEST_NAME: content, _INPUTS_NAME: zlib.compress(inputs, 1)}
    contents |= dict.fromkeys(marker_names, b"")
    if not is_purged(store.storage, store.job_directory, fingerprint, paths):
        entry = state.publish_entry(key, contents, linked_sizes)
        if is_purged(store.storage, store.job_directory, fingerprint, paths):
            # Its listing may have preceded the publication.
            state.remove_entry(entry)


def format_table_marker(table_path: str) -> str:
    """A file of this name states that rows of the table were selected from the run."""
    return f"{TABLE_MARKER_PREFIX}{xxhash.xxh3_64_hexdigest(table_path.encode())}"


def parse_run_key(entry: StateEntry) -> tuple[str, str]:
    """Return the run's fingerprint, and a name that starts with the submission id of the job that published it."""
    _, fingerprint, name = entry.key.split("-", 2)
    return fingerprint, name


def _format_key(fingerprint: str) -> str:
    return f"{RUN_KEY_PREFIX}{_RUN_FORMAT_VERSION}-{fingerprint}-"
