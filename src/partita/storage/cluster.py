"""The records through which the nodes of a cluster find and authenticate each other."""

import re
import secrets
from contextlib import suppress
from functools import partial

import msgspec

from partita.model.errors import UsageError
from partita.model.job import EpochRecord
from partita.storage import layout
from partita.storage.blocked_writes import limit_blocked_writes
from partita.storage.crash_points import CrashPoint
from partita.storage.interface import Storage, is_present, list_if_present, read_if_present, translate_storage_errors
from partita.storage.records import create_exclusively, decode_record, encode_record, remove_after_error, replace_file
from partita.storage.reserve import (
    NO_SPACE_ERRNOS,
    ignore_full_storage,
    link_reserved_block,
    retry_with_reserved_inodes,
)

_CLAIM_PREFIX = f"{layout.EPOCHS_DIRECTORY}/claim-"
_SECRET_FORMAT = re.compile(rb"[0-9a-fA-F]{64}\s*")


@translate_storage_errors()
def read_latest_epoch(storage: Storage) -> EpochRecord | None:
    """Return None if no driver has ever served this storage directory."""
    epoch = find_latest_epoch_number(storage)
    return read_epoch(storage, epoch) if epoch else None


@translate_storage_errors()
def find_latest_epoch_number(storage: Storage) -> int:
    return max((int(name) for name in list_if_present(storage, layout.EPOCHS_DIRECTORY) if name.isdigit()), default=0)


@translate_storage_errors()
def read_epoch(storage: Storage, epoch: int) -> EpochRecord | None:
    """One lookup: a driver of epoch N has been replaced once epoch N + 1 exists."""
    path = layout.get_epoch_path(epoch)
    data = read_if_present(storage, path)
    return None if data is None else _decode_epoch(storage, path, data)


def create_nonce(storage: Storage, nonce: str) -> None:
    """nonce is a new token. No copy of the storage directory has its file. These three functions raise OSError."""
    storage.create_empty_file(f"{layout.SCRATCH_DIRECTORY}/{layout.NONCE_PREFIX}{nonce}")


def has_nonce(storage: Storage, nonce: str) -> bool:
    with storage.open_directory(layout.SCRATCH_DIRECTORY) as directory:  # An absent mount raises.
        return is_present(directory, layout.NONCE_PREFIX + nonce)


def remove_nonce(storage: Storage, nonce: str) -> None:
    storage.remove_file(f"{layout.SCRATCH_DIRECTORY}/{layout.NONCE_PREFIX}{nonce}")


@translate_storage_errors()
@limit_blocked_writes()
def claim_epoch(storage: Storage, record: EpochRecord) -> EpochRecord:
    """Compete for record.epoch and return the winner. Repeat the call after StorageUnavailableError."""
    path = layout.get_epoch_path(record.epoch)
    crash_points = (CrashPoint.EPOCH_BEFORE_LINK, CrashPoint.EPOCH_AFTER_LINK)
    try:
        winner = create_exclusively(storage, path, encode_record(record), crash_points)
    except OSError as error:
        if error.errno not in NO_SPACE_ERRNOS:
            raise
        with ignore_full_storage():  # An overwrite needs space under copy-on-write.
            link_reserved_block(storage, path, encode_record(record))
        if not is_present(storage, path):
            _link_empty_claim(storage, path, record)
        winner = storage.read_file(path)
        storage.sync_directory(layout.EPOCHS_DIRECTORY)
    return _decode_epoch(storage, path, winner)


def _link_empty_claim(storage: Storage, path: str, record: EpochRecord) -> None:
    """Compete for path with an empty file, which needs no block. Its other name holds record."""
    claim_path = _CLAIM_PREFIX + msgspec.json.encode(record).decode()
    retry_with_reserved_inodes(storage, partial(storage.create_empty_file, claim_path))
    with remove_after_error(storage, claim_path), suppress(FileExistsError):
        retry_with_reserved_inodes(storage, partial(storage.link, claim_path, path))


def _decode_epoch(storage: Storage, path: str, data: bytes) -> EpochRecord:
    linked_paths = () if data else storage.find_links(layout.EPOCHS_DIRECTORY, {storage.get_info(path).inode})
    for linked_path in linked_paths:
        with suppress(msgspec.DecodeError):
            return msgspec.json.decode(linked_path.removeprefix(_CLAIM_PREFIX), type=EpochRecord)
    record: EpochRecord = decode_record(path, data, EpochRecord)
    return record


@translate_storage_errors()
def write_activity(storage: Storage, epoch: int) -> None:
    replace_file(storage, layout.ACTIVITY_PATH, f"{epoch} {storage.generate_token()}".encode())


@translate_storage_errors()
def read_activity(storage: Storage, epoch: int) -> bytes | None:
    """Return a value that each write_activity of this epoch changes, or None."""
    data = read_if_present(storage, layout.ACTIVITY_PATH)
    return data if data and data.startswith(b"%d " % epoch) else None


@translate_storage_errors()
def report_unreachable_driver(storage: Storage) -> None:
    """Changes only metadata, because every worker may call it at once."""
    try:
        storage.update_modification_time(layout.UNREACHABLE_PATH)
    except FileNotFoundError:
        storage.create_empty_file(layout.UNREACHABLE_PATH)


@translate_storage_errors()
def read_unreachable_report(storage: Storage) -> float | None:
    """Return a value that each report_unreachable_driver changes, or None."""
    with suppress(FileNotFoundError):
        return storage.get_info(layout.UNREACHABLE_PATH).modified_at
    return None


@translate_storage_errors()
def write_health_probe(storage: Storage) -> None:
    path = f"{layout.SCRATCH_DIRECTORY}/health-{storage.generate_token()}"
    try:
        storage.write_file(path, b"probe")
    finally:
        with suppress(FileNotFoundError):
            storage.remove_file(path)


@translate_storage_errors()
def load_secret(storage: Storage) -> bytes:
    """Return the cluster's secret (64 hexadecimal digits), creating it if it is absent.

    Its owner can read it, and so can the group of a group-writable storage directory.
    """
    try:
        secret = read_if_present(storage, layout.SECRET_PATH) or create_exclusively(
            storage, layout.SECRET_PATH, secrets.token_hex(32).encode(), is_secret=True
        )
    except PermissionError as error:
        raise UsageError(
            f"cannot read the cluster's secret {error.filename}: permission denied. "
            "Ask the operator to add you to the group of the storage directory."
        ) from error
    if not _SECRET_FORMAT.fullmatch(secret):
        raise UsageError(
            f"the cluster's secret {storage.get_real_path(layout.SECRET_PATH)} has {len(secret)} bytes that are not 64 "
            "hexadecimal digits, as after an incomplete restore. Remove it, and restart all nodes."
        )
    return secret
