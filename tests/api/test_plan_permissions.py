"""The variables of a function, which may hold a key, are stored for the writers of the storage directory only."""

import os
import stat
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import partita
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster


@pytest.mark.parametrize(("directory_mode", "expected_mode"), [(0o755, 0o600), (0o2775, 0o660)])
def test_only_writers_of_the_storage_directory_can_read_a_function(tmp_path, request, directory_mode, expected_mode):
    key, umask = "key-of-the-test-service", os.umask(0o022)
    request.addfinalizer(lambda: os.umask(umask))
    pq.write_table(pa.table({"id": [1]}), tmp_path / "input.parquet")
    (tmp_path / "storage").mkdir()
    (tmp_path / "storage").chmod(directory_mode)
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        with partita.connect(cluster.storage.directory) as session:
            session.create_function("add_length", lambda value: len(key) + value, ["BIGINT"], "BIGINT")
            rows = session.read_parquet(tmp_path / "input.parquet").select("add_length(id)")
            rows.write_parquet(tmp_path / "output", wait=False)
    (path,) = Path(cluster.storage.directory).glob("jobs/*/plan")
    assert key.encode() in JobStore(cluster.storage, path.parent.name).read_plan().functions[0].code
    assert stat.S_IMODE(path.stat().st_mode) == expected_mode
