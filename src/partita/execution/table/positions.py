"""Compares positions, and converts them to origins, which do not depend on a file's index in the listing."""

from collections.abc import Iterable, Sequence

import msgspec
import numpy as np
import numpy.typing as npt
import pyarrow as pa
import xxhash

from partita.execution.scan.scan_sql import ROW_INDEX_BITS
from partita.model.task import FileSnapshot, FileSplit

Positions = npt.NDArray[np.uint64]


class OriginMap:
    def __init__(self, splits: Sequence[FileSplit]) -> None:
        self.file_ids = np.array([_compute_file_id(split.file) for split in splits], np.uint64)
        self.first_positions = np.array([split.first_routing_key << ROW_INDEX_BITS for split in splits], np.uint64)

    def convert_positions(self, positions: Positions) -> list[pa.Array]:
        """Returns the values of ORIGIN_COLUMNS."""
        indexes = self.first_positions.searchsorted(positions, "right") - 1
        arrays = (self.file_ids[indexes], positions - self.first_positions[indexes])
        return [pa.array(array.view(np.int64)) for array in arrays]


def find_unmatched(positions: Positions, others: Positions) -> npt.NDArray[np.bool_]:
    """Returns the mask of `positions EXCEPT ALL others`, both of which are sorted. A join can repeat a position."""
    indexes = others.searchsorted(positions)
    if (positions[1:] == positions[:-1]).any():
        indexes += np.arange(len(positions)) - positions.searchsorted(positions)
    is_unmatched = indexes >= len(others)
    return is_unmatched | (others.take(indexes, mode="clip") != positions) if len(others) else is_unmatched


def concatenate_positions(arrays: Iterable[pa.Array]) -> Positions:
    return np.concatenate([np.empty(0, np.uint64), *(array.to_numpy().view(np.uint64) for array in arrays)])


def _compute_file_id(file: FileSnapshot) -> int:
    partition_values = file.table_file and file.table_file.partition_values
    return xxhash.xxh3_64_intdigest(
        msgspec.msgpack.encode((file.path, file.version, file.footer_hash, partition_values))
    )
