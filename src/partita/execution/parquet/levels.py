"""Checks that the repetition and definition levels of a list's page agree. DuckDB decodes any combination."""

import numpy as np
import pyarrow as pa

from partita.duckdb_adapter.file_system import RangeReader
from partita.execution.parquet import pages
from partita.execution.parquet.pages import ColumnChunk, PageHeader, decode_runs
from partita.execution.parquet.schema import REPEATED, REPETITION, REQUIRED, ParquetSchema


def check_levels(schema: ParquetSchema, read_range: RangeReader, chunk: ColumnChunk, header: PageHeader) -> None:
    """Raises ValueError unless each entry that continues a list defines that list as far as the previous entry does.

    The format also requires the list to be defined, but DuckDB writes a NULL ARRAY as several undefined entries.
    """
    element_levels, max_level = _list_definition_levels(schema, chunk.leaf_index)
    dtype = np.min_scalar_type(max_level)
    try:
        repetition_runs, definition_runs = _read_level_runs(read_range, chunk, header)
        count = min(header.value_count, chunk.value_count)
        definitions = decode_runs(definition_runs, max_level.bit_length(), count, dtype)
        clipped = np.minimum(definitions, element_levels[-1])
        indexes = np.flatnonzero(clipped[1:] != clipped[:-1]) + 1
        count = int(indexes[-1]) + 1 if len(indexes) else 0
        repetitions = decode_runs(repetition_runs, chunk.max_repetition_level.bit_length(), count, dtype)
    except (ValueError, LookupError):  # DuckDB reports the damage, or knows the layout.
        return
    if definitions.max(initial=0) > max_level or repetitions.max(initial=0) >= len(element_levels):
        raise ValueError("a level of a page exceeds the maximum of its column")
    limits = np.array(element_levels, dtype)[repetitions[indexes]]
    if (np.minimum(clipped[indexes], limits) != np.minimum(clipped[indexes - 1], limits)).any():
        raise ValueError("the definition levels of a page contradict its repetition levels")


def _read_level_runs(read_range: RangeReader, chunk: ColumnChunk, header: PageHeader) -> tuple[bytes, bytes]:
    """Returns the runs of the repetition and definition levels. Raises ValueError or LookupError for other pages."""
    if header.type == pages.DATA_PAGE_V2:
        end = min(header.body.start + max(header.level_bytes, 0), header.body.stop)
        content, length = read_range(header.body.start, end).to_pybytes(), header.details[pages.V2_REPETITION_BYTES]
        return content[:length], content[length:]
    encodings = {header.details.get(field) for field in (pages.DEFINITION_ENCODING, pages.REPETITION_ENCODING)}
    if header.type != pages.DATA_PAGE or encodings != {pages.RLE} or header.uncompressed_bytes > chunk.decoded_bytes:
        raise ValueError("the page has no run-length encoded levels")
    page = read_range(header.body.start, header.body.stop)
    if codec := pages.CODECS[chunk.codec]:
        try:
            page = pages.decompress_page(page, header.uncompressed_bytes, codec)
        except OSError as error:
            raise ValueError(str(error)) from error
    repetition_runs, rest = _split_runs(page)
    return repetition_runs, _split_runs(rest)[0]


def _split_runs(content: pa.Buffer) -> tuple[bytes, pa.Buffer]:
    end = pages.LENGTH_BYTES + int.from_bytes(content[: pages.LENGTH_BYTES].to_pybytes(), "little")
    return content[pages.LENGTH_BYTES : end].to_pybytes(), content[end:]


def _list_definition_levels(schema: ParquetSchema, leaf_index: int) -> tuple[list[int], int]:
    """Returns, by repetition level, the definition level from which that list has an element; and the maximum."""
    node, level, element_levels = schema.root, 0, [0]
    while node.children:
        node = next(child for child in node.children if leaf_index in child.leaf_indexes)
        level += (repetition := node.get_integer(REPETITION)) not in (None, REQUIRED)
        element_levels += [level] if repetition == REPEATED else []
    return element_levels, level
