"""The changes that one file or task adds to the log of MooseFS's master, which a durable master fsyncs one by one."""

import random
import re
import time
from collections import Counter
from contextlib import contextmanager

import pytest

from partita.execution.file_writer import DurableFileWriter
from partita.execution.io_buffers import BUFFER_BYTES
from partita.execution.moosefs_checksums import CHUNK_BYTES
from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tests.support.tasks import create_context
from tools.moosefs import get_skip_reason, run_local_moosefs

PAUSE_SECONDS = 0.2
"""Longer than the idle timeout of a mount's write session."""


@pytest.fixture(scope="module")
def moosefs(tmp_path_factory):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path_factory.mktemp("moosefs"), 2, MOUNT_TIMEOUT_SECONDS, True) as instance:
        yield instance


@contextmanager
def count_changes(service):
    path, counts = service.state_directory / "master" / "changelog.0.mfs", Counter()
    start = path.stat().st_size
    yield counts
    counts.update(re.findall(r"^\d+: \d+\|(\w+)", path.read_bytes()[start:].decode(), re.MULTILINE))


def test_pauses_within_a_chunk_start_no_write_session(moosefs, tmp_path):
    service, (writer, reader) = moosefs
    block = random.Random(0).randbytes(BUFFER_BYTES + 1)
    permits = create_context(tmp_path, memory_limit_bytes=1 << 30).buffer_permits
    with count_changes(service) as counts, DurableFileWriter(writer / "slow", 0, permits) as file:
        for _ in range(CHUNK_BYTES // BUFFER_BYTES - 1):
            file.write(block)
            time.sleep(PAUSE_SECONDS)
        file.finish()
    assert 1 <= counts["WRITE"] <= 4  # A busy machine can pause the writing thread. Each pause would make it 15.
    assert (reader / "slow").read_bytes() == block * (CHUNK_BYTES // BUFFER_BYTES - 1)
