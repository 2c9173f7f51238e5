"""When a call of a Python function counts as stalled. The monitor has a simulated clock."""

from unittest.mock import Mock

import numpy as np
import pyarrow as pa
import pytest

from partita.execution.scan.generated_rows import _InputStream
from partita.model.assignment import Assignment, Attempt
from partita.udf.calls import FunctionCaller, call_state
from partita.worker import attempt_monitor


class MonitoredClock:
    def __init__(self):
        self.now, self.stalled_at = 0.0, None
        executor = Mock(call_record=call_state.record, read_cpu_seconds=lambda: 0.0, request_stack=self._record_stall)
        assignment = Assignment(Attempt("job", "task", 0, "attempt"), None, "", stall_timeout_seconds=3600)
        self._monitor = attempt_monitor.AttemptMonitor(executor, assignment, 0.0)

    def monotonic(self):
        return self.now

    def advance(self, seconds):
        for _ in range(2 * seconds):
            self._monitor.check_progress(0.0)
            self.now += 0.5

    def _record_stall(self):
        self.stalled_at = self.stalled_at or self.now


@pytest.fixture
def clock(monkeypatch):
    monkeypatch.setattr(attempt_monitor, "time", clock := MonitoredClock())
    return clock


def build_caller(name, implementation):
    function = Mock(timeout_seconds=0.0, batch_size=0)
    function.name = name
    return FunctionCaller(function, implementation, {})


@pytest.mark.parametrize(("row_count", "row_seconds", "stalled_at"), [(4, 29, None), (4, 31, 120), (1, 31, 30)])
def test_first_call_of_an_arrow_function_has_30_seconds_for_each_row(clock, row_count, row_seconds, stalled_at):
    def score_rows(values):
        clock.advance(row_seconds * len(values))
        return values

    caller = build_caller(f"score_{row_count}_{row_seconds}", score_rows)
    caller.call_with_arrays(np.arange(row_count), pa.array(range(row_count)))
    assert clock.stalled_at == stalled_at


def test_generator_stalls_only_once_it_stops_reading_its_file(clock, monkeypatch):
    def read_blocks():
        for _ in range(10):
            stream.readinto(bytearray(1))
            clock.advance(20)
        clock.advance(20)

    monkeypatch.setattr("partita.files.streams.RawStream.readinto", lambda *_: 1)
    stream = _InputStream(Mock(), "archive.bin", Mock(counters=Mock(progress_bytes=0)))
    build_caller("read_blocks", read_blocks).call_implementation([], 0, 0)
    assert clock.stalled_at == 9 * 20 + 30
