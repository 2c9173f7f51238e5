"""The running call of a Python function, in memory that an executor shares with its supervisor.

The supervisor can read it after the executor has crashed, and while native code holds the executor's GIL. The same
memory carries its request for a prefix, which a busy executor could not read from its socket.
"""

import mmap
import signal
import struct
from typing import NamedTuple

RECORD_BYTES = mmap.PAGESIZE
NO_POSITION = (1 << 64) - 1
STACK_SIGNAL = signal.SIGUSR1
"""Makes the executor append its Python stack to the file that holds the record."""
TIMEOUT_SIGNAL = signal.SIGUSR2
INTERRUPT_GRACE_SECONDS = 5.0
"""How long an interrupted call may go on before its process is ended."""

_IS_RUNNING, _CALL_NUMBER, _EXPIRED_CALL_NUMBER, _FIRST_POSITION, _LAST_POSITION, _IS_PREFIX_REQUESTED = range(6)
_READ_COUNT, _BATCH_ROW_COUNT = range(6, 8)
_FUNCTION_OFFSET = 64
_FUNCTION = struct.Struct("d256p")


class FunctionCall(NamedTuple):
    function_name: str
    number: int
    timeout_seconds: float
    """0 for none."""
    positions: tuple[int, int]
    """The source positions of the first and the last row."""


class CallRecord:
    def __init__(self, buffer: mmap.mmap | bytearray) -> None:
        self.attach_buffer(buffer)

    def attach_buffer(self, buffer: mmap.mmap | bytearray) -> None:
        self._buffer = buffer
        self._words = memoryview(buffer).cast("Q")
        self._function_name = ""

    @property
    def call_count(self) -> int:
        return self._words[_CALL_NUMBER]

    @property
    def read_count(self) -> int:
        """The reads by generators of their files, which are progress within a call."""
        return self._words[_READ_COUNT]

    @property
    def batch_row_count(self) -> int:
        """Of the running call of an Arrow function, and otherwise 0."""
        return self._words[_BATCH_ROW_COUNT]

    def count_read(self) -> None:
        self._words[_READ_COUNT] += 1

    def set_batch_row_count(self, row_count: int) -> None:
        self._words[_BATCH_ROW_COUNT] = row_count

    @property
    def is_call_expired(self) -> bool:
        return bool(self._words[_IS_RUNNING]) and self._words[_EXPIRED_CALL_NUMBER] == self.call_count

    def is_prefix_requested(self) -> bool:
        return bool(self._words[_IS_PREFIX_REQUESTED])

    def set_prefix_requested(self, is_requested: bool) -> None:
        self._words[_IS_PREFIX_REQUESTED] = is_requested

    def begin_call(self, function_name: str, timeout_seconds: float, first_position: int, last_position: int) -> None:
        if function_name is not self._function_name:
            self._function_name = function_name
            _FUNCTION.pack_into(self._buffer, _FUNCTION_OFFSET, timeout_seconds, function_name.encode())
        words = self._words
        words[_FIRST_POSITION], words[_LAST_POSITION] = first_position, last_position
        words[_CALL_NUMBER] += 1
        words[_IS_RUNNING] = 1

    def end_call(self) -> None:
        self._words[_IS_RUNNING] = 0

    def begin_task(self) -> None:
        """Another job's function of the same name may have another timeout."""
        self._function_name = ""

    def expire_call(self, call: FunctionCall) -> None:
        self._words[_EXPIRED_CALL_NUMBER] = call.number

    def read_call(self) -> FunctionCall | None:
        return self._decode_call() if self._words[_IS_RUNNING] else None

    def read_last_call(self) -> FunctionCall | None:
        """For the executor: the latest call of its task."""
        return self._decode_call() if self._function_name else None

    def _decode_call(self) -> FunctionCall:
        words = self._words
        timeout_seconds, name = _FUNCTION.unpack_from(self._buffer, _FUNCTION_OFFSET)
        positions = words[_FIRST_POSITION], words[_LAST_POSITION]
        return FunctionCall(name.decode(errors="replace"), self.call_count, timeout_seconds, positions)
