import random
import threading

import pyarrow as pa
import pytest

from partita.execution.scan.read_ahead import ReadAhead
from tests.support.tasks import create_context

MIB = 1 << 20
CONTENT = pa.py_buffer(random.Random(1).randbytes(MIB + 1) * 200)


class RecordingFile:
    def __init__(self, is_object=False):
        self.is_object = is_object
        self.requests = []
        self.requested_bytes = 0

    def is_cached(self, start, end):
        self.requested_bytes += end - start  # ReadAhead asks once, when it requests a block.
        return False

    def read_pages(self, start, end, pages):
        self.requests.append((start, end, threading.current_thread() is not threading.main_thread()))
        return CONTENT[start:end]


@pytest.fixture
def context(tmp_path):
    return create_context(tmp_path)


def test_interleaved_chunks_larger_than_memory_are_read_once_and_on_threads(context):
    file, read_ahead = RecordingFile(), ReadAhead(context)
    chunks = [range(5, 150 * MIB + 5), range(160 * MIB, 190 * MIB)]
    read_ahead.schedule_streams(file, [[chunk] for chunk in chunks])
    for page_index in range(30):
        for chunk in chunks:
            start, end = (chunk.start + index * len(chunk) // 30 for index in (page_index, page_index + 1))
            assert read_ahead.read_range(file, start, end) == CONTENT[start:end]
    assert sum(end - start for start, end, _ in file.requests) == 180 * MIB
    assert all(is_on_thread for *_, is_on_thread in file.requests)


def test_requested_bytes_follow_the_limit(context):
    file, read_ahead = RecordingFile(), ReadAhead(context)
    for index in range(100):
        read_ahead.schedule_streams(file, [[range(2 * index * MIB, (2 * index + 1) * MIB)]])
    for index in range(60):
        read_ahead.limit_bytes = [3, 12, 1][index // 20] * MIB
        read_ahead.read_range(file, 2 * index * MIB, 2 * index * MIB + 1)
        if index % 20 == 19:
            assert file.requested_bytes == (index + 1) * MIB + read_ahead.limit_bytes
    read_ahead.close()


def test_small_row_groups_of_an_object_share_requests(context):
    file, read_ahead = RecordingFile(is_object=True), ReadAhead(context)
    ranges = [range(index * MIB // 2, index * MIB // 2 + 1000) for index in range(64)]
    for byte_range in ranges:
        read_ahead.schedule_streams(file, [[byte_range]])
    for byte_range in ranges:
        start, end = byte_range.start, byte_range.stop
        assert read_ahead.read_range(file, start, end) == CONTENT[start:end]
    assert len(file.requests) == 8


def test_any_range_can_be_read_in_any_order(context):
    file, read_ahead, generator = RecordingFile(), ReadAhead(context), random.Random(2)
    offsets = sorted(generator.sample(range(len(CONTENT)), 60))
    read_ahead.schedule_streams(file, [list(map(range, offsets[::2], offsets[1::2]))])
    for start in generator.sample(range(len(CONTENT) - 9 * MIB), 100):
        end = start + generator.choice([0, 1, 9 * MIB])
        assert read_ahead.read_range(file, start, end) == CONTENT[start:end]
    read_ahead.close()
