"""Checks a recorded history against each guarantee in docs/reference/guarantees.md."""

import itertools
import math
import re
import signal
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from tools.chaos import table_checker
from tools.chaos.history import (
    SPLIT_WINNER_ID,
    Command,
    Content,
    Digest,
    Event,
    Execution,
    Job,
    Leftovers,
    NodeExit,
    Takeover,
    TaskCommit,
    UncleanedJobs,
    UnindexedJobs,
    WriterList,
)
from tools.chaos.history_index import CLOCK_TOLERANCE_SECONDS, TASK_ID, History, get_outcome

_STALL_FAILURE = re.compile(r"failed: .*stalled")
_LISTED_JOB_COUNT = 20


class Violation(NamedTuple):
    guarantee: str
    description: str


def check_history(events: Sequence[Event]) -> list[Violation]:
    history = History(events)
    return [Violation(guarantee, description) for guarantee, check in CHECKS for description in check(history)]


def _check_atomic_visibility(history: History) -> Iterator[str]:
    for output_path, observations in history.observations.items():
        overwrite_intervals = history.list_overwrite_intervals(output_path)
        previous = None
        for current in observations:
            if current.result == "partial":
                yield f"{output_path} was partly visible: {current.message}"
            elif output_path in history.table_paths:
                continue
            elif previous and previous.result == "complete" and previous.commit_id != current.commit_id:
                is_overwritten = any(
                    start <= current.first_finished_at and previous.last_started_at <= end
                    for start, end in overwrite_intervals
                )
                if not is_overwritten:
                    yield f"{output_path} held commit {previous.commit_id}, then {current.commit_id or 'nothing'}"
            previous = current


def _check_commit_durability(history: History) -> Iterator[str]:
    """Every poll that starts after exit code 0 sees that job's output, until an overwrite is submitted.

    After an earlier overwrite is resumed, a poll may instead see its output, or the absent path that precedes it.
    """
    for job in history.jobs.values():
        reported_times = [c.finished_at for outcome, c in history.list_outcomes(job.job_id) if outcome == "committed"]
        if not reported_times or job.writes_table or job.expected == "update":
            continue
        observations = history.observations[job.output_path]
        overwrite_times = [start for start, _ in history.list_overwrite_intervals(job.output_path)]
        resumptions = history.list_overwrite_resumptions(job.output_path, job.job_id)
        end = min((start for start in overwrite_times if start > reported_times[0]), default=float("inf"))
        for index, observation in enumerate(observations):
            is_later = observation.last_started_at > reported_times[0] and observation.first_finished_at < end
            if not is_later or observation.job_id == job.job_id:
                continue
            next_job_id = next((item.job_id for item in observations[index:] if item.result != "absent"), None)
            if not any(
                reported_times[0] < command.started_at <= observation.first_finished_at
                for command in resumptions
                if command.job_id == next_job_id
            ):
                yield f"{job.job_id} was reported committed, then its path held {observation.job_id or 'nothing'}"
        if not any(observation.job_id == job.job_id for observation in observations):
            yield f"{job.job_id} was reported committed, but no reader saw its output"


def _check_exact_rows(history: History) -> Iterator[str]:
    contents = history.select_events(Content)
    for content in contents:
        job = history.jobs.get(content.job_id)
        if job is None or content.digest != job.expected:
            yield f"{content.job_id} has {content.digest}, expected {job and job.expected}"
        elif content.shard_hashes != job.shard_hashes:
            yield f"{job.job_id} has the shards {content.shard_hashes}, expected {job.shard_hashes}"
    checked_job_ids = {content.job_id for content in contents}
    for job in history.jobs.values():
        is_checked = job.writes_table or job.job_id in checked_job_ids or job.expected == "update"
        if history.get_final_outcome(job.job_id) == "committed" and not is_checked:
            yield f"{job.job_id} committed, but its rows were not read"
        for command in history.commands[job.job_id]:
            if command.name == "verify" and command.exit_code not in (0, 5):
                yield f"partita verify rejected the output of {job.job_id}: {command.message}"


