"""Concatenates JSON Lines or CSV files, without decompressing them. Only the first keeps its header."""

from collections.abc import Iterator, Sequence
from functools import partial

import xxhash

from partita.execution.context import TaskContext
from partita.execution.exchange.format import CorruptDataError
from partita.execution.ledger import check_equal
from partita.execution.read_errors import translate_read_errors
from partita.execution.sink.sink import FileRequest, create_output_files
from partita.execution.sink.text_encoder import TextAssembler
from partita.model.plan import KeyRange
from partita.model.task import OutputFile
from partita.storage.close_pacing import defer_task_close

_READ_BYTES = 4 << 20


def concatenate_text_files(files: Sequence[OutputFile], context: TaskContext) -> OutputFile:
    """files belong to one directory of one output."""
    key_range = KeyRange(min(file.key_range.start for file in files), max(file.key_range.end for file in files))
    layouts = {(file.partition_directory, file.extension, file.schema_hash) for file in files}
    check_equal("the layouts of the concatenated files are", len(layouts), 1)
    files = [file for file in files if file.row_count] or files[:1]
    first_file = files[0]
    checksum = xxhash.xxh3_64()
    write_files = partial(_write_files, files, checksum, context)
    request = FileRequest(write_files, key_range, first_file.partition_directory, extension=first_file.extension)
    (result,) = create_output_files([request], context)
    size_bytes = first_file.header_bytes + sum(file.size_bytes - file.header_bytes for file in files)
    check_equal("the bytes of a concatenated file are", result.size_bytes, size_bytes)
    check_equal("the checksum of a concatenated file is", result.checksum, checksum.hexdigest())
    check_equal("the rows of a concatenated file are", result.row_count, sum(file.row_count for file in files))
    return result


def _write_files(
    files: Sequence[OutputFile], checksum: xxhash.xxh3_64, context: TaskContext, assembler: TextAssembler
) -> None:
    for index, file in enumerate(files):
        blocks = _read_blocks(file, context)
        header = next(blocks)
        if index == 0:
            checksum.update(header)
            assembler.write_header(header)
        for block in blocks:
            checksum.update(block)
            assembler.write_content(block)
        assembler.row_count += file.row_count


def _read_blocks(file: OutputFile, context: TaskContext) -> Iterator[bytes]:
    """Yields the header and then the other bytes, and verifies the checksum of the file at the end."""
    path = context.job_directory / file.path
    with translate_read_errors(file.path, (0, file.size_bytes)), path.open("rb") as stream:
        checksum = xxhash.xxh3_64(header := stream.read(file.header_bytes))
        yield header
        while block := stream.read(_READ_BYTES):
            checksum.update(block)
            context.counters.progress_bytes += len(block)
            yield block
        if checksum.hexdigest() != file.checksum:
            raise CorruptDataError("its checksum does not match")
        defer_task_close(context.job_directory, file.path, stream.fileno())
