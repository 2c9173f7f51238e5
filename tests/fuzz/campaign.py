"""Runs the differential fuzzer: python -m tests.fuzz.campaign COUNT [--first-seed N] [--generator NAME]

A failure is replayed with a count of 1, its seed, its generator and --keep-data.
"""

import argparse
import faulthandler
import multiprocessing
import os
import queue
import shutil
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import lru_cache, partial
from itertools import groupby
from pathlib import Path

from tests.fuzz.differential import SCRIPT_NAME, DifferentialCheck, Outcome
from tests.fuzz.generators import GENERATOR_NAMES, SEEDS_PER_DATASET, choose_generator

_SEED_TIMEOUT_SECONDS = 600

_create_process = partial(ProcessPoolExecutor, 1, multiprocessing.get_context("spawn"))
_get_check = lru_cache(maxsize=1)(DifferentialCheck)


class _Runner:
    """Checks seeds in other processes, so that a crash or a timeout affects only its own seed."""

    def __init__(self, arguments: argparse.Namespace) -> None:
        self._arguments = arguments
        self._idle_processes: queue.SimpleQueue[ProcessPoolExecutor] = queue.SimpleQueue()
        for _ in range(arguments.processes):
            self._idle_processes.put(_create_process())

    def check_dataset(self, seeds: list[int]) -> list[tuple[str, Outcome, float]]:
        """Returns the generator's name, the outcome and the CPU seconds of each seed."""
        name = self._arguments.generator or choose_generator(seeds[0])
        root = tempfile.mkdtemp(prefix="partita-fuzz-")
        directory = Path(tempfile.mkdtemp(dir=root))
        process = self._idle_processes.get()
        results = []
        try:
            for seed in seeds:
                try:
                    result = process.submit(_check_seed, name, seed, directory, self._arguments.storage).result()
                except BrokenProcessPool:
                    result = _describe_crash(seed, directory / SCRIPT_NAME), 0.0
                    process, directory = _create_process(), Path(tempfile.mkdtemp(dir=root))
                results.append((name, *result))
        finally:
            self._idle_processes.put(process)
            if not self._arguments.keep_data:
                shutil.rmtree(root)
        return results


def _check_seed(name: str, seed: int, directory: Path, storage_directory: str | None) -> tuple[Outcome, float]:
    faulthandler.enable()
    faulthandler.dump_traceback_later(_SEED_TIMEOUT_SECONDS, exit=True)
    start_seconds = time.process_time()
    outcome = _get_check(name, seed // SEEDS_PER_DATASET, directory, storage_directory).check_seed(seed)
    faulthandler.cancel_dump_traceback_later()
    return outcome, time.process_time() - start_seconds


def _describe_crash(seed: int, script_path: Path) -> Outcome:
    if script_path.exists():
        return Outcome(seed, "failed", "the process crashed or timed out", script_path.read_text())
    return Outcome(seed, "oracle_fault", "the process crashed or timed out before the job started")


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("count", type=int)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--generator", choices=GENERATOR_NAMES, help="default: all in rotation")
    parser.add_argument("--processes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep-data", action="store_true", help="keep the data sets and print every unmatched query")
    parser.add_argument("--storage", help="run the jobs on this cluster, whose file system must hold $TMPDIR")
    return parser.parse_args()


def main() -> int:
    arguments = _parse_arguments()
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", POLARS_MAX_THREADS="1", RUST_BACKTRACE="0")
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.count)
    batches = [list(batch) for _, batch in groupby(seeds, lambda seed: seed // SEEDS_PER_DATASET)]
    statuses = {name: Counter[str]() for name in GENERATOR_NAMES}
    cpu_seconds, refusals, features, subjects = Counter[str](), Counter[str](), Counter[str](), set[str]()
    with ThreadPoolExecutor(arguments.processes) as threads:
        for results in threads.map(_Runner(arguments).check_dataset, batches):
            for name, outcome, seconds in results:
                statuses[name][outcome.status] += 1
                cpu_seconds[name] += seconds
                features.update(outcome.features)
                subjects.update(outcome.subjects)
                if outcome.status.startswith("refused"):
                    refusals[outcome.detail.partition(" is not supported")[0][:100]] += 1
                if outcome.status in ("failed", "oracle_fault") or (arguments.keep_data and outcome.detail):
                    print(f"=== {name} seed {outcome.seed}: {outcome.status}")
                    print(outcome.detail, outcome.reproduction, sep="\n", flush=True)
    print(f"=== {arguments.count} queries in {cpu_seconds.total():.0f} CPU seconds")
    for name, seconds in cpu_seconds.items():
        print(f"{name}: {seconds / statuses[name].total():.2f} CPU seconds per query, {dict(statuses[name])}")
    print("distinct subjects of matched jobs:", dict(Counter(subject.split()[0] for subject in sorted(subjects))))
    outcomes = sum(statuses.values(), Counter[str]())
    for title, counts in (("outcomes", outcomes), ("refusals", refusals), ("features of matched jobs", features)):
        print(f"{title}:")
        for name, count in counts.most_common(30):
            print(f"{count:8} {count / arguments.count:7.2%}  {name}")
    return 1 if outcomes["failed"] else 0


if __name__ == "__main__":
    sys.exit(main())
