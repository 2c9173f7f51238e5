"""Times examples/clean.sql on a local MooseFS whose chunkservers receive at limited rates. Needs root and tc.

Each worker has its own mount. The scenarios alternate between the source trees, and every output is checked.
"""

import argparse
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from benchmarks.failure_cost import SCRIPT_PATH
from examples.compare import fingerprint_output, fingerprint_script
from partita.duckdb_adapter.variables import substitute_variables
from tests.support.cluster import Cluster
from tools.moosefs import FIRST_CHUNKSERVER_PORT, MooseFs, build_mount_command

SCENARIOS = ("even", "saturated", "one-slow", "two-slow")


def limit_bandwidth(service: MooseFs, scenario: str, server_count: int, rate: int) -> None:
    """rate is what one chunkserver receives, in kB/s. If saturated, they all share a third of their sum."""
    slow_rates = {"one-slow": [rate // 10], "two-slow": [rate // 4] * 2}.get(scenario, [])
    total_rate = rate * server_count // (3 if scenario == "saturated" else 1)
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {total_rate}kbps quantum 65536",
    ]
    for index, ceiling in enumerate(slow_rates + [rate] * (server_count - len(slow_rates))):
        name, port = f"1:{index + 10}", FIRST_CHUNKSERVER_PORT + index
        commands += [
            f"class add dev lo parent 1:1 classid {name} htb rate 8kbps ceil {ceiling}kbps quantum 65536 cburst 128k",
            f"qdisc add dev lo parent {name} pfifo limit 10000",
            f"filter add dev lo parent 1: protocol ip u32 match ip dport {port} 0xffff flowid {name}",
        ]
    subprocess.run(
        service.build_client_command(["tc", "-batch", "-"]), input="\n".join(commands), text=True, check=True
    )


def run_job(args: argparse.Namespace, scenario: str, tree: Path) -> tuple[str, object]:
    """Returns the figures and the output's fingerprint. Losers' writes outlast a job, so each has a new MooseFS."""
    with ExitStack() as stack:
        service = MooseFs(Path(stack.enter_context(tempfile.TemporaryDirectory())), has_client_caches=True)
        stack.callback(service.stop)
        root, *mounts = service.start_local(args.chunkservers, args.workers + 1)
        service.enter_namespace()
        service.run_tool("mfssetgoal", "2", str(root))
        shutil.copytree(args.data_directory, root / "data")
        cluster = stack.enter_context(Cluster(service.state_directory, storage_directory=root / "storage"))
        command = ["env", f"PYTHONPATH={tree.resolve() / 'src'}", sys.executable]
        cluster.python_command = service.build_client_command(command)
        cluster.start_driver()
        for mount in mounts:
            cluster.python_command = service.build_client_command(build_mount_command(mount, root, command))
            cluster.start_worker(args.slots)
        cluster.wait_for_workers(args.workers)
        limit_bandwidth(service, scenario, args.chunkservers, args.rate)
        script = substitute_variables(SCRIPT_PATH.read_text(), {"data": f"{root}/data", "output": f"{root}/output"})
        started_at = time.monotonic()
        job = cluster.submit_script(script)
        assert cluster.wait_for_job(job, timeout=600).state == "committed", job.read_history()
        seconds, report = time.monotonic() - started_at, cluster.wait_for_report(job)
        service.run_tool("tc", "qdisc", "delete", "dev", "lo", "root")
        stage = next(stage for stage in reversed(report.stages) if stage.kind == "query")
        figures = f"{seconds:.1f} s, of which the last stage {stage.finished_at - stage.started_at:.1f} s"
        figures += f" with {stage.attempt_count} attempts of {stage.task_count} tasks"
        return figures, fingerprint_output(root / "output")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data_directory", type=Path, help="written by examples/generate_crawl.py")
    parser.add_argument("--trees", nargs="+", type=Path, default=[Path()], help="checkouts that run the nodes")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=SCENARIOS)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--slots", type=int, default=4)
    parser.add_argument("--chunkservers", type=int, default=20)
    parser.add_argument("--rate", type=int, default=5000, help="kB/s that a healthy chunkserver receives")
    args = parser.parse_args()
    expected = fingerprint_script(SCRIPT_PATH.read_text(), args.data_directory)
    for scenario in list(args.scenarios) * args.repeats:
        for tree in args.trees:
            figures, actual = run_job(args, scenario, tree)
            if actual != expected:
                sys.exit(f"{scenario} returned {actual}, expected {expected}")
            print(f"{scenario}, {tree}: {figures}", flush=True)


if __name__ == "__main__":
    main()
