"""Plans an unfinished job of an earlier format version again, from its stored script and listings.

The driver runs this module as a process, with the storage directory and the job id as arguments.
"""

import os
import re
import sys
from collections.abc import Iterator, Mapping, Sequence

import duckdb
import msgspec
from msgspec.structs import replace

from partita.duckdb_adapter.script import parse_script, parse_setup_statements
from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError
from partita.model.job import Resumption
from partita.model.plan import InputFile, Source
from partita.model.plan_summary import ListedFile, SinkSummary, SourceSummary
from partita.planner.planner import plan_job
from partita.sources.changes import find_changed_paths
from partita.sources.input_files import add_versions
from partita.sources.listing import match_glob
from partita.sources.resolve import resolve_source
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage


@translate_storage_errors()
def migrate_job(store: JobStore) -> None:
    """Changes the working directory of the process to the submitter's."""
    spec, summary, inputs = store.read_spec(), store.read_plan_summary(), store.read_submitted_inputs()
    submitted_files = {file.path: file for _, listing in inputs for file in listing}
    current_paths: set[str] = set()

    def resolve_submitted_source(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        if function_name == "delta_scan":
            options = {**_find_table_version(summary.sources, paths[0]), **options}
        source, listing = resolve_source(connection, function_name, paths, options)
        current_paths.update(file.path for file in listing)
        if spec.settings.sampled_file_share is None:  # The stored listing of a sample must not be sampled again.
            # A source that the plan does not read has no stored listing.
            listing = tuple(file for file in listing if file.path in submitted_files) or listing
        return replace(source, file_count=len(listing)), listing

    os.chdir(_find_working_directory(inputs))
    script = parse_script(spec.script)
    # The plan's statements hold the settings that came from the submitter's environment, such as the time zone.
    setup_statements = (*parse_setup_statements(";".join(summary.setup_statements)), *script.setup_statements)
    members = tuple(
        replace(member, output_path=f"{spec.output_path}/{os.path.basename(member.output_path)}")
        for member in script.members
    )
    script = replace(script, setup_statements=setup_statements, functions=summary.functions)
    script = replace(script, output_path=spec.output_path, members=members)
    job = plan_job(script, spec.settings, resolve_submitted_source)
    job = replace(job, listings=tuple(map(add_versions, job.listings)))

    if msgspec.convert(job.plan.sink, SinkSummary, from_attributes=True).table != summary.sink.table:
        raise PlanningError(f"the table {spec.output_path} has changed since. Run the script as a new job.")
    # New constants may select other rows than the submission's, or rows that the stored listing lacks.
    if job.plan.pins_clock:
        raise PlanningError(
            "the clock, random values or a variable from a file would differ from those of the submission. "
            "Run the script as a new job."
        )
    paths = (submitted_files.keys() - current_paths) | find_changed_paths(job, submitted_files, spec.submitted_at)
    # Resuming accepts replaced files, unless their rows may have moved to or from another path.
    is_resumed = any(isinstance(decision, Resumption) for decision in store.read_history().decisions)
    if paths and not (is_resumed and current_paths == submitted_files.keys()):
        raise PlanningError(f"input file {min(paths)} has changed since. Run the script as a new job.")
    plan = replace(job.plan, sink=replace(job.plan.sink, umask=summary.sink.umask), submitter=summary.submitter)
    store.commit_migrated_job(replace(job, plan=plan))


def _find_table_version(sources: Sequence[SourceSummary], path: str) -> dict[str, str]:
    """Returns the option of delta_scan for the latest version that the job read of the table."""
    matches = (re.fullmatch(re.escape(path) + r" at version (\d+)", source.description) for source in sources)
    versions = [match[1] for match in matches if match]
    return {"version": max(versions, key=int)} if versions else {}


def _find_working_directory(inputs: Sequence[tuple[SourceSummary, Sequence[ListedFile]]]) -> str:
    """A plan stores only the patterns as they were written, and the absolute patterns or paths that they stood for."""
    candidates: set[str] | None = None
    for source, listing in inputs:
        # A description joins up to three patterns, which may themselves contain the separator.
        description = re.sub(r" (and \d+ more|at version \d+)$", "", source.description)
        patterns = {os.path.normpath(os.path.expanduser(text)) for text in (description, *description.split(", "))}
        for matches in _list_directory_candidates(source, listing, patterns):
            if matches:
                candidates = matches if candidates is None else candidates & matches
                if len(candidates) == 1:
                    return candidates.pop()
    if candidates is not None:
        raise PlanningError("the directory of its relative paths is ambiguous. Run the script as a new job.")
    return "/"


def _list_directory_candidates(
    source: SourceSummary, listing: Sequence[ListedFile], patterns: set[str]
) -> Iterator[set[str]]:
    """Each set that is not empty holds the working directory."""
    for absolute_pattern in source.call.patterns if source.call else ():
        yield {
            re.sub(r"\[(.)\]", r"\1", directory)
            for directory, rest in _list_splits(absolute_pattern)
            if os.path.normpath(rest) in patterns
        }
    for path in [source.table_path] if source.table_path else (file.path for file in listing):
        if not any(_match_pattern(pattern, path) for pattern in patterns if os.path.isabs(pattern)):
            yield {
                directory
                for directory, rest in _list_splits(path)
                if any(_match_pattern(pattern, rest) for pattern in patterns)
            }


def _list_splits(path: str) -> list[tuple[str, str]]:
    """Returns each division of an absolute path into a directory and a relative path."""
    return [(os.path.normpath(path[: match.end()]), path[match.end() :]) for match in re.finditer("/+", path)]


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
