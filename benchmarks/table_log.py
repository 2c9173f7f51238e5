"""Times the log of a large Delta table over many nights. No data file exists.

Each night gives some files a new deletion vector and replaces others. The entries are dated as one a day until today,
so the last checkpoint holds a full retention period of tombstones.
"""

import argparse
import multiprocessing
import os
import random
import resource
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from partita.model.job import JobSpec
from partita.model.settings import JobSettings
from partita.model.table import DeletionVector, TableFile, TableOutput
from partita.storage.delta import log
from partita.storage.delta.checkpoint import write_checkpoint_if_due
from partita.storage.delta.deletion_vectors import encode_location
from partita.storage.delta.entry_format import format_entry
from partita.storage.delta.features import format_definition_actions
from partita.storage.delta.identity import find_applied_write
from partita.storage.delta.snapshot import read_latest_snapshot
from partita.storage.delta.vacuum import vacuum_table
from partita.storage.posix import PosixStorage

_FIELDS = [{"name": "text", "type": "string", "nullable": True, "metadata": {}}]


def time_step(step: str, path: str, version: int) -> str:
    storage = PosixStorage(path)
    functions: dict[str, Callable[[], object]] = {
        "checkpoint": partial(write_checkpoint_if_due, storage, path, version, 0),
        "replay": partial(read_latest_snapshot, storage, path),
        "job id": partial(find_applied_write, storage, path, "tonight"),
        "vacuum": partial(vacuum_table, path),
    }
    started_at = time.monotonic()
    functions[step]()
    usage = resource.getrusage(resource.RUSAGE_CHILDREN if step == "checkpoint" else resource.RUSAGE_SELF)
    return f"{step} {time.monotonic() - started_at:.2f} s, {usage.ru_maxrss / 1e6:.2f} GB"


def time_beside_event_loop(function: Callable[[], object]) -> str:
    thread, times = threading.Thread(target=function), [time.monotonic()]
    thread.start()
    while thread.is_alive():
        time.sleep(0.001)
        times.append(time.monotonic())
    pause_seconds = max(map(float.__sub__, times[1:], times), default=0)
    return f"{times[-1] - times[0]:.2f} s, longest pause of another thread {pause_seconds * 1000:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=250_000)
    parser.add_argument("--changed-vectors", type=int, default=120_000)
    parser.add_argument("--replaced-files", type=int, default=5_000)
    parser.add_argument("--nights", type=int, default=60)
    parser.add_argument("--directory", help="parent of the temporary table")
    arguments = parser.parse_args()
    generator = random.Random(0)
    files: list[TableFile] = []
    context = multiprocessing.get_context("forkserver")
    with (
        tempfile.TemporaryDirectory(dir=arguments.directory) as path,
        ProcessPoolExecutor(1, context, max_tasks_per_child=1) as pool,
    ):
        pool.submit(int).result()  # A process inherits the peak memory of its parent.
        Path(path, log.LOG_DIRECTORY).mkdir()
        for version in range(arguments.nights + 1):
            directory = log.get_commit_directory(version, commit_id := generator.randbytes(8).hex())
            generator.shuffle(files)
            removed = files[: arguments.changed_vectors + arguments.replaced_files]
            added = []
            for index, file in enumerate(removed[: arguments.changed_vectors]):
                if index % 16 == 0:
                    location = encode_location(directory, generator.randbytes(16))
                vector = DeletionVector("u", location, 3990, generator.randrange(1, 50_000), 1 + index % 16 * 4000)
                added.append(replace(file, deletion_vector=vector))
            for _ in range(arguments.replaced_files if version else arguments.files):
                name = f"part-{generator.getrandbits(32):010}-{generator.randbytes(14).hex()}{log.DATA_SUFFIX}"
                added.append(TableFile(f"{directory}/{name}", generator.getrandbits(30), 300_000 + len(added) % 999))
            files = files[len(removed) :] + added
            definition = "" if version else format_definition_actions(None, _FIELDS, ())
            table = TableOutput(version, "refresh", "", 0, definition, 0)
            spec = JobSpec(f"night{version}", "", JobSettings(), path, True, 0, 0, "", 0, "", "", "", False)
            entry_path = Path(log.get_entry_path(path, version))
            committed_at = time.time() - (arguments.nights - version) * 86_400
            encode = partial(format_entry, spec, commit_id, table, removed, added)
            with mock.patch("time.time", return_value=committed_at):
                timing = time_beside_event_loop(lambda: entry_path.write_bytes(encode()))  # noqa: B023
            os.utime(entry_path, (committed_at, committed_at))
            results = [f"night {version}: entry {entry_path.stat().st_size / 1e6:.0f} MB, {timing}"]
            steps = ["checkpoint", "replay", "job id"]
            if version == arguments.nights:
                steps = ["replay", *steps, "vacuum"]
            print(
                *results,
                *(pool.submit(time_step, step, path, version).result() for step in steps),
                sep="; ",
                flush=True,
            )
            for expired_path in Path(path, log.LOG_DIRECTORY).glob(f"{version - 10:020}.*"):  # To save disk space.
                expired_path.unlink()


if __name__ == "__main__":
    main()
