"""Divides the files that stay in the trash among the workers.

A saturated metadata server gives each mount an equal share of its changes, so the driver's mount alone removes files
more slowly than the workers create them. See journal/cleanup.md.
"""

import posixpath
import random
from collections.abc import Collection, Sequence
from contextlib import suppress

from partita.control.messages import RemovalOrder
from partita.storage.cleanup import list_removal_order
from partita.storage.interface import Storage
from partita.storage.layout import EXCHANGE_SUFFIX

ROUND_SECONDS = 10.0
_MAX_CHANGE_COUNT = 2500
"""For one round and all workers. A durable MooseFS applies 450 to 900 changes a second."""
_EXCHANGE_FILE_CHANGE_COUNT = 3
"""The open, the unlink and the truncation."""


def select_discarded_files(storage: Storage, directory_paths: Collection[str]) -> list[str]:
    """Return the paths for one round, with the exchange files first. The driver's own remover reaches them last."""
    exchange_paths: list[str] = []
    other_paths: list[str] = []
    for path in directory_paths:
        with suppress(OSError), storage.open_directory(path, follow_symlinks=False) as directory:
            # Another program's file can have a name that is not UTF-8, which no message can hold.
            for name in filter(str.isascii, reversed(list_removal_order(directory)[0])):
                if len(paths := exchange_paths if name.endswith(EXCHANGE_SUFFIX) else other_paths) < _MAX_CHANGE_COUNT:
                    paths.append(f"{path}/{name}")
        if len(exchange_paths) * _EXCHANGE_FILE_CHANGE_COUNT >= _MAX_CHANGE_COUNT:
            return exchange_paths[: _MAX_CHANGE_COUNT // _EXCHANGE_FILE_CHANGE_COUNT]
    return exchange_paths + other_paths[: _MAX_CHANGE_COUNT - len(exchange_paths) * _EXCHANGE_FILE_CHANGE_COUNT]


def build_removal_orders(paths: Sequence[str], worker_ids: Collection[str]) -> dict[str, RemovalOrder]:
    """The workers are drawn at random, so that one with a blocked mount does not get the same files again."""
    selected_ids = random.sample(sorted(worker_ids), min(len(worker_ids), len(paths)))
    orders = {worker_id: RemovalOrder({}, ROUND_SECONDS * 0.8) for worker_id in selected_ids}
    for index, order in enumerate(orders.values()):
        for directory_path, name in map(posixpath.split, paths[index :: len(orders)]):
            order.names_by_token.setdefault(posixpath.basename(directory_path), []).append(name)
    return orders
