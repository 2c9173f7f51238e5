"""Time the crawl job on a local MooseFS with emulated round trips, and check every result. Needs root.

The input has the files and row groups of a crawl job over 41 GB, with 1/250 of its rows. The driver's
size thresholds are divided by the same factor, so the job has about the same tasks and storage calls, and computes
little. Each run gets new mounts, whose caches are empty. The source trees take turns.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pyarrow.parquet as pq

from benchmarks.distributed_crawl import SCRIPT_PATH
from benchmarks.machine_scaling import run_process
from benchmarks.scale_support import check_output
from examples.compare import Fingerprint, fingerprint_script
from tools.moosefs import MooseFs, build_mount_command, wait_until

SCALE_DIVISOR = 250
ROWS_PER_FILE = 50_000 // SCALE_DIVISOR
FILE_COUNTS = {"pages": 448, "blocklist": 8}
ROW_GROUP_COUNTS = {"pages": 5, "blocklist": 2}
MIN_INPUT_AGE_SECONDS = 12
"""A snapshot task sleeps for a second if a file on MooseFS is newer."""
SCALED_DRIVER_PROGRAM = f"""
import runpy, msgspec
from partita.driver import node

def build_scaled_config(lookup_seconds, is_storage_remote, build_config=node.build_config):
    config = build_config(lookup_seconds, is_storage_remote)
    sizes = {{name: size for name, size in msgspec.structs.asdict(config).items() if name.endswith("_bytes")}}
    return msgspec.structs.replace(config, **{{name: size // {SCALE_DIVISOR} for name, size in sizes.items()}})

node.build_config = build_scaled_config
runpy.run_module("partita", run_name="__main__")
"""


def generate_input(local_directory: Path, shared_directory: Path) -> None:
    """Divides one generated file of pages, because the generator takes a second for each file."""
    options = ("--files=1", f"--rows-per-file={FILE_COUNTS['pages'] * ROWS_PER_FILE}", "--hot-fraction=0.05")
    subprocess.check_output([sys.executable, "-m", "examples.generate_crawl", local_directory, *options])
    for name, file_count in FILE_COUNTS.items():
        table = pq.read_table(local_directory / name)
        row_count = len(table) // file_count
        (shared_directory / name).mkdir(parents=True)
        for index in range(file_count):
            path = shared_directory / name / f"part-{index:05d}.parquet"
            rows = table.slice(index * row_count, row_count)
            pq.write_table(rows, path, row_count // ROW_GROUP_COUNTS[name], compression="zstd", use_dictionary=False)
    time.sleep(MIN_INPUT_AGE_SECONDS)


def measure_run(
    service: MooseFs, root: Path, tree: Path, expected: Fingerprint, args: argparse.Namespace
) -> dict[str, Any]:
    """root is the mount of the client and the driver. A stage is reported as its task count, start and seconds."""
    directory = Path(tempfile.mkdtemp(dir=root))

    def build_command(*arguments: str) -> list[str]:
        program = ("-c", SCALED_DRIVER_PROGRAM) if arguments[0] == "driver" else ("-m", "partita")
        return ["env", f"PYTHONPATH={tree}/src", sys.executable, *program, *arguments, f"--storage={directory}/storage"]

    def count_workers() -> int:
        result = subprocess.run(build_command("status", "--json"), capture_output=True)
        return len(json.loads(result.stdout)["workers"]) if result.returncode == 0 else 0

    mounts = [service.start_mount(index) for index in range(1 + args.workers)]
    with ExitStack() as stack:
        driver = stack.enter_context(run_process(build_command("driver", "--log-level=error")))
        stack.callback(driver.kill)  # It would first complete the job's cleanup.
        worker_command = build_command("worker", f"--slots={args.slots}", "--task-memory=3GiB", "--log-level=error")
        for mount in mounts[1:]:
            stack.enter_context(run_process(build_mount_command(mount, root, worker_command)))
        wait_until(lambda: count_workers() == args.workers, "the workers to join")
        time.sleep(3)  # Executors warm up after their worker has joined.
        counts_before = Counter(service.read_operation_counts())
        variables = (f"--var=data={root}/data", f"--var=output={directory}/output")
        command = build_command("run", str(args.script), "--json", *variables, *args.options.split())
        started_at = time.time()
        report = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
        wall_seconds = time.time() - started_at
        counts = Counter(service.read_operation_counts()) - counts_before
    check_output(directory / "output", expected)
    stages = {
        stage["name"]: (
            stage["task_count"],
            round(stage["started_at"] - started_at, 2),
            round(stage["wall_seconds"], 2),
        )
        for stage in report["stages"]
    }
    return {
        "wall_seconds": round(wall_seconds, 2),
        "stages": stages,
        "commit_seconds": round(wall_seconds - max(start + seconds for _, start, seconds in stages.values()), 2),
        "task_cpu_seconds": round(report["cpu_seconds"], 1),
        "requests": {name: counts[name] for name in ("total", "lookup", "getattr", "open")},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trees", type=Path, nargs="*", default=[Path.cwd()], help="checkouts to compare")
    parser.add_argument("--round-trip-ms", type=float, default=3)
    parser.add_argument("--workers", type=int, default=16, help="each has its own mount")
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--script", type=Path, default=SCRIPT_PATH)
    parser.add_argument(
        "--options",
        default="--late-materialization=on --broadcast-limit=0",
        help="for partita run; the default gives the plan of the full-size job",
    )
    args = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        service = MooseFs(directory / "moosefs", round_trip_ms=args.round_trip_ms)
        stack.callback(service.stop)
        (root,) = service.start_local()
        generate_input(directory / "data", root / "data")
        expected = fingerprint_script(args.script.read_text(), directory / "data")
        for tree in args.trees * args.repeats:
            result = measure_run(service, root, tree.resolve(), expected, args)
            print(json.dumps({"tree": str(tree)} | result), flush=True)


if __name__ == "__main__":
    main()
