from collections import Counter

from tests.delta.nights import NightSequence


def test_table_equals_the_full_result_after_every_night(tmp_path_factory):
    counts = sum((NightSequence(tmp_path_factory.mktemp("nights"), seed).run() for seed in range(2)), Counter())
    assert {"refresh", "crashes", "deletion vectors", "rewritten rows"} <= counts.keys()
    assert counts["files in retained runs"] > 0
    assert any(name.startswith("state: ") for name in counts)
