"""Collects the reads that the worker's attempts wait for, or were waiting for when they failed."""

import time
from typing import NamedTuple

from msgspec.structs import replace

from partita.model.assignment import Attempt, BlockedAttempt, BlockedRead

_RETENTION_SECONDS = 60.0
"""A failed attempt's reads are reported for this long, so that a new driver need not wait for a file to fail again."""


class _Entry(NamedTuple):
    reads: tuple[BlockedRead, ...]
    updated_at: float


class BlockedReads:
    def __init__(self) -> None:
        self._entries: dict[Attempt, _Entry] = {}

    def set_reads(self, attempt: Attempt, reads: tuple[BlockedRead, ...]) -> None:
        if reads:
            self._entries[attempt] = _Entry(reads, time.monotonic())
        else:
            self._entries.pop(attempt, None)

    def list_attempts(self) -> tuple[BlockedAttempt, ...]:
        now = time.monotonic()
        self._entries = {key: item for key, item in self._entries.items() if now - item.updated_at < _RETENTION_SECONDS}
        return tuple(
            BlockedAttempt(attempt, tuple(replace(read, seconds=read.seconds + now - updated_at) for read in reads))
            for attempt, (reads, updated_at) in self._entries.items()
        )
