"""Reads and writes the _manifest.json of an output directory."""

import posixpath

import msgspec

from partita.model.errors import CorruptRecordError, FormatVersionError
from partita.model.job import OutputManifest
from partita.storage.interface import Storage, translate_storage_errors
from partita.storage.layout import OUTPUT_MANIFEST_NAME
from partita.storage.records import check_format_version


class _ManifestHeader(msgspec.Struct, frozen=True):
    """The fields that every format version has."""

    format_version: int
    job_id: str
    commit_id: str


def encode_output_manifest(manifest: OutputManifest) -> bytes:
    return msgspec.json.encode(manifest) + b"\n"


def list_output_names(manifest: OutputManifest) -> set[str]:
    return {OUTPUT_MANIFEST_NAME, *(file.path for file in manifest.files)}


def find_output_manifest(storage: Storage, output_path: str) -> OutputManifest | None:
    """Return None unless output_path has a manifest that can be decoded. Raises OSError."""
    try:
        return _read_manifest(storage, output_path)
    except (CorruptRecordError, FormatVersionError, IsADirectoryError):
        return None


@translate_storage_errors()
def read_output_manifest(storage: Storage, output_path: str) -> OutputManifest | None:
    """Return None if output_path has no _manifest.json, or one that another program wrote.

    Raises CorruptRecordError or FormatVersionError for a Partita manifest that cannot be used.
    """
    return _read_manifest(storage, output_path)


def _read_manifest(storage: Storage, output_path: str) -> OutputManifest | None:
    path = posixpath.join(output_path, OUTPUT_MANIFEST_NAME)
    try:
        data = storage.read_file(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    try:
        try:
            header = msgspec.json.decode(data, type=_ManifestHeader)
        except msgspec.ValidationError:
            return None
        check_format_version(path, header.format_version)
        manifest = msgspec.json.decode(data, type=OutputManifest)
    except msgspec.DecodeError as error:
        raise CorruptRecordError(path, str(error)) from error
    for file in manifest.files:
        if {"", ".", ".."} & set(file.path.split("/")):
            raise CorruptRecordError(path, f"file path {file.path!r} is not inside the output directory")
    return manifest
