"""Finishes the commits that 0.6.0 had decided when its driver was killed. write_interrupted_commits.py stored them."""

import errno
import os
import shutil
import tarfile
import time
from contextlib import suppress
from pathlib import Path

import pyarrow.dataset
import pytest

from partita.client.verification import verify_path
from partita.model.errors import PlanningError, StorageUnavailableError
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import publish_output
from partita.storage.delta.identity import find_applied_write
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from tests.storage.test_stored_format import edit_records
from tests.storage.write_interrupted_commits import APPEND, SCENARIOS
from tests.support.delta import TableJob, read_with_deltalake
from tests.support.inline import run_script
from tests.support.intercepted_storage import fail_after, intercept_once
from tests.support.jobs import commit_job, list_siblings, read_values, submit_overwrite

ARCHIVE_PATH = Path(__file__).with_name("interrupted_commits_0.6.0.tar.xz")


@pytest.fixture
def output_path(tmp_path, name, crash_point):
    return tmp_path / f"{name}-{crash_point}/output"


@pytest.fixture
def store(tmp_path, output_path):
    directory = output_path.parent
    with tarfile.open(ARCHIVE_PATH) as archive:
        archive.extractall(tmp_path, [item for item in archive if Path(item.name).parts[0] == directory.name])
    edit_records(directory, "*", rf"/tmp/tmp\w+(?=/{directory.name})", str(tmp_path))
    store = JobStore(initialize_storage(directory / "storage"), "job")
    if (intent := store.read_history().intents[-1]).table:  # The archive does not keep inode numbers.
        for path in directory.glob(f"output/_data/*-{intent.commit_id}"):
            edit_records(directory, "decision-0", r'(?<="directory_inode":)\d+', str(path.stat().st_ino))
    assert store.read_spec().is_from_earlier_release and store.read_history().state == "publishing"
    return store


def finish_commit(store):
    return publish_output(store, store.read_spec(), store.read_history())


def read_ids(name, path):
    table = read_with_deltalake(path) if SCENARIOS[name].options == APPEND else pyarrow.dataset.dataset(path).to_table()
    return sorted(table["id"].to_pylist())


@pytest.mark.parametrize("is_interrupted_again", [False, True])
@pytest.mark.parametrize(
    ("name", "crash_point"), [(name, point) for name, item in SCENARIOS.items() for point in item.crash_points]
)
def test_commit_is_finished(store, output_path, name, is_interrupted_again):
    if is_interrupted_again:
        with suppress(StorageUnavailableError):
            finish_commit(JobStore(intercept_once(store.storage, "sync_directory", "", fail_after(errno.EIO)), "job"))
    history = finish_commit(store)
    assert (history.job_state, read_ids(name, output_path)) == SCENARIOS[name][-2:]
    assert not verify_path(output_path, None).problems
    assert list_siblings(output_path) == ["job.sql", "storage"]
    clean_up_job(store, history)
    assert collect_garbage(store.storage, time.time() + 1e7, force=True).problems == []
    assert not list(output_path.parent.glob("storage/**/*_train.parquet"))


@pytest.mark.parametrize("name", ["overwrite", "queued", "update"])
@pytest.mark.parametrize("crash_point", ["decision_after_link", "replace_before_rename", "replace_after_rename"])
def test_decided_overwrite_does_not_replace_a_commit_of_this_release(store, output_path):
    commit_job(submit_overwrite(store.storage, "later", output_path, force=True), [4])
    assert (finish_commit(store).job_state, read_values(output_path)) == ("failed", [4])


@pytest.mark.parametrize("name", ["new", "overwrite"])
@pytest.mark.parametrize("crash_point", ["publish_after_rename"])
def test_published_commit_is_recognized_after_its_replacement(store, output_path):
    commit_job(submit_overwrite(store.storage, "later", output_path, force=True), [4])
    assert (finish_commit(store).job_state, read_values(output_path)) == ("committed", [4])


@pytest.mark.parametrize("name", ["new", "overwrite", "append"])
@pytest.mark.parametrize("crash_point", ["outcome_before_link"])
def test_published_commit_is_no_failure_after_the_removal_of_its_output(store, output_path):
    shutil.rmtree(output_path)
    assert finish_commit(store).job_state == "unknown"


@pytest.mark.parametrize("name", ["append"])
@pytest.mark.parametrize("crash_point", ["version_before_link"])
def test_conflict_is_a_failure_for_an_intent_without_an_inode_number(store, output_path, name):
    """0.5.0 stored none."""
    edit_records(output_path.parent, "decision-0", r',"directory_inode":\d+', "")
    TableJob("SELECT 3 AS id", output_path, append=True).commit()
    assert (finish_commit(store).job_state, read_ids(name, output_path)) == ("failed", [1, 3])
    assert len(os.listdir(output_path / "_data")) == 2


@pytest.mark.parametrize("name", ["table", "append"])
@pytest.mark.parametrize("crash_point", ["outcome_before_link"])
def test_lost_last_entry_is_detected(store, output_path):
    entry_path = max(output_path.glob("_delta_log/*.json"))
    entry_path.unlink()
    with pytest.raises(PlanningError, match=f"{entry_path.name} is missing"):
        TableJob("SELECT 3 AS id", output_path, append=True).commit()
    with pytest.raises(PlanningError, match=f"{entry_path.name} is missing"):
        run_script(f"COPY (FROM delta_scan('{output_path}')) TO '{output_path}-copy' (FORMAT parquet)")
    shutil.rmtree(max(output_path.glob("_data/*")))
    TableJob("SELECT 3 AS id", output_path, append=True).commit()
    assert read_ids("append", output_path)[-1] == 3


@pytest.mark.parametrize("name", ["append"])
@pytest.mark.parametrize("crash_point", ["publish_after_rename", "version_before_link"])
def test_unfinished_commit_is_no_applied_write(store, output_path):
    """A repeated local run asks this before it finishes the commit."""
    assert find_applied_write(store.storage, str(output_path), "job") is None


@pytest.mark.parametrize("name", ["append"])
@pytest.mark.parametrize("crash_point", ["version_before_link"])
def test_pending_version_is_no_lost_entry(store, output_path):
    assert read_latest_snapshot(store.storage, str(output_path)).version == 0
