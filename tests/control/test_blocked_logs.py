"""A node's log file may be on a mount that hangs or is replaced."""

import json
import logging
import os
import threading

import pytest

from partita.control import logs
from tests.support.cluster import wait_until


@pytest.fixture
def log_path(tmp_path, monkeypatch):
    path, handlers = tmp_path / "node.log", []
    with path.open("ab") as file, monkeypatch.context() as patch:
        patch.setattr(os, "dup", lambda _: os.open(file.name, os.O_WRONLY | os.O_APPEND))
        patch.setattr(logging, "basicConfig", lambda **options: handlers.extend(options["handlers"]))
        logs.configure_logging(logging.getLevelName(logging.getLogger("partita").level), has_event_loop=True)
    monkeypatch.setattr(logging.getLogger(__name__), "handlers", handlers)
    return path


def read_messages(path):
    return [json.loads(line)["message"] for line in path.read_text().splitlines()]


def test_caller_continues_while_a_write_hangs(log_path, monkeypatch):
    is_released, write = threading.Event(), os.write

    def write_after_release(descriptor, data):
        assert b"partita" not in data or is_released.wait()
        return write(descriptor, data)

    monkeypatch.setattr(os, "write", write_after_release)
    for index in range(3):
        logging.getLogger(__name__).warning("partita %d", index)
    assert read_messages(log_path) == []
    is_released.set()
    wait_until(lambda: read_messages(log_path) == ["partita 0", "partita 1", "partita 2"], "the lines are written")


def test_file_is_opened_again_after_its_descriptor_fails(log_path):
    (handler,) = logging.getLogger(__name__).handlers
    with log_path.open("rb") as read_only_file:
        os.dup2(read_only_file.fileno(), handler._descriptor)
    logging.getLogger(__name__).warning("after the remount")
    wait_until(lambda: read_messages(log_path) == ["after the remount"], "the line is written")
