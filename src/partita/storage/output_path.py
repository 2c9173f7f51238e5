"""Which paths a job may publish to, and which existing ones --overwrite may replace."""

import itertools
import os
import stat
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import PurePath

from partita.files.posix.real_paths import resolve_real_path
from partita.model.errors import PlanningError, UsageError
from partita.model.job import OUTPUT_MANIFEST_NAME, JobSpec, ManifestFile, OutputManifest
from partita.model.paths import is_object_url
from partita.storage import layout
from partita.storage.cluster import find_latest_epoch_number
from partita.storage.commit_directory import read_commit_directory
from partita.storage.delta.log import DATA_DIRECTORY, LOG_DIRECTORY
from partita.storage.interface import Storage, is_present, translate_storage_errors
from partita.storage.output_manifest import find_output_manifest, list_output_names, list_present_names, parse_writes
from partita.storage.posix import PosixStorage
from partita.storage.trees import select_tree


@translate_storage_errors()
def check_publishable(storage: PosixStorage, spec: JobSpec, check_existing: Callable[[Storage, JobSpec], None]) -> None:
    """Raise PlanningError unless one rename from the storage directory can publish to the job's output path."""
    output_path = spec.output_path
    real_output_path, real_storage_path = resolve_real_path(output_path), resolve_real_path(storage.directory)
    if os.path.commonpath([real_output_path, real_storage_path]) == real_output_path:
        raise PlanningError(f"output {output_path} contains the storage directory. Choose another output path.")
    relative_path = os.path.relpath(real_output_path, real_storage_path)
    is_result = layout.UNPUBLISHED_DIRECTORY_PATTERN.match(f"/{relative_path}")
    if layout.is_managed_name(relative_path.split("/")[0]) and not is_result:
        raise PlanningError(f"output {output_path} is in a directory that Partita manages. Choose another output path.")
    _check_storage_outside_table(storage, real_output_path)
    try:
        with open_nearest_ancestor(storage, output_path) as (ancestor, missing_names):
            if not missing_names:
                check_existing(ancestor, spec)
            ancestor_path = ancestor.resolve_path("")
    except (NotADirectoryError, PermissionError) as error:
        raise PlanningError(f"cannot create output {output_path}: {error.strerror}") from error
    if os.stat(ancestor_path).st_dev != os.stat(storage.directory).st_dev:
        raise PlanningError(
            f"output {output_path} is not on the file system of the storage directory {storage.directory}, "
            "so it cannot be published atomically. Choose an output path on that file system."
        )
    check_parent_writable(storage, output_path, "this user", partial(_is_created_parent, storage))


def _is_created_parent(storage: PosixStorage, directory: str) -> bool:
    """Whether a driver of another user created directory for a job whose umask denies the group to write there."""
    with suppress(FileNotFoundError, PermissionError, NotADirectoryError):
        epoch_path = storage.resolve_path(layout.get_epoch_path(find_latest_epoch_number(storage)))
        status = os.stat(directory)
        is_marked = stat.S_ISDIR(status.st_mode) and status.st_mode & (stat.S_ISVTX | stat.S_IWGRP) == stat.S_ISVTX
        return is_marked and os.geteuid() != status.st_uid == os.stat(epoch_path).st_uid
    return False


@translate_storage_errors()
def check_parent_writable(
    storage: Storage, output_path: str, process_name: str, is_skipped: Callable[[str], bool] = lambda _: False
) -> None:
    """Raise PlanningError unless this process may write to the nearest existing ancestor that is not skipped."""
    if is_object_url(output_path):
        return
    with storage.open_directory("") as root:
        for ancestor in PurePath(output_path).parents:
            with suppress(FileNotFoundError):
                with suppress(PermissionError, NotADirectoryError):
                    if storage.is_writable(str(ancestor)):
                        return
                root.get_info(layout.JOBS_DIRECTORY)  # Raises if the file system is not mounted.
                if ancestor != ancestor.parent and is_skipped(str(ancestor)):
                    continue
                raise PlanningError(
                    f"cannot create output {output_path}: {process_name} has no write permission for {ancestor}"
                )


