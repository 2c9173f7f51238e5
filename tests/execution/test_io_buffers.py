import random
import subprocess
import sys
import threading
from contextlib import ExitStack

import pyarrow as pa
import pytest

from partita.execution.file_writer import DurableFileWriter
from partita.execution.io_buffers import BUFFER_BYTES, borrow_buffer
from partita.worker.launcher import is_free_memory_returned


def get_address(buffer):
    return pa.py_buffer(buffer).address


def test_buffer_is_aligned_to_a_huge_page_and_has_one_borrower():
    with borrow_buffer() as first, borrow_buffer() as second:
        assert len(first) == len(second) == BUFFER_BYTES
        assert get_address(first) % (2 << 20) == 0
        assert abs(get_address(first) - get_address(second)) >= BUFFER_BYTES
    with borrow_buffer() as reused:
        assert reused is first


def test_buffer_is_not_reused_after_an_exception():
    with pytest.raises(OSError), borrow_buffer() as abandoned:
        raise OSError("a read may still be running")
    with borrow_buffer() as buffer:
        assert buffer is not abandoned


def test_file_has_no_bytes_of_an_earlier_file(tmp_path):
    contents = {str(count): random.Random(count).randbytes(count * BUFFER_BYTES + 5) for count in (4, 1, 0, 2)}
    for name, content in contents.items():
        with DurableFileWriter(tmp_path / name) as file:
            file.write(content)
            file.finish()
        assert (tmp_path / name).read_bytes() == content


def test_small_memory_limit_disables_huge_pages():
    program = """
import ctypes
from partita.execution.io_buffers import select_page_size
for limit_bytes in (500 << 20, 2 << 30, 500 << 20):
    select_page_size(limit_bytes)
    print(ctypes.CDLL(None).prctl(42, *[ctypes.c_ulong(0)] * 4))  # PR_GET_THP_DISABLE
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True).split() == ["1", "0", "1"]


@pytest.mark.parametrize(("order", "expected"), [("9", True), ("0", True), ("-1", False), ("11", False), (None, False)])
def test_free_page_reporting_is_detected(tmp_path, order, expected):
    if order is not None:
        (tmp_path / "order").write_text(f"{order}\n")
    assert is_free_memory_returned(str(tmp_path / "order")) is expected


@pytest.mark.parametrize("permit_count", [0, 1, 5, 40])
def test_interleaved_files_hold_a_bounded_number_of_buffers(tmp_path, monkeypatch, permit_count):
    monkeypatch.setattr("partita.execution.file_writer.is_moosefs_device", lambda device: True)
    monkeypatch.setattr("partita.execution.file_writer.CHUNK_BYTES", 4 * BUFFER_BYTES)
    generator, permits = random.Random(permit_count), threading.Semaphore(permit_count)
    data, contents = generator.randbytes(3 * BUFFER_BYTES), {tmp_path / name: bytearray() for name in "abc"}
    with pytest.raises(OSError, match="abandoned"), ExitStack() as stack:
        files = {path: stack.enter_context(DurableFileWriter(path, 0, permits)) for path in contents}
        for path in generator.choices(list(files), k=20):
            piece = data[generator.randrange(len(data)) :]
            files[path].write(piece)
            contents[path] += piece
            unwritten_count = sum((len(contents[item]) - item.stat().st_size) // BUFFER_BYTES for item in files)
            assert unwritten_count <= permit_count + len(files)
        for path in list(files)[1:]:
            files[path].finish()
            assert path.read_bytes() == contents[path]
        raise OSError("abandoned")
    assert sum(permits.acquire(blocking=False) for _ in range(permit_count + 1)) == permit_count
