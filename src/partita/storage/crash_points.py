"""Named points around every durable step, at which a test can kill or pause a real process.

PARTITA_CRASH_POINT=NAME[:ACTION[:COUNT]] sends the process SIGKILL (action "kill", the default) or SIGSTOP ("stop") the
COUNT-th time that it reaches the point. If PARTITA_CRASH_MARKER names a path, only the process that creates that file
acts, and it writes its process id there, so that restarted processes can share the environment.
"""

import itertools
import os
import signal
from enum import StrEnum, auto

CRASH_POINT_VARIABLE = "PARTITA_CRASH_POINT"
CRASH_MARKER_VARIABLE = "PARTITA_CRASH_MARKER"
_SIGNALS = {"kill": signal.SIGKILL, "stop": signal.SIGSTOP}
_hit_counter = itertools.count(1)


class CrashPoint(StrEnum):
    SUBMIT_BEFORE_RENAME = auto()
    SUBMIT_AFTER_RENAME = auto()
    EPOCH_BEFORE_LINK = auto()
    EPOCH_AFTER_LINK = auto()
    TASK_BEFORE_WRITE = auto()
    TASK_BEFORE_LINK = auto()
    TASK_AFTER_LINK = auto()
    SPLIT_BEFORE_LINK = auto()
    SPLIT_AFTER_LINK = auto()
    ADAPTIVE_BEFORE_LINK = auto()
    ADAPTIVE_AFTER_LINK = auto()
    STAGING_BEFORE_MANIFEST = auto()
    STAGING_AFTER_MANIFEST = auto()
    DECISION_BEFORE_LINK = auto()
    DECISION_AFTER_LINK = auto()
    LOCK_AFTER_RENAME = auto()
    REPLACE_BEFORE_RENAME = auto()
    REPLACE_AFTER_RENAME = auto()
    PUBLISH_BEFORE_RENAME = auto()
    PUBLISH_AFTER_RENAME = auto()
    ABORT_BEFORE_RENAME = auto()
    ABORT_AFTER_RENAME = auto()
    VERSION_BEFORE_LINK = auto()
    VERSION_AFTER_LINK = auto()
    REQUEST_BEFORE_LINK = auto()
    REQUEST_AFTER_LINK = auto()
    REQUEST_BEFORE_ABORT = auto()
    REQUEST_AFTER_ABORT = auto()
    OUTCOME_BEFORE_LINK = auto()
    OUTCOME_AFTER_LINK = auto()
    CLEANUP_BEFORE_RENAME = auto()
    CLEANUP_AFTER_RENAME = auto()


def reach_crash_point(point: CrashPoint) -> None:
    name, _, arguments = os.environ.get(CRASH_POINT_VARIABLE, "").partition(":")
    if name != point:
        return
    action, _, count = arguments.partition(":")
    if next(_hit_counter) == int(count or 1) and _claim_marker():
        # os.kill may deliver the signal to another thread, and this one would then run past the point.
        signal.raise_signal(_SIGNALS[action or "kill"])


def _claim_marker() -> bool:
    marker_path = os.environ.get(CRASH_MARKER_VARIABLE)
    if marker_path is None:
        return True
    try:
        with open(marker_path, "x") as marker:
            marker.write(str(os.getpid()))
    except FileExistsError:
        return False
    return True
