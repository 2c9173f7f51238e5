"""Removes the jobs' bundles when a quota on bytes appears, because they may be all that exceeds it."""

import asyncio
from pathlib import Path

from partita.control.process import retry_storage_call, run_in_thread
from partita.storage.posix import PosixStorage
from partita.storage.quotas import has_byte_quota, remove_bundles

_INTERVAL_SECONDS = 5
_REMOVAL_COUNT = 2
"""An attempt can create a bundle after the first removal, if it looked for a quota just before that was set."""


async def monitor_quota(storage: PosixStorage) -> None:
    """A standby runs this too, because the quota can keep it from becoming active."""
    removal_count = 0
    while True:
        has_quota = await run_in_thread(has_byte_quota, Path(storage.directory))
        if has_quota is False:
            removal_count = 0
        elif has_quota and removal_count < _REMOVAL_COUNT:
            await retry_storage_call(remove_bundles, storage)
            removal_count += 1
        await asyncio.sleep(_INTERVAL_SECONDS)
