"""A staged directory that is removed just before its rename leaves the same state as an output removed after it."""

import shutil

import pytest
from msgspec.structs import replace

from partita.storage.committer import publish_output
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a driver of 0.5.0 publishes without a start path")
def test_removal_fails_a_job_of_an_earlier_release(tmp_path):
    store = create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "clean")
    history = commit_intent(store, [1])
    shutil.rmtree(get_staged_path(store))
    assert publish_output(store, replace(store.read_spec(), result_version=1), history).state == "failed"
