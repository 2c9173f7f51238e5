"""The computations for a retained stage: what its selected runs contribute, and the run that it adds."""

from collections.abc import Iterator
from typing import NamedTuple

import msgspec
import numpy as np
import xxhash
from msgspec.structs import replace

from partita.model.histogram import decode_bucket_sizes, encode_histogram
from partita.model.plan import Plan, ScanInput
from partita.model.position_map import Integers
from partita.model.state import MapReference, Retention
from partita.model.task import FileSnapshot, KeyHistogram
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.graph.results import SetResult, compute_digest
from partita.scheduler.sizing.profile import BucketHistogram, SizeProfile, add_profiles, get_bucket_boundaries
from partita.storage.state.matching import ListedFiles
from partita.storage.state.runs import COVERED_FILE, RunManifest
from partita.storage.state.selection import RunSelection, SelectedRun, compute_listing_digest


class RetainedScan(NamedTuple):
    """A retained stage and the snapshot of its source. The methods take time in proportion to its files."""

    plan: Plan
    stage_index: int
    source_index: SourceIndex

    @property
    def retention(self) -> Retention:
        retention = self.plan.stages[self.stage_index].retention
        assert retention is not None
        return retention

    @property
    def fingerprint(self) -> str:
        return self.retention.fingerprint

    def list_files(self) -> ListedFiles:
        (scan,), index = self.plan.stages[self.stage_index].inputs, self.source_index
        assert isinstance(scan, ScanInput)
        source, file_ids = self.plan.sources[scan.source_index], index.version_ids
        if source.table_path and not source.is_replaced_table:  # Only the scan of an input table omits deleted rows.
            file_ids = file_ids ^ np.fromiter(map(_hash_deletion_vector, index.files), np.uint64, len(file_ids))
        row_width = sum(source.estimated_column_widths.values())
        share = source.estimate_row_width(scan.column_names) / max(row_width, 1) if source.has_row_groups else 1
        return ListedFiles(
            index.files,
            file_ids,
            index.first_keys[:-1],
            np.diff(index.first_keys) * index.is_read,
            index.size_bytes * min(share, 1) / max(len(file_ids), 1),
            source.description if source.is_replaced_table else source.table_path,
        )

    def build_result(self, name: str, selection: RunSelection, is_compacted: bool) -> SetResult | None:
        """Describe the compacted runs, or the others, like a producer. Return None if selection has become invalid."""
        if compute_listing_digest(self.list_files(), selection.runs) != selection.listing_digest:
            return None
        retention, index = self.retention, self.source_index
        files, profiles, row_count, fingerprint = [], [], 0, 0
        for run_index, run in enumerate(selection.runs):
            if run.is_compacted != is_compacted:
                continue
            file_indexes, row_counts, fingerprints = run.unpack_files()
            is_read = index.is_read[file_indexes]
            ranges = tuple((int(index.first_keys[i]), int(index.first_keys[i + 1])) for i in file_indexes[~is_read])
            reference = None
            if run.needs_map or ranges:
                column_index = retention.position_column_index
                reference = MapReference(selection.map_path, selection.map_checksum, run_index, column_index, ranges)
            if live_row_count := int(row_counts[is_read].sum()):
                files += [replace(file, position_map=reference) for file in run.exchange_files]
            profiles.append(build_run_profile(run, live_row_count))
            row_count += live_row_count
            fingerprint += int(_shift_fingerprints(fingerprints, index.first_keys[file_indexes])[is_read].sum())
        return SetResult(
            name,
            compute_digest(files),
            (),
            {},
            row_count,
            index,
            files,
            (),
            add_profiles(profiles),
            row_count,
            fingerprint,
        )

    def build_run(
        self, selection: RunSelection, scanned: SetResult, final: SetResult
    ) -> tuple[RunManifest, Iterator[FileSnapshot]]:
        """final is scanned, or its merge with the compacted runs. Also return the files that the run covers."""
        listed, exchange_index = self.list_files(), self.plan.stages[self.stage_index].output_exchange_index
        assert final.profile is not None and exchange_index is not None
        is_covered, checksums = listed.row_group_counts > 0, np.zeros((2, len(listed.files)), np.int64)
        scanned_indexes = listed.first_keys.searchsorted(list(scanned.file_row_checksums), "right") - 1
        checksums[0, scanned_indexes] = [checksum.row_count for checksum in scanned.file_row_checksums.values()]
        checksums[1, scanned_indexes] = [checksum.fingerprint for checksum in scanned.file_row_checksums.values()]
        # A stored fingerprint counts row groups from its file's first.
        checksums[1] = _shift_fingerprints(checksums[1], -listed.first_keys)
        for run in selection.runs:
            file_indexes, *run_row_checksums = run.unpack_files()
            is_covered[file_indexes] &= run.is_compacted and final is not scanned
            checksums[:, file_indexes] = run_row_checksums
        indexes = np.flatnonzero(is_covered)
        files = np.empty(len(indexes), COVERED_FILE)
        files["file_id"], files["first_key"] = listed.file_ids[indexes], listed.first_keys[indexes]
        files["row_count"], files["fingerprint"] = checksums[:, indexes]
        bucket_count = self.plan.exchanges[exchange_index].bucket_count
        manifest = RunManifest(
            files[files["file_id"].argsort()].tobytes(),
            tuple(final.exchange_files),
            build_run_histogram(final.profile, bucket_count),
            bucket_count,
        )
        return manifest, listed.files.select_items(indexes)


def _shift_fingerprints(fingerprints: Integers, row_group_counts: Integers) -> Integers:
    """Return the files' fingerprints after their positions have moved. See hash_exchange_rows."""
    return fingerprints + (fingerprints * row_group_counts << 32)


def _hash_deletion_vector(file: FileSnapshot) -> int:
    vector = file.table_file and file.table_file.deletion_vector
    return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode(vector)) if vector else 0


def build_run_profile(run: SelectedRun, live_row_count: int) -> SizeProfile:
    share = live_row_count / max(sum(file.row_count for file in run.exchange_files), 1)
    sizes = np.ceil(decode_bucket_sizes(run.histogram, run.bucket_count) * share).astype(np.int64)
    histogram = BucketHistogram(run.bucket_count)
    histogram.add(encode_histogram(sizes, {key: int(size * share) for key, size in run.histogram.hot_keys.items()}))
    return histogram.build_profile()


def build_run_histogram(profile: SizeProfile, bucket_count: int) -> KeyHistogram:
    sizes = profile.get_range_sizes(get_bucket_boundaries(bucket_count))
    return encode_histogram(np.rint(sizes).astype(np.int64), dict(profile.hot_keys))
