"""Plans a request against one state of its output, and states what the commit must find there."""

import os
from collections.abc import Mapping, Sequence

import duckdb
import msgspec
import xxhash
from msgspec.structs import replace

from partita.client.permissions import check_permissions, read_output_umask
from partita.client.request import JobRequest
from partita.client.watchdog import check_not_abandoned
from partita.duckdb_adapter.script import Script
from partita.model.errors import PlanningError
from partita.model.job import JobSpec, Preconditions
from partita.model.plan import InputFile, PlannedJob, Source, TableSink
from partita.model.version import __version__
from partita.planner.planner import plan_job
from partita.sources.resolve import resolve_source
from partita.storage.commit_directory import read_commit_directory
from partita.storage.committer import get_committer
from partita.storage.output_manifest import read_applied_writes
from partita.storage.output_path import open_mount
from partita.storage.posix import PosixStorage
from partita.storage.submission import build_job_spec, generate_job_id


def read_output_head(storage: PosixStorage, request: JobRequest, script: Script) -> str:
    with open_mount(storage, script.output_path) as location:
        return get_committer(request.settings).read_head(*location)


def plan_request(storage: PosixStorage, request: JobRequest, script: Script, head: str) -> tuple[JobSpec, PlannedJob]:
    """The result is valid only if read_output_head returns head both before and after the call."""
    job, own_directories = _plan_sources(storage, request, script)
    earlier_writes = {}
    if own_directories:
        with open_mount(storage, script.output_path) as location:
            earlier_writes = read_applied_writes(*location)
    # Running such a request again after its commit would add its rows twice, update them twice or be refused.
    depends_on_output = bool(own_directories) or (request.settings.table is not None and not request.overwrite)
    return replace(
        _build_spec(request, job),
        request_digest=request.compute_digest(),
        input_digest=_hash_inputs(job, own_directories) if depends_on_output and request.job_id is None else "",
        preconditions=Preconditions(
            head if own_directories and request.settings.table is None else None,
            tuple(os.path.basename(member.output_path) for member in script.members),
        ),
        earlier_writes=earlier_writes,
    ), job


def _plan_sources(storage: PosixStorage, request: JobRequest, script: Script) -> tuple[PlannedJob, set[str]]:
    """Also returns the directories of the output that the query reads, even if the optimizer removes their scans."""
    directories: set[str] = set()
    latest_tables: list[Source] = []

    def resolve_and_record(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        source, listing = resolve_source(connection, function_name, paths, options)
        if source.table_path or (request.overwrite and request.settings.table is None):
            directories.update(file.path.rpartition("/")[0] for file in listing)
        directories.update(filter(None, [source.table_path]))
        if source.table_path and "version" not in map(str.lower, options):
            latest_tables.append(source)
        check_not_abandoned()
        return source, listing

    is_shared = read_commit_directory(storage) is None  # A local run removes its storage directory.
    job = plan_job(script, request.settings, resolve_and_record, has_state_directory=is_shared)
    if isinstance(job.plan.sink, TableSink):
        _check_read_versions(latest_tables, job.plan.sink)
    sink = replace(job.plan.sink, umask=read_output_umask(storage, script.output_path))
    job = replace(job, plan=replace(job.plan, sink=sink, submitter=check_permissions(storage, job)))
    prefix = f"{os.path.realpath(script.output_path)}/"
    return job, {path for path in directories if f"{os.path.realpath(path or '/')}/".startswith(prefix)}


def _check_read_versions(sources: Sequence[Source], sink: TableSink) -> None:
    for source in sources:
        is_output = os.path.realpath(source.table_path) == os.path.realpath(sink.path)
        if is_output and source.table_version != sink.table.version - 1:
            raise PlanningError(f"the table {sink.path} changed during planning. Repeat the command.")


def _hash_inputs(job: PlannedJob, own_directories: set[str]) -> str:
    listings = ([f for f in listing if os.path.dirname(f.path) not in own_directories] for listing in job.listings)
    inputs = [files for source, files in zip(job.plan.sources, listings, strict=True) if source.format != "table"]
    # The order of the sources depends on the join order.
    files = sorted({msgspec.msgpack.encode(file) for listing in inputs for file in listing})
    return xxhash.xxh3_128_hexdigest(b"".join(files))


def _build_spec(request: JobRequest, planned_job: PlannedJob) -> JobSpec:
    plan = planned_job.plan
    schemas = [(source.columns, source.options) for source in plan.sources]
    functions = [function.identity for function in request.functions]
    table = plan.sink.table.previous_entry_hash if isinstance(plan.sink, TableSink) else None
    # The setup statements hold settings that come from the environment, such as the time zone.
    identity = (schemas, () if plan.pins_clock else plan.setup_statements, functions, plan.sink.umask)
    return build_job_spec(
        request.job_id or generate_job_id(),
        request.script,
        request.settings,
        planned_job,
        partita_version=__version__,
        overwrite=request.overwrite,
        force=request.force,
        priority=request.priority,
        stall_timeout_seconds=request.stall_timeout_seconds,
        max_bad_files=request.max_bad_files,
        input_identity=xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode((identity, table))),
    )
