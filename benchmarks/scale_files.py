"""Aggregates very many small Parquet files, and kills the driver once a given number of tasks is committed."""

import argparse
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.scale_support import format_stages, print_table
from partita.duckdb_adapter.variables import substitute_variables
from partita.model.settings import JobSettings
from partita.model.status import JobStatus
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, Node

SCRIPT = """
COPY (
  SELECT key, count(*) AS row_count, max(id) AS last_id FROM read_parquet('{data}/*/*.parquet') GROUP BY key
) TO '{output}' (FORMAT parquet)
"""
ROWS_PER_FILE = 20
FILES_PER_DIRECTORY = 1000
KEY_COUNT = 100_003


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="generated if absent; the storage directory is beside it")
    parser.add_argument("--files", type=int, default=600_000, help="a multiple of 1000")
    parser.add_argument("--files-per-task", type=int, help="default: the scheduler's own sizes")
    parser.add_argument("--restart-at", type=int, metavar="TASKS", help="kill the driver at this many committed tasks")
    parser.add_argument("--slots", type=int, default=8)
    return parser.parse_args()


def write_directory(data_directory: Path, directory_index: int) -> None:
    directory = data_directory / f"{directory_index:04}"
    directory.mkdir(parents=True)
    for index in range(directory_index * FILES_PER_DIRECTORY, (directory_index + 1) * FILES_PER_DIRECTORY):
        ids = np.arange(index * ROWS_PER_FILE, (index + 1) * ROWS_PER_FILE)
        table = pa.table({"id": ids, "key": ids % KEY_COUNT})
        pq.write_table(table, directory / f"part-{index:07}.parquet", compression="none", use_dictionary=False)


def check_result(output: Path, file_count: int) -> None:
    """The answer follows from the generator's arithmetic."""
    row_count = file_count * ROWS_PER_FILE
    keys = np.arange(min(KEY_COUNT, row_count))
    row_counts = (row_count - 1 - keys) // KEY_COUNT + 1
    expected = pa.table({"key": keys, "row_count": row_counts, "last_id": keys + (row_counts - 1) * KEY_COUNT})
    if not pq.read_table(output).sort_by("key").equals(expected):
        sys.exit(f"{output} does not hold the expected rows")


def read_peak_megabytes(node: Node) -> int:
    status = Path(f"/proc/{node.process.pid}/status").read_text()
    return int(status.partition("VmHWM:")[2].split()[0]) * 1024 // 10**6


def read_first_dispatch_time(driver: Node) -> float:
    return datetime.fromisoformat(driver.wait_for_log("dispatching attempt")[0]["time"]).timestamp()


def wait_for_tasks(cluster: Cluster, job: JobStore, task_count: float) -> JobStatus:
    """Returns when that many tasks are committed, or the job has ended."""
    while True:
        time.sleep(1)
        status = cluster.get_job_status(job)
        if status is not None and (status.finished_at is not None or status.committed_task_count >= task_count):
            return status


def main() -> None:
    args = parse_arguments()
    data_directory = args.data_directory.resolve()
    if not data_directory.exists():
        with ProcessPoolExecutor(args.slots) as pool:
            list(pool.map(partial(write_directory, data_directory), range(args.files // FILES_PER_DIRECTORY)))
    row_group = pq.read_metadata(next(data_directory.glob("*/*.parquet"))).row_group(0)
    task_size_bytes = args.files_per_task and int((args.files_per_task + 0.5) * row_group.total_byte_size)
    with (
        tempfile.TemporaryDirectory() as log_directory,
        tempfile.TemporaryDirectory(dir=data_directory.parent) as directory,
        Cluster(Path(directory)) as cluster,
    ):
        cluster.directory = Path(log_directory)
        driver = cluster.start_driver()
        cluster.start_worker(args.slots)
        cluster.wait_for_workers(1)
        output, submitted_at = Path(directory, "output"), time.time()
        script = substitute_variables(SCRIPT, {"data": str(data_directory), "output": str(output)})
        job = cluster.submit_script(script, JobSettings(task_size_bytes=task_size_bytes))
        figures: dict[str, object] = {
            "Seconds from submission, with listing and planning, to the first task": round(
                read_first_dispatch_time(driver) - submitted_at, 1
            )
        }
        if args.restart_at is not None:
            figures["Committed tasks at the kill"] = wait_for_tasks(cluster, job, args.restart_at).committed_task_count
            figures["Peak MB of the first driver"] = read_peak_megabytes(driver)
            driver.kill()
            killed_at, driver = time.time(), cluster.start_driver()
            figures["Seconds from the kill to dispatch"] = round(read_first_dispatch_time(driver) - killed_at, 1)
        report = wait_for_tasks(cluster, job, float("inf"))
        figures["Wall seconds"] = round(time.time() - submitted_at)
        figures["Tasks"] = report.task_count
        figures["Tasks executed"] = len(cluster.list_executed_tasks())
        figures["Peak MB of the driver"] = read_peak_megabytes(driver)
        figures["CPU seconds of the driver"] = round(sum(psutil.Process(driver.process.pid).cpu_times()[:2]))
        check_result(output, args.files)
    print(format_stages(report))
    print_table(["Figure", "Value"], figures.items())


if __name__ == "__main__":
    main()
