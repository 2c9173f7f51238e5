"""A spill directory that is full or has been removed."""

import shutil
import subprocess
import sys

import duckdb
import pytest

from partita.execution.context import TaskContext
from partita.execution.failures import classify_error
from partita.model.errors import SpillLimitError
from partita.worker.spill import create_spill_directory, create_spill_root


def test_limit_of_duckdb_on_temporary_files_is_a_disk_error(tmp_path):
    settings = {"memory_limit": "30MB", "max_temp_directory_size": "1MB", "temp_directory": str(tmp_path), "threads": 1}
    with duckdb.connect(config=settings) as connection, pytest.raises(duckdb.OutOfMemoryException) as raised:
        connection.execute("SELECT md5(range::VARCHAR) AS key FROM range(3000000) ORDER BY key").fetchall()
    error = classify_error(raised.value, TaskContext(tmp_path, "attempt", 1 << 30, tmp_path))
    assert isinstance(error, SpillLimitError) and f"{tmp_path} is full" in str(error)


def test_removed_spill_root_is_created_again(tmp_path):
    with create_spill_root(tmp_path) as root:
        shutil.rmtree(root)
        create_spill_directory(root / "executor")
        assert (root / "executor").is_dir() and root.stat().st_mode & 0o077 == 0
    assert not root.exists()


def test_new_worker_removes_the_spill_root_of_a_killed_worker_but_not_that_of_a_live_one(tmp_path):
    program = (
        "import os, pathlib, sys; from partita.worker.spill import create_spill_root\n"
        "with create_spill_root(pathlib.Path(sys.argv[1])): os.kill(os.getpid(), 9)"
    )
    with create_spill_root(tmp_path) as live_root:
        subprocess.run([sys.executable, "-c", program, tmp_path], check=False)
        assert len(list(tmp_path.iterdir())) == 2
        (unlocked_root := tmp_path / "partita-spill-starting").mkdir()
        with create_spill_root(tmp_path) as new_root:
            assert set(tmp_path.iterdir()) == {live_root, unlocked_root, new_root}


def test_symbolic_link_in_place_of_the_spill_root_is_refused(tmp_path):
    (tmp_path / "root").symlink_to(tmp_path)
    with pytest.raises(PermissionError, match="not a directory of the worker's user"):
        create_spill_directory(tmp_path / "root" / "executor")
