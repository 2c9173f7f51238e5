"""Damage to metadata that has no checksum."""

import json

import pytest

import partita
from partita.client.verification import verify_path
from tests.delta.test_log_damage import append_days


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unfinished commit leaves the same files")
def test_loss_of_the_last_log_entry_is_reported(tmp_path):
    append_days(path := tmp_path / "table")
    (path / f"_delta_log/{2:020}.json").unlink()
    assert verify_path(path, None).problems


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty bucket leaves the same gap")
def test_damaged_key_range_is_reported(tmp_path):
    with partita.connect(slots=1) as session:
        session.sql("FROM range(1000) t(id)").write_parquet(path := tmp_path / "output", bucket_output_by=["id"])
    manifest = json.loads((path / "_manifest.json").read_text())
    manifest["files"][0]["key_range"][1] //= 2
    (path / "_manifest.json").write_text(json.dumps(manifest))
    assert verify_path(path, None).problems
