"""Runs a shuffle of N producers by N buckets on a local MooseFS, and counts its operations at the master.

Needs root. Each producer is one row group, whose keys span the whole hash range. The executors' cache of small
exchange files is off: a few executors would hit it for nearly every open, and those of a large cluster would not.
"""

import argparse
import os
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.scale_support import check_output, format_stages, print_table
from examples.compare import fingerprint_script
from partita.duckdb_adapter.variables import substitute_variables
from partita.model.settings import JobSettings
from tests.support.cluster import Cluster
from tools.moosefs import build_mount_command, run_local_moosefs

SCRIPT = """
COPY (
  SELECT * FROM read_parquet('{data}/*.parquet') QUALIFY row_number() OVER (PARTITION BY key ORDER BY id DESC) = 1
) TO '{output}' (FORMAT parquet)
"""
ROW_GROUPS_PER_FILE = 100
DISABLE_MERGES = "import partita.scheduler.sizing.merging as module; module._MAX_DEPTH = 0"
DISABLE_FILE_CACHE = "import partita.execution.exchange.reader as module; module._TAIL_CACHE_BYTES = 0"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--size", type=int, default=8000, help="the number of producers, and of buckets")
    parser.add_argument("--rows-per-producer", type=int, default=2000)
    parser.add_argument("--workers", type=int, default=4, help="each has two slots and a mount of its own")
    parser.add_argument("--without-merges", action="store_true")
    return parser.parse_args()


def generate_input(directory: Path, producer_count: int, rows_per_producer: int) -> None:
    directory.mkdir()
    generator, row_count = np.random.default_rng(1), producer_count * rows_per_producer
    table = pa.table(
        {"id": np.arange(row_count, dtype=np.int32), "key": generator.integers(0, row_count, row_count, np.int32)}
    )
    for start in range(0, row_count, ROW_GROUPS_PER_FILE * rows_per_producer):
        rows = table.slice(start, ROW_GROUPS_PER_FILE * rows_per_producer)
        pq.write_table(rows, directory / f"{start:010}.parquet", row_group_size=rows_per_producer, use_dictionary=False)


def build_patched_python(directory: Path, patch: str) -> list[str]:
    """Returns an interpreter command that runs patch at start-up, as do its children. The product has no switches."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(patch)
    return ["env", f"PYTHONPATH={os.pathsep.join([str(directory), *sys.path])}", sys.executable]


def main() -> None:
    args = parse_arguments()
    with (
        tempfile.TemporaryDirectory() as directory,
        run_local_moosefs(Path(directory, "moosefs"), args.workers + 1) as (service, (root, *worker_mounts)),
        Cluster(root, log_level="warning") as cluster,
    ):
        generate_input(root / "data", args.size, args.rows_per_producer)
        expected = fingerprint_script(SCRIPT, root / "data")
        cluster.directory = Path(directory)  # Logs and spills stay on the local disk.
        if args.without_merges:
            cluster.python_command = build_patched_python(Path(directory, "driver"), DISABLE_MERGES)
        cluster.start_driver()
        worker_python = build_patched_python(Path(directory, "worker"), DISABLE_FILE_CACHE)
        for mount in worker_mounts:
            cluster.python_command = build_mount_command(mount, root, worker_python)
            cluster.start_worker(slot_count=2)
        cluster.wait_for_workers(args.workers)

        counts_before, started_at = service.read_operation_counts(), time.monotonic()
        script = substitute_variables(SCRIPT, {"data": str(root / "data"), "output": str(root / "output")})
        job = cluster.submit_script(script, JobSettings(args.size, task_size_bytes=1, late_materialization="off"))
        while (report := cluster.client.get_job_status(job.job_id, 30)) is None or report.finished_at is None:
            print(report and format_stages(report), file=sys.stderr)
        wall_seconds = time.monotonic() - started_at
        while Path(cluster.storage.resolve_path(job.job_directory)).exists() or any((root / "storage/trash").iterdir()):
            time.sleep(2)
        counts = {name: count - counts_before[name] for name, count in service.read_operation_counts().items()}
        check_output(root / "output", expected)
    print(f"{report.state} in {wall_seconds:.0f} s; {format_stages(report)}")
    print_table(["Operation, including cleanup", "Count"], [item for item in counts.items() if item[1]])


if __name__ == "__main__":
    main()
