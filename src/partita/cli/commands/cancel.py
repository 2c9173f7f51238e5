"""`partita cancel`. Exits with 0 if the job will never commit, and with 1 if its commit was decided first."""

import argparse

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.terminal import format_json, print_message, print_outcome
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import open_storage
from partita.client.job import JobClient


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_job_arguments(parser)
    parser.add_argument("--force", action="store_true", help="cancel the job even if another user submitted it")


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> ExitCode:
    job = JobClient.open(open_storage(arguments.storage), arguments.job_id)
    state = job.cancel(arguments.force)
    is_too_late = state in ("committing", "committed")
    if arguments.json:
        print_outcome(format_json({"job_id": arguments.job_id, "state": state}))
    elif not is_too_late and state != "unknown":
        print_outcome(f"job {arguments.job_id} {state}")
    if state == "unknown":
        print_message(f"error: job {arguments.job_id} will not run again, but may have published its output earlier")
        return ExitCode.UNKNOWN
    if is_too_late:
        print_message(f"error: job {arguments.job_id} was not cancelled: it is already {state}")
    return ExitCode.FAILED if is_too_late else ExitCode.SUCCESS
