"""Run the main job on a local MooseFS with one mount for each worker, and print where its time went. Needs root.

With --results, print the same tables for runs on separate machines: the directory holds the traces that
`machine_scaling --trace-directory` saved, and that command's output as results.jsonl.
"""

import argparse
import gzip
import json
import os
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import numpy as np

from benchmarks.machine_scaling import run_process
from benchmarks.time_breakdown.tables import format_tables
from tools.moosefs import NAMESPACE_ADDRESS, MooseFs, build_mount_command


def run_local_cluster(args: argparse.Namespace, results_directory: Path) -> None:
    """The workers divide two thirds of the permitted cores. The servers, driver and client share the rest."""
    cores = sorted(os.sched_getaffinity(0))
    service_cores, worker_cores = cores[: len(cores) // 3], cores[len(cores) // 3 :]
    with ExitStack() as stack:
        service = MooseFs(Path(stack.enter_context(tempfile.TemporaryDirectory())), has_client_caches=True)
        stack.callback(service.stop)
        os.sched_setaffinity(0, service_cores)
        (root,) = service.start_local()
        service.run_tool("mfssetgoal", str(args.copies), str(root))
        command = [sys.executable, "-m", "benchmarks.machine_scaling", f"generate:{args.files}:50000", "floor", "copy"]
        command += [*args.runs, "--tree", "this", str(Path.cwd()), "--keep-caches", "--interface=lo"]
        command += [f"--client-host={NAMESPACE_ADDRESS}", f"--storage-hosts={NAMESPACE_ADDRESS}", "--has-master"]
        command += [f"--compute-nodes={args.workers}", f"--data={root}/data", f"--work-directory={root}/work"]
        command += [f"--moosefs-state={service.state_directory}", f"--trace-directory={results_directory}"]
        for index, own_cores in enumerate(np.array_split(worker_cores, args.workers)):
            os.sched_setaffinity(0, own_cores.tolist())
            options = ["--role=compute", f"--index={index}", f"--mount-name=mount{index + 1}"]
            node_command = build_mount_command(service.start_mount(index + 1), root, command + options)
            stack.enter_context(run_process(service.build_client_command(node_command)))
        os.sched_setaffinity(0, service_cores)
        for role in ("storage", "master"):
            stack.enter_context(run_process(service.build_client_command([*command, f"--role={role}"])))
        with (results_directory / "results.jsonl").open("w") as output:
            client_command = service.build_client_command([*command, "--role=client", "--mount-name=mount0"])
            subprocess.run(client_command, stdout=output, check=True, timeout=args.timeout)


def print_tables(results_directory: Path) -> None:
    results = list(map(json.loads, (results_directory / "results.jsonl").read_text().splitlines()))
    for result in results:
        if (path := results_directory / f"{result.get('id')}.json.gz").exists():
            print(format_tables(result, json.loads(gzip.decompress(path.read_bytes())), results))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("runs", nargs="*", default=["this"], help="as in machine_scaling; the tree is called `this`")
    parser.add_argument("--results", type=Path, metavar="DIRECTORY", help="is filled by a local run if it is absent")
    parser.add_argument("--workers", type=int, default=max(len(os.sched_getaffinity(0)) // 3, 1))
    parser.add_argument("--files", type=int, default=48, help="of 92 MB each")
    parser.add_argument("--copies", type=int, default=1, help="of each chunk")
    parser.add_argument("--timeout", type=float, default=600, help="seconds for all runs")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        results_directory = args.results or Path(directory, "results")
        if not results_directory.exists():
            results_directory.mkdir()
            run_local_cluster(args, results_directory.resolve())
        print_tables(results_directory)


if __name__ == "__main__":
    main()
