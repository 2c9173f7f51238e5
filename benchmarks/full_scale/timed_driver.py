"""Stands in for `python` in a driver's command line, and logs each new maximum of its event loop's delay.

The delay bounds the duration of every event, and includes garbage collection and waits for the GIL.
"""

import asyncio
import logging
import runpy
import sys
import time
from unittest import mock

from msgspec.structs import replace

from partita.scheduler import config, resizing
from partita.storage import moosefs, quotas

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


def _configure_scheduler(time_scale: float, lookup_seconds: float, changes_per_second: float) -> None:
    """Storage counts as remote, so that jobs share their reads."""
    build_config, max_seconds = config.build_config, config.SchedulerConfig().max_task_seconds / time_scale
    config.build_config = lambda seconds, _: replace(
        build_config(lookup_seconds or seconds, True), max_task_seconds=max_seconds
    )
    if changes_per_second:
        moosefs.measure_change_seconds = lambda _: 1 / changes_per_second
        quotas.has_byte_quota = lambda _: False
    resizing._MIN_OBSERVATION_SECONDS /= time_scale


if __name__ == "__main__":
    _, time_scale, lookup_seconds, changes_per_second, _, *sys.argv = sys.argv
    _configure_scheduler(float(time_scale), float(lookup_seconds), float(changes_per_second))
    with mock.patch(
        "asyncio.Runner.run", lambda self, main, run=asyncio.Runner.run: run(self, _run_with_monitor(main))
    ):
        runpy.run_module(sys.argv[0], run_name="__main__")
