"""Structured logs: one JSON object per line on standard error."""

import json
import logging
import os
import stat
import threading
import time
from collections import deque
from contextlib import suppress
from datetime import UTC, datetime

from partita.control.threads import start_daemon_call

_MAX_PENDING_LINE_COUNT = 10_000
_MAX_WAIT_SECONDS = 0.1
_RETRY_SECONDS = 1.0
_STANDARD_ATTRIBUTES = frozenset(vars(logging.makeLogRecord({})))


class _JsonFormatter(logging.Formatter):
    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.fromtimestamp(record.created, UTC).isoformat(timespec="milliseconds"),
            "level": record.levelname.lower(),
            "logger": record.name,
            "message": record.getMessage(),
        }
        fields |= {name: value for name, value in vars(record).items() if name not in _STANDARD_ATTRIBUTES}
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return json.dumps(fields, default=str)


class _BackgroundHandler(logging.Handler):
    """Writes in a thread, because the file may be on a mount that hangs or is replaced.

    A caller waits briefly for its line unless earlier ones are pending, so that a crash loses none on a healthy disk.
    """

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._path = os.readlink(f"/proc/self/fd/{descriptor}")
        self._lines: deque[bytes] = deque()
        self._dropped_count = 0
        self._changed = threading.Condition()
        start_daemon_call(self._write_lines)

    def emit(self, record: logging.LogRecord) -> None:
        with self._changed:
            if len(self._lines) >= _MAX_PENDING_LINE_COUNT:
                self._dropped_count += 1
                return
            is_idle = not self._lines
            if self._dropped_count:
                record.dropped_line_count, self._dropped_count = self._dropped_count, 0
            self._lines.append(f"{self.format(record)}\n".encode())
            self._changed.notify_all()
            if is_idle:
                self._changed.wait_for(lambda: not self._lines, _MAX_WAIT_SECONDS)

    def flush(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._lines, _RETRY_SECONDS)

    def _write_lines(self) -> None:
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._lines)
            try:
                byte_count = os.write(self._descriptor, line := self._lines[0])
            except OSError:
                time.sleep(_RETRY_SECONDS)
                with suppress(OSError):  # A remount invalidates the descriptor.
                    descriptor = os.open(self._path, os.O_WRONLY | os.O_APPEND)
                    descriptor, self._descriptor = self._descriptor, descriptor
                    os.close(descriptor)
                continue
            with self._changed:
                self._lines.popleft()
                if byte_count < len(line):
                    self._lines.appendleft(line[byte_count:])
                self._changed.notify_all()


def configure_logging(level: str, *, has_event_loop: bool = False) -> None:
    """Each item of a log call's extra argument becomes a field. With has_event_loop, a write to a file never blocks."""
    # A descriptor of its own keeps the log apart from what an executor's libraries and UDFs print.
    descriptor = os.dup(2)
    is_background = has_event_loop and stat.S_ISREG(os.fstat(descriptor).st_mode)
    handler = _BackgroundHandler(descriptor) if is_background else logging.StreamHandler(os.fdopen(descriptor, "w"))
    handler.setFormatter(_JsonFormatter())
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.getLogger("partita").setLevel(level.upper())
