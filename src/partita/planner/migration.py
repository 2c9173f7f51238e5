"""Plans an unfinished job of an earlier release again, from its stored script and listings.

The driver runs this module as a process, with the storage directory and the job id as arguments.
"""

import os
import re
import stat
import sys
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import duckdb
import msgspec
from msgspec.structs import replace

from partita.duckdb_adapter.script import Script, parse_script, parse_setup_statements
from partita.duckdb_adapter.session_settings import MACHINE_SETTINGS
from partita.model.errors import PartitaError, PlanningError, StorageUnavailableError
from partita.model.job import JobSpec, Resumption
from partita.model.plan import Column, InputFile, Source
from partita.model.plan_summary import ListedFile, PlanSummary, SinkSummary, SourceSummary
from partita.model.table import HIDDEN_COLUMN_PREFIX
from partita.planner.planner import plan_job
from partita.sources.changes import ChangedInputError, find_changed_paths, has_later_version
from partita.sources.listing import match_glob
from partita.sources.output_patterns import may_match_output
from partita.sources.resolve import describe_paths, resolve_source
from partita.sources.versions import read_file_statuses
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.interface import translate_storage_errors
from partita.storage.job_store import JobStore
from partita.storage.posix import PosixStorage
from partita.storage.real_paths import read_file_mode, resolve_real_path

_SubmittedInputs = Sequence[tuple[SourceSummary, Sequence[ListedFile]]]
_HOME_PREFIX = "~/"
_DATASET_NAME = re.compile(r"\b(dataset_[0-9a-f]{16})\b\s*(\.?)")


class _ChangedMeaningError(PlanningError):
    def __init__(self, cause: str) -> None:
        super().__init__(f"{cause}. Run the script as a new job.")


@translate_storage_errors()
def migrate_job(store: JobStore) -> None:
    """Changes the working directory and the home directory of the process to the submitter's."""
    spec, summary, inputs = store.read_spec(), store.read_plan_summary(), store.read_submitted_inputs()
    if summary.functions:
        raise _ChangedMeaningError("its stored Python functions may have other global values than the submitter's")
    submitted_files = {file.path: file for _, listing in inputs for file in listing}
    current_paths: set[str] = set()
    script = _restore_script(spec, summary)
    has_read_output = spec.preconditions.commit_id is not None or any(
        path.startswith(f"{spec.output_path}/") for path in submitted_files
    )
    lacks_precondition = spec.overwrite and not spec.settings.table and not has_read_output
    if lacks_precondition:
        _refuse_output_links(list(submitted_files), spec.output_path)

    def resolve_submitted_source(
        connection: duckdb.DuckDBPyConnection, function_name: str, paths: Sequence[str], options: Mapping[str, str]
    ) -> tuple[Source, tuple[InputFile, ...]]:
        reads_latest_version = function_name == "delta_scan" and "version" not in map(str.lower, options)
        if reads_latest_version:
            options = {**_find_table_version(summary.sources, paths[0]), **options}
        if function_name == "delta_scan" and (table_path := _find_table_path(summary.sources, paths[0])):
            source, listing = resolve_source(connection, function_name, [table_path], options)
            source = replace(source, description=paths[0] + source.description.removeprefix(table_path))
        else:
            _restore_base_directories(summary.sources, paths)
            source, listing = resolve_source(connection, function_name, paths, options)
        if lacks_precondition and may_match_output(source, script):
            raise _ChangedMeaningError(
                f"its input covers {spec.output_path}, which was absent, so it could replace rows of another job"
            )
        if reads_latest_version:
            source = replace(source, has_explicit_version=False)
        current_paths.update(file.path for file in listing)
        later_paths = _select_later_paths([file.path for file in listing if file.path not in submitted_files], spec)
        _check_schema(source, summary.sources, has_later_files=bool(later_paths))
        # An older file that the stored listing lacks stays, and fails the job unless a filter prunes it again.
        listing = tuple(file for file in listing if file.path not in later_paths) or listing
        return replace(source, file_count=len(listing)), listing

    os.chdir(_find_base_directory(inputs, is_home=False))
    os.environ["HOME"] = _find_base_directory(inputs, is_home=True)
    job = plan_job(script, spec.settings, resolve_submitted_source)

    _check_sink(msgspec.convert(job.plan.sink, SinkSummary, from_attributes=True), summary.sink)
    # New constants may select other rows than the submission's, or rows that the stored listing lacks.
    if job.plan.pins_clock:
        raise _ChangedMeaningError(
            "the clock, random values or a variable from a file would differ from those of the submission"
        )
    paths = (submitted_files.keys() - current_paths) | find_changed_paths(job, submitted_files, spec.submitted_at)
    paths.update(_list_changed_unversioned_paths(inputs))
    # Resuming accepts replaced files, unless their rows may have moved to or from another path.
    is_resumed = any(isinstance(decision, Resumption) for decision in store.read_history().decisions)
    if paths and not (is_resumed and current_paths == submitted_files.keys()):
        raise _ChangedMeaningError(f"input file {min(paths)} has changed since, or was not in the job's listing")
    for source in filter(has_later_version, job.plan.sources if paths else ()):
        raise ChangedInputError(min(paths), f"the table {source.description} has another latest version")
    planned_paths = {file.path for listing in job.listings for file in listing}
    if spec.settings.sampled_file_share is not None and planned_paths != submitted_files.keys():
        raise _ChangedMeaningError("its sample would have other files")
    plan = replace(job.plan, sink=replace(job.plan.sink, umask=summary.sink.umask), submitter=summary.submitter)
    store.commit_migrated_job(replace(job, plan=plan))


