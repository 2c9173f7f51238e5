"""The stored form of a job's listings: compressed blocks, which are loaded without decoding their entries."""

import zlib
from collections.abc import Iterable, Sequence
from contextlib import suppress

import msgspec

from partita.model.errors import CorruptRecordError
from partita.model.listing import ListingBlock, PackedListing, pack_listing
from partita.model.packed import encode_item
from partita.model.plan import InputFile
from partita.model.plan_summary import ListedFile
from partita.storage.records import decode_record, frame_payload, unframe_payload

_decode_block = msgspec.msgpack.Decoder(ListingBlock).decode


def encode_listings(listings: Iterable[Sequence[InputFile]]) -> bytes:
    blocks = [[zlib.compress(encode_item(block), 1) for block in pack_listing(files).blocks] for files in listings]
    return frame_payload(encode_item(blocks))


def decode_listings(path: str, data: bytes) -> tuple[PackedListing, ...]:
    try:
        listings = msgspec.msgpack.decode(unframe_payload(path, data), type=list[list[memoryview]])
        return tuple(PackedListing(map(_decode_block, map(zlib.decompress, blocks))) for blocks in listings)
    except (msgspec.DecodeError, zlib.error) as error:
        raise CorruptRecordError(path, str(error)) from error


def decode_listed_files(path: str, data: bytes) -> list[list[ListedFile]]:
    """Also reads the JSON of 0.6.0 and earlier."""
    with suppress(CorruptRecordError):
        return [[ListedFile(file.path) for file in listing] for listing in decode_listings(path, data)]
    return decode_record(path, data, list[list[ListedFile]])
