"""Links output files into a staging directory, and checks them. Paths are relative to the job directory."""

import errno
import posixpath
from collections.abc import Collection, Iterable, Mapping
from contextlib import suppress

import xxhash

from partita.model.assignment import StagingDirectory
from partita.model.errors import PartitaError
from partita.model.task import OutputFile
from partita.storage import layout
from partita.storage.cleanup import remove_entries
from partita.storage.commit_directory import link_glob_guards
from partita.storage.interface import Storage, list_if_present
from partita.storage.records import read_recomputable_record, read_unless_lost

_SAMPLE_FILE_COUNT = 64
"""The attempts have verified their files. A sample finds a later loss of 5% of them with a probability of 96%."""
_MAX_CHECKSUMMED_OUTPUT_BYTES = 16 << 20
"""Of a larger output, the driver reads only footers (journal/bugs/bug-damaged-output-page.md)."""


class LostOutputFilesError(PartitaError):
    """These files are missing, unreadable or have the wrong size or footer, so their tasks must run again."""

    def __init__(self, paths: tuple[str, ...]) -> None:
        super().__init__(f"{len(paths)} output files are lost or damaged, among them {paths[0]}")
        self.paths = paths


def link_files(job_directory: Storage, staging: StagingDirectory, files: Mapping[str, OutputFile]) -> None:
    """files are by name. One that is missing is skipped, and so are all once the commit has claimed staging."""
    staging_path = staging.path

    def link_file(name: str) -> None:
        with suppress(FileExistsError, FileNotFoundError):  # A name identifies its content.
            try:
                job_directory.link(files[name].path, f"{staging_path}/{name}")
            except FileNotFoundError:
                _create_partition(job_directory, staging_path, name)
                job_directory.link(files[name].path, f"{staging_path}/{name}")

    # A cached entry would lead a late attempt into the published output. If the permit exists, so do the files before
    # the driver removes the permit, after which it removes those of losing attempts.
    try:
        if not _has_link_permit(job_directory, staging.commit_id):
            return
        _link_text_guards(job_directory, staging_path, files)
    except FileNotFoundError:
        return
    job_directory.run_parallel(link_file, list(files), is_latency_bound=True)
    with suppress(FileNotFoundError):
        job_directory.run_parallel(job_directory.sync_directory, list_directories(staging_path, files))


def complete_directory(
    job_directory: Storage, staging_path: str, files: Mapping[str, OutputFile], obsolete_names: Collection[str]
) -> None:
    """Make the directory hold exactly files. Raises LostOutputFilesError, and OSError if it holds something else."""
    if obsolete_names:
        remove_entries(job_directory, staging_path, list(obsolete_names))
    directories = list_directories("", files)
    listings = job_directory.run_parallel(
        lambda path: list_if_present(job_directory, staging_path + path), directories, is_latency_bound=True
    )
    prefixes = (f"{path}/"[1:] for path in directories)
    listed_names = {prefix + name for prefix, names in zip(prefixes, listings, strict=True) for name in names}
    if unexpected_names := listed_names.difference(files, (path[1:] for path in directories)):
        raise OSError(errno.ENOTEMPTY, "the staging directory holds an unexpected entry", min(unexpected_names))
    new_names = [name for name in files if name not in listed_names]
    linked_names = [name for name in files if name in listed_names]
    _link_text_guards(job_directory, staging_path, new_names)
    partitions = {posixpath.dirname(name): name for name in new_names}
    job_directory.run_parallel(
        lambda name: _create_partition(job_directory, staging_path, name),
        [partitions[path] for path in sorted(partitions.keys() - listed_names - {""})],
        is_latency_bound=True,
    )
    is_small = sum(file.size_bytes for file in files.values()) <= _MAX_CHECKSUMMED_OUTPUT_BYTES
    has_content = _has_checksum if is_small and len(files) <= _SAMPLE_FILE_COUNT else _has_footer

    def find_lost_paths(names: list[str]) -> list[str]:
        def is_intact(name: str) -> bool:
            file, target = files[name], f"{staging_path}/{name}"
            is_linked = name in listed_names or _link_or_move_file(job_directory, file.path, target)
            return is_linked and has_content(job_directory, target, file)

        results = job_directory.run_parallel(is_intact, names, is_latency_bound=True)
        return [files[name].path for name, result in zip(names, results, strict=True) if not result]

    step = max(1, -(-len(linked_names) // _SAMPLE_FILE_COUNT))
    if lost_paths := find_lost_paths(new_names + linked_names[::step]):
        del linked_names[::step]
        raise LostOutputFilesError((*lost_paths, *find_lost_paths(linked_names)))


def list_directories(root: str, names: Iterable[str]) -> list[str]:
    """Return root and the partition directories of names in it, each after its parent."""
    directories = {root}
    for partition in {name.rpartition("/")[0] for name in names}:
        while partition:
            directories.add(f"{root}/{partition}")
            partition = posixpath.dirname(partition)
    return sorted(directories)


def _has_link_permit(job_directory: Storage, commit_id: str) -> bool:
    """No cache can answer an rmdir, and one that fails on the permit's entry costs the file service no change."""
    try:
        job_directory.remove_directory(layout.format_link_permit_name(commit_id))
    except OSError as error:
        if error.errno in (errno.ENOTEMPTY, errno.EEXIST):
            return True
        if error.errno != errno.ENOENT:
            raise
    return False


def _get_guard_path(staging_path: str) -> str:
    return posixpath.join(posixpath.dirname(staging_path), layout.GUARD_DIRECTORY)


def _link_text_guards(job_directory: Storage, staging_path: str, names: Iterable[str]) -> None:
    """A file in a partition gets its guard from _create_partition."""
    guard_names = layout.list_text_guard_names(name for name in names if "/" not in name)
    link_glob_guards(job_directory, _get_guard_path(staging_path), guard_names)


def _create_partition(job_directory: Storage, staging_path: str, file_name: str) -> None:
    """The guard is mirrored, because a glob such as **/day=*/*.parquet matches only files in such a directory."""
    guard_path = _get_guard_path(staging_path)
    guard_names = [layout.GLOB_GUARD_NAME, *layout.list_text_guard_names([file_name])]
    for path in list_directories("", [file_name])[1:]:
        job_directory.create_directory(guard_path + path)
        link_glob_guards(job_directory, guard_path, (f"{path[1:]}/{name}" for name in guard_names))
        job_directory.create_directory(staging_path + path)


def _link_or_move_file(job_directory: Storage, source: str, target: str) -> bool:
    """Return False if source is missing."""
    try:
        try:
            job_directory.link(source, target)
        except PermissionError:  # Linux links another user's file only if this user may write to it.
            job_directory.rename(source, target)
    except FileExistsError:
        pass
    except FileNotFoundError:
        return False
    return True


def _has_checksum(job_directory: Storage, path: str, file: OutputFile) -> bool:
    content = read_unless_lost(job_directory, lambda: job_directory.read_file(path, use_cache=False))
    return xxhash.xxh3_64_hexdigest(content or b"") == file.checksum


def _has_footer(job_directory: Storage, path: str, file: OutputFile) -> bool:
    """A lost write can leave the size, but hardly the footer, which comes last."""
    footer = read_recomputable_record(job_directory, path, file.size_bytes - file.footer_bytes)
    return xxhash.xxh3_64_hexdigest(footer or b"") == file.footer_hash
