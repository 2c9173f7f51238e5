"""The snapshot of the files that a filter on a hive key excludes. The schema lacks the key's column."""

import errno
import time

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client import planning
from partita.client.request import JobRequest
from partita.execution.scan import snapshot_task
from partita.model.errors import PermanentTaskError
from partita.model.plan import Credentials
from partita.model.settings import JobSettings
from partita.storage.posix import PosixStorage
from tests.sources.test_file_catalog import CLOCK_TICK_SECONDS, Workspace


class PartitionedWorkspace(Workspace):
    def get_path(self, name):
        (directory := self.input_directory / f"k=v{name}").mkdir(exist_ok=True)
        return directory / f"{name}.parquet"

    def submit_query(self, query="SELECT x FROM {} WHERE k = 'v03'"):
        time.sleep(CLOCK_TICK_SECONDS)
        self.opened_names.clear()
        self._job_count += 1
        query = query.format(f"'{self.input_directory}/*/*.parquet'")
        script = f"COPY ({query}) TO '{self.directory}/output{self._job_count}' (FORMAT parquet)"
        return self.cluster.submit_request(JobRequest(script, JobSettings()))

    def write_stored_key(self, name):
        pq.write_table(pa.table({"x": [-1], "k": ["v03"]}), self.get_path(name))


@pytest.fixture
def workspace(tmp_path, monkeypatch):
    return PartitionedWorkspace(tmp_path, monkeypatch)


def test_later_job_opens_only_changed_excluded_files(workspace):
    assert workspace.run_query() == [3] and len(workspace.opened_names) == 20
    assert workspace.run_query() == [3] and workspace.opened_names == []
    workspace.write_stored_key("17")
    with pytest.raises(PermanentTaskError, match=r"k=v17/17.parquet .* holds 'v03'"):
        workspace.run_query()
    assert set(workspace.opened_names) == {"17"}


def test_catalog_of_a_key_check_replaces_no_content_check(workspace):
    pq.write_table(pa.table({"x": [0.5]}), workspace.get_path("17"))
    assert workspace.run_query() == [3]
    with pytest.raises(PermanentTaskError, match=r"""column "x" holds '0.5'"""):
        workspace.run_query("SELECT x FROM {} WHERE k != 'v03'")


def test_excluded_files_may_change_after_the_submission(workspace):
    job = workspace.submit_query()
    workspace.write_file("05", 1 << 40)
    workspace.get_path("06").unlink()
    workspace.get_path("07").write_bytes(b"PAR1")
    assert workspace.run_job(job) == [3]


def test_excluded_file_may_grow_or_be_denied_during_the_snapshot(workspace, monkeypatch):
    open_version = snapshot_task.open_version

    def open_after_fault(path, *arguments):
        if path.endswith("05.parquet"):
            workspace.get_path("05").write_bytes(b"PAR1" * 9)
        if path.endswith("06.parquet"):
            raise PermissionError(13, "Permission denied", path)
        return open_version(path, *arguments)

    monkeypatch.setattr(snapshot_task, "open_version", open_after_fault)
    assert workspace.run_query() == [3]


def test_error_quotes_no_file_that_the_submitter_may_not_read(workspace, monkeypatch):
    monkeypatch.setattr(planning, "get_credentials", lambda: Credentials(61000, (61000,)))
    workspace.write_stored_key("17")
    workspace.get_path("17").chmod(0o600)
    with pytest.raises(PermanentTaskError, match=r"17.parquet is unusable: it stores other values .* may not read it"):
        workspace.run_query()


@pytest.mark.parametrize("is_lost", [False, True])
def test_read_error_skips_an_excluded_file_only_if_its_blocks_are_lost(workspace, monkeypatch, is_lost):
    open_version, read_file, failed_paths = snapshot_task.open_version, PosixStorage.read_file, []

    def open_unless_failing(path, *arguments):
        if path.endswith("17.parquet") and (is_lost or not failed_paths):
            failed_paths.append(path)
            raise OSError(errno.EIO, "Input/output error", path)
        return open_version(path, *arguments)

    def read_unless_lost(storage, path, *arguments, **options):
        if is_lost and path.endswith("17.parquet"):
            raise OSError(errno.EIO, "Input/output error", path)
        return read_file(storage, path, *arguments, **options)

    monkeypatch.setattr(snapshot_task, "open_version", open_unless_failing)
    monkeypatch.setattr(PosixStorage, "read_file", read_unless_lost)
    workspace.write_stored_key("17")
    if is_lost:
        assert workspace.run_query() == [3]
    else:
        with pytest.raises(PermanentTaskError, match=r"17.parquet .* holds 'v03'"):
            workspace.run_query()
