"""Samples the CPU and network use of the whole machine, so that the mount and the network stack are included."""

import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import psutil


def drop_caches() -> None:
    os.sync()
    Path("/proc/sys/vm/drop_caches").write_text("1")


@contextmanager
def record_usage(interface: str) -> Iterator[dict[str, list[float]]]:
    """Yields the totals since entry, sampled each second and on exit."""
    baseline = _read_usage(interface)
    samples: dict[str, list[float]] = {name: [] for name in baseline}
    is_finished = threading.Event()

    def record_samples() -> None:
        while not is_finished.is_set():
            is_finished.wait(1)
            for name, value in _read_usage(interface).items():
                samples[name].append(round(value - baseline[name], 3))

    thread = threading.Thread(target=record_samples)
    thread.start()
    try:
        yield samples
    finally:
        is_finished.set()
        thread.join()


def _read_usage(interface: str) -> dict[str, float]:
    times = psutil.cpu_times()
    traffic = psutil.net_io_counters(pernic=True)[interface]
    busy_seconds = times.user + times.nice + times.system + times.irq + times.softirq
    return {"busy_seconds": busy_seconds, "received_gb": traffic.bytes_recv / 1e9, "sent_gb": traffic.bytes_sent / 1e9}
