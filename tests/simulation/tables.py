"""Schedules in which users retry their writes to one Delta table, beside vacuum, log cleanup and renames.

Submission, log replay, staging, publishing, cleanup and vacuum are the real code. A model stands in for the planner,
and random file changes for the tasks.
"""

import itertools
import json
import math
import re
from contextlib import ExitStack, suppress
from functools import partial
from types import SimpleNamespace
from unittest import mock

import xxhash

from partita.client import planning, submission
from partita.client.errors import ChangedJobInputError, OutcomeUnknownError
from partita.client.job import JobClient
from partita.client.request import JobRequest
from partita.model.errors import JobNotFoundError, PlanningError, StorageUnavailableError, UsageError
from partita.model.job import StageLedger, UnknownOutcome
from partita.model.plan import (
    ALL_KEYS,
    InputFile,
    ParquetOptions,
    Plan,
    PlannedJob,
    SinkOutput,
    Source,
    Stage,
    TableSink,
)
from partita.model.settings import JobSettings
from partita.model.status import JobStatus
from partita.model.table import FileChange, TableOptions, TableOutput
from partita.model.task import FileSnapshot, OutputFile, RowGroups, SnapshotBlock
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import publish_output, stage_output
from partita.storage.delta import log, vacuum
from partita.storage.delta.deletion_vectors import FILE_HEADER, frame_bitmap
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.input_summary import summarize_inputs
from partita.storage.job_store import JobStore
from partita.storage.mount import create_layout
from partita.storage.staging import LostOutputFilesError
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.kernel import Process, Violation
from tests.simulation.table_checker import TABLE_PATH, TableChecker
from tests.simulation.world import World

