"""The process that writes the checkpoint before a full refresh is killed, or meets an outage."""

import subprocess
import sys
from unittest import mock

import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.storage.delta.previous_version import _prepare_full_refresh
from partita.storage.posix import PosixStorage

PROGRAM = """
import errno, os, signal
from partita.storage.delta import checkpoint

def fail(*_):
    {statement}

checkpoint._write_checkpoint = fail
checkpoint.main()
"""


@pytest.mark.parametrize(
    ("statement", "error_type"),
    [
        ("os.kill(os.getpid(), signal.SIGKILL)", StorageUnavailableError),
        ("raise OSError(errno.EIO, 'planted')", StorageUnavailableError),
        ("raise RuntimeError from OSError(errno.EDQUOT, 'planted')", StorageUnavailableError),
        ("raise OSError(errno.EACCES, 'planted')", PlanningError),
    ],
)
def test_only_a_permanent_error_fails_the_job(tmp_path, statement, error_type):
    def run_faulty_process(command, run=subprocess.run, **options):
        return run([sys.executable, "-c", PROGRAM.format(statement=statement), *command[3:]], **options)

    (tmp_path / "_delta_log").mkdir()
    storage, sink = PosixStorage(tmp_path), mock.Mock(path=str(tmp_path), umask=0, table=mock.Mock(version=1))
    with mock.patch("subprocess.run", run_faulty_process), pytest.raises(error_type):
        _prepare_full_refresh(mock.Mock(storage=storage), storage, sink, mock.Mock())
