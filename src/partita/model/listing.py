"""The listing of a source as a job stores it, and as the driver holds it."""

import itertools
from array import array
from collections.abc import Iterable, Iterator

import msgspec

from partita.model.packed import PackedBlock, PackedSequence, encode_item, format_array, hash_values
from partita.model.plan import InputFile
from partita.model.record import Record

_BLOCK_FILE_COUNT = 4096


class ListingBlock(PackedBlock[InputFile], frozen=True):
    path_hashes: bytes = b""
    decoder = msgspec.msgpack.Decoder(tuple[InputFile, ...])


class ListingSlice(Record, frozen=True):
    """Consecutive entries, which only the worker decodes."""

    content: bytes
    count: int

    def __len__(self) -> int:
        return self.count

    def __iter__(self) -> Iterator[InputFile]:
        yield from ListingBlock.decoder.decode(format_array(self.content, self.count))


class PackedListing(PackedSequence[InputFile]):
    def join_path_hashes(self) -> bytes:
        return b"".join(block.path_hashes for block in self.blocks)

    def get_slice(self, start: int, end: int) -> ListingSlice:
        return ListingSlice(self.get_content(start, end), len(range(len(self))[start:end]))


def hash_paths(paths: Iterable[str]) -> "array[int]":
    return hash_values(map(str.encode, paths))


def pack_listing(files: Iterable[InputFile]) -> PackedListing:
    iterator = iter(files)
    chunks: Iterator[list[InputFile]] = iter(lambda: list(itertools.islice(iterator, _BLOCK_FILE_COUNT)), [])
    return PackedListing(
        ListingBlock.pack_contents(list(map(encode_item, chunk)), hash_paths(file.path for file in chunk).tobytes())
        for chunk in chunks
    )
