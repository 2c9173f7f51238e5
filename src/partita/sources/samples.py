"""Chooses the rows of a source on which the optimizer measures expressions. The same listing gives the same rows."""

from bisect import bisect
from collections.abc import Iterable, Sequence
from itertools import accumulate

from partita.ir.engine import SampleRange
from partita.model.plan import InputFile, Source

_RANGE_COUNTS = (2, 12)
_ROWS_PER_RANGE = (16, 512)
_SAMPLE_BYTES = 2 << 20
_DECODED_BYTES = 96 << 20
"""Reading a range may decode its whole row group."""


def choose_sample_ranges(source: Source, listing: Sequence[InputFile], names: Iterable[str]) -> list[SampleRange]:
    """Spaces the ranges evenly over the listing's bytes, so that neither a sort order nor small files bias them.

    Returns none if parsing one footer would exceed the budget.
    """
    sizes = {file.path: file.planned_version.size_bytes for file in listing if file.planned_version}
    footer_bytes = source.footer_cost_bytes
    if not any(sizes.values()) or footer_bytes > _DECODED_BYTES:
        return []
    width = max(source.estimate_row_width(names), 1)
    group_bytes = source.estimated_row_count * width / max(source.file_count * source.row_groups_per_file, 1)
    range_count = _clamp_count(_DECODED_BYTES / (group_bytes + footer_bytes + 1), _RANGE_COUNTS)
    row_count = _clamp_count(_SAMPLE_BYTES / width / range_count, _ROWS_PER_RANGE)
    paths, starts = list(sizes), [0, *accumulate(sizes.values())]
    offsets = ((index + 0.5) * starts[-1] / range_count for index in range(range_count))
    return [
        SampleRange(paths[index], (offset - starts[index]) / sizes[paths[index]], row_count)
        for offset in offsets
        for index in [bisect(starts, offset) - 1]
    ]


def _clamp_count(count: float, bounds: tuple[int, int]) -> int:
    return min(max(int(count), bounds[0]), bounds[1])
