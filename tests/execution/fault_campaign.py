"""Plants a fault in each function of the executor that takes or returns rows, and lists those that commit wrong rows.

Exits with 1 if there is any.
Run it with: python -m tests.execution.fault_campaign [SCENARIO...] [--sampling none] [--processes N]
"""

import argparse
import gc
import inspect
import itertools
import multiprocessing
import pkgutil
import re
import sys
import tempfile
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from pathlib import Path

import cloudpickle
import pytest

from partita.model.errors import PermanentTaskError
from partita.model.table import TableOptions
from tests.support.delta import assert_table_equals, read_with_deltalake
from tests.support.oracle import assert_matches_duckdb
from tests.support.planting import (
    CLEAN,
    EARLY,
    FILTER,
    LATE,
    NEWEST,
    PAGES,
    TABLE,
    TOTALS,
    WINDOW,
    Jobs,
    disable_samples,
    drop_row,
    plant_fault,
    replace_row,
    swap_values,
)

COPIES = f"{WINDOW} QUALIFY row_number() OVER (PARTITION BY url ORDER BY id) = 1"
SCENARIOS = {
    "fetch": (CLEAN, LATE),
    "sparse_fetch": (f"FROM ({NEWEST}) WHERE id % 50 IN (21, 22, 23, 24, 42)", LATE),
    "filter": (FILTER, {}),
    "exchange": (NEWEST, EARLY),
    "window": (WINDOW, EARLY),
    "aggregate": (TOTALS, {}),
    "order": (f"FROM {PAGES} ORDER BY url, id", EARLY),
    "partitions": (FILTER, {"options": ", PARTITION_BY (part)"}),
    "refresh": (CLEAN, TABLE),
    "refresh_copy": (COPIES, TABLE),
    "refresh_purge": (CLEAN, LATE | {"table": TableOptions(purge_deleted=True)}),
}
"""A query, and the arguments of Jobs.run_query. A table is written once before the fault is planted."""
_ROW_TYPES = re.compile(r"RecordBatch|\.Table|\.Array")


def run_fault(plant: Callable[[pytest.MonkeyPatch], object], query: str, arguments: dict, sampling="large") -> str:
    """Runs the job in a forked process. sampling is "small", "large" or "none".

    The result starts with "detected", "crashed", "exact" or "WRONG". Only the last two have committed.
    """
    context = multiprocessing.get_context("forkserver")
    context.set_forkserver_preload(
        ["tests.support.planting", "tests.support.delta", "pytest", "partita.planner.planner"]
    )
    with ProcessPoolExecutor(1, context) as pool, tempfile.TemporaryDirectory() as path:
        try:
            return pool.submit(_run_job, cloudpickle.dumps(plant), query, arguments, sampling, Path(path)).result()
        except BrokenProcessPool:
            return "crashed: the process died"


def _run_job(plant: bytes, query: str, arguments: dict, sampling: str, directory: Path) -> str:
    jobs, patch, arguments = Jobs(directory), pytest.MonkeyPatch(), {"task_size_bytes": 300_000} | arguments
    if sampling != "small":
        jobs.sample_like_large_job(patch)
    if sampling == "none":
        disable_samples(patch)
    if "table" in arguments:
        jobs.write_pages(3, 20)
        jobs.run_query(query, **arguments)
        (directory / "pages-3.parquet").unlink()
        jobs.write_pages(4, 20)
    cloudpickle.loads(plant)(patch)
    try:
        jobs.run_query(query, **arguments)
    except (AssertionError, PermanentTaskError) as error:
        return f"{'detected' if 'integrity check failed' in str(error) else 'crashed'}: {str(error).splitlines()[-1]}"
    try:
        if "table" in arguments:
            assert_table_equals(jobs.output_path, query.format(directory=directory), readers=[read_with_deltalake])
        else:
            assert_matches_duckdb(jobs.format_script(query, arguments.get("options", "")), jobs.output_path)
    except AssertionError:
        return "WRONG"
    return "exact"


def list_fault_sites() -> list[tuple[str, int | None]]:
    """Returns the target and argument_index of plant_fault, for each annotation that names a type of rows."""
    sites = []
    for function in filter(inspect.isfunction, gc.get_objects()):
        name = f"{function.__module__}.{function.__qualname__}"
        if name.startswith("partita.execution.") and "<" not in name and pkgutil.resolve_name(name) is function:
            signature = inspect.signature(function)
            types = {None: signature.return_annotation, **dict(enumerate(signature.parameters.values()))}
            sites += [(name.split(".", 2)[2], key) for key, value in types.items() if _ROW_TYPES.search(str(value))]
    return sorted(sites, key=str)


def list_reached_sites(scenario: str, sampling: str) -> list[tuple[str, int | None]]:
    sites = list_fault_sites()
    with tempfile.TemporaryDirectory() as directory:

        def plant_markers(patch):
            for index, (target, argument_index) in enumerate(sites):
                marker = Path(directory, str(index))
                plant_fault(patch, target, lambda batch, marker=marker: marker.touch() or batch, argument_index)

        assert (outcome := run_fault(plant_markers, *SCENARIOS[scenario], sampling)) == "exact", outcome
        return [site for index, site in enumerate(sites) if Path(directory, str(index)).exists()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=list(SCENARIOS))
    parser.add_argument("--sampling", choices=["small", "large", "none"], default="none")
    parser.add_argument("--processes", type=int, default=4)
    args = parser.parse_args()

    def run_site(fault):
        scenario, (target, argument_index), change = fault
        return run_fault(
            lambda patch: plant_fault(patch, target, change, argument_index), *SCENARIOS[scenario], args.sampling
        )

    counts, stopped_faults = Counter(), set()
    for scenario in args.scenarios:  # A fault that one scenario has stopped is not planted again.
        faults = itertools.product(list_reached_sites(scenario, args.sampling), (drop_row, replace_row, swap_values))
        faults = [(scenario, *fault) for fault in faults if fault not in stopped_faults]
        with ThreadPoolExecutor(args.processes) as pool:
            for (_, site, change), outcome in zip(faults, pool.map(run_site, faults), strict=True):
                counts[outcome.partition(":")[0]] += 1
                if outcome == "WRONG":
                    print(scenario, *site, change.__name__, flush=True)
                elif outcome != "exact":
                    stopped_faults.add((site, change))
    print(dict(counts))
    sys.exit(counts["WRONG"] > 0)


if __name__ == "__main__":
    main()
