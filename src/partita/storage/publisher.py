"""The interface of the last step of a commit, and the error handling that its implementations share."""

import errno
import time
from collections.abc import Callable
from typing import Protocol

from partita.model.errors import PlanningError
from partita.model.job import Failure, Published
from partita.storage.interface import FileTree
from partita.storage.reserve import NO_SPACE_ERRNOS

Outcome = Published | Failure
"""UnknownOutcome is a Failure."""
PermanentError = OSError | PlanningError

OCCUPIED_ERRNOS = (errno.EEXIST, errno.ENOTEMPTY)
_PERMANENT_ERRNOS = (
    *(*OCCUPIED_ERRNOS, *NO_SPACE_ERRNOS, errno.EACCES, errno.EPERM, errno.EXDEV, errno.EINVAL, errno.EMLINK),
    *(errno.ENAMETOOLONG, errno.ELOOP, errno.EBUSY, errno.ENOTDIR),
)
CACHE_TIMEOUT_SECONDS = 32
"""Exceeds the longest supported lifetime of an entry in a mount's cache."""
_POLL_SECONDS = 0.25


class Publisher(Protocol):
    """Carries out one commit intent. Any number of drivers may do so at once, and each may stop at any step."""

    def publish(self) -> Outcome:
        """Return the outcome, which no step of another driver can change afterwards. Repeat after an OSError."""

    def clean_up(self) -> None:
        """Remove what is obsolete once the result of publish is the recorded outcome. May raise OSError."""


def catch_permanent_error(operation: Callable[[], object]) -> PermanentError | None:
    """Return the error of operation if it describes the state of the file system. Raise one that may be an outage."""
    try:
        operation()
    except (OSError, PlanningError) as error:
        if isinstance(error, OSError) and error.errno not in _PERMANENT_ERRNOS:
            raise
        return error
    return None


def describe_error(error: PermanentError) -> str:
    if isinstance(error, PlanningError):
        return str(error)
    return (
        f"{error.strerror}. {'Free space' if error.errno in NO_SPACE_ERRNOS else 'Repair that'}, then resume the job."
    )


def poll_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    """Return False if condition is still false after timeout_seconds."""
    for _ in range(int(timeout_seconds / _POLL_SECONDS)):
        if condition():
            return True
        time.sleep(_POLL_SECONDS)
    return condition()


def poll_until_cache_expires(storage: FileTree, condition: Callable[[], bool]) -> bool:
    """Return False only if no cache can be the cause. Revalidation does not reach the cache of a FUSE daemon."""
    return condition() or (storage.may_cache_entries() and poll_until(condition, CACHE_TIMEOUT_SECONDS))
