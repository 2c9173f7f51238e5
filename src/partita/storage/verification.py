"""`partita verify`: checks an output directory against its manifest."""

import os
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from typing import Any, BinaryIO

import pyarrow as pa
import pyarrow.parquet as pq
import xxhash

from partita.files.streams import open_stream
from partita.model.errors import UsageError
from partita.model.file_names import PARQUET_EXTENSION, TEXT_CODECS, TEXT_EXTENSIONS, get_extension
from partita.model.job import ManifestFile
from partita.model.paths import is_object_url
from partita.model.plan import CsvFraming
from partita.model.record import Record
from partita.storage.close_pacing import pace_calls
from partita.storage.interface import FileTree, Result, translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.output_manifest import find_output_manifest, read_output_manifest
from partita.storage.posix import PosixStorage
from partita.storage.records import repeat_unless_lost

CheckRunner = Callable[[Callable[[Any], str | None], Sequence[Any]], list[str | None]]
"""Returns the problem that a check finds in each file. Both are picklable, and a file has size_bytes."""
UNCHECKED = "unchecked"
"""The result of a CheckRunner for a file that it could not read."""
_CONCLUSIVE_READ_SECONDS = 20.0
_READ_SIZE_BYTES = 4 << 20


class VerificationReport(Record, frozen=True):
    job_id: str
    file_count: int
    size_bytes: int
    row_count: int
    problems: tuple[str, ...]
    """Empty if the output matches its manifest."""


@translate_storage_errors()
def verify_output(output_path: str | os.PathLike[str], run_checks: CheckRunner | None = None) -> VerificationReport:
    """Check every file's size and checksum, the row counts, and that a glob matches no other data file."""
    storage = PosixStorage(output_path)
    manifest = read_output_manifest(storage, storage.directory)
    if manifest is None:
        raise UsageError(f"{storage.directory} is not a Partita output: it has no valid {OUTPUT_MANIFEST_NAME}")
    check_file = partial(verify_file, storage.directory, csv_framings=manifest.csv_framings)
    file_problems = run_file_checks(storage, check_file, manifest.files, run_checks, OUTPUT_MANIFEST_NAME)
    problems = [
        f"{file.path}: {problem}" for file, problem in zip(manifest.files, file_problems, strict=True) if problem
    ]
    has_text = any(file.path.endswith(TEXT_EXTENSIONS) for file in manifest.files)
    extensions = (PARQUET_EXTENSION, *(TEXT_EXTENSIONS if has_text else ()))
    unexpected_paths = _list_files(storage.directory, extensions) - {file.path for file in manifest.files}
    problems += [f"{path}: not in the manifest" for path in sorted(unexpected_paths)]
    for name in manifest.members:
        member = find_output_manifest(storage, name)
        if member is None or (member.commit_id, member.files) != (manifest.commit_id, manifest.list_member_files(name)):
            problems.append(f"{name}/{OUTPUT_MANIFEST_NAME}: is missing, or does not match {OUTPUT_MANIFEST_NAME}")
    row_count = sum(file.row_count for file in manifest.files)
    if row_count != manifest.row_count:
        problems.append(f"{OUTPUT_MANIFEST_NAME}: its files have {row_count} rows, expected {manifest.row_count}")
    size_bytes = sum(file.size_bytes for file in manifest.files)
    return VerificationReport(manifest.job_id, len(manifest.files), size_bytes, row_count, tuple(problems))


def run_file_checks(
    tree: FileTree,
    check_file: Callable[[Any], str | None],
    files: Sequence[Any],
    run_checks: CheckRunner | None,
    probe_path: str,
) -> list[str | None]:
    """A file that stays unreadable while the file at probe_path is readable has a problem. Otherwise raises OSError."""

    def check_unless_lost(file: Any) -> str | None:
        return call_unless_lost(partial(check_file, file), tree, probe_path)

    if run_checks is None:
        return tree.run_parallel(pace_calls(check_unless_lost, files, tree.resolve_path("")), files)
    results = zip(files, run_checks(check_file, files), strict=True)
    return [check_unless_lost(file) if problem == UNCHECKED else problem for file, problem in results]


