"""Plans a request against one state of its output, and states what the commit must find there."""

import itertools
import os
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

import duckdb
import msgspec
import xxhash
from msgspec.structs import replace

from partita.binding.front_end import has_file_variable, list_reader_calls
from partita.client.errors import JobIdRequiredError
from partita.client.permissions import check_permissions, get_credentials, read_output_umask
from partita.client.request import JobRequest
from partita.client.watchdog import check_not_abandoned
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.reader_options import infer_reader_name
from partita.duckdb_adapter.script import Script
from partita.model.errors import PlanningError
from partita.model.input_record import (
    InputLocation,
    InputRecord,
    compute_set_digest,
    hash_excluded_directory,
    hash_input_file,
    pack_hashes,
)
from partita.model.job import JobSpec, OutputManifest, Preconditions
from partita.model.plan import InputFile, PlannedJob, Source, TableSink
from partita.model.version import __version__
from partita.planner.planner import plan_job
from partita.sources.defects import hash_directories
from partita.sources.listing import get_listing_format, make_absolute
from partita.sources.output_patterns import may_match_output
from partita.sources.output_reads import find_commit_names, select_output_directories, select_output_files
from partita.sources.resolve import resolve_source
from partita.sources.resolved_inputs import ResolvedInputs, list_input_files
from partita.sources.versions import compute_input_digest
from partita.storage.commit_directory import read_commit_directory
from partita.storage.committer import get_committer
from partita.storage.delta.log import list_versions
from partita.storage.interface import translate_storage_errors
from partita.storage.layout import SCRATCH_DIRECTORY
from partita.storage.output_manifest import find_current_manifest, parse_writes
from partita.storage.output_path import open_mount
from partita.storage.posix import PosixStorage
from partita.storage.submission import build_job_spec, generate_job_id
from partita.storage.trees import open_tree

_TABLE_FORMAT = "delta"
_MAX_RECORDED_PATTERN_COUNT = 1000
"""A longer list names single files, and would make the record as large as the listing."""


class PlannedRequest(NamedTuple):
    spec: JobSpec
    job: PlannedJob
    input_record: InputRecord


class _ResolvedSource(NamedTuple):
    source: Source
    listing: Sequence[InputFile]
    """Before the optimizer has removed files."""


def read_output_head(storage: PosixStorage, request: JobRequest, script: Script) -> str:
    with open_mount(storage, script.output_path) as location:
        return get_committer(request.settings).read_head(*location)


def plan_request(
    storage: PosixStorage, request: JobRequest, script: Script, head: str, umask: int | None = None
) -> PlannedRequest:
    """The result is valid only if read_output_head returns head both before and after the call."""
    umask = read_output_umask(storage, script.output_path) if umask is None else umask
    job, sources = _plan_sources(storage, request, script, umask)
    replaces_files = request.overwrite and request.settings.table is None
    manifest = None
    if replaces_files:
        with open_mount(storage, script.output_path) as location:
            manifest = find_current_manifest(*location)
    files = [file for source, listing in sources if source.table_path or request.overwrite for file in listing]
    table_paths = [item.source.table_path for item in sources if item.source.table_path]
    own_paths = _find_own_paths(files, table_paths, script.output_path, manifest)
    # The patterns count too, because an absent output matches none.
    is_table, listed_paths = request.settings.table is not None, {file.path for file in files}
    # A file with the name of an output's file may be that file, on a mount that generates its inode numbers.
    reads_output = bool(own_paths or (manifest and find_commit_names(files, manifest))) or (
        request.overwrite
        and any(may_match_output(item.source, script, is_table=is_table, other_paths=listed_paths) for item in sources)
    )
    if reads_output and request.overwrite and request.job_id is None:
        raise JobIdRequiredError(f"the script reads {script.output_path}, which it replaces. Such an update in place")
    read_files = _omit_own_files(_list_read_files(job), own_paths)
    hashes, watermark_ns = set(map(hash_input_file, read_files)), job.plan.watermark_ns
    spec = replace(
        _build_spec(request, job),
        request_digest=request.compute_digest(),
        input_set_digest=compute_input_digest(read_files, watermark_ns) if watermark_ns else compute_set_digest(hashes),
        input_watermark_ns=watermark_ns,
        output_commit_id=head if replaces_files else "",
        preconditions=Preconditions(
            head if reads_output and replaces_files else None,
            tuple(os.path.basename(member.output_path) for member in script.members),
        ),
    )
    if reads_output and manifest is not None:
        spec = replace(spec, earlier_writes={key: write.format_text() for key, write in parse_writes(manifest).items()})
    locations = dict.fromkeys(location for item in sources for location in _list_locations(item))
    hashes.update(map(hash_excluded_directory, _find_excluded_directories(sources, job)))
    return PlannedRequest(spec, job, InputRecord(tuple(locations), pack_hashes(hashes), watermark_ns))


