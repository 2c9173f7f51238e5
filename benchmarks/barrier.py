"""Synchronizes the nodes of a benchmark over TCP, so that waiting puts no load on the file service."""

import json
import socket
import time
from typing import Any

PORT = 7421


class Barrier:
    def __init__(self, coordinator_host: str, other_node_count: int, is_coordinator: bool) -> None:
        self._is_coordinator = is_coordinator
        if is_coordinator:
            with socket.create_server(("", PORT), backlog=other_node_count) as server:
                connections = [server.accept()[0] for _ in range(other_node_count)]
        else:
            connections = [_connect(coordinator_host)]
        self._streams = [connection.makefile("rw") for connection in connections]

    def gather_values(self, value: Any = None) -> list[Any]:
        """Blocks until every node has called it. Returns the values other than None, on the coordinator only."""
        if not self._is_coordinator:
            print(json.dumps(value), file=self._streams[0], flush=True)
            return json.loads(self._streams[0].readline())
        values = [value, *(json.loads(stream.readline()) for stream in self._streams)]
        for stream in self._streams:
            print("[]", file=stream, flush=True)
        return [value for value in values if value is not None]


def _connect(host: str) -> socket.socket:
    while True:
        try:
            return socket.create_connection((host, PORT))
        except OSError:
            time.sleep(0.5)
