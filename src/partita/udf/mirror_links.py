"""Completes a mirror of sent files, because a default argument or another object may keep a path into it."""

import os
import sys
import threading
from collections.abc import Callable
from pathlib import Path
from typing import Any

from partita.udf.read_guard import get_read_path, refuse_read

_RECURSIVE_EVENTS = ("os.walk", "pathlib.Path.rglob", "pathlib.Path.walk")


class MirrorLinks:
    def __init__(self, prefix: str, is_importing: Callable[[], bool]) -> None:
        self._prefix, self._is_importing = prefix, is_importing
        self._listing_errors: dict[str, str] = {}
        """By directory of the mirror whose original this machine cannot list."""
        self._lock = threading.RLock()

    def link_other_entries(self) -> None:
        for directory, _, _ in list(os.walk(self._prefix)):
            self._link_entries(directory)
        sys.addaudithook(self._handle_event)

    def _link_entries(self, directory: str) -> None:
        original = directory.removeprefix(self._prefix) or "/"
        try:
            names = set(os.listdir(original))
        except (FileNotFoundError, NotADirectoryError, PermissionError) as error:
            self._listing_errors[directory] = str(error.strerror)
            return
        for name in names.difference(os.listdir(directory)):
            os.symlink(os.path.join(original, name), os.path.join(directory, name))

    def _handle_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not (path := get_read_path(event, arguments)) or not path.is_relative_to(self._prefix):
            return
        if event in _RECURSIVE_EVENTS or (event == "pathlib.Path.glob" and "**" in str(arguments[1])):
            with self._lock:
                self._expand_links(os.path.realpath(path))
        if self._is_importing() or os.path.isfile(path):
            return
        directory = str(next(filter(os.path.isdir, (path, *path.parents))))
        if cause := self._listing_errors.get(directory):
            refuse_read("/" / path.relative_to(self._prefix), directory.removeprefix(self._prefix) or "/", cause)

    def _expand_links(self, directory: str) -> None:
        """Replaces the links to directories below directory, which a recursive listing would not follow."""
        if not Path(directory).is_relative_to(self._prefix) or not os.path.isdir(directory):
            return
        for path in [os.path.join(directory, name) for name in os.listdir(directory)]:
            is_link = os.path.islink(path) and not os.path.islink(os.readlink(path))
            if is_link and os.path.isdir(path) and not os.path.samefile(path, self._prefix):
                os.unlink(path)
                os.mkdir(path)
                self._link_entries(path)
            if not os.path.islink(path):
                self._expand_links(path)
