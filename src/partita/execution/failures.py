"""Translates the exceptions of DuckDB, PyArrow and the operating system into the errors of partita.model.errors."""

import errno
import os
import re

import duckdb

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

_DECODER_ERROR_PREFIXES = ("IO Error: ", "Invalid Error: ", "TProtocolException")
_ERROR_PREFIX = re.compile(r"([A-Za-z][A-Za-z ]*) Error: ")
_QUERY_EXCERPT = re.compile(r"\s*\nLINE \d+: .*", re.DOTALL)
_SYSTEM_MESSAGES = (*map(os.strerror, errno.errorcode), "No files found that match")
"""DuckDB also reports corrupt content as an IO Error, but then without one of these."""


def classify_error(error: Exception, context: TaskContext, input_paths: list[str]) -> PartitaError | None:
    """Returns None for an exception that is not expected, which the worker reports as a crash."""
    if isinstance(error, MemoryError):
        return TaskMemoryError(f"an allocation failed: {error}")
    message = _QUERY_EXCERPT.sub("", restore_paths(str(error))).strip()
    # An error in a streamed result reaches Python as an OSError with DuckDB's text and no errno.
    is_streamed = isinstance(error, OSError) and error.errno is None and _ERROR_PREFIX.match(message) is not None
    if isinstance(error, duckdb.Error) or is_streamed:
        return _classify_duckdb_error(message, context, input_paths)
    if isinstance(error, OSError):
        return _build_file_system_error(message, context)
    return None


def _classify_duckdb_error(message: str, context: TaskContext, input_paths: list[str]) -> PartitaError:
    if message.startswith("Out of Memory Error"):
        return TaskMemoryError(message.splitlines()[0])
    if message.startswith("IO Error: ") and any(text in message for text in _SYSTEM_MESSAGES):
        return _build_file_system_error(message, context)
    if not input_paths:
        return PermanentTaskError(message)
    if SCHEMA_PATH_PREFIX in message or any(path in message for path in input_paths):
        return InputFileError(message)
    others = f" or one of the {len(input_paths) - 1} files after it" if len(input_paths) > 1 else ""
    error_type = InputFileError if message.startswith(_DECODER_ERROR_PREFIXES) else PermanentTaskError
    return error_type(f"{message}\nwhile reading {input_paths[0]}{others}")


def _build_file_system_error(message: str, context: TaskContext) -> PartitaError:
    return LocalDiskError(message) if str(context.spill_directory) in message else StorageUnavailableError(message)
