"""Reads a Delta table as another program would: its log directly, and its rows through deltalake."""

import json
import os
import re
import time
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder

from tools.chaos.history import Observation, TableContent
from tools.chaos.workload import compute_rows_digest


def find_latest_version(table_path: Path) -> int:
    """Returns -1 for an absent table."""
    try:
        names = os.listdir(table_path / "_delta_log")
    except FileNotFoundError:
        return -1
    return max((int(name[:20]) for name in names if re.fullmatch(r"\d{20}\.json", name)), default=-1)


def observe_table(table_path: Path) -> Observation:
    """Compares the files that the latest log entry adds with storage. A poll that overlaps a commit is an "error"."""
    started_at = time.time()

    def build_observation(result: str, **fields: Any) -> Observation:
        return Observation(str(table_path), result, time.time(), started_at, **fields)

    try:
        if (version := find_latest_version(table_path)) < 0:
            return build_observation("absent")
        try:
            actions = _read_actions(table_path, version)
            for file in (action["add"] for action in actions if "add" in action):
                if (size := (table_path / unquote(file["path"])).stat().st_size) != file["size"]:
                    raise ValueError(f"{file['path']} has {size} bytes, expected {file['size']}")
            commit = actions[0]["commitInfo"]["partita"]
        except (FileNotFoundError, ValueError, LookupError) as error:
            result = "partial" if find_latest_version(table_path) == version else "error"
            return build_observation(result, version=version, message=repr(error))
        return build_observation("complete", version=version, job_id=commit["jobId"], commit_id=commit["commitId"])
    except OSError as error:
        return build_observation("error", message=repr(error))


def read_version(table_path: Path, version: int) -> TableContent:
    job_id = ""
    try:
        job_id = _read_actions(table_path, version)[0]["commitInfo"]["partita"]["jobId"]
        query = QueryBuilder().register("version", DeltaTable(table_path, version=version))
        rows = pa.table(query.execute("SELECT * FROM version").read_all())
    except Exception as error:  # deltalake raises plain Exception for an error inside a scan.
        return TableContent(str(table_path), version, job_id, None, repr(error))
    return TableContent(str(table_path), version, job_id, compute_rows_digest(rows))


def _read_actions(table_path: Path, version: int) -> list[dict[str, Any]]:
    return [json.loads(line) for line in (table_path / "_delta_log" / f"{version:020}.json").read_bytes().splitlines()]
