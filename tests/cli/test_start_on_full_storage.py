"""`cluster start` on a real file system that has no free block."""

import psutil
import pytest

from partita.storage.mount import initialize_storage
from partita.storage.reserve import write_reserved_decisions
from tests.support.command import finish_command, start_command


def test_node_without_a_process_record_is_killed(small_mount):
    write_reserved_decisions(storage := initialize_storage(small_mount / "storage"))
    with pytest.raises(OSError, match="No space"):
        (small_mount / "large").write_bytes(bytes(2 << 20))
    try:
        result = finish_command(start_command("cluster", "start", "--storage", storage.directory, "--workers", 1))
    finally:
        nodes = [node for node in psutil.process_iter(["cmdline"]) if storage.directory in (node.info["cmdline"] or ())]
        for node in nodes:
            node.kill()
    assert (result.exit_code, nodes) == (1, [])
    assert "No space left" in result.stderr
