"""Retained runs: exchange rows that outlive their job. See docs/internals/state.md."""

from typing import Literal

from partita.model.record import Record

StatePolicy = Literal["off", "reuse", "rebuild", "purge"]
"""rebuild: the job only writes state. purge: it uses none, and removes the runs that may hold rows of its table."""
CACHE_PREFIX = "results"


class Retention(Record, frozen=True):
    """Marks a stage that derives each row of its exchange from one file of its scan, and from nothing else."""

    fingerprint: str
    """Hexadecimal. Stages with equal fingerprints derive the same rows and routing keys from a file version."""
    position_column_index: int
    """The exchange column whose top 32 bits are the row group of the scan. No other value depends on those bits."""


class ResultCache(Record, frozen=True):
    """Marks a stage whose exchange holds digests of a call's arguments, and the call's results."""

    fingerprint: str
    """CACHE_PREFIX and a hexadecimal hash of the submitter and the call."""
    role: Literal["load", "store"]
    """load: the stage has no rows, and its consumers also read all runs. store: its exchange becomes a run."""


class MapReference(Record, frozen=True, array_like=True):
    """Tells the reader of a run's file how to translate its positions into those of the current job."""

    path: str
    """Of the file that holds the PositionMap of each run of one stage, relative to the job directory."""
    checksum: str
    run_index: int
    column_index: int
    skipped_ranges: tuple[tuple[int, int], ...] = ()
    """The current row groups of the files that were found to be bad after the map was written."""
