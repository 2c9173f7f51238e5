"""Which paths a job may publish to, and which existing ones --overwrite may replace."""

import os
from contextlib import suppress
from pathlib import PurePath

from partita.model.errors import CorruptRecordError, FormatVersionError, PartitaError, PlanningError
from partita.model.job import JobSpec
from partita.storage import layout
from partita.storage.commit_directory import find_table_root, read_commit_directory
from partita.storage.interface import Storage, is_present, translate_storage_errors
from partita.storage.output_manifest import read_output_manifest
from partita.storage.posix import PosixStorage


@translate_storage_errors()
def check_output_path(storage: PosixStorage, output_path: str, overwrite: bool) -> None:
    """Raise PlanningError unless one rename from the storage directory can publish to the absolute output_path."""
    real_output_path, real_storage_path = os.path.realpath(output_path), os.path.realpath(storage.directory)
    if os.path.commonpath([real_output_path, real_storage_path]) == real_output_path:
        raise PlanningError(f"output {output_path} contains the storage directory. Choose another output path.")
    relative_path = os.path.relpath(real_output_path, real_storage_path)
    top_level_name = relative_path.split("/")[0]
    is_managed = top_level_name in layout.TOP_LEVEL_DIRECTORIES or top_level_name.startswith(
        layout.JOB_DIRECTORY_PREFIX
    )
    if is_managed and not relative_path.startswith(layout.RESULT_PREFIX):
        raise PlanningError(f"output {output_path} is in a directory that Partita manages. Choose another output path.")
    _check_outside_other_outputs(storage, real_output_path)
    _check_storage_outside_table(storage, real_output_path)
    ancestor = os.path.dirname(output_path)
    try:
        if is_present(storage, output_path):
            _check_existing_output(storage, output_path, overwrite)
        while not is_present(storage, ancestor):
            ancestor = os.path.dirname(ancestor)
    except (NotADirectoryError, PermissionError) as error:
        raise PlanningError(f"cannot create output {output_path}: {error.strerror}") from error
    if os.stat(ancestor).st_dev != os.stat(storage.directory).st_dev:
        raise PlanningError(
            f"output {output_path} is not on the file system of the storage directory {storage.directory}, "
            "so it cannot be published atomically. Choose an output path on that file system."
        )
    if not _is_writable(ancestor):
        raise PlanningError(f"cannot create output {output_path}: no write permission for {ancestor}")


def find_overwrite_refusal(storage: Storage, output_path: str) -> str | None:
    """Return why output_path cannot be replaced, or None. Raises FileNotFoundError if it is absent."""
    names = storage.list_directory(output_path) if storage.get_info(output_path).is_directory else None
    if names and layout.OUTPUT_MANIFEST_NAME in names and any("=" in name for name in names):
        # DuckDB and PyArrow list one directory at a time and skip an absent one.
        return (
            "it already exists and has partition directories, so a reader that lists it during the replacement could "
            "get part of the rows. Write to a new path, such as one with the date, or remove it while nothing reads it."
        )
    if names is None or (names and not _is_flat_output(names)):
        return "it already exists and only a Partita output can be replaced. Remove it or choose another path."
    return None


def find_owner_refusal(storage: Storage, spec: JobSpec) -> str | None:
    """Return why the job's user may not replace the output, or None."""
    with suppress(CorruptRecordError, FormatVersionError):
        manifest = None if spec.force else read_output_manifest(storage, spec.output_path)
        if manifest is not None and manifest.user not in ("", spec.user):
            return f"it belongs to {manifest.user}. Use --force to replace it."
    return None


def _is_writable(directory: str) -> bool:
    """os.access also returns False for an I/O error, so a denial counts only if it recurs after a successful call."""
    for _ in range(2):
        if os.access(directory, os.W_OK | os.X_OK):
            return True
        os.stat(directory)
    return False


def _check_outside_other_outputs(storage: Storage, output_path: str) -> None:
    """The new files would join the enclosing output's rows, and overwriting that output would delete them."""
    for ancestor in PurePath(output_path).parents:
        with suppress(PartitaError):
            if read_output_manifest(storage, str(ancestor)) is not None:
                break
    else:
        return
    raise PlanningError(f"output {output_path} is inside the Partita output {ancestor}. Choose another output path.")


def _check_storage_outside_table(storage: PosixStorage, output_path: str) -> None:
    """A table of key=value directories is read with a ** glob, which would find staged and replaced files."""
    table_root = find_table_root(output_path)
    is_partition = "=" in os.path.relpath(output_path, table_root)
    is_storage_inside = PurePath(os.path.realpath(storage.directory)).is_relative_to(table_root)
    if is_partition and is_storage_inside and read_commit_directory(storage) is None:
        raise PlanningError(
            f"output {output_path} is a partition of {table_root}, which contains the storage directory, so a reader "
            "of all partitions could find unpublished files. Give the partitions a directory of their own."
        )


def _check_existing_output(storage: Storage, output_path: str, overwrite: bool) -> None:
    if not overwrite:
        raise PlanningError(f"output {output_path} already exists. Remove it, choose another path or use --overwrite.")
    with suppress(FileNotFoundError):  # Another job is replacing it.
        if refusal := find_overwrite_refusal(storage, output_path):
            raise PlanningError(f"cannot overwrite {output_path}: {refusal}")


def _is_flat_output(names: list[str]) -> bool:
    """Other programs also write a _manifest.json, so that name alone does not identify an output."""
    return layout.OUTPUT_MANIFEST_NAME in names and any(map(layout.OUTPUT_FILE_PATTERN.fullmatch, names))
