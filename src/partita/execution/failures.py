"""Translates the exceptions of DuckDB, PyArrow and the operating system into the errors of partita.model.errors."""

from partita.duckdb_adapter.error_texts import ErrorCause, find_error_cause, remove_query_excerpt
from partita.duckdb_adapter.file_system import restore_paths
from partita.execution.context import TaskContext
from partita.model.errors import (
    InputFileError,
    LocalDiskError,
    PartitaError,
    PermanentTaskError,
    StorageUnavailableError,
    TaskMemoryError,
)
from partita.sources.reader import SCHEMA_PATH_PREFIX


def classify_error(error: Exception, context: TaskContext, input_paths: list[str]) -> PartitaError | None:
    """Returns None for an exception that is not expected, which the worker reports as a crash."""
    if isinstance(error, MemoryError):
        return TaskMemoryError(f"an allocation failed: {error}")
    message = remove_query_excerpt(restore_paths(str(error)))
    if cause := find_error_cause(error):
        return _classify_duckdb_error(cause, message, context, input_paths)
    if isinstance(error, OSError):
        return _build_file_system_error(message, context)
    return None


def _classify_duckdb_error(
    cause: ErrorCause, message: str, context: TaskContext, input_paths: list[str]
) -> PartitaError:
    if cause == "memory":
        return TaskMemoryError(message.splitlines()[0])
    if cause == "system_call":
        return _build_file_system_error(message, context)
    if not input_paths:
        return PermanentTaskError(message)
    if SCHEMA_PATH_PREFIX in message or any(path in message for path in input_paths):
        return InputFileError(message)
    others = f" or one of the {len(input_paths) - 1} files after it" if len(input_paths) > 1 else ""
    error_type = InputFileError if cause == "decoder" else PermanentTaskError
    return error_type(f"{message}\nwhile reading {input_paths[0]}{others}")


def _build_file_system_error(message: str, context: TaskContext) -> PartitaError:
    return LocalDiskError(message) if str(context.spill_directory) in message else StorageUnavailableError(message)
