"""Damages input files."""

import pyarrow.parquet as pq


def corrupt_column(path, column_name):
    """Overwrites most of the column's last chunk, after its first page header. The footer stays valid."""
    metadata = pq.read_metadata(path)
    chunk = metadata.row_group(metadata.num_row_groups - 1).column(metadata.schema.names.index(column_name))
    start = chunk.dictionary_page_offset or chunk.data_page_offset
    content = bytearray(path.read_bytes())
    content[start + 24 : start + chunk.total_compressed_size] = b"\xff" * (chunk.total_compressed_size - 24)
    path.write_bytes(content)
