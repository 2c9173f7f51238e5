"""Times examples/clean.sql on a local MooseFS whose chunkservers receive at limited rates. Needs root and tc.

Each node has its own mount. The scenarios alternate between the source trees, and every output is checked.
In the scenarios "killed" and "silent", the driver and a quarter of the workers fail during the last stage.
"""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from datetime import datetime
from pathlib import Path

from benchmarks.failure_cost import SCRIPT_PATH
from examples.compare import fingerprint_output, fingerprint_script
from partita.storage.job_store import JobStore
from tests.support.cluster import Cluster, Node, wait_until
from tests.support.configured_driver import build_python_command
from tools.moosefs import FIRST_CHUNKSERVER_PORT, MooseFs, build_mount_command

SCENARIOS = ("even", "saturated", "one-slow", "two-slow", "killed", "silent")
JOB_ID = "clean"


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


def delay_changes(service: MooseFs, change_ms: float) -> subprocess.Popen[bytes]:
    """Blocks the master after each line of its change log, as the fsync of a durable master does."""
    directory = service.state_directory / "master"
    filters = ["-P", str(directory / "changelog.0.mfs"), "-e", f"inject=write:delay_exit={round(change_ms * 1000)}"]
    return subprocess.Popen(["strace", "-qq", "-o", "/dev/null", *filters, "-p", (directory / "pid").read_text()])


def count_changes(service: MooseFs) -> Counter[str]:
    paths = (service.state_directory / "master").glob("changelog.*.mfs")
    return Counter(name for path in paths for name in re.findall(r"\|([A-Z]+)\(", path.read_text(errors="replace")))


def fail_nodes(service: MooseFs, cluster: Cluster, scenario: str, delay_seconds: float, stack: ExitStack) -> float:
    """Returns the time of the fault. The mounts of silent nodes stop too, like those of machines without power."""

    def is_last_stage_running() -> bool:
        status = cluster.get_job_status(JobStore(cluster.storage, JOB_ID))
        stages = [stage for stage in status.stages if stage.kind == "query"] if status else []
        return bool(stages and stages[-1].running_task_count)

    wait_until(is_last_stage_running, "the last stage starts", 600)
    time.sleep(delay_seconds)
    signal_number = signal.SIGKILL if scenario == "killed" else signal.SIGSTOP
    for mount_index, node in list(enumerate([*cluster.drivers, *cluster.workers], 1)):
        if node is cluster.drivers[0] or node in cluster.workers[::4]:
            node.send_signal(signal_number)
            if scenario == "silent":
                service.send_signal(f"mount{mount_index}", signal_number)
                stack.callback(service.send_signal, f"mount{mount_index}", signal.SIGCONT)  # Or its node cannot exit.
    return time.time()


def describe_takeover(standby: Node, failed_at: float) -> str:
    steps = []
    for message in ("became the active driver", "worker joined", "dispatching attempt", "job finished"):
        times = [datetime.fromisoformat(entry["time"]).timestamp() - failed_at for entry in standby.read_log(message)]
        seconds = "never" if not times else f"{times[0]:.1f}" + f" to {times[-1]:.1f}" * (len(times) > 1)
        steps.append(f"{message} {seconds}")
    return f"; seconds after the fault: {', '.join(steps)}"


def run_job(args: argparse.Namespace, scenario: str, tree: Path) -> tuple[str, object]:
    """Returns the figures and the output's fingerprint. Losers' writes outlast a job, so each has a new MooseFS."""
    with ExitStack() as stack:
        service = MooseFs(Path(stack.enter_context(tempfile.TemporaryDirectory())), has_client_caches=True)
        stack.callback(service.stop)
        root, *mounts = service.start_local(args.chunkservers, args.workers + 3)
        service.enter_namespace()
        service.run_tool("mfssetgoal", "2", str(root))
        shutil.copytree(args.data_directory, root / "data")
        cluster = stack.enter_context(Cluster(service.state_directory, storage_directory=root / "storage"))
        command = ["env", f"PYTHONPATH={tree.resolve() / 'src'}", *build_python_command(**args.config)]
        for index, mount in enumerate(mounts):
            cluster.python_command = service.build_client_command(build_mount_command(mount, root, command))
            if index < 2:
                cluster.start_driver().wait_for_log("standing by" if index else "became the active driver")
            else:
                cluster.start_worker(args.slots, "3GiB")
        cluster.wait_for_workers(args.workers)
        limit_bandwidth(service, scenario, args.chunkservers, args.rate)
        if args.change_ms:
            stack.callback(stack.enter_context(delay_changes(service, args.change_ms)).terminate)
        command += ["-m", "partita", "run", str(SCRIPT_PATH), f"--storage={root}/storage", f"--job-id={JOB_ID}"]
        command += [f"--var=data={root}/data", f"--var=output={root}/output", "--json"]
        changes, started_at = count_changes(service), time.monotonic()
        client = stack.enter_context(subprocess.Popen(service.build_client_command(command), stdout=subprocess.PIPE))
        stack.callback(client.kill)
        failed_at = fail_nodes(service, cluster, scenario, args.fault_delay, stack) if scenario in SCENARIOS[-2:] else 0
        report = json.loads(client.communicate(timeout=600)[0])
        seconds, changes = time.monotonic() - started_at, count_changes(service) - changes
        assert report["state"] == "committed", report
        service.run_tool("tc", "qdisc", "delete", "dev", "lo", "root")
        stage = next(stage for stage in reversed(report["stages"]) if stage["kind"] == "query")
        figures = f"{seconds:.1f} s, of which the last stage {stage['finished_at'] - stage['started_at']:.1f} s"
        figures += f" with {stage['attempt_count']} attempts of {stage['task_count']} tasks"
        figures += f"; {changes.total()} changes, {changes['ACQUIRE']} of them opens"
        figures += describe_takeover(cluster.drivers[1], failed_at) if failed_at else ""
        if args.log_directory:
            for path in (*service.state_directory.glob("*.log"), *service.state_directory.glob("master/changelog*")):
                shutil.copy(path, args.log_directory)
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
    parser.add_argument("--change-ms", type=float, default=0, help="the master's time for a change; needs strace")
    parser.add_argument("--fault-delay", type=float, default=5, help="seconds from the last stage's start to the fault")
    parser.add_argument(
        "--config",
        type=json.loads,
        default={"small_file_bytes": 0},
        help="fields of SchedulerConfig, as JSON. The default prevents the compaction of a small input's files.",
    )
    parser.add_argument("--log-directory", type=Path, help="receives the logs of the latest run")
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
