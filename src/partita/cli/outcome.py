"""Waits for a job on behalf of run, wait and resume, and reports its outcome."""

import argparse
import signal
from pathlib import Path

from partita.cli.exit_codes import JOB_EXIT_CODES, ExitCode
from partita.cli.progress import open_progress_display
from partita.cli.terminal import format_json, print_message, print_outcome
from partita.cli.watchdog import exit_when_blocked
from partita.client.job import JobClient
from partita.model.status import JobStatus, SampleStatus
from partita.model.units import format_duration, format_size


def follow_job(job: JobClient, arguments: argparse.Namespace) -> ExitCode:
    """For a job on a shared cluster, which continues without this process."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        with open_progress_display() as display:
            status = job.wait(display.show_status, interval_seconds=display.interval_seconds)
            ignore_interrupts()
    except KeyboardInterrupt:
        print_message(
            f"interrupted: job {job.spec.job_id} continues on the cluster.\n"
            f"  To wait for it: {job.format_command('wait')}\n"
            f"  To cancel it:   {job.format_command('cancel')}"
        )
        return ExitCode.INTERRUPTED
    exit_code = report_outcome(status, arguments)
    if status.state == "failed":
        print_message(f"For the task logs: {job.format_command('logs')}")
    return exit_code


def ignore_interrupts() -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)


def report_detached_job(job: JobClient, arguments: argparse.Namespace) -> ExitCode:
    job.check_may_detach()
    return print_job_id(job.spec.job_id, arguments)


def print_job_id(job_id: str, arguments: argparse.Namespace) -> ExitCode:
    print_outcome(format_json({"job_id": job_id}) if arguments.json else job_id)
    return ExitCode.SUCCESS


def report_outcome(status: JobStatus, arguments: argparse.Namespace) -> ExitCode:
    if arguments.report is not None:
        try:
            with exit_when_blocked():
                Path(arguments.report).write_text(format_json(status) + "\n", encoding="utf-8")
        except OSError as error:
            print_message(f"warning: cannot write the report {arguments.report}: {error.strerror}")
    if arguments.json:
        print_outcome(format_json(status))
    elif status.state == "committed":
        print_outcome(f"job {status.job_id} committed {status.output_path}{_describe_output(status)}")
        for name, member in status.members.items():
            print_outcome(f"  {name}: {member.row_count:,} rows, {format_size(member.size_bytes)}")
        if status.table is not None:
            print_outcome(status.table.format_summary())
    if status.state == "committed":
        for path, defect in status.skipped_files.items():
            print_message(f"warning: the output has no rows of the bad input file {path}: {defect}")
        if status.function_error_count:
            print_message(f"warning: {status.function_error_count:,} function calls failed and returned NULL")
        if status.fallback_reason:
            print_message(f"note: the job switched to its fallback plan, because {status.fallback_reason}")
        if status.sample is not None:
            print_message(_describe_sample(status.sample))
    if status.state == "unknown":
        print_message(f"error: {status.describe_unknown_outcome()}")
    elif status.state == "cancelled":
        suffix = f". It had failed: {status.error.message}" if status.error else ""
        print_message(f"job {status.job_id} was cancelled and wrote no output{suffix}")
    elif status.error is not None:
        print_message(f"error: job {status.job_id} failed: {status.error.message}")
    return JOB_EXIT_CODES[status.state]


def _describe_sample(sample: SampleStatus) -> str:
    files = sample.files
    share = f"{files.file_count:,} of the {files.total_file_count:,} files"
    text = f"The output is a sample, from {share} of {files.description}."
    if not sample.projected_wall_seconds:
        return text
    return (
        f"{text}\nThe full job would read about {format_size(sample.projected_input_bytes)}, write "
        f"{format_size(sample.projected_output_bytes)} and take {format_duration(sample.projected_wall_seconds)} here."
    )


def _describe_output(status: JobStatus) -> str:
    if not status.output_bytes:  # The driver died before it stored the figures.
        return ""
    size, duration = format_size(status.output_bytes), format_duration(status.wall_seconds)
    return f": {status.output_row_count:,} rows, {size}, {duration}"
