"""Measures how fast a cluster empties its trash while other processes saturate a durable MooseFS master.

    python -m benchmarks.trash_removal STATE_DIRECTORY [--source OTHER_CHECKOUT/src]

It needs root. Each worker's mount also has threads that change metadata without a pause, in place of jobs.
"""

import argparse
import itertools
import os
import secrets
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

from partita.storage.mount import initialize_storage
from tools.moosefs import MooseFs, build_mount_command, wait_until

_FILES_PER_EXCHANGE_FILE = 20
_WARM_UP_SECONDS = 35
"""Includes a driver's first poll of the trash."""


def create_job_directory(directory: Path, file_count: int) -> None:
    directory.mkdir()
    for index in range(file_count):
        is_exchange = index % _FILES_PER_EXCHANGE_FILE == 0
        os.mknod(path := directory / f"{index}.{'exchange' if is_exchange else 'task'}")
        if is_exchange:
            os.truncate(path, 64 << 20)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("state_directory", type=Path)
    parser.add_argument("--source", default="", help="the PYTHONPATH of the driver and the workers")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--threads", type=int, default=8, help="for each worker's mount")
    parser.add_argument("--directories", type=int, default=6)
    parser.add_argument("--files", type=int, default=3000, help="in each directory")
    parser.add_argument("--seconds", type=float, default=30)
    args = parser.parse_args()
    service, stopped = MooseFs(args.state_directory, is_durable=True, has_client_caches=True), threading.Event()
    change_counter = itertools.count()

    def change_metadata(directory: Path) -> None:
        directory.mkdir()
        while not stopped.is_set():
            os.utime(directory)
            next(change_counter)

    with ExitStack() as stack:
        stack.callback(service.stop)
        root, *node_mounts = service.start_local(chunkserver_count=1, mount_count=2 + args.workers)
        service.enter_namespace()
        storage_path = Path(initialize_storage(root / "storage").directory)
        tokens = [secrets.token_hex(8) for _ in range(args.directories)]
        for token in tokens:
            create_job_directory(root / token, args.files)
        for index, mount_path in enumerate(node_mounts):
            role = ["worker", "--slots=1", "--task-memory=200MB"] if index else ["driver"]
            command = [sys.executable, "-m", "partita", *role, f"--storage={storage_path}"]
            environment = os.environ | {"PYTHONPATH": args.source}
            node = subprocess.Popen(
                build_mount_command(mount_path, root, command), env=environment, stderr=subprocess.DEVNULL
            )
            stack.callback(node.wait)
            stack.callback(node.terminate)
        status_command = [sys.executable, "-m", "partita", "status", f"--storage={storage_path}"]
        expected_text = f"workers: {args.workers},"

        def read_status() -> str:
            return subprocess.run(status_command, env=environment, capture_output=True, text=True).stdout

        wait_until(lambda: expected_text in read_status(), "the workers")
        for index, mount_path in enumerate(node_mounts[1:] * args.threads):
            (thread := threading.Thread(target=change_metadata, args=(mount_path / f"load-{index}",))).start()
            stack.callback(thread.join)
        stack.callback(stopped.set)

        def measure_rates(label: str, seconds: float) -> None:
            def list_files() -> list[str]:
                return [name for _, _, names in os.walk(storage_path / "trash") for name in names]

            file_count, change_count = len(list_files()), next(change_counter)
            time.sleep(seconds)
            names = list_files()
            print(
                f"{label}: {(file_count - len(names)) / seconds:.0f} files/s removed, "
                f"{(next(change_counter) - change_count) / seconds:.0f} other changes/s, "
                f"{sum(name.endswith('.exchange') for name in names)} exchange files remain",
                flush=True,
            )

        measure_rates("empty trash", 10)
        for token in tokens:
            (root / token).rename(storage_path / "trash" / token)
        measure_rates("warm-up", _WARM_UP_SECONDS)
        measure_rates("removal", args.seconds)


if __name__ == "__main__":
    main()
