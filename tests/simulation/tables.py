"""Schedules in which writers race for the versions of one Delta table, beside vacuum.

Staging, publishing, cleanup and vacuum are the real code. Random file changes stand in for a refresh's tasks, and
replay_log for deltalake, which cannot read the simulated file system.
"""

import json
import math
from contextlib import suppress
from functools import partial
from unittest import mock

import msgspec
import xxhash

from partita.model.errors import JobNotFoundError, StorageUnavailableError
from partita.model.job import JobHistory, StageLedger
from partita.model.plan import ALL_KEYS, ParquetOptions, Plan, PlannedJob, SinkOutput, Source, Stage, TableSink
from partita.model.settings import JobSettings
from partita.model.table import DeletionVector, FileChange, TableFile, TableOptions, TableOutput
from partita.model.task import FileSnapshot, OutputFile, RowGroups
from partita.storage.cleanup import clean_up_job
from partita.storage.committer import publish_output, stage_output
from partita.storage.delta import log, vacuum
from partita.storage.delta.deletion_vectors import get_vector_path
from partita.storage.delta.snapshot import TableSnapshot
from partita.storage.job_store import JobStore
from partita.storage.mount import create_layout
from partita.storage.staging import LostOutputFilesError
from partita.storage.submission import build_job_spec, submit_job
from tests.simulation.kernel import Process, Violation
from tests.simulation.world import OUTPUT_DIRECTORY, World

TABLE_PATH = f"{OUTPUT_DIRECTORY}/table"
_RETRIED_ERRORS = (OSError, StorageUnavailableError, JobNotFoundError, LostOutputFilesError)
_ROW_COUNT = 100


def replay_log(read_file, version: int) -> TableSnapshot:
    files = {}
    for entry in (read_file(log.get_entry_path(TABLE_PATH, index)) for index in range(version + 1)):
        for action in map(json.loads, entry.splitlines()[1:]):
            ((kind, fields),) = action.items()
            vector = msgspec.convert(fields.get("deletionVector"), DeletionVector | None)
            file = TableFile(fields["path"], fields["size"], _ROW_COUNT, deletion_vector=vector)
            if kind == "add":
                files[file.log_path] = file
            elif files.pop(file.log_path, None) != file:
                raise Violation(f"an entry removes {file}, which the previous version lacks")
    metadata = {"configuration": {}, "schemaString": ""}
    entry_hash = log.compute_entry_hash(entry)
    return TableSnapshot(TABLE_PATH, version, entry_hash, {"writerFeatures": []}, metadata, tuple(files.values()))


def run_table_writers(world: World) -> None:
    def read_snapshot(storage, table_path, version):
        return replay_log(storage.read_file, version)

    with mock.patch.object(vacuum, "read_snapshot", read_snapshot):
        TableSchedule(world).run()


