"""Keeps the exchange files of a table version's scan tasks, so that the next version need not write them again.

They are a cache: each is found by a hash of all that determines its rows, and a task that finds none runs. They hold
input that the table does not show, so they stay in the cluster's storage directory.
"""

from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress

import msgspec
import xxhash
from msgspec.structs import replace

from partita.model.errors import CorruptRecordError
from partita.model.plan import POSITION_COLUMN, Plan, ScanInput, Stage, TableSink
from partita.model.record import Record
from partita.model.table import RetainedRange, ScanRetention
from partita.model.task import FileSplit, TaskResult
from partita.model.version import __version__
from partita.storage import layout
from partita.storage.cleanup import discard_directory
from partita.storage.interface import Storage, list_if_present, translate_storage_errors
from partita.storage.records import decode_record, encode_record, replace_file

_RESULT_SUFFIX = ".result"
_MAX_INPUT_SHARE = 0.25
_SMALL_EXCHANGE_BYTES = 64 << 20
"""A larger exchange is retained only up to _MAX_INPUT_SHARE of the job's input."""


@translate_storage_errors()
def prepare_retention(storage: Storage, plan: Plan, may_reuse: bool) -> Plan:
    """Return plan with Stage.retention, and remove the table's retained files that it cannot use."""
    if not isinstance(plan.sink, TableSink):
        return plan
    table = plan.sink.table
    prefix = f"{layout.RETAINED_PREFIX}{xxhash.xxh3_64_hexdigest(plan.sink.path.encode())}-"
    directory, previous_directory = f"{prefix}{table.version}", f"{prefix}{table.version - 1}"
    is_retained = bool(table.row_signature) and not table.purge_deleted
    kept_paths = (directory, previous_directory) if is_retained else ()
    for path in (f"{layout.SCRATCH_DIRECTORY}/{name}" for name in storage.list_directory(layout.SCRATCH_DIRECTORY)):
        if path.startswith(prefix) and path not in kept_paths:
            discard_directory(storage, path)
    if not is_retained:
        return plan
    storage.create_directory(directory)
    previous_directory += "" if may_reuse else "-absent"
    ranges = defaultdict(list)
    for name in list_if_present(storage, previous_directory):
        if name.endswith(_RESULT_SUFFIX):
            signature, *numbers, _ = name.split("-")
            ranges[signature].append(RetainedRange(*map(int, numbers)))
    stages = (
        replace(stage, retention=ScanRetention(signature, directory, previous_directory, tuple(ranges[signature])))
        if (signature := _compute_signature(stage, plan))
        else stage
        for stage in plan.stages
    )
    return replace(plan, stages=tuple(stages))


class _Entry(Record, frozen=True):
    result: TaskResult
    first_key: int
    """The routing key of the first file of the task, in the job that saved the entry."""


class RetainedScan:
    """The entry of one task. Paths in a TaskResult are relative to job_directory."""

    def __init__(self, storage: Storage, job_directory: str, stage: Stage, splits: Sequence[FileSplit]) -> None:
        (scan,) = stage.inputs
        assert stage.retention is not None and isinstance(scan, ScanInput)
        self._storage = storage
        self._job_directory = job_directory
        self._retention = stage.retention
        self._position_index = stage.position_column_index
        self._first_key = splits[0].first_routing_key
        if POSITION_COLUMN not in scan.column_names or self._position_index is not None:
            splits = [replace(split, first_routing_key=split.first_routing_key - self._first_key) for split in splits]
        count = sum(split.row_group_end - split.row_group_start for split in splits)
        first_hash, last_hash = (RetainedRange.hash_path(splits[index].file.path) for index in (0, -1))
        numbers = f"{first_hash}-{splits[0].row_group_start}-{last_hash}-{splits[-1].row_group_end}-{count}"
        digest = xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(splits))
        self._name = f"{stage.retention.signature}-{numbers}-{digest}{_RESULT_SUFFIX}"

    def restore_result(self, file_path: str) -> TaskResult | None:
        """Link the previous version's exchange file to file_path, and return its result."""
        directory = self._retention.previous_directory
        with suppress(OSError, CorruptRecordError):
            entry: _Entry = decode_record(self._name, self._storage.read_file(f"{directory}/{self._name}"), _Entry)
            if (file := entry.result.exchange_file) is None:
                return entry.result
            self._storage.link(f"{directory}/{file.path}", f"{self._job_directory}/{file_path}")
            distance = self._first_key - entry.first_key + (file.position_shift[1] if file.position_shift else 0)
            shift = (self._position_index, distance) if distance and self._position_index is not None else None
            return replace(entry.result, exchange_file=replace(file, path=file_path, position_shift=shift))
        return None

    def save_result(self, result: TaskResult) -> None:
        directory = self._retention.directory
        with suppress(OSError):
            if (file := result.exchange_file) is not None:
                self._storage.link(f"{self._job_directory}/{file.path}", f"{directory}/{file.path}")
            replace_file(self._storage, f"{directory}/{self._name}", encode_record(_Entry(result, self._first_key)))


def _compute_signature(stage: Stage, plan: Plan) -> str:
    """Return "" unless the rows of each task depend only on its splits."""
    match stage:
        case Stage(inputs=[ScanInput() as scan], output_exchange_index=int(index), row_limit=None) if stage.sql:
            source, exchange = plan.sources[scan.source_index], plan.exchanges[index]
        case _:
            return ""
    max_bytes = max(_MAX_INPUT_SHARE * sum(item.estimated_bytes for item in plan.sources), _SMALL_EXCHANGE_BYTES)
    if source.row_group_sample is not None or exchange.estimated_bytes > max_bytes:
        return ""
    environment = (__version__, plan.engine_version, plan.setup_statements, plan.functions)
    reader = (source.format, source.options, source.columns, source.column_expressions, source.schema_versions)
    identity = (environment, reader, replace(stage, description=""), replace(exchange, estimated_bytes=0))
    return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(identity))
