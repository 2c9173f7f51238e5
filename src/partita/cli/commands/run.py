"""`partita run`. Imports that take time come after the start of the local cluster, so that the two overlap."""

import argparse
from typing import TYPE_CHECKING

from partita.cli import options
from partita.cli.exit_codes import ExitCode
from partita.cli.interrupts import defer_interrupts, restore_interrupts
from partita.cli.report_file import remove_earlier_report
from partita.cli.terminal import print_message
from partita.cli.watchdog import exit_when_blocked
from partita.client.local_cluster import LocalCluster
from partita.client.watchdog import abandon_if
from partita.control.start_up import freeze_new_objects, run_during_block
from partita.model.errors import UsageError

if TYPE_CHECKING:
    from partita.client.request import JobRequest
    from partita.client.submission import Submission

_ACTION_DESCRIPTIONS = {
    "submitted": "submitted",
    "resumed": "resumed from an identical earlier submission",
    "committed": "was committed earlier, so it does not run again",
    "cancelled": "was cancelled earlier, so it does not run again",
}


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_storage_option(parser, is_required=False)
    options.add_script_arguments(parser)
    parser.add_argument(
        "--job-id",
        metavar="ID",
        help="name the job, which is then applied at most once; an append or an update in place needs it",
    )
    parser.add_argument("--force", action="store_true", help="also replace another user's output, or resume their job")
    parser.add_argument(
        "--resume", action="store_true", help="reuse the saved work of an identical job although it calls --functions"
    )
    options.add_priority_option(parser)
    parser.add_argument(
        "--stall-timeout",
        metavar="DURATION",
        type=options.parse_duration_argument,
        help="fail the job after this long without progress, as during a storage outage (default: 1h)",
    )
    options.add_max_bad_files_option(parser, default=0)
    options.add_detach_option(parser)
    options.add_report_option(parser)
    options.add_json_option(parser)
    options.add_cluster_size_options(parser)


def run_command(arguments: argparse.Namespace) -> ExitCode:
    if arguments.detach and arguments.report:
        raise UsageError("--detach does not wait for the report. Give --report to `partita wait`.")
    options.refuse_cluster_size(arguments)
    if arguments.storage is not None:
        return _run_on_shared_cluster(arguments)
    if arguments.detach:
        raise UsageError("--detach needs a cluster that keeps running. Use `partita cluster start` and --storage.")
    with LocalCluster(options.get_cluster_size(arguments)) as cluster:
        return _run_on_local_cluster(cluster, arguments)


@defer_interrupts()
@freeze_new_objects()
def _load_planner() -> None:
    from partita.duckdb_adapter.databases import add_idle_database

    with run_during_block(add_idle_database):
        import partita.client.submission  # noqa: F401


def _run_on_shared_cluster(arguments: argparse.Namespace) -> ExitCode:
    from partita.client.discovery import connect_to_cluster
    from partita.control.threads import start_daemon_call

    # A --functions file may fork or change the working directory, so no thread runs beside it.
    connection = None if arguments.functions else start_daemon_call(connect_to_cluster, arguments.storage)
    _load_planner()
    from partita.cli.outcome import follow_job, ignore_interrupts, print_job_id, report_detached_job, report_outcome
    from partita.client.submission import submit_to_cluster
    from partita.model.status import JobStatus

    try:
        request = _read_request(arguments)
        with (
            restore_interrupts() as is_interrupted,
            abandon_if(is_interrupted),
            exit_when_blocked(request.stall_timeout_seconds),
        ):
            submission = submit_to_cluster(arguments.storage, request, connection)
    except KeyboardInterrupt:
        print_message("interrupted during submission. `partita status` shows whether the job exists.")
        return ExitCode.INTERRUPTED
    if isinstance(submission, JobStatus):
        ignore_interrupts()
        print_message(f"job {submission.job_id} {_ACTION_DESCRIPTIONS['committed']}")
        if arguments.detach:
            return print_job_id(submission.job_id, arguments)
        return report_outcome(submission, arguments)
    _announce_submission(submission)
    is_detached = arguments.detach and submission.action != "cancelled"
    return (report_detached_job if is_detached else follow_job)(submission.job, arguments)


def _run_on_local_cluster(cluster: LocalCluster, arguments: argparse.Namespace) -> ExitCode:
    _load_planner()
    from partita.cli.outcome import ignore_interrupts, report_outcome
    from partita.cli.progress import open_progress_display
    from partita.client.local_run import LocalRun

    run = LocalRun(cluster)
    try:
        request = _read_request(arguments)
        with (
            restore_interrupts() as is_interrupted,
            abandon_if(is_interrupted),
            exit_when_blocked(request.stall_timeout_seconds),
        ):
            submission = run.submit(request)
        if submission is not None:
            _announce_submission(submission)
            with open_progress_display() as display:
                run.wait(display.show_status, interval_seconds=display.interval_seconds)
        elif run.final_status is not None:
            print_message(f"job {run.final_status.job_id} {_ACTION_DESCRIPTIONS['committed']}")
    except KeyboardInterrupt:
        pass
    finally:
        ignore_interrupts()
        with exit_when_blocked():
            run.close()
    if run.final_status is None:
        exit_code = ExitCode.INTERRUPTED
        job_ids = ", ".join(run.published_job_ids)
        outcome = f"the decided commit of job {job_ids} was published" if job_ids else "the job wrote no output"
        print_message(f"interrupted: the local cluster has stopped, and {outcome}.")
    else:
        exit_code = report_outcome(run.final_status, arguments)
    if run.kept_directory is not None:
        option = " with --resume" if arguments.functions and not arguments.resume else ""
        print_message(f"Repeat the command{option} to resume, or delete the saved work in {run.kept_directory}")
    return exit_code


@exit_when_blocked()
def _read_request(arguments: argparse.Namespace) -> "JobRequest":
    remove_earlier_report(arguments.report)
    optional_fields = {} if arguments.stall_timeout is None else {"stall_timeout_seconds": arguments.stall_timeout}
    return options.read_request(
        arguments,
        job_id=arguments.job_id,
        force=arguments.force,
        resume=arguments.resume,
        priority=arguments.priority,
        max_bad_files=arguments.max_bad_files,
        **optional_fields,
    )


def _announce_submission(submission: "Submission") -> None:
    print_message(f"job {submission.job.spec.job_id} {_ACTION_DESCRIPTIONS[submission.action]}")