def _check_updates(history: History) -> Iterator[str]:
    """An output holds the id of each committed update once, so none was lost, repeated or applied after it failed."""
    writer_lists = history.select_events(WriterList)
    start_times = {
        job: min(command.started_at for command in history.commands[job.job_id])
        for job in history.jobs.values()
        if job.expected == "update" and history.get_final_outcome(job.job_id) == "committed"
    }
    for job, started_at in start_times.items():
        if not any(item.output_path == job.output_path and item.read_at > started_at for item in writer_lists):
            yield f"{job.job_id} committed, but its rows were not read"
    for item in writer_lists:
        jobs = (job for job, started_at in start_times.items() if started_at < item.read_at)
        expected_ids = sorted(job.job_id for job in jobs if job.output_path == item.output_path)
        if sorted(item.job_ids) != expected_ids:
            yield f"{item.output_path} holds the updates {sorted(item.job_ids)}, expected {expected_ids}"


def _check_job_listings(history: History) -> Iterator[str]:
    """status omits a submitted job only if it lists _LISTED_JOB_COUNT jobs that may be newer."""
    for event in history.select_events(UnindexedJobs):
        yield from (f"{job_id} has no entry in the job index" for job_id in event.job_ids)
    intervals = history.list_submission_intervals()
    for command in history.select_events(Command):
        if command.name != "list" or command.report is None:
            continue
        listed_ids = set(command.report["job_ids"])
        for job_id, (start, end) in intervals.items():
            if end < command.started_at and job_id not in listed_ids:
                newer_count = sum(intervals.get(other, (0, math.inf))[1] >= start for other in listed_ids)
                if newer_count < _LISTED_JOB_COUNT:
                    yield f"status at {command.started_at} omitted {job_id}, and listed {newer_count} newer jobs"


def _check_output_format(history: History) -> Iterator[str]:
    for content in history.select_events(Content):
        yield from (f"in the output of {content.job_id}, {problem}" for problem in content.format_problems)


def _check_reports(history: History) -> Iterator[str]:
    for job in history.jobs.values():
        for outcome, command in history.list_outcomes(job.job_id):
            report = command.report
            if outcome != "refused" and (report is None or report["state"] != outcome):
                yield f"{job.job_id} was {outcome}, but the report's state is {report and report['state']}"
            elif outcome == "committed" and report and isinstance(job.expected, Digest):
                if set(report["skipped_files"]) != set(job.bad_files):
                    yield f"{job.job_id} skipped {report['skipped_files']}, expected {job.bad_files}"
                if report["output_row_count"] != job.expected.row_count and "--append" not in job.options:
                    yield f"{job.job_id} reported {report['output_row_count']} rows, expected {job.expected.row_count}"
                for entry in report["ledger"]:
                    if entry["read_row_count"] != entry["written_row_count"]:
                        yield f"{job.job_id} committed with the unbalanced ledger entry {entry}"


def _check_saved_work(history: History) -> Iterator[str]:
    commit_times: dict[tuple[str, str, int], float] = {}
    unexplained_generations: dict[tuple[str, str], set[int]] = defaultdict(set)
    for commit in sorted(history.select_events(TaskCommit), key=lambda commit: -commit.resolved_at):
        commit_times[commit.job_id, commit.task_id, commit.generation] = commit.resolved_at
    for execution in history.select_events(Execution):
        task = (execution.job_id, execution.task_id, execution.generation)
        if execution.generation > 0 and history.find_recomputation_cause(execution) is None:
            # Skipping a file changes the input of a task once.
            job, generations = history.jobs.get(execution.job_id), unexplained_generations[task[:2]]
            generations.add(execution.generation)
            if len(generations) > (_count_bad_files(history, job, execution.task_id) if job else 0):
                yield f"{task} was recomputed, although none of its files was found lost"
        if execution.dispatched_at is not None and task in commit_times:
            delay = execution.dispatched_at - commit_times[task]
            if delay > CLOCK_TOLERANCE_SECONDS:
                yield f"{task} ran again as {execution.attempt_id}, dispatched {delay:.1f} s after its commit"


