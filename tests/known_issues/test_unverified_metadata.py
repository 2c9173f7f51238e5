"""Damage to metadata that has no checksum."""

import json

import pytest

from partita.client.verification import verify_path
from tests.cli.test_storage_copies import write_script
from tests.delta.test_log_damage import append_days
from tests.support.command import run_command
from tests.support.local_job import SMALL_CLUSTER


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unfinished commit leaves the same files")
def test_loss_of_the_last_log_entry_is_reported(tmp_path):
    append_days(path := tmp_path / "table")
    (path / f"_delta_log/{2:020}.json").unlink()
    assert verify_path(path, None).problems


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty bucket leaves the same gap")
def test_damaged_key_range_is_reported(tmp_path):
    script_path = write_script(tmp_path / "job.sql", "FROM range(1000) t(id)", path := tmp_path / "output")
    run_command("run", script_path, "--bucket-output-by", "id", *SMALL_CLUSTER)
    manifest = json.loads((path / "_manifest.json").read_text())
    manifest["files"][0]["key_range"][1] //= 2
    (path / "_manifest.json").write_text(json.dumps(manifest))
    assert verify_path(path, None).problems
