"""The limit on a node's open files and sockets."""

import resource

_MAX_UNAUTHENTICATED_CONNECTION_COUNT = 2048


def raise_descriptor_limit() -> None:
    """Child processes inherit the limit.

    The usual soft limit of 1,024 is less than a driver's connections, or the exchange files that one task keeps open.
    """
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def get_unauthenticated_connection_limit() -> int:
    """For each listening port. With the clients' limit, the driver's workers and files keep half of its descriptors."""
    return min(_MAX_UNAUTHENTICATED_CONNECTION_COUNT, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 8)


def get_client_connection_limit() -> int:
    """The driver answers a further client at once, and closes its connection."""
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4


def get_accept_batch_size() -> int:
    """asyncio accepts as many connections at once as its backlog argument says, before any handler can close one.

    With 16, a client waited 1.6 s behind 1,000 workers that connected together.
    """
    return max(get_unauthenticated_connection_limit() // 16, 16)
