"""verify reads from the file service, and names a file that it cannot read."""

import re

import pytest

import partita
from tests.moosefs.cluster import MOUNT_TIMEOUT_SECONDS
from tools.moosefs import get_skip_reason, run_local_moosefs


@pytest.mark.parametrize("method_name", ["write_parquet", "write_delta"])
def test_lost_chunk_is_found_although_its_pages_are_cached(tmp_path, method_name):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with (
        run_local_moosefs(tmp_path / "moosefs", 2, MOUNT_TIMEOUT_SECONDS, has_client_caches=True) as (service, mounts),
        partita.connect(slots=1) as session,
    ):
        written_path, verified_path = (mount / "output" for mount in mounts)
        getattr(session.sql("SELECT md5(range::TEXT) AS text FROM range(100000)"), method_name)(written_path)
        assert session.verify_output(verified_path).problems == ()
        (lost_path,) = written_path.rglob("part-*")
        chunk_id = re.search(r"([0-9A-F]{16})_", service.run_tool("mfsfileinfo", str(lost_path)))[1]
        for chunk_path in tmp_path.glob(f"moosefs/chunkserver*/disk/*/chunk_{chunk_id}*"):
            chunk_path.write_bytes(b"")  # A chunkserver would keep a removed chunk open.
        (problem,) = session.verify_output(verified_path).problems
        assert f"{lost_path.name}: is unreadable" in problem