@translate_storage_errors()
def check_committed_output(storage: Storage, output_path: str, job_id: str, commit_id: str) -> None:
    """Raise UsageError unless output_path still holds every file of the commit."""

    def is_intact(file: ManifestFile) -> bool:
        directory.revalidate(file.path)
        with suppress(FileNotFoundError):
            return directory.get_info(file.path).size_bytes == file.size_bytes
        return False

    storage.revalidate(f"{output_path}/{OUTPUT_MANIFEST_NAME}")
    manifest = find_output_manifest(storage, output_path)
    if manifest is None:
        change = "was removed"
    elif manifest.commit_id != commit_id:
        write = parse_writes(manifest).get(job_id)
        if write and not write.is_replaced and manifest.job_id != job_id:  # The later jobs have updated its rows.
            return
        change = f"was replaced by job {manifest.job_id}"
    else:
        with storage.open_directory(output_path) as directory:
            results = directory.run_parallel(is_intact, manifest.files)
        if all(results):
            return
        change = f"has lost the file {manifest.files[results.index(False)].path}"
    raise UsageError(
        f"job id {job_id} was committed earlier, but its output {output_path} {change}. Choose another --job-id."
    )


@contextmanager
def open_mount(storage: Storage, output_path: str) -> Iterator[tuple[Storage, str]]:
    """Yield the open storage directory, and the output's path relative to it.

    During a remount, an absolute path gives ENOENT although it exists. This one works, or raises another error. A URL
    stays as it is.
    """
    if is_object_url(output_path):
        yield storage, output_path
        return
    with translate_storage_errors(), storage.open_directory(storage_path := storage.get_real_path("")) as root:
        root.get_info(layout.JOBS_DIRECTORY)  # Raises if the file system is not mounted.
        yield root, os.path.relpath(storage.get_real_path(output_path), storage_path)


def is_output_present(storage: Storage, output_path: str) -> bool:
    """Also returns True for an inaccessible path, whose next use reports the error."""
    with open_mount(storage, output_path) as (root, path):
        try:
            return is_present(select_tree(root, path), path)
        except (NotADirectoryError, PermissionError) as error:
            return isinstance(error, PermissionError)


@contextmanager
def open_output_parent(storage: Storage, output_path: str, read_umask: Callable[[], int]) -> Iterator[Storage]:
    """Create and open the parent of output_path. Raises PlanningError if it is in an output or a table.

    A table's data directory is allowed, because its versions are published there.

    An output has its manifest from the moment that it appears, so a directory without one never becomes an output, and
    the check holds for as long as the caller uses the open directory instead of its path.
    """
    with ExitStack() as stack:
        directory, missing_names = stack.enter_context(open_nearest_ancestor(storage, output_path, DATA_DIRECTORY))
        for name, child_name in itertools.pairwise([*missing_names, os.path.basename(output_path)]):
            storage.get_info(layout.JOBS_DIRECTORY)  # Raises if the file system is not mounted.
            directory.create_directory(name, read_umask())
            directory.sync_directory("")
            directory = stack.enter_context(_open_ancestor(directory, name, output_path))
            if child_name != DATA_DIRECTORY:
                _check_not_table(directory, output_path)
        yield directory


