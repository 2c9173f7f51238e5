"""The names in a table directory, and single entries of its log."""

import posixpath
import re
import sys
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from typing import NamedTuple
from urllib.parse import unquote

import msgspec
import xxhash

from partita.model.errors import CorruptRecordError, FormatVersionError, UnsupportedQueryError
from partita.model.job import OutputManifest
from partita.model.paths import S3_PREFIX, is_object_url
from partita.storage.interface import FileTree, is_present, list_if_present
from partita.storage.output_manifest import find_output_manifest, read_output_manifest

LOG_DIRECTORY = "_delta_log"
DATA_DIRECTORY = "_data"
"""Holds one directory per commit. Readers that ignore the log skip its name, or do not match DATA_SUFFIX."""
DATA_SUFFIX = ".data"
GUARD_NAME = "read-this-delta-table-through-its-log_train.guard"
"""The one visible file, on which a reader of the directory fails. Hugging Face `datasets` would otherwise load the JSON
files, but reads only files that are named after a split if there are any."""
GUARD_CONTENT = b"This directory is a Delta table. Read it with delta_scan, deltalake or polars.scan_delta.\n"
GLOB_GUARD_PATH = f"{LOG_DIRECTORY}/read-this-delta-table-through-its-log.parquet"
"""Makes a recursive glob fail instead of returning the rows of a checkpoint or of other writers' files."""
POINTER_PATH = f"{LOG_DIRECTORY}/_last_checkpoint"
"""Other readers start their listing of the log at the version in this file."""
STAGED_ENTRY_NAME = "_log_entry"
COMMIT_DIRECTORY_PATTERN = re.compile(r"(\d+)-([0-9a-f]{16})")
_ENTRY_PATTERN = re.compile(r"(\d{20})\.json")
_CHECKPOINT_PATTERN = re.compile(r"(\d{20})\.checkpoint(?:\.\d{10}\.(\d{10})|(\.[0-9a-f-]{36}))?\.(?:parquet|json)")
_S3_SCHEME_PATTERN = re.compile(r"\As3[an]?://", re.IGNORECASE)
"""Hadoop, through which Spark writes, has the schemes s3a and s3n."""
_MAX_COMMIT_INFO_BYTES = 4096


class CommitMarker(msgspec.Struct, frozen=True, rename="camel"):
    """The field "partita" of the commitInfo action, which is the first line of an entry that Partita wrote."""

    commit_id: str
    job_id: str
    user: str


class LogListing(NamedTuple):
    versions: list[int]
    """Those that have an entry, in ascending order."""
    checkpoints: dict[int, list[str]]
    """The paths of one complete checkpoint, relative to the table, by version."""


def get_entry_path(table_path: str, version: int) -> str:
    return posixpath.join(table_path, LOG_DIRECTORY, f"{version:020}.json")


def get_pending_path(version: int) -> str:
    """While this file exists, the modification time of the version's entry may be earlier than its commit."""
    return f"{LOG_DIRECTORY}/.{version:020}.pending"


def get_commit_directory(version: int, commit_id: str) -> str:
    return f"{DATA_DIRECTORY}/{version}-{commit_id}"


def parse_commit_directories(names: Iterable[str], last_version: int) -> list[tuple[int, str]]:
    """Return the version and commit id of each such name in DATA_DIRECTORY, in ascending order."""
    matches = filter(None, map(COMMIT_DIRECTORY_PATTERN.fullmatch, names))
    return sorted((int(match[1]), match[2]) for match in matches if int(match[1]) <= last_version)


def is_own_file(log_path: str) -> bool:
    return log_path.startswith(f"{DATA_DIRECTORY}/")


def decode_log_path(log_path: str) -> str:
    """Writers differ in the characters that they percent-encode, and in the spelling of the file scheme."""
    return unquote(re.sub(r"^file:(//)?", "", log_path) if log_path.startswith("file:") else log_path)


def resolve_log_path(table_path: str, log_path: str) -> str:
    """Return the absolute path of a URI in the log."""
    path, is_in_bucket = decode_log_path(log_path), is_object_url(table_path)
    if is_in_bucket and _S3_SCHEME_PATTERN.match(log_path):
        return _S3_SCHEME_PATTERN.sub(S3_PREFIX, path)
    if re.match(r"(?!file:)[a-z][a-z0-9+.-]*:/", log_path) or (is_in_bucket and path.startswith("/")):
        raise UnsupportedQueryError(
            f"The file {log_path} of the table {table_path}", "it is in another kind of storage", "copy the table"
        )
    return path if path.startswith("/") else f"{table_path}/{path}"


