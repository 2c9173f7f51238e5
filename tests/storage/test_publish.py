import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path

import duckdb
import pyarrow.dataset
import pytest

from partita.model.errors import PlanningError, StorageUnavailableError
from partita.model.job import Cancellation, Failure, JobHistory, Resumption
from partita.model.plan import KeyRange
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import check_output_path, publish_output
from partita.storage.job_store import JobStore
from partita.storage.output_manifest import read_output_manifest
from partita.storage.staged_files import LostOutputFilesError
from tests.support.intercepted_storage import fail_after, fail_before, intercept_once, run_before
from tests.support.jobs import commit_intent, commit_job, create_job, read_values, stage_files, write_output_file


def roll_forward(store: JobStore) -> JobHistory:
    return publish_output(store, store.read_spec(), store.read_history())


def publish_files(store: JobStore, files) -> None:
    store.commit_decision(JobHistory(), stage_files(store, files))
    assert roll_forward(store).state == "committed"


def test_output_appears_only_at_publish_and_survives_cleanup(storage, store, output_path):
    assert commit_intent(store, [1, 2]).state == "publishing"
    assert read_values(output_path) is None
    clean_up_job(store, roll_forward(store))
    assert read_values(output_path) == [1, 2]
    assert sorted(os.listdir(storage.directory)) == ["epochs", "job-index", "jobs", "reserve", "scratch", "trash"]
    assert pyarrow.dataset.dataset(output_path).count_rows() == 2


def test_file_names_follow_key_ranges_and_empty_files_are_dropped(storage, store, output_path):
    files = [write_output_file(store, f"{key}.parquet", [key], KeyRange(key, key + 1)) for key in range(12, 0, -1)]
    publish_files(store, [*files, write_output_file(store, "0.parquet", [], KeyRange(0, 1))])
    assert read_values(output_path) == list(range(1, 13))
    manifest = read_output_manifest(storage, str(output_path))
    assert [file.key_range.start for file in manifest.files] == list(range(1, 13))
    assert sorted(os.listdir(output_path)) == ["_manifest.json", *(file.path for file in manifest.files)]


def test_empty_result_is_one_zero_row_file(store, output_path):
    publish_files(store, [write_output_file(store, name, []) for name in "ab"])
    (path,) = output_path.glob("*.parquet")
    assert duckdb.read_parquet(str(path)).columns == ["value"]


def test_hive_directories(store, output_path):
    directories = ["day=1/host=a", "day=1/host=b", "day=2/host=a"]
    files = [write_output_file(store, str(i), [i], partition_directory=name) for i, name in enumerate(directories)]
    publish_files(store, files)
    rows = duckdb.sql(f"SELECT value, day, host FROM '{output_path}/**/*.parquet' ORDER BY value").fetchall()
    assert rows == [(0, 1, "a"), (1, 1, "b"), (2, 2, "a")]


@pytest.mark.parametrize(
    "damage_file",
    [
        os.unlink,
        lambda path: os.truncate(path, 10),
        lambda path: path.write_bytes(path.read_bytes() + b"PAR1"),
        lambda path: path.write_bytes(path.read_bytes()[:-100] + bytes(100)),
    ],
    ids=["missing", "truncated", "extended", "lost final write"],
)
def test_staging_reports_all_lost_files(storage, store, damage_file):
    """datatrove 444649dd: a missing file is an error, not fewer rows."""
    files = [write_output_file(store, name, [1]) for name in "abc"]
    for name in "ac":
        damage_file(Path(storage.resolve_path(f"{store.job_directory}/{name}")))
    with pytest.raises(LostOutputFilesError) as raised:
        stage_files(store, files)
    assert raised.value.paths == ("a", "c")
    assert not [name for name in storage.list_directory(store.job_directory) if name.startswith("_output-")]


