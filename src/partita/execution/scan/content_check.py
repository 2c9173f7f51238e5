"""Checks, before any scan, what DuckDB would accept silently: a damaged compressed stream, or a drifted schema."""

import os
import shutil
import tempfile
from collections.abc import Hashable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import cached_property
from typing import IO

import duckdb
import pyarrow as pa
import xxhash

from partita.duckdb_adapter.error_texts import is_storage_fault, shorten_message
from partita.duckdb_adapter.file_system import restore_paths
from partita.duckdb_adapter.reader_options import evaluate_option, infer_codec
from partita.execution.context import TaskContext
from partita.execution.scan.table_timestamps import check_table_timestamps
from partita.execution.spill import translate_spill_errors
from partita.formats.registry import get_format
from partita.formats.text_streams import check_signature, decompress_chunks, has_content
from partita.model.errors import PermanentTaskError, StorageUnavailableError
from partita.model.object_version import ObjectVersion
from partita.model.plan import Source

_MAX_COPY_BYTES = 2 << 30
_MAX_COPY_DISK_SHARE = 1 / 64
_MAX_COPIED_ZSTD_RATIO = 8
"""More repetitive text decompresses about as fast as it is copied, and an incomplete copy is wasted."""
_VERIFICATION_READ_BYTES = 256 << 10


class ContentChecker:
    """Its methods raise ValueError with the defect of a file, and OSError if storage fails."""

    def __init__(
        self, connection: duckdb.DuckDBPyConnection, source: Source, context: TaskContext, stack: ExitStack
    ) -> None:
        self._stack = stack
        self._checker = get_format(source.format).create_checker(connection, source)
        self._reads_values = source.has_detected_types or source.casts_text
        self._compression_option = evaluate_option(connection, source.options, "compression", "VARCHAR")
        self._context = context
        self._connection = connection
        self._table_columns = source.columns if source.table_path else ()
        self._lossless_schemas: set[Hashable] = set()
        self._copy_checksum = xxhash.xxh3_64()

    def check_parquet_file(self, path: str, schema: Hashable) -> None:
        if schema not in self._lossless_schemas:
            check_table_timestamps(self._connection, path, self._table_columns)
        if schema not in self._lossless_schemas and self._check_values(path, path):
            self._lossless_schemas.add(schema)

    def check_text_file(self, path: str, version: ObjectVersion) -> None:
        codec = infer_codec(path, self._compression_option)
        check_signature(path, codec, version)
        if codec is None:
            if has_content(path, version):
                self._check_values(path, path)
            return
        # The checks read the content several times, and DuckDB reads a copy faster than it decompresses.
        spare_bytes = shutil.disk_usage(self._context.spill_directory).free * _MAX_COPY_DISK_SHARE
        max_copy_bytes = min(spare_bytes, _MAX_COPY_BYTES) if self._reads_values else 0
        if codec != "gzip":
            max_text_bytes = _MAX_COPIED_ZSTD_RATIO * version.size_bytes
            max_copy_bytes = max_text_bytes if max_text_bytes <= max_copy_bytes else 0
        is_copied = self._copy_chunks(decompress_chunks(path, codec, version), max_copy_bytes)
        if not is_copied:
            self._check_values(path, path)
            return
        try:
            if has_content(self._copy.name):
                self._check_values(path, self._copy.name)
        finally:
            self._verify_copy()  # A corrupt copy could hide a defect of the file, or show one that it does not have.

    def check_stored_keys(self, path: str, schema_hash: str) -> None:
        """schema_hash is empty for a text file."""
        if schema_hash not in self._lossless_schemas:
            with _translate_check_errors(path, path):
                if self._checker.check_stored_keys(path):
                    self._lossless_schemas.add(schema_hash)

    @cached_property
    def _copy(self) -> IO[bytes]:
        """One file serves all copies, because overwriting its pages is faster than allocating them."""
        return self._stack.enter_context(tempfile.NamedTemporaryFile(dir=self._context.spill_directory))

    def _copy_chunks(self, chunks: Iterable[pa.Buffer], max_copy_bytes: float) -> bool:
        """Consumes all chunks, and returns whether the copy is complete."""
        total_bytes = copied_bytes = 0
        self._copy_checksum.reset()
        for chunk in chunks:
            total_bytes += len(chunk)
            self._context.counters.progress_bytes += len(chunk)
            if total_bytes <= max_copy_bytes:
                self._copy_checksum.update(chunk)
                with translate_spill_errors(self._context.spill_directory):
                    copied_bytes += os.pwrite(self._copy.fileno(), chunk, copied_bytes)
        self._copy.truncate(copied_bytes)
        return copied_bytes == total_bytes

    def _verify_copy(self) -> None:
        checksum, offset = xxhash.xxh3_64(), 0
        with translate_spill_errors(self._context.spill_directory):
            while chunk := os.pread(self._copy.fileno(), _VERIFICATION_READ_BYTES, offset):
                checksum.update(chunk)
                offset += len(chunk)
            if checksum.digest() != self._copy_checksum.digest():
                raise OSError("the decompressed copy of an input file does not match its checksum")

    def _check_values(self, path: str, readable_path: str) -> bool:
        """Returns whether the file's schema alone shows that no value is lost."""
        with _translate_check_errors(path, readable_path):
            return self._checker.check_file(path, readable_path if readable_path != path else None)


@contextmanager
def _translate_check_errors(path: str, readable_path: str) -> Iterator[None]:
    try:
        yield
    except duckdb.OutOfMemoryException:
        raise
    except (duckdb.InternalException, duckdb.FatalException) as error:
        # The database is invalid now, so every further file would appear to have a defect.
        raise PermanentTaskError(f"DuckDB failed on input file {path}: {shorten_message(error)}") from error
    except duckdb.Error as error:
        message = restore_paths(shorten_message(error)).replace(readable_path, path)
        raise (StorageUnavailableError if is_storage_fault(error) else ValueError)(message) from error