def compute_entry_hash(entry: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(entry)


def read_entry_hash(storage: FileTree, table_path: str, version: int) -> str:
    storage.revalidate(get_entry_path(table_path, version))
    return compute_entry_hash(_read_entry(storage, table_path, version))


def list_log(storage: FileTree, table_path: str) -> LogListing:
    """A cached listing may lack the last files."""
    names: list[str] = []
    with suppress(NotADirectoryError):
        storage.revalidate(log_path := posixpath.join(table_path, LOG_DIRECTORY))
        names = sorted(list_if_present(storage, log_path))
    parts = defaultdict(list)
    for match in filter(None, map(_CHECKPOINT_PATTERN.fullmatch, names)):
        parts[int(match[1]), int(match[2] or 1), match[3]].append(f"{LOG_DIRECTORY}/{match[0]}")
    return LogListing(
        [int(match[1]) for match in map(_ENTRY_PATTERN.fullmatch, names) if match],
        {version: paths for (version, part_count, _), paths in parts.items() if len(paths) == part_count},
    )


def find_checkpoint_version(table: FileTree, listing: LogListing, max_version: int) -> int:
    """Return -1 if there is no checkpoint. Power loss leaves an empty file if its writer does not fsync."""
    versions = sorted((version for version in listing.checkpoints if version <= max_version), reverse=True)
    return next((v for v in versions if all(table.get_info(path).size_bytes for path in listing.checkpoints[v])), -1)


def read_pointer_version(table: FileTree) -> int:
    """Return -1 if POINTER_PATH is absent or invalid, in which case readers ignore it."""
    with suppress(FileNotFoundError, PermissionError, ValueError, KeyError, TypeError):
        table.revalidate(POINTER_PATH)
        return msgspec.convert(msgspec.json.decode(table.read_file(POINTER_PATH))["version"], int)
    return -1


def list_versions(storage: FileTree, table_path: str) -> list[int]:
    """Return the versions that have an entry, in ascending order. The latest may have only a checkpoint."""
    versions, checkpoints = listing = list_log(storage, table_path)
    if max(checkpoints, default=-1) > (last_entry_version := max(versions, default=-1)):
        with storage.open_directory(table_path) as table:
            if (version := find_checkpoint_version(table, listing, max(checkpoints))) > last_entry_version:
                versions.append(version)
    if is_object_url(storage.resolve_path("")):  # Its listing is never cached, and each lookup costs two requests.
        return versions
    while is_present(storage, get_entry_path(table_path, version := versions[-1] + 1 if versions else 0)):
        versions.append(version)
    return versions


def read_entry_start(storage: FileTree, table_path: str, version: int) -> bytes:
    """It has the commit's time or id, or else the unique name of a data file."""
    return _read_entry(storage, table_path, version, _MAX_COMMIT_INFO_BYTES)


def read_commit_marker(storage: FileTree, table_path: str, version: int) -> CommitMarker | None:
    """Return None if another program wrote the entry. Raises FileNotFoundError if there is no such version."""
    first_line = read_entry_start(storage, table_path, version).partition(b"\n")[0]
    with suppress(msgspec.DecodeError, KeyError, TypeError):
        return msgspec.convert(msgspec.json.decode(first_line)["commitInfo"]["partita"], CommitMarker)
    return None


def read_version_manifest(storage: FileTree, table_path: str, version: int) -> OutputManifest | None:
    """Return None if another program wrote the version, or if its manifest is missing or unusable."""
    if (marker := read_commit_marker(storage, table_path, version)) is None:
        return None
    directory = posixpath.join(table_path, get_commit_directory(version, marker.commit_id))
    with suppress(CorruptRecordError, FormatVersionError):
        return read_output_manifest(storage, directory)
    return None


def find_refresh_manifest(storage: FileTree, table_path: str, last_version: int) -> OutputManifest | None:
    """Return that of the last version that Partita wrote in full. Appends and other programs may have followed it."""
    for version in reversed(list_versions(storage, table_path)):
        manifest = read_version_manifest(storage, table_path, version) if version <= last_version else None
        if manifest and manifest.table and manifest.table.change.operation != "append":
            return manifest
    return None


def find_owner(storage: FileTree, table_path: str, last_version: int) -> str:
    """Return the user of the last version that Partita wrote, or "" if there is none."""
    if marker := read_commit_marker(storage, table_path, last_version):
        return marker.user
    names = list_if_present(storage, posixpath.join(table_path, DATA_DIRECTORY))
    for version, commit_id in reversed(parse_commit_directories(names, last_version)):
        if not is_present(storage, get_entry_path(table_path, version)):
            directory = posixpath.join(table_path, get_commit_directory(version, commit_id))
            if manifest := find_output_manifest(storage, directory):
                return manifest.user
        elif marker := read_commit_marker(storage, table_path, version):
            return marker.user
    return ""


def _read_entry(storage: FileTree, table_path: str, version: int, max_bytes: int = sys.maxsize) -> bytes:
    """If another program has removed the entry, the version's checkpoint identifies it instead."""
    try:
        return storage.read_file(get_entry_path(table_path, version), 0, max_bytes)
    except FileNotFoundError:
        listing = list_log(storage, table_path)
        if version in listing.versions or version not in listing.checkpoints:
            raise
        return storage.read_file(posixpath.join(table_path, listing.checkpoints[version][0]), 0, max_bytes)
