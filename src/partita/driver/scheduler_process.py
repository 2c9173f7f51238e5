"""A further scheduler of the active driver, in a process that exits with the driver or at the end of its epoch.

It has no port. The driver authenticates each connection, and passes the socket and its keys to the process.
"""

import asyncio
import logging
import os
import pickle
import secrets
import signal
import socket
import subprocess
import sys
from typing import NamedTuple

import msgspec

from partita.control.channel import Channel, adopt_channel
from partita.control.framing import FrameCodec
from partita.control.logs import configure_logging
from partita.control.messages import ClientHello, HelloAccepted
from partita.control.process import run_until_first_exits
from partita.control.spawn import start_module
from partita.control.thread_starts import retry_dead_threads
from partita.driver.active_driver import ActiveDriver
from partita.driver.command import tune_interpreter
from partita.driver.election import Election
from partita.driver.scheduler_server import SchedulerServer
from partita.driver.selector import WorkerThrottlingSelector
from partita.model.job import EpochRecord
from partita.model.version import __version__
from partita.scheduler.config import SchedulerConfig
from partita.storage.directory_identity import DirectoryIdentity
from partita.storage.posix import PosixStorage

_MAX_PACKET_BYTES = 1 << 16


class SchedulerSettings(NamedTuple):
    storage_directory: str
    storage_identity: DirectoryIdentity | None
    epoch: EpochRecord
    config: SchedulerConfig
    engine_version: str
    log_level: int


class SchedulerProcess:
    """The driver's handle of the process. No method blocks."""

    def __init__(self, settings: SchedulerSettings) -> None:
        self._socket, input_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        with input_socket:
            self._socket.send(pickle.dumps(settings))
            self.process = start_module(__name__, [], {}, stdin=input_socket, stdout=subprocess.DEVNULL)
        self._socket.setblocking(False)

    def pass_connection(self, descriptor: int, codec: FrameCodec) -> None:
        """The process sends HelloAccepted. Raises OSError if it has exited, or has not taken hundreds of others."""
        socket.send_fds(self._socket, [pickle.dumps(codec)], [descriptor])

    async def connect(self) -> Channel:
        """Returns a channel for ClientRequest messages."""
        own_socket, peer_socket = socket.socketpair()
        keys = secrets.token_bytes(32), secrets.token_bytes(32)
        channel = await adopt_channel(own_socket, FrameCodec(*keys))
        try:
            with peer_socket:
                self.pass_connection(peer_socket.fileno(), FrameCodec(*reversed(keys)))
            await channel.receive_message(msgspec.msgpack.Decoder(HelloAccepted))
            await channel.exchange_hello(ClientHello(__version__))
        except BaseException:
            channel.close()
            raise
        return channel

    def close(self) -> None:
        """The process exits."""
        self._socket.close()


async def _serve_driver(
    driver_socket: socket.socket, settings: SchedulerSettings, selector: WorkerThrottlingSelector
) -> None:
    loop, storage = asyncio.get_running_loop(), PosixStorage(settings.storage_directory, settings.storage_identity)
    driver = ActiveDriver(storage, settings.epoch, settings.config, selector, max_subprocess_count=1)
    server = SchedulerServer(driver, settings.engine_version, selector)
    is_closed, tasks = asyncio.Event(), set[asyncio.Task[None]]()

    async def serve_connection(descriptor: int, codec: FrameCodec) -> None:
        await server.serve_passed_channel(await adopt_channel(socket.socket(fileno=descriptor), codec))

    def take_connection() -> None:
        content, descriptors, *_ = socket.recv_fds(driver_socket, _MAX_PACKET_BYTES, 1)
        if not content:
            loop.remove_reader(driver_socket)
            is_closed.set()
        for descriptor in descriptors:
            tasks.add(task := loop.create_task(serve_connection(descriptor, pickle.loads(content))))
            task.add_done_callback(tasks.remove)

    loop.add_reader(driver_socket, take_connection)
    # A paused driver keeps its socket open. Without workers, this process would fail its jobs at their stall timeouts.
    election = Election(storage, "", "", 0)
    await run_until_first_exits(driver.run(), is_closed.wait(), election.wait_until_replaced(settings.epoch))


def _run_process() -> None:
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # A signal to the process group is for the driver.
        signal.signal(signal_number, signal.SIG_IGN)
    driver_socket = socket.socket(fileno=sys.stdin.fileno())
    settings: SchedulerSettings = pickle.loads(driver_socket.recv(_MAX_PACKET_BYTES))
    configure_logging(logging.getLevelName(settings.log_level), has_event_loop=True)
    retry_dead_threads()
    tune_interpreter()
    selector = WorkerThrottlingSelector()
    asyncio.SelectorEventLoop(selector).run_until_complete(_serve_driver(driver_socket, settings, selector))
    os._exit(0)  # The interpreter would free all jobs, and wait for the threads of pools.


if __name__ == "__main__":
    _run_process()
