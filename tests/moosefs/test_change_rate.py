import subprocess

import pytest

from partita.storage.moosefs import measure_change_seconds
from partita.storage.mount import initialize_storage
from tests.moosefs.test_durability_check import start_service


@pytest.mark.parametrize("is_durable", [False, True])
def test_changes_are_timed_only_if_the_master_syncs_them(tmp_path, monkeypatch, is_durable):
    run = subprocess.run  # The flag of chattr needs ext4.
    monkeypatch.setattr(subprocess, "run", lambda command, **options: command[0] == "chattr" or run(command, **options))
    monkeypatch.setattr("os.sync", lambda: None)
    with start_service(tmp_path / "moosefs", is_durable) as (_, root):
        storage, changelog_path = initialize_storage(root / "storage"), tmp_path / "moosefs/master/changelog.0.mfs"
        earlier_count = changelog_path.read_text().count("|ATTR(")
        monkeypatch.setattr("socket.create_connection", None)
        seconds = measure_change_seconds(storage)
        assert (seconds is not None) == (changelog_path.read_text().count("|ATTR(") > earlier_count) == is_durable
