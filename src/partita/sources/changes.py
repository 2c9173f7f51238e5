"""Finds the input files that were replaced since a job was submitted, and whether its plan still fits them."""

import io
from collections.abc import Callable, Iterable, Sequence, Set

import xxhash

from partita.binding.front_end import has_file_variable
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.script import parse_script
from partita.files.interface import ObjectMetadata
from partita.files.parallel import run_parallel
from partita.files.stores import select_store
from partita.files.streams import open_stream
from partita.model.errors import PlanningError
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url
from partita.model.plan import InputFile, PlannedJob, Source
from partita.model.task import FileSnapshot
from partita.sources.resolve import resolve_source
from partita.sources.versions import is_listed_version, read_metadata, wait_until_settled
from partita.storage.delta.log import list_versions
from partita.storage.interface import translate_storage_errors
from partita.storage.trees import open_tree

PathFilter = Callable[[str], bool]
_TRAILER_BYTES = 8
"""A Parquet file ends with the length of its metadata and a magic number."""


class ChangedInputError(PlanningError):
    """More than the content of some files has changed, so the script must run as a new job."""

    def __init__(self, path: str, reason: str) -> None:
        super().__init__(f"input file {path} has changed, and {reason}. Run the script as a new job.")


@translate_storage_errors()
def find_replaced_files(
    job: PlannedJob, script_text: str, read_snapshots: Callable[[], Iterable[FileSnapshot]], is_suspect: PathFilter
) -> dict[str, ObjectVersion]:
    """Returns the current version of each listed file that has another one. Tasks report those that are missing.

    read_snapshots returns those that the job has committed, the latest last. is_suspect selects the files for which
    a weak version is not enough, because the check of a saved task's last reads may have failed.
    """
    job = job.omit_key_checks()
    sources = [item for item in zip(job.plan.sources, job.listings, strict=True) if not item[0].is_replaced_table]
    changes: dict[str, ObjectMetadata] = {}
    for source, listing in sources:
        changes |= _read_changed_files(source, listing, job.plan.watermark_ns)
    weak_paths = {file.path for _, listing in sources for file in listing if _has_weak_version(file)}
    changes |= _find_restored_files(sorted(filter(is_suspect, weak_paths - changes.keys())), read_snapshots)
    if not changes:
        return {}
    try:
        _check_sources_unchanged(sources, changes.keys())
    except ChangedInputError:
        files = [file for _, listing in sources for file in listing if file.path in changes]
        snapshots = {item.path: item for item in read_snapshots() if item.path in changes and item.token}
        results = run_parallel(lambda file: _is_unwritten(file, snapshots.get(file.path), changes[file.path]), files)
        written_paths = {file.path for file, is_unwritten in zip(files, results, strict=True) if not is_unwritten}
        if written_paths:
            _check_sources_unchanged(sources, written_paths)
    if job.plan.pins_clock and has_file_variable(parse_script(script_text)):
        raise ChangedInputError(min(changes), "SET VARIABLE may have read its earlier content")
    return {path: item.version for path, item in changes.items()}


def has_later_version(source: Source) -> bool:
    """Whether source is a Delta table of which a new job would read another version."""
    if not source.table_path or source.has_explicit_version:
        return False
    storage = open_tree(source.table_path)
    return max(list_versions(storage, storage.directory), default=-1) != source.table_version


def _read_changed_files(source: Source, listing: Sequence[InputFile], watermark_ns: int) -> dict[str, ObjectMetadata]:
    files = {file.path: file for file in listing}

    def read_changed_files(paths: list[str]) -> dict[str, ObjectMetadata]:
        metadata = read_metadata(paths, source.max_directory_entry_count, skips_missing=True)
        return {
            path: item
            for path, item in metadata.items()
            if not is_listed_version(files[path], watermark_ns, item.version)
        }

    changed_files = read_changed_files(list(files))
    wait_until_settled(changed_files.values())
    changed_files = read_changed_files(list(changed_files))
    for path, item in changed_files.items():
        if (table_file := files[path].table_file) and table_file.size_bytes != item.version.size_bytes:
            raise ChangedInputError(path, "the log of its table states another size")
    return changed_files


def _has_weak_version(file: InputFile) -> bool:
    return file.planned_version == file.planned_version.weaken() if file.planned_version else bool(file.footer_hash)


def _find_restored_files(
    paths: Iterable[str], read_snapshots: Callable[[], Iterable[FileSnapshot]]
) -> dict[str, ObjectMetadata]:
    """Returns the files with another change time than in a snapshot, on a store that reports writes late."""
    metadata = read_metadata([path for path in paths if not is_object_url(path)], skips_missing=True)
    metadata = {path: item for path, item in metadata.items() if select_store(path).may_miss_write(path, item.version)}
    return {
        snapshot.path: item
        for snapshot in (read_snapshots() if metadata else ())
        if (item := metadata.get(snapshot.path)) and snapshot.strong_token not in ("", item.version.token)
    }


def _is_unwritten(file: InputFile, snapshot: FileSnapshot | None, current: ObjectMetadata) -> bool:
    """Tells chmod or a new hard link from a rewrite that has restored the size and the modification time."""
    earlier_version = file.planned_version or (snapshot.version if snapshot else None)
    if earlier_version is None or earlier_version.weaken() != current.version.weaken():
        return False
    if snapshot and snapshot.footer_hash:
        with open_stream(file.path) as stream:
            stream.seek(-_TRAILER_BYTES, io.SEEK_END)
            stream.seek(-_TRAILER_BYTES - int.from_bytes(stream.read(4), "little"), io.SEEK_END)
            return xxhash.xxh3_64_hexdigest(stream.read()) == snapshot.footer_hash
    return file.attribute_hash not in (None, current.attribute_hash)


def _check_sources_unchanged(sources: Sequence[tuple[Source, Sequence[InputFile]]], written_paths: Set[str]) -> None:
    """Rows may have moved between a written file and a file of any source that its listing lacks."""
    for source, listing in sources:
        paths = written_paths & {file.path for file in listing}
        _check_source_unchanged(source, paths, min(paths or written_paths))


def _check_source_unchanged(source: Source, changed_paths: Set[str], reported_path: str) -> None:
    """changed_paths are the written files of source. reported_path may belong to another source."""
    if source.call is None:
        if has_later_version(source):
            raise ChangedInputError(reported_path, f"the table {source.description} has another latest version")
        return
    options = source.call.options
    if source.options.get("hive_partitioning") == "false":  # The absolute patterns may add key=value directories.
        options = options | {"hive_partitioning": "false"}
    with borrow_database() as connection:
        current, _ = resolve_source(connection, source.call.function_name, source.call.patterns, options)
    assert current.call is not None
    if current.call.path_digest != source.call.path_digest or len(current.dangling_paths) > len(source.dangling_paths):
        raise ChangedInputError(reported_path, f"{source.description} now matches other files")
    has_other_dialect = source.is_text and current.options != source.options
    if changed_paths and (current.columns != source.columns or has_other_dialect):
        raise ChangedInputError(reported_path, f"so has the schema of {source.description}")