def test_cancel_that_wins_leaves_no_output(store, output_path):
    intent = stage_files(store, [write_output_file(store, "a.parquet", [1])])
    assert store.commit_latest_decision(Cancellation()).state == "cancelled"
    history = publish_output(store, store.read_spec(), store.commit_decision(JobHistory(), intent))
    assert (history.state, read_values(output_path)) == ("cancelled", None)


def test_cancel_and_failure_lose_to_an_intent(store, output_path):
    history = commit_intent(store, [1])
    assert store.commit_latest_decision(Cancellation()).state == "publishing"
    assert store.commit_decision(history, Failure("stalled")).state == "publishing"
    assert (roll_forward(store).state, read_values(output_path)) == ("committed", [1])


def test_second_job_for_one_path_fails_and_can_be_resumed(storage, store, output_path):
    other_store = create_job(storage, "other", output_path)
    commit_intent(store, [1])
    commit_job(other_store, [2])
    assert "already exists, written by job other" in roll_forward(store).failure_message
    assert read_values(output_path) == [2]
    shutil.rmtree(output_path)
    assert store.commit_latest_decision(Resumption()).state == "running"
    assert (commit_job(store, [1]).state, read_values(output_path)) == ("committed", [1])


@pytest.mark.parametrize("is_winner_removed", [False, True])
def test_repeated_publishing_step_names_the_cause_of_the_abort(storage, store, output_path, is_winner_removed):
    commit_intent(store, [1])
    commit_job(create_job(storage, "other", output_path), [2])
    with pytest.raises(StorageUnavailableError):
        roll_forward(JobStore(intercept_once(storage, "link", "decision-1", fail_before(errno.EIO)), "job"))
    if is_winner_removed:
        shutil.rmtree(output_path)
    assert "already exists, written by job other" in roll_forward(store).failure_message


def test_abort_needs_no_space_for_its_reason(storage, store, output_path):
    commit_intent(store, [1])
    commit_job(create_job(storage, "other", output_path), [2])
    client = JobStore(intercept_once(storage, "write_file", ".reason", fail_before(errno.ENOSPC)), "job")
    assert "the path was taken" in roll_forward(client).failure_message


def test_late_rename_cannot_publish_an_aborted_job(storage, store, output_path):
    def abort_and_free_the_path():
        (output_path / "other").mkdir(parents=True)
        assert roll_forward(store).state == "failed"
        shutil.rmtree(output_path)

    commit_intent(store, [1])
    paused = JobStore(intercept_once(storage, "rename", "clean", run_before(abort_and_free_the_path)), "job")
    assert (roll_forward(paused).state, read_values(output_path)) == ("failed", None)


@pytest.mark.parametrize("interceptor", [fail_before(errno.EIO), fail_after(errno.EIO)])
def test_rename_with_unknown_outcome_is_rolled_forward(storage, store, output_path, interceptor):
    commit_intent(store, [1])
    with suppress(StorageUnavailableError):
        roll_forward(JobStore(intercept_once(storage, "rename", "clean", interceptor), "job"))
    assert (roll_forward(store).state, read_values(output_path)) == ("committed", [1])


def test_resent_rename_that_reports_enoent_is_a_success(storage, store):
    commit_intent(store, [1])
    client = JobStore(intercept_once(storage, "rename", "clean", fail_after(errno.ENOENT)), "job")
    assert roll_forward(client).state == "committed"


def test_job_whose_output_was_replaced_before_the_roll_forward_is_committed(storage, store, output_path):
    commit_intent(store, [1])
    with pytest.raises(StorageUnavailableError):
        roll_forward(JobStore(intercept_once(storage, "link", "decision-1", fail_before(errno.EIO)), "job"))
    commit_job(create_job(storage, "next", output_path, overwrite=True), [2])
    assert (roll_forward(store).state, read_values(output_path)) == ("committed", [2])


def test_job_directory_removed_by_hand_gives_an_unknown_outcome(storage, store, output_path):
    commit_intent(store, [1])
    shutil.rmtree(storage.resolve_path(store.job_directory))
    assert (roll_forward(store).job_state, read_values(output_path)) == ("unknown", None)


