"""The load client: runs scenarios, several at a time, and records the history."""

import itertools
import os
import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.chaos import workload
from tools.chaos.history import HistoryWriter, UncleanedJobs
from tools.chaos.mechanism_scenario import MECHANISM_SCENARIO_NAMES, MechanismScenario
from tools.chaos.object_scenario import OBJECT_SCENARIO_NAMES, ObjectScenario
from tools.chaos.scenario import LoadOptions, Scenario, retry_on_storage_error
from tools.chaos.table_scenario import TableScenario

_TABLE_SCENARIO_WEIGHTS = {"refresh": 2, "append": 2}
SCENARIO_WEIGHTS = {
    "plain": 7,
    "cancel": 3,
    "resume": 2,
    "kill_client": 2,
    "race": 1,
    "overwrite": 1,
    "cancel_overwrite": 1,
    "poll_status": 1,
    "repeat": 1,
    "chain": 1,
    "local": 1,
    "failure": 1,
    "refusal": 1,
    "bad_file": 2,
    "shared_read": 1,
    "preemption": 1,
    "other_user": 1,
    **_TABLE_SCENARIO_WEIGHTS,
}
_MAX_BACKUP_SECONDS = 660
"""A replaced output is kept for 10 minutes, and gc may have started a minute ago."""


def run_load(options: LoadOptions, history: HistoryWriter, script_directory: Path) -> None:
    """Starts scenarios for duration_seconds, and returns when all have finished."""
    workload.write_scripts(script_directory)
    script_directory.chmod(0o755)  # For options.user_names.
    deadline = time.monotonic() + options.duration_seconds
    scenarios: list[Scenario] = []
    weights = [SCENARIO_WEIGHTS.get(name, 1) for name in options.scenario_names]
    cycle = itertools.cycle(random.Random(options.name).sample(options.scenario_names, len(weights)))

    def run_scenarios(client_index: int) -> None:
        scenario_index = 0
        while time.monotonic() < deadline:
            name = f"{options.name}-{client_index}-{scenario_index}"
            [scenario_name] = random.Random(name).choices(options.scenario_names, weights)
            scenario_name = next(cycle) if options.cycles_scenarios else scenario_name
            scenarios.append(scenario := get_scenario_type(scenario_name)(name, options, history, script_directory))
            scenario.run(scenario_name)
            scenario_index += 1

    with ThreadPoolExecutor(options.concurrency) as pool:
        list(pool.map(run_scenarios, range(options.concurrency)))
        list(pool.map(TableScenario.remove_table, [s for s in scenarios if isinstance(s, TableScenario)]))
    Scenario(options.name, options, history, script_directory).collect_garbage()
    job_ids = [job_id for scenario in scenarios for job_id in scenario.job_ids]
    history.append_event(
        UncleanedJobs(retry_on_storage_error(lambda: _find_uncleaned_jobs(options.storage_directory, job_ids)))
    )


def get_scenario_type(scenario_name: str) -> type[Scenario]:
    if scenario_name in MECHANISM_SCENARIO_NAMES:
        return MechanismScenario
    if scenario_name in OBJECT_SCENARIO_NAMES:
        return ObjectScenario
    return TableScenario if scenario_name in (*_TABLE_SCENARIO_WEIGHTS, "refresh_clean") else Scenario


def _find_uncleaned_jobs(storage_directory: Path, job_ids: Sequence[str]) -> tuple[str, ...]:
    names = os.listdir(storage_directory)

    def has_overdue_backup(job_id: str) -> bool:
        directory = storage_directory / "jobs" / job_id
        decided_at = max((path.stat().st_mtime for path in directory.glob("decision-*")), default=0)
        return any(directory.glob("_replaced-*/*.parquet")) and time.time() - decided_at > _MAX_BACKUP_SECONDS

    return tuple(job_id for job_id in job_ids if f"work-{job_id}" in names or has_overdue_backup(job_id))
