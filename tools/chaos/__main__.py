"""Record a history of jobs on a running cluster while you inject faults, then check it.

python -m tools.chaos campaign DIRECTORY --seed N  # all of the following on one machine, with storage faults
python -m tools.chaos prepare CRAWL               # after examples/generate_crawl.py CRAWL
python -m tools.chaos node TRIGGER -- partita worker --storage DIR --log-level debug 2>> LOG
python -m tools.chaos retain FILES --storage DIR --retained DIR --master HOST --chunkservers N &
python -m tools.chaos load HISTORY --storage DIR --data CRAWL --outputs DIR
python -m tools.chaos inspect FILES --retained DIR --master HOST --chunkservers N --logs LOG...
python -m tools.chaos check HISTORY... FILES --logs LOG...
"""

import argparse
import json
import socket
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

from tools.chaos.campaign import PROFILES, check_campaign, run_campaign
from tools.chaos.checker import check_history
from tools.chaos.faults import run_node
from tools.chaos.history import HistoryWriter, read_history
from tools.chaos.load import SCENARIO_WEIGHTS, run_load
from tools.chaos.lost_files import find_lost_files
from tools.chaos.node_logs import read_node_events
from tools.chaos.retention import FileRetainer
from tools.chaos.scenario import LoadOptions
from tools.chaos.summary import summarize_history
from tools.chaos.workload import VALID_SCRIPTS, write_expected_digests
from tools.moosefs import MooseFs, wait_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    actions = parser.add_subparsers(dest="action", required=True)
    campaign = actions.add_parser("campaign", help="run and check a cluster on MooseFS on this machine; needs root")
    campaign.add_argument("directory", type=Path, help="a new directory on a local disk")
    campaign.add_argument("--seed", type=int, required=True)
    campaign.add_argument("--profile", choices=PROFILES, default="scaled")
    campaign.add_argument("--duration", type=float, default=340, help="seconds of faults")
    campaign.add_argument("--check-only", action="store_true", help="check the history that directory holds")
    prepare = actions.add_parser("prepare", help="compute the expected results with plain DuckDB")
    prepare.add_argument("data", type=Path)
    node = actions.add_parser("node", help="keep a driver or worker running, and send it random signals")
    node.add_argument("trigger", type=Path, help="a local file; signals are sent only while it exists")
    node.add_argument("command", nargs="+")
    node.add_argument("--seed", default=socket.gethostname())
    node.add_argument("--mean-gap", type=float, default=60, help="mean seconds between two signals")
    load = actions.add_parser("load", help="run jobs and append to a history")
    load.add_argument("history", type=Path, help="on a local disk; its stem is the job id prefix and the random seed")
    for name in ("--storage", "--data", "--outputs"):
        load.add_argument(name, type=Path, required=True)
    load.add_argument("--duration", type=float, default=60, help="seconds during which new jobs start")
    load.add_argument("--concurrency", type=int, default=3)
    load.add_argument("--job-seconds", type=float, default=10, help="typical duration of a job")
    load.add_argument("--scenarios", nargs="+", choices=SCENARIO_WEIGHTS, default=list(SCENARIO_WEIGHTS))
    load.add_argument("--defaults", action="store_true", help="pass no planning options to partita run")
    load.add_argument("--users", nargs="+", default=[], help="submit as these Unix users of one group; needs root")
    for action in (prepare, load):
        action.add_argument("--queries", nargs="+", choices=VALID_SCRIPTS, default=list(VALID_SCRIPTS))
    retain = actions.add_parser("retain", help="until killed, link every saved file so that it outlasts cleanup")
    retain.add_argument("--storage", type=Path, required=True)
    inspect = actions.add_parser("inspect", help="after the faults, record which recomputed tasks had lost a file")
    for action in (retain, inspect):
        action.add_argument("history", type=Path, help="on a local disk; the same for retain and inspect")
        action.add_argument("--master", required=True, metavar="HOST", help="MooseFS's master")
        action.add_argument("--chunkservers", type=int, required=True, help="number of chunkservers without faults")
        action.add_argument("--retained", type=Path, required=True, help="a directory on the storage's file system")
    check = actions.add_parser("check", help="exit with 1 if the histories violate a guarantee")
    check.add_argument("histories", type=Path, nargs="+")
    for action in (inspect, check):
        action.add_argument("--logs", type=Path, nargs="+", required=True, help="debug logs of the drivers and workers")
    return parser.parse_args()


def main() -> int:
    args = parse_arguments()
    if args.action == "campaign":
        if not args.check_only:
            run_campaign(args.directory.absolute(), PROFILES[args.profile], args.seed, args.duration)
        return check_campaign(args.directory, PROFILES[args.profile])
    if args.action == "prepare":
        write_expected_digests(args.data, args.queries)
        return 0
    if args.action == "node":
        with suppress(KeyboardInterrupt):
            run_node(args.command, args.seed, args.mean_gap, args.trigger)
        return 0
    if args.action == "load":
        options = LoadOptions(
            storage_directory=args.storage,
            data_directory=args.data.absolute(),
            work_directory=args.outputs,
            name=args.history.stem,
            duration_seconds=args.duration,
            concurrency=args.concurrency,
            typical_job_seconds=args.job_seconds,
            query_names=args.queries,
            scenario_names=args.scenarios,
            use_defaults=args.defaults,
            user_names=args.users,
        )
        with tempfile.TemporaryDirectory() as script_directory:
            run_load(options, HistoryWriter(args.history), Path(script_directory))
        return 0
    if args.action == "retain":
        args.retained.mkdir(exist_ok=True)
        args.history.touch()
        retainer = FileRetainer(args.storage, args.retained, HistoryWriter(args.history))
        retainer.run_polls(MooseFs(Path(), args.master), args.chunkservers)
    if args.action == "inspect":
        service = MooseFs(Path(), args.master)
        wait_until(lambda: service.count_ready_disks() >= args.chunkservers, f"{args.chunkservers} chunkservers")
        for lost_file in find_lost_files(args.retained, read_history(args.history) + read_node_events(args.logs)):
            HistoryWriter(args.history).append_event(lost_file)
        return 0
    events = [event for path in args.histories for event in read_history(path)] + read_node_events(args.logs)
    print(json.dumps(summarize_history(events), indent=1))
    violations = check_history(events)
    for violation in violations:
        print(f"{violation.guarantee}: {violation.description}")
    print(f"{len(violations)} violations")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
