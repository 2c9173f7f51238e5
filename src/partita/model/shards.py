"""The division of an output's rows among its shards."""

from typing import NamedTuple


class ShardLayout(NamedTuple):
    """The first row_count % shard_count shards have one row more than the others."""

    row_count: int
    shard_count: int

    def get_first_row(self, shard_index: int) -> int:
        size, remainder = divmod(self.row_count, self.shard_count)
        return shard_index * size + min(shard_index, remainder)

    def find_shard(self, row_index: int) -> int:
        size, remainder = divmod(self.row_count, self.shard_count)
        return row_index // (size + 1) if row_index < remainder * (size + 1) else (row_index - remainder) // size
