"""The driver command."""

import argparse
import gc
import os
import socket
import sys

from partita.control.arguments import FROM_PARENT, add_node_arguments, read_storage_directory
from partita.control.descriptors import raise_descriptor_limit
from partita.model.errors import UsageError
from partita.model.units import convert_size

_M_MMAP_THRESHOLD = -3
_WILDCARD_HOSTS = ("", "0.0.0.0", "::")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add_node_arguments(parser)
    parser.add_argument(
        "--listen",
        type=parse_address,
        default="127.0.0.1:0",
        metavar="HOST:PORT",
        help="the control address; use 0.0.0.0:PORT for workers on other machines (default: a free loopback port)",
    )
    parser.add_argument(
        "--advertise",
        metavar="HOST",
        help="the name or address that other nodes connect to (default: the --listen host, or this machine's name)",
    )
    parser.add_argument(
        "--state-limit",
        metavar="SIZE",
        help="size limit of the retained state (default: a tenth of the file system)",
    )
    # Gives people the UI and Prometheus its metrics. Off, because it opens a port and adds 0.3 s of imports to a local
    # run. Turn it on for any lasting cluster (journal/web-ui.md).
    parser.add_argument(
        "--web",
        type=parse_address,
        metavar="HOST:PORT",
        help="serve the web UI and /metrics; `partita status` prints the address with its token",
    )


def run_command(arguments: argparse.Namespace) -> int:
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # The scheduler uses NumPy, which would start a thread for each core.
    # Imported here, so that other commands can define their arguments without paying for these imports.
    import asyncio

    from partita.control.logs import configure_logging
    from partita.driver.node import DriverNode
    from partita.storage.posix import PosixStorage

    configure_logging(arguments.log_level, has_event_loop=True)
    raise_descriptor_limit()
    tune_interpreter()
    host, port = arguments.listen
    with create_listener(host, port) as listener:
        storage = PosixStorage(*read_storage_directory(arguments.storage))
        node = DriverNode(
            storage, listener, _choose_advertised_host(host, arguments.advertise), convert_size(arguments.state_limit)
        )
        if arguments.web is not None:
            web_host = arguments.web[0]
            advertised_web_host = arguments.advertise if web_host in _WILDCARD_HOSTS else None
            node.enable_web(create_listener(*arguments.web), _choose_advertised_host(web_host, advertised_web_host))
        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(node.selector)) as runner:
            runner.run(node.run(exits_with_parent=arguments.storage == FROM_PARENT))
    return 0


def tune_interpreter() -> None:
    """For each process that runs a scheduler."""
    import ctypes

    gc.set_threshold(5000, 5, 1 << 30)  # ActiveDriver chooses the times of full collections.
    # While a thread computes, the event loop waits this long for the GIL after each system call.
    sys.setswitchinterval(0.0001)
    ctypes.CDLL(None).mallopt(_M_MMAP_THRESHOLD, 1 << 20)  # Each thread's arena would keep its largest arrays.


def parse_address(text: str) -> tuple[str, int]:
    host, separator, port = text.rpartition(":")
    if not (separator and port.isascii() and port.isdigit() and int(port) < 1 << 16):
        raise argparse.ArgumentTypeError(f"expected HOST:PORT, such as 0.0.0.0:7420, got {text!r}")
    return host.removeprefix("[").removesuffix("]"), int(port)


def create_listener(host: str, port: int) -> socket.socket:
    try:
        return socket.create_server((host, port), family=socket.AF_INET6 if ":" in host else socket.AF_INET)
    except OSError as error:
        raise UsageError(f"cannot listen on {host}:{port}: {error.strerror}") from error


def _choose_advertised_host(listen_host: str, advertised_host: str | None) -> str:
    return advertised_host or (socket.gethostname() if listen_host in _WILDCARD_HOSTS else listen_host)
