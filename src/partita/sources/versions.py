"""Reads the versions of input files without opening them (journal/file-catalog.md)."""

import errno
import itertools
import os
import time
from collections.abc import Iterable, Sequence
from contextlib import suppress

from msgspec.structs import replace

from partita.files.interface import ObjectMetadata, VersionMismatchError
from partita.files.posix.versions import parse_entry_id
from partita.files.stores import select_store
from partita.model.input_record import compute_set_digest, hash_input_file
from partita.model.object_version import ObjectVersion
from partita.model.paths import is_object_url
from partita.model.plan import Credentials, InputFile


def read_metadata(
    paths: Sequence[str],
    max_entry_count: int = 0,
    *,
    reader: Credentials | None = None,
    trusts_directories: bool = False,
    skips_missing: bool = False,
) -> dict[str, ObjectMetadata]:
    """Like ObjectStore.read_metadata, by path. Raises FileNotFoundError for a missing file, unless skips_missing."""
    metadata: dict[str, ObjectMetadata] = {}
    for _, run in itertools.groupby(paths, is_object_url):
        group = list(run)
        items = select_store(group[0]).read_metadata(
            group, max_entry_count, reader=reader, trusts_directories=trusts_directories
        )
        if not skips_missing and None in items:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), group[items.index(None)])
        metadata.update({path: item for path, item in zip(group, items, strict=True) if item})
    return metadata


def check_listed_version(file: InputFile, watermark_ns: int, actual: ObjectVersion) -> ObjectVersion:
    """Raises VersionMismatchError unless file was listed in this version. Returns the version that tasks must check."""
    store = select_store(file.path)
    if file.planned_version:
        store.check_version(file.path, file.planned_version, actual)
        return file.planned_version
    version = actual.weaken() if file.footer_hash else actual
    if file.entry_id is not None:
        store.check_entry(file.path, file.entry_id, watermark_ns, version)
    return version


def is_listed_version(file: InputFile, watermark_ns: int, actual: ObjectVersion) -> bool:
    with suppress(VersionMismatchError):
        return bool(check_listed_version(file, watermark_ns, actual))
    return False


def convert_to_entry(file: InputFile, watermark_ns: int) -> InputFile:
    """Returns file as a listing without versions had it at watermark_ns, or file itself if that is newer."""
    if file.planned_version is None or not watermark_ns or is_object_url(file.path):
        return file
    entry = replace(file, planned_version=None, entry_id=parse_entry_id(file.planned_version))
    return entry if is_listed_version(entry, watermark_ns, file.planned_version) else file


def compute_input_digest(files: Iterable[InputFile], watermark_ns: int) -> str:
    """Returns JobSpec.input_set_digest. It does not depend on which files up to watermark_ns have a version."""
    return compute_set_digest({hash_input_file(convert_to_entry(file, watermark_ns)) for file in files})


def wait_until_settled(items: Iterable[ObjectMetadata]) -> None:
    """Afterwards, the store reports each write that preceded these reads, and a further write changes the version."""
    settled_at = max((item.read_at + item.settle_seconds for item in items), default=0)
    if (seconds := settled_at - time.monotonic()) > 0:
        time.sleep(seconds)
