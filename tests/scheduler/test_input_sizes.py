"""The size profiles of sources."""

import numpy as np
import pytest

from partita.model.task import FileSnapshot, RowGroups, SnapshotBlock
from partita.scheduler.graph.indexes import ExchangeIndex, SourceIndex
from partita.scheduler.graph.results import ResolvedInput
from partita.scheduler.sizing.input_sizes import build_input_profile
from tests.scheduler import plans


def build_profile(plan, stage_index, file_count, row_counts, sizes):
    files = [FileSnapshot(str(i), sum(sizes), "", "", RowGroups.pack(row_counts, sizes)) for i in range(file_count)]
    index, declaration = SourceIndex([SnapshotBlock.pack(files)]), plan.stages[stage_index].inputs[0]
    return build_input_profile(ResolvedInput(declaration, index, ExchangeIndex([]), None, "", index.row_count), plan)


@pytest.mark.parametrize(("sizes", "is_unpacked"), [((100, 110, 90, 5), False), ((10, 10, 900, 10), True)])
def test_row_groups_of_many_files_are_unpacked_only_if_they_are_unequal(sizes, is_unpacked):
    profile = build_profile(plans.build_scan_plan(), 0, 1000, [1000] * 4, sizes)
    assert np.diff(profile.keys).max() == (1 if is_unpacked else 4)


def test_fetch_from_mostly_empty_row_groups_can_be_predicted_without_its_positions():
    """The prefetcher does that, and an exception would end the driver."""
    assert build_profile(plans.build_fetch_plan(), -1, 2, (0, 0, 1), (10, 10, 10)).total_bytes > 0
