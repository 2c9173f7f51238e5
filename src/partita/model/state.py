"""Retained runs: exchange rows that outlive their job. See docs/internals/state.md."""

from partita.model.record import Record


class Retention(Record, frozen=True):
    """Marks a stage that derives each row of its exchange from one file of its scan, and from nothing else."""

    fingerprint: str
    """Hexadecimal. Stages with equal fingerprints derive the same rows and routing keys from a file version."""
    position_column_index: int
    """The exchange column whose top 32 bits are the row group of the scan. No other value depends on those bits."""
