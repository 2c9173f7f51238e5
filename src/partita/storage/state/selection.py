"""A job's choice of the runs that one stage reuses. It is committed before any task of the stage is planned."""

import logging
import zlib
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from partita.model.position_map import Integers, build_segments, encode_maps
from partita.model.record import Record
from partita.model.task import ExchangeFile, KeyHistogram
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore, SavedWork
from partita.storage.state.matching import ListedFiles, RunMatch, choose_compacted_runs, match_runs
from partita.storage.state.runs import format_table_marker, read_runs
from partita.storage.state.store import StateStore

_logger = logging.getLogger(__name__)
_MAX_GENERATION_COUNT = 4
"""After this many selections whose runs were lost, the stage scans all files."""


class SelectedRun(Record, frozen=True):
    name: str
    file_count: int
    packed_files: bytes
    exchange_files: tuple[ExchangeFile, ...]
    """Their paths are relative to the job directory."""
    histogram: KeyHistogram
    bucket_count: int
    needs_map: bool
    """False if the run has no masked file, and all its files have kept their row groups."""
    is_compacted: bool
    """The job merges it into the run that it adds."""

    def unpack_files(self) -> Integers:
        """Return three rows: each covered file's index in the listing, and its row count and fingerprint."""
        return np.frombuffer(zlib.decompress(self.packed_files), "<i8").reshape(3, -1)


class RunSelection(Record, frozen=True):
    generation: int
    discarded_names: tuple[str, ...] = ()
    """The runs that earlier generations could not read."""
    runs: tuple[SelectedRun, ...] = ()
    listing_digest: str = ""
    map_path: str = ""
    map_checksum: str = ""
    map_size_bytes: int = 0


class SelectionRequest(NamedTuple):
    stage_name: str
    fingerprint: str
    generation: int
    discarded_names: tuple[str, ...]
    may_reuse: bool
    output_table_path: str
    may_compact: bool = True
    """False in a purge, whose own runs of results are the only ones that it keeps."""
    discard_reason: str = ""
    """Why this generation discards more runs than the previous one."""


def format_selection_name(stage_name: str, generation: int) -> str:
    return f"{stage_name}-selection{generation}"


def find_latest_selection(saved_work: SavedWork, stage_name: str) -> RunSelection | None:
    names = (format_selection_name(stage_name, generation) for generation in range(_MAX_GENERATION_COUNT, -1, -1))
    content = next(filter(None, map(saved_work.adaptive_records.get, names)), None)
    return msgspec.msgpack.decode(content, type=RunSelection) if content else None


def compute_listing_digest(listed: ListedFiles, runs: Sequence[SelectedRun]) -> str:
    """A selection is valid for any snapshot in which its files have these versions and row groups."""
    indexes = np.concatenate([run.unpack_files()[0] for run in runs])
    return xxhash.xxh3_128_hexdigest(listed.file_ids[indexes].tobytes() + listed.first_keys[indexes].tobytes())


@translate_storage_errors()
def commit_selection(store: JobStore, request: SelectionRequest, listed: ListedFiles | None) -> RunSelection:
    """Return the winner, which may be another driver's."""
    if request.discard_reason:
        fields = {"job_id": store.job_id, "runs": request.discarded_names, "reason": request.discard_reason}
        _logger.warning("retained runs discarded", extra=fields)
    selection = RunSelection(request.generation, request.discarded_names)
    matches = _claim_runs(store, request, listed)
    if listed is None:
        compacted_indexes = choose_compacted_runs(matches) if request.may_compact else set()
        runs = tuple(_describe_run(match, False, i in compacted_indexes) for i, match in enumerate(matches))
        selection = replace(selection, runs=runs)
    elif matches:
        segments = [
            build_segments(files["first_key"].astype(np.int64), listed.first_keys[i], listed.row_group_counts[i])
            for _, i, files in matches
        ]
        maps, compacted_indexes = encode_maps(segments), choose_compacted_runs(matches)
        has_moved = [bool((rows[:, 0] != rows[:, 2]).any()) for rows in segments]
        runs = tuple(_describe_run(match, has_moved[i], i in compacted_indexes) for i, match in enumerate(matches))
        selection = replace(
            selection,
            runs=runs,
            listing_digest=compute_listing_digest(listed, runs),
            map_path=f"{store.storage.generate_token()}.positions",
            map_checksum=xxhash.xxh3_128_hexdigest(maps),
            map_size_bytes=len(maps),
        )
        store.storage.write_file(f"{store.job_directory}/{selection.map_path}", maps)
    name = format_selection_name(request.stage_name, request.generation)
    return msgspec.msgpack.decode(
        store.commit_adaptive_record(name, msgspec.msgpack.encode(selection)), type=RunSelection
    )


def _claim_runs(store: JobStore, request: SelectionRequest, listed: ListedFiles | None) -> list[RunMatch]:
    """Remove the runs that the request rejects, and mark those that the job will read."""
    state = StateStore(store.storage)
    runs = []
    for run in read_runs(state, request.fingerprint):
        is_rebuilt = (
            listed is not None
            and not request.may_reuse
            and np.isin(run.covered_files["file_id"], listed.file_ids).any()
        )
        if is_rebuilt or run.entry.name in request.discarded_names:
            with suppress(OSError):
                state.remove_entry(run.entry)
        elif request.generation < _MAX_GENERATION_COUNT:
            runs.append(run)

    def claim_run(match: RunMatch) -> RunMatch | None:
        with suppress(OSError):
            state.mark_used(match.run.entry, store.job_id)
            if request.output_table_path:
                store.storage.create_empty_file(
                    match.run.entry.get_path(format_table_marker(request.output_table_path))
                )
            return match
        return None

    return list(filter(None, store.storage.run_parallel(claim_run, match_runs(runs, listed), min_items_per_thread=1)))


def _describe_run(match: RunMatch, has_moved: bool, is_compacted: bool) -> SelectedRun:
    entry, manifest = match.run
    checksums = match.covered_files["row_count"], match.covered_files["fingerprint"]
    files = np.stack((match.file_indexes, *checksums))[:, match.file_indexes.argsort()]
    return SelectedRun(
        entry.name,
        len(match.file_indexes),
        zlib.compress(files.astype("<i8").tobytes(), 1),
        tuple(replace(file, path=f"../{entry.get_path(file.path)}") for file in manifest.exchange_files),
        manifest.histogram,
        manifest.bucket_count,
        len(match.covered_files) < len(match.run.covered_files) or has_moved,
        is_compacted,
    )
