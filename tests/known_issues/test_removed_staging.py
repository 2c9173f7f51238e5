"""A staged directory that is removed just before its rename leaves the same state as an output removed after it."""

import shutil

import pytest

from partita.storage.mount import initialize_storage
from tests.storage.test_staged_damage import get_staged_path, interrupt_publication, publish_intent
from tests.support.jobs import commit_intent, create_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a rename leaves no evidence but the directory itself")
def test_removal_after_an_interrupted_rename_fails_the_job(tmp_path):
    store = create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "clean")
    commit_intent(store, [1])
    interrupt_publication(store, "rename", "clean")
    shutil.rmtree(get_staged_path(store))
    assert publish_intent(store).state == "failed"
