"""The history checker accepts correct histories and reports each kind of violation."""

import pytest
from msgspec.structs import replace

from tools.chaos.checker import check_history
from tools.chaos.history import (
    SPLIT_WINNER_ID,
    Command,
    Content,
    Digest,
    Event,
    Execution,
    Job,
    Leftovers,
    LostFile,
    NodeExit,
    Observation,
    TableContent,
    Takeover,
    TaskCommit,
    UncleanedJobs,
    UnindexedJobs,
    WriterList,
)
from tools.chaos.planted_errors import plant_errors

REPORT = {
    "state": "committed",
    "output_row_count": 10,
    "skipped_files": {},
    "ledger": [{"written_row_count": 10, "read_row_count": 10}],
}


def build_command(
    job_id: str, name: str, started_at: float, finished_at: float, exit_code: int, message: str = "", **report: object
) -> Command:
    state = {0: "committed", 1: "failed", 4: "cancelled"}.get(exit_code)
    return Command(job_id, name, started_at, finished_at, exit_code, message, REPORT | {"state": state} | report)


def build_commits(*task_ids: str) -> list[Event]:
    return [TaskCommit("a", task_id, 0, task_id, task_id, 5) for task_id in task_ids]


def build_recomputation(set_name: str, cause: str, observed_at: float | None = None) -> list[Event]:
    task_id = f"{set_name}-00000000-ffffffff"
    return [LostFile("a", task_id, 0, "file", cause, observed_at), Execution("a", task_id, 1, set_name, 6)]


def build_version(job_id: str, version: int, option: str, digest: Digest | None, table_job_id: str = "") -> list[Event]:
    """A job whose query has DIGEST, and the table version that holds digest. table_job_id is that of its writer."""
    table_job_id, time = table_job_id or job_id, 20 * version
    report = {"job_id": table_job_id, "table": {"version": version}, "output_row_count": (digest or DIGEST).row_count}
    return [
        Job(job_id, "/table", "clean", ("--output-format", "delta", option), DIGEST),
        Command(job_id, "run", time, time + 10, 0, "", REPORT | report),
        Observation("/table", "complete", time + 9, time + 19, 1, table_job_id, f"commit{version}", "", version),
        TableContent("/table", version, table_job_id, digest),
    ]


TASK_ID = "stage0-00000000-ffffffff"
DIGEST = Digest((("url", "VARCHAR"),), 10, "123")
JOB = Job("a", "/out", "clean", (), DIGEST)
RUN = build_command("a", "run", 0, 10, 0)
ABSENT = Observation("/out", "absent", 0, 8)
COMPLETE = Observation("/out", "complete", 9, 20, job_id="a", commit_id="1")
CONTENT = Content("a", DIGEST)
COMMIT = TaskCommit("a", TASK_ID, 0, "first", "first", 5)
COMMITTED: list[Event] = [JOB, RUN, ABSENT, COMPLETE, CONTENT, Execution("a", TASK_ID, 0, "first", 1), COMMIT]
CANCELLED: list[Event] = [JOB, build_command("a", "cancel", 3, 4, 0), build_command("a", "run", 0, 5, 4), ABSENT]
STALLED = build_command("a", "run", 0, 2, 1, "job a failed: stalled for 10 s")
SECOND_OUTPUT: list[Event] = [
    build_command("b", "run", 15, 30, 0),
    Observation("/out", "absent", 21, 21),
    Observation("/out", "complete", 22, 40, job_id="b", commit_id="2"),
    Content("b", DIGEST),
]
DOUBLED_DIGEST = replace(DIGEST, row_count=20, hash_sum="246")
TABLE = build_version("a", 0, "--append", DIGEST)
APPEND = build_version("b", 1, "--append", DOUBLED_DIGEST)
JOB_WITH_BAD_FILE = replace(JOB, bad_files=("/bad",))
SKIPPED: list[Event] = [
    JOB_WITH_BAD_FILE,
    build_command("a", "run", 0, 10, 0, skipped_files={"/bad": ""}),
    COMPLETE,
    CONTENT,
]
SHARDED: list[Event] = [replace(JOB, shard_hashes=("x", "y")), RUN, COMPLETE]
UPDATES: list[Event] = [
    *(Job(job_id, "/out", "update", ("--overwrite", "--max-bad-files"), "update", "conflict") for job_id in "abc"),
    *(build_command(job_id, "run", 0, 10, 0) for job_id in "ab"),
    build_command("c", "run", 0, 10, 1, "conflict"),
    build_command("c", "cancel", 11, 12, 0),
    build_command("c", "wait", 13, 14, 4),
]
EARLIER_OVERWRITE: list[Event] = [
    *COMMITTED,
    replace(JOB, job_id="b", query_name="gated", options=("--overwrite",), allowed_error="conflict"),
    build_command("b", "submit", -2, -1, 0),
    *SECOND_OUTPUT[1:],
]
RESUMED_OVERWRITE = [
    *EARLIER_OVERWRITE,
    build_command("b", "wait", 12, 14, 1, "conflict"),
    build_command("b", "resume", 15, 30, 0),
]


