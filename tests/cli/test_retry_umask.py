"""A failed job's command is repeated with another umask."""

from tests.support.cluster import Cluster
from tests.support.command import finish_command, run_command, start_command


def retry_failed_job(tmp_path, first_umask, second_umask):
    def build_launcher(umask):
        return ("sh", "-c", f'umask {umask}; exec "$@"', "sh")

    script_path = tmp_path / "job.sql"
    script_path.write_text(f"COPY (FROM range(10)) TO '{tmp_path}/output' (FORMAT parquet)")
    with Cluster(tmp_path) as cluster:
        cluster.start_driver()
        arguments = ("run", script_path, "--storage", cluster.storage.directory, "--job-id=job")
        run_command(*arguments, "--stall-timeout=1", launcher=build_launcher(first_umask), exit_code=1)
        cluster.start_worker()
        return finish_command(start_command(*arguments, launcher=build_launcher(second_umask)))


def test_retry_with_a_more_permissive_umask_resumes_the_job_with_its_own(tmp_path):
    result = retry_failed_job(tmp_path, "027", "002")
    assert result.exit_code == 0, result.stderr
    assert {path.stat().st_mode & 0o027 for path in (tmp_path / "output").iterdir()} == {0}
