"""`partita status`. Works without a driver, but only a driver knows the progress of a running job."""

import argparse

from partita.cli import options
from partita.cli.terminal import format_json, format_table, format_time, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.discovery import open_storage
from partita.client.job import JobClient
from partita.client.overview import ClusterOverview, read_overview
from partita.model.job import JobSpec
from partita.model.status import HotKey, JobStatus, StageStatus, count_resource_units
from partita.model.units import format_duration, format_size


def add_arguments(parser: argparse.ArgumentParser) -> None:
    options.add_job_arguments(parser, is_required=False)
    parser.add_argument("--all", action="store_true", help="list every finished job and query, not only 20 jobs")


@exit_when_blocked()
def run_command(arguments: argparse.Namespace) -> None:
    storage = open_storage(arguments.storage)
    if arguments.job_id is None:
        overview = read_overview(storage, None if arguments.all else 20)
        print_result(format_json(overview) if arguments.json else _format_overview(overview))
    else:
        job = JobClient.open(storage, arguments.job_id)
        status = job.add_saved_task_count(job.get_status())
        print_result(format_json(status) if arguments.json else _format_job(status, job.spec))


def _format_overview(overview: ClusterOverview) -> str:
    if overview.driver is None:
        lines = [f"driver: none ({overview.driver_error})"]
    else:
        workers = overview.workers
        web_interface = f", web UI at {overview.driver.web_url}" if overview.driver.web_url else ""
        busy_slot_count = sum(worker.busy_slot_count for worker in workers)
        lag_seconds = max((worker.lag_seconds for worker in workers), default=0.0)
        lines = [
            f"driver: epoch {overview.driver.epoch}, process {overview.driver.process_id}{web_interface}",
            f"workers: {len(workers)}, {busy_slot_count} of {sum(worker.slot_count for worker in workers)} slots busy"
            + (f" up to {lag_seconds:.0f} s ago; the driver is behind" if lag_seconds else ""),
            *(f"  {name}: {busy} of {count} busy" for name, (busy, count) in count_resource_units(workers).items()),
            *(
                f"  {each.worker_id} is {each.state}" + (f": {each.reason}" if each.reason else "")
                for each in workers
                if each.state != "active"
            ),
            *(
                f"  {each.worker_id} was lost at {format_time(each.lost_at)}: {each.reason}"
                for each in overview.lost_workers[-10:]
            ),
        ]
    rows = [
        (
            job.job_id,
            job.state,
            f"{job.committed_task_count:,}/" + (f"{job.task_count:,}" if job.task_count else "?"),
            format_time(job.started_at),
            format_duration(job.wall_seconds),
            job.output_path,
        )
        for job in overview.jobs
    ]
    lines += ["", format_table(("JOB", "STATE", "TASKS", "STARTED", "TIME", "OUTPUT"), rows) if rows else "no jobs"]
    return "\n".join([*lines, *(f"unreadable job: {message}" for message in overview.job_errors)])


def _format_job(status: JobStatus, spec: JobSpec) -> str:
    fields = {
        "job": status.job_id,
        "state": status.state,
        "reason": status.stall_reason,
        "error": status.error and status.error.message,
        "fallback": status.fallback_reason,
        "output": status.output_path,
        "submitted": f"{format_time(spec.submitted_at)} by {spec.user}",
        "started": status.started_at and format_time(status.started_at),
        "time": format_duration(status.wall_seconds),
        "remaining": status.remaining_seconds and format_duration(status.remaining_seconds),
        "tasks": f"{status.committed_task_count:,} of {status.task_count:,} committed",
        "attempts": f"{status.attempt_count:,} ({status.failed_attempt_count:,} failed, "
        f"{status.speculative_attempt_count:,} speculative)",
        "bytes": f"{format_size(status.input_bytes)} in, {format_size(status.shuffle_bytes)} shuffled, "
        f"{format_size(status.output_bytes)} out",
    }
    if not status.task_count:  # No driver has reported on the job.
        saved_tasks = status.committed_task_count and f"{status.committed_task_count:,} saved on storage"
        fields |= {"time": None, "tasks": saved_tasks, "attempts": None, "bytes": None}
    lines = [f"{name + ':':<11}{value}" for name, value in fields.items() if value]
    rows = [
        (
            stage.name,
            stage.state,
            f"{stage.committed_task_count:,}/{stage.task_count:,}",
            f"{stage.input_row_count:,}",
            f"{stage.output_row_count:,}",
            format_duration(stage.wall_seconds),
            stage.description,
        )
        for stage in status.stages
    ]
    if rows:
        lines += ["", format_table(("STAGE", "STATE", "TASKS", "ROWS IN", "ROWS OUT", "TIME", "DESCRIPTION"), rows)]
    if time_rows := [_format_stage_times(stage) for stage in status.stages if stage.core_wait_seconds is not None]:
        lines += ["", format_table(("STAGE", "CPU", "CORE WAIT", "STORAGE WAIT", "SLOT WAIT"), time_rows)]
    step_rows = [
        (
            stage.name,
            " + ".join(f"{count:,}" for count in step.input_row_counts),
            f"{step.output_row_count:,}",
            step.name,
        )
        for stage in status.stages
        for step in stage.steps
    ]
    if step_rows:
        lines += ["", format_table(("STAGE", "ROWS IN", "ROWS OUT", "STEP"), step_rows)]
    if key_rows := [_format_hot_key(status, stage, key) for stage in status.stages for key in stage.hot_keys]:
        lines += ["", format_table(("STAGE", "ROWS", "HANDLING", "HOT KEY"), key_rows)]
    if status.reused_file_count:
        lines += [
            "",
            f"The scans' rows and hot keys omit {status.reused_file_count:,} reused files.",
        ]
    return "\n".join(lines)


def _format_stage_times(stage: StageStatus) -> tuple[str, ...]:
    core_wait_seconds = stage.core_wait_seconds or 0.0
    storage_wait_seconds = (stage.off_cpu_seconds or 0.0) - core_wait_seconds
    times = (stage.cpu_seconds, core_wait_seconds, storage_wait_seconds, stage.slot_wait_seconds or 0.0)
    return stage.name, *map(format_duration, times)


def _format_hot_key(status: JobStatus, stage: StageStatus, key: HotKey) -> tuple[str, ...]:
    actions = [f"reduced to {key.row_count - key.dropped_row_count:,} before the exchange"] * bool(
        key.dropped_row_count
    )
    actions += [
        f"divided among {skew.task_count:,} tasks of {other.name}"
        if skew.action == "divided"
        else f"isolated in one task of {other.name}"
        for other in status.stages
        for skew in (other.buckets.skew_actions if other.buckets else ())
        if (skew.kind, skew.index) == ("hot_key", key.routing_key)
    ]
    value = key.value or f"(hash {key.routing_key:08x}; only the job's owner sees the value, until gc)"
    return stage.name, f"{key.row_count:,}", ", ".join(actions) or "none", f"{', '.join(key.column_names)} = {value}"
