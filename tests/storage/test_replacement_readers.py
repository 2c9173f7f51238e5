"""What other programs and other jobs find at an output's path while --overwrite replaces it."""

import errno
import glob
import shutil
import time
from unittest import mock

import duckdb
import polars as pl
import pyarrow as pa
import pyarrow.dataset
import pytest
from msgspec.structs import replace

from partita.model.errors import StorageUnavailableError
from partita.model.job import Preconditions
from partita.sources.listing import expand_path
from partita.storage.committer import publish_output
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.layout import REPLACEMENT_GUARD_INFIX
from tests.support.intercepted_storage import fail_before, intercept_once, run_before
from tests.support.jobs import commit_intent, commit_job, create_job, list_siblings, read_values

READERS = {
    "duckdb": lambda pattern: duckdb.read_parquet(pattern).to_arrow_table(),
    "polars": lambda pattern: pl.read_parquet(pattern).to_arrow(),
    "pyarrow": lambda pattern: pyarrow.dataset.dataset(glob.glob(pattern)).to_table(),
}


def interrupt_overwrite(storage, output_path, path_part):
    """Returns the job, which stopped just before the rename whose target has path_part."""
    job = create_job(storage, "new", output_path, overwrite=True)
    client = intercept_once(storage, "rename", path_part, fail_before(errno.EIO))
    with pytest.raises(StorageUnavailableError):
        publish_output(JobStore(client, "new"), job.read_spec(), commit_intent(job, [3]))
    return job


@pytest.mark.parametrize("reader_name", READERS)
@pytest.mark.parametrize(
    ("name", "pattern"),
    [("{}", "*"), ("day={}", "day=*"), ("night-{}.parquet", "night-*.parquet"), ("{}" + "ü" * 127, "*ü")],
)
def test_glob_fails_while_one_of_its_outputs_is_absent(storage, tmp_path, reader_name, name, pattern):
    paths = [tmp_path / "lake" / name.format(day) for day in (1, 2)]
    for day, path in enumerate(paths, 1):
        commit_job(create_job(storage, f"day{day}", path), [day])
    job, pattern = interrupt_overwrite(storage, paths[0], "../"), f"{tmp_path}/lake/{pattern}/*.parquet"
    assert read_values(paths[0]) is None
    with pytest.raises((duckdb.Error, pl.exceptions.PolarsError, pa.ArrowInvalid)):
        READERS[reader_name](pattern)
    publish_output(job, job.read_spec(), job.read_history())
    assert sorted(READERS[reader_name](pattern)["value"].to_pylist()) == [2, 3]
    assert sorted(paths[0].parent.iterdir()) == paths


def test_reader_that_filters_on_the_absent_partition_fails(storage, tmp_path):
    for day in "ab":
        commit_job(create_job(storage, day, tmp_path / f"lake/day={day}"), [1])
    interrupt_overwrite(storage, tmp_path / "lake/day=b", "../")
    dataset = pyarrow.dataset.dataset(tmp_path / "lake", pa.schema({"day": pa.string()}), partitioning="hive")
    with pytest.raises(pa.ArrowInvalid, match="is-being-replaced"):
        dataset.count_rows(pyarrow.dataset.field("day") == "b")


@pytest.mark.parametrize("name", ["output", "day=1"])
@pytest.mark.parametrize("stopped_before", ["replaced-", "../", "removal"])
def test_overwrite_removes_the_guard_of_a_job_whose_records_are_gone(storage, tmp_path, name, stopped_before):
    commit_job(create_job(storage, "old", path := tmp_path / "lake" / name), [1])
    if stopped_before == "removal":
        with mock.patch("partita.storage.replacement_markers._remove_directory"):
            commit_job(job := create_job(storage, "new", path, overwrite=True), [3])
    else:
        job = interrupt_overwrite(storage, path, stopped_before)
    for directory in (job.job_directory, job.record_directory):
        shutil.rmtree(storage.resolve_path(directory))
    commit_job(create_job(storage, "later", path, overwrite=True), [4])
    assert list(path.parent.iterdir()) == [path]


