"""An attempt that ends after the commit must not reach the output through its mount's cached entry."""

import os

import pytest

from partita.model.assignment import StagingDirectory
from partita.model.plan import ALL_KEYS
from partita.model.task import OutputFile
from partita.storage.layout import LINK_PERMIT_PREFIX
from partita.storage.posix import PosixStorage
from partita.storage.staged_files import link_files
from tools.moosefs import get_skip_reason, run_local_moosefs


def test_late_attempt_links_nothing_into_the_published_output(tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    with run_local_moosefs(tmp_path, mount_count=2, has_client_caches=True) as (_, (driver_root, worker_root)):
        (driver_root / "work/staging").mkdir(parents=True)
        (permit_path := driver_root / f"work/{LINK_PERMIT_PREFIX}commit").mkdir()
        staging = StagingDirectory("commit", "staging")
        (worker_root / "work/late.part").write_bytes(b"rows")
        file = OutputFile("late.part", 4, "", "", 1, ALL_KEYS, footer_bytes=4)
        with PosixStorage(str(worker_root)).open_directory("work") as job_directory:
            link_files(job_directory, staging, {"early.parquet": file})
            permit_path.rmdir()
            (driver_root / "work/staging").rename(driver_root / "output")
            link_files(job_directory, staging, {"late.parquet": file})
        assert os.listdir(driver_root / "output") == ["early.parquet"]
