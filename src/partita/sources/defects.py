"""The evidence on which a job skips an input file, and by which it notices that the file has been restored."""

import os
import re
from array import array
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from pathlib import PurePath

import xxhash

from partita.files.posix.real_paths import read_file_mode
from partita.files.posix.revalidation import confirm_absence, revalidate_entry
from partita.files.posix.versions import build_version, parse_entry_id, parse_latest_time_ns
from partita.model.errors import PermanentTaskError
from partita.model.input_record import pack_hashes
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url
from partita.model.plan import InputFile, Plan
from partita.sources.replacement_check import find_absent_output
from partita.sources.versions import is_listed_version, read_metadata
from partita.storage.interface import translate_storage_errors

MISSING_DEFECT = "it is missing"
_CHANGE_TIME = re.compile(r" \((ctime \d+\.\d+|ETag \S+)\)\Z")


def append_change_time(path: str, defect: str) -> str:
    """A restore can keep a file's size and modification time, but not its change time. Raises OSError."""
    return defect if defect == MISSING_DEFECT else defect + _format_change_time(path)


@translate_storage_errors()
def hash_directories(paths: Iterable[str]) -> bytes:
    """Returns Plan.directory_hashes for the absolute paths of the listed files."""
    parents = {PurePath(item) for item in {path.rpartition("/")[0] or "/" for path in paths} if not is_object_url(item)}
    directories = {item for parent in parents for item in (parent, *parent.parents) if item.name}
    names = [str(item) for item in sorted(directories, key=lambda item: (len(item.parts), item.parts))]
    metadata = read_metadata(names, len(names), trusts_directories=True, skips_missing=True)
    return pack_hashes(_hash_directory(name, item.version) for name, item in metadata.items())


def is_defect_current(
    path: str, defect: str, listed_files: Sequence[InputFile], plan: Plan, job_directory: str
) -> bool:
    """False if the file has changed since defect was found, or if this machine cannot tell. Raises OSError."""
    if defect == MISSING_DEFECT:
        return _is_file_removed(path, listed_files, plan, job_directory)
    return not _CHANGE_TIME.search(defect) or defect.endswith(_format_change_time(path))


def check_bad_file_unchanged(path: str, defect: str) -> None:
    """Raises PermanentTaskError if this machine sees another file at path than the one in which defect was found.

    Nodes that share a stale mount agree with each other, so one contradiction outweighs any number of attempts.
    """
    with suppress(OSError):  # A machine that cannot see the file proves nothing.
        change_time = _format_change_time(path)
        if defect == MISSING_DEFECT or (_CHANGE_TIME.search(defect) and not defect.endswith(change_time)):
            raise PermanentTaskError(
                f"input file {path} was reported as unusable ({defect}), but has been restored, or the nodes see "
                "different files at this path. Check the mounts of the input on all nodes, and resume the job."
            )


def _find_existing_ancestor(path: str) -> PurePath:
    return next(parent for parent in PurePath(path).parents if read_file_mode(str(parent), follow_symlinks=False))


def _hash_directory(path: str, version: ObjectVersion) -> int:
    return xxhash.xxh3_64_intdigest(os.fsencode(f"{parse_entry_id(version)}:{path}"))


def _is_file_removed(path: str, listed_files: Sequence[InputFile], plan: Plan, job_directory: str) -> bool:
    """Tells a removed file from one that is being replaced, or whose file system is unmounted or in an earlier state.

    The directory that lacks the name must be the one that the client saw, and lead to another listed file on its own
    device. One descriptor serves all lookups, so a mount between them cannot mix two file systems.
    """
    if is_object_url(path):  # Another listed object shows that this node has the endpoint of the client.
        files = [file for file in listed_files if file.path.split("/", 3)[:3] == path.split("/", 3)[:3]]
        items = read_metadata([path, *(file.path for file in files)], skips_missing=True)
        return path not in items and any(f.path in items and items[f.path].version == f.planned_version for f in files)
    directory = _find_existing_ancestor(path)
    with suppress(FileNotFoundError, NotADirectoryError), ExitStack() as stack:
        descriptor = os.open(directory, os.O_PATH | os.O_DIRECTORY)  # Fails for a dangling symbolic link.  # noqa: TID251
        stack.callback(os.close, descriptor)
        device = (directory_status := os.fstat(descriptor)).st_dev
        if _hash_directory(str(directory), build_version(directory_status)) not in array("Q", plan.directory_hashes):
            return False
        # A snapshot of a file system has its inode numbers, but not the job directory, which is newer than the listing.
        if device != os.stat(job_directory).st_dev and not _has_later_file(directory, descriptor, path, listed_files):  # noqa: TID251
            return False
        for file in listed_files:
            with suppress(FileNotFoundError, ValueError):  # ValueError: the file is not below the directory.
                relative_path = PurePath(file.path).relative_to(directory)
                status = os.stat(relative_path, dir_fd=descriptor)  # noqa: TID251
                if status.st_dev == device and is_listed_version(file, plan.watermark_ns, build_version(status)):
                    name, *inner_names = PurePath(path).relative_to(directory).parts
                    # The last lookup shows an overwrite that has finished, and removed its marker, in between.
                    return not (inner_names and find_absent_output(path)) and confirm_absence(name, descriptor)
    return False


def _has_later_file(directory: PurePath, descriptor: int, path: str, listed_files: Sequence[InputFile]) -> bool:
    """Whether directory has a file that is newer than the one that it lacks, so that it once had that one too."""
    version = next((file.planned_version for file in listed_files if file.path == path), None)
    if version is None or PurePath(path).parent != directory:  # A directory may have arrived after its files' times.
        return False
    with ExitStack() as stack:
        stack.callback(os.close, listed_descriptor := os.open(".", os.O_RDONLY, dir_fd=descriptor))  # noqa: TID251
        entries = stack.enter_context(os.scandir(listed_descriptor))  # noqa: TID251
        changed_ns = parse_latest_time_ns(version)
        return any(entry.is_file() and entry.stat(follow_symlinks=False).st_ctime_ns > changed_ns for entry in entries)


def _format_change_time(path: str) -> str:
    if is_object_url(path):
        return f" (ETag {read_metadata([path])[path].version.token})"
    revalidate_entry(path)
    return " (ctime {}.{:09})".format(*divmod(os.stat(path).st_ctime_ns, 10**9))  # noqa: TID251
