"""Samples a scan by whole files and row groups, so that the others are never read."""

import math
import secrets
from collections.abc import Sequence
from dataclasses import replace

import msgspec

from partita.ir.context import PlanContext
from partita.ir.operators import Operator, Project, Scan
from partita.model.plan import POSITION_COLUMN, ROUTING_KEY_COUNT, InputFile, RowGroupSample, Source

_MIN_SAMPLED_FILE_COUNT = 256
_MIN_SAMPLED_ROW_GROUP_COUNT = 16
"""With fewer, the size and the content of a sample would depend too much on which ones are drawn."""


def sample_scan(operator: Operator, share: float, context: PlanContext) -> tuple[Operator, float]:
    """Returns operator, and the probability with which it now returns each row. That is at least share."""
    if isinstance(operator, Project):
        child, kept_share = sample_scan(operator.child, share, context)
        return replace(operator, child=child), kept_share
    if not isinstance(operator, Scan) or not (listing := context.listings[operator.source_index]):
        return operator, 1.0
    if any(attribute.name == POSITION_COLUMN for attribute in operator.outputs):
        return operator, 1.0  # Positions depend on the listing, and a copy of the scan may need the same ones.
    file_count = min(len(listing), max(math.ceil(share * len(listing)), _MIN_SAMPLED_FILE_COUNT))
    file_share = file_count / len(listing)
    indexes = sorted(secrets.SystemRandom().sample(range(len(listing)), file_count))
    source, files = select_files(operator.source, listing, indexes)
    row_group_count = max(file_count * source.row_groups_per_file, 1)
    group_share = min(1.0, max(share / file_share, _MIN_SAMPLED_ROW_GROUP_COUNT / row_group_count))
    if group_share < 1:
        sample = RowGroupSample(secrets.randbelow(ROUTING_KEY_COUNT), round(group_share * ROUTING_KEY_COUNT))
        source = msgspec.structs.replace(_scale_estimates(source, group_share), row_group_sample=sample, bucketing=None)
    context.sources.append(source)
    context.listings.append(files)
    return replace(operator, source_index=len(context.sources) - 1, source=source), file_share * group_share


def select_files(
    source: Source, listing: Sequence[InputFile], indexes: Sequence[int]
) -> tuple[Source, tuple[InputFile, ...]]:
    source = msgspec.structs.replace(_scale_estimates(source, len(indexes) / len(listing)), file_count=len(indexes))
    return source, tuple(listing[index] for index in indexes)


def _scale_estimates(source: Source, share: float) -> Source:
    return msgspec.structs.replace(
        source,
        estimated_bytes=int(source.estimated_bytes * share),
        estimated_row_count=int(source.estimated_row_count * share),
    )
