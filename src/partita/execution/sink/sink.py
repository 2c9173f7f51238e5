"""Writes a task's rows as files of the job's output."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from typing import Any, NamedTuple

import pyarrow as pa

from partita.execution.arrow.fingerprint import checksum_digests, digest_rows
from partita.execution.context import TaskContext
from partita.execution.file_writer import DurableFileWriter
from partita.execution.ledger import check_equal
from partita.execution.parquet.assembly import FileAssembler
from partita.execution.pipeline import Batches, Pipeline
from partita.execution.sink.encoder import Encoder
from partita.execution.sink.file_check import StoredRows, check_footer
from partita.execution.sink.partitions import DirectoryCheck, divide_rows
from partita.execution.sink.text_encoder import TextAssembler, TextEncoder
from partita.model import thresholds
from partita.model.file_names import PARQUET_EXTENSION
from partita.model.plan import Column, KeyRange, Sink, TableSink
from partita.model.task import OutputFile
from partita.storage.layout import SKIPPED_PREFIX

_EMPTY_DIRECTORY = "empty"
"""No output with rows has it, so a reader that lists an empty output during an overwrite finds none of the new rows."""
_MAX_UNFINISHED_FILE_COUNT = 8
_ROW_GROUP_CHECK_COST_BYTES = 4 << 20
"""The two queries that check a small row group take as long as checking this many bytes."""


class FileRequest(NamedTuple):
    write_row_groups: Callable[[Any], None]
    """Receives a FileAssembler for Parquet, and otherwise a TextAssembler."""
    key_range: KeyRange
    partition_directory: str
    rows: StoredRows | None = None
    extension: str = PARQUET_EXTENSION


def write_output(batches: Batches, sink: Sink, pipeline: Pipeline) -> tuple[OutputFile, ...]:
    key_range, context = pipeline.task.key_range, pipeline.context
    files = create_output_files(divide_into_files(filter(len, batches), sink, key_range, pipeline), context)
    if files or key_range.start > 0:
        return files
    return create_output_files([request_empty_file(sink, key_range, pipeline)], context)


def request_empty_file(sink: Sink, key_range: KeyRange, pipeline: Pipeline) -> FileRequest:
    """Under PARTITION_BY its path has NULL keys, because a path without the keys hides them in a whole glob."""
    cursor, context, directory = pipeline.session.get_cursor("sink"), pipeline.context, ""
    keys, indexes = _split_columns(sink)
    if keys:
        schema = cursor.get_transport(keys).schema
        null_row = pa.record_batch([pa.nulls(1, field.type) for field in schema], schema.names)
        (directory,) = (
            f"{_EMPTY_DIRECTORY}/{name}" for name, _ in divide_rows(iter([null_row]), keys, cursor, context)
        )
    columns = tuple(sink.columns[index] for index in indexes)
    encoder = _create_encoder(columns, sink, pipeline)
    return FileRequest(encoder.write_schema, key_range, directory, extension=sink.options.extension)


def create_output_files(requests: Iterable[FileRequest], context: TaskContext) -> tuple[OutputFile, ...]:
    """Threads fsync and verify a file while the next ones are written."""
    files: list[OutputFile] = []
    written_rows = []
    unfinished: deque[Future[OutputFile]] = deque()
    with ThreadPoolExecutor(_MAX_UNFINISHED_FILE_COUNT) as pool:
        for request in requests:
            path = context.allocate_file_path(".part", SKIPPED_PREFIX)  # No reader of Parquet files selects this name.
            with ExitStack() as stack:
                file = DurableFileWriter(context.get_output_path(path), context.umask, context.buffer_permits)
                stack.enter_context(file)
                is_parquet = request.extension == PARQUET_EXTENSION
                assembler = FileAssembler(file) if is_parquet else TextAssembler(request.extension, file)
                request.write_row_groups(assembler)
                unfinished.append(pool.submit(_finish_file, path, request, assembler, stack.pop_all()))
            written_rows.append((request.partition_directory, request.rows))
            if len(unfinished) == _MAX_UNFINISHED_FILE_COUNT:
                files.append(unfinished.popleft().result())
        with context.report_syncing():
            files += [future.result() for future in unfinished]
    for output_file, (directory, rows) in zip(files, written_rows, strict=True):
        check_equal(f"the directory of {output_file.path} is", output_file.partition_directory, directory)
        if rows is not None:
            rows.check_file(output_file.path, output_file.size_bytes, output_file.row_count)
    context.counters.output_bytes += sum(file.size_bytes for file in files)
    return tuple(files)


def divide_into_files(batches: Batches, sink: Sink, key_range: KeyRange, pipeline: Pipeline) -> Iterator[FileRequest]:
    """Each request must be carried out before the next is taken."""
    options, cursor, context = sink.options, pipeline.session.get_cursor("sink"), pipeline.context
    keys, indexes = _split_columns(sink)
    columns = tuple(sink.columns[index] for index in indexes)
    encoder = _create_encoder(columns, sink, pipeline)
    column_indexes = {column.name: index for index, column in enumerate(sink.columns)}
    omitted_indexes = set(range(len(sink.columns))).difference(indexes)
    key_indexes = {name: index for name, index in column_indexes.items() if index in omitted_indexes}
    row_group_indexes, directory_check = itertools.count(), DirectoryCheck(keys, cursor)

    def write_until_full(
        row_groups: Iterator[list[pa.RecordBatch]], directory: str, written: StoredRows, assembler: Any
    ) -> None:
        encoder.write_schema(assembler)
        for row_group in row_groups:
            directory_check.add_rows(row_group, directory)
            digests = digest_rows(pa.Table.from_batches(row_group).rename_columns(list(column_indexes)), key_indexes)
            kinds = {("encoded NULL", array.type) for batch in row_group for array in batch.columns if array.null_count}
            index = next(row_group_indexes)
            size_bytes = max(assembler.file.size_bytes, index * _ROW_GROUP_CHECK_COST_BYTES)
            written.add_batches(row_group, pipeline.is_sampled(index, size_bytes, kinds))
            row_group[:] = [batch.select(indexes) for batch in row_group]
            digests += encoder.write_row_group(row_group, assembler, column_indexes)
            pipeline.ledger.add_consumed_rows(checksum_digests(digests + pipeline.member_index))
            if assembler.file.size_bytes >= (options.file_size_bytes or thresholds.OUTPUT_FILE_BYTES):
                break

    for directory, rows in divide_rows(batches, keys, cursor, context) if keys else [("", batches)]:
        row_groups = encoder.cut_row_groups(rows)
        for first_row_group in row_groups:  # Resumes at the first row group that the previous file left.
            remaining = itertools.chain([first_row_group], row_groups)
            # Text does not keep the types of the values, so only its rows are counted.
            written = StoredRows(columns if options.format == "parquet" else (), cursor, pipeline)
            write_row_groups = partial(write_until_full, remaining, directory, written)
            yield FileRequest(write_row_groups, key_range, directory, written, options.extension)
    directory_check.check_rows()


def _create_encoder(columns: tuple[Column, ...], sink: Sink, pipeline: Pipeline) -> Encoder | TextEncoder:
    if sink.options.format != "parquet":
        return TextEncoder(columns, sink.options, pipeline)
    cursor, spill_files = pipeline.session.get_cursor("sink"), pipeline.session.spill_files
    # A refresh reads single pages of a table's files, so it cannot use their whole-file checksums.
    has_page_checksums = isinstance(sink, TableSink)
    return Encoder(cursor, columns, sink.options, pipeline.context, spill_files, has_page_checksums)


def _split_columns(sink: Sink) -> tuple[tuple[Column, ...], list[int]]:
    """Returns the partition columns, and the indexes of the columns that a file stores."""
    columns_by_name, options = {column.name: column for column in sink.columns}, sink.options
    keys = tuple(columns_by_name[name] for name in options.partition_by)
    return keys, [i for i, column in enumerate(sink.columns) if options.write_partition_columns or column not in keys]


def _finish_file(
    path: str, request: FileRequest, assembler: FileAssembler | TextAssembler, open_file: ExitStack
) -> OutputFile:
    with open_file:
        if isinstance(assembler, TextAssembler):
            return assembler.finish_file(path, request.key_range, request.partition_directory)
        footer, schema_hash = assembler.write_footer()
        checksum = assembler.file.finish()
    return OutputFile(
        path,
        assembler.file.size_bytes,
        checksum,
        footer.compute_hash(),
        check_footer(footer),
        request.key_range,
        request.partition_directory,
        len(footer.content),
        schema_hash=schema_hash,
        geometry_columns=assembler.geometry_columns,
    )
