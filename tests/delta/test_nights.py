import random
from pathlib import Path

import pytest

from partita.model.task import FileSnapshot
from tests.delta.nights import NightSequence

EXPECTED_EVENTS_BY_SEED = {
    0: {"refresh", "reused rows", "crashes"},
    1: {"refresh", "files in retained runs", "state"},
    2: {"refresh", "rewrite", "rewritten rows", "files in retained runs", "state"},
    3: {"refresh", "rewrite"},
    4: {"refresh", "reused rows"},
    5: {"refresh", "rewrite", "state"},
    6: {"refresh", "files in retained runs", "state", "stage retained", "stage compacted", "stage run"},
    7: {"refresh", "files in retained runs", "state"},
    8: {"rewrite", "crashes"},
    12: {"rewrite", "crashes"},
    16: {"refresh", "rewrite", "crashes"},
    32: {"deletion vectors", "rewritten rows", "crashes"},
    72: {"deletion vectors", "rewritten rows", "crashes"},
}


@pytest.fixture
def seeded_identifiers(tmp_path, monkeypatch, seed):
    """Row placement depends on hashes of paths, inodes, times and tokens. This makes it depend on the seed alone."""
    generator, version_ids, compute_version_id = random.Random(seed), {}, FileSnapshot.version_id.fget

    def get_version_id(file):
        """Is equal for two files exactly if their real ids are."""
        return version_ids.setdefault(compute_version_id(file), random.Random(len(version_ids)).getrandbits(64))

    monkeypatch.setattr(FileSnapshot, "version_id", property(get_version_id))
    monkeypatch.setattr("secrets.token_hex", lambda size: generator.randbytes(size).hex())
    monkeypatch.chdir(tmp_path)  # Relative paths keep the filename column constant.


@pytest.mark.parametrize("seed", EXPECTED_EVENTS_BY_SEED)
def test_table_equals_the_full_result_after_every_night(seeded_identifiers, seed):
    counts = NightSequence(Path(), seed).run()
    assert EXPECTED_EVENTS_BY_SEED[seed] <= {name.partition(":")[0] for name, count in counts.items() if count}
