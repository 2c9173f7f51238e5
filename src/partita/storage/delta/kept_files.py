"""Checks the data files and deletion vectors that a new version keeps from the previous one.

No query of an append opens them, nor does one of a refresh whose retained runs cover them.
"""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from functools import partial

import xxhash

from partita.model.errors import UnsupportedQueryError
from partita.model.table import DeletionVector, TableFile
from partita.storage.delta.deletion_vectors import get_vector_path, read_serialized_bitmaps
from partita.storage.delta.file_suffix import parse_file_suffix
from partita.storage.delta.log import resolve_log_path
from partita.storage.interface import FileTree, Storage
from partita.storage.records import read_unless_lost

_MAGIC = b"PAR1"
_TRAILER_BYTES = 8
_TAIL_BYTES = 16 << 10
"""A longer footer takes a second read."""
_Reader = Callable[[], bytes]


def confirm_files(table: FileTree, files: Sequence[TableFile]) -> list[bool]:
    """Return whether each file and its deletion vector are intact. False proves nothing, because errors cause it."""

    def is_suspect(read_intact_bytes: _Reader) -> bool:
        with suppress(OSError, ValueError, UnsupportedQueryError):
            return not read_intact_bytes()
        return True

    with suppress(OSError), table.open_directory("") as directory:
        paths, vectors = _select_failures(
            directory, files, filter(None, (f.deletion_vector for f in files)), is_suspect
        )
        suspects = {*paths, *(vector.path_or_inline_dv for vector in vectors)}
        return [
            file.log_path not in suspects
            and not (file.deletion_vector and file.deletion_vector.path_or_inline_dv in suspects)
            for file in files
        ]
    return [False] * len(files)


def find_damaged_files(
    table: FileTree, job_directory: Storage, files: Sequence[TableFile], vectors: Iterable[DeletionVector]
) -> list[str]:
    """Return the paths of the files that are missing, unreadable, or have another size, footer or vector checksum.

    A write to job_directory tells a lost file from an outage, which raises OSError. Files on an object store, and
    those that this process has no permission to read, are skipped.
    """

    def is_damaged(read_intact_bytes: _Reader) -> bool:
        with suppress(PermissionError, UnsupportedQueryError):
            try:
                return not read_unless_lost(job_directory, read_intact_bytes)
            except (ValueError, IsADirectoryError, NotADirectoryError):
                return True
        return False

    paths, damaged_vectors = _select_failures(table, files, vectors, is_damaged)
    return paths + [str(get_vector_path("", vector)) for vector in damaged_vectors]


def _select_failures(
    table: FileTree, files: Sequence[TableFile], vectors: Iterable[DeletionVector], fails: Callable[[_Reader], bool]
) -> tuple[list[str], list[DeletionVector]]:
    """Return the log paths of the data files whose reader fails, and one vector of each such vector file."""
    groups = defaultdict(list)
    for vector in vectors:
        groups[vector.path_or_inline_dv].append(vector)

    def check_group(group: list[DeletionVector]) -> DeletionVector | None:
        return group[0] if fails(lambda: read_serialized_bitmaps(table, "", group)[0]) else None

    results = table.run_parallel(lambda file: fails(partial(_read_trailer, table, file)), files, is_latency_bound=True)
    failed_vectors = table.run_parallel(check_group, list(groups.values()), is_latency_bound=True)
    return [file.log_path for file in itertools.compress(files, results)], list(filter(None, failed_vectors))


def _read_trailer(table: FileTree, file: TableFile) -> bytes:
    """Raises ValueError unless the file has its size and ends in a Parquet footer with the hash in its name, if any."""
    path = resolve_log_path(root := table.resolve_path("").rstrip("/"), file.log_path).removeprefix(f"{root}/")
    expected_hash = parse_file_suffix(file.log_path).footer_hash

    def read_tail(byte_count: int) -> bytes:
        byte_count = min(byte_count, file.size_bytes)
        tail = table.read_file(path, file.size_bytes - byte_count, byte_count + 1, use_cache=False)
        if len(tail) != byte_count or not tail.endswith(_MAGIC):
            raise ValueError("its size differs from the log, or it has no Parquet footer")
        return tail

    tail = read_tail(_TAIL_BYTES if expected_hash else _TRAILER_BYTES)
    if expected_hash:
        footer_bytes = int.from_bytes(tail[-_TRAILER_BYTES : -len(_MAGIC)], "little") + _TRAILER_BYTES
        footer = tail[-footer_bytes:] if footer_bytes <= len(tail) else read_tail(footer_bytes)
        if xxhash.xxh3_64_hexdigest(footer) != expected_hash:
            raise ValueError("the hash of its footer does not match")
    return tail[-_TRAILER_BYTES:]
