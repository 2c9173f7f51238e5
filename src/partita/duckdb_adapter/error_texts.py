"""Reads DuckDB's error messages, which are the only record of an errno or of the component that failed."""

import errno
import os
import re
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

import duckdb

from partita.model.errors import PlanningError

ErrorCause = Literal["memory", "spill_limit", "system_call", "decoder", "query"]
REPEATED_MAP_KEY_MESSAGE = "Arrow map contains duplicate key"
"""A Parquet map may repeat a key. DuckDB's Parquet reader accepts that, but no import, cast or function does."""
ROUNDED_VALUE_PREFIX = "the output would round the "
RESULT_ERROR_PREFIXES = ("Invalid Input Error: Python Conversion Failure", "Invalid Input Error: Failed to cast value")
"""DuckDB could not convert the result of a Python function."""
PATH_ERRNOS = {errno.ENOENT, errno.EACCES, errno.EPERM, errno.ENOTDIR, errno.EISDIR, errno.ELOOP, errno.ENAMETOOLONG}
"""These mean a wrong path, and all others a storage fault."""

_DECODER_ERROR_PREFIXES = ("IO Error: ", "Invalid Error: ", "TProtocolException")
_ERROR_PREFIX = re.compile(r"([A-Za-z][A-Za-z ]*) Error: ")
_QUERY_EXCERPT = re.compile(r"\s*\nLINE \d+: .*", re.DOTALL)
_UNCONVERTED_VALUE = re.compile(
    rf"(?:Conversion Error: |Invalid Input Error: (?:Could not parse |{ROUNDED_VALUE_PREFIX}(?=value -?\d)))"
    r""".*?(?:(["'])(.*?)\1(?!\w)|\bvalue (-?\d\S*))"""
)
_CONVERTED_COLUMN = re.compile(r'source column "?(.*?)"?$')
_SYSTEM_MESSAGES = (*map(os.strerror, errno.errorcode), "No files found that match")
"""DuckDB also reports corrupt content as an IO Error, but then without one of these."""
_FAULT_MESSAGES = tuple(os.strerror(number) for number in errno.errorcode.keys() - PATH_ERRNOS)
_OBJECT_READ_ERROR = re.compile(r"\bObjectReadError: (.*)")


class ObjectReadError(Exception):
    """DuckDB reports it as a general error, whose message is a traceback."""


def find_error_cause(error: Exception) -> ErrorCause | None:
    """Returns None if the error is not DuckDB's."""
    message = remove_query_excerpt(str(error))
    # An error in a streamed result reaches Python as an OSError with DuckDB's text and no errno.
    is_streamed = isinstance(error, OSError) and error.errno is None and _ERROR_PREFIX.match(message) is not None
    if not isinstance(error, duckdb.Error) and not is_streamed:
        return None
    if message.startswith("Out of Memory Error"):
        return "spill_limit" if "'max_temp_directory_size'" in message else "memory"
    if message.startswith("IO Error: ") and any(text in message for text in _SYSTEM_MESSAGES):
        return "system_call"
    return "decoder" if message.startswith(_DECODER_ERROR_PREFIXES) else "query"


def parse_conversion_error(message: str) -> tuple[str | None, str | None]:
    """Returns the value that a cast or strptime rejected, and the name of its column, where message has them."""
    value, column = _UNCONVERTED_VALUE.match(message), _CONVERTED_COLUMN.search(message)
    return (value[3] or value[2]) if value else None, column[1] if column else None


def remove_traceback(message: str) -> str:
    return f"IO Error: {match[1]}" if (match := _OBJECT_READ_ERROR.search(message)) else message


def remove_query_excerpt(message: str) -> str:
    return _QUERY_EXCERPT.sub("", remove_traceback(message)).strip()


def is_storage_fault(error: duckdb.Error) -> bool:
    """DuckDB gives the errno of a failed call only as text."""
    message = shorten_message(error)
    is_io_error = isinstance(error, duckdb.IOException) or _OBJECT_READ_ERROR.search(str(error)) is not None
    return is_io_error and any(f": {text}" in message for text in _FAULT_MESSAGES)


def shorten_message(error: duckdb.Error | str) -> str:
    """Drops the excerpt of generated SQL, and the CSV reader's options and line number, which concern one piece."""
    message = remove_query_excerpt(str(error)).partition("\n\n  file = ")[0].strip()
    return re.sub(r"CSV Error on Line: \d+", "CSV Error", message)


@contextmanager
def translate_duckdb_errors() -> Iterator[None]:
    try:
        yield
    except duckdb.Error as error:
        raise PlanningError(remove_traceback(str(error))) from error
