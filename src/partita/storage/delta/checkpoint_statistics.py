"""Checks the parts of a checkpoint that only other programs read. With wrong minima and maxima they skip files."""

import json
from collections.abc import Iterator
from contextlib import suppress
from itertools import takewhile
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from partita.storage.delta import log
from partita.storage.delta.actions import decode_statistics
from partita.storage.interface import FileTree, read_if_present

_COLUMN_STATISTICS = ("minValues", "maxValues", "nullCount")


def find_checkpoint_damage(table: FileTree, max_version: int) -> list[str]:
    """Verify all page checksums of the last checkpoint, and compare its statistics with the entries that remain."""
    listing = log.list_log(table, "")
    version = log.find_checkpoint_version(table, listing, max_version)
    expected: dict[str, str | None] = {}
    for entry_version in takewhile(set(listing.versions).__contains__, range(version, -1, -1)):
        try:
            for path, text in decode_statistics(read_if_present(table, log.get_entry_path("", entry_version)) or b""):
                expected.setdefault(path, text)
        except ValueError:  # No version since the checkpoint needs this entry.
            break
    problems = []
    for path in (path for path in listing.checkpoints.get(version, ()) if path.endswith(".parquet")):
        try:
            for file_path, text in _read_statistics(table.read_file(path, use_cache=False)):
                if _differs_from_entry(text, expected.get(file_path)):
                    raise ValueError(f"the statistics of {file_path} differ from those in its entry")
        except (ValueError, OSError) as error:
            if getattr(error, "errno", None):  # PyArrow's OSError for an invalid page has none.
                raise
            problems.append(f"{path}: {error}")
    return problems


def _read_statistics(data: bytes) -> Iterator[tuple[str, str | None]]:
    for batch in pq.ParquetFile(pa.BufferReader(data), page_checksum_verification=True).iter_batches():
        actions = batch["add"].drop_null() if "add" in batch.schema.names else None
        if actions is not None and actions.type.get_field_index("stats") >= 0:
            yield from zip(actions.field("path").to_pylist(), actions.field("stats").to_pylist(), strict=True)


def _differs_from_entry(text: str | None, expected_text: str | None) -> bool:
    """A checkpoint may omit statistics, and format them differently. Invalid ones count as absent."""
    if text and expected_text and text != expected_text:
        with suppress(ValueError, AttributeError):
            actual, expected = json.loads(text), json.loads(expected_text)
            return not all(_is_subset(actual.get(name), expected.get(name)) for name in _COLUMN_STATISTICS)
    return False


def _is_subset(actual: Any, expected: Any) -> bool:
    if isinstance(actual, dict):
        values = expected if isinstance(expected, dict) else {}
        return all(_is_subset(value, values.get(name)) for name, value in actual.items())
    return actual in (None, expected)