def _restore_script(spec: JobSpec, summary: PlanSummary) -> Script:
    """The plan stores only the final value of each setting, which may have come from the submitter's machine."""
    script = parse_script(spec.script)
    for query in (*(item.body for item in script.setup_statements), *(item.query for item in script.outputs)):
        _refuse_ambiguous_dataset_names(query)
    has_variable = False
    for statement in script.setup_statements:
        has_variable |= statement.kind == "variable"
        if has_variable and statement.kind == "setting" and statement.name.lower() in MACHINE_SETTINGS:
            raise _ChangedMeaningError(f"a variable may depend on the submitter's {statement.name}, which is unknown")
    settings = parse_setup_statements(";".join(summary.setup_statements))
    machine_settings = (statement for statement in settings if statement.name.lower() in MACHINE_SETTINGS)
    members = tuple(
        replace(member, output_path=f"{spec.output_path}/{os.path.basename(member.output_path)}")
        for member in script.members
    )
    script = replace(script, setup_statements=(*machine_settings, *script.setup_statements))
    return replace(script, output_path=spec.output_path, members=members)


def _refuse_ambiguous_dataset_names(query: str) -> None:
    """The Python API gave equal datasets one name, so a column qualified by it may have meant another of its uses."""
    uses = Counter(_DATASET_NAME.findall(query))
    if any(dot and uses[name, ""] > 1 for name, dot in uses):
        raise _ChangedMeaningError("its query may have confused two equal datasets")


def _refuse_output_links(paths: Sequence[str], output_path: str) -> None:
    prefix = f"{resolve_real_path(output_path)}/"
    for path in paths:
        if stat.S_ISLNK(read_file_mode(path, follow_symlinks=False)) and resolve_real_path(path).startswith(prefix):
            raise _ChangedMeaningError(f"its input {path} links to its output, so it could replace rows of another job")


def _select_later_paths(paths: Sequence[str], spec: JobSpec) -> set[str]:
    statuses = zip(paths, read_file_statuses(paths), strict=True)
    return {path for path, status in statuses if status is None or status.changed_ns > spec.submitted_at * 1e9}


def _check_schema(source: Source, submitted_sources: Sequence[SourceSummary], has_later_files: bool) -> None:
    """Detection has seen the current files, among them those that the job does not read."""

    def is_read_alike(submitted: SourceSummary) -> bool:
        if source.columns != submitted.columns:
            return False
        if has_later_files and source.format != "parquet":
            return (source.options, source.schema_paths) == (submitted.options, submitted.schema_paths)
        return True

    candidates = [submitted for submitted in submitted_sources if submitted.description == source.description]
    if candidates and not any(map(is_read_alike, candidates)):
        raise _ChangedMeaningError(f"the schema or dialect of {source.description} may have changed since")


def _check_sink(sink: SinkSummary, submitted: SinkSummary) -> None:
    if sink.table != submitted.table:
        raise _ChangedMeaningError(f"the table {sink.path} has changed since")
    if _list_visible_columns(sink) != _list_visible_columns(submitted):
        raise _ChangedMeaningError(f"the columns of {sink.path} would differ from those of the submission")


def _list_visible_columns(sink: SinkSummary) -> list[Column]:
    columns = (column for output in sink.members or [sink] for column in output.columns)
    return [column for column in columns if not column.name.startswith(HIDDEN_COLUMN_PREFIX)]


def _list_changed_unversioned_paths(inputs: _SubmittedInputs) -> Iterator[str]:
    """For most files of a large listing, format version 3 stored only the time and the inode of their directory."""
    for source, listing in inputs:
        files = [file for file in listing if file.directory_inode and not file.planned_version]
        directories = sorted({os.path.dirname(file.path) for file in files})
        inodes = {path: os.stat(path).st_ino for path in directories if os.path.isdir(path)}
        for file, status in zip(files, read_file_statuses([file.path for file in files]), strict=True):
            is_in_same_directory = inodes.get(os.path.dirname(file.path)) == file.directory_inode
            if status is None or status.changed_ns > source.listed_ns or not is_in_same_directory:
                yield file.path


