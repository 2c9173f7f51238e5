from pathlib import Path

import pytest

from tests.fuzz.differential import DifferentialCheck
from tests.fuzz.generators import SEEDS_PER_DATASET


@pytest.mark.parametrize("dataset_index", range(2))
def test_random_queries_match_duckdb(tmp_path: Path, dataset_index: int) -> None:
    check = DifferentialCheck("nesting", dataset_index, tmp_path)
    first_seed = dataset_index * SEEDS_PER_DATASET
    outcomes = [check.check_seed(seed) for seed in range(first_seed, first_seed + SEEDS_PER_DATASET)]
    assert [outcome for outcome in outcomes if outcome.status == "failed"] == []
