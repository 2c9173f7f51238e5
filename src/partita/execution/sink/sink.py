"""Writes a task's rows as Parquet files of the job's output."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import NamedTuple

import pyarrow as pa

from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet.assembly import FileAssembler
from partita.execution.sink.encoder import Encoder
from partita.execution.sink.partitions import divide_rows
from partita.execution.write_verifier import WriteVerifier
from partita.model import thresholds
from partita.model.plan import KeyRange, Sink
from partita.model.task import OutputFile

_MAX_UNFINISHED_FILE_COUNT = 8


class FileRequest(NamedTuple):
    write_row_groups: Callable[[FileAssembler], None]
    key_range: KeyRange
    partition_directory: str


def write_output(
    batches: Iterator[pa.RecordBatch], sink: Sink, key_range: KeyRange, cursor: Cursor, context: TaskContext
) -> tuple[OutputFile, ...]:
    """Writes batches, which are in transport encoding."""
    files = create_output_files(divide_into_files(filter(len, batches), sink, key_range, cursor, context), context)
    if files or key_range.start > 0:
        return files
    return create_output_files([request_empty_file(sink, key_range, cursor, context)], context)


def request_empty_file(sink: Sink, key_range: KeyRange, cursor: Cursor, context: TaskContext) -> FileRequest:
    """No row means no partition directory, so the file keeps the partition columns."""
    return FileRequest(Encoder(cursor, sink.columns, sink.options, context).write_schema, key_range, "")


def create_output_files(requests: Iterable[FileRequest], context: TaskContext) -> tuple[OutputFile, ...]:
    """Threads fsync and verify a file while the next ones are written."""
    files: list[OutputFile] = []
    unfinished: deque[Future[OutputFile]] = deque()
    with ThreadPoolExecutor(_MAX_UNFINISHED_FILE_COUNT) as pool:
        for request in requests:
            path = context.allocate_file_path(".part")  # Not matched by a glob for Parquet files until it is published.
            verifier = WriteVerifier(context.job_directory / path)
            with ExitStack() as stack:
                file = stack.enter_context(DurableFileWriter(context.job_directory / path, verifier.observe_buffer))
                request.write_row_groups(assembler := FileAssembler(file))
                unfinished.append(pool.submit(_finish_file, path, request, assembler, verifier, stack.pop_all()))
            if len(unfinished) == _MAX_UNFINISHED_FILE_COUNT:
                files.append(unfinished.popleft().result())
        files += [future.result() for future in unfinished]
    context.counters.output_bytes += sum(file.size_bytes for file in files)
    return tuple(files)


def divide_into_files(
    batches: Iterator[pa.RecordBatch], sink: Sink, key_range: KeyRange, cursor: Cursor, context: TaskContext
) -> Iterator[FileRequest]:
    """Each request must be carried out before the next is taken."""
    options = sink.options
    columns_by_name = {column.name.lower(): column for column in sink.columns}
    keys = tuple(columns_by_name[name.lower()] for name in options.partition_by)
    indexes = [i for i, column in enumerate(sink.columns) if options.write_partition_columns or column not in keys]
    encoder = Encoder(cursor, tuple(sink.columns[index] for index in indexes), options, context)

    def write_until_full(row_groups: Iterator[list[pa.RecordBatch]], assembler: FileAssembler) -> None:
        encoder.write_schema(assembler)
        for row_group in row_groups:
            encoder.write_row_group(row_group, assembler)
            if assembler.file.size_bytes >= (options.file_size_bytes or thresholds.OUTPUT_FILE_BYTES):
                break

    for directory, rows in divide_rows(batches, keys, cursor, context) if keys else [("", batches)]:
        row_groups = encoder.cut_row_groups(batch.select(indexes) for batch in rows)
        for first_row_group in row_groups:  # Resumes at the first row group that the previous file left.
            remaining = itertools.chain([first_row_group], row_groups)
            yield FileRequest(partial(write_until_full, remaining), key_range, directory)


def _finish_file(
    path: str, request: FileRequest, assembler: FileAssembler, verifier: WriteVerifier, open_file: ExitStack
) -> OutputFile:
    with open_file:
        footer, schema_hash = assembler.write_footer()
        checksum = assembler.file.finish()
    verifier.verify_file(assembler.file.size_bytes, checksum)
    return OutputFile(
        path,
        assembler.file.size_bytes,
        checksum,
        footer.compute_hash(),
        assembler.row_count,
        request.key_range,
        request.partition_directory,
        len(footer.content),
        schema_hash=schema_hash,
        geometry_columns=assembler.geometry_columns,
    )