def _find_table_version(sources: Sequence[SourceSummary], path: str) -> dict[str, str]:
    """Returns the option of delta_scan for the latest version that the job read of the table."""
    versions = [match[1] for source in sources if (match := _match_table(source, path))]
    return {"version": max(versions, key=int)} if versions else {}


def _find_table_path(sources: Sequence[SourceSummary], path: str) -> str:
    """The stored path is normalized, so it does not reveal the working directory of a path such as "../table"."""
    return next((source.table_path for source in sources if _match_table(source, path)), "")


def _match_table(source: SourceSummary, path: str) -> re.Match[str] | None:
    return re.fullmatch(re.escape(path) + r" at version (\d+)", source.description)


def _restore_base_directories(sources: Sequence[SourceSummary], paths: Sequence[str]) -> None:
    """Corrects _find_base_directory, which cannot pair the paths of a list with their absolute patterns."""
    calls = {source.call for source in sources if source.call and source.description == describe_paths(paths)}
    if len(calls) != 1:
        return
    for path, pattern in zip(paths, calls.pop().patterns, strict=False):
        if pattern.endswith(f"/{path}"):
            os.chdir(_unescape_glob(pattern.removesuffix(path)))
        elif f"{path}/".startswith(_HOME_PREFIX) and pattern.endswith(path[1:]):
            os.environ["HOME"] = pattern.removesuffix(path[1:])


def _unescape_glob(pattern: str) -> str:
    return re.sub(r"\[(.)\]", r"\1", pattern)


def _find_base_directory(inputs: _SubmittedInputs, is_home: bool) -> str:
    """Returns the directory at which the patterns with "~" start, or else the relative ones.

    A plan stores only the patterns as they were written, and the absolute patterns or paths that they stood for.
    """
    candidates: set[str] | None = None
    for source, listing in inputs:
        # A description joins up to three patterns, which may themselves contain the separator.
        description = re.sub(r" (and \d+ more|at version \d+)$", "", source.description)
        texts = (text for text in (description, *description.split(", ")) if text.startswith(_HOME_PREFIX) == is_home)
        patterns = {os.path.normpath(text.removeprefix(_HOME_PREFIX)) for text in texts}
        for matches in _list_directory_candidates(source, listing, patterns):
            if matches:
                candidates = matches if candidates is None else candidates & matches
                if len(candidates) == 1:
                    return candidates.pop()
    if candidates is not None:
        raise _ChangedMeaningError("the directory of its relative paths is ambiguous")
    return "/"


def _list_directory_candidates(
    source: SourceSummary, listing: Sequence[ListedFile], patterns: set[str]
) -> Iterator[set[str]]:
    """Each set that is not empty holds the base directory."""
    for absolute_pattern in source.call.patterns if source.call else ():
        yield {_unescape_glob(directory) for directory in _list_prefixes(absolute_pattern, patterns)}
    if source.table_path:
        yield _list_prefixes(source.table_path, patterns)
        return
    for file in listing:
        if not any(_match_pattern(pattern, file.path) for pattern in patterns if os.path.isabs(pattern)):
            yield {
                directory
                for directory, rest in _list_splits(file.path)
                if any(_match_pattern(pattern, rest) for pattern in patterns)
            }


def _list_prefixes(path: str, relative_paths: set[str]) -> set[str]:
    """Returns the directories from which one of relative_paths leads to path."""
    return {directory for directory, rest in _list_splits(f"{path}/") if os.path.normpath(rest) in relative_paths}


def _list_splits(path: str) -> list[tuple[str, str]]:
    """Returns each division of an absolute path into a directory and a relative path."""
    return [(os.path.normpath(path[: match.end()]), path[match.end() :]) for match in re.finditer("/+", path)]


def _match_pattern(pattern: str, path: str) -> bool:
    """pattern is a normalized glob or directory."""
    path = os.path.normpath(path)
    return pattern == "." or path.startswith(f"{pattern}/") or match_glob(pattern, path)


def main() -> None:
    storage_directory, job_id, *identity_texts = sys.argv[1:]
    storage = PosixStorage(storage_directory, *map(DirectoryIdentity.parse_text, identity_texts))
    try:
        migrate_job(JobStore(storage, job_id))
    except PartitaError as error:
        print(error, file=sys.stderr)
        sys.exit(os.EX_TEMPFAIL if isinstance(error, StorageUnavailableError) else 1)


if __name__ == "__main__":
    main()
