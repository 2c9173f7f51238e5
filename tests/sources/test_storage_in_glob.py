"""A glob that includes a storage directory does not enter the directories that other jobs create and remove."""

import shutil

import pytest

from partita.files.posix.store import PosixStore
from partita.sources.listing import expand_path
from partita.storage.layout import TICKET_PREFIX
from partita.storage.mount import initialize_storage

TRANSIENT_PATHS = ("storage/work-a/link-permit-1", "storage/jobs/b", "storage/trash/c", f"{TICKET_PREFIX}1-2")


@pytest.mark.parametrize("pattern", ["**/*.parquet", "**", ""])
def test_removal_of_job_directories_does_not_interrupt_a_listing(tmp_path, monkeypatch, pattern):
    initialize_storage(tmp_path / "storage")
    expected = [tmp_path / name / "a.parquet" for name in ("data/jobs", "storage/pages", "storage/work-of-a-user")]
    for path in (*TRANSIENT_PATHS, "storage/jobs/a", *(path.parent for path in expected)):
        (tmp_path / path).mkdir(parents=True)
    for path in expected:
        path.touch()
    list_directories = PosixStore.list_directories

    def list_after_removal(directories):
        for path in TRANSIENT_PATHS:
            if f"{tmp_path / path}/" in directories:
                shutil.rmtree(tmp_path / path)
        return list_directories(directories)

    monkeypatch.setattr(PosixStore, "list_directories", staticmethod(list_after_removal))
    assert expand_path(f"{tmp_path}/{pattern}", "parquet", "_manifest.json").paths == list(map(str, expected))
