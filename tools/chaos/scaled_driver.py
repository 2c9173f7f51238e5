"""The partita command with smaller size thresholds, so that megabytes on a few slots run as terabytes do.

Its driver forms groups and merge levels, starts further schedulers, and logs why it requests each prefix.
"""

import logging
import runpy
import sys

from msgspec.structs import replace

from partita.driver import scheduler_process
from partita.scheduler import config
from partita.scheduler.commands import RequestPrefix
from partita.scheduler.recovery import prefixes

_FIELDS = {
    "open_cost_bytes": 1 << 40,
    "min_merge_open_count": 2,
    "task_cost_open_count": 0,
    "opens_per_second": 10**12,
    "min_task_bytes": 1 << 16,
    "tail_task_bytes": 1 << 18,
    "max_task_bytes": 1 << 21,
    "max_group_slot_bytes": 1 << 21,
    "min_linking_task_count": 4,
    "checkpoint_record_count": 10,
    "min_leased_slot_count": 2,
    "slots_per_scheduler": 6,
    "max_single_scheduler_job_count": 1,
    "min_own_scheduler_bytes": 0,
}


def _create_logged_request(worker_id: str, attempt_id: str) -> RequestPrefix:
    caller = sys._getframe(2)
    module_name = caller.f_globals["__name__"].rpartition(".")[2]
    cause = caller.f_code.co_name.rpartition("_")[2] if module_name == "prefixes" else module_name
    logging.getLogger(prefixes.__name__).info("requesting prefix", extra={"attempt_id": attempt_id, "cause": cause})
    return RequestPrefix(worker_id, attempt_id)


if __name__ == "__main__":
    build_config = config.build_config
    config.build_config = lambda *arguments: replace(build_config(*arguments), **_FIELDS)
    prefixes.RequestPrefix = _create_logged_request
    if len(sys.argv) > 1:
        scheduler_process.__name__ = __spec__.name  # The module that the driver starts for each further scheduler.
        runpy.run_module("partita", run_name="__main__")
    else:
        scheduler_process._run_process()
