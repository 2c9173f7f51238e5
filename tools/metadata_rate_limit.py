"""Relay the requests of MooseFS mounts to their master at a limited rate, so that a few machines saturate it.

    python -m tools.metadata_rate_limit MASTER_HOST RATE_FILE
    python -m tools.moosefs mount STATE_DIRECTORY --master RELAY_HOST --master-port 9521 --mount-point DIRECTORY

RATE_FILE holds the requests a second for all mounts together. Without the file there is no limit.
Connections are served round-robin, and responses are not delayed.
"""

import argparse
import asyncio
import math
import struct
import time
from contextlib import closing, suppress
from pathlib import Path

from tools.moosefs import MASTER_PORT

RELAY_PORT = 9521
_PACKET_HEADER = struct.Struct(">II")
"""The type and the length of the body."""
_KEEPALIVE_TYPE = 0
_MIN_SLEEP_SECONDS = 0.002
"""Shorter delays accumulate, because the event loop's timers have a resolution of 1 ms."""


class Relay:
    def __init__(self, master_host: str) -> None:
        self._master_host = master_host
        self._busy_until = 0.0
        self.requests_per_second = math.inf

    async def relay_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, asyncio.IncompleteReadError):
            master_reader, master_writer = await asyncio.open_connection(self._master_host, MASTER_PORT)
            with closing(master_writer):
                await asyncio.gather(self._relay_requests(reader, master_writer), _relay_bytes(master_reader, writer))

    async def _relay_requests(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        while True:
            header = await reader.readexactly(_PACKET_HEADER.size)
            packet_type, body_bytes = _PACKET_HEADER.unpack(header)
            body = await reader.readexactly(body_bytes)
            if packet_type != _KEEPALIVE_TYPE:
                now = time.monotonic()
                self._busy_until = max(self._busy_until, now) + 1 / self.requests_per_second
                if self._busy_until - now > _MIN_SLEEP_SECONDS:
                    await asyncio.sleep(self._busy_until - now)
            writer.write(header + body)


async def _relay_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with closing(writer):
        while data := await reader.read(1 << 16):
            writer.write(data)


async def run_relay(master_host: str, rate_path: Path) -> None:
    relay = Relay(master_host)
    async with await asyncio.start_server(relay.relay_connection, "0.0.0.0", RELAY_PORT):
        while True:
            try:
                relay.requests_per_second = float(rate_path.read_text())
            except (FileNotFoundError, ValueError):
                relay.requests_per_second = math.inf
            await asyncio.sleep(0.1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("master_host")
    parser.add_argument("rate_file", type=Path)
    args = parser.parse_args()
    asyncio.run(run_relay(args.master_host, args.rate_file))


if __name__ == "__main__":
    main()