def check_replaceable(parent: Storage, name: str, spec: JobSpec) -> OutputManifest | None:
    """Return the manifest of the output at the job's output path, and None for an empty directory.

    Raises PlanningError if the job may not replace it, and FileNotFoundError if it is absent.
    """
    parent.revalidate(name)
    manifest, names, member_names = None, [name], spec.preconditions.member_names
    if parent.get_info(name).is_directory:
        with parent.open_directory(name) as directory:
            manifest, names = find_output_manifest(directory, ""), directory.list_directory("")
            if manifest is not None:
                names = list(list_present_names(directory, "", manifest))
    if not names:
        return None
    if manifest is None:
        reason = "it already exists and only a Partita output can be replaced. Remove it or choose another path."
    elif any(file.row_count and file.path.count("/") > bool(manifest.members) for file in manifest.files):
        # DuckDB and PyArrow list one directory at a time and skip an absent one.
        reason = (
            "it already exists and has partition directories, so a reader that lists it during the replacement could "
            "get part of the rows. Write to a new path, such as one with the date, or remove it while nothing reads it."
        )
    elif added_names := set(names) - list_output_names(manifest):
        reason = f"it already exists and holds {min(added_names)}, which is not in its manifest. Move or remove that."
    elif member_names and (other_names := {n.partition("/")[0] for n in names} - {OUTPUT_MANIFEST_NAME, *member_names}):
        reason = f"it holds {min(other_names)}, which this script does not write. Move that or choose another path."
    elif spec.preconditions.commit_id not in (None, manifest.commit_id):
        reason = f"job {manifest.job_id} has replaced the output that this job read. Run it again under a new job id."
    elif not spec.force and manifest.user not in ("", spec.user):
        reason = f"it belongs to {manifest.user}. Use --force to replace it."
    else:
        return manifest
    raise PlanningError(f"cannot overwrite {spec.output_path}: {reason}")


@contextmanager
def open_nearest_ancestor(
    storage: Storage, output_path: str, table_child_name: str = ""
) -> Iterator[tuple[Storage, list[str]]]:
    """Yield the deepest existing ancestor, and the names from there to the parent.

    output_path may pass through a table only by its entry table_child_name.
    """
    names = [*PurePath(storage.get_real_path(os.path.dirname(output_path))).parts, os.path.basename(output_path)]
    with ExitStack() as stack:
        directory = storage
        with suppress(FileNotFoundError):
            while len(names) > 1:
                directory = stack.enter_context(_open_ancestor(directory, names[0], output_path))
                if names[1] != table_child_name:
                    _check_not_table(directory, output_path)
                del names[0]
        yield directory, names[:-1]


@contextmanager
def _open_ancestor(parent: Storage, name: str, output_path: str) -> Iterator[Storage]:
    """The new files would join an enclosing output's rows."""
    parent.revalidate(name)
    with parent.open_directory(name) as directory:
        if find_output_manifest(directory, "") is not None:
            raise PlanningError(
                f"output {output_path} is inside the Partita output {parent.resolve_path(name)}. "
                "Choose another output path."
            )
        yield directory


def _check_not_table(ancestor: Storage, output_path: str) -> None:
    """Another program's vacuum of an enclosing table would delete the new files."""
    if is_present(ancestor, LOG_DIRECTORY):
        table_path = os.path.normpath(ancestor.resolve_path(""))
        raise PlanningError(f"output {output_path} is inside the Delta table {table_path}. Choose another output path.")


def _check_storage_outside_table(storage: PosixStorage, output_path: str) -> None:
    """A table of key=value directories is read with a ** glob, which would find staged and replaced files."""
    table_root = next(parent for parent in PurePath(output_path).parents if "=" not in parent.name)
    is_partition = "=" in os.path.relpath(output_path, table_root)
    is_storage_inside = PurePath(resolve_real_path(storage.directory)).is_relative_to(table_root)
    if is_partition and is_storage_inside and read_commit_directory(storage) is None:
        raise PlanningError(
            f"output {output_path} is a partition of {table_root}, which contains the storage directory, so a reader "
            "of all partitions could find unpublished files. Give the partitions a directory of their own."
        )


def check_existing_output(parent: Storage, spec: JobSpec) -> None:
    name = os.path.basename(spec.output_path)
    if spec.overwrite:
        with suppress(FileNotFoundError):
            check_replaceable(parent, name, spec)
        return
    parent.revalidate(name)
    if is_present(parent, name):
        raise PlanningError(
            f"output {spec.output_path} already exists. Remove it, choose another path or use --overwrite."
        )
