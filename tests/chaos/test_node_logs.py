"""The mechanisms that the history check reads from the nodes' logs."""

import json

from tools.chaos.history import Execution, Mechanism
from tools.chaos.node_logs import read_node_events


def read_events(directory, *entries):
    """Each entry is a message, an attempt id and further fields."""
    lines = [
        {"time": "1970-01-01T00:00:05+00:00", "message": message, "job_id": "job", "task_id": "stage0", "generation": 0}
        | {"attempt_id": attempt_id, "winner_attempt_id": attempt_id, "outcome": "won", **fields}
        for message, attempt_id, fields in entries
    ]
    (directory / "log").write_text("\n".join(map(json.dumps, lines)))
    return read_node_events([directory / "log"])


def test_subtask_has_the_dispatch_time_of_its_group_and_only_a_winner_counts(tmp_path):
    events = read_events(
        tmp_path,
        ("dispatching attempt", "group", {}),
        *(("executing attempt", attempt_id, {}) for attempt_id in ("group-sub0", "late-sub0")),
        ("commit resolved", "group", {}),
        ("commit resolved", "late", {"winner_attempt_id": "group"}),
    )
    assert Execution("job", "stage0", 0, "group-sub0", 5) in events
    assert [event.name for event in events if isinstance(event, Mechanism)] == ["scan group"]


def test_prefix_counts_as_drained_only_until_the_worker_restarts(tmp_path):
    events = read_events(
        tmp_path,
        ("requesting prefix", "first", {"cause": "preemption"}),
        ("draining", None, {}),
        *(("commit resolved", attempt_id, {"remainder_start": 1}) for attempt_id in ("first", "second")),
        ("worker started", None, {}),
        ("commit resolved", "third", {"remainder_start": 1}),
    )
    names = [event.name for event in events if isinstance(event, Mechanism)]
    assert names == ["prefix (preemption)", "prefix (drain)", "prefix (other)"]
