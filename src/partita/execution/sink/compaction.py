"""Concatenates small output files. Their pages are copied without being decoded, so no value can change."""

import itertools
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack
from functools import partial
from typing import BinaryIO, NamedTuple

import xxhash
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.exchange.format import CorruptDataError
from partita.execution.ledger import check_equal
from partita.execution.parquet.assembly import FileAssembler
from partita.execution.parquet.footer import MAGIC, ParquetFooter, read_footer
from partita.execution.read_errors import translate_read_errors
from partita.execution.sink.sink import FileRequest, create_output_files
from partita.execution.sink.text_compaction import concatenate_text_files
from partita.files.parallel import run_parallel
from partita.model.errors import IntegrityError
from partita.model.file_names import PARQUET_EXTENSION
from partita.model.plan import KeyRange
from partita.model.task import OutputFile
from partita.storage.close_pacing import defer_task_close

_READ_BYTES = 4 << 20


class _OpenFile(NamedTuple):
    file: OutputFile
    stream: BinaryIO
    footer: ParquetFooter
    copied_checksums: list[str]


def compact_files(files: Sequence[OutputFile], context: TaskContext) -> tuple[OutputFile, ...]:
    """Writes one file for each run of files with the same partition directory and schema."""
    context.counters.expected_progress_bytes = sum(file.size_bytes for file in files)
    context.counters.files_opened += len(files)
    results: list[OutputFile] = []
    for is_parquet, items in itertools.groupby(files, lambda file: file.extension == PARQUET_EXTENSION):
        if is_parquet:
            results += _concatenate_parquet_files(list(items), context)
        else:
            directories = itertools.groupby(items, lambda file: file.partition_directory)
            results += (concatenate_text_files(list(group), context) for _, group in directories)
    origins = {file.partition_directory: file for file in files}
    return tuple(
        replace(
            file,
            member_index=origins[file.partition_directory].member_index,
            is_shard=files[0].is_shard,
            tag=files[0].tag,
        )
        for file in results
    )


def _concatenate_parquet_files(files: Sequence[OutputFile], context: TaskContext) -> tuple[OutputFile, ...]:
    requests, checksums = [], []
    with ExitStack() as stack:
        open_file = partial(_open_file, context=context, stack=stack)
        open_files = run_parallel(open_file, files, lambda _: str(context.job_directory))
        for (directory, _), items in itertools.groupby(
            open_files, lambda item: (item.file.partition_directory, item.footer.parse_schema())
        ):
            group = list(items)
            key_ranges = [item.file.key_range for item in group]
            key_range = KeyRange(min(key_ranges).start, max(key_range.end for key_range in key_ranges))
            checksums.append(xxhash.xxh3_64(MAGIC))
            requests.append(
                FileRequest(partial(_concatenate_files, group, checksums[-1], context), key_range, directory)
            )
        results = create_output_files(requests, context)
        written = run_parallel(open_file, results, lambda _: str(context.job_directory))
    copied = [checksum for item in open_files for checksum in item.copied_checksums]
    check_equal("the checksums of the concatenated files are", copied, [file.checksum for file in files])
    for item, checksum in zip(written, checksums, strict=True):
        checksum.update(item.footer.content)
        check_equal("the checksum of a concatenated file is", item.file.checksum, checksum.hexdigest())
    if _list_chunks(written) != _list_chunks(open_files):
        raise IntegrityError("the footer of a concatenated file does not locate the column chunks of its sources")
    return results


def _open_file(file: OutputFile, context: TaskContext, stack: ExitStack) -> _OpenFile:
    with translate_read_errors(file.path, (0, file.size_bytes)):
        stream = stack.enter_context(context.get_output_path(file.path).open("rb"))
        try:
            footer = read_footer(stream.fileno(), file.size_bytes)
        except ValueError as error:
            raise CorruptDataError(str(error)) from error
        if footer.compute_hash() != file.footer_hash:
            raise CorruptDataError("the hash of its footer does not match")
    return _OpenFile(file, stream, footer, [])


def _list_chunks(files: Iterable[_OpenFile]) -> list[tuple[int, int, int]]:
    """Returns each chunk's offset among the pages of all files, size and value count."""
    chunks, start = list[tuple[int, int, int]](), 0
    for file, _, footer, _ in files:
        metadata = footer.parse_metadata()
        for row_group in map(metadata.row_group, range(metadata.num_row_groups)):
            for chunk in map(row_group.column, range(row_group.num_columns)):
                chunks.append((start + chunk.data_page_offset, chunk.total_compressed_size, chunk.num_values))
        start += file.size_bytes - len(footer.content) - len(MAGIC)
    return chunks


def _concatenate_files(
    sources: Sequence[_OpenFile], checksum: xxhash.xxh3_64, context: TaskContext, assembler: FileAssembler
) -> None:
    for source in sources:
        assembler.append_file(source.footer, _read_pages(source, checksum, context))
        assembler.add_geometry_columns(source.file.geometry_columns)


def _read_pages(source: _OpenFile, output_checksum: xxhash.xxh3_64, context: TaskContext) -> Iterator[bytes]:
    """Yields the bytes between the magic number and the footer, then verifies the checksum of the file."""
    with translate_read_errors(source.file.path, (0, source.file.size_bytes)):
        checksum = xxhash.xxh3_64(source.stream.read(len(MAGIC)))
        footer_offset = source.file.size_bytes - len(source.footer.content)
        for offset in range(len(MAGIC), footer_offset, _READ_BYTES):
            data = source.stream.read(min(footer_offset - offset, _READ_BYTES))
            checksum.update(data)
            output_checksum.update(data)
            context.counters.progress_bytes += len(data)
            yield data
        checksum.update(source.footer.content)
        if checksum.hexdigest() != source.file.checksum:
            raise CorruptDataError("its checksum does not match")
        defer_task_close(context.job_directory, source.file.path, source.stream.fileno())
    source.copied_checksums.append(checksum.hexdigest())
