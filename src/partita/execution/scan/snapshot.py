"""Checks that an input file is still the version that the job's snapshot has recorded."""

from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager

from partita.execution.context import TaskContext
from partita.execution.parquet.footer import ParquetFooter, fetch_footer
from partita.execution.read_errors import track_read
from partita.files.interface import FileReader, VersionMismatchError
from partita.files.stores import select_store
from partita.model.errors import BadFileError, DeniedFileError, InputFileError, StorageUnavailableError
from partita.model.object_version import ObjectVersion
from partita.model.task import FileSnapshot
from partita.sources.defects import MISSING_DEFECT
from partita.sources.versions import read_metadata
from partita.storage.mount_points import check_mounted


@contextmanager
def open_unchanged(snapshot: FileSnapshot, context: TaskContext) -> Iterator[tuple[FileReader, ParquetFooter]]:
    """Opens a Parquet file and checks that it has the version and the footer of the snapshot."""
    with open_version(snapshot.path, snapshot.version, context) as reader:
        with translate_input_errors(snapshot.path, context), track_read(snapshot.path):
            footer = fetch_footer(reader.fill_pages, snapshot.size_bytes, snapshot.row_groups.size_bytes)
        if footer.compute_hash() != snapshot.footer_hash:
            raise VersionMismatchError(snapshot.path, "its Parquet footer differs")
        yield reader, footer


@contextmanager
def open_version(path: str, version: ObjectVersion, context: TaskContext) -> Iterator[FileReader]:
    """Translates the errors of the open only."""
    with ExitStack() as stack:
        with translate_input_errors(path, context), track_read(path):
            reader = stack.enter_context(select_store(path).open_file(path, version))
        yield reader


def verify_unchanged(
    versions: Sequence[tuple[str, ObjectVersion]], context: TaskContext, max_directory_entry_count: int = 0
) -> None:
    """Called after the last read, because a file may be rewritten while a task reads it."""
    if not versions:
        return
    with translate_input_errors(versions[0][0], context):
        metadata = read_metadata([path for path, _ in versions], max_directory_entry_count)
    for path, version in versions:
        select_store(path).check_version(path, version, metadata[path].version)


@contextmanager
def translate_input_errors(path: str, context: TaskContext) -> Iterator[None]:
    """path is for an error that names no file."""
    try:
        yield
    except ValueError as error:
        raise BadFileError({path: str(error)}) from error
    except OSError as error:
        path = error.filename if isinstance(error.filename, str) and error.filename2 is None else path
        # After an unmount every path is absent, including the job directory.
        is_permanent = isinstance(error, FileNotFoundError | PermissionError | IsADirectoryError)
        error_type = InputFileError if is_permanent and context.job_directory.is_dir() else StorageUnavailableError
        if error_type is InputFileError and isinstance(error, FileNotFoundError):
            check_mounted(path)
            raise BadFileError({path: MISSING_DEFECT}) from error
        if error_type is InputFileError and isinstance(error, PermissionError):
            error_type = DeniedFileError
        raise error_type(f"input file {path} is unreadable: {error.strerror}") from error
