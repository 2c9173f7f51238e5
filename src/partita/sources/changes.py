"""Finds the input files that were replaced since a job was submitted, and whether its plan still fits them."""

from collections.abc import Mapping, Sequence

from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.front_end import has_file_variable
from partita.duckdb_adapter.script import parse_script
from partita.model.errors import PlanningError
from partita.model.plan import FileVersion, PlannedJob, Source
from partita.model.plan_summary import ListedFile
from partita.sources.input_files import add_versions
from partita.sources.resolve import resolve_source
from partita.sources.versions import find_changes, read_file_statuses
from partita.storage.interface import translate_storage_errors


class ChangedInputError(PlanningError):
    """More than the content of some files has changed, so the script must run as a new job."""

    def __init__(self, path: str, reason: str) -> None:
        super().__init__(f"input file {path} has changed, and {reason}. Run the script as a new job.")


@translate_storage_errors()
def find_replaced_files(job: PlannedJob, script_text: str) -> dict[str, FileVersion]:
    """Returns the current version of each listed file that has another one. Tasks report those that are missing."""
    replaced_files: dict[str, FileVersion] = {}
    for source, listing in zip(job.plan.sources, job.listings, strict=True):
        if source.call is None or source.format == "table":  # The files of a table never change.
            continue
        statuses = read_file_statuses([file.path for file in listing], source.max_directory_entry_count)
        paths = find_changes(listing, statuses, source.listed_ns)
        changes = {file.path: s.version for file, s in zip(listing, statuses, strict=True) if s and file.path in paths}
        if changes:
            _check_source_unchanged(source, list(changes))
        replaced_files |= changes
    if replaced_files and job.plan.pins_clock and has_file_variable(parse_script(script_text)):
        raise ChangedInputError(min(replaced_files), "SET VARIABLE may have read its earlier content")
    return replaced_files


def find_changed_paths(job: PlannedJob, submitted_files: Mapping[str, ListedFile], submitted_at: float) -> set[str]:
    """Returns the input files of job that a job of an earlier format version lacks, or has in another version."""
    return {
        file.path
        for source, listing in zip(job.plan.sources, job.listings, strict=True)
        if source.format != "table"
        for file in add_versions(listing)
        if file.path not in submitted_files
        or not submitted_files[file.path].is_unchanged(file.planned_version, submitted_at)
    }


def _check_source_unchanged(source: Source, changed_paths: Sequence[str]) -> None:
    for path in source.schema_versions.keys() & changed_paths:
        raise ChangedInputError(path, "the schema was detected in it")
    assert source.call is not None
    with borrow_database() as connection:
        current, _ = resolve_source(connection, source.call.function_name, source.call.patterns, source.call.options)
    assert current.call is not None
    if current.call.path_digest != source.call.path_digest:
        raise ChangedInputError(changed_paths[0], f"{source.description} now matches other files")
    if current.columns != source.columns:
        raise ChangedInputError(changed_paths[0], f"so has the schema of {source.description}")
