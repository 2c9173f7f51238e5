"""Reads and writes the _manifest.json of an output directory."""

import errno
import posixpath
from contextlib import suppress
from pathlib import PurePath

import msgspec
import xxhash

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.job import AppliedWrite, ManifestFile, ManifestInput, OutputManifest, WriteIdentity
from partita.storage.interface import FileTree, translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.records import check_format_version

_CHECKSUM_KEY = b',"manifest_checksum":'
_HEADER_BYTES = 1024
_OUTSIDE_NAMES = frozenset({"", ".", ".."})
_decode_file = msgspec.json.Decoder(ManifestFile).decode
"""One call for a million files would hold the driver's GIL for a second."""


class ManifestHeader(msgspec.Struct, frozen=True):
    """The fields that every format version has."""

    format_version: int
    job_id: str
    commit_id: str


class _UndecodedManifest(OutputManifest, frozen=True):
    files: list[msgspec.Raw]  # type: ignore[assignment]
    inputs: msgspec.Raw  # type: ignore[assignment]
    manifest_checksum: str | None = None
    """The last field: xxh3_64 of the bytes before it. Absent in the manifests of 0.6.0 and earlier."""


def encode_output_manifest(manifest: OutputManifest) -> bytes:
    content = bytearray()
    msgspec.json.Encoder().encode_into(manifest, content)
    del content[-1]
    content += b'%s"%s"}\n' % (_CHECKSUM_KEY, xxhash.xxh3_64_hexdigest(content).encode())
    return bytes(content)


def list_output_names(manifest: OutputManifest) -> set[str]:
    member_manifests = (f"{name}/{OUTPUT_MANIFEST_NAME}" for name in manifest.members)
    return {OUTPUT_MANIFEST_NAME, *member_manifests, *(file.path for file in manifest.files)}


def list_present_names(storage: FileTree, output_path: str, manifest: OutputManifest) -> set[str]:
    """List the directory, with the entries of each member, and of each parent of a file without rows, in its place."""
    parents = {str(path) for file in manifest.files if not file.row_count for path in PurePath(file.path).parents}
    names = set(storage.list_directory(output_path))
    for directory in sorted(parents.union(manifest.members)):
        if directory in names and storage.get_info(path := posixpath.join(output_path, directory)).is_directory:
            names.remove(directory)
            names.update(f"{directory}/{name}" for name in storage.list_directory(path))
    return names


def find_manifest_header(storage: FileTree, output_path: str) -> ManifestHeader | None:
    """Like find_output_manifest, but reads only the start of a manifest that encode_output_manifest wrote."""
    try:
        start = storage.read_file(posixpath.join(output_path, OUTPUT_MANIFEST_NAME), max_bytes=_HEADER_BYTES)
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
        return None
    with suppress(msgspec.DecodeError):
        return msgspec.json.decode(start.partition(b',"created_at":')[0] + b"}", type=ManifestHeader)
    manifest = find_output_manifest(storage, output_path)
    return ManifestHeader(manifest.format_version, manifest.job_id, manifest.commit_id) if manifest else None


def find_output_manifest(storage: FileTree, output_path: str) -> OutputManifest | None:
    """Return None unless output_path has a manifest that can be decoded. Its inputs are left out. Raises OSError."""
    try:
        return _read_manifest(storage, output_path, includes_inputs=False)
    except (CorruptRecordError, FormatVersionError, IsADirectoryError):
        return None


@translate_storage_errors()
def read_output_manifest(storage: FileTree, output_path: str) -> OutputManifest | None:
    """Return None if output_path has no _manifest.json, or one that another program wrote.

    Raises CorruptRecordError or FormatVersionError for a Partita manifest that cannot be used.
    """
    return _read_manifest(storage, output_path, includes_inputs=True)


@translate_storage_errors()
def read_output_head(storage: FileTree, output_path: str) -> str:
    with suppress(PermissionError):  # The check of the output path reports it.
        storage.revalidate(output_path)
        if header := find_manifest_header(storage, output_path):
            return header.commit_id
    return ""


@translate_storage_errors()
def find_output_write(storage: FileTree, output_path: str, job_id: str) -> AppliedWrite | None:
    manifest = find_current_manifest(storage, output_path)
    if manifest is None or (identity := parse_writes(manifest).get(job_id)) is None:
        return None
    return AppliedWrite(identity, manifest if manifest.job_id == job_id else None, committed_by=manifest.created_at)


def find_current_manifest(storage: FileTree, output_path: str) -> OutputManifest | None:
    """Like find_output_manifest, but bypasses a cached entry of the output."""
    try:
        storage.revalidate(output_path)
        return find_output_manifest(storage, output_path)
    except OSError as error:
        if isinstance(error, PermissionError) or error.errno == errno.ELOOP:  # The check of the output path reports it.
            return None
        raise


def parse_writes(manifest: OutputManifest) -> dict[str, WriteIdentity]:
    """A manifest of format version 1 or 2 names its job only in job_id."""
    texts = manifest.writes | {manifest.job_id: manifest.writes.get(manifest.job_id, "")}
    return {job_id: WriteIdentity.parse_text(text) for job_id, text in texts.items()}


def _read_manifest(storage: FileTree, output_path: str, includes_inputs: bool) -> OutputManifest | None:
    path = posixpath.join(output_path, OUTPUT_MANIFEST_NAME)
    try:
        data = storage.read_file(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    try:
        try:
            header = msgspec.json.decode(data, type=ManifestHeader)
        except msgspec.ValidationError:
            return None
        check_format_version(path, header.format_version)
        fields = msgspec.structs.asdict(msgspec.json.decode(data, type=_UndecodedManifest))
        if fields.pop("manifest_checksum") not in (None, _compute_checksum(data)):
            raise CorruptRecordError(
                path, "the checksum does not match. Restore the file, or remove the output and write it again"
            )
        fields["files"] = tuple(_decode_file(file) for file in fields["files"])
        inputs = fields["inputs"] if includes_inputs else b"[]"
        fields["inputs"] = msgspec.json.decode(inputs, type=tuple[ManifestInput, ...])
        manifest = OutputManifest(**fields)
    except msgspec.DecodeError as error:
        raise CorruptRecordError(path, str(error)) from error
    for file in manifest.files:
        if not _OUTSIDE_NAMES.isdisjoint(file.path.split("/")):
            raise CorruptRecordError(path, f"file path {file.path!r} is not inside the output directory")
    return manifest


def _compute_checksum(data: bytes) -> str:
    return xxhash.xxh3_64_hexdigest(memoryview(data)[: data.rfind(_CHECKSUM_KEY)])
