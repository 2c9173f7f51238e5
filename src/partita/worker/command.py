"""The worker command."""

import argparse
import contextlib
import os

from partita.control.arguments import FROM_PARENT, add_node_arguments, parse_positive_integer, read_storage_directory
from partita.control.descriptors import raise_descriptor_limit
from partita.model.errors import UsageError
from partita.model.memory import compute_cache_bytes
from partita.model.units import parse_size
from partita.worker.launcher import ExecutorLauncher
from partita.worker.resource_units import ResourceUnits, add_resource_option, parse_resources
from partita.worker.resources import choose_slots


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument(
        "--slots",
        type=parse_positive_integer,
        metavar="N",
        help="concurrent tasks (default: the permitted cores, as memory allows)",
    )
    parser.add_argument(
        "--task-memory", metavar="SIZE", help="resident memory limit of a task (default: 80%% of the memory / slots)"
    )
    add_resource_option(parser, "offer COUNT units of a resource that functions request, such as gpu=8; repeatable")
    parser.add_argument(
        "--spill-directory",
        default=os.environ.get("TMPDIR") or "/tmp",
        metavar="DIR",
        help="a local disk for data that exceeds the task memory (default: $TMPDIR or /tmp)",
    )


def run_command(arguments: argparse.Namespace) -> int:
    task_memory_bytes = None if arguments.task_memory is None else parse_size(arguments.task_memory)
    slot_count, task_memory_bytes = choose_slots(arguments.slots, task_memory_bytes)
    spill_directory = os.path.abspath(arguments.spill_directory)
    if not (os.path.isdir(spill_directory) and os.access(spill_directory, os.W_OK | os.X_OK)):
        raise UsageError(f"--spill-directory {spill_directory} is not a writable directory")
    resource_units = ResourceUnits(parse_resources(arguments.resource))
    raise_descriptor_limit()
    cache_bytes = compute_cache_bytes(slot_count, task_memory_bytes)
    with contextlib.closing(ExecutorLauncher(spill_directory, cache_bytes, arguments.log_level)) as launcher:
        # Imported only now, so that these imports overlap those of the fork server.
        from partita.control.logs import configure_logging
        from partita.worker.supervisor import run_supervisor

        configure_logging(arguments.log_level, has_event_loop=True)
        storage_directory, identity = read_storage_directory(arguments.storage)
        exits_with_parent = arguments.storage == FROM_PARENT
        run_supervisor(
            launcher, storage_directory, slot_count, task_memory_bytes, exits_with_parent, identity, resource_units
        )
    return 0
