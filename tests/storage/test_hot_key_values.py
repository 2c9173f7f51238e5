import os
import time
from unittest import mock

import pytest

from partita.model.job import Cancellation
from partita.storage import layout
from partita.storage.garbage_collection import collect_garbage
from partita.storage.hot_key_values import append_hot_key_values, create_value_file, read_hot_key_values
from partita.storage.mount import initialize_storage
from tests.support.jobs import create_job


@pytest.fixture
def store(tmp_path):
    return create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "output")


def test_only_one_of_two_concurrent_tasks_appends_a_value(store, tmp_path):
    create_value_file(store, None)
    open_file, other_values = os.open, [{7: "hot value"}]

    def open_after_other_task(path, *arguments):
        if str(path).endswith(layout.HOT_KEY_VALUES_NAME) and other_values:
            append_hot_key_values(store, "stage0", other_values.pop())
        return open_file(path, *arguments)

    with mock.patch("os.open", open_after_other_task):
        append_hot_key_values(store, "stage0", {7: "hot value"})
    (path,) = tmp_path.rglob(layout.HOT_KEY_VALUES_NAME)
    assert not other_values
    assert path.read_text().count("hot value") == 1


def test_a_later_task_appends_a_value_whose_append_failed(store):
    append_hot_key_values(store, "stage0", {7: "hot value"})
    create_value_file(store, None)
    append_hot_key_values(store, "stage0", {7: "hot value"})
    assert read_hot_key_values(store) == {"stage0": {7: "hot value"}}


def test_gc_removes_the_values_after_the_retention_period(store, tmp_path):
    create_value_file(store, None)
    append_hot_key_values(store, "stage0", {7: "hot value"})
    store.commit_latest_decision(Cancellation(decided_at=time.time()))
    collect_garbage(store.storage, time.time())
    assert read_hot_key_values(store) == {"stage0": {7: "hot value"}}
    collect_garbage(store.storage, time.time(), retention_seconds=0)
    assert not [path for path in tmp_path.rglob("*") if path.is_file() and b"hot value" in path.read_bytes()]
