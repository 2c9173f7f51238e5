"""Presents the pieces of CSV files to DuckDB as small files, from which its serial reader converts the values.

DuckDB never looks for a record in a real file. Its parallel reader guesses where one starts, and its serial reader
holds a compressed file in memory. A piece also bounds the size of a vector of wide rows.
"""

import errno
import io
import itertools
import re
import threading
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

import msgspec
import xxhash

from partita.duckdb_adapter.file_system import PARENT_DIRECTORY, PythonFileSystem
from partita.duckdb_adapter.reader_options import infer_codec
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.formats.csv.chunks import CHUNK_BYTES, count_chunks
from partita.formats.csv.dialect import DIALECT_OPTIONS, Dialect, parse_dialect_options, unquote_string
from partita.formats.csv.reader import CsvReader
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import InputFileError
from partita.model.object_version import ObjectVersion

_PROTOCOL = "partita-csv"
_PATH_FORMAT = _PROTOCOL + ":///{key}-{listing_number:x}-{index:x}-{piece_count:x}-{version}@{path}"
"""key is that of the dialect, listing_number counts the listed files of this process, and version is hexadecimal.

allowed_directories accepts the URL only with its third slash, and with PARENT_DIRECTORY in place of each '..'.
"""
_PARENT_COMPONENT = re.compile(r"(?<![^/])\.\./")
_VERSIONS_OPTION = "file_versions"
_MAX_OPEN_FILE_COUNT = 8
_MAX_EXPANSION_RATIO = 3
"""Of the conversion to UTF-8."""

_dialects: dict[str, Dialect] = {}
_listing_numbers = itertools.count()


def format_version_option(versions: Mapping[str, ObjectVersion]) -> dict[str, str]:
    """Returns the option with which format_piece_call reads only those versions of the paths."""
    return {_VERSIONS_OPTION: msgspec.json.encode(versions).decode()}


def format_piece_call(options: Mapping[str, str], paths: Sequence[str]) -> str:
    """Returns a FROM item for this process. options are pinned ones, such as those of a Source."""
    dialect = parse_dialect_options(options)
    versions = msgspec.json.decode(options.get(_VERSIONS_OPTION, "{}"), type=dict[str, ObjectVersion])
    options = {
        name: text for name, text in options.items() if name not in {*DIALECT_OPTIONS, "types", _VERSIONS_OPTION}
    }
    options |= format_piece_options(dialect) | {"auto_detect": "false", "header": "false"}
    options["ignore_errors"] = str(dialect.ignore_errors).lower()
    call = format_function_call("csv", format_path_list(_list_piece_paths(paths, dialect, versions)), options)
    if "filename" not in options:
        return call
    name = quote_identifier(unquote_string(options["filename"]))
    path_sql = f"replace(substr({name}, strpos({name}, '@') + 1), '{PARENT_DIRECTORY}', '../')"
    return f"(SELECT * REPLACE ({path_sql} AS {name}) FROM {call})"


def _list_piece_paths(paths: Sequence[str], dialect: Dialect, versions: Mapping[str, ObjectVersion]) -> list[str]:
    key = xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(dialect))
    _dialects[key] = dialect
    piece_paths = []
    for path in paths:
        piece_count, version = 1, versions.get(path)
        # The query's filters may exclude the file. Otherwise reading it fails.
        with suppress(OSError, ValueError, InputFileError):
            piece_count = count_chunks(path, infer_codec(path, dialect.compression), version)
        fields = {"key": key, "listing_number": next(_listing_numbers), "piece_count": piece_count}
        fields |= {
            "version": msgspec.msgpack.encode(version).hex(),
            "path": _PARENT_COMPONENT.sub(PARENT_DIRECTORY, path),
        }
        piece_paths += [_PATH_FORMAT.format(index=index, **fields) for index in range(piece_count)]
    return piece_paths


def format_piece_options(dialect: Dialect) -> dict[str, str]:
    """Returns the options of read_csv that divide the rows of a piece into fields."""
    characters = {"delim": dialect.delim, "quote": dialect.quote, "escape": dialect.escape, "comment": ""}
    size = str(dialect.max_line_size + _MAX_EXPANSION_RATIO * CHUNK_BYTES)
    return {name: quote_string(character) for name, character in characters.items()} | {
        "skip": "1",
        "null_padding": str(dialect.null_padding).lower(),
        "parallel": "false",
        "compression": "'uncompressed'",
        "buffer_size": size,
        "max_line_size": size,
    }


@dataclass
class _OpenFile:
    pieces: Iterator[bytes]
    line_end: bytes
    index: int = -1
    content: bytes = b""


class PieceFileSystem(PythonFileSystem):
    """A piece starts with a line to skip, from which DuckDB takes the line end. Reading in order is fastest."""

    protocol = _PROTOCOL

    def __init__(self, errors: list[Exception] | None = None) -> None:
        super().__init__(errors)
        self._open_files: OrderedDict[str, _OpenFile] = OrderedDict()
        self._lock = threading.Lock()

    def open(self, path: str, *_: Any) -> io.BytesIO:
        return io.BytesIO(self._get_piece(path))

    def size(self, path: str) -> int:
        return len(self._get_piece(path))

    def close_files(self) -> None:
        self._open_files.clear()

    def _get_piece(self, piece_path: str) -> bytes:
        try:
            with self._lock:
                return self._read_piece(piece_path)
        except (OSError, InputFileError) as error:
            self._record_error(error)
            raise

    def _read_piece(self, piece_path: str) -> bytes:
        prefix, _, path = piece_path.replace(PARENT_DIRECTORY, "../").partition("@")
        key, listing_number, *numbers, version_text = prefix.rpartition("/")[2].split("-")
        index, piece_count = (int(text, 16) for text in numbers)
        file = self._open_files.pop(listing_number, None)
        if file is None or file.index > index:
            version = msgspec.msgpack.decode(bytes.fromhex(version_text), type=ObjectVersion | None)
            reader = CsvReader(path, _dialects[key], version)
            file = _OpenFile(reader.read_pieces(), reader.head.grammar.line_end)
        while file.index < index:
            rows, file.index = next(file.pieces, None), file.index + 1
            if rows is None or (file.index == piece_count - 1 and next(file.pieces, None) is not None):
                raise OSError(errno.ESTALE, "the file's size changed while it was read", path)
            file.content = b"_" + file.line_end + rows
        self._open_files[listing_number] = file
        if len(self._open_files) > _MAX_OPEN_FILE_COUNT:
            self._open_files.popitem(last=False)
        return file.content
