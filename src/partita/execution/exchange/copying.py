"""Copies one key range of exchange files to local disk, so that a group opens each file once for all its merges."""

import itertools
from collections.abc import Iterator

import pyarrow as pa
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.exchange.local_files import LocalFileWriter
from partita.execution.exchange.reader import ExchangeReader
from partita.execution.exchange.writer import write_index
from partita.model.task import CopyTask, ExchangeFile


def copy_blocks(task: CopyTask, context: TaskContext) -> Iterator[ExchangeFile]:
    """Yields a local file for each file that has blocks in the key range. The blocks are verified, but not decoded."""
    position_maps = {file.path: file.position_map for file in task.exchange_files}
    files = [replace(file, position_map=None) for file in task.exchange_files]
    with ExchangeReader(files, task.key_range, pa.schema([]), context) as reader:
        context.counters.expected_progress_bytes = int(reader.blocks["decoded_bytes"].sum())
        extents_by_path = itertools.groupby(reader.read_extents(task.key_range), lambda item: item[0].file.file.path)
        for index, (source_path, extents) in enumerate(extents_by_path):
            entries = []
            with LocalFileWriter(path := context.get_local_path(index)) as output:
                for extent, content in extents:
                    blocks = extent.blocks.copy()
                    content = extent.file.verify_extent(content, blocks)
                    blocks["offset"] += output.size_bytes - int(blocks["offset"][0])
                    entries += blocks.tolist()
                    output.write(content)
                    output.write(bytes(-content.size % 8))
                yield replace(write_index(output, entries, str(path)), position_map=position_maps[source_path])
