from tests.delta.nights import NightSequence

EXPECTED_EVENTS = {"refresh", "crashes", "deletion vectors", "rewritten rows", "files in retained runs", "state"}
MIN_SEQUENCE_COUNT, MAX_SEQUENCE_COUNT = 2, 13


def test_table_equals_the_full_result_after_every_night(tmp_path_factory):
    """Every sequence checks its own results. Which events it reaches also depends on hashes of its temporary paths."""
    missing_events = set(EXPECTED_EVENTS)
    for seed in range(MAX_SEQUENCE_COUNT):
        if seed < MIN_SEQUENCE_COUNT or missing_events:
            counts = NightSequence(tmp_path_factory.mktemp("nights"), seed).run()
            missing_events -= {name.partition(":")[0] for name, count in counts.items() if count}
    assert not missing_events
