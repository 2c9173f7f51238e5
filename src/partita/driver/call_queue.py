"""Spreads a burst of calls over iterations of the event loop, so that clients are answered in between."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

_TIME_SLICE_SECONDS = 0.005


class CallQueue:
    def __init__(self) -> None:
        self._calls: deque[Callable[[], None]] = deque()

    def __len__(self) -> int:
        """Includes the call that is running."""
        return len(self._calls)

    def add_call(self, call: Callable[[], None]) -> None:
        if not self._calls:
            asyncio.get_running_loop().call_soon(self._run_calls)
        self._calls.append(call)

    async def run_call(self, call: Callable[[], None]) -> None:
        """Returns once the call has had its turn, or raises its exception."""
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()

        def run_unless_cancelled() -> None:
            if not future.cancelled():
                try:
                    call()
                    future.set_result(None)
                except Exception as error:
                    future.set_exception(error)

        self.add_call(run_unless_cancelled)
        await future

    def _run_calls(self) -> None:
        deadline = time.monotonic() + _TIME_SLICE_SECONDS
        try:
            while self._calls and time.monotonic() < deadline:
                try:
                    self._calls[0]()  # Stays queued, so that a nested add_call does not schedule a second series.
                finally:
                    self._calls.popleft()
        finally:  # The event loop logs an exception, which must not stop the later calls.
            if self._calls:
                asyncio.get_running_loop().call_soon(self._run_calls)
