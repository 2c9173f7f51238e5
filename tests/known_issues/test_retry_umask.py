"""A failed job's command is repeated with another umask."""

import pytest

from tests.support.cluster import Cluster
from tests.support.command import finish_command, run_command, start_command


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the umask is part of the job's fingerprint")
def test_retry_with_another_umask_resumes_the_job(tmp_path):
    def build_launcher(umask):
        return ("sh", "-c", f'umask {umask}; exec "$@"', "sh")

    script_path = tmp_path / "job.sql"
    script_path.write_text(f"COPY (FROM range(10)) TO '{tmp_path}/output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        arguments = ("run", script_path, "--storage", cluster.storage.directory, "--job-id=job")
        run_command(*arguments, "--stall-timeout=1", launcher=build_launcher("022"), exit_code=1)
        result = finish_command(start_command(*arguments, "--detach", launcher=build_launcher("002")))
    if result.exit_code != 0:
        assert "repeat the command with that umask" in result.stderr
        pytest.fail(result.stderr)
