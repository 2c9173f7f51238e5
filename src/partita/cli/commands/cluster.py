"""`partita cluster start|stop`."""

import argparse
import json
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

from partita.cli import options
from partita.cli.terminal import format_json, print_result
from partita.cli.watchdog import exit_when_blocked
from partita.client.background_cluster import BackgroundCluster
from partita.client.discovery import open_storage
from partita.client.errors import ClusterStartError
from partita.storage.mount import initialize_storage
from partita.storage.reserve import NO_SPACE_ERRNOS, ignore_full_storage
from partita.worker.resource_units import add_resource_option, format_resource_arguments, parse_resources

_SAVED_OPTION_NAMES = ("workers", "slots", "task_memory", "web", "state_limit", "resource")


def add_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "action", choices=("start", "stop"), help="start also replaces exited nodes, with their options"
    )
    options.add_storage_option(parser)
    options.add_json_option(parser)
    parser.add_argument(
        "--web", metavar="HOST:PORT", help="the web UI's address (default: the loopback port of the previous start)"
    )
    parser.add_argument(
        "--state-limit", metavar="SIZE", type=options.parse_size_argument, help="the driver's limit on retained state"
    )
    add_resource_option(parser, "the first worker offers COUNT units of this resource; repeatable")
    options.add_cluster_size_options(parser)


@contextmanager
def _report_full_storage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in NO_SPACE_ERRNOS:
            raise
        raise ClusterStartError(
            f"cannot write the cluster's records to the storage directory: {error.strerror}. "
            "Free space, then repeat the command."
        ) from error


@exit_when_blocked()
@_report_full_storage()
def run_command(arguments: argparse.Namespace) -> None:
    result: dict[str, object]
    if arguments.action == "stop":
        process_count = BackgroundCluster(open_storage(arguments.storage)).stop()
        result = {"stopped_process_count": process_count}
        text = f"stopped {process_count} processes. Unfinished jobs continue when a cluster starts again."
    else:
        cluster = BackgroundCluster(initialize_storage(arguments.storage))
        _restore_options(cluster.options_path, arguments)
        port_path = cluster.node_directory / "web-port"
        web_address = arguments.web or f"127.0.0.1:{_choose_web_port(port_path)}"
        limit_arguments = [] if arguments.state_limit is None else ["--state-limit", str(arguments.state_limit)]
        resource_arguments = format_resource_arguments(parse_resources(arguments.resource))
        saved_options = json.dumps({name: getattr(arguments, name) for name in _SAVED_OPTION_NAMES}).encode()
        driver_arguments = ["--web", web_address, *limit_arguments]
        status = cluster.start(options.get_cluster_size(arguments), driver_arguments, resource_arguments, saved_options)
        process_ids = {name: process.pid for name, process in cluster.find_processes().items()}
        result = {"process_ids": process_ids, "web_url": status.driver.web_url}
        slot_count = sum(worker.slot_count for worker in status.workers)
        text = f"cluster ready: {len(status.workers)} workers, {slot_count} slots\nlogs: {cluster.node_directory}"
        if status.driver.web_url:
            with ignore_full_storage():
                cluster.write_file(port_path.name, str(urlsplit(status.driver.web_url).port).encode())
            text += f"\nweb UI: {status.driver.web_url}"
    print_result(format_json(result) if arguments.json else text)


def _restore_options(options_path: Path, arguments: argparse.Namespace) -> None:
    """Sets each option that arguments lacks to its value in options_path."""
    with suppress(OSError, json.JSONDecodeError):
        saved_options = json.loads(options_path.read_text())
        for name in _SAVED_OPTION_NAMES:
            if getattr(arguments, name) is None:
                setattr(arguments, name, saved_options.get(name))


def _choose_web_port(port_path: Path) -> int:
    """Returns the port in port_path if it is free, and otherwise 0, which selects any free port."""
    try:
        port = int(port_path.read_text())
        socket.create_server(("127.0.0.1", port)).close()
    except (OSError, ValueError, OverflowError):
        return 0
    return port
