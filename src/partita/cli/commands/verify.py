"""`partita verify`."""

import argparse

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.terminal import format_json, print_message, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.model.units import format_size
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.delta.verification import verify_table
from partita.storage.posix import PosixStorage
from partita.storage.verification import verify_output


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("output", metavar="OUTPUT", help="a directory that a job committed")
    options.add_json_option(parser)


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> ExitCode:
    storage = PosixStorage(arguments.output)
    snapshot = read_latest_snapshot(storage, storage.directory)
    report = verify_table(snapshot) if snapshot else verify_output(arguments.output)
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
