from collections import Counter

from tests.delta.nights import NightSequence

EXPECTED_EVENTS = {"refresh", "crashes", "deletion vectors", "rewritten rows", "files in retained runs"}
MIN_SEQUENCE_COUNT, MAX_SEQUENCE_COUNT = 2, 13


def test_table_equals_the_full_result_after_every_night(tmp_path_factory):
    """Every sequence checks its own results. Which events it reaches also depends on hashes of its temporary paths."""
    counts = Counter()
    for seed in range(MAX_SEQUENCE_COUNT):
        if seed < MIN_SEQUENCE_COUNT or EXPECTED_EVENTS - counts.keys():
            counts += NightSequence(tmp_path_factory.mktemp("nights"), seed).run()
    assert not EXPECTED_EVENTS - counts.keys()
    assert any(name.startswith("state: ") for name in counts)
