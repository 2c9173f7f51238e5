"""A reader that polls an output path and records what it sees."""

import hashlib
import json
import os
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from msgspec.structs import replace

from partita.storage.layout import REPLACEMENT_GUARD_NAME
from tools.chaos.history import HistoryWriter, Observation

POLL_INTERVAL_SECONDS = 0.05
SHARD_SUFFIX = ".jsonl.zst"
ORDER_COLUMN = "sort_key"
"""An output that has this column must be sorted by it."""


@contextmanager
def poll_output(output_path: Path, history: HistoryWriter, observe: Callable[[Path], Observation]) -> Iterator[None]:
    """Polls during the block, and afterwards until one poll has succeeded. The output must have no siblings."""
    stop_event = threading.Event()

    def run_polls() -> None:
        previous = observe(output_path)
        while True:
            is_last = stop_event.wait(POLL_INTERVAL_SECONDS)
            current = observe(output_path)
            allows_guard = not (is_last and current.result == "complete")
            if stray_paths := list_stray_files(output_path, allows_guard):
                current = replace(current, result="partial", message=f"a recursive glob finds {stray_paths[0]}")
            if (current.result, current.commit_id) == (previous.result, previous.commit_id):
                previous = replace(
                    previous, last_started_at=current.last_started_at, poll_count=previous.poll_count + 1
                )
            else:
                history.append_event(previous)
                previous = current
            if is_last and current.result != "error":
                history.append_event(previous)
                return

    thread = threading.Thread(target=run_polls, daemon=True)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


def observe_output(output_path: Path) -> Observation:
    """Compares the files in the directory with its manifest. A poll that overlaps a replacement is an "error"."""
    started_at = time.time()

    def build_observation(result: str, **fields: str) -> Observation:
        return replace(Observation(str(output_path), "error", time.time(), started_at), result=result, **fields)

    try:
        try:
            inode = output_path.stat().st_ino
        except FileNotFoundError:
            return build_observation("absent")
        try:
            manifest = json.loads((output_path / "_manifest.json").read_bytes())
            fields = {"job_id": manifest["job_id"], "commit_id": manifest["commit_id"]}
            expected_sizes = {entry["path"]: entry["size_bytes"] for entry in manifest["files"]}
            for name in (f"{member}/_manifest.json" for member in manifest.get("members", ())):
                expected_sizes[name] = (output_path / name).stat().st_size
            differences = set(list_file_sizes(output_path)) ^ set(expected_sizes.items())
            message = f"listing and manifest differ in {sorted(differences)[:3]}" if differences else ""
        except (FileNotFoundError, json.JSONDecodeError) as error:
            fields, message = {}, repr(error)
        if output_path.stat().st_ino != inode:
            return build_observation("error", message="replaced during the poll")
        return build_observation("partial" if message else "complete", message=message, **fields)
    except OSError as error:
        return build_observation("error", message=repr(error))


def list_stray_files(output_path: Path, allows_guard: bool = False) -> list[Path]:
    """The Parquet files outside the output that a ** glob from its parent would read. Such a glob ignores errors.

    The guard of an overwrite makes the reader fail, which is allowed only until the jobs have ended.
    """
    paths = []
    for directory, directory_names, file_names in os.walk(output_path.parent):
        directory_names[:] = [name for name in directory_names if Path(directory, name) != output_path]
        paths += [Path(directory, name) for name in file_names if name.endswith(".parquet")]
    return [path for path in paths if not allows_guard or path.name != REPLACEMENT_GUARD_NAME]


def find_format_problems(output_path: Path) -> Iterator[str]:
    """Reads a complete output with PyArrow, and compares it with docs/internals/formats.md."""
    manifest = json.loads((output_path / "_manifest.json").read_bytes())
    entries = sorted(manifest["files"], key=lambda entry: entry["path"])
    previous_keys = np.zeros(1, np.uint64)
    for entry in entries:
        name = entry["path"]
        if name.endswith(SHARD_SUFFIX):
            row_count = _read_shard(output_path / name).count(b"\n")
            if row_count - min(other["row_count"] for other in entries) > 1:
                yield f"{name} has {row_count} rows, which exceeds another shard by more than one"
        else:
            with pq.ParquetFile(output_path / name) as file:
                row_count = file.metadata.num_rows
                if ORDER_COLUMN in file.schema.names:
                    keys = np.concatenate((previous_keys[-1:], file.read([ORDER_COLUMN])[0].to_numpy()))
                    previous_keys = keys
                    if (keys[1:] < keys[:-1]).any():
                        yield f"{ORDER_COLUMN} decreases in or before {name}"
        if row_count != entry["row_count"]:
            yield f"{name} has {row_count} rows, but its manifest entry says {entry['row_count']}"
        if row_count == 0 and len(entries) > 1:
            yield f"{name} has no rows, but is not the only file"
        if manifest["commit_id"] not in name:
            yield f"{name} lacks the commit id"
    if manifest["row_count"] != sum(entry["row_count"] for entry in entries):
        yield f"the manifest's row_count {manifest['row_count']} is not the sum over its files"


def compute_shard_hashes(output_path: Path) -> tuple[str, ...]:
    names = sorted(name for name, _ in list_file_sizes(output_path) if name.endswith(SHARD_SUFFIX))
    return tuple(hashlib.sha256(_read_shard(output_path / name)).hexdigest()[:16] for name in names)


def _read_shard(path: Path) -> bytes:
    content: bytes = pa.input_stream(pa.py_buffer(path.read_bytes()), compression="zstd").read()
    return content


def find_mode_problems(output_path: Path, umask: int) -> Iterator[str]:
    """Reports the files and directories of an output that have a mode bit which umask clears."""
    paths = {output_path / name for name, _ in list_file_sizes(output_path)}
    for path in sorted(paths | {path.parent for path in paths} | {*output_path.glob("_manifest.json")}):
        if (mode := path.stat().st_mode & 0o777) & umask:
            yield f"{path} has mode {mode:o} despite umask {umask:03o}"


def list_file_sizes(directory: Path, prefix: str = "") -> Iterator[tuple[str, int]]:
    for entry in list(os.scandir(directory)):
        if entry.is_dir():
            yield from list_file_sizes(Path(entry.path), f"{prefix}{entry.name}/")
        elif prefix + entry.name != "_manifest.json":
            yield prefix + entry.name, entry.stat().st_size
