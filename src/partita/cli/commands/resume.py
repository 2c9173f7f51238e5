"""`partita resume`."""

import argparse

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.outcome import follow_job, report_detached_job
from partita.cli.report_file import remove_earlier_report
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import open_storage
from partita.client.job import JobClient


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_job_arguments(parser)
    parser.add_argument(
        "--force", action="store_true", help="resume another user's job, or replace another user's output"
    )
    options.add_max_bad_files_option(parser, default=None)
    group = parser.add_mutually_exclusive_group()
    options.add_detach_option(group)
    options.add_report_option(group)


def run_command(arguments: argparse.Namespace) -> ExitCode:
    with exit_when_blocked():
        remove_earlier_report(arguments.report)
        job = JobClient.open(open_storage(arguments.storage), arguments.job_id)
        job.resume(arguments.force, arguments.max_bad_files)
    return (report_detached_job if arguments.detach else follow_job)(job, arguments)
