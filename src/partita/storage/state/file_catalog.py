"""The file catalog: what earlier snapshots read from input files, so that an unchanged file is not opened again.

A catalog is a state entry for one source. Each snapshot task encodes a block, and the driver concatenates the blocks.
"""

import itertools
import posixpath
import zlib
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from pathlib import PurePath
from typing import NamedTuple

import msgspec
import xxhash

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.object_version import ObjectVersion
from partita.model.plan import Plan
from partita.model.record import Record
from partita.model.task import CatalogBlock, RowGroups
from partita.model.version import __version__
from partita.storage.interface import Storage
from partita.storage.records import decode_record, encode_record
from partita.storage.state.store import StateEntry, StateStore

_KEY_PREFIX = "catalog3-"
"""The number changes with the meaning of CatalogEntry."""
_INDEX_NAME, _BLOCKS_NAME = "index", "blocks"
_MAX_SEARCHED_CATALOG_COUNT = 4


class CatalogEntry(Record, frozen=True, array_like=True):
    """A file that passed the content checks of its catalog. A CSV or JSON file has neither of the hashes."""

    path: str
    version: ObjectVersion
    row_groups: RowGroups
    footer_hash: str = ""
    schema_hash: str = ""


class _BlockLocation(Record, frozen=True, array_like=True):
    min_path: str
    max_path: str
    offset: int
    size_bytes: int
    checksum: int


class CatalogKey(NamedTuple):
    check_hash: str
    """Of all that decides whether a file passes the content checks."""
    listing_hash: str
    """Equal for successive listings of one source, whose catalogs replace each other."""


def compute_catalog_key(plan: Plan, source_index: int) -> CatalogKey:
    source = plan.sources[source_index]
    columns = (source.columns, source.column_expressions, source.generated_column_names)
    stated_options = source.call.options if source.call else None  # A stated option is exempt from some checks.
    reader = (source.format, source.options, stated_options, columns, bool(source.table_path), source.is_key_check)
    checks = (source.has_detected_types, source.field_usage, plan.setup_statements, plan.engine_version, __version__)
    size_class = source.file_count.bit_length() // 2  # A sample or a partition must not replace the whole.
    patterns = source.call.patterns if source.call else source.table_path
    return CatalogKey(_hash_value((reader, checks)), _hash_value((patterns, size_class)))


def encode_block(entries: Sequence[CatalogEntry], has_new_entries: bool) -> CatalogBlock:
    paths = [entry.path for entry in entries]
    return CatalogBlock(min(paths), max(paths), zlib.compress(msgspec.msgpack.encode(entries), 1), has_new_entries)


def search_catalogs(storage: Storage, key: CatalogKey, paths: Collection[str]) -> Iterator[tuple[CatalogEntry, bool]]:
    """Yields the entries of paths, and whether each passed the checks of key. The caller may remove paths meanwhile."""
    directories = map(PurePath, set(map(posixpath.dirname, paths)))
    roots = {str(root) for directory in directories for root in (directory, *directory.parents)}
    prefixes = tuple(map(_format_root_prefix, roots))
    catalogs = []
    with suppress(OSError):
        catalogs = [item for item in StateStore(storage).list_entries(_KEY_PREFIX) if item.key.startswith(prefixes)]
    catalogs.sort(key=lambda item: (key.check_hash not in item.key, key.listing_hash not in item.key, -item.size_bytes))
    for catalog in catalogs[:_MAX_SEARCHED_CATALOG_COUNT]:
        with suppress(OSError, CorruptRecordError, FormatVersionError):
            for entry in _search_catalog(storage, catalog, paths) if paths else ():
                yield entry, key.check_hash in catalog.key


def save_catalog(storage: Storage, job_id: str, key: CatalogKey, blocks: Sequence[CatalogBlock]) -> None:
    """Replaces the earlier catalogs of the same listing. Raises OSError."""
    store = StateStore(storage)
    root = posixpath.commonpath([posixpath.dirname(path) for item in blocks for path in (item.min_path, item.max_path)])
    offsets = itertools.accumulate((len(block.content) for block in blocks), initial=0)
    index = [
        _BlockLocation(item.min_path, item.max_path, offset, len(item.content), xxhash.xxh3_64_intdigest(item.content))
        for item, offset in zip(blocks, offsets, strict=False)
    ]
    encoded_index, key_prefix = encode_record(index), _format_root_prefix(root) + "-".join(key)
    entry_key, catalogs = f"{key_prefix}-{_hash_value(encoded_index)}", store.list_entries(key_prefix)
    if [catalog.key for catalog in catalogs] == [entry_key] and not any(block.has_new_entries for block in blocks):
        store.mark_used(catalogs[0], job_id)
        return
    store.publish_entry(entry_key, {_INDEX_NAME: encoded_index, _BLOCKS_NAME: b"".join(b.content for b in blocks)})
    for catalog in catalogs:
        store.remove_entry(catalog)


def _search_catalog(storage: Storage, catalog: StateEntry, paths: Collection[str]) -> Iterator[CatalogEntry]:
    index_path = catalog.get_path(_INDEX_NAME)
    locations: list[_BlockLocation] = decode_record(index_path, storage.read_file(index_path), list[_BlockLocation])
    min_path, max_path = min(paths), max(paths)
    for item in locations:
        is_candidate = item.min_path <= max_path and min_path <= item.max_path
        if is_candidate and any(item.min_path <= path <= item.max_path for path in paths):
            content = storage.read_file(catalog.get_path(_BLOCKS_NAME), item.offset, item.size_bytes)
            if xxhash.xxh3_64_intdigest(content) == item.checksum:
                entries = msgspec.msgpack.decode(zlib.decompress(content), type=list[CatalogEntry])
                yield from (entry for entry in entries if entry.path in paths)


def _format_root_prefix(root: str) -> str:
    """root is the directory below which all files of a catalog lie."""
    return f"{_KEY_PREFIX}{_hash_value(root)}-"


def _hash_value(value: object) -> str:
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(value))
