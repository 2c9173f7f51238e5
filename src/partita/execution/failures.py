"""Translates the exceptions of DuckDB, PyArrow and the operating system into the errors of partita.model.errors."""

from partita.duckdb_adapter.error_texts import ErrorCause, find_error_cause, remove_query_excerpt, shorten_message
from partita.duckdb_adapter.file_system import restore_paths
from partita.execution.arrow.cursor import MISNUMBERED_ROW_MESSAGE
from partita.execution.context import TaskContext
from partita.execution.spill import build_disk_error
from partita.model.errors import (
    InputFileError,
    IntegrityError,
    PartitaError,
    PermanentTaskError,
    SpillLimitError,
    StorageUnavailableError,
    TaskMemoryError,
)
from partita.udf.calls import call_state


def classify_error(error: Exception, context: TaskContext) -> PartitaError | None:
    """Returns None for an exception that is not expected, which the worker reports as a crash."""
    if isinstance(error, PartitaError):
        return error
    if function_error := call_state.find_error(str(error)):
        return function_error
    if isinstance(error, MemoryError):
        return TaskMemoryError(f"an allocation failed: {error}")
    message = remove_query_excerpt(restore_paths(str(error)))
    if message.endswith(MISNUMBERED_ROW_MESSAGE):
        return IntegrityError(MISNUMBERED_ROW_MESSAGE)
    if cause := find_error_cause(error):
        return _classify_duckdb_error(cause, message, context)
    if isinstance(error, OSError) and error.errno is not None:  # PyArrow also raises OSError for faults in memory.
        return _build_file_system_error(message, context)
    return None


def _classify_duckdb_error(cause: ErrorCause, message: str, context: TaskContext) -> PartitaError:
    if cause == "memory":
        return TaskMemoryError(message.splitlines()[0])
    if cause == "spill_limit":
        detail = message.splitlines()[0].partition(": ")[2]
        return SpillLimitError(f"the disk of the spill directory {context.spill_directory} is full: {detail}")
    if cause == "system_call":
        return _build_file_system_error(message, context)
    return InputFileError(message) if cause == "decoder" else PermanentTaskError(shorten_message(message))


def _build_file_system_error(message: str, context: TaskContext) -> PartitaError:
    return build_disk_error(message) if str(context.spill_directory) in message else StorageUnavailableError(message)
