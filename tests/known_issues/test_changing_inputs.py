"""Another program changes an input in a way that no listing and no version shows."""

import itertools
import signal
import time
from contextlib import suppress

import duckdb
import pytest

from partita.client.request import JobRequest
from partita.model.errors import PartitaError
from partita.model.settings import JobSettings
from tests.support.cluster import TIMEOUT_SECONDS
from tests.support.in_process_cluster import InProcessCluster
from tests.support.input_versions import read_version
from tests.support.known_issues import expect_known_issue, mark_known_issue
from tools.moosefs import get_skip_reason, run_local_moosefs


def build_request(pattern, output_path):
    return JobRequest(f"COPY (FROM read_csv('{pattern}')) TO '{output_path}' (FORMAT parquet)", JobSettings())


def read_values(output_path):
    return [value for (value,) in duckdb.sql(f"FROM '{output_path}/*.parquet' ORDER BY ALL").fetchall()]


@mark_known_issue("between its two steps, a compaction leaves the files that a crawler of repeated rows leaves")
def test_rows_that_move_between_files_are_read_once(tmp_path):
    cluster = InProcessCluster(tmp_path / "storage")
    (tmp_path / "small.csv").write_text("value\n1\n")
    (tmp_path / "compacted.csv").write_text("value\n1\n2\n")
    with suppress(PartitaError):
        cluster.run_request(build_request(tmp_path / "*.csv", tmp_path / "output"))
        (tmp_path / "small.csv").unlink()
        with expect_known_issue():
            assert read_values(tmp_path / "output") == [1, 2]


@mark_known_issue("the writer's mount is paused before it reports the time of its write")
def test_overwrite_whose_time_is_never_reported_fails_the_job(tmp_path):
    if reason := get_skip_reason():
        pytest.skip(reason)
    cluster = InProcessCluster(tmp_path / "storage")
    with run_local_moosefs(tmp_path / "moosefs", 2, TIMEOUT_SECONDS) as (service, (writer, reader)):
        for index in itertools.count():  # Until the writer's mount is paused before its report.
            (path := reader / f"{index}.csv").write_text("value\n1\n1\n")
            job = cluster.submit_request(build_request(path, tmp_path / f"output{index}"))
            version = read_version(str(path))
            with (writer / path.name).open("r+") as file:
                file.write("value\n2\n")
            service.send_signal("mount0", signal.SIGSTOP)
            time.sleep(1)
            if read_version(str(path)) == version:
                break
            service.send_signal("mount0", signal.SIGCONT)
        try:
            with suppress(PartitaError):
                cluster.run_job(job)
                with expect_known_issue():
                    assert read_values(job.spec.output_path) == [1, 1]
        finally:
            service.send_signal("mount0", signal.SIGCONT)