def build_resumed_overwrite(*observations: Observation) -> list[Event]:
    """The reader makes observations after the resumption of job b, and before the absent path of its commit."""
    index = RESUMED_OVERWRITE.index(SECOND_OUTPUT[1])
    return [*RESUMED_OVERWRITE[:index], *observations, *RESUMED_OVERWRITE[index:]]


def build_second_snapshot(job_id: str) -> Execution:
    return Execution(job_id, "snapshot0-00000000-ffffffff", 1, "second", 6)


def build_listing(newer_job_count: int, *job_ids: str) -> Command:
    job_ids += tuple(f"newer{index}" for index in range(newer_job_count))
    return Command("", "list", 11, 12, 0, "", {"job_ids": job_ids})


CORRECT_HISTORIES: dict[str, list[Event]] = {
    "same shards": [*SHARDED, replace(CONTENT, shard_hashes=("x", "y"))],
    "updates": [*UPDATES, WriterList("/out", ("b", "a"), 15)],
    "snapshot of a replaced input": [*UPDATES, WriterList("/out", ("a", "b"), 15), build_second_snapshot("c")],
    "overwrite resumed after a conflict": RESUMED_OVERWRITE,
    "job listed": [*COMMITTED, build_listing(0, "a")],
    "job older than the listed ones": [*COMMITTED, build_listing(20)],
    "refreshed": [*TABLE, *build_version("b", 1, "--overwrite", DIGEST)],
    "appended": [*TABLE, *APPEND],
    "new input refused": [*COMMITTED, build_command("a", "run_new_input", 11, 12, 6)],
    "file skipped": [*SKIPPED, Execution("a", TASK_ID, 1, "second", 6)],
    "cancel by another user refused": [*COMMITTED, build_command("a", "cancel_foreign", 1, 2, 2)],
    "committed": COMMITTED,
    "cancelled": CANCELLED,
    "cancel lost": [*COMMITTED, build_command("a", "cancel", 9, 11, 1)],
    "resumed": [JOB, STALLED, build_command("a", "resume", 3, 10, 0), COMPLETE, CONTENT],
    "resumed after a stall with a long stack": [
        JOB,
        build_command("a", "run", 0, 2, 1, "line 198 in main", error={"message": "stalled for 10 seconds"}),
        *(build_command("a", "resume", 3, 10, 0), COMPLETE, CONTENT),
    ],
    "overwritten": [*COMMITTED, replace(JOB, job_id="b", options=("--overwrite",)), *SECOND_OUTPUT],
    "speculative attempt lost": [
        *COMMITTED,
        Execution("a", TASK_ID, 0, "second", 4),
        replace(COMMIT, attempt_id="second", resolved_at=7),
    ],
    "attempt lost to a split": [
        replace(COMMIT, winner_id=SPLIT_WINNER_ID),
        *build_commits("stage0-00000000-3fffffff", "stage0-40000000-ffffffff"),
    ],
    "divided task": build_commits(f"{TASK_ID}-i0p0of2", f"{TASK_ID}-i0p1of4", f"{TASK_ID}-i0p3of4"),
    "takeover after a kill": [Takeover(1, "a:1"), Takeover(1, "a:1"), NodeExit(-9), Takeover(2, "b:1")],
    "servers of one file unreachable": build_recomputation("stage0", "unreachable", 5),
    "deleted file restored for a lost one": [
        *build_recomputation("stage3-merge0-1", "deleted", 2),
        *build_recomputation("stage3", "unreadable"),
    ],
    "input changed after a loss": [
        *build_recomputation("stage2", "unreadable"),
        *build_recomputation("stage10-merge1-1", "outdated"),
    ],
    "restored input changed": [
        *build_recomputation("stage0", "deleted", 2),
        *build_recomputation("stage1", "outdated"),
        *build_recomputation("stage2", "unreadable"),
    ],
    "reader outage": [*COMMITTED, Observation("/out", "error", 21, 22), replace(COMPLETE, last_started_at=30)],
}
VIOLATING_HISTORIES: dict[str, tuple[str, list[Event]]] = {
    "other shards": ("P2", [*SHARDED, replace(CONTENT, shard_hashes=("y", "x"))]),
    "update lost": ("exactly once", [*UPDATES, WriterList("/out", ("a",), 15)]),
    "update repeated": ("exactly once", [*UPDATES, WriterList("/out", ("a", "b", "b"), 15)]),
    "failed update applied": ("exactly once", [*UPDATES, WriterList("/out", ("a", "b", "c"), 15)]),
    "snapshot of an intact input": ("P3", [*UPDATES, build_second_snapshot("a")]),
    "updates not read": ("exactly once", UPDATES),
    "overwrite of an unseen commit": ("P1", [*EARLIER_OVERWRITE, build_command("b", "wait", 15, 30, 0)]),
    "third job's output during a resumed overwrite": (
        "P1",
        build_resumed_overwrite(Observation("/out", "complete", 20.5, 20.5, job_id="c", commit_id="3")),
    ),
    "old output vanished and returned during a resumed overwrite": (
        "P1",
        build_resumed_overwrite(
            Observation("/out", "absent", 20.2, 20.2), replace(COMPLETE, first_finished_at=20.5, last_started_at=20.5)
        ),
    ),
    "job not listed": ("job index", [*COMMITTED, build_listing(19)]),
    "job not indexed": ("job index", [UnindexedJobs(("a",))]),
    "listings remain": ("cleanup", [Leftovers(("/storage/jobs/a/listings",))]),
    "partial version": ("P1", [*TABLE, Observation("/table", "partial", 20, 21, version=0)]),
    "table vanished": ("P1", [*TABLE, Observation("/table", "absent", 20, 21)]),
    "version replaced": ("P1", [*TABLE, replace(TABLE[2], commit_id="other")]),
    "version reported before visible": ("P1", [*TABLE, replace(TABLE[2], last_started_at=31), *APPEND]),
    "refresh kept stale rows": ("P2", [*TABLE, *build_version("b", 1, "--overwrite", DOUBLED_DIGEST)]),
    "append lost earlier rows": ("P2", [*TABLE, *build_version("b", 1, "--append", DIGEST)]),
    "version became unreadable": ("P2", [*TABLE, TableContent("/table", 0, "a", None)]),
    "version of an unknown job": ("P2", [TableContent("/table", 0, "killed", DIGEST), *APPEND]),
    "retry appended again": ("exactly once", [*TABLE, TableContent("/table", 1, "a", DOUBLED_DIGEST)]),
    "second append reported the first": ("exactly once", [*TABLE, *build_version("b", 0, "--append", DIGEST, "a")]),
    "committed without a version": ("exactly once", TABLE[:3]),
    "cancelled with a version": ("exactly once", [TABLE[0], *CANCELLED[1:3], TABLE[3]]),
    "intact file skipped": ("report", [JOB, *SKIPPED[1:]]),
    "skipped file not reported": ("report", [JOB_WITH_BAD_FILE, *COMMITTED[1:]]),
    "recomputed twice for one skipped file": (
        "P3",
        [*SKIPPED, Execution("a", TASK_ID, 1, "second", 6), Execution("a", TASK_ID, 2, "third", 7)],
    ),
    "cancelled by another user": ("ownership", [*CANCELLED, build_command("a", "cancel_foreign", 1, 2, 0)]),
    "partial output": ("P1", [JOB, RUN, Observation("/out", "partial", 8, 8), COMPLETE, CONTENT]),
    "output vanished": ("P1", [*COMMITTED, Observation("/out", "absent", 21, 22)]),
    "output replaced": ("P1", [*COMMITTED, replace(JOB, job_id="b"), *SECOND_OUTPUT]),
    "reported before visible": ("P1", [JOB, RUN, replace(ABSENT, last_started_at=11), COMPLETE, CONTENT]),
    "never visible": ("P1", [JOB, RUN, CONTENT]),
    "different rows": ("P2", [*COMMITTED, Content("a", replace(DIGEST, hash_sum="124"))]),
    "different type": ("P2", [*COMMITTED, Content("a", replace(DIGEST, columns=(("url", "BLOB"),)))]),
    "rows not read": ("P2", [JOB, RUN, COMPLETE]),
    "verify failed": ("P2", [*COMMITTED, build_command("a", "verify", 11, 12, 1)]),
    "wrong row count": ("report", [*COMMITTED, build_command("a", "wait", 11, 12, 0, output_row_count=9)]),
    "wrong state": ("report", [*COMMITTED, build_command("a", "wait", 11, 12, 0, state="running")]),
    "no report": ("report", [*COMMITTED, replace(RUN, report=None)]),
    "unbalanced ledger": (
        "report",
        [*COMMITTED, build_command("a", "wait", 11, 12, 0, ledger=[{"written_row_count": 2, "read_row_count": 1}])],
    ),
    "format problem": ("format", [*COMMITTED, Content("a", DIGEST, ("unsorted",))]),
    "cancelled overwrite removed the output": (
        "P1",
        [
            *COMMITTED,
            replace(JOB, job_id="b", options=("--overwrite",)),
            build_command("b", "run", 15, 30, 4),
            Observation("/out", "absent", 21, 21),
        ],
    ),
    "node crashed": ("P4", [NodeExit(70)]),
    "failure does not name its cause": (
        "P4",
        [replace(JOB, allowed_error="x.parquet"), build_command("a", "run", 0, 1, 3, "y.parquet")],
    ),
    "refused job ran a task": (
        "P5",
        [replace(JOB, expected="refusal"), build_command("a", "run", 0, 1, 3), Execution("a", TASK_ID, 0, "first", 1)],
    ),
    "parent beside child": ("F3", build_commits(TASK_ID, "stage0-40000000-7fffffff")),
    "part beside its own part": ("F3", build_commits(f"{TASK_ID}-i0p1of2", f"{TASK_ID}-i0p3of8")),
    "two drivers in one epoch": ("epoch", [Takeover(1, "a:1"), Takeover(1, "b:1")]),
    "running after the commit": ("outcome", [*COMMITTED, build_command("a", "status", 11, 12, 0, state="running")]),
    "status contradicts exit code": ("outcome", [*CANCELLED, build_command("a", "status", 11, 12, 0, state="failed")]),
    "failure without a stall": (
        "P4",
        [
            JOB,
            build_command("a", "run", 0, 2, 1, "line 198 in main", error={"message": "a task failed"}),
            *(build_command("a", "resume", 3, 10, 0), COMPLETE, CONTENT),
        ],
    ),
    "retry refused": ("P4", [*COMMITTED, build_command("a", "run", 11, 12, 2)]),
    "retry taken for new input": ("P4", [*COMMITTED, build_command("a", "run", 11, 12, 6)]),
    "new input skipped": ("outcome", [*COMMITTED, build_command("a", "run_new_input", 11, 12, 0)]),
    "id reused": ("outcome", [*COMMITTED, build_command("a", "run_changed", 11, 12, 0)]),
    "committed task ran again": ("P3", [*COMMITTED, Execution("a", TASK_ID, 0, "second", 6)]),
    "task recomputed": ("P3", [*COMMITTED, Execution("a", TASK_ID, 1, "second", 6)]),
    "recomputed twice after one loss": (
        "P3",
        [*COMMITTED, LostFile("a", TASK_ID, 0, "first-0.exchange"), Execution("a", TASK_ID, 2, "third", 7)],
    ),
    "unreachable only after the recomputation": ("P3", build_recomputation("stage0", "unreachable", 7)),
    "deleted file restored without a loss": ("P3", build_recomputation("stage0", "deleted", 2)),
    "deleted file restored for an earlier stage": (
        "P3",
        [*build_recomputation("stage0", "unreadable"), *build_recomputation("stage1", "deleted", 2)],
    ),
    "input changed without a loss": ("P3", build_recomputation("stage1", "outdated")),
    "input changed by a later stage": (
        "P3",
        [*build_recomputation("stage0", "outdated"), *build_recomputation("compaction", "unreadable")],
    ),
    "no outcome": ("P4", [JOB, build_command("a", "run", 0, 1, 5)]),
    "traceback": ("P4", [*COMMITTED, build_command("a", "wait", 1, 2, 5, "Traceback (most recent call last)")]),
    "valid job refused": ("P4", [JOB, build_command("a", "run", 0, 1, 3)]),
    "fault failed the job": (
        "P4",
        [*COMMITTED, replace(STALLED, message="crash"), build_command("a", "resume", 3, 10, 0)],
    ),
    "cancelled job left output": ("P5", [*CANCELLED, COMPLETE]),
    "failed while visible": ("P5", [*COMMITTED, replace(STALLED, started_at=9.5, finished_at=9.6)]),
    "refusal expected": ("P5", [replace(JOB, expected="refusal"), build_command("a", "run", 0, 1, 1)]),
    "failure expected": ("P5", [replace(JOB, expected="failure"), *CANCELLED[1:]]),
    "two winners": ("F3", [*COMMITTED, replace(COMMIT, attempt_id="second", winner_id="second")]),
    "cancel succeeded beside commit": ("outcome", [*COMMITTED, build_command("a", "cancel", 3, 4, 0)]),
    "cancelled without request": ("outcome", [JOB, build_command("a", "run", 0, 5, 4)]),
    "failed, then committed by itself": (
        "outcome",
        [JOB, STALLED, build_command("a", "wait", 5, 10, 0), COMPLETE, CONTENT],
    ),
    "committed, then failed": ("outcome", [*COMMITTED, build_command("a", "wait", 11, 12, 1, "stalled")]),
    "intermediate files remain": ("cleanup", [*COMMITTED, UncleanedJobs(("a",))]),
}


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_passes(name: str) -> None:
    assert check_history(CORRECT_HISTORIES[name]) == []


@pytest.mark.parametrize("name", VIOLATING_HISTORIES)
def test_violation_is_reported(name: str) -> None:
    guarantee, events = VIOLATING_HISTORIES[name]
    assert guarantee in {violation.guarantee for violation in check_history(events)}


def test_each_planted_error_is_reported() -> None:
    results = plant_errors([*RESUMED_OVERWRITE, build_listing(0, "a", "b")])
    assert len(results) == 7 and all(results.values())


@pytest.mark.parametrize(("remainder_start", "guarantees"), [(5, []), (6, ["F3"]), (None, ["F3"])])
def test_prefix_covers_only_the_keys_below_its_remainder(remainder_start: int | None, guarantees: list[str]) -> None:
    prefix = TaskCommit("a", "stage9-00000000-0000000d", 0, "prefix", "prefix", 5, remainder_start)
    history = [*COMMITTED, prefix, *build_commits("stage9-00000005-0000000d")]
    assert [violation.guarantee for violation in check_history(history)] == guarantees