@pytest.mark.parametrize("name", ["output", "day=1"])
def test_overwrite_keeps_the_guard_of_an_unfinished_job(storage, tmp_path, monkeypatch, name):
    commit_job(create_job(storage, "old", path := tmp_path / "lake" / name), [1])
    interrupt_overwrite(storage, path, "replaced-")
    names = list_siblings(path)
    monkeypatch.setattr("partita.storage.output_lock.LOCK_TIMEOUT_SECONDS", 0)
    assert commit_job(create_job(storage, "later", path, overwrite=True), [4]).state == "failed"
    assert list_siblings(path) == names


def test_job_reads_the_old_output_beside_a_guard(storage, store, output_path):
    commit_job(store, [1])
    interrupt_overwrite(storage, output_path, "replaced-")
    assert list(output_path.parent.glob(f"*{REPLACEMENT_GUARD_INFIX}*/*.parquet"))
    assert len(expand_path(f"{output_path.parent}/*/*.parquet", "parquet", "").paths) == 1


def test_late_driver_leaves_no_guard_file(storage, store, output_path):
    commit_job(store, [1])
    job = create_job(storage, "new", output_path, overwrite=True)
    spec, history = job.read_spec(), commit_intent(job, [2])
    client = intercept_once(
        storage, "create_directory", "replacing-", run_before(lambda: publish_output(job, spec, history))
    )
    client = type("Client", (type(client),), {"remove_file": lambda *_: None, "remove_directory": lambda *_: None})(
        storage.directory
    )
    assert publish_output(JobStore(client, "new"), spec, history).state == "committed"
    assert read_values(output_path.parent) == [2]


@pytest.fixture
def losing_update(storage, store, output_path):
    """Returns an in-place update that has moved another output, which a user put at its path after its last check."""

    def exchange_output():
        shutil.rmtree(output_path)
        other_path.rename(output_path)

    preconditions = Preconditions(commit_job(store, [1]).published_commit_id)
    commit_job(create_job(storage, "other", other_path := output_path.with_name("other")), [2])
    update = create_job(storage, "update", output_path, overwrite=True)
    spec, history = replace(update.read_spec(), preconditions=preconditions), commit_intent(update, [3])
    client = intercept_once(storage, "rename", "replaced-", run_before(exchange_output))
    client = type("Client", (type(client),), {"write_file": lambda *_, **__: fail_before(errno.EIO)(None)})(
        storage.directory
    )
    with pytest.raises(StorageUnavailableError):
        publish_output(JobStore(client, "update"), spec, history)
    assert read_values(output_path) is None
    return lambda client: publish_output(JobStore(client, "update"), spec, history)


@pytest.mark.parametrize("call", [("rename", ".aborted"), ("rename", "../"), ("link", "replaced-")])
def test_next_driver_moves_the_output_back(storage, output_path, losing_update, call):
    with pytest.raises(StorageUnavailableError):
        losing_update(intercept_once(storage, *call, fail_before(errno.EIO)))
    assert losing_update(storage).failure_message.endswith("Run it again under a new job id.")
    assert collect_garbage(storage, time.time() + 86400, retention_seconds=0).problems == []
    assert read_values(output_path.parent) == [2] and list_siblings(output_path) == []


def test_output_that_a_late_driver_moves_again_is_moved_back_again(storage, output_path, losing_update):
    (backup_path,) = glob.glob(storage.resolve_path("jobs/update/_replaced-*"))
    with pytest.raises(StorageUnavailableError):
        losing_update(intercept_once(storage, "rename", "../", lambda call: (call(), output_path.rename(backup_path))))
    assert losing_update(storage).state == "failed"
    with pytest.raises(NotADirectoryError):
        output_path.rename(backup_path)
    assert read_values(output_path) == [2]


def test_late_driver_moves_nothing_to_a_path_that_was_freed(storage, output_path, losing_update):
    def finish_job():
        losing_update(storage)
        output_path.rename(output_path.with_name("moved"))

    assert losing_update(intercept_once(storage, "rename", "../", run_before(finish_job))).state == "failed"
    assert read_values(output_path) is None
