"""Time the crawl job on many machines with MooseFS, from cold caches, and check every result.

Start this program with the same arguments on the client (which also runs the driver), on every compute node and on
every chunkserver, as root. The client prints one JSON line per run. A run is one of:

    generate:FILES:ROWS[:SCALE]
                         write the input; a file of 50,000 rows has 92 MB, unless SCALE multiplies the texts' lengths
    grow                 add 2% of the files and 1% of the blocklist
    floor                the CPU time of the codecs alone, at the rate that each compute node measures
    copy[:share=SHARE]   read the input and write the job's share of it, without any computation
    spark[:OPTION...]    the job in Spark
    TREE[:OPTION...]     the job with the source tree that --tree calls TREE

An OPTION goes to `partita run`, except these:

    --slots=N            goes to the workers
    cluster=NAME         runs with the same NAME share their storage directory, and so their state and Delta table
    config.FIELD=N       replaces that field of the drivers' SchedulerConfig
    request_rate=N       limits the master to N requests a second while the run is timed; see --rate-file
    jobs=N, delay=SECONDS
                         run N variants of the job, submitted SECONDS apart
    outputs=N            write those N variants from one job, which decodes the input once
    FAULT@START[-END]    in seconds: `freeze` stops one chunkserver, `slow` stops it for nine tenths of the time,
                         and `pause` stops and `kill` kills a quarter of the workers and the driver, which has a standby
"""

import argparse
import gzip
import json
import multiprocessing
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import psutil

from benchmarks import distributed_crawl
from benchmarks.barrier import Barrier
from benchmarks.codec_floor import measure_codec_costs, sum_uncompressed_bytes
from benchmarks.machine_usage import drop_caches, record_usage
from benchmarks.time_breakdown.recording import HOOKS_DIRECTORY, NodeTrace
from tests.support.configured_driver import build_python_command
from tools.moosefs import FIRST_CHUNKSERVER_PORT, MooseFs

SPARK_RUNNER_PATH = Path(__file__).with_name("peers") / "run_spark_cluster.py"
COPY_BLOCK_BYTES = 8 << 20
CORE_COUNT = len(os.sched_getaffinity(0))
COPY_THREAD_COUNT = 2 * CORE_COUNT
OUTPUT_SHARE = 0.625
"""The job's output bytes per input byte."""
MAX_DIGEST_NODE_COUNT = 32
MAX_LISTING_NODE_COUNT = 24
EXECUTOR_START_SECONDS = 2
NODE_FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP}
REPORT_FIELDS = ("state", "error", "table", "cpu_seconds")
"""Printed beside the report's integers."""