def call_unless_lost(read_files: Callable[[], Result], tree: FileTree, probe_path: str) -> Result | str:
    """Return the problem if read_files keeps failing while the file at probe_path is readable."""
    probe = partial(tree.read_file, probe_path, max_bytes=1, use_cache=False)
    if isinstance(result := repeat_unless_lost(read_files, probe, _CONCLUSIVE_READ_SECONDS), OSError):
        return f"is unreadable ({result.strerror}), although other files are readable. Its data is lost or offline."
    return result


def verify_file(
    directory: str, expected: ManifestFile, csv_framings: Mapping[str, CsvFraming] | None = None
) -> str | None:
    try:
        with open_uncached(os.path.join(directory, expected.path)) as file:
            size_bytes = file.seek(0, os.SEEK_END)
            file.seek(0)
            if size_bytes != expected.size_bytes:
                return f"has {size_bytes} bytes, expected {expected.size_bytes}"
            hasher = xxhash.xxh3_64()
            while block := file.read(_READ_SIZE_BYTES):
                hasher.update(block)
            if hasher.hexdigest() != expected.checksum:
                return f"has checksum {hasher.hexdigest()}, expected {expected.checksum}"
            row_count = _count_rows(file, expected.path, csv_framings or {})
    except FileNotFoundError:
        return "missing"
    except (IsADirectoryError, NotADirectoryError) as error:
        return f"is not a file: {error.strerror}"
    except pa.ArrowInvalid as error:
        return f"is not a Parquet file: {error}"
    return None if row_count in (None, expected.row_count) else f"has {row_count} rows, expected {expected.row_count}"


def _count_rows(file: BinaryIO, path: str, csv_framings: Mapping[str, CsvFraming]) -> int | None:
    """Returns None for a CSV file without a framing."""
    if not path.endswith(TEXT_EXTENSIONS):
        return int(pq.read_metadata(file).num_rows)
    file.seek(0)
    codecs = (c for c in TEXT_CODECS if path.endswith((get_extension("json", c), get_extension("csv", c))))
    codec = next(codecs)
    stream = pa.input_stream(file, compression=None if codec == "uncompressed" else codec)
    blocks = iter(partial(stream.read, _READ_SIZE_BYTES), b"")
    if path.endswith(get_extension("json", codec)):
        return sum(block.count(b"\n") for block in blocks)
    framing = next((framing for prefix, framing in csv_framings.items() if path.startswith(prefix)), None)
    return _count_csv_rows(blocks, framing) if framing else None


def _count_csv_rows(blocks: Iterable[bytes], framing: CsvFraming) -> int:
    """Counts the terminators outside quotes. A value without quotes holds no quote, and no quote follows it."""
    quote, escape, terminator = framing.quote.encode(), framing.escape.encode(), framing.terminator.encode()
    row_count, is_quoted, tail = -framing.has_header, False, b""
    for block in blocks:
        data = tail + block
        if escape != quote:
            data = data.replace(escape * 2, b"").replace(escape + quote, b"")
            tail = escape * data.endswith(escape)
        parts = data.split(quote)
        row_count += sum(part.count(terminator) for part in parts[is_quoted::2])
        is_quoted ^= len(parts) % 2 == 0
    return row_count


@contextmanager
def open_uncached(path: str) -> Iterator[BinaryIO]:
    """Cached pages would hide data that storage has lost. Adds path to the errors of reads."""
    with open_stream(path) if is_object_url(path) else open(path, "rb") as file:
        if not is_object_url(path):
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        try:
            yield file
        except OSError as error:
            raise OSError(error.errno, error.strerror or str(error), path) from error


def _list_files(directory: str, extensions: tuple[str, ...]) -> set[str]:
    def raise_error(error: OSError) -> None:
        raise error

    return {
        os.path.relpath(os.path.join(parent, name), directory)
        for parent, _, names in os.walk(directory, onerror=raise_error)
        for name in names
        if name.lower().endswith(extensions)
    }
