"""`partita verify`."""

import argparse
from functools import partial

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.interrupts import defer_interrupts
from partita.cli.progress import open_progress_display
from partita.cli.terminal import format_json, print_message, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.verification import verify_path
from partita.control.arguments import parse_storage_directory
from partita.model.units import format_size
from partita.storage.verification import VerificationReport


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output", metavar="OUTPUT", help="a directory that a job committed")
    parser.add_argument(
        "--storage",
        metavar="DIR",
        type=parse_storage_directory,
        help="read the files on the cluster of this storage directory (default: in this process)",
    )
    options.add_json_option(parser)


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> ExitCode:
    report = _verify_on_cluster(arguments) if arguments.storage else verify_path(arguments.output, None)
    if arguments.json:
        print_result(format_json(report))
    elif report.problems:
        print_message("\n  ".join([f"error: {arguments.output} does not match its manifest:", *report.problems]))
    else:
        print_result(
            f"{arguments.output} matches its manifest: {report.file_count:,} files, {report.row_count:,} rows, "
            f"{format_size(report.size_bytes)}, written by job {report.job_id}"
        )
    return ExitCode.FAILED if report.problems else ExitCode.SUCCESS


def _verify_on_cluster(arguments: argparse.Namespace) -> VerificationReport:
    with defer_interrupts():
        from partita.api.job import JobLauncher  # These import DuckDB.
        from partita.api.verification import check_files_on_cluster

    launcher = JobLauncher(arguments.storage)
    with open_progress_display() as display:
        return verify_path(arguments.output, partial(check_files_on_cluster, launcher, display.show_status))
