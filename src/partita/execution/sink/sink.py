"""Writes a task's rows as Parquet files of the job's output."""

import itertools
import re
import shutil
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import pyarrow as pa

from partita.execution.arrow.batches import split_stream
from partita.execution.arrow.cursor import Cursor
from partita.execution.context import TaskContext
from partita.execution.file_writer import DurableFileWriter
from partita.execution.parquet.footer import read_footer
from partita.execution.parquet.types import is_pyarrow_compatible
from partita.execution.parquet.writer import PYARROW_CODECS, choose_row_group_bytes, cut_row_groups, write_row_groups
from partita.execution.write_verifier import WriteVerifier
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.memory import divide_memory
from partita.model.plan import KeyRange, ParquetOptions, Sink
from partita.model.task import OutputFile

_RELATION = "__partita_output"


def write_output(
    batches: Iterator[pa.RecordBatch],
    sink: Sink,
    key_range: KeyRange,
    cursor: Cursor,
    context: TaskContext,
) -> tuple[OutputFile, ...]:
    """Writes batches, which are in transport encoding. The cursor must not be the one that produces them."""
    batches = (batch for batch in batches if batch.num_rows)
    first_batch = next(batches, None)
    if first_batch is None:
        if key_range.start > 0:
            return ()
        schema = cursor.get_transport(sink.columns).schema
        return tuple(
            _write_with_duckdb(
                iter([pa.record_batch([pa.nulls(0, field.type) for field in schema], schema)]),
                sink,
                key_range,
                cursor,
                context,
                is_empty=True,
            )
        )
    row_bytes = first_batch.nbytes / first_batch.num_rows
    batches = itertools.chain(iter([first_batch]), batches)
    del first_batch
    if _can_use_pyarrow(sink, cursor):
        return tuple(_write_with_pyarrow(batches, sink, key_range, context))
    budget = divide_memory(context.memory_limit_bytes)
    # A partitioned COPY sorts its input, and DuckDB cannot sort wide rows on disk.
    is_limited = sink.options.partition_by and not budget.can_hold_sort_partition(row_bytes)
    streams = split_stream(batches, budget.query_input_bytes) if is_limited else [batches]
    return tuple(
        file for rows in streams for file in _write_with_duckdb(rows, sink, key_range, cursor, context, is_empty=False)
    )


def _can_use_pyarrow(sink: Sink, cursor: Cursor) -> bool:
    return (
        not sink.options.partition_by
        and sink.options.compression in PYARROW_CODECS
        and all(is_pyarrow_compatible(column, cursor.connection) for column in sink.columns)
    )


def _write_with_pyarrow(
    batches: Iterator[pa.RecordBatch], sink: Sink, key_range: KeyRange, context: TaskContext
) -> Iterator[OutputFile]:
    row_groups = cut_row_groups(batches, sink, context.memory_limit_bytes)
    # write_row_groups returns when its file is full, and the loop resumes at the first row group that it left.
    for first_row_group in row_groups:
        remaining = itertools.chain(iter([first_row_group]), row_groups)
        del first_row_group
        yield create_output_file(partial(write_row_groups, remaining, sink.options), key_range, "", context)


def _write_with_duckdb(
    batches: Iterator[pa.RecordBatch],
    sink: Sink,
    key_range: KeyRange,
    cursor: Cursor,
    context: TaskContext,
    is_empty: bool,
) -> Iterator[OutputFile]:
    """Runs COPY on local disk, then copies the files, because COPY can neither fsync nor checksum them."""
    options, names = sink.options, [column.name for column in sink.columns]
    if is_empty and options.partition_by:
        # No row means no partition directory, so the one file keeps the partition columns.
        options = ParquetOptions(options.compression, options.compression_level)
    with tempfile.TemporaryDirectory(dir=context.spill_directory) as directory:
        target = Path(directory, "output")
        select_list = ", ".join(map(quote_identifier, names))
        option_list = _format_options(options, context)
        cursor.define_stream_view(_RELATION, sink.columns, lambda: batches)
        cursor.connection.execute(
            f"COPY (SELECT {select_list} FROM {_RELATION}) TO {quote_string(str(target))} ({option_list})"
        )
        paths = [target] if target.is_file() else [path for path in target.rglob("*") if path.is_file()]
        for path in sorted(paths, key=lambda path: (path.parent, list(map(int, re.findall(r"\d+", path.name))))):
            partition_directory = str(path.parent.relative_to(target)) if options.partition_by else ""
            yield create_output_file(partial(_copy_file, path), key_range, partition_directory, context)


def _format_options(options: ParquetOptions, context: TaskContext) -> str:
    # DuckDB holds a row group as rows, as pages and compressed, beside the stage's own query.
    max_row_group_bytes = divide_memory(context.memory_limit_bytes).duckdb_bytes // 8
    values = {
        "FORMAT": "parquet",
        "COMPRESSION": quote_string(options.compression),
        "COMPRESSION_LEVEL": options.compression_level,
        "ROW_GROUP_SIZE": options.row_group_size,
        "ROW_GROUP_SIZE_BYTES": choose_row_group_bytes(options, max_row_group_bytes),
        "FILE_SIZE_BYTES": options.file_size_bytes,
    }
    if options.partition_by:
        values["PARTITION_BY"] = f"({', '.join(map(quote_identifier, options.partition_by))})"
        values["WRITE_PARTITION_COLUMNS"] = options.write_partition_columns
    return ", ".join(f"{name} {value}" for name, value in values.items() if value is not None)


def _copy_file(path: Path, file: DurableFileWriter) -> None:
    with path.open("rb") as local_file:
        shutil.copyfileobj(local_file, file, 1 << 20)


def create_output_file(
    write_content: Callable[[DurableFileWriter], None],
    key_range: KeyRange,
    partition_directory: str,
    context: TaskContext,
) -> OutputFile:
    path = context.allocate_file_path(".part")  # Not matched by a glob for Parquet files until it is published.
    full_path = context.job_directory / path
    verifier = WriteVerifier(full_path)
    with DurableFileWriter(full_path, verifier.observe_buffer) as file:
        write_content(file)
        checksum = file.finish()
        footer = read_footer(file.descriptor, file.size_bytes)
    verifier.verify_file(file.size_bytes, checksum)
    context.counters.output_bytes += file.size_bytes
    row_count = footer.parse_metadata().num_rows
    return OutputFile(
        path,
        file.size_bytes,
        checksum,
        footer.compute_hash(),
        row_count,
        key_range,
        partition_directory,
        len(footer.content),
    )