class Run:
    def __init__(self, args: argparse.Namespace, barrier: Barrier, run_index: int) -> None:
        self.args = args
        self.gather_values = barrier.gather_values
        self.name = args.runs[run_index]
        self.version, *options = self.name.split(":")
        self.worker_options = [option for option in options if option.startswith("--slots=")]
        self.fault, _, self.fault_period = next((option for option in options if "@" in option), "").partition("@")
        self.options = [option for option in options if option.startswith("--") and option not in self.worker_options]
        parameters = dict(option.split("=") for option in options if "=" in option and not option.startswith("--"))
        self.delay_seconds = float(parameters.get("delay", 0))
        self.request_rate = parameters.get("request_rate") if args.role == "master" else None
        self.output_share = float(parameters.get("share", OUTPUT_SHARE))
        self.config_fields = {
            name.removeprefix("config."): int(value) for name, value in parameters.items() if name.startswith("config.")
        }
        self.is_storage_shared = "cluster" in parameters
        self.job_ids = [f"{args.series}{run_index}-{index}" for index in range(int(parameters.get("jobs", 1)))]
        self.is_table = "--output-format=delta" in options
        self.directory = args.work_directory / parameters.get("cluster", self.job_ids[0])
        self.output_directories = [self.directory / ("table" if self.is_table else name) for name in self.job_ids]
        self.output_directory = self.output_directories[0]
        self.member_directories = [self.output_directory / str(i) for i in range(int(parameters.get("outputs", 0)))]
        self.is_client = args.role == "client"
        self.is_compute = args.role == "compute"
        self.fault_status: dict[str, Any] = {}
        """What `partita status` said shortly before the end of a chunkserver's fault."""
        self.node: subprocess.Popen[str] | None = None
        self.trace: NodeTrace | None = None

    def measure(self) -> dict[str, Any]:
        if self.version == "generate":
            file_count, rows_per_file, *text_scale = map(json.loads, self.name.split(":")[1:])
            crawl = distributed_crawl.Crawl(self.args.seed, rows_per_file, file_count, 0, *text_scale)
            return self._add_files(crawl, file_count)
        if self.version == "grow":
            crawl = (
                distributed_crawl.Crawl(*self._read_description()["crawl"])
                if self.is_client or self.is_compute
                else None
            )
            return self._add_files(crawl, crawl and crawl.first_file_count // 50)
        if self.version == "floor":
            return self._measure_floor()
        directories = self.member_directories or self.output_directories
        with ExitStack() as stack:
            if self.args.trace_directory and self.version in dict(self.args.tree):
                directory = stack.enter_context(tempfile.TemporaryDirectory())
                self.trace = NodeTrace(Path(directory), os.path.commonpath([self.args.data, self.directory]))
            start_engine = {"copy": self._start_copy, "spark": self._start_spark}.get(self.version, self._start_partita)
            run_workload = start_engine(stack)
            self.gather_values()
            self._prepare_node()
            if self.request_rate:
                self.args.rate_file.write_text(self.request_rate)
            self.gather_values()
            if self.trace:
                self.trace.start_sampling()
            started_at = time.time()
            with record_usage(self.args.interface, self._list_processes()) as usage:
                fault_thread = threading.Thread(target=self._inject_fault)
                fault_thread.start()
                result = run_workload() if self.is_client or self.version == "copy" else {}
                self.gather_values()
            result |= next(iter(self.gather_values(self._count_changes(started_at))), {})
            fault_thread.join()
            if self.request_rate:
                self.args.rate_file.unlink()
            result |= self.fault_status | summarize_usage(self.gather_values((self.args.role, usage)))
            if self.version != "copy":  # The driver cleans up meanwhile.
                digests = self.gather_values(list(map(self._compute_digest, directories)) if self.is_compute else None)
                if self.is_client:
                    actual = list(map(distributed_crawl.add_digests, zip(*digests, strict=True)))
                    result["is_exact"] = actual == self._read_description()["digests"][: len(directories)]
            if self.trace:
                self._save_traces(self.trace)
        self.gather_values()
        paths = [path for directory in directories for path in self._select_own_paths(directory)]
        if not self.is_storage_shared:
            paths += self._select_own_paths(self.directory / "storage", "**/*", MAX_LISTING_NODE_COUNT)
        with ThreadPoolExecutor(COPY_THREAD_COUNT) as pool:
            for path in paths:
                pool.submit(os.truncate, path, 0)  # MooseFS frees an unlinked file only after minutes.
        return result

    def _save_traces(self, trace: NodeTrace) -> None:
        slot_count = int("".join(self.worker_options).removeprefix("--slots=") or CORE_COUNT)
        node = {"role": self.args.role, "index": self.args.index, "slot_count": slot_count}
        if traces := self.gather_values(trace.collect_records() | node):
            path = self.args.trace_directory / f"{self.job_ids[0]}.json.gz"
            path.write_bytes(gzip.compress(json.dumps(traces).encode(), 3))

    def _count_changes(self, started_at: float) -> dict[str, Any] | None:
        """Counts the metadata changes that the master has logged, by operation and by second."""
        if self.args.role != "master" or not self.args.moosefs_state:
            return None
        changes = [item for item in MooseFs(self.args.moosefs_state).read_changes() if item[0] >= int(started_at)]
        return {
            "changes": dict(Counter(operation for _, operation in changes).most_common()),
            "changes_by_second": np.bincount([at - int(started_at) for at, _ in changes] or [0]).tolist(),
        }

    def _list_processes(self) -> dict[str, list[int]]:
        """Returns the ids of this node's MooseFS processes and of its driver or worker."""
        prefix = {"storage": "chunkserver", "master": "master"}.get(self.args.role, "mount")
        pattern = f"{self.args.mount_name or prefix + '*'}/pid"
        paths = self.args.moosefs_state.glob(pattern) if self.args.moosefs_state else ()
        return {"moosefs": [int(path.read_text()) for path in paths], "partita": [self.node.pid] if self.node else []}

    def _measure_floor(self) -> dict[str, Any]:
        """A node's rate is in input bytes per second, before compression."""
        values = None
        if paths := self._list_own_pages():
            costs = measure_codec_costs(paths[0], "zstd", 1, sorted(os.sched_getaffinity(0)))
            values = CORE_COUNT / (costs[0] + costs[1] * self.output_share), sum_uncompressed_bytes(paths)
        rates, sizes = zip(*self.gather_values(values) or [(1, 0)], strict=True)
        return {"wall_seconds": round(sum(sizes) / sum(rates), 2), "node_rates": sorted(map(round, rates))}

    def _list_own_pages(self) -> list[Path]:
        return [path for item in self._select_own_paths(self.args.data / "pages", "*") for path in item.iterdir()]

    def _compute_digest(self, directory: Path) -> distributed_crawl.Digest:
        if self.is_table and (directory / "_delta_log").exists():
            own_files = slice(self.args.index, None, self.args.compute_nodes)
            return distributed_crawl.compute_table_digest(directory, own_files)
        return distributed_crawl.compute_output_digest(self._select_own_paths(directory))

    def _read_description(self) -> dict[str, Any]:
        return json.loads((self.args.data / "description.json").read_text())

    def _add_files(self, crawl: distributed_crawl.Crawl, file_count: int) -> dict[str, Any]:
        """Every process writes a part of the first blocklist. A later night adds one file with 1% more keys."""
        args = self.args
        if self.is_compute:
            process_count, key_count = (
                args.compute_nodes * CORE_COUNT,
                crawl.first_file_count * crawl.rows_per_file // 2,
            )
            indexes = range(crawl.file_count, crawl.file_count + file_count)
            shares = [
                (
                    key_count // 100 * (index == 0) if crawl.file_count else key_count // process_count,
                    indexes[index::process_count],
                )
                for index in range(args.index, min(process_count, file_count), args.compute_nodes)
            ]
            with multiprocessing.get_context("spawn").Pool(CORE_COUNT) as pool:
                pool.starmap(partial(distributed_crawl.generate_files, args.data, crawl), shares)
        self.gather_values()
        range_count, digests = min(args.compute_nodes, MAX_DIGEST_NODE_COUNT), None
        if self.is_compute and args.index < range_count:
            digests = distributed_crawl.compute_expected_digests(args.data, args.index, range_count)
        description = {
            "digests": list(map(distributed_crawl.add_digests, zip(*self.gather_values(digests), strict=True)))
        }
        if self.is_client:
            description["crawl"] = crawl._replace(file_count=crawl.file_count + file_count)
            (args.data / "description.json").write_text(json.dumps(description))
        self.gather_values()
        return description

    def _prepare_node(self) -> None:
        """Drops cached data, and contacts each chunkserver so that no run pays for address resolution."""
        if self.is_client:
            return
        if not self.args.keep_caches:
            drop_caches()
        with ThreadPoolExecutor(len(self.args.storage_hosts)) as pool:
            for host in self.args.storage_hosts:
                pool.submit(lambda address: socket.create_connection(address).close(), (host, FIRST_CHUNKSERVER_PORT))

    def _inject_fault(self) -> None:
        if not self.fault:
            return
        start_seconds, *end_seconds = map(float, self.fault_period.split("-"))
        time.sleep(start_seconds)
        if self.fault in NODE_FAULT_SIGNALS:
            if self.node is not None and self.args.index % 4 == 0:
                signal_process_tree(self.node.pid, NODE_FAULT_SIGNALS[self.fault])
        elif self.is_client:
            time.sleep(end_seconds[0] - start_seconds - 3)
            job, workers = self._read_status(self.job_ids[0]), self._read_status().get("workers", ())
            self.fault_status = {
                "stall_reason": job.get("stall_reason"),
                "remaining_seconds": job.get("remaining_seconds"),
                "running_task_count": sum(stage["running_task_count"] for stage in job.get("stages", ())),
                "busy_slot_count": sum(worker["busy_slot_count"] for worker in workers),
            }
        elif self.args.role == "storage" and self.args.index == 0:
            service, seconds = MooseFs(self.args.moosefs_state), end_seconds[0] - start_seconds
            for stopped_seconds in [seconds] if self.fault == "freeze" else [0.18] * round(seconds / 0.2):
                service.send_signal("chunkserver0", signal.SIGSTOP)
                time.sleep(stopped_seconds)
                service.send_signal("chunkserver0", signal.SIGCONT)
                time.sleep(0.02)

    def _select_own_paths(
        self, directory: Path, pattern: str = "*.parquet", max_node_count: int = 1 << 30
    ) -> list[Path]:
        index, node_count = self.args.index, min(self.args.compute_nodes, max_node_count)
        return sorted(directory.glob(pattern))[index::node_count] if self.is_compute and index < node_count else []

    def _start_copy(self, _: ExitStack) -> Callable[[], dict[str, Any]]:
        paths = self._list_own_pages()
        if self.is_client:
            self.output_directory.mkdir(parents=True)

        def copy_file(path: Path) -> None:
            with path.open("rb", 0) as source, (self.output_directory / path.name).open("wb", 0) as target:
                os.posix_fadvise(source.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
                while block := source.read(COPY_BLOCK_BYTES):
                    target.write(memoryview(block)[: int(len(block) * self.output_share)])
                os.fsync(target.fileno())

        def copy_files() -> dict[str, Any]:
            started_at = time.monotonic()
            with ThreadPoolExecutor(COPY_THREAD_COUNT) as pool:
                copies = [pool.submit(copy_file, path) for path in paths]
            durations = self.gather_values(round(time.monotonic() - started_at, 2) if paths else None) or [0]
            return {
                "wall_seconds": max(durations),
                "median_node_seconds": np.median(durations),
                "failed_file_count": sum(self.gather_values(sum(copy.exception() is not None for copy in copies))),
            }

        return copy_files

    def _build_command(self, *arguments: str) -> list[str]:
        python_paths = [f"{dict(self.args.tree)[self.version]}/src", os.environ.get("PYTHONPATH", "")]
        python_path = os.pathsep.join([str(HOOKS_DIRECTORY)] * bool(self.trace) + python_paths)
        variables = [f"PYTHONPATH={python_path}", *(self.trace.variables if self.trace else ())]
        storage_option = f"--storage={self.directory / 'storage'}"
        is_configured = self.config_fields and arguments[0] == "driver"
        python_command = build_python_command(**self.config_fields) if is_configured else [sys.executable]
        return ["env", *variables, *python_command, "-m", "partita", *arguments, storage_option]

    def _start_partita(self, stack: ExitStack) -> Callable[[], dict[str, Any]]:
        """Returns the function with which the client runs the job."""

        def start_driver(port: int) -> subprocess.Popen[str]:
            options = (f"--listen=0.0.0.0:{port}", f"--advertise={self.args.client_host}")
            return stack.enter_context(run_process(self._build_command("driver", *options)))

        if self.is_client:
            (self.directory / "storage").mkdir(parents=True, exist_ok=True)
            self.node = start_driver(7420)
            while len(self._read_status().get("workers", ())) < self.args.compute_nodes:
                time.sleep(0.2)
            start_driver(7419)
            time.sleep(EXECUTOR_START_SECONDS)
        elif self.is_compute:
            self.node = stack.enter_context(run_process(self._build_command("worker", *self.worker_options)))
        return self._run_partita_jobs

    def _read_status(self, *job_id: str) -> dict[str, Any]:
        result = subprocess.run(self._build_command("status", *job_id, "--json"), capture_output=True)
        return json.loads(result.stdout or "{}")

    def _run_partita_jobs(self) -> dict[str, Any]:
        started_at = time.time()
        with ThreadPoolExecutor(len(self.job_ids)) as pool:
            results = list(pool.map(self._run_partita_job, range(len(self.job_ids))))
        return (
            results[0] if len(results) == 1 else {"wall_seconds": round(time.time() - started_at, 2), "jobs": results}
        )

    def _run_partita_job(self, index: int) -> dict[str, Any]:
        """Each stage is reported as its task count, its start, its wall seconds and its tasks' CPU seconds."""
        job_id = self.job_ids[index]
        script_path = self.directory / f"{job_id}.sql"
        script_path.write_text(distributed_crawl.format_script(distributed_crawl.QUALITY_THRESHOLDS[index]))
        if self.member_directories:
            script_path.write_text(distributed_crawl.format_combined_script(len(self.member_directories)))
        variables = (f"--var=data={self.args.data}", f"--var=output={self.output_directories[index]}")
        command = self._build_command(
            "run", str(script_path), *variables, f"--job-id={job_id}", "--json", *self.options
        )
        time.sleep(index * self.delay_seconds)
        started_at = time.time()
        try:
            report = json.loads(
                subprocess.run(command, stdout=subprocess.PIPE, timeout=self.args.timeout).stdout or "{}"
            )
        except subprocess.TimeoutExpired:
            report = self._read_status(job_id)
        result = {name: value for name, value in report.items() if isinstance(value, int) or name in REPORT_FIELDS}
        result |= {"id": job_id, "started_at": started_at, "wall_seconds": round(time.time() - started_at, 2)}
        for stage in report.get("stages", ()):
            seconds = ((stage["started_at"] or started_at) - started_at, stage["wall_seconds"], stage["cpu_seconds"])
            result.setdefault("stages", {})[stage["name"]] = [stage["task_count"], *(round(s, 1) for s in seconds)]
        return result

    def _start_spark(self, stack: ExitStack) -> Callable[[], dict[str, Any]]:
        """Like Partita's workers, the driver and executors are running before the timing starts."""
        paths = (SPARK_RUNNER_PATH, self.args.data, self.output_directory)
        command = [sys.executable, *map(str, paths), f"--cores={os.cpu_count()}", *self.options]
        if self.is_client:
            driver_command = [*command, f"--executors={self.args.compute_nodes}"]
            driver = stack.enter_context(run_process(driver_command, subprocess.PIPE))
            wait_for_line(driver, "listening")
        self.gather_values()
        if self.is_compute:
            executor_options = (f"--driver-host={self.args.client_host}", f"--executor-id={self.args.index}")
            stack.enter_context(run_process([*command, *executor_options]))

        def run_job() -> dict[str, Any]:
            started_at = time.monotonic()
            print(file=driver.stdin, flush=True)
            state = "committed" if wait_for_line(driver, "finished") else "failed"
            return {"wall_seconds": round(time.monotonic() - started_at, 2), "state": state}

        if self.is_client:
            wait_for_line(driver, "ready")
        return run_job


@contextmanager
def run_process(command: Sequence[str], pipe: int | None = None) -> Iterator[subprocess.Popen[str]]:
    with subprocess.Popen(command, stdin=pipe, stdout=pipe or sys.stderr, text=True, start_new_session=True) as process:
        try:
            yield process
        finally:
            signal_process_tree(process.pid, signal.SIGKILL)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)


def signal_process_tree(process_id: int, signal_number: int) -> None:
    """Includes descendants in other process groups, as the failure of a machine does."""
    with suppress(psutil.NoSuchProcess):
        root = psutil.Process(process_id)
        for process in [root, *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def wait_for_line(process: subprocess.Popen[str], expected_line: str) -> bool:
    """Returns False if the process closes its standard output first."""
    return f"{expected_line}\n" in (process.stdout or ())


def summarize_usage(usages: Sequence[tuple[str, dict[str, list[float]]]]) -> dict[str, Any]:
    """Returns each role's node count and totals, and what its nodes used in each second."""
    summary: dict[str, Any] = {}
    for role in dict(usages):
        role_usages = [usage for node_role, usage in usages if node_role == role]
        summary[f"{role}_node_count"] = len(role_usages)
        for name in role_usages[0]:
            summary[f"{role}_{name}"] = round(sum(usage[name][-1] for usage in role_usages), 2)
            totals = list(map(sum, zip(*(usage[name] for usage in role_usages), strict=False)))
            summary.setdefault("by_second", {})[f"{role}_{name}"] = np.diff([0, *totals]).round(1).tolist()
    return summary


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--role", choices=["client", "compute", "storage", "master"], required=True)
    parser.add_argument("--index", type=int, default=0, help="this node's index within its role")
    parser.add_argument("--client-host", required=True)
    parser.add_argument("--storage-hosts", type=lambda text: text.split(","), required=True, metavar="HOST,...")
    parser.add_argument("--compute-nodes", type=int, required=True)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--work-directory", type=Path, required=True, help="a directory on the mount")
    parser.add_argument("--series", default="run", help="prefixes the job ids; new for each use of a work directory")
    parser.add_argument("--tree", nargs=2, action="append", default=[], metavar=("TREE", "DIRECTORY"))
    parser.add_argument("--moosefs-state", type=Path, help="this node's state directory, for faults and CPU times")
    parser.add_argument("--mount-name", help="this node's mount, if the state directory has several")
    parser.add_argument("--has-master", action="store_true", help="the master's machine runs this program too")
    parser.add_argument("--rate-file", type=Path, help="that of tools.metadata_rate_limit, on the master's machine")
    parser.add_argument("--keep-caches", action="store_true", help="for nodes that share one machine")
    parser.add_argument("--trace-directory", type=Path, help="the client saves traces here, for time_breakdown")
    parser.add_argument("--interface", default="eth0", help="the network interface whose traffic is counted")
    parser.add_argument("--timeout", type=float, default=240, help="seconds after which a job is ended")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    other_node_count = args.compute_nodes + len(args.storage_hosts) + args.has_master
    barrier = Barrier(args.client_host, other_node_count, args.role == "client")
    for run_index, name in enumerate(args.runs):
        started_at = time.monotonic()
        result = Run(args, barrier, run_index).measure()
        result["total_seconds"] = round(time.monotonic() - started_at, 1)
        if args.role == "client":
            print(json.dumps({"run": name} | result), flush=True)


if __name__ == "__main__":
    main()
