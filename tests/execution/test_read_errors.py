from types import SimpleNamespace

import pytest

from partita.execution import read_errors
from partita.model.errors import StorageUnavailableError


@pytest.mark.parametrize(("read_seconds", "expected_count"), [(0, 2), (30, 12)])
def test_only_timeouts_are_repeated_more_than_once(monkeypatch, read_seconds, expected_count):
    blocked_seconds = []

    def fail_read():
        blocked_seconds.append(sum(read.seconds for read in read_errors.list_blocked_reads()))
        raise StorageUnavailableError("injected")

    monkeypatch.setattr(read_errors, "time", SimpleNamespace(monotonic=lambda: read_seconds * len(blocked_seconds)))
    with pytest.raises(StorageUnavailableError):
        read_errors.repeat_failed_read("file", fail_read)
    assert blocked_seconds == [read_seconds * index for index in range(expected_count)]
