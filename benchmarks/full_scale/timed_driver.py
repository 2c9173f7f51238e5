"""Stands in for `python` in a driver's command line, and logs each new maximum of its event loop's delay.

The delay bounds the duration of every event, and includes garbage collection and waits for the GIL.
"""

import asyncio
import logging
import runpy
import sys
import time
from unittest import mock

DELAY_MESSAGE = "event loop delayed"
_TICK_SECONDS = 0.01


async def _log_delays() -> None:
    max_seconds = 0.0
    while True:
        started_at = time.monotonic()
        await asyncio.sleep(_TICK_SECONDS)
        if (seconds := time.monotonic() - started_at) > max_seconds:
            max_seconds = seconds
            logging.getLogger("partita").warning(DELAY_MESSAGE, extra={"seconds": seconds})


async def _run_with_monitor(coroutine) -> None:
    monitor = asyncio.create_task(_log_delays())
    await coroutine
    monitor.cancel()


if __name__ == "__main__":
    _, _, *sys.argv = sys.argv
    with mock.patch(
        "asyncio.Runner.run", lambda self, main, run=asyncio.Runner.run: run(self, _run_with_monitor(main))
    ):
        runpy.run_module(sys.argv[0], run_name="__main__")