@pytest.mark.parametrize("code", [errno.EXDEV, errno.EDQUOT])
def test_refused_rename_fails_the_job(storage, store, output_path, code):
    commit_intent(store, [1])
    client = JobStore(intercept_once(storage, "rename", "clean", fail_before(code)), "job")
    assert (roll_forward(client).state, read_values(output_path)) == ("failed", None)


@pytest.fixture
def overwriting_store(storage, store, output_path):
    commit_job(store, [1, 2])
    return create_job(storage, "new", output_path, overwrite=True)


def test_overwrite_shares_no_file_name_with_the_old_output(storage, overwriting_store, output_path):
    old_paths = set(output_path.glob("*.parquet"))
    clean_up_job(overwriting_store, commit_job(overwriting_store, [3, 4]))
    assert read_values(output_path) == [3, 4]
    assert not any(path.exists() for path in old_paths)


@pytest.mark.parametrize("decision", [Failure("error"), Cancellation()])
def test_unsuccessful_overwrite_leaves_the_old_output(overwriting_store, output_path, decision):
    stage_files(overwriting_store, [write_output_file(overwriting_store, "a.parquet", [3])])
    clean_up_job(overwriting_store, overwriting_store.commit_latest_decision(decision))
    assert read_values(output_path) == [1, 2]


@pytest.mark.parametrize("is_old_output_removed", [False, True])
def test_late_driver_cannot_move_the_new_output_away(storage, overwriting_store, output_path, is_old_output_removed):
    def finish_job():
        if is_old_output_removed:
            shutil.rmtree(output_path)
        clean_up_job(overwriting_store, roll_forward(overwriting_store))

    commit_intent(overwriting_store, [3])
    paused = JobStore(intercept_once(storage, "rename", "replaced-", run_before(finish_job)), "new")
    assert (roll_forward(paused).state, read_values(output_path)) == ("committed", [3])


def test_overwrite_never_replaces_a_foreign_directory(storage, output_path):
    store = create_job(storage, "new", output_path, overwrite=True)
    output_path.mkdir(parents=True)
    (output_path / "notes.txt").write_text("keep")
    assert "only a Partita output" in commit_job(store, [1]).failure_message
    clean_up_job(store, store.commit_latest_decision(Cancellation()))
    assert os.listdir(output_path) == ["notes.txt"]


def test_partitioned_output_is_refused_at_planning_and_at_publish(storage, store, output_path):
    late_store = create_job(storage, "new", output_path, overwrite=True)
    publish_files(store, [write_output_file(store, "a", [1], partition_directory="day=1")])
    with pytest.raises(PlanningError, match="has partition directories"):
        check_output_path(storage, late_store.read_spec())
    assert "has partition directories" in commit_job(late_store, [2]).failure_message
    assert read_values(output_path) == [1]


def test_overwrite_does_not_fail_once_the_old_output_has_moved(storage, overwriting_store, output_path):
    commit_intent(overwriting_store, [3])
    with pytest.raises(StorageUnavailableError):
        roll_forward(JobStore(intercept_once(storage, "rename", "clean", fail_before(errno.EACCES)), "new"))
    assert (roll_forward(overwriting_store).state, read_values(output_path)) == ("committed", [3])


def test_unmounted_storage_is_not_taken_for_a_published_output(storage, store, output_path):
    def call_while_unmounted(call):
        os.rename(storage.directory, f"{storage.directory}.hidden")
        try:
            with call():
                pytest.fail("the job directory must be unreachable")
        finally:
            os.rename(f"{storage.directory}.hidden", storage.directory)

    commit_intent(store, [1])
    with pytest.raises(StorageUnavailableError):
        roll_forward(JobStore(intercept_once(storage, "open_directory", "work-", call_while_unmounted), "job"))
    assert (roll_forward(store).state, read_values(output_path)) == ("committed", [1])
