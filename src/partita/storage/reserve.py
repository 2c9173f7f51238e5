"""Decision records that are written in advance, so that a job can end on a full file system.

Only the end of a job frees its space. Linking an existing record needs no new block, unless its directory must grow.
For that, a publication can release a reserved file. A new driver overwrites the allocated block of another, and a
commit to an object store those that its staging has reserved. MooseFS and tmpfs count each link as an inode, so empty
files are reserved too, whose removal makes room for a link.
"""

import posixpath
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from partita.files.posix.file_systems import is_moosefs_device
from partita.model.job import Cancellation, Expiration, Failure, Published, RunDecision, UnknownOutcome
from partita.storage.blocked_writes import is_nearly_full
from partita.storage.crash_points import CrashPoint
from partita.storage.interface import Result, Storage, read_if_present, translate_storage_errors
from partita.storage.layout import RESERVE_DIRECTORY, TEMPORARY_SUFFIX
from partita.storage.records import NO_SPACE_ERRNOS as NO_SPACE_ERRNOS
from partita.storage.records import create_exclusively, encode_record, remove_after_error

_SPACE_NAME = "space"
_SPACE_BYTES = 64 << 10
COMMIT_BLOCK_NAMES = tuple(f"block-{index}" for index in range(10))
"""For the verdict, two guards, the manifest, the entry, the commit mark and two checkpoints with their pointers."""
_BLOCK_NAMES = COMMIT_BLOCK_NAMES[:4]
_INODE_NAMES = tuple(f"inode-{index}" for index in range(8))
_RESERVED_DECISIONS = (
    Published(),
    Failure("the storage file system was full, so the cause could not be recorded. Free space, then resume the job."),
    UnknownOutcome("its staged files or its output were removed during the commit. Resume the job to write it again."),
    Cancellation(),
    Expiration(),
)


@translate_storage_errors()
def write_reserved_decisions(storage: Storage) -> None:
    """Costs one listing once the records exist."""
    names = storage.list_directory(RESERVE_DIRECTORY)
    for decision in _RESERVED_DECISIONS:
        if _get_name(decision) not in names:
            create_exclusively(storage, get_reserved_path(decision), encode_record(decision))
    for name, size_bytes in {_SPACE_NAME: _SPACE_BYTES, **dict.fromkeys(_BLOCK_NAMES, 1)}.items():
        if name not in names:
            with ignore_full_storage(), storage.open_directory(RESERVE_DIRECTORY) as directory:
                # link_reserved_block must not take a file that is still being written.
                temporary_name = storage.generate_token() + TEMPORARY_SUFFIX
                with remove_after_error(directory, temporary_name):
                    directory.write_file(temporary_name, bytes(size_bytes))
                directory.rename(temporary_name, name)
    with ignore_full_storage():
        for name in sorted(set(_INODE_NAMES).difference(names)):
            storage.create_empty_file(f"{RESERVE_DIRECTORY}/{name}")


def retry_with_reserved_inodes(storage: Storage, operation: Callable[[], Result]) -> Result:
    """While operation finds no space, remove one reserved file and repeat it. Another process may take its room."""
    names = iter((*_INODE_NAMES, _SPACE_NAME))  # A quota on bytes counts each link too.
    while True:
        try:
            return operation()
        except OSError as error:
            if error.errno not in NO_SPACE_ERRNOS or not any(_try_release(storage, name) for name in names):
                raise


def link_reserved_block(storage: Storage, path: str, data: bytes, block_directory: str = RESERVE_DIRECTORY) -> None:
    """Compete for path with data of at most one block, without allocating one. Does nothing if none is reserved."""
    with storage.open_directory(block_directory) as directory:
        temporary_name = storage.generate_token() + TEMPORARY_SUFFIX
        for name in _BLOCK_NAMES if block_directory == RESERVE_DIRECTORY else COMMIT_BLOCK_NAMES:
            with suppress(FileNotFoundError):
                directory.rename(name, temporary_name)
                with remove_after_error(directory, temporary_name), suppress(FileExistsError):
                    directory.write_file(temporary_name, data)
                    link = partial(directory.link, temporary_name, storage.resolve_path(path))
                    retry_with_reserved_inodes(storage, link)
                directory.remove_file(temporary_name)
                return


def create_commit_record(
    storage: Storage,
    path: str,
    data: bytes,
    block_directory: str,
    crash_points: tuple[CrashPoint, CrashPoint] | None = None,
) -> bytes:
    """Like create_exclusively. On full storage, use a block of block_directory, or else release the reserved file."""
    with ignore_full_storage():
        return create_exclusively(storage, path, data, crash_points)
    with ignore_full_storage(), suppress(FileNotFoundError):  # An overwrite needs space under copy-on-write.
        link_reserved_block(storage, path, data, block_directory)
    if (winner := read_if_present(storage, path)) is not None:
        storage.sync_directory(posixpath.dirname(path))
        return winner
    _try_release(storage, _SPACE_NAME)
    return create_exclusively(storage, path, data, crash_points)


def retry_with_reserved_space(storage: Storage, operation: Callable[[], Result]) -> Result:
    """If a link or a rename of the operation finds no space, release the reserved file and repeat it once."""
    try:
        return operation()
    except OSError as error:
        if error.errno not in NO_SPACE_ERRNOS or error.filename2 is None:
            raise
    _try_release(storage, _SPACE_NAME)
    return operation()


def find_reserved_decision(decision: RunDecision, error: OSError) -> str | None:
    """Return the path of the record that can stand in for a decision whose write failed with error."""
    return get_reserved_path(decision) if has_reserved_record(decision) and error.errno in NO_SPACE_ERRNOS else None


def has_reserved_record(decision: RunDecision) -> bool:
    # Nothing else would tell the user where the previous output is, so such a failure waits for space.
    names_backup = isinstance(decision, Failure) and bool(decision.backup_path)
    return not names_backup and any(type(decision) is type(reserved) for reserved in _RESERVED_DECISIONS)


def may_block_writes(storage: Storage, decision: RunDecision) -> bool:
    """Whether decision has a reserved record, and storage is a MooseFS that may be full, where a write blocks."""
    with suppress(OSError):
        device = storage.get_info(get_reserved_path(decision)).device
        return is_moosefs_device(device) and is_nearly_full(storage.resolve_path(""))
    return False


def get_reserved_path(decision: RunDecision) -> str:
    return f"{RESERVE_DIRECTORY}/{_get_name(decision)}"


@contextmanager
def ignore_full_storage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in NO_SPACE_ERRNOS:
            raise


def _try_release(storage: Storage, name: str) -> bool:
    with suppress(FileNotFoundError):
        storage.remove_file(f"{RESERVE_DIRECTORY}/{name}")
        return True
    return False


def _get_name(decision: RunDecision) -> str:
    return str(decision.__struct_config__.tag)
