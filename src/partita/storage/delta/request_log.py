"""Numbered records of requests to an object store, so that any driver can revoke the requests of all others.

A driver wins the next number before it sends a request. An empty record closes the log: no request follows it.
"""

import errno
import time
from contextlib import suppress
from typing import NamedTuple

import xxhash

from partita.files.s3 import client, revocable_requests
from partita.files.s3.revocable_requests import Upload
from partita.model.object_version import ObjectVersion
from partita.model.record import Record
from partita.storage.crash_points import CrashPoint, reach_crash_point
from partita.storage.interface import Storage, read_if_present
from partita.storage.records import decode_record, encode_record
from partita.storage.reserve import create_commit_record

_DELETION_SECONDS = 3
"""How long the first deletion of an object is valid. Each repetition gets as much more, for slow storage."""
_CRASH_POINTS = (CrashPoint.REQUEST_BEFORE_LINK, CrashPoint.REQUEST_AFTER_LINK)


class UploadRecord(Record, frozen=True, tag="upload"):
    upload: Upload
    content_hash: str


class DeletionRecord(Record, frozen=True, tag="deletion"):
    url: str
    expires_at: float
    """Unix time on the server's clock."""


class _Content(NamedTuple):
    records: list[UploadRecord | DeletionRecord]
    is_closed: bool


class RequestLog:
    """Methods raise OSError if the result is unknown, and may then be repeated. A closed log sends nothing."""

    def __init__(self, storage: Storage, path_prefix: str, block_directory: str) -> None:
        self._storage, self._path_prefix, self._block_directory = storage, path_prefix, block_directory

    def has_requests(self) -> bool:
        return bool(read_if_present(self._storage, self._get_path(0)))

    def write_object(self, url: str, content: bytes, replaced_version: ObjectVersion | None) -> bool:
        """Return False if the log is closed, or as revocable_requests.complete_upload does."""
        if (log_content := self._read_records()).is_closed:
            return False
        upload = revocable_requests.start_upload(url, content)
        try:
            while not self._append_record(len(log_content.records), UploadRecord(upload, hash_content(content))):
                if (log_content := self._read_records()).is_closed:
                    revocable_requests.abort_upload(upload)
                    return False
            if find_object_version(url) != replaced_version:  # MinIO ignores the condition while this read fails.
                return False
            return revocable_requests.complete_upload(upload, replaced_version)
        except OSError:
            with suppress(OSError):
                revocable_requests.abort_upload(upload)
            raise

    def delete_object(self, url: str, version: ObjectVersion) -> None:
        """Does nothing if the object no longer has version."""
        records, is_closed = self._read_records()
        if is_closed:
            return
        # If this request freed the name, a pending one could delete another writer's object.
        earlier_records = [item for item in records if isinstance(item, DeletionRecord) and item.url == url]
        for record in earlier_records:
            _wait_for_expiration(record)
        deletion = revocable_requests.sign_deletion(url, _DELETION_SECONDS * (1 + len(earlier_records)))
        if find_object_version(url) != version:
            return
        if not self._append_record(len(records), DeletionRecord(url, deletion.expires_at)):
            raise OSError(errno.EAGAIN, "another driver has recorded a request first", url)
        revocable_requests.send_deletion(deletion, version)

    def close(self) -> list[UploadRecord]:
        """Return the recorded uploads, once each request has taken effect or never will. Needs no free block."""
        while not (log_content := self._read_records()).is_closed:
            self._storage.create_empty_file(path := self._get_path(len(log_content.records)))
            self._storage.revalidate(path)
            self._storage.get_info(path)  # Raises while a cache hides the winner.
        self._storage.sync_directory(self._path_prefix.rpartition("/")[0])
        reach_crash_point(CrashPoint.REQUEST_BEFORE_ABORT)
        for record in log_content.records:
            if isinstance(record, UploadRecord):
                revocable_requests.abort_upload(record.upload)
            else:
                _wait_for_expiration(record)
        reach_crash_point(CrashPoint.REQUEST_AFTER_ABORT)
        return [record for record in log_content.records if isinstance(record, UploadRecord)]

    def _read_records(self) -> _Content:
        records: list[UploadRecord | DeletionRecord] = []
        while data := read_if_present(self._storage, path := self._get_path(len(records))):
            records.append(decode_record(path, data, UploadRecord | DeletionRecord))
        return _Content(records, data is not None)

    def _append_record(self, index: int, record: UploadRecord | DeletionRecord) -> bool:
        path, data = self._get_path(index), encode_record(record)
        return create_commit_record(self._storage, path, data, self._block_directory, _CRASH_POINTS) == data

    def _get_path(self, index: int) -> str:
        return f"{self._path_prefix}-{index}"


def hash_content(content: bytes) -> str:
    return xxhash.xxh3_128_hexdigest(content)


def find_object_version(url: str) -> ObjectVersion | None:
    with suppress(FileNotFoundError):
        return client.read_info(url).version
    return None


def _wait_for_expiration(record: DeletionRecord) -> None:
    while (remaining_seconds := record.expires_at - revocable_requests.read_server_time(record.url)) >= 0:
        time.sleep(min(remaining_seconds, _DELETION_SECONDS) + 0.1)