def list_request_inputs(
    storage: PosixStorage, request: JobRequest, script: Script, record: InputRecord | None
) -> list[InputFile]:
    """Returns the files that a new job of request would read, apart from those of its output.

    A committed script may no longer plan, as after its input was archived. The result then has all files that
    the locations of record or its readers match, outside the directories that the recorded job has excluded.
    """
    locations = dict.fromkeys(record.locations if record else ())
    resolved_inputs = ResolvedInputs()

    def add_locations(function_name: str | None, paths: Sequence[str]) -> None:
        if function_name:
            file_format = _TABLE_FORMAT if function_name == "delta_scan" else get_listing_format(function_name)
            locations.update((InputLocation(file_format, make_absolute(path)), None) for path in paths)

    def resolve_and_record(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        if function_name != "delta_scan":  # Only here are the paths known that a variable computes from files.
            add_locations(function_name, paths)
        check_not_abandoned()
        return resolve_source(connection, function_name, paths, options, resolved_inputs)

    try:
        files = _list_read_files(plan_job(script, request.settings, resolve_and_record))
    except PlanningError:
        for call in list_reader_calls(script):
            if call.paths and "version" not in dict(call.options):
                add_locations(call.function_name or infer_reader_name(call.paths[0]), call.paths)
        files = list(_list_location_files(locations))
        files = record.omit_excluded_files(files) if record else files
    with open_mount(storage, script.output_path) as location:
        manifest = None if request.settings.table else find_current_manifest(*location)
    return _omit_own_files(files, _find_own_paths(files, (), script.output_path, manifest))


def _plan_sources(
    storage: PosixStorage, request: JobRequest, script: Script, umask: int
) -> tuple[PlannedJob, list[_ResolvedSource]]:
    """Also returns every source of the script, even if the optimizer removes its scans."""
    sources: list[_ResolvedSource] = []
    latest_tables: list[Source] = []
    # A variable reads its files before the watermark, and the plan of shards must not depend on a sample of sizes.
    needs_versions = has_file_variable(script) or request.settings.shard_count
    resolved_inputs = ResolvedInputs(script.output_path, storage.resolve_path(SCRATCH_DIRECTORY), not needs_versions)
    resolved_inputs.skips_lost_files = not request.settings.shard_count

    def resolve_and_record(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        source, listing = resolve_source(connection, function_name, paths, options, resolved_inputs)
        sources.append(_ResolvedSource(source, listing))
        if source.table_path and "version" not in map(str.lower, options):
            latest_tables.append(source)
        check_not_abandoned()
        return source, listing

    is_shared = read_commit_directory(storage) is None  # A local run removes its storage directory.
    job = plan_job(script, request.settings, resolve_and_record, has_state_directory=is_shared)
    while resolved_inputs.synchronize():
        sources.clear()
        latest_tables.clear()
        job = plan_job(script, request.settings, resolve_and_record, has_state_directory=is_shared)
    if isinstance(job.plan.sink, TableSink):
        _check_read_versions(latest_tables, job.plan.sink)
    sink = replace(job.plan.sink, umask=umask)
    read_job = job.omit_key_checks()
    plan = replace(
        job.plan,
        sink=sink,
        submitter=check_permissions(storage, read_job),
        key_check_reader=get_credentials() if is_shared and len(read_job.listings) < len(job.listings) else None,
        watermark_ns=resolved_inputs.watermark_ns,
        directory_hashes=hash_directories(file.path for listing in read_job.listings for file in listing),
    )
    return replace(job, plan=plan), sources


def _find_own_paths(
    files: Sequence[InputFile], table_paths: Iterable[str], output_path: str, manifest: OutputManifest | None
) -> set[str]:
    """Returns the directories of the output among those of files and table_paths, and the paths of its files."""
    if not (directories := {*(os.path.dirname(file.path) for file in files), *table_paths}):
        return set()
    own_files = select_output_files(files, output_path, manifest) if manifest else set()
    return select_output_directories(directories, output_path) | own_files


def _omit_own_files(files: list[InputFile], own_paths: set[str]) -> list[InputFile]:
    if not own_paths:
        return files
    return [file for file in files if file.path not in own_paths and os.path.dirname(file.path) not in own_paths]


def _list_read_files(job: PlannedJob) -> list[InputFile]:
    listings = zip(job.plan.sources, job.listings, strict=True)
    read_listings = (files for source, files in listings if not (source.is_replaced_table or source.is_fully_pruned))
    return [*itertools.chain.from_iterable(read_listings), *job.variable_files]


def _find_excluded_directories(sources: Sequence[_ResolvedSource], job: PlannedJob) -> set[str]:
    """Returns the key=value directories of which job reads no file."""
    listed = {file.path.rpartition("/")[0] for item in sources for file in item.listing if "=" in file.path}
    return listed - {file.path.rpartition("/")[0] for file in _list_read_files(job)} if listed else listed


def _list_locations(item: _ResolvedSource) -> list[InputLocation]:
    source = item.source
    if source.table_path:
        return [] if source.has_explicit_version else [InputLocation(_TABLE_FORMAT, source.table_path)]
    if source.call is None or len(source.call.patterns) > _MAX_RECORDED_PATTERN_COUNT:
        return []
    return [InputLocation(get_listing_format(source.call.function_name), path) for path in source.call.patterns]


def _list_location_files(locations: Iterable[InputLocation]) -> Iterator[InputFile]:
    patterns_by_format: dict[str, list[str]] = {}
    for location in locations:
        patterns_by_format.setdefault(location.format, []).append(location.pattern)
    for path in patterns_by_format.pop(_TABLE_FORMAT, ()):
        with translate_storage_errors(), borrow_database() as connection:
            if list_versions(open_tree(path), path):
                yield from resolve_source(connection, "delta_scan", [path], {})[1]
    for file_format, patterns in patterns_by_format.items():
        yield from list_input_files(file_format, patterns, allows_removed_files=True).files


def _check_read_versions(sources: Sequence[Source], sink: TableSink) -> None:
    for source in sources:
        is_output = bool(select_output_directories([source.table_path], sink.path))
        if is_output and source.table_version != sink.table.version - 1:
            raise PlanningError(f"the table {sink.path} changed during planning. Repeat the command.")


def _build_spec(request: JobRequest, planned_job: PlannedJob) -> JobSpec:
    planned_job = planned_job.omit_key_checks()
    plan = planned_job.plan
    schemas = [(source.columns, source.options) for source in plan.sources]
    functions = [function.identity for function in request.functions]
    table = plan.sink.table.previous_entry_hash if isinstance(plan.sink, TableSink) else None
    # The setup statements hold settings that come from the environment, such as the time zone.
    settings = () if plan.pins_clock else plan.setup_statements
    identity = (schemas, settings, functions, plan.sink.umask, *planned_job.variable_hashes)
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
