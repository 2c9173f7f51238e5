"""Measures how long a durable MooseFS master serves no request while it logs the release of closed files.

    python -m benchmarks.release_bursts STATE_DIRECTORY --mounts 16 --files 1000 --start-seconds 0

Each mount opens the same files once. The mounts start within --start-seconds, which sets the phase of their reports.
It needs root, and takes 14 minutes.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tools.moosefs import MooseFs

_OBSERVATION_SECONDS = 12.5 * 61


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("--mounts", type=int, default=16)
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--start-seconds", type=float, default=0)
    args = parser.parse_args()
    service = MooseFs(args.state_directory, is_durable=True)

    def start_mount(index: int) -> Path:
        time.sleep(index * args.start_seconds / args.mounts)
        return service.start_mount(index + 1)

    def open_files(mount_path: Path) -> None:
        for index in range(args.files):
            with (mount_path / str(index)).open("rb") as file:
                file.read()

    try:
        (root,) = service.start_local(chunkserver_count=1)
        for index in range(args.files):
            os.mknod(root / str(index))
        with ThreadPoolExecutor(args.mounts) as pool:
            list(pool.map(open_files, list(pool.map(start_mount, range(args.mounts)))))
        opened_at, latencies = time.monotonic(), []
        while (started_at := time.monotonic()) < opened_at + _OBSERVATION_SECONDS:
            os.statvfs(root)
            latencies.append((round(time.monotonic() - started_at, 2), round(started_at - opened_at)))
            time.sleep(0.05)
        print("longest requests (seconds, start after the last open):", sorted(latencies, reverse=True)[:5])
    finally:
        service.stop()


if __name__ == "__main__":
    main()
