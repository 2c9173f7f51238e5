"""`partita wait`."""

import argparse
import time

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.outcome import follow_job
from partita.cli.report_file import remove_earlier_report
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import open_storage
from partita.client.job import JobClient
from partita.client.watchdog import MIN_TIMEOUT_SECONDS
from partita.model.errors import StorageUnavailableError

_RETRY_SECONDS = 0.5


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_job_arguments(parser)
    options.add_report_option(parser)


def run_command(arguments: argparse.Namespace) -> ExitCode:
    with exit_when_blocked():
        remove_earlier_report(arguments.report)
        job = _open_job(arguments.storage, arguments.job_id)
    return follow_job(job, arguments)


def _open_job(storage_directory: str, job_id: str) -> JobClient:
    """The job's stall timeout is in the record that this reads, so the retries have a fixed deadline."""
    deadline = time.monotonic() + MIN_TIMEOUT_SECONDS
    while True:
        try:
            return JobClient.open_current_run(open_storage(storage_directory), job_id)
        except StorageUnavailableError:
            if time.monotonic() >= deadline:
                raise
        time.sleep(_RETRY_SECONDS)
