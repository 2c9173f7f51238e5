"""Writes the stored-format fixture of the current FORMAT_VERSION with a real cluster.

The same script runs twice. The first job commits. The second finds the output taken and fails with all its work saved.
"""

import shutil
import sys
import tempfile
from pathlib import Path

import duckdb

from partita.model.job import FORMAT_VERSION
from partita.model.settings import JobSettings
from tests.support.cluster import Cluster

FIXTURES_DIRECTORY = Path(__file__).parent / "fixtures"
_RUN_WITH_FIXED_HOST_NAME = (
    "import runpy, socket, sys; socket.gethostname = lambda: 'node'; sys.argv = sys.argv[2:]; "
    "runpy.run_module(sys.argv[0], run_name='__main__')"
)


def write_fixture(directory: Path, fixture_directory: Path) -> None:
    duckdb.execute(f"COPY (SELECT range % 5 AS key, range AS value FROM range(20)) TO '{directory}/input.parquet'")
    script = (
        f"COPY (SELECT key, max(value) AS value FROM '{directory}/input.parquet' GROUP BY key) "
        f"TO '{directory}/output' (FORMAT parquet)"
    )
    with Cluster(directory) as cluster:
        cluster.python_command = [sys.executable, "-c", _RUN_WITH_FIXED_HOST_NAME]
        cluster.start_driver()
        cluster.start_worker()
        for expected_state in ("committed", "failed"):
            job = cluster.submit_script(script, JobSettings(bucket_count=2, bucket_output_by=("key",)))
            assert cluster.wait_for_report(job).state == expected_state
    for name in ("storage", "output"):
        ignore = shutil.ignore_patterns("secret", "trash", "scratch", "*.aborted", "*.tmp")
        shutil.copytree(directory / name, fixture_directory / name, ignore=ignore)


def main() -> None:
    fixture_directory = FIXTURES_DIRECTORY / f"version{FORMAT_VERSION}"
    if fixture_directory.exists():
        sys.exit(f"{fixture_directory} exists, and must keep the files of its release. Increase FORMAT_VERSION.")
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_fixture(Path(temporary_directory), fixture_directory)


if __name__ == "__main__":
    main()
