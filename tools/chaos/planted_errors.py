"""Changes one record of a real history at a time, to show that the checker would report that kind of violation."""

from collections.abc import Callable, Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from tools.chaos.checker import check_history
from tools.chaos.history import (
    Command,
    Content,
    Digest,
    Event,
    Execution,
    Observation,
    TableContent,
    TaskCommit,
    WriterList,
)
from tools.chaos.history_index import History


def plant_errors(events: Sequence[Event]) -> dict[str, bool]:
    """Returns whether each error caused a new violation of its guarantee. Omits those without a record to change."""
    violations = set(check_history(events))
    results = {}
    for name, guarantee, removed_event, added_event in _iterate_errors(History(events)):
        changed_events = [*(event for event in events if event is not removed_event), added_event]
        results[name] = any(item.guarantee == guarantee for item in set(check_history(changed_events)) - violations)
    return results


def _drop_row(digest: Digest) -> Digest:
    return replace(digest, row_count=digest.row_count - 1)


def _iterate_errors(history: History) -> Iterator[tuple[str, str, Event | None, Event]]:
    def select_first(event_type: type, predicate: Callable[[Any], object] = bool) -> list[Any]:
        return list(filter(predicate, history.select_events(event_type)))[:1]

    for event in select_first(Content):
        yield "lost row", "P2", event, replace(event, digest=_drop_row(event.digest))
        yield "cancelled commit", "outcome", None, Command(event.job_id, "cancel", 0, 1, 0)
    for event in select_first(Content, lambda event: event.shard_hashes):
        yield "reordered shards", "P2", event, replace(event, shard_hashes=event.shard_hashes[::-1])
    for event in select_first(TableContent, lambda event: event.digest):
        yield "lost row of a table", "P2", event, replace(event, digest=_drop_row(event.digest))
        yield "second version of a job", "exactly once", None, replace(event, version=event.version + 100)
    for event in select_first(WriterList):
        yield "lost update", "exactly once", event, replace(event, job_ids=event.job_ids[1:])
        yield "repeated update", "exactly once", event, replace(event, job_ids=event.job_ids + event.job_ids[:1])
    for event in select_first(Observation, lambda event: event.result == "complete"):
        yield "partial output", "P1", event, replace(event, result="partial")
    for event in select_first(Command, lambda event: event.name == "list" and event.report):
        yield "unlisted jobs", "job index", event, replace(event, started_at=1e18, report={"job_ids": []})
    for job in [job for job in history.jobs.values() if job.query_name == "gated"]:
        if len(resumptions := [command for command in history.commands[job.job_id] if command.name == "resume"]) == 1:
            yield "overwrite of an unseen commit", "P1", resumptions[0], replace(resumptions[0], name="wait")
            break
    for event in select_first(TaskCommit, lambda event: event.attempt_id == event.winner_id):
        yield "second winner", "F3", None, replace(event, attempt_id="late", winner_id="late")
        task = event.job_id, event.task_id, event.generation
        yield "repeated task", "P3", None, Execution(*task, "late", event.resolved_at + 10)
    for event in select_first(TaskCommit, lambda event: event.remainder_start):
        if history.get_final_outcome(event.job_id) == "committed":
            yield "prefix that overlaps its remainder", "F3", event, replace(event, remainder_start=None)
