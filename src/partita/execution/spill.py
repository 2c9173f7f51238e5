"""Keeps Arrow batches and wide values on the worker's local disk."""

import errno
import os
import tempfile
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import xxhash

from partita.model.errors import LocalDiskError, SpillLimitError

_FULL_DISK_TEXTS = (os.strerror(errno.ENOSPC), os.strerror(errno.EDQUOT))


def build_disk_error(message: str) -> LocalDiskError:
    """message includes the text of the system call's errno, which is all that DuckDB reports of it."""
    return (SpillLimitError if any(text in message for text in _FULL_DISK_TEXTS) else LocalDiskError)(message)


@contextmanager
def translate_spill_errors(spill_directory: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise build_disk_error(f"cannot spill to {spill_directory}: {error}") from error


class SpillFile:
    """Batches that can be read any number of times. The file is deleted with the last reference to this object."""

    def __init__(self, batches: Iterable[pa.RecordBatch], spill_directory: Path) -> None:
        self._directory = spill_directory
        with translate_spill_errors(spill_directory):
            self._file = tempfile.NamedTemporaryFile(dir=spill_directory)  # noqa: SIM115
        self._messages: list[tuple[pa.Schema, int, int]] = []
        """The schema, size and checksum of each batch."""
        self.row_count = 0
        # An error of the iterator is not one of the local disk.
        for batch in batches:
            with translate_spill_errors(spill_directory):
                self._file.write(message := batch.serialize())
                self._file.flush()
            self.row_count += len(batch)
            self._messages.append((batch.schema, len(message), xxhash.xxh3_64_intdigest(message)))

    def read_batches(self) -> Iterator[pa.RecordBatch]:
        with translate_spill_errors(self._directory), pa.OSFile(self._file.name) as source:
            for schema, size_bytes, checksum in self._messages:
                if xxhash.xxh3_64_intdigest(message := source.read_buffer(size_bytes)) != checksum:
                    raise OSError("a spilled batch does not match its checksum")
                yield pa.ipc.read_record_batch(message, schema)


class ValueFile:
    """Holds large strings or blobs. A query sees each value as the reference "OFFSET LENGTH CHECKSUM".

    OFFSET has a fixed width, so the references of values that were appended in ascending order compare like them.
    """

    def __init__(self, spill_directory: Path) -> None:
        self._directory = spill_directory
        with translate_spill_errors(spill_directory):
            self._file = tempfile.TemporaryFile(dir=spill_directory)  # noqa: SIM115
        self._size_bytes = 0

    def store_values(self, batches: Iterable[pa.RecordBatch], column_name: str) -> Iterator[pa.RecordBatch]:
        """Replaces the column by references of the same type, and keeps NULLs. All calls must pass the same rows."""
        offset = 0
        for batch in batches:
            references, offset = self._write_values(batch[column_name].view(pa.large_binary()).to_pylist(), offset)
            batch = _replace_column(batch, batch.schema.get_field_index(column_name), references)
            yield batch.take(pa.arange(0, batch.num_rows))  # The other columns share a buffer with the values.

    def load_values(self, batch: pa.RecordBatch, column_index: int) -> pa.RecordBatch:
        """Replaces the references in one column by their values."""
        return _replace_column(batch, column_index, self.read_values(batch.column(column_index).to_pylist()))

    def append_values(self, values: Iterable[bytes | None]) -> list[bytes | None]:
        """Returns their references."""
        return self._write_values(values, self._size_bytes)[0]

    def read_values(self, references: Iterable[str | bytes | None]) -> list[bytes | None]:
        with translate_spill_errors(self._directory):
            return [None if reference is None else self._read_value(reference) for reference in references]

    def _write_values(self, values: Iterable[bytes | None], offset: int) -> tuple[list[bytes | None], int]:
        """Returns the references, and the offset after the last value."""
        references: list[bytes | None] = []
        with translate_spill_errors(self._directory):
            for value in values:
                checksum = xxhash.xxh3_64_intdigest(value or b"")
                references.append(None if value is None else b"%014d %d %d" % (offset, len(value), checksum))
                if value and offset == self._size_bytes:  # Otherwise an earlier scan has written it.
                    self._size_bytes += self._file.write(value)
                offset += len(value or b"")
            self._file.flush()
        return references, offset

    def _read_value(self, reference: str | bytes) -> bytes:
        offset, length, checksum = map(int, reference.split())
        value = os.pread(self._file.fileno(), length, offset)
        if len(value) != length:
            raise OSError(f"read {len(value)} bytes at offset {offset}, expected {length}")
        if xxhash.xxh3_64_intdigest(value) != checksum:
            raise OSError(f"the spilled value at offset {offset} does not match its checksum")
        return value


def parse_reference_length(reference: bytes | None) -> int:
    return 0 if reference is None else int(reference.split()[1])


def load_values(
    batches: Iterator[pa.RecordBatch], files: Mapping[int, ValueFile], row_count: int
) -> Iterator[pa.RecordBatch]:
    """Replaces the references in the columns with the indexes of files, in batches of at most row_count rows."""
    for batch in batches:
        for start in range(0, len(batch), row_count):
            result = batch.slice(start, row_count)
            for column_index, file in files.items():
                result = file.load_values(result, column_index)
            yield result


def _replace_column(batch: pa.RecordBatch, column_index: int, values: list[bytes | None]) -> pa.RecordBatch:
    field = batch.field(column_index)
    return batch.set_column(column_index, field, pa.array(values, pa.large_binary()).cast(field.type))
