"""Count the operations and logged changes of MooseFS's master for the crawl job, beside the model's. Needs root.

    python -m benchmarks.metadata_operations [--crawl-files 10 --options=] [TREE ...]
    python -m benchmarks.metadata_operations --listed-files 600000 [TREE ...]

The first form runs the scaled job of storage_latency, or one over files of full size, including its cleanup, and checks
the output. The second times the submission of that many files, until the first task starts. Mounts have the default
caches. The trees take turns.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks import storage_latency
from benchmarks.distributed_crawl import SCRIPT_PATH
from benchmarks.machine_scaling import run_process
from benchmarks.metadata_model import CHUNK_BYTES, JobCounts, predict_operations
from benchmarks.scale_support import check_output
from examples.compare import Fingerprint, fingerprint_script
from tools.moosefs import MooseFs, build_mount_command, wait_until

WORKER_COUNT = 2
DIRECTORY_FILE_COUNT = 3000
OPERATIONS_PER_READ = 2
"""A lookup and an open."""
_IDLE_SECONDS = 5

CommandBuilder = Callable[..., list[str]]


@contextmanager
def run_cluster(
    service: MooseFs, root: Path, tree: Path, args: argparse.Namespace
) -> Iterator[tuple[Path, CommandBuilder]]:
    """Yields the parent of the storage directory, and a function that turns arguments of partita into a command."""
    directory = Path(tempfile.mkdtemp(dir=root))

    def build_command(*arguments: str) -> list[str]:
        is_scaled = arguments[0] == "driver" and not args.crawl_files
        program = ("-c", storage_latency.SCALED_DRIVER_PROGRAM) if is_scaled else ("-m", "partita")
        command = [f"PYTHONPATH={tree}/src", sys.executable, *program, *arguments, f"--storage={directory}/storage"]
        return service.build_client_command(command)

    def count_workers() -> int:
        result = subprocess.run(build_command("status", "--json"), capture_output=True)
        return len(json.loads(result.stdout)["workers"]) if result.returncode == 0 else 0

    mounts = [service.start_mount(index) for index in range(1 + WORKER_COUNT)]
    with ExitStack() as stack:
        stack.enter_context(run_process(build_command("driver", "--log-level=error", "--listen=127.0.0.1:0")))
        worker_command = build_command("worker", f"--slots={args.slots}", "--task-memory=1GiB", "--log-level=error")
        for mount in mounts[1:]:
            stack.enter_context(run_process(build_mount_command(mount, root, worker_command)))
        wait_until(lambda: count_workers() == WORKER_COUNT, "the workers to join")
        time.sleep(3)  # Executors warm up after their worker has joined.
        yield directory, build_command


def count_job_operations(
    service: MooseFs, root: Path, expected: Fingerprint, options: list[str], cluster: tuple[Path, CommandBuilder]
) -> dict[str, Any]:
    directory, build_command = cluster
    idle_count = -service.read_operation_counts()["total"]
    time.sleep(_IDLE_SECONDS)
    counts_before, started_at = Counter(service.read_operation_counts()), time.monotonic()
    idle_count += counts_before["total"]
    changelog_path = service.state_directory / "master/changelog.0.mfs"
    changelog_bytes = changelog_path.stat().st_size
    variables = (f"--var=data={root}/data", f"--var=output={directory}/output")
    report = json.loads(subprocess.check_output(build_command("run", str(SCRIPT_PATH), "--json", *variables, *options)))
    wait_until(lambda: not list(directory.glob("storage/work-*")), "the cleanup to start")
    wait_until(lambda: not list(directory.glob("storage/trash/*")), "the cleanup to end")
    counts, seconds = Counter(service.read_operation_counts()) - counts_before, time.monotonic() - started_at
    new_lines = changelog_path.read_bytes()[changelog_bytes:].decode(errors="replace")
    check_output(directory / "output", expected)
    task_operation_count = counts["total"] - OPERATIONS_PER_READ * report["files_opened"]
    return {
        **{name: report[name] for name in ("task_count", "files_opened", "files_created")},
        "seconds": round(seconds, 1),
        "idle_operations_per_second": round(idle_count / _IDLE_SECONDS, 1),
        "operations": counts,
        "changes": Counter(re.findall(r"^\d+: \d+\|(\w+)", new_lines, re.MULTILINE)),
        "predicted": predict_job_operations(
            report, root / "data", directory / "output", idle_count / _IDLE_SECONDS * seconds
        ),
        "operations_per_task": round(task_operation_count / report["task_count"], 1),
    }


def predict_job_operations(report: dict[str, Any], data: Path, output: Path, idle_count: float) -> dict[str, int]:
    sizes = [path.stat().st_size for path in data.glob("*/*.parquet")]
    stages = [stage for stage in report["stages"] if stage["task_count"] and stage["kind"] != "check"]
    scans = [stage for stage in stages if any(name.startswith("snapshot") for name in stage["input_names"])]
    page_scans = [stage for stage in scans if "snapshot0" in stage["input_names"]]
    job = JobCounts(
        len(sizes),
        report["task_count"],
        report["files_opened"],
        report["files_created"],
        len(page_scans) * len(sizes) + sum(stage["task_count"] for stage in scans),
        stages[-1]["task_count"],
        len(list(output.glob("*.parquet"))),
        sum(stage["task_count"] for stage in stages if stage["kind"] == "snapshot"),
        (len(page_scans) * sum(sizes) + report["shuffle_read_bytes"]) / CHUNK_BYTES,
        (report["output_bytes"] + report["shuffle_bytes"]) / CHUNK_BYTES,
    )
    counts = sum(predict_operations(job).values(), Counter())
    return {**counts, "idle": round(idle_count), "total": counts.total() + round(idle_count)}


def create_listed_files(service: MooseFs, directory: Path, file_count: int) -> None:
    """Each file has its own inode, and all share one chunk."""
    (first_directory := directory / "day0").mkdir(parents=True)
    pq.write_table(pa.table({"url": ["a"], "text": ["b"]}), first_path := first_directory / "part-0.parquet")
    for index in range(1, DIRECTORY_FILE_COUNT):
        service.run_tool("mfsmakesnapshot", str(first_path), f"{first_directory}/part-{index}.parquet")
    for index in range(1, file_count // DIRECTORY_FILE_COUNT):
        service.run_tool("mfsmakesnapshot", str(first_directory), f"{directory}/day{index}")


def time_submission(service: MooseFs, root: Path, cluster: tuple[Path, CommandBuilder]) -> dict[str, Any]:
    directory, build_command = cluster
    query = f"SELECT DISTINCT ON (url) * FROM '{root}/data/*/*.parquet' ORDER BY url, text"
    (script_path := directory / "job.sql").write_text(f"COPY ({query}) TO '{directory}/output' (FORMAT parquet)")
    counts_before, started_at = Counter(service.read_operation_counts()), time.time()
    subprocess.check_output(build_command("run", str(script_path), "--detach", "--job-id=job"))
    seconds, counts = time.time() - started_at, Counter(service.read_operation_counts()) - counts_before

    def read_start_time() -> float:
        stages = json.loads(subprocess.check_output(build_command("status", "job", "--json")))["stages"]
        return (stages and stages[0]["started_at"]) or 0

    wait_until(lambda: read_start_time() > 0, "the first task")
    return {
        "submission_seconds": round(seconds, 1),
        "first_task_seconds": round(read_start_time() - started_at, 1),
        "operations": counts,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trees", type=Path, nargs="*", default=[Path.cwd()], help="checkouts to compare")
    parser.add_argument("--listed-files", type=int, default=0)
    parser.add_argument("--crawl-files", type=int, default=0, help="of 92 MB, in place of the scaled input")
    parser.add_argument("--slots", type=int, default=4, help="of each of two workers")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument(
        "--options",
        default="--late-materialization=on --broadcast-limit=0 --no-state --task-size=300KB",
        help="for partita run",
    )
    args = parser.parse_args()
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        service = MooseFs(directory / "moosefs", has_client_caches=True)
        stack.callback(service.stop)
        (root,) = service.start_local(chunkserver_count=2)
        if args.listed_files:
            create_listed_files(service, root / "data", args.listed_files)
            measure_run = partial(time_submission, service, root)
        else:
            if args.crawl_files:
                command = [
                    sys.executable,
                    "-m",
                    "examples.generate_crawl",
                    root / "data",
                    f"--files={args.crawl_files}",
                ]
                subprocess.check_output(command)
            else:
                storage_latency.generate_input(directory / "data", root / "data")
            expected = fingerprint_script(SCRIPT_PATH.read_text(), root / "data")
            measure_run = partial(count_job_operations, service, root, expected, args.options.split())
        for tree in args.trees * args.repeats:
            with run_cluster(service, root, tree.resolve(), args) as cluster:
                print(json.dumps({"tree": str(tree)} | measure_run(cluster)), flush=True)


if __name__ == "__main__":
    main()
