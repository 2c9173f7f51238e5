"""Cleanup removes only what Partita wrote, and no output is published where a cleanup would remove it."""

import time
from pathlib import Path

import pyarrow as pa
import pytest
from deltalake import write_deltalake

from partita.model.errors import PlanningError, UsageError
from partita.storage.cleanup import empty_trash
from partita.storage.committer import check_output_path
from partita.storage.garbage_collection import collect_garbage
from partita.storage.mount import initialize_storage
from partita.storage.replaced_outputs import remove_queued_outputs
from tests.support.jobs import build_spec, commit_job, create_job, read_values

TOKEN = "0123456789abcdef"
YEAR_SECONDS = 365 * 86400


def create_file(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("content")
    return path


def run_all_cleanups(storage):
    remove_queued_outputs(storage, time.time() + YEAR_SECONDS)
    empty_trash(storage)
    assert collect_garbage(storage, time.time() + YEAR_SECONDS).problems == []


@pytest.mark.parametrize(
    "name",
    [
        "trash/notes.txt",
        "trash/project/pages.parquet",
        "trash/replaced-disks/list.txt",
        "trash/replaced-two words/list.txt",
        "trash/replaced-job/list.txt",
        "scratch/notes.txt",
        "scratch/result-2027/pages.parquet",
        "scratch/retained-pages/pages.parquet",
        "state/ny-2027-01-08/pages.parquet",
        "state/run-2027-01/pages.parquet",
    ],
)
def test_cleanup_keeps_files_of_other_programs(storage, store, name):
    commit_job(store, [1])
    path = create_file(Path(storage.resolve_path(name)))
    run_all_cleanups(storage)
    assert path.read_text() == "content"


@pytest.mark.parametrize("name", [f"trash/{TOKEN}", f"scratch/submit-{TOKEN}", f"state/run1-a-{TOKEN}-1"])
def test_cleanup_removes_a_symbolic_link_but_not_its_target(storage, tmp_path, name):
    path, link_path = create_file(tmp_path / "data" / "pages.parquet"), Path(storage.resolve_path(name))
    link_path.parent.mkdir(exist_ok=True)
    link_path.symlink_to(path.parent)
    run_all_cleanups(storage)
    assert path.read_text() == "content" and not link_path.is_symlink()
    assert storage.list_directory("trash") == []


@pytest.mark.parametrize("name", [f"trash/{TOKEN}/a", "scratch/a", "state/a", "jobs/a", "work-nightly/a", "trash"])
def test_directory_that_uses_a_managed_name_is_not_adopted(tmp_path, name):
    create_file(tmp_path / name)
    with pytest.raises(UsageError, match=f"already has {name.partition('/')[0]},"):
        initialize_storage(tmp_path)
    assert [path.name for path in tmp_path.iterdir()] == [name.partition("/")[0]]


def test_directory_with_other_files_is_adopted(tmp_path):
    create_file(tmp_path / "pages" / "a.parquet")
    (tmp_path / "scratch").mkdir()
    assert initialize_storage(tmp_path).list_directory("jobs") == []


@pytest.mark.parametrize("name", ["state", "state/ny-2027-01-08", "scratch/result-2027"])
def test_output_in_a_managed_directory_is_refused(storage, name):
    with pytest.raises(PlanningError, match="directory that Partita manages"):
        check_output_path(storage, build_spec("job", storage.resolve_path(name)))


@pytest.mark.parametrize("name", ["statistics", "a/b", "_data/statistics", "_delta_log/statistics"])
def test_output_inside_a_table_is_refused(storage, tmp_path, name):
    write_deltalake(tmp_path / "table", pa.table({"id": [1]}))
    with pytest.raises(PlanningError, match="inside the Delta table"):
        check_output_path(storage, build_spec("job", tmp_path / "table" / name))


def test_job_fails_if_a_table_is_created_around_its_output(storage, tmp_path):
    job = create_job(storage, "job", output_path := tmp_path / "table" / "statistics")
    write_deltalake(tmp_path / "table", pa.table({"id": [1]}))
    assert "inside the Delta table" in commit_job(job, [1]).failure_message
    assert read_values(output_path) is None
