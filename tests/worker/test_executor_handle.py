"""The supervisor's reads of /proc fail while it has no free file descriptor."""

import errno
from unittest.mock import Mock

import psutil

from partita.worker.executor_handle import ExecutorHandle


def test_statistics_keep_their_values_without_a_free_descriptor(monkeypatch):
    handle = ExecutorHandle(Mock())
    with monkeypatch.context() as patch:
        patch.setattr(handle, "_process", psutil.Process())
        expected = (handle.read_resident_bytes(), handle.read_cpu_seconds(), False)
        patch.setattr("builtins.open", Mock(side_effect=OSError(errno.EMFILE, "Too many open files")))
        actual = (handle.read_resident_bytes(), handle.read_cpu_seconds(), handle.is_stopped())
    handle.kill()
    assert actual == expected
