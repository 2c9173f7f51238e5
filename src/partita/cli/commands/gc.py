"""`partita gc`."""

import argparse
import time

from partita.cli import options
from partita.cli.terminal import format_json, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import check_driver_version, open_storage
from partita.storage.garbage_collection import DEFAULT_RETENTION_SECONDS, collect_garbage


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_storage_option(parser)
    options.add_json_option(parser)
    parser.add_argument(
        "--retention",
        metavar="DURATION",
        type=options.parse_duration_argument,
        default=DEFAULT_RETENTION_SECONDS,
        help="how long a failed job stays resumable and a finished job keeps its logs (default: 7d)",
    )
    parser.add_argument("--force", action="store_true", help="apply the retention period to other users' jobs too")


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> None:
    check_driver_version(storage := open_storage(arguments.storage))
    report = collect_garbage(storage, time.time(), arguments.retention, arguments.force)
    if arguments.json:
        print_result(format_json(report))
        return
    print_result(f"removed {report.removed_file_count:,} files")
    for problem in report.problems:
        print_result(problem)
    for job_id in report.expired_job_ids:
        print_result(f"job {job_id} can no longer be resumed")
    for job_id in report.resumable_job_ids:
        print_result(f"job {job_id} is within the retention period, so its saved work was kept")
