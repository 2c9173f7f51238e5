"""Times status and gc, in one process, on a storage directory with many finished jobs of chosen ids."""

import argparse
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from benchmarks.measurement import format_seconds
from partita.client.overview import read_overview
from partita.model.job import Cancellation
from partita.storage.cleanup import clean_up_job
from partita.storage.garbage_collection import collect_garbage
from partita.storage.job_store import JobStore
from partita.storage.mount import initialize_storage
from partita.storage.submission import submit_job
from tests.support.jobs import build_planned_job, build_spec

_JOB_INTERVAL_SECONDS = 24 * 3600 / 100


def measure_seconds(function: Callable[[], object]) -> float:
    started_at = time.monotonic()
    function()
    return time.monotonic() - started_at


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_count", type=int, help="100 a day, up to now")
    job_count, now = parser.parse_args().job_count, time.time()
    with tempfile.TemporaryDirectory() as directory:
        storage, output_path = initialize_storage(Path(directory, "storage")), Path(directory, "output")
        for age in reversed(range(job_count)):
            submitted_at = now - age * _JOB_INTERVAL_SECONDS
            spec = replace(build_spec(f"job-{age}", output_path), submitted_at=submitted_at)
            store = JobStore(storage, submit_job(storage, spec, build_planned_job(output_path)).job_id)
            clean_up_job(store, store.commit_latest_decision(Cancellation("user", submitted_at)))
        assert collect_garbage(storage, now).removed_file_count == max(job_count - 700, 0)
        assert [job.job_id for job in read_overview(storage, 20).jobs] == [f"job-{19 - age}" for age in range(20)]
        commands = {"status": lambda: read_overview(storage, 20), "gc": lambda: collect_garbage(storage, now)}
        for name, command in commands.items():
            print(name, format_seconds([1000 * measure_seconds(command) for _ in range(3)]), "ms")


if __name__ == "__main__":
    main()
