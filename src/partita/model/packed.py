"""Sequences that keep their records encoded, so that a driver forwards millions without an object for each."""

import bisect
import itertools
from array import array
from collections.abc import Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Any, ClassVar, Generic, Self, TypeVar, overload

import msgspec
from xxhash import xxh3_64_intdigest

from partita.model.record import Record

if TYPE_CHECKING:  # A client imports no array library.
    import numpy as np
    from numpy.typing import NDArray

Item = TypeVar("Item")
_ARRAY_32 = b"\xdd"
"""The MessagePack header of an array with a four-byte length."""
_CHUNK_SIZE = 512
"""The records that one call decodes, and so holds the GIL for."""
encode_item = msgspec.msgpack.Encoder().encode


def format_array(content: bytes, count: int) -> bytes:
    """Returns the MessagePack array of the count concatenated values in content."""
    return _ARRAY_32 + count.to_bytes(4) + content


def hash_values(values: Iterable[bytes]) -> "array[int]":
    return array("Q", map(xxh3_64_intdigest, values))


class PackedBlock(Record, Generic[Item], frozen=True, array_like=True):
    """The concatenated MessagePack of some records."""

    content: bytes = b""
    ends: bytes = b""
    """The end of each record in content, as little-endian uint32."""
    decoder: ClassVar[msgspec.msgpack.Decoder[Any]]
    """Of a tuple of records."""

    @classmethod
    def pack_contents(cls, contents: Sequence[bytes], *fields: bytes) -> Self:
        return cls(b"".join(contents), array("I", itertools.accumulate(map(len, contents))).tobytes(), *fields)

    def __len__(self) -> int:
        return len(self.ends) // 4

    def __iter__(self) -> Iterator[Item]:
        return iter(PackedSequence([self]))

    def get_content(self, start: int, end: int) -> bytes:
        """Returns the records from index start up to end, which must be greater."""
        ends = memoryview(self.ends).cast("I")
        return self.content[start and ends[start - 1] : ends[end - 1]]


class PackedSequence(Sequence[Item]):
    """The records of several blocks. Each access decodes them again."""

    def __init__(self, blocks: Iterable[PackedBlock[Item]]) -> None:
        self.blocks: list[Any] = [block for block in blocks if len(block)]
        self._starts = list(itertools.accumulate(map(len, self.blocks), initial=0))

    def __len__(self) -> int:
        return self._starts[-1]

    def __iter__(self) -> Iterator[Item]:
        return self._iterate_range(0, len(self))

    @overload
    def __getitem__(self, index: int) -> Item: ...

    @overload
    def __getitem__(self, index: slice) -> tuple[Item, ...]: ...

    def __getitem__(self, index: int | slice) -> Item | tuple[Item, ...]:
        indexes = range(len(self))[index]
        if isinstance(indexes, int):
            return self[indexes : indexes + 1][0]
        if not indexes:
            return ()
        assert indexes.step == 1
        content = format_array(self.get_content(indexes.start, indexes.stop), len(indexes))
        items: tuple[Item, ...] = self.blocks[0].decoder.decode(content)
        return items

    def get_content(self, start: int, end: int) -> bytes:
        """Like PackedBlock.get_content. end may exceed the length."""
        first_index, parts = bisect.bisect_right(self._starts, start) - 1, []
        for index in range(first_index, min(bisect.bisect_left(self._starts, end), len(self.blocks))):
            block, offset = self.blocks[index], self._starts[index]
            parts.append(block.get_content(max(start - offset, 0), min(end - offset, len(block))))
        return b"".join(parts)

    def select_items(self, indexes: "NDArray[np.int64]") -> Iterator[Item]:
        """Decodes each run of consecutive indexes together."""
        import numpy as np

        starts, ends = np.diff(indexes, prepend=-2) != 1, np.diff(indexes, append=-2) != 1
        runs = map(self._iterate_range, indexes[starts].tolist(), (indexes[ends] + 1).tolist())
        return itertools.chain.from_iterable(runs)

    def _iterate_range(self, start: int, end: int) -> Iterator[Item]:
        for index in range(start, end, _CHUNK_SIZE):
            yield from self[index : min(index + _CHUNK_SIZE, end)]
