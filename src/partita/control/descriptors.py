"""The limit on a node's open files and sockets."""

import resource


def raise_descriptor_limit() -> None:
    """Child processes inherit the limit.

    The usual soft limit of 1,024 is less than a driver's connections, or the exchange files that one task keeps open.
    """
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
