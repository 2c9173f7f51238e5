"""Samples the CPU, disk and network use of the whole machine, so that the mount and the network stack are included."""

import os
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil


def drop_caches() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("1")


@contextmanager
def record_usage(interface: str, process_ids: dict[str, list[int]]) -> Iterator[dict[str, list[float]]]:
    """Yields the totals since entry, sampled each second and on exit. Each key of process_ids gets its CPU time."""
    baseline = _read_usage(interface, process_ids)
    samples: dict[str, list[float]] = {name: [] for name in baseline}
    is_finished = threading.Event()

    def record_samples() -> None:
        while not is_finished.is_set():
            is_finished.wait(1)
            for name, value in _read_usage(interface, process_ids).items():
                samples[name].append(round(value - baseline[name], 3))

    thread = threading.Thread(target=record_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_finished.set()
        thread.join()


def _read_usage(interface: str, process_ids: dict[str, list[int]]) -> dict[str, float]:
    cores = [times for index, times in enumerate(psutil.cpu_times(percpu=True)) if index in os.sched_getaffinity(0)]
    traffic = psutil.net_io_counters(pernic=True)[interface]
    return {
        "core_seconds": time.monotonic() * len(cores),
        "busy_seconds": sum(core.user + core.nice + core.system + core.irq + core.softirq for core in cores),
        "stolen_seconds": sum(core.steal for core in cores),
        "disk_seconds": psutil.disk_io_counters().busy_time / 1000,
        "received_gb": traffic.bytes_recv / 1e9,
        "sent_gb": traffic.bytes_sent / 1e9,
    } | {f"{name}_seconds": sum(map(_read_cpu_seconds, ids)) for name, ids in process_ids.items()}


def _read_cpu_seconds(process_id: int) -> float:
    with suppress(psutil.NoSuchProcess):
        return sum(psutil.Process(process_id).cpu_times()[:2])
    return 0
