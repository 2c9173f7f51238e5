"""Opens a session. This module must import little, so that a local cluster starts while DuckDB is imported."""

import os
from typing import TYPE_CHECKING, Literal

from partita.client.local_cluster import ClusterSize, LocalCluster
from partita.model.errors import UsageError
from partita.model.units import convert_duration, convert_size

if TYPE_CHECKING:
    from partita.api.session import Session


def connect(
    storage: str | os.PathLike[str] | None = None,
    *,
    workers: int | None = None,
    slots: int | None = None,
    task_memory: int | str | None = None,
    buckets: int | None = None,
    task_size: int | str | None = None,
    broadcast_limit: int | str | None = None,
    late_materialization: Literal["auto", "on", "off"] = "auto",
    shuffle_compression: Literal["auto", "none", "fast", "zstd"] = "auto",
    use_state: bool = True,
    stall_timeout: float | str | None = None,
) -> "Session":
    """Returns a session on the cluster that serves storage, or on local clusters if storage is None.

    The keyword arguments mean the same as the options of `partita run`. A size is bytes or text such as "64MB",
    and a duration is seconds or text such as "10m".
    """
    if storage is not None and (workers, slots, task_memory) != (None, None, None):
        raise UsageError("workers, slots and task_memory size a local cluster, so they cannot be used with storage")
    if any(count is not None and count < 1 for count in (workers, slots)):
        raise UsageError(f"workers is {workers} and slots is {slots}: each must be None or at least 1")
    task_size_bytes, broadcast_limit_bytes = convert_size(task_size), convert_size(broadcast_limit)
    cluster = LocalCluster(ClusterSize(workers or 1, slots, convert_size(task_memory))) if storage is None else storage
    try:
        from partita.api.job import JobLauncher
        from partita.api.session import Session
        from partita.model.settings import JobSettings

        settings = JobSettings(
            buckets,
            task_size_bytes,
            broadcast_limit_bytes,
            late_materialization,
            shuffle_compression=shuffle_compression,
            uses_state=use_state,
        )
        return Session(JobLauncher(cluster, convert_duration(stall_timeout)), settings)
    except BaseException:
        if isinstance(cluster, LocalCluster):
            cluster.stop()
        raise
