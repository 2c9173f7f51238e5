"""Checks the guarantees against the true state of the simulated file system, without the code that wrote it."""

import itertools
import json
from collections import Counter

import msgspec

from partita.model.assignment import Assignment, Attempt
from partita.model.job import CorruptTaskRecord, JobHistory, TaskCommit, TaskManifest, TaskRecord
from partita.model.status import JobStatus
from partita.scheduler.graph.task_builder import list_intermediate_files
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.file_system import Directory, File
from tests.simulation.kernel import Violation
from tests.simulation.workloads import Row
from tests.simulation.world import OUTPUT_DIRECTORY, World

FINAL_DECISIONS = ("published", "cancel", "gc")
_DECISION_BY_STATE = {"committed": "published", "cancelled": "cancel", "failed": "fail", "unknown": "unknown"}
_NEXT_DECISIONS = {
    "resume": ("commit", "fail", "cancel"),
    "commit": ("published", "fail", "unknown", "commit"),
    "unknown": ("resume", "cancel", "gc"),
    "fail": ("resume", "cancel", "gc"),
}


class Checker:
    def __init__(self, world: World) -> None:
        self.allows_recomputation = True
        """False if the only faults are kills, which lose nothing and leave one driver."""
        self.damaged_paths: set[str] = set()
        """Files that a fault removed or corrupted, and intermediate files that a driver released."""
        self.cleaned_job_ids: set[str] = set()
        self.has_exact_clocks = True
        self._world = world
        self._file_system = world.file_system
        self._occupants: dict[str, tuple[str, str]] = {}
        """The job id and commit id in each output path."""
        self._output_directories: dict[str, Directory] = {}
        self._cached_outputs: list[tuple[Directory, set[str], float]] = []
        """Replaced outputs with their file names, and until when a reader's cached entry can lead to them."""
        self._visible_commit_ids: set[str] = set()
        self._recorded_commit_ids: dict[str, set[str]] = {}
        """For each output path: the commits published there since a user last removed or hid its output."""
        self._unverifiable_commit_ids: set[str] = set()
        """Published commits whose record a user has removed or hidden. Only they may have an unknown outcome."""
        self._backups: list[tuple[str, str, Directory]] = []
        """For each moved output: the id of the commit that replaces it, its backup path and its directory."""
        self._task_winners: dict[str, TaskRecord] = {}
        self._confirmed_at: dict[str, float] = {}
        self._confirmed_histories: dict[str, list[str]] = {}
        self._dispatches: dict[str, tuple[float, float]] = {}
        world.change_observers.append(self._observe_change)

    def read_decisions(self, job_id: str) -> list[dict]:
        decisions: list[dict] = []
        while isinstance(file := self._find(f"jobs/{job_id}/decision-{len(decisions)}"), File):
            try:
                decisions.append(json.loads(file.data.partition(b"\n")[2]))
            except ValueError:
                raise Violation(f"P3: decision {len(decisions)} of {job_id} is incomplete") from None
        return decisions

    def get_last_decision(self, job_id: str) -> dict:
        return (self.read_decisions(job_id) or [{"type": "resume"}])[-1]

    def get_commit_id(self, output_path: str) -> str | None:
        return self._occupants.get(output_path, (None, None))[1]

    def record_lost_manifest(self, output_path: str) -> None:
        """Called when a user removes the output or makes it unreadable."""
        self._unverifiable_commit_ids |= self._recorded_commit_ids.pop(output_path, set())

    def record_dispatch(self, assignment: Assignment, driver_started_at: float) -> None:
        attempt = assignment.attempt
        if attempt.attempt_id in self._dispatches:
            raise Violation(f"F3: attempt id {attempt.attempt_id} was used twice")
        has_damaged_input = bool(self._world.jobs[attempt.job_id].workload.damaged_files)
        if attempt.generation and not self.allows_recomputation and not has_damaged_input:
            raise Violation(f"P3: {attempt} recomputes a task although nothing was lost")
        self._dispatches[attempt.attempt_id] = driver_started_at, self._world.kernel.now
        self._world.counters["attempt"] += 1
        self._world.counters["merge attempt"] += "merge" in attempt.task_id
        self._world.counters["compaction attempt"] += "compaction" in attempt.task_id
        self._world.counters["iteration attempt"] += "-iteration" in attempt.task_id
        self._world.counters["recomputation"] += attempt.generation > 0
        self._world.counters["reused output"] += bool(getattr(assignment.task, "superseded", None))
        for file in list_intermediate_files(assignment.task):
            if file.path.startswith("../"):
                self._world.counters["run compacted" if "-run" in attempt.task_id else "run read"] += 1

    def check_execution(self, assignment: Assignment) -> None:
        """A driver cannot know what a concurrent driver's attempts commit, but must find what was there before it."""
        path = self._get_record_path(assignment.attempt.job_id, assignment.attempt)
        driver_started_at, dispatched_at = self._dispatches[assignment.group_id or assignment.attempt.attempt_id]
        known_at = driver_started_at if self.allows_recomputation else dispatched_at
        is_reachable = not self._world.counters["unmounted"] and self._find(path) is not None
        if self._confirmed_at.get(path, known_at) < known_at and is_reachable and path not in self.damaged_paths:
            raise Violation(f"P3: {assignment.attempt} runs although its task was committed")

    def check_task_commit(self, attempt: Attempt, commit: TaskCommit) -> None:
        self._world.counters[f"commit {commit.outcome}"] += 1
        is_own = isinstance(commit.winner, TaskManifest) and commit.winner.attempt_id == attempt.attempt_id
        if is_own != (commit.outcome == "won"):
            raise Violation(f"F3: {attempt} got the outcome {commit}")
        if commit.winner is not None:
            self.check_task_winner(attempt.job_id, commit.winner)

    def check_task_winner(self, job_id: str, winner: TaskRecord) -> None:
        """Called whenever a commit has told a worker or a driver which record holds a task's name."""
        path = self._get_record_path(job_id, winner)
        if isinstance(winner, CorruptTaskRecord):
            self._world.counters["discarded record"] += 1
            return
        if path in self.damaged_paths or not self._is_open(job_id):
            return
        if self._task_winners.setdefault(path, winner) != winner:
            raise Violation(f"F3: {path} has two winners")
        self._confirmed_at.setdefault(path, self._world.kernel.now)
        self.check_saved_files(job_id, winner)

    def check_saved_files(self, job_id: str, record: TaskRecord) -> None:
        if isinstance(record, TaskManifest) and self._is_open(job_id):
            for expected in record.result.files:
                path = f"work-{job_id}/{expected.path}"
                file = self._find(path)
                if path not in self.damaged_paths and (file is None or len(file.data) != expected.size_bytes):
                    raise Violation(f"P3: {path} is lost although a committed manifest names it")

    def check_history(self, job_id: str, history: JobHistory) -> None:
        """Called with each history that a client saw, and therefore reported to its user."""
        kinds = [decision.__struct_config__.tag for decision in history.decisions]
        if len(kinds) >= len(self._confirmed_histories.get(job_id, ())):
            self._confirmed_histories[job_id] = kinds
        self._check_job(job_id)

    def check_reported_status(self, job_id: str, status: JobStatus | None) -> None:
        kinds = {decision["type"] for decision in self.read_decisions(job_id)}
        expected_kind = _DECISION_BY_STATE.get(status and status.state)
        if not self._world.is_reused(job_id) and (not kinds or expected_kind not in (*kinds, None)):
            raise Violation(f"P5: the driver reports {job_id} as {status and status.state}, but storage has {kinds}")

    def check_after_power_loss(self) -> None:
        for job_id in self._world.jobs:
            for decision in self.read_decisions(job_id):
                if decision["type"] == "commit" and self._find(f"work-{job_id}/{decision['staging_directory']}"):
                    self._visible_commit_ids.discard(decision["commit_id"])  # Its rename was not durable.
        self._backups = [  # Power loss may have undone the rename to a backup path.
            (commit_id, path, directory)
            for commit_id, path, directory in self._backups
            if self._file_system.find(path) is directory or directory.is_removed
        ]
        self._occupants.clear()
        self.check_all()
        for path, winner in self._task_winners.items():
            job_id = path.partition("/")[0].removeprefix("work-")
            if path not in self.damaged_paths and self._is_open(job_id):
                file = self._find(path)
                if file is None or not file.data.endswith(msgspec.json.encode(winner)):
                    raise Violation(f"P3: power loss removed the confirmed record {path}")
                self.check_saved_files(job_id, winner)

    def check_backups_removed(self) -> None:
        for job_id in self._world.jobs:
            *_, intent, outcome = [{}, *self.read_decisions(job_id)]
            for name, node in self._find(f"jobs/{job_id}").entries.items():
                is_replaced = outcome["type"] == "published" and name.startswith(f"_replaced-{intent['commit_id']}")
                if (
                    is_replaced
                    and (manifest := self._file_system.find("_manifest.json", node))
                    and not manifest.read_errno
                ):
                    raise Violation(f"cleanup: gc left the output that {job_id} replaced")

    def remove_job(self, job_id: str) -> None:
        """Delete the job's records and output, as an operator might, and forget them."""
        self._file_system.sync_all()
        paths = [path for path, occupant in self._occupants.items() if occupant[0] == job_id]
        for path in paths:
            self.record_lost_manifest(path)
        for path in (*paths, f"{STORAGE_DIRECTORY}/jobs/{job_id}"):
            parent, name = self._file_system.resolve(path)
            directory = parent.entries.pop(name)
            directory.entries, directory.is_removed = {}, True
            self._occupants.pop(path, None)
        self._confirmed_histories.pop(job_id, None)
        self.cleaned_job_ids.discard(job_id)
        self._task_winners = {path: item for path, item in self._task_winners.items() if f"-{job_id}/" not in path}

    def check_all(self) -> None:
        self._check_outputs(())
        for job_id in self._world.jobs:
            self._check_job(job_id)

    def _observe_change(self, operation: str, paths: tuple[str, ...]) -> None:
        self._world.counters["reselection"] += operation == "link" and "-selection1." in paths[1]
        if operation == "rename" and paths[0].startswith(f"{STORAGE_DIRECTORY}/work-") and "/trash/" in paths[1]:
            self.cleaned_job_ids.add(paths[0].rpartition("/work-")[2])
        if operation == "rename" and "/_output-" in paths[0] and paths[1].startswith(OUTPUT_DIRECTORY):
            self._visible_commit_ids.add(commit_id := paths[0].rpartition("-")[2].partition(".")[0])
            if self._file_system.find(paths[1]) is None:  # A user has moved the parent that the driver had opened.
                self._unverifiable_commit_ids.add(commit_id)
        if operation == "rename" and "/_replaced-" in paths[0] and paths[1].startswith(OUTPUT_DIRECTORY):
            self._world.counters["output restored"] += 1
            self._backups = [backup for backup in self._backups if backup[1] != paths[0].rstrip("/")]
        if operation == "unlink" and "/_replaced-" in paths[0] and self.has_exact_clocks:
            for directory, names, cached_until in self._cached_outputs:
                if self._world.kernel.now < cached_until and not names <= directory.entries.keys():
                    raise Violation(f"P1: a reader with a cached entry finds an output without {paths[0]}")
        if operation == "rename" or paths[-1].startswith(OUTPUT_DIRECTORY):
            self._check_outputs(paths)
        if "/decision-" in paths[-1] or ("/trash/" in paths[-1] and operation == "rename"):
            self.check_all()

    def _check_outputs(self, changed_paths: tuple[str, ...]) -> None:
        for path in dict.fromkeys(job.spec.output_path for job in self._world.jobs.values()):
            previous, current = self._occupants.pop(path, None), self._read_output(path)
            if previous is not None and previous != current:
                self._check_removal(path, changed_paths)
                directory = self._output_directories[path]
                self._cached_outputs.append((directory, set(directory.entries), self._world.kernel.now + 60))
            if current is not None and changed_paths[-1:] == (path,) and "output-" in changed_paths[0]:
                self._check_swap(path, *current)
            if current is not None:
                self._occupants[path], self._output_directories[path] = current, self._file_system.find(path)
                self._visible_commit_ids.add(current[1])
                self._recorded_commit_ids.setdefault(path, set()).add(current[1])
                self._check_job(current[0], current[1])

    def _check_swap(self, path: str, job_id: str, commit_id: str) -> None:
        """A new commit replaces only the one that its run saw, keeps its job ids, and interrupts no other overwrite."""
        spec, decisions = self._world.jobs[job_id].spec, self.read_decisions(job_id)
        seen_ids = [
            spec.output_commit_id,
            *(item["output_commit_id"] for item in decisions if item["type"] == "resume"),
        ]
        files = [item.entries.get("_manifest.json") for owner, _, item in self._backups if owner == commit_id]
        replaced = [json.loads(file.data) for file in files if file]
        replaced_ids = [manifest["commit_id"] for manifest in replaced]
        if (read_id := spec.preconditions.commit_id) is not None:
            self._world.counters["in-place update"] += 1
        if replaced_ids not in ([[read_id]] if read_id else [[], seen_ids[-1:]]):
            raise Violation(f"P2: {job_id} saw commit {read_id or seen_ids[-1]!r}, but replaced {replaced_ids}")
        writes = json.loads(self._file_system.find(f"{path}/_manifest.json").data)["writes"]
        if lost_ids := {key for manifest in replaced for key in manifest["writes"]} - writes.keys():
            raise Violation(f"P2: the output of {job_id} does not record the jobs {sorted(lost_ids)}")
        for owner, backup_path, _ in self._backups:
            other_id = backup_path.split("/")[-2]
            is_pending = owner not in self._visible_commit_ids and owner != commit_id
            is_pending &= self.get_last_decision(other_id).get("commit_id") == owner
            if is_pending and self._world.jobs[other_id].spec.output_path == path:
                raise Violation(f"P2: {job_id} committed between the two renames of {other_id}")

    def _read_output(self, path: str) -> tuple[str, str] | None:
        directory = self._file_system.find(path)
        if not isinstance(directory, Directory):
            return None
        files = {name: node.data for name, node in directory.entries.items() if isinstance(node, File)}
        if not files and any(job.spec.output_path.startswith(f"{path}/") for job in self._world.jobs.values()):
            return None
        if len(files) < len(directory.entries):
            raise Violation(f"P2: {path} holds another output")
        try:
            manifest = json.loads(files.pop("_manifest.json"))
            rows = [row for data in files.values() for row in msgspec.msgpack.decode(data, type=list[Row])]
        except (KeyError, ValueError) as error:
            raise Violation(f"P1: {path} is visible but incomplete: {error!r}") from None
        if {file["path"]: file["size_bytes"] for file in manifest["files"]} != {n: len(d) for n, d in files.items()}:
            names = {file["path"] for file in manifest["files"]} ^ files.keys()
            raise Violation(f"P1: the files in {path} differ from its manifest: {sorted(names)}")
        expected_rows = self._world.jobs[manifest["job_id"]].workload.expected_rows
        if sorted(rows) != expected_rows or manifest["row_count"] != len(rows):
            missing, extra = Counter(expected_rows) - Counter(rows), Counter(rows) - Counter(expected_rows)
            raise Violation(f"P2: {path} lacks {list(missing.elements())} and has extra {list(extra.elements())}")
        return manifest["job_id"], manifest["commit_id"]

    def _check_removal(self, path: str, changed_paths: tuple[str, ...]) -> None:
        """Only a user, or an overwriting job that is about to publish, may move a committed output."""
        target = changed_paths[-1] if changed_paths else ""
        if target.startswith(f"{OUTPUT_DIRECTORY}/removed-"):
            self.record_lost_manifest(path)
            return
        if "/_replaced-" in target:
            job_id = target.split("/")[-2]
            intent = self.get_last_decision(job_id)
            is_publishing = intent["type"] == "commit" and intent["commit_id"] not in self._visible_commit_ids
            if is_publishing and self._world.jobs[job_id].spec.overwrite:
                self._backups.append((intent["commit_id"], target, self._file_system.find(target)))
                self._world.counters["output replaced"] += 1
                return
        raise Violation(f"P1: the committed output {path} was removed by a change of {changed_paths}")

    def _check_job(self, job_id: str, visible_commit_id: str | None = None) -> None:
        decisions = self.read_decisions(job_id)
        kinds = [decision["type"] for decision in decisions]
        confirmed_kinds = self._confirmed_histories.get(job_id)
        if confirmed_kinds is not None:
            if self._find(f"jobs/{job_id}/spec") is None or kinds[: len(confirmed_kinds)] != confirmed_kinds:
                raise Violation(f"P5: a client saw {job_id} with the decisions {confirmed_kinds}, now they are {kinds}")
            if self._is_open(job_id) and self._find(f"work-{job_id}") is None:
                raise Violation(f"P3: the saved work of the unfinished job {job_id} was removed")
        if visible_commit_id and visible_commit_id not in [decision.get("commit_id") for decision in decisions]:
            raise Violation(f"P1: the output of {job_id} is visible without a commit intent")
        for index, (previous, decision) in enumerate(itertools.pairwise([{"type": "resume"}, *decisions])):
            if decision["type"] not in _NEXT_DECISIONS.get(previous["type"], ()):
                raise Violation(f"P5: {job_id} has the impossible decisions {kinds}")
            if "integrity" in decision.get("message", "") or "corrupt" in decision.get("message", ""):
                raise Violation(f"P2: {job_id} failed its own check: {decision['message']}")
            if previous["type"] == "commit" and decision["type"] != "commit":
                # An intent without a staged directory reports an earlier commit, under a new id if it was replaced.
                intents = [previous] if previous["staging_directory"] else decisions[:index]
                was_visible = any(intent.get("commit_id") in self._visible_commit_ids for intent in intents)
                if decision["type"] == "unknown":
                    self._world.counters["unknown outcome"] = 1
                    if not was_visible or previous["commit_id"] not in self._unverifiable_commit_ids:
                        raise Violation(f"P5: {job_id} has an unknown outcome, although no user has touched its output")
                elif was_visible != (decision["type"] == "published"):
                    raise Violation(f"P5: {job_id} ended with {decision}, but its output was_visible={was_visible}")
                if (
                    decision["type"] != "published"
                    and any(commit_id == previous["commit_id"] for commit_id, _, _ in self._backups)
                    and "is kept in" not in decision["message"]
                ):
                    raise Violation(f"P5: {job_id} failed after it moved the old output")

    def _is_open(self, job_id: str) -> bool:
        return self.get_last_decision(job_id)["type"] not in FINAL_DECISIONS

    def _find(self, path: str) -> File | Directory | None:
        return self._file_system.find(f"{STORAGE_DIRECTORY}/{path}")

    def _get_record_path(self, job_id: str, task: Attempt | TaskRecord) -> str:
        return f"work-{job_id}/{task.task_id}.{self._world.jobs[job_id].spec.submission_id}.{task.generation}.task"
