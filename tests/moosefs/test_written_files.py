"""An output file that MooseFS damaged is rejected, and an intact one is accepted without being read."""

import random
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tests.support.cluster import TIMEOUT_SECONDS
from tools.moosefs import get_skip_reason, run_local_moosefs

WRITER_COMMAND = [sys.executable, "-m", "tests.moosefs.output_writer"]
CHUNK_BYTES = 64 << 20


@pytest.fixture
def moosefs(tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path / "moosefs", timeout_seconds=MOUNT_TIMEOUT_SECONDS) as (service, [root]):
        yield service, root


def count_read_requests(root):
    return int(re.search(r"fuse_ops.read: (\d+)", (root / ".stats").read_text())[1])


def test_intact_file_is_read_back_only_without_the_client_tools(moosefs):
    service, root = moosefs
    directory = root / "odd\n\tchunk 7: (status:VALID)"
    directory.mkdir()
    for size_bytes in (1 << 20, CHUNK_BYTES, CHUNK_BYTES + 1):
        command, read_count = [*WRITER_COMMAND, directory, str(size_bytes)], count_read_requests(root)
        subprocess.run(service.build_client_command(command), check=True)
        assert count_read_requests(root) - read_count < 16
    subprocess.run(command, check=True, env={"PATH": ""})
    assert count_read_requests(root) - read_count > 64  # A request has at most 1 MiB.


@pytest.mark.parametrize(
    ("has_client_tools", "expected_error"), [(True, "a copy of chunk"), (False, "in _read_back")], ids=["query", "read"]
)
def test_file_that_a_restart_of_all_chunkservers_damaged_is_rejected(moosefs, has_client_tools, expected_error):
    service, root = moosefs
    command = [*WRITER_COMMAND, root]
    command = service.build_client_command(command) if has_client_tools else ["env", "PATH=", *command]
    pipes = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
    for _ in range(15):  # A restart between two write sessions does no damage.
        with subprocess.Popen(command, text=True, **pipes) as writer:
            writer.stdout.readline()
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):  # No server sees another one's connection close.
                for index in range(3):
                    service.send_signal(f"chunkserver{index}", signal_number)
            print(file=writer.stdin, flush=True)
            for index in range(3):
                service.start_chunkserver(index)
            path, error = writer.communicate(timeout=TIMEOUT_SECONDS)
        if writer.returncode == 0:
            data, block = Path(path).read_bytes(), random.Random(0).randbytes(4 << 20)
            assert data and data.count(block) * len(block) == len(data)
        if expected_error in error:
            return
    pytest.fail(f"no file was rejected; the last error was: {error}")