_RETRIED_ERRORS = (
    OutcomeUnknownError,
    OSError,
    StorageUnavailableError,
    JobNotFoundError,
    LostOutputFilesError,
    PlanningError,
)
_ROW_COUNT = 100
_SETTLE_TIMEOUT_SECONDS = 600
_SCHEMA = json.dumps({"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]})
_METADATA = json.dumps({"metaData": {"schemaString": _SCHEMA, "partitionColumns": []}}, separators=(",", ":"))
_DEFINITION = '{"protocol":{"minReaderVersion":1,"minWriterVersion":2}}\n' + _METADATA + "\n"


def run_table_writers(world: World) -> None:
    schedule = TableSchedule(world)
    replacements = {
        planning: {
            "plan_job": schedule.plan_job,
            "resolve_source": lambda source, *arguments: (source, ()),
            "check_permissions": lambda *arguments: None,
            "list_reader_calls": lambda *arguments: [],
        },
        submission: {
            "check_output_path": lambda *arguments: None,
            "create_value_file": lambda *arguments: None,
        },
        JobClient: {"notify_driver": lambda job: None, "find_replaced_files": lambda job: {}},
    }
    with ExitStack() as stack:
        for target, attributes in replacements.items():
            stack.enter_context(mock.patch.multiple(target, **attributes))
        schedule.run()


class _User:
    """Repeats a command with one job id until it reports a commit. It may then run it again, under a new id."""

    def __init__(self, world: World, checker: TableChecker, name: str, start_process) -> None:
        self._world, self._checker, self._start_process = world, checker, start_process
        self._script = f"{world.random.choice(['append', 'append', 'rewrite', 'refresh', 'refresh'])} {name}"
        self._job_id = name
        self.remaining_count = world.random.randint(1, 2)
        self._process = None
        checker.started_writes[self._script] += 1

    def repeat_command(self) -> None:
        if self.remaining_count:
            if self._process is None or not self._process.is_alive:
                self._process = self._start_process("client", self._run_command)
            self._world.kernel.call_later(self._world.random.uniform(0.1, 1), None, self.repeat_command)

    def _run_command(self, storage) -> None:
        if (job_id := self._submit_and_wait(storage)) is None:
            return
        self._checker.reported_writes[self._script] += 1
        self._checker.check_tables()
        self._job_id, self.remaining_count = f"{job_id}-next", self.remaining_count - 1
        self._checker.started_writes[self._script] += bool(self.remaining_count)

    def _submit_and_wait(self, storage) -> str | None:
        """Returns the id of the committed job."""
        is_append = self._script.startswith("append")
        request = JobRequest(self._script, JobSettings(table=TableOptions(is_append)), self._job_id, not is_append)
        script = SimpleNamespace(
            output_path=TABLE_PATH, members=(), setup_statements=(), outputs=(), text=self._script, storage=storage
        )
        try:
            result = submission.submit_request(storage, request, script)
        except OutcomeUnknownError as error:
            if "needs another --job-id" in str(error):
                if self._job_id not in self._checker.unknown_job_ids:
                    raise Violation(f"P5: {error}") from None
                self._job_id += "x"
            raise
        except UsageError as error:
            if isinstance(error, ChangedJobInputError):
                self._job_id += "x"
            if "was committed earlier" in str(error):  # Its table was renamed.
                return self._job_id
            return None
        if isinstance(result, JobStatus):
            self._world.counters["write found only in the log"] += 1
            return result.job_id
        while not (history := result.job.store.read_history()).has_outcome:
            result.job.store.read_spec()
            self._world.kernel.sleep(0.2)
        if history.state != "committed":
            return None
        return result.job.spec.job_id


class TableSchedule:
    def __init__(self, world: World) -> None:
        self._world, self._kernel, self._random = world, world.kernel, world.random
        self._checker = TableChecker(world)
        self._drivers: dict[str, Process] = {}
        self._mounts = []

    def run(self) -> None:
        world, kernel, random, service = self._world, self._kernel, self._random, self._world.service
        service.has_client_caches = random.random() < 0.7
        self._start_process("setup", create_layout)
        kernel.run_until(kernel.now + 1)
        world.file_system.sync_all()
        service.error_probability, service.delay_probability = random.choice([(0, 0), (0.01, 0), (0.005, 0.005)])
        faults = [self._pause_process, self._kill_process, self._kill_clients, self._unmount, self._lose_power]
        faults += [self._drivers.clear, self._rename_table, self._checker.expire_entries, self._remove_job_records]
        faults = [*random.sample(faults, 4), self._start_vacuum]
        if world.has_lost_records:
            faults = [self._kill_clients, self._checker.expire_entries, self._remove_job_records, self._start_vacuum]
        if not service.error_probability and self._pause_process not in faults:  # Otherwise one link can outlast it.
            self._checker.retention_seconds = 0.3

        def observe_change(name: str, paths: tuple[str, ...]) -> None:
            if name == "link" and (match := re.fullmatch(r".*/([^/]+)/decision-(\d+)", paths[-1])):
                self._checker.check_decision(match[1], int(match[2]))
            if TABLE_PATH in paths[-1] or "decision-1" in paths[-1]:
                self._checker.check_tables()
                while faults and random.random() < 0.4:
                    kernel.call_later(random.random() * 0.03, None, random.choice(faults))

        world.change_observers.append(observe_change)
        users = [_User(world, self._checker, f"user{i}", self._start_process) for i in range(random.randint(2, 4))]
        for user in users:
            kernel.call_later(random.randrange(3) + random.random() * 0.5, None, user.repeat_command)
        for fault in random.choices(faults, k=6):
            kernel.call_later(random.uniform(0, 6), None, fault)
        self._start_drivers()
        kernel.run_until(kernel.now + 8)
        faults.clear()
        service.error_probability = service.delay_probability = 0
        deadline = kernel.now + _SETTLE_TIMEOUT_SECONDS
        while any(user.remaining_count for user in users) or self._list_unfinished_job_ids():
            if kernel.now > deadline:
                raise Violation(f"liveness: a write or the jobs {self._list_unfinished_job_ids()} have no outcome")
            kernel.run_until(kernel.now + 1)
        kernel.run_delayed_operations()
        self._checker.check_tables()
        world.counters.update(f"table job {state}" for state in self._checker.outcomes.values())

    def plan_job(self, script, settings, resolve_source, **options) -> PlannedJob:
        """Like the planner, it resolves the query's read of its own table before it reads the table as the output."""
        operation, read_version = script.text.split()[0], ""
        if operation != "append":
            read_version = str(max(log.list_versions(script.storage, TABLE_PATH), default=-1))
            resolve_source(
                SimpleNamespace(table_path=TABLE_PATH, table_version=int(read_version), has_explicit_version=False),
                "",
                [],
                {},
            )
            self._kernel.sleep(self._random.random() * 0.3)
        snapshot = read_latest_snapshot(script.storage, TABLE_PATH)
        old_files = snapshot.files if snapshot and operation != "append" else ()
        version, entry_hash = (snapshot.version + 1, snapshot.entry_hash) if snapshot else (0, "")
        source_field = "table_source_index" if operation == "refresh" else "removed_source_index"
        table = TableOutput(version, operation, entry_hash, 0, "" if version else _DEFINITION, 0, **{source_field: 0})
        source = Source("table", TABLE_PATH, {}, (), len(old_files), 0, 0, {})
        sink = TableSink(TABLE_PATH, (), ParquetOptions(), table=table)
        plan = Plan((), (source,), (), (Stage("", (), "", SinkOutput()),), sink, "", notes=(read_version,))
        return PlannedJob(plan, (tuple(InputFile(file.log_path, table_file=file) for file in old_files),))

    def _start_process(self, role: str, function) -> Process:
        def run_function() -> None:
            with suppress(*_RETRIED_ERRORS):
                function(storage)
            process.is_alive = False

        process, storage = self._world.start_process(role)
        self._mounts.append(storage.mount)
        self._kernel.start_thread(process, run_function)
        return process

    def _finish_job(self, job_id: str, storage) -> None:
        store = JobStore(storage, job_id)
        spec, history = store.read_spec(), store.read_history()
        if history.state == "running":
            intent = stage_output(store, 1, spec, plan := store.read_plan(), *self._run_tasks(store, plan))
            self._checker.jobs[intent.commit_id] = spec.script, int(plan.notes[0]) if plan.notes[0] else None
            history = store.commit_decision(history, intent)
        for _ in range(3):
            with suppress(StorageUnavailableError):
                history = publish_output(store, spec, history)
        if history.has_outcome:
            state = "unknown" if isinstance(history.decisions[-1], UnknownOutcome) else history.state
            if self._checker.outcomes.setdefault(history.intents[-1].commit_id, state) != state:
                raise Violation(f"P5: {job_id} has two outcomes")
            self._checker.check_tables()
            clean_up_job(store, history)

    def _run_tasks(self, store: JobStore, plan: Plan):
        old_files = [file.table_file for file in store.read_listings()[0]]
        changes = tuple(
            FileChange(index, file.deleted_row_count + 1, self._random.choice([None, 1]), 16)
            for index, file in enumerate(old_files)
            if plan.sink.table.operation == "refresh" and self._random.random() < 0.7
        )
        files = [self._write_file(store, ()), *([self._write_file(store, changes)] if changes else ())]
        snapshots = [FileSnapshot("", 0, "", "", RowGroups.pack((), ()), table_file=file) for file in old_files]
        row_count = _ROW_COUNT + sum(file.live_row_count for file in old_files)
        row_count -= sum(1 if item.vector_offset else old_files[item.file_index].live_row_count for item in changes)
        return files, [StageLedger(0, "", 1, {}, row_count)], summarize_inputs(plan, [[SnapshotBlock.pack(snapshots)]])

    def _write_file(self, store: JobStore, changes: tuple[FileChange, ...]) -> OutputFile:
        name = store.storage.generate_token()
        data = FILE_HEADER + frame_bitmap(name.encode()) if changes else f"{name}PAR1".encode()
        store.storage.write_file(f"{store.job_directory}/{name}", data)
        store.storage.sync_directory(store.job_directory)
        checksum = xxhash.xxh3_64_hexdigest(data)
        return OutputFile(
            name, len(data), checksum, checksum, _ROW_COUNT, ALL_KEYS, "", len(data), file_changes=changes
        )

    def _list_last_decisions(self) -> dict[str, bytes]:
        decisions = {}
        for job_id, directory in self._world.file_system.find(f"{STORAGE_DIRECTORY}/jobs").entries.items():
            files = (directory.entries.get(f"decision-{index}") for index in itertools.count())
            decisions[job_id] = [b"", *(file.data for file in itertools.takewhile(bool, files))][-1]
        return decisions

    def _list_unfinished_job_ids(self) -> list[str]:
        decisions = self._list_last_decisions().items()
        return [job_id for job_id, data in decisions if not re.search(rb'"type":"(published|fail|unknown)"', data)]

    def _start_drivers(self) -> None:
        for job_id in self._list_unfinished_job_ids():
            if job_id not in self._drivers or not self._drivers[job_id].is_alive:
                self._drivers[job_id] = self._start_process("driver", partial(self._finish_job, job_id))
        self._kernel.call_later(0.15, None, self._start_drivers)

    def _start_vacuum(self) -> None:
        def run_vacuum(storage) -> None:
            cutoff_time = self._kernel.now - (self._checker.retention_seconds or -math.inf)
            with storage.open_directory(TABLE_PATH) as table:
                if log.list_versions(table, ""):
                    report = vacuum.remove_unneeded_files(table, cutoff_time)
                    self._world.counters["file removed by vacuum"] += report.removed_file_count

        self._start_process("vacuum", run_vacuum)

    def _rename_table(self) -> None:
        file_system = self._world.file_system
        if file_system.find(TABLE_PATH) and not self._world.counters["renamed table"]:
            self._world.counters["renamed table"] += 1
            self._kernel.trace("fault rename_table")
            file_system.rename(file_system.resolve(TABLE_PATH), file_system.resolve(f"{TABLE_PATH}-renamed"))
            file_system.sync_all()

    def _remove_job_records(self) -> None:
        """As the end of a local run does."""
        root = self._world.file_system.find(STORAGE_DIRECTORY)
        has_pending_submission = self._kernel.now <= self._kernel.last_delay_end and root.entries["scratch"].entries
        self._world.file_system.sync_all()
        for job_id, data in self._list_last_decisions().items():
            if b'"published"' in data and f"work-{job_id}" not in root.entries and not has_pending_submission:
                directory = root.entries["jobs"].entries.pop(job_id)
                directory.entries, directory.is_removed = {}, True

    def _choose_process(self) -> Process:
        return self._random.choice([item for item in self._world.processes if item.is_alive] or self._world.processes)

    def _pause_process(self) -> None:
        self._choose_process().paused_until = self._kernel.now + self._kernel.record_delay(self._random.uniform(0, 3))
        self._drivers.clear()

    def _kill_process(self) -> None:
        self._choose_process().is_alive = False

    def _kill_clients(self) -> None:
        for process in self._world.processes:
            process.is_alive &= not process.name.startswith("client")

    def _unmount(self) -> None:
        duration_seconds = self._random.choice([0.005, 0.02, 2])
        self._random.choice(self._mounts[-3:]).unmounted_until = self._kernel.now + duration_seconds

    def _lose_power(self) -> None:
        for process in (*self._world.processes, self._world.service.in_flight):
            process.is_alive = False
        self._world.service.in_flight = Process("io")
        self._world.file_system.lose_power(self._random)
        self._checker.check_tables()
