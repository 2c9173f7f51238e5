"""The guard files and names that keep other programs from reading the rows in a storage directory."""

import errno
import os
import signal
from pathlib import Path

import polars
import pyarrow.dataset
import pytest

import partita
from partita.storage import layout
from partita.storage.commit_directory import create_staging_directory
from partita.storage.crash_points import CrashPoint
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from tests.support.cluster import Cluster, wait_until
from tests.support.delta import TableJob, assert_table_equals
from tests.support.jobs import commit_job, create_job, read_values


def build_storage_with_lost_files(directory, paths):
    """Each read or write of these files fails, as after the loss of their chunks. A new file at the path works."""

    def check_intact(storage, path):
        if os.path.isfile(path := storage.resolve_path(path)) and os.stat(path).st_ino in inodes:
            raise OSError(errno.ENXIO, "injected", path)

    class LossyStorage(PosixStorage):
        def write_file(self, path, data, **options):
            check_intact(self, path)
            super().write_file(path, data, **options)

        def read_file(self, path, *arguments, **options):
            check_intact(self, path)
            return super().read_file(path, *arguments, **options)

    inodes = {path.stat().st_ino for path in paths}
    for index, path in enumerate(paths):  # So that no new file gets the inode number.
        os.link(path, f"{directory}-lost-{index}")
    assert inodes
    return LossyStorage(directory)


@pytest.mark.parametrize("overwrite", [False, True])
def test_unreadable_guard_file_does_not_block_a_commit(storage, output_path, overwrite):
    if overwrite:
        commit_job(create_job(storage, "old", output_path), [0])
    create_staging_directory(create_job(storage, "new", output_path, overwrite), 1, overwrite)
    client = build_storage_with_lost_files(
        storage.directory, list(Path(storage.directory).rglob(layout.GLOB_GUARD_NAME))
    )
    assert (commit_job(JobStore(client, "new"), [1]).state, read_values(output_path)) == ("committed", [1])


def test_guard_files_that_an_interrupted_write_left_do_not_block_a_table_version(tmp_path):
    TableJob("SELECT 0 AS id", path := tmp_path / "table").commit()
    for guard_path in (guard_paths := list(path.rglob("read-this-*"))):
        guard_path.write_bytes(b"")
    job = TableJob("SELECT 1 AS id", path)
    job.store = JobStore(build_storage_with_lost_files(job.store.storage.directory, guard_paths), job.spec.job_id)
    job.commit()
    assert_table_equals(path, "SELECT 1 AS id")
    assert all(guard_path.stat().st_size for guard_path in guard_paths)


def read_ids(directory):
    dataset = pyarrow.dataset.dataset(directory, exclude_invalid_files=True)
    return sorted(value for fragment in dataset.get_fragments() for value in fragment.to_table()["id"].to_pylist())


@pytest.mark.parametrize(
    ("crash_point", "expected_ids"),
    [
        (CrashPoint.STAGING_BEFORE_MANIFEST, [1]),
        (CrashPoint.DECISION_AFTER_LINK, [1]),
        (CrashPoint.OUTCOME_AFTER_LINK, [2]),
    ],
)
def test_reader_that_skips_invalid_files_finds_only_published_rows(tmp_path, crash_point, expected_ids):
    with Cluster(tmp_path) as cluster:
        driver = cluster.start_driver(crash_point=f"{crash_point}:kill:2")
        cluster.start_worker()
        script = f"COPY (SELECT {{}} AS id) TO '{tmp_path}/output' (FORMAT parquet)"
        cluster.wait_for_job(store := cluster.submit_script(script.format(1)))
        cluster.wait_for_cleanup(store)
        cluster.submit_script(script.format(2), overwrite=True)
        assert driver.process.wait(120) == -signal.SIGKILL
        assert read_ids(tmp_path) == expected_ids


def test_reader_that_skips_invalid_files_finds_no_temporary_result(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        with (
            partita.connect(cluster.storage.directory) as session,
            session._context.launcher.create_result_directory() as directory,
        ):
            session.sql("SELECT 1 AS id").write_parquet(f"{directory}/rows")
            storage_path = Path(cluster.storage.directory)
            wait_until(lambda: not [*storage_path.glob("work-*"), *storage_path.glob("trash/*")], "the cleanup ends")
            assert read_ids(tmp_path) == []


def test_glob_with_the_name_of_a_member_fails_instead_of_reading_the_replaced_output(tmp_path):
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        cluster.start_worker()
        for value in (1, 2):
            statements = (
                f"COPY (SELECT {value} AS id) TO '{tmp_path}/output/{name}' (FORMAT parquet);" for name in "ab"
            )
            assert cluster.wait_for_job(cluster.submit_script("".join(statements), overwrite=True)).state == "committed"
            wait_until(lambda: not list(Path(cluster.storage.directory).glob("work-*")), "the cleanup ends")
    with pytest.raises(polars.exceptions.PolarsError):
        polars.read_parquet(f"{tmp_path}/**/a/*.parquet")
