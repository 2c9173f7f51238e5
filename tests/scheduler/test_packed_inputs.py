"""Listings and snapshots that stay encoded give the same files as plain sequences."""

import base64
import itertools
import json
import zlib

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from partita.client.request import JobRequest
from partita.model import listing
from partita.model.errors import CorruptRecordError
from partita.model.plan import InputFile, KeyRange
from partita.model.settings import JobSettings
from partita.model.task import FileSnapshot, FileSplit, QueryTask, RowGroups, SnapshotBlock
from partita.scheduler.graph.indexes import SourceIndex
from partita.scheduler.sizing import input_sizes
from partita.scheduler.sizing.profile import build_profile
from partita.storage import input_summary
from partita.storage.listings import decode_listings, encode_listings
from partita.storage.output_manifest import read_output_manifest
from partita.storage.records import frame_payload
from tests.support.in_process_cluster import InProcessCluster


def build_snapshot(index: int, row_group_count: int, defect: str = "") -> FileSnapshot:
    row_groups = RowGroups.pack([10] * row_group_count, [100] * row_group_count)
    return FileSnapshot(f"/é/{index}", 100, str(index), "", row_groups, defect=defect)


@settings(derandomize=True, deadline=None, max_examples=300)
@given(
    st.lists(st.lists(st.tuples(st.integers(0, 3), st.sampled_from(["", "", "", "bad"])), max_size=4), max_size=4),
    st.sets(st.integers(0, 15), max_size=2),
    st.integers(0, 20),
    st.integers(1, 20),
)
def test_splits_of_a_key_range_survive_the_transfer(layout, excluded_indexes, start, length):
    indexes = itertools.count()
    blocks = [[build_snapshot(next(indexes), *item) for item in block] for block in layout]
    files, key_range = list(itertools.chain(*blocks)), KeyRange(start, start + length)
    excluded = np.array([index for index in excluded_indexes if index < len(files)], np.int64)
    source_index = SourceIndex(map(SnapshotBlock.pack, blocks)).exclude_files([excluded])
    expected, first_key = [], 0
    for index, file in enumerate(files):
        groups = [i for i in range(file.row_groups.count) if key_range.start <= first_key + i < key_range.end]
        if groups and not file.defect and index not in excluded_indexes:
            expected.append(FileSplit(file, groups[0], groups[-1] + 1, first_key))
        first_key += file.row_groups.count
    content = msgspec.msgpack.encode(QueryTask(0, key_range, {"rows": source_index.pack_splits(key_range)}, {}))
    splits = msgspec.msgpack.decode(content, type=QueryTask).file_splits["rows"]
    assert list(splits) == list(source_index.select_row_groups(key_range)) == expected and len(splits) == len(expected)
    assert list(source_index.files) == files
    assert source_index.version_ids.tolist() == [file.version_id for file in files]


def test_digest_covers_the_files_of_a_range_and_their_routing_keys():
    def compute_digest(*files: FileSnapshot) -> int:
        index = SourceIndex([SnapshotBlock.pack(files)])
        return index.compute_digest(KeyRange(files[0].row_groups.count, index.row_group_count))

    first, second, third = (build_snapshot(index, 1) for index in range(3))
    digests = [
        compute_digest(first, second, third),
        compute_digest(first, third, second),
        compute_digest(build_snapshot(0, 2), second, third),
        compute_digest(first, second, build_snapshot(2, 1, "bad")),
    ]
    assert len(set(digests)) == len(digests) and compute_digest(build_snapshot(9, 1), second, third) == digests[0]


@pytest.mark.parametrize("counts", [(0, 0, 2, 1, 0, 0, 3, 0, 0), (1, 2, 3), (0, 0, 0)])
def test_coarse_profile_has_the_sizes_of_the_exact_one(monkeypatch, counts):
    files = [build_snapshot(index, count, "bad" * (index == 2)) for index, count in enumerate(counts)]
    index = SourceIndex([SnapshotBlock.pack(files)])
    exact = build_profile(*input_sizes._list_segments(index, 2.0))
    monkeypatch.setattr(input_sizes, "MAX_SEGMENT_COUNT", (len(files) + 1) // 2)
    coarse = build_profile(*input_sizes._list_segments(index, 2.0))
    assert coarse.cumulative_bytes.tolist() == exact.get_bytes_below(coarse.keys).tolist()
    assert coarse.total_bytes == exact.total_bytes and (np.diff(coarse.keys) > 0).all()


@pytest.mark.parametrize("file_count", [0, 1, 3, 7])
def test_every_slice_of_a_stored_listing(monkeypatch, file_count):
    monkeypatch.setattr(listing, "_BLOCK_FILE_COUNT", 3)
    files = tuple(InputFile(f"/{'x' * index}", entry_id=index) for index in range(file_count))
    (packed,) = decode_listings("listings", encode_listings([files]))
    for start, end in itertools.combinations([*range(file_count + 2), 1 << 32], 2):
        assert tuple(packed.get_slice(start, end)) == packed[start:end] == files[start:end]


def test_undecodable_listing_is_corrupt():
    with pytest.raises(CorruptRecordError, match="listings is corrupt"):
        decode_listings("listings", frame_payload(msgspec.msgpack.encode([[b"no zlib"]])))


def test_manifest_compresses_the_files_of_a_large_source(tmp_path, monkeypatch):
    for index in range(20):
        pq.write_table(pa.table({"id": [index]}), tmp_path / f"{index}.parquet")
    cluster, inputs = InProcessCluster(tmp_path / "storage"), []
    for max_count in (20, 19):
        monkeypatch.setattr(input_summary, "MAX_PLAIN_FILE_COUNT", max_count)
        path = tmp_path / f"output{max_count}"
        cluster.run_request(JobRequest(f"COPY (FROM '{tmp_path}/*.parquet') TO '{path}'", JobSettings()))
        inputs += json.loads((path / "_manifest.json").read_text())["inputs"]
        assert read_output_manifest(cluster.storage, str(path)).row_count == 20
    plain, compressed = inputs
    blocks = [json.loads(zlib.decompress(base64.b64decode(block))) for block in compressed["compressed_files"]]
    assert len(plain["files"]) == 20 and "compressed_files" not in plain
    assert len(blocks) > 1 and list(itertools.chain(*blocks)) == plain["files"] and not compressed["files"]