class TableSchedule:
    def __init__(self, world: World) -> None:
        self._world, self._kernel, self._random = world, world.kernel, world.random
        self._commits = {}
        """By job id: the function with which a driver finishes the job."""
        self._outcomes: dict[str, JobHistory] = {}
        self._mounts = []

    def run(self) -> None:
        world, kernel, random, service = self._world, self._kernel, self._random, self._world.service
        service.has_client_caches = random.random() < 0.7
        self._start_process("setup", create_layout)
        kernel.run_until(kernel.now + 1)
        world.file_system.sync_all()
        service.error_probability, service.delay_probability = random.choice([(0, 0), (0.01, 0), (0.005, 0.005)])
        faults = [self._pause_process, self._kill_process, self._unmount, self._lose_power, self._start_drivers]
        faults = [*random.sample(faults, 3), self._start_vacuum]

        def observe_change(name: str, paths: tuple[str, ...]) -> None:
            self._check_table()
            if (paths[-1].startswith(TABLE_PATH) or "decision-1" in paths[-1]) and faults and random.random() < 0.4:
                kernel.call_later(random.random() * 0.03, None, random.choice(faults))

        world.change_observers.append(observe_change)
        for index in range(random.randint(2, 6)):
            start_writer = partial(self._start_process, "writer", partial(self._run_job, f"job{index}"))
            kernel.call_later(random.randrange(4) + random.random() * 0.3, None, start_writer)
        for fault in random.choices(faults, k=6):
            kernel.call_later(random.uniform(0, 6), None, fault)
        kernel.run_until(kernel.now + 8)
        faults.clear()
        service.error_probability = service.delay_probability = 0
        for _ in range(2):
            self._start_drivers()
            kernel.run_delayed_operations()
            kernel.run_until(kernel.now + 100)
        if unfinished := self._commits.keys() - self._outcomes.keys():
            raise Violation(f"the jobs {sorted(unfinished)} have no outcome")
        self._check_table()
        world.counters.update(f"table job {history.state}" for history in self._outcomes.values())

    def _start_process(self, role: str, function) -> None:
        def run_function() -> None:
            with suppress(*_RETRIED_ERRORS):
                function(storage)

        process, storage = self._world.start_process(role)
        self._mounts.append(storage.mount)
        self._kernel.start_thread(process, run_function)

    def _run_job(self, job_id: str, storage) -> None:
        versions = log.list_versions(storage, TABLE_PATH)
        snapshot = replay_log(storage.read_file, versions[-1]) if versions else None
        old_files = snapshot.files if snapshot else ()
        version, entry_hash = (snapshot.version + 1, snapshot.entry_hash) if snapshot else (0, "")
        table = TableOutput(version, "refresh", entry_hash, 0, "", 0, table_source_index=0)
        source = Source("table", TABLE_PATH, {}, (), len(old_files), 0, 0, {})
        plan = Plan(
            (),
            (source,),
            (),
            (Stage("", (), "", SinkOutput()),),
            TableSink(TABLE_PATH, (), ParquetOptions(), table=table),
            "",
        )
        planned_job = PlannedJob(plan, ((),))
        spec = build_job_spec(job_id, "", JobSettings(table=TableOptions()), planned_job, partita_version="")
        store = JobStore(storage, submit_job(storage, spec, planned_job).job_id)
        changes = tuple(
            FileChange(index, file.deleted_row_count + 1, self._random.choice([None, 1]))
            for index, file in enumerate(old_files)
            if self._random.random() < 0.7
        )
        files = [self._write_file(store, "rows", ())] + (
            [self._write_file(store, "vectors", changes)] if changes else []
        )
        snapshots = [[FileSnapshot("", 0, 0, "", RowGroups.pack((), ()), table_file=file) for file in old_files]]
        row_count = _ROW_COUNT + sum(file.live_row_count for file in old_files)
        row_count -= sum(1 if item.vector_offset else old_files[item.file_index].live_row_count for item in changes)
        result = (plan, files, [StageLedger(0, "", 1, {}, row_count)], snapshots)
        self._commits[job_id] = partial(self._finish_job, spec, result)
        self._commits[job_id](storage)

    def _write_file(self, store: JobStore, name: str, changes: tuple[FileChange, ...]) -> OutputFile:
        store.storage.write_file(f"{store.job_directory}/{name}", data := name.encode())
        store.storage.sync_directory(store.job_directory)
        checksum = xxhash.xxh3_64_hexdigest(data)
        return OutputFile(
            name, len(data), checksum, checksum, _ROW_COUNT, ALL_KEYS, "", len(data), file_changes=changes
        )

    def _finish_job(self, spec, result, storage) -> None:
        store = JobStore(storage, spec.job_id, spec.submission_id)
        while True:
            with suppress(*_RETRIED_ERRORS):
                if not (history := store.read_history()).decisions:
                    history = store.commit_decision(history, stage_output(store, 1, spec, *result))
                history = publish_output(store, spec, history)
                if self._outcomes.setdefault(spec.job_id, history).state != history.state:
                    raise Violation(f"{spec.job_id} has two outcomes")
                self._check_table()
                return clean_up_job(store, history)
            self._kernel.sleep(0.5)

    def _check_table(self) -> None:
        file_system = self._world.file_system

        def read_file(path: str) -> bytes:
            if not getattr(file_system.find(path), "data", None):
                raise Violation(f"the latest version needs {path}, which is missing or empty")
            return file_system.find(path).data

        job_ids = []
        while file_system.find(path := log.get_entry_path(TABLE_PATH, len(job_ids))) is not None:
            job_ids.append(json.loads(read_file(path).splitlines()[0])["commitInfo"]["partita"]["jobId"])
        for file in replay_log(read_file, len(job_ids) - 1).files if job_ids else ():
            read_file(f"{TABLE_PATH}/{file.log_path}")
            if file.deletion_vector:
                read_file(get_vector_path(TABLE_PATH, file.deletion_vector))
        for job_id, history in self._outcomes.items():
            if job_ids.count(job_id) != (history.state == "committed"):
                raise Violation(f"{job_id} is {history.state}, but the versions are those of {job_ids}")

    def _start_drivers(self) -> None:
        for job_id in sorted(self._commits.keys() - self._outcomes.keys()):
            self._start_process("driver", self._commits[job_id])

    def _start_vacuum(self) -> None:
        def run_vacuum(storage) -> None:
            with storage.open_directory(TABLE_PATH) as table:
                if log.list_versions(table, ""):
                    report = vacuum.remove_unneeded_files(table, math.inf)
                    self._world.counters["file removed by vacuum"] += report.removed_file_count

        self._start_process("vacuum", run_vacuum)

    def _pause_process(self) -> None:
        delay = self._kernel.record_delay(self._random.uniform(0, 3))
        self._random.choice(self._world.processes[-3:]).paused_until = self._kernel.now + delay
        self._start_drivers()

    def _kill_process(self) -> None:
        self._random.choice(self._world.processes[-3:]).is_alive = False
        self._start_drivers()

    def _unmount(self) -> None:
        self._random.choice(self._mounts[-3:]).unmounted_until = self._kernel.now + self._random.choice(
            [0.005, 0.02, 2]
        )

    def _lose_power(self) -> None:
        for process in (*self._world.processes, self._world.service.in_flight):
            process.is_alive = False
        self._world.service.in_flight = Process("io")
        self._world.file_system.lose_power(self._random)
        self._check_table()
        self._start_drivers()