def _count_bad_files(history: History, job: Job, task_id: str) -> int:
    """An update whose rival has replaced its input tries to skip the missing files in a new snapshot, and must fail."""
    has_lost = job.expected == "update" and history.get_final_outcome(job.job_id) != "committed"
    return len(job.bad_files) + (has_lost and "--max-bad-files" in job.options and task_id.startswith("snapshot"))


def _check_single_winner(history: History) -> Iterator[str]:
    winners: dict[tuple[str, str, int], set[str]] = defaultdict(set)
    for commit in history.select_events(TaskCommit):
        winners[commit.job_id, commit.task_id, commit.generation].add(commit.winner_id)
    yield from (f"{task} has the winners {sorted(ids)}" for task, ids in winners.items() if len(ids) > 1)


def _check_disjoint_winners(history: History) -> Iterator[str]:
    """A task id states what the task covers, so a parent that committed beside its children overlaps them."""
    shares: dict[tuple[str, str], set[tuple[str, str, int, int]]] = defaultdict(set)
    for commit in history.select_events(TaskCommit):
        if commit.winner_id != SPLIT_WINNER_ID:
            set_name, first_key, last_key, _, part_index, part_count = TASK_ID.fullmatch(commit.task_id).groups()
            last_key = last_key if commit.remainder_start is None else f"{commit.remainder_start - 1:08x}"
            shares[commit.job_id, set_name].add((first_key, last_key, int(part_index or 0), int(part_count or 1)))
    for task_set, set_shares in shares.items():
        for first, second in itertools.combinations(sorted(set_shares), 2):
            (_, first_end, first_index, first_count), (second_start, _, second_index, second_count) = first, second
            if second_start <= first_end and (first_index - second_index) % math.gcd(first_count, second_count) == 0:
                yield f"{task_set} committed the overlapping tasks {first} and {second}"


def _check_single_driver(history: History) -> Iterator[str]:
    """A driver that could not read its epoch record for a while takes the same epoch again."""
    driver_counts = Counter(takeover.epoch for takeover in set(history.select_events(Takeover)))
    yield from (f"{count} drivers took epoch {epoch}" for epoch, count in driver_counts.items() if count > 1)


def _check_clean_failure(history: History) -> Iterator[str]:
    """A fault may fail a job only through its stall timeout, and a resumed job then finishes."""
    for node_exit in history.select_events(NodeExit):
        if node_exit.exit_code not in (0, -signal.SIGKILL, -signal.SIGTERM):
            yield f"a driver or worker crashed with exit code {node_exit.exit_code}"
    for command in history.select_events(Command):
        is_usage_error = command.exit_code == 2 and command.name not in ("run_changed", "cancel_foreign")
        max_exit_code = 6 if command.name == "run_new_input" else 5
        if "Traceback" in command.message or is_usage_error or command.exit_code > max_exit_code:
            yield f"partita {command.name} for {command.job_id} exited with {command.exit_code}: {command.message}"
    for job in history.jobs.values():
        if job.expected in ("refusal", "failure"):
            continue
        final_outcome = history.get_final_outcome(job.job_id)
        if final_outcome in ("unknown", "failed"):
            yield f"{job.job_id} ended as {final_outcome}"
        for outcome, command in history.list_outcomes(job.job_id):
            is_explained = job.allowed_error is not None and job.allowed_error in command.message
            # The recorded message is truncated, and a stalled task's stack can fill it.
            reason = command.report["error"]["message"] if command.report and command.report.get("error") else ""
            is_stall = _STALL_FAILURE.search(command.message) or reason.startswith("stalled for")
            if outcome in ("failed", "refused") and command.name != "status" and not (is_explained or is_stall):
                yield f"{job.job_id} was {outcome} for another reason than a stall: {command.message[-400:]}"


