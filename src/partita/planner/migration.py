"""Plans an unfinished job of an earlier format version again, from its stored script and listings.

The driver runs this module as a process, with the storage directory and the job id as arguments.
"""

import os
import re
import sys
from collections.abc import Mapping, Sequence

import duckdb
from msgspec.structs import replace

from partita.duckdb_adapter.script import parse_script, parse_setup_statements
from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError
from partita.model.plan import InputFile, Source
from partita.model.plan_summary import SourceSummary
from partita.planner.planner import plan_job
from partita.sources.listing import match_glob
from partita.sources.resolve import resolve_source
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage


@translate_storage_errors()
def migrate_job(store: JobStore) -> None:
    """Changes the working directory of the process to the submitter's."""
    spec, summary, listings = store.read_spec(), store.read_plan_summary(), store.read_submitted_paths()
    submitted_paths = {path for listing in listings for path in listing}
    current_paths: set[str] = set()

    def resolve_submitted_source(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        source, listing = resolve_source(connection, function_name, paths, options)
        current_paths.update(file.path for file in listing)
        # A source that the plan does not read has no stored listing.
        listing = tuple(file for file in listing if file.path in submitted_paths) or listing
        return replace(source, file_count=len(listing)), listing

    os.chdir(_find_working_directory(summary.sources, listings))
    script = parse_script(spec.script)
    # The plan's statements hold the settings that came from the submitter's environment, such as the time zone.
    setup_statements = (*parse_setup_statements(";".join(summary.setup_statements)), *script.setup_statements)
    script = replace(
        script, setup_statements=setup_statements, output_path=spec.output_path, functions=summary.functions
    )
    job = plan_job(script, spec.settings, resolve_submitted_source)

    planned_paths = {file.path for listing in job.listings for file in listing}
    changed_paths = (submitted_paths - current_paths) | (planned_paths - submitted_paths)
    if not changed_paths:
        paths = list(planned_paths)
        modification_times = store.storage.run_parallel(os.path.getmtime, paths)
        changed_paths = {path for path, time in zip(paths, modification_times, strict=True) if time > spec.submitted_at}
    if changed_paths:
        raise PlanningError(f"input file {min(changed_paths)} has changed since. Run the script as a new job.")
    store.commit_migrated_job(job)


def _find_working_directory(sources: Sequence[SourceSummary], listings: Sequence[Sequence[str]]) -> str:
    """Format version 1 stores only the patterns as they were written, and the absolute paths that they matched."""
    candidates: set[str] | None = None
    for source, paths in zip(sources, listings, strict=True):
        # A description joins up to three patterns, which may themselves contain the separator.
        description = re.sub(r" and \d+ more$", "", source.description)
        patterns = {os.path.normpath(os.path.expanduser(text)) for text in (description, *description.split(", "))}
        for path in paths:
            if any(_match_pattern(pattern, path) for pattern in patterns if os.path.isabs(pattern)):
                continue
            parts = path.split("/")
            matches = {
                os.path.normpath("/".join(parts[:index]) or "/")
                for index in range(1, len(parts))
                if any(_match_pattern(pattern, "/".join(parts[index:])) for pattern in patterns)
            }
            if matches:
                candidates = matches if candidates is None else candidates & matches
                if len(candidates) == 1:
                    return candidates.pop()
    if candidates is not None:
        raise PlanningError("the directory of its relative paths is ambiguous. Run the script as a new job.")
    return "/"


def _match_pattern(pattern: str, path: str) -> bool:
    """pattern is a normalized glob or directory."""
    path = os.path.normpath(path)
    return pattern == "." or path.startswith(f"{pattern}/") or match_glob(pattern, path)


def main() -> None:
    storage_directory, job_id = sys.argv[1:]
    try:
        migrate_job(JobStore(PosixStorage(storage_directory), job_id))
    except PartitaError as error:
        print(error, file=sys.stderr)
        sys.exit(os.EX_TEMPFAIL if isinstance(error, StorageUnavailableError) else 1)


if __name__ == "__main__":
    main()
