"""Finds the implementation of a source's format."""

import functools
import pkgutil
from collections.abc import Sequence

from partita.formats.file_format import FileFormat
from partita.model.plan import Source

_CLASS_NAMES = {
    "parquet": "partita.formats.parquet.format:ParquetFormat",
    "csv": "partita.formats.csv.format:CsvFormat",
    "json": "partita.formats.json.format:JsonFormat",
    "python": "partita.formats.python:PythonFormat",
}


@functools.cache
def get_format(name: str) -> FileFormat:
    """Imports it on first use. The text formats need PyArrow, which the planning of a Parquet job does not wait for."""
    file_format: FileFormat = pkgutil.resolve_name(_CLASS_NAMES[name])()
    return file_format


def format_reader_call(source: Source, paths: Sequence[str]) -> str:
    """See FileFormat.format_call."""
    return get_format(source.format).format_call(source, paths)
