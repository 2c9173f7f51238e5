"""Only the task that creates the marker of a hot key appends its value to the report."""

from unittest import mock

import pytest

from partita.storage.hot_key_values import append_hot_key_values, create_value_file, read_hot_key_values
from partita.storage.mount import initialize_storage
from tests.support.delta import SimulatedCrash
from tests.support.jobs import create_job
from tests.support.known_issues import expect_known_issue, mark_known_issue


@mark_known_issue("the marker precedes the value, so that concurrent tasks do not queue for one file")
def test_retry_reports_the_value_of_a_killed_task(tmp_path):
    store = create_job(initialize_storage(tmp_path / "storage"), "job", tmp_path / "output")
    create_value_file(store, None)
    with mock.patch("msgspec.json.encode", side_effect=SimulatedCrash), pytest.raises(SimulatedCrash):
        append_hot_key_values(store, "stage0", {7: "hot value"})
    append_hot_key_values(store, "stage0", {7: "hot value"})
    with expect_known_issue():
        assert read_hot_key_values(store) == {"stage0": {7: "hot value"}}
