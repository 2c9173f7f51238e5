"""The whole history check on one machine: it generates input, runs loads during faults, and checks the history."""

import json
import multiprocessing
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import psutil

from tools.chaos.checker import check_history
from tools.chaos.cluster import CHUNKSERVER_COUNT, Cluster
from tools.chaos.cluster_faults import run_faults
from tools.chaos.faults import list_processes, send_signal
from tools.chaos.history import Event, HistoryWriter, Leftovers, UnindexedJobs, read_history
from tools.chaos.history_index import History
from tools.chaos.load import run_load
from tools.chaos.lost_files import find_lost_files
from tools.chaos.mechanism_scenario import generate_data
from tools.chaos.node_logs import read_node_events
from tools.chaos.object_scenario import OBJECT_SCENARIO_NAMES
from tools.chaos.planted_errors import plant_errors
from tools.chaos.retention import FileRetainer
from tools.chaos.scenario import LoadOptions
from tools.chaos.summary import count_coverage, summarize_history
from tools.chaos.workload import VALID_SCRIPTS
from tools.moosefs import MooseFs, wait_until

_FINISH_TIMEOUT_SECONDS = 260
"""After the faults. A load that still runs is killed, and fails the campaign."""
_FILE_SCENARIO_NAMES = (
    *("plain", "cancel", "resume", "kill_client", "race", "overwrite", "cancel_overwrite", "poll_status", "repeat"),
    *("chain", "local", "failure", "refusal", "bad_file", "shared_read", "preemption"),
)


class Load(NamedTuple):
    """One client process. deltalake holds the GIL while storage hangs, which would stop all its scenarios."""

    name: str
    concurrency: int
    scenario_names: Sequence[str]
    use_defaults: bool = False


class Profile(NamedTuple):
    driver_module: str
    rows_per_file: int
    loads: Sequence[Load]
    required_coverage: Sequence[str]


PROFILES = {
    "scaled": Profile(
        "tools.chaos.scaled_driver",
        300,
        (
            Load("files", 1, _FILE_SCENARIO_NAMES),
            Load("tables", 1, ("refresh", "append")),
            Load("groups", 3, ("groups", "large_scan", "recursion", "shards")),
            Load("commits", 4, ("overwrite_conflict", "update", "cached", "pipeline")),
            Load("slow", 1, ("slow",)),
        ),
        (
            *("scan group", "merge group", "failed group (memory)", "job of a further scheduler", "moved lease"),
            *("replaced scheduler", "iteration task", "repeated shards", "query pipeline", "cached results"),
            *("resumed overwrite conflict", "update conflict", "prefix (preemption or borrowing)"),
        ),
    ),
    "default": Profile(
        "partita",
        500,
        (
            Load("files", 2, _FILE_SCENARIO_NAMES, use_defaults=True),
            Load("tables", 1, ("refresh_clean",), use_defaults=True),
            Load("objects", 3, OBJECT_SCENARIO_NAMES),
            Load("commits", 2, ("overwrite_conflict", "update", "cached", "pipeline", "recursion", "shards"), True),
            Load("slow", 1, ("slow",), use_defaults=True),
        ),
        (
            *("query clean", "query refresh_clean", "hot key", "reusing refresh", "retained run", "takeover"),
            *("killed client", "job listing", "new input under a job id", "prefix (drain)", "S3 input"),
            "S3 table version",
        ),
    ),
}


