"""Shows what a history exercised, because a history without faults passes the checker too."""

from collections import Counter
from collections.abc import Sequence
from typing import Any

from tools.chaos.history import (
    Command,
    Content,
    Event,
    Execution,
    Fault,
    FunctionCalls,
    Mechanism,
    Observation,
    TableContent,
    Takeover,
    TaskCommit,
)
from tools.chaos.history_index import History, get_outcome

_COUNTER_NAMES = (
    "recovered_task_count",
    "failed_attempt_count",
    "speculative_attempt_count",
    "split_task_count",
    "reused_file_count",
)


def summarize_history(events: Sequence[Event]) -> dict[str, object]:
    history = History(events)
    commands, executions = history.select_events(Command), history.select_events(Execution)
    commits = history.select_events(TaskCommit)
    recomputations = {(e.job_id, e.task_id, e.generation): e for e in executions if e.generation > 0}
    reports = {c.job_id: c.report for c in commands if get_outcome(c) == "committed" and c.report}
    default_reports = [report for job_id, report in reports.items() if not history.jobs[job_id].options]
    polls: Counter[str] = Counter()
    for observation in history.select_events(Observation):
        polls[observation.result] += observation.poll_count
    return {
        "job_count": len(history.jobs),
        "final_outcomes": Counter(map(history.get_final_outcome, history.jobs)),
        "committed_queries": Counter(history.jobs[job_id].query_name for job_id in reports),
        "exit_codes": Counter(sorted(f"{command.name} {command.exit_code}" for command in commands)),
        "polls": polls,
        "table_version_count": len({(c.output_path, c.version) for c in history.select_events(TableContent)}),
        "faults": Counter(fault.name for fault in history.select_events(Fault)),
        "epoch_count": len(set(history.select_events(Takeover))),
        "execution_count": len(executions),
        "executions_without_dispatch_time": sum(execution.dispatched_at is None for execution in executions),
        "task_count": len({(commit.job_id, commit.task_id) for commit in commits}),
        "lost_commit_count": sum(commit.attempt_id != commit.winner_id for commit in commits),
        "recomputation_causes": Counter(map(history.find_recomputation_cause, recomputations.values())),
        "coverage": dict(sorted(count_coverage(history).items())),
        "mechanisms": _count_mechanisms(list(reports.values())),
        "mechanisms_without_options": _count_mechanisms(default_reports),
    }


def count_coverage(history: History) -> Counter[str]:
    """Counts each mechanism only in jobs that committed, whose rows the checker has therefore compared."""
    reports = {
        job_id: command.report
        for job_id in history.jobs
        for outcome, command in history.list_outcomes(job_id)
        if outcome == "committed" and command.report and command.name != "status"
    }
    counts = Counter(item.name for item in history.select_events(Mechanism) if item.job_id in ("", *reports))
    for job_id, report in reports.items():
        job, commands, table = history.jobs[job_id], history.commands[job_id], report["table"]
        outcomes = [get_outcome(command) for command in commands]
        is_in_object_store = report["output_path"].startswith("s3://")
        facts = {
            f"query {job.query_name}": True,
            "hot key": job.query_name in ("clean", "refresh_clean") and any(s["hot_keys"] for s in report["stages"]),
            "reusing refresh": table and table["operation"] != "append" and table["reused_row_count"],
            "retained run": report["reused_file_count"],
            "takeover": report["recovered_task_count"],
            "killed client": any(command.exit_code < 0 for command in commands),
            "repeated job id": sum(command.name == "run" and command.exit_code == 0 for command in commands) > 1,
            "new input under a job id": any(command.exit_code == 6 for command in commands),
            "resumed overwrite conflict": job.query_name == "gated" and "failed" in outcomes,
            "S3 table version": is_in_object_store,
            "S3 input": report["object_request_count"] and not is_in_object_store,
        }
        counts.update(name for name, is_present in facts.items() if is_present)
    commits = (commit for commit in history.select_events(TaskCommit) if commit.job_id in reports)
    counts["iteration task"] = len({(c.job_id, c.task_id) for c in commits if "-iteration" in c.task_id})
    counts["repeated shards"] = sum(bool(content.shard_hashes) for content in history.select_events(Content))
    calls = [item for item in history.select_events(FunctionCalls) if item.job_id in reports]
    counts["cached results"] = sum(item.called_count < item.distinct_count for item in calls)
    updates = [job_id for job_id, job in history.jobs.items() if job.expected == "update"]
    counts["update conflict"] = sum(job_id not in reports for job_id in updates)
    counts["job listing"] = sum(c.name == "list" and c.exit_code == 0 for c in history.select_events(Command))
    return counts


def _count_mechanisms(reports: Sequence[dict[str, Any]]) -> dict[str, object]:
    """A report has the counters of the job's last driver only, so those are lower bounds."""
    stages = [stage for report in reports for stage in report["stages"]]
    skew_actions = [action for stage in stages if stage["buckets"] for action in stage["buckets"]["skew_actions"]]
    tables = [report["table"] for report in reports if report["table"]]
    return {
        "table_operations": Counter(table["operation"] for table in tables),
        "reusing_refresh_count": sum(
            table["operation"] != "append" and table["reused_row_count"] > 0 for table in tables
        ),
        "skipped_file_count": sum(len(report["skipped_files"]) for report in reports),
        "stage_kinds": Counter(stage["kind"] for stage in stages),
        "fetch_stage_count": sum(stage["description"].startswith("fetch") for stage in stages),
        "skew_actions": Counter(action["action"] for action in skew_actions),
        **{name: sum(report[name] for report in reports) for name in _COUNTER_NAMES},
    }
