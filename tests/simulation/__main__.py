"""Runs simulated schedules: python -m tests.simulation --count 100000, or --replay SEED to print one."""

import argparse
import os
import sys
import time
from collections import Counter
from contextlib import nullcontext
from functools import partial
from multiprocessing import Pool

from tests.simulation.planted_bugs import PLANTED_BUGS, PLANTED_PREFIX_BUGS, PLANTED_TABLE_BUGS
from tests.simulation.schedule import ScheduleResult, run_schedule

_BUGS = PLANTED_BUGS | PLANTED_PREFIX_BUGS | PLANTED_TABLE_BUGS


def run_seed(bug_name: str | None, seed: int, **options: bool) -> ScheduleResult:
    with _BUGS[bug_name]() if bug_name else nullcontext():
        return run_schedule(seed, **options)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--bug", choices=_BUGS, help="plant this bug, which the checker should report")
    parser.add_argument("--table", action="store_true", help="simulate the writers of a Delta table, and vacuum")
    parser.add_argument("--state", action="store_true", help="simulate jobs that share retained runs")
    parser.add_argument("--groups", action="store_true", help="scans and merges run as groups")
    parser.add_argument("--prefixes", action="store_true", help="let attempts commit prefixes")
    parser.add_argument("--functions", action="store_true", help="stages call functions that need resources")
    parser.add_argument("--recursion", action="store_true", help="every job is a recursion")
    parser.add_argument("--backlog", action="store_true", help="drivers fall behind their messages")
    parser.add_argument("--leases", action="store_true", help="each driver has three schedulers")
    parser.add_argument("--synced-changes", action="store_true", help="place tasks as for a durable MooseFS master")
    parser.add_argument("--slow-writes", action="store_true", help="attempts wait in fsync for seconds")
    parser.add_argument("--earlier-release", action="store_true", help="simulate jobs without a request digest")
    parser.add_argument("--replay", type=int, metavar="SEED")
    arguments = parser.parse_args()
    run_configured_seed = partial(
        run_seed,
        arguments.bug,
        has_table=arguments.table,
        has_state=arguments.state,
        has_digests=not arguments.earlier_release,
        has_prefixes=arguments.prefixes,
        has_groups=arguments.groups,
        has_functions=arguments.functions,
        has_recursion=arguments.recursion,
        has_backlog=arguments.backlog,
        has_leases=arguments.leases,
        has_slow_writes=arguments.slow_writes,
        has_synced_changes=arguments.synced_changes,
    )
    if arguments.replay is not None:
        result = run_configured_seed(arguments.replay, is_verbose=True)
        print(f"trace {result.trace_digest}: {result.violation or 'no violation'}")
        return int(result.violation is not None)

    started_at = time.monotonic()
    counters: Counter[str] = Counter()
    violation_count = 0
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    with Pool(arguments.processes) as pool:
        for result in pool.imap(run_configured_seed, seeds, chunksize=20):
            counters += result.counters
            if result.violation is not None:
                violation_count += 1
                print(f"seed {result.seed}: {result.violation}", flush=True)
    for name, count in sorted(counters.items()):
        print(f"{count:12,} {name}")
    print(f"{len(seeds):,} schedules, {violation_count:,} violations, {time.monotonic() - started_at:.0f} s")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