def run_campaign(directory: Path, profile: Profile, seed: int, duration_seconds: float) -> None:
    """Leaves the histories and logs in directory, and removes the data."""
    directory.mkdir(parents=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, (os.getenv("PYTHONPATH"), str(Path(__file__).parents[2]))))
    cluster, context = Cluster(directory), multiprocessing.get_context("spawn")
    observer_path, retained_directory = directory / "observer.jsonl", cluster.root / "retained"

    def start_process(*arguments: object, function: object) -> multiprocessing.Process:
        process = context.Process(target=function, args=arguments)
        process.start()
        root = psutil.Process(process.pid)
        stack.callback(lambda: send_signal(list_processes(root), signal.SIGKILL))
        return process

    with ExitStack() as stack:
        for name in ("moosefs", "minio", "spill", "scripts"):
            stack.callback(shutil.rmtree, directory / name, ignore_errors=True)
        stack.enter_context(cluster.run_storage())
        if any(load.scenario_names == OBJECT_SCENARIO_NAMES for load in profile.loads):
            cluster.start_object_store()
        generate_data(cluster.root / "data", 24, profile.rows_per_file, seed)
        cluster.start_nodes(profile.driver_module)
        retained_directory.mkdir()
        observer_path.touch()
        observer = start_process(cluster.storage_directory, retained_directory, observer_path, function=_retain_files)
        clients = {}
        for load in profile.loads:
            options = LoadOptions(
                storage_directory=cluster.storage_directory,
                data_directory=cluster.root / "data",
                work_directory=cluster.root / "outputs",
                name=f"{load.name}{seed}",
                duration_seconds=duration_seconds,
                concurrency=load.concurrency,
                typical_job_seconds=5,
                query_names=(*VALID_SCRIPTS, "clean", "clean", "clean"),
                scenario_names=load.scenario_names,
                use_defaults=load.use_defaults,
                cycles_scenarios=True,
            )
            clients[load.name] = start_process(options, directory, function=_run_client)
        with (directory / "faults.log").open("a", buffering=1) as log_file:
            run_faults(cluster, seed, duration_seconds, log_file)
        deadline = time.monotonic() + _FINISH_TIMEOUT_SECONDS
        for client in clients.values():
            client.join(max(deadline - time.monotonic(), 0))
        (directory / "exit_codes.json").write_text(json.dumps({name: item.exitcode for name, item in clients.items()}))
        observer.kill()
        wait_until(lambda: cluster.service.count_ready_disks() == CHUNKSERVER_COUNT, "the chunkservers' disks")
        for event in [*find_lost_files(retained_directory, _read_events(directory)), *_inspect_storage(cluster)]:
            HistoryWriter(observer_path).append_event(event)


def check_campaign(directory: Path, profile: Profile) -> int:
    """Returns 1 after a violation, and 3 if a required mechanism did not run."""
    events = _read_events(directory)
    print(json.dumps(summarize_history(events) | {"reported_planted_errors": (planted := plant_errors(events))}))
    problems = [f"{violation.guarantee}: {violation.description}" for violation in check_history(events)]
    problems += [f"the checker missed the planted error {name!r}" for name in planted if not planted[name]]
    exit_codes = json.loads((directory / "exit_codes.json").read_text())
    problems += [f"the load {name} has the exit code {code}" for name, code in exit_codes.items() if code != 0]
    coverage = count_coverage(History(events))
    coverage["prefix (preemption or borrowing)"] = coverage["prefix (preemption)"] + coverage["prefix (borrowing)"]
    missing_names = [name for name in profile.required_coverage if not coverage[name]]
    print(*problems, f"{len(problems)} violations; mechanisms that did not run: {missing_names}", sep="\n")
    return 1 if problems else 3 if missing_names else 0


def _read_events(directory: Path) -> list[Event]:
    events = [event for path in sorted(directory.glob("*.jsonl")) for event in read_history(path)]
    return events + read_node_events(sorted(directory.glob("*.log")))


def _run_client(options: LoadOptions, directory: Path) -> None:
    (script_directory := directory / "scripts" / options.name).mkdir(parents=True)
    run_load(options, HistoryWriter(directory / f"{options.name}.jsonl"), script_directory)


def _retain_files(storage_directory: Path, retained_directory: Path, history_path: Path) -> None:
    retainer = FileRetainer(storage_directory, retained_directory, HistoryWriter(history_path))
    retainer.run_polls(MooseFs(Path(), "127.0.0.1"), CHUNKSERVER_COUNT)


def _inspect_storage(cluster: Cluster) -> list[Event]:
    """gc finds the jobs through the index, so one that it omits keeps its listings."""
    storage_directory = cluster.storage_directory
    indexed_ids = {path.name.split("-", 2)[2] for path in storage_directory.glob("job-index/[0-9]*/[0-9]*")}
    unindexed_ids = sorted(set(os.listdir(storage_directory / "jobs")) - indexed_ids)
    subprocess.run(
        ["partita", "gc", "--retention=0", f"--storage={storage_directory}"], check=True, capture_output=True
    )
    paths = [*storage_directory.glob("jobs/*/listings"), *cluster.spill_directory.rglob("group-*")]
    return [UnindexedJobs(tuple(unindexed_ids)), Leftovers(tuple(map(str, paths)))]
