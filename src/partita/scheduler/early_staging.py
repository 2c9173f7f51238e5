"""Lets the winning attempts of the last stage link their files into the staging directory, ahead of the commit.

An attempt that has not reported a record may link its files at any later time, even after the commit. The commit
therefore learns of each: a winner's files must all belong in the output, and a loser's files are removed.
"""

from partita.model.assignment import Attempt, StagingDirectory
from partita.model.job import JobSpec, TaskManifest, TaskRecord
from partita.model.paths import is_object_url
from partita.model.plan import Sink, TableSink
from partita.model.task import OutputFile
from partita.scheduler.commands import CreateStaging, LinkSavedFiles
from partita.scheduler.context import SchedulerContext
from partita.scheduler.graph.task_set import TaskSet, TaskState
from partita.scheduler.recovery.storage_requests import StorageRequests
from partita.storage.staging import PartialOutput

_TaskKey = tuple[str, int]
"""A task id and a generation."""


class EarlyStaging:
    def __init__(self, spec: JobSpec, sink: Sink, requests: StorageRequests, context: SchedulerContext) -> None:
        self.directory: StagingDirectory | None = None
        self._job_id = spec.job_id
        self._sink = sink
        self._requests = requests
        self._context = context
        self._linking_sets: set[TaskSet] = set()
        self._linked_files: list[OutputFile] = []
        self._unreported_attempts: dict[_TaskKey, set[str]] = {}
        self._winners: dict[_TaskKey, TaskRecord] = {}
        """Of the tasks that have unreported attempts."""
        self._saved_manifests: list[TaskManifest] = []
        if not is_object_url(sink.path):  # Otherwise the attempts upload their files.
            requests.issue(CreateStaging(spec.job_id, context.epoch, spec.overwrite), context.now)

    def offer_directory(self, task: TaskState, attempt_id: str) -> StagingDirectory | None:
        """Return the directory into which a new attempt of the task is to link its files."""
        if self.directory is None or not self._is_linking(task.task_set, self.directory):
            return None
        self._unreported_attempts.setdefault((task.task_id, task.generation), set()).add(attempt_id)
        return self.directory

    def withdraw_offer(self, attempt: Attempt) -> None:
        """The attempt has not started, and never will."""
        key = attempt.task_id, attempt.generation
        self._unreported_attempts.get(key, set()).discard(attempt.attempt_id)
        if not self._unreported_attempts.get(key):
            self._unreported_attempts.pop(key, None)

    def handle_record(self, record: TaskRecord, reporter: Attempt | None) -> None:
        key = record.task_id, record.generation
        attempt_ids = self._unreported_attempts.pop(key, set())
        if reporter is not None and reporter.attempt_id in attempt_ids:
            attempt_ids.remove(reporter.attempt_id)
            if isinstance(record, TaskManifest) and record.attempt_id == reporter.attempt_id:
                self._linked_files += record.result.output_files
        if attempt_ids:
            self._unreported_attempts[key], self._winners[key] = attempt_ids, record

    def take_output(self) -> PartialOutput | None:
        """The directory serves one commit. Return None if it is unknown whether an attempt has won."""
        directory, self.directory = self.directory, None
        winners = [self._winners.get(key) for key in self._unreported_attempts]
        if directory is None or None in winners:
            return None
        manifests = [record for record in winners if isinstance(record, TaskManifest)]
        losing_ids = set().union(*self._unreported_attempts.values()) - {manifest.attempt_id for manifest in manifests}
        return PartialOutput(directory, self._linked_files, manifests + self._saved_manifests, losing_ids)

    def _is_linking(self, task_set: TaskSet, directory: StagingDirectory) -> bool:
        if task_set not in self._linking_sets:
            writes_output = any(item.kind == "compaction" for item in (task_set, *task_set.consumer_sets))
            config = self._context.config
            # Early links change no name in a table, and the commit needs serial round trips for each other file.
            is_remote_table = config.is_storage_remote and isinstance(self._sink, TableSink)
            if not writes_output or (len(task_set.tasks) < config.min_linking_task_count and not is_remote_table):
                return False
            self._linking_sets.add(task_set)
            if manifests := list(task_set.manifests.values()):
                self._saved_manifests += manifests
                self._requests.issue(LinkSavedFiles(self._job_id, directory, self._sink, manifests), self._context.now)
        return True
