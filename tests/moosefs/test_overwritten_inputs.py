"""Other machines read the bytes of a write before the writer's mount reports its time, and so its version."""

import itertools
import signal
import time
from pathlib import Path
from unittest import mock

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from partita.client.request import JobRequest
from partita.execution import runner
from partita.execution.scan.late_writes import run_checks
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from tests.support.cluster import TIMEOUT_SECONDS, wait_until
from tests.support.in_process_cluster import InProcessCluster
from tests.support.input_versions import read_version
from tools.moosefs import get_skip_reason, run_local_moosefs


def encode_file(extension: str, value: int) -> bytes:
    """All values of one digit give the same size, and the same Parquet footer."""
    if extension != "parquet":
        return (f"value\n{value}\n" if extension == "csv" else f'{{"value": {value}}}\n').encode()
    pq.write_table(pa.table({"value": [value]}), stream := pa.BufferOutputStream(), write_statistics=False)
    return stream.getvalue().to_pybytes()


@pytest.mark.parametrize(
    ("extension", "later_change"),
    [("csv", None), ("jsonl", None), ("parquet", None), ("csv", "removal"), ("parquet", "replacement")],
)
def test_job_fails_on_an_overwrite_whose_time_is_reported_after_the_read(tmp_path, extension, later_change):
    if reason := get_skip_reason():
        pytest.skip(reason)
    cluster = InProcessCluster(tmp_path / "storage")
    with run_local_moosefs(tmp_path / "moosefs", 2, TIMEOUT_SECONDS) as (service, (writer, reader)):
        for index in itertools.count():  # Until the writer's mount is paused before its report.
            path = reader / f"{index}.{extension}"
            path.write_bytes(encode_file(extension, 1))
            script = f"COPY (FROM '{path}') TO '{tmp_path}/output{index}' (FORMAT parquet)"
            job, version = cluster.submit_request(JobRequest(script, JobSettings())), read_version(str(path))
            with (writer / path.name).open("r+b") as file:
                file.write(encode_file(extension, 2))
            service.send_signal("mount0", signal.SIGSTOP)
            time.sleep(1)
            if read_version(str(path)) == version:
                break
            service.send_signal("mount0", signal.SIGCONT)

        def report_write() -> None:
            service.send_signal("mount0", signal.SIGCONT)
            wait_until(lambda: read_version(str(path)) != version, "the writer's mount has reported the write")
            if later_change == "removal":
                path.unlink()
            elif later_change == "replacement":
                (new_path := path.with_suffix(".new")).write_bytes(encode_file(extension, 2))
                new_path.rename(path)

        def run_delayed_checks(*arguments) -> None:
            """The cluster's clock is virtual, so the delay of a check passes here."""
            if checker.call_count == 1:
                report_write()
            run_checks(*arguments)

        message = "is unusable: .*missing" if later_change == "removal" else "changed after the job started"
        with (
            mock.patch.object(runner, "run_checks", side_effect=run_delayed_checks) as checker,
            pytest.raises(PermanentTaskError, match=f"{path.name} {message}"),
        ):
            cluster.run_job(job)
        assert not Path(job.spec.output_path).exists()
        if later_change == "removal":
            path.write_bytes(encode_file(extension, 2))
        job.resume()
        cluster.run_job(job)
        assert pq.read_table(job.spec.output_path).to_pylist() == [{"value": 2}]
