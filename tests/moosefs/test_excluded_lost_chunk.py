"""A local run keeps its storage directory beside the output, so its inputs may be on another file system."""

import re
import signal
import subprocess
import sys
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.model.errors import StorageUnavailableError
from partita.storage.lost_files import has_lost_blocks
from partita.storage.posix import PosixStorage
from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tools.moosefs import get_skip_reason, run_local_moosefs


def run_with_lost_chunk(directory: Path, lost_key: int) -> subprocess.CompletedProcess[str]:
    """Selects key 10 of the keys 10 to 49. Planning samples the footers of the first, last and largest files."""
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(directory / "moosefs", 2, MOUNT_TIMEOUT_SECONDS) as (service, (written_mount, read_mount)):
        for key in range(10, 50):
            (written_mount / f"k={key}").mkdir()
            end = {10: 600_000, lost_key: 500_000}.get(key, 100)  # A chunkserver would serve a small file from memory.
            pq.write_table(pa.table({"x": range(key, end)}), written_mount / f"k={key}/a.parquet")
        file_info = service.run_tool("mfsfileinfo", str(written_mount / f"k={lost_key}/a.parquet"))
        chunk_id = re.search(r"([0-9A-F]{16})_", file_info)[1]
        for chunk_path in directory.glob(f"moosefs/chunkserver*/disk/*/chunk_{chunk_id}*"):
            chunk_path.write_bytes(b"")  # A chunkserver would keep a removed chunk open.
        with pytest.raises(OSError, match=r"Errno [56]\]"):
            (read_mount / f"k={lost_key}/a.parquet").read_bytes()
        query = f"SELECT min(x) AS x FROM '{read_mount}/*/*.parquet' WHERE k = 10"
        (script_path := directory / "job.sql").write_text(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
        command = [Path(sys.executable).with_name("partita"), "run", script_path, "--slots=1", "--stall-timeout=90s"]
        return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.mark.parametrize("lost_key", [11, 49])
def test_lost_chunk_of_an_excluded_file_does_not_stall_a_local_run(tmp_path, lost_key):
    result = run_with_lost_chunk(tmp_path, lost_key)
    assert result.returncode == 0, result.stderr
    assert pq.read_table(tmp_path / "output")["x"].to_pylist() == [10]


def test_paused_chunkservers_are_an_outage_although_the_reference_file_was_just_read(tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path / "moosefs", 2, MOUNT_TIMEOUT_SECONDS, has_client_caches=True) as (service, mounts):
        for name in ("excluded", "included"):
            (mounts[0] / name).write_bytes(bytes(1000))
        (mounts[1] / "included").read_bytes()
        for index in range(3):
            service.send_signal(f"chunkserver{index}", signal.SIGSTOP)
        try:
            with pytest.raises(StorageUnavailableError):
                has_lost_blocks(PosixStorage(tmp_path), f"{mounts[1]}/excluded", f"{mounts[1]}/included")
        finally:
            for index in range(3):
                service.send_signal(f"chunkserver{index}", signal.SIGCONT)