def _check_no_output_without_commit(history: History) -> Iterator[str]:
    executed_job_ids = {execution.job_id for execution in history.select_events(Execution)}
    for job in history.jobs.values():
        outcomes = history.list_outcomes(job.job_id)
        names = {outcome for outcome, _ in outcomes}
        seen_times = [o.first_finished_at for o in history.observations[job.output_path] if o.job_id == job.job_id]
        if seen_times and history.get_final_outcome(job.job_id) != "committed":
            yield f"{job.job_id} left output, but ended as {history.get_final_outcome(job.job_id)}"
        for outcome, command in outcomes:
            if seen_times and outcome != "committed" and seen_times[0] < command.started_at:
                yield f"{job.job_id} was reported {outcome} while its output was visible"
        if "refused" in names and job.job_id in executed_job_ids:
            yield f"{job.job_id} was refused, but one of its tasks ran"
        if job.expected == "refusal" and names != {"refused"}:
            yield f"{job.job_id} should be refused, but was {sorted(names)}"
        if job.expected == "failure" and ("failed" not in names or "committed" in names):
            yield f"{job.job_id} should fail, but was {sorted(names)}"


def _check_outcome_stability(history: History) -> Iterator[str]:
    for job_id in history.jobs:
        commands, outcomes = history.commands[job_id], history.list_outcomes(job_id)
        names = {outcome for outcome, _ in outcomes}
        cancels = [command for command in commands if command.name == "cancel"]
        if "committed" in names and any(command.exit_code == 0 for command in cancels):
            yield f"{job_id} committed, although partita cancel reported success"
        if "cancelled" in names and all(command.exit_code == 1 for command in cancels):
            yield f"{job_id} was cancelled without a successful request"
        ended_at = min((c.finished_at for outcome, c in outcomes if outcome != "failed"), default=math.inf)
        for command in commands:
            if (
                command.name == "status"
                and command.report
                and command.started_at > ended_at
                and not get_outcome(command)
            ):
                yield f"{job_id} had ended, but its status was {command.report['state']}"
            if command.name == "run_changed" and command.exit_code not in (2, 5):
                yield f"a repetition of {job_id} that must be refused exited with {command.exit_code}, expected 2"
            if command.name == "run_new_input" and command.exit_code not in (5, 6):
                yield f"a repetition of {job_id} with a new input file exited with {command.exit_code}, expected 6"
        for earlier_outcome, earlier in outcomes:
            for later_outcome, later in outcomes:
                if later.started_at < earlier.finished_at or later_outcome == earlier_outcome:
                    continue
                has_request = any(
                    c.name in ("resume", "cancel", "run") and earlier.started_at < c.finished_at and c is not earlier
                    for c in commands
                )
                if earlier_outcome != "failed" or not has_request:
                    yield f"{job_id} was reported {earlier_outcome}, then {later_outcome}"


def _check_ownership(history: History) -> Iterator[str]:
    for command in history.select_events(Command):
        if command.name == "cancel_foreign" and command.exit_code not in (2, 5):
            yield f"another user's cancel of {command.job_id} exited with {command.exit_code}, expected 2"


def _check_cleanup(history: History) -> Iterator[str]:
    for event in history.select_events(UncleanedJobs):
        for job_id in event.job_ids:
            if history.get_final_outcome(job_id) in ("committed", "cancelled"):
                yield f"the intermediate files of {job_id} outlasted gc"
    for leftovers in history.select_events(Leftovers):
        yield from (f"{path} outlasted gc --retention 0" for path in leftovers.paths)


CHECKS: tuple[tuple[str, Callable[[History], Iterator[str]]], ...] = (
    ("P1", _check_atomic_visibility),
    ("P1", _check_commit_durability),
    ("P1", table_checker.check_version_durability),
    ("P2", _check_exact_rows),
    ("P2", table_checker.check_version_rows),
    ("exactly once", table_checker.check_single_application),
    ("exactly once", _check_updates),
    ("job index", _check_job_listings),
    ("ownership", _check_ownership),
    ("P3", _check_saved_work),
    ("P4", _check_clean_failure),
    ("P5", _check_no_output_without_commit),
    ("F3", _check_single_winner),
    ("F3", _check_disjoint_winners),
    ("epoch", _check_single_driver),
    ("format", _check_output_format),
    ("report", _check_reports),
    ("outcome", _check_outcome_stability),
    ("cleanup", _check_cleanup),
)
