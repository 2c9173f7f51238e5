"""What a task is asked to do, and what it produced. Intermediate paths are relative to the job directory."""

import functools
import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Literal

import msgspec
import xxhash

from partita.model.duration_units import DurationField
from partita.model.error_limit import CallCounts
from partita.model.file_names import PARQUET_EXTENSION
from partita.model.ledger import RowSetChecksum
from partita.model.listing import ListingSlice, hash_paths
from partita.model.object_version import ObjectVersion
from partita.model.packed import PackedBlock, encode_item, format_array, hash_values
from partita.model.plan import InputFile, KeyRange, Sink, TableSink
from partita.model.record import Record
from partita.model.state import MapReference
from partita.model.table import CHANGES_DIRECTORY, REJECTED_DIRECTORY, FileChange, TableFile

if TYPE_CHECKING:  # A client imports no array library.
    import numpy as np
    from numpy.typing import NDArray


class RowGroups(Record, frozen=True, array_like=True):
    """The row groups of one file. They are packed, because a driver holds up to a hundred million."""

    count: int
    row_count: int
    size_bytes: int
    packed: bytes

    @classmethod
    def pack(cls, row_counts: Sequence[int], sizes: Sequence[int]) -> "RowGroups":
        """sizes are compressed bytes."""
        return cls(len(sizes), sum(row_counts), sum(sizes), zlib.compress(msgspec.msgpack.encode((row_counts, sizes))))


@functools.lru_cache(maxsize=16)
def _unpack_row_groups(packed: bytes) -> tuple[tuple[int, ...], ...]:
    return tuple(map(tuple, msgspec.msgpack.decode(zlib.decompress(packed))))


class FileSnapshot(Record, frozen=True, array_like=True):
    """The identity and layout of an input file. A CSV or JSON file counts as one row group of unknown row count 0."""

    path: str
    size_bytes: int
    token: str
    """Of the version that every open checks."""
    footer_hash: str
    row_groups: RowGroups
    key_range: KeyRange | None = None
    defect: str = ""
    """Why the job skips the file. It keeps its routing keys, so that the positions of other files stay valid."""
    table_file: TableFile | None = None
    strong_token: str = ""
    """If token is weak, the whole token at the snapshot. No later job reuses rows under another one."""
    occurrence: int = 0
    """The number of earlier entries of the listing that have this path."""
    checked_at: int = 0
    """In the source of TableOutput.kept_source_index: the Unix time at which the file was intact."""

    @property
    def version_id(self) -> int:
        """Identifies the file's rows across jobs, as an unsigned 64-bit hash. A row is (version_id, row number).

        It does not depend on the other files of the listing, on a deletion vector or on defect.
        """
        partition_values = self.table_file and self.table_file.partition_values
        content = (self.size_bytes, self.strong_token or self.token, self.footer_hash)
        return xxhash.xxh3_64_intdigest(msgspec.msgpack.encode((self.path, self.occurrence, content, partition_values)))

    @property
    def row_group_row_counts(self) -> tuple[int, ...]:
        return _unpack_row_groups(self.row_groups.packed)[0]

    @property
    def row_group_sizes(self) -> tuple[int, ...]:
        return _unpack_row_groups(self.row_groups.packed)[1]

    @property
    def version(self) -> ObjectVersion:
        return ObjectVersion(self.size_bytes, self.token)


SNAPSHOT_COLUMNS = [
    *((name, "<u8") for name in ("path_hash", "digest", "version_id")),
    *((name, "<i8") for name in ("row_count", "size_bytes")),
    ("row_group_count", "<u4"),
    ("has_defect", "?"),
]
"""digest covers the whole FileSnapshot. size_bytes is that of its row groups."""


class SnapshotBlock(PackedBlock[FileSnapshot], frozen=True):
    """The files of one snapshot task. Its worker derives all that the driver and the commit need for each file."""

    packed_columns: bytes = b""
    manifest_entries: bytes = b""
    """The zlib-compressed JSON array of a ManifestInputFile for each file without a defect."""
    decoder = msgspec.msgpack.Decoder(tuple[FileSnapshot, ...])

    @classmethod
    def pack(cls, files: Sequence[FileSnapshot]) -> "SnapshotBlock":
        import numpy as np

        contents, columns = list(map(encode_item, files)), np.empty(len(files), SNAPSHOT_COLUMNS)
        columns["path_hash"], columns["digest"] = hash_paths(file.path for file in files), hash_values(contents)
        columns["version_id"] = [file.version_id for file in files]
        columns["row_count"] = [file.row_groups.row_count for file in files]
        columns["size_bytes"] = [file.row_groups.size_bytes for file in files]
        columns["row_group_count"] = [file.row_groups.count for file in files]
        columns["has_defect"] = [bool(file.defect) for file in files]
        entries = [(file.path, file.size_bytes, file.token, file.footer_hash) for file in files if not file.defect]
        return cls.pack_contents(contents, columns.tobytes(), zlib.compress(msgspec.json.encode(entries), 3))

    @property
    def columns(self) -> "NDArray[np.void]":
        import numpy as np

        return np.frombuffer(self.packed_columns, SNAPSHOT_COLUMNS)

    def list_defects(self) -> dict[str, str]:
        """By path."""
        return {file.path: file.defect for file in self if file.defect} if self.columns["has_defect"].any() else {}


class CatalogBlock(Record, frozen=True, array_like=True):
    """The encoded catalog entries of one snapshot task."""

    min_path: str
    max_path: str
    content: bytes
    has_new_entries: bool
    """No catalog had some of them, which may be due to damage."""


class FileSplit(Record, frozen=True, array_like=True):
    """The row groups of one file from row_group_start up to, but excluding, row_group_end."""

    file: FileSnapshot
    row_group_start: int
    row_group_end: int
    first_routing_key: int
    """Index of the file's row group 0 among all row groups of the source."""

    @property
    def fingerprint(self) -> int:
        """Ties the file to the routing keys of its row groups. The fingerprints of a split's parts add up to it."""
        first_number = self.first_routing_key + 1
        return self.file.version_id * sum(range(first_number + self.row_group_start, first_number + self.row_group_end))


class PackedSplits(Record, frozen=True):
    """The splits of consecutive files, which only the worker decodes. Each file has a row group in key_range."""

    content: bytes
    """Of a SnapshotBlock."""
    count: int
    first_routing_key: int
    key_range: KeyRange

    def __len__(self) -> int:
        return self.count

    def __iter__(self) -> Iterator[FileSplit]:
        first_key, start, end = self.first_routing_key, self.key_range.start, self.key_range.end
        for file in SnapshotBlock.decoder.decode(format_array(self.content, self.count)):
            yield FileSplit(file, max(start - first_key, 0), min(end - first_key, file.row_groups.count), first_key)
            first_key += file.row_groups.count


class BundleEntry(Record, frozen=True, array_like=True):
    """Where another file of the job directory repeats the bytes of an exchange file."""

    path: str
    offset: int


class ExchangeFile(Record, frozen=True, omit_defaults=True, array_like=True):
    """One producer's rows, sorted by routing key, with a block index inside the file."""

    path: str
    size_bytes: int
    checksum: str
    """Hash of the block index, which holds each block's hash. Equal checksums mean equal rows."""
    row_count: int
    key_range: KeyRange
    """Contains the routing keys of all rows."""
    position_map: MapReference | None = None
    """For a file of a retained run. row_count then includes the rows that readers mask."""
    bundle_entry: BundleEntry | None = None


class OutputFile(Record, frozen=True, omit_defaults=True, array_like=True):
    """One file written to the sink."""

    path: str
    size_bytes: int
    checksum: str
    """xxh3_64 of the whole file, in hexadecimal."""
    footer_hash: str
    row_count: int
    key_range: KeyRange
    partition_directory: str = ""
    """Relative hive directory under PARTITION_BY."""
    footer_bytes: int = 0
    """The number of final bytes that footer_hash covers."""
    schema_hash: str = ""
    """Of the parts of the footer that determine the names and types of the columns."""
    geometry_columns: dict[str, str] = {}
    """The GeoParquet entry of each GEOMETRY column that has a value, or "" if GeoParquet cannot describe a value.

    As in DuckDB, a column without an entry reads as BLOB. So its type depends on the rows of all files.
    """
    has_outdated_footer: bool = False
    """geometry_columns are those of the whole output, and a compaction task has to put them into the footer."""
    file_changes: tuple[FileChange, ...] = ()
    """If set, this is no Parquet file, and holds the deletion vectors of these changes to a table."""
    tag: str = ""
    """RowLayout.keyed_file_tag, in a table."""
    member_index: int = 0
    is_shard: bool = False
    """The file is a shard, or a piece of one, whose index is key_range.start. It is published even without rows."""
    extension: str = PARQUET_EXTENSION
    header_bytes: int = 0
    """In a JSON or CSV file, the number of bytes before the first row. schema_hash covers them."""


def count_result_rows(files: Iterable[OutputFile], sink: Sink) -> int:
    excluded = (CHANGES_DIRECTORY, REJECTED_DIRECTORY) if isinstance(sink, TableSink) else ()
    return sum(file.row_count for file in files if file.partition_directory not in excluded)


def hash_checksums(files: Iterable[OutputFile]) -> int:
    return xxhash.xxh3_64_intdigest(" ".join(file.checksum for file in files).encode())


def merge_geometry_columns(parts: Iterable[Mapping[str, str]]) -> dict[str, str]:
    merged: dict[str, str] = {}
    for part in parts:
        merged |= {name: merged.get(name, entry) and entry for name, entry in part.items()}
    return merged


class SnapshotTask(Record, frozen=True, tag="snapshot"):
    """Reads the version and footer of some files of a source."""

    source_index: int
    files: tuple[InputFile, ...] | ListingSlice
    defects: dict[str, str] = {}
    """The files that the job skips, by path."""
    row_groups: dict[str, RowGroups] = {}
    """Those of such files in an earlier snapshot, for when they are no longer readable."""
    adjacent_files: tuple[InputFile, ...] = ()
    """In the listing. They can show that the file system of a missing file is mounted."""


class SupersededResult(Record, frozen=True):
    """What an earlier generation of a fetch task wrote to the sink, and the files that held its positions."""

    exchange_files: tuple[ExchangeFile, ...]
    output_files: tuple[OutputFile, ...]
    step_metrics: bytes


class ExchangeRowCounts(Record, frozen=True):
    preceding: int
    """In the files whose keys all lie below the task's key range."""
    total: int


PrefixPolicy = Literal["never", "if_cheap", "always"]
"""When a task runs as several short queries, after any of which it can commit a prefix.

if_cheap: its duration is unknown, so only if it calls Python functions, or streams the rows of a source.
"""


class QueryTask(Record, frozen=True, tag="query"):
    """Runs a stage's SQL over one key range. Both dictionaries are keyed by the input's relation name."""

    stage_index: int
    key_range: KeyRange
    file_splits: dict[str, tuple[FileSplit, ...] | PackedSplits]
    exchange_files: dict[str, tuple[ExchangeFile, ...]]
    superseded: SupersededResult | None = None
    suspect_path: str | None = None
    """A file that the previous attempt could not decode. It is read first."""
    memory_failure_count: int = 0
    """See TaskContext."""
    exchange_row_counts: ExchangeRowCounts | None = None
    """Set if the stage has one input, an exchange or a fetch."""
    writes_run: bool = False
    """The task's exchange file becomes part of a retained run."""
    prefix_policy: PrefixPolicy = "never"
    prefix_share: float = 1.0
    """Without a request, the attempt commits a prefix of about this share of its input."""
    row_part: tuple[int, int] = (0, 1)
    """The index of the part of the rows that the stage's part filter keeps, and the number of parts."""
    bundle_path: str = ""
    """If set, the attempt appends its first exchange file to this bundle."""

    def unpack_splits(self) -> "QueryTask":
        """Spares each later use of file_splits the decoding."""
        return msgspec.structs.replace(self, file_splits={name: tuple(item) for name, item in self.file_splits.items()})


class MergeTask(Record, frozen=True, tag="merge"):
    """Combines one key range of several exchange files into one file, so that consumers open fewer files."""

    exchange_index: int
    key_range: KeyRange
    exchange_files: tuple[ExchangeFile, ...]
    writes_run: bool = False


class CompactionTask(Record, frozen=True, tag="compaction"):
    """Concatenates output files in this order. Its own files replace them in the output."""

    output_files: tuple[OutputFile, ...]


class CopyTask(Record, frozen=True, tag="copy"):
    """Copies the blocks of one key range from each file to a local file."""

    key_range: KeyRange
    exchange_files: tuple[ExchangeFile, ...]


class PendingCheck(Record, frozen=True, array_like=True):
    """The input files that an attempt read so shortly before its own check that their store may have hidden a write."""

    attempt_id: str
    delay_seconds: float
    """The reads are proved if the files still have these versions this long after the attempt."""
    versions: tuple[tuple[str, ObjectVersion], ...]
    """Each with its path."""


class CheckTask(Record, frozen=True, tag="check"):
    """Runs checks whose delay has passed."""

    checks: tuple[PendingCheck, ...]


class GroupTask(Record, frozen=True, tag="group"):
    """One task whose subtasks run on the slots of one worker, and pass their rows through its local disk."""

    loads: tuple[QueryTask | CopyTask, ...]
    """They write local files."""
    merges: tuple[MergeTask, ...]
    """Each merges one key range of those files, which the worker adds, into a file on shared storage."""
    max_key_bytes: int
    """If the scans report a larger key, several merges divide its local files, so that its readers can be divided."""


class GroupCommit(Record, frozen=True, tag="group_commit"):
    """The subtask that commits a group's manifest. stage_index is set if the loads are scans."""

    stage_index: int | None
    loads: tuple["TaskResult", ...]
    merges: tuple["TaskResult", ...]


class GroupCleanup(Record, frozen=True, tag="group_cleanup"):
    """The last subtask of a group. It removes the local files, and these shared ones, which no manifest can name."""

    paths: tuple[str, ...]


Task = (
    SnapshotTask
    | QueryTask
    | MergeTask
    | CompactionTask
    | CopyTask
    | CheckTask
    | GroupTask
    | GroupCommit
    | GroupCleanup
)


class KeyHistogram(Record, frozen=True):
    """Decoded bytes that one task wrote to an exchange."""

    bucket_indexes: bytes
    """Little-endian uint32 array of the non-empty buckets. Empty if bucket_sizes has a value for every bucket."""
    bucket_sizes: bytes
    """Array of size_type, parallel to bucket_indexes."""
    hot_keys: dict[int, int]
    """Bytes of the few routing keys that each hold a large share of the task's output."""
    size_type: Literal["<u4", "<u8"] = "<u8"


class WrittenExchange(Record, frozen=True, array_like=True):
    """Both fields are None if there were no rows."""

    file: ExchangeFile | None = None
    histogram: KeyHistogram | None = None


class TaskMetrics(Record, frozen=True, omit_defaults=True):
    input_bytes: int = 0
    shuffle_read_bytes: int = 0
    shuffle_write_bytes: int = 0
    output_bytes: int = 0
    files_created: int = 0
    files_opened: int = 0
    peak_memory_bytes: int = 0
    wall_seconds: float = 0.0
    cpu_seconds: float = 0.0
    function_error_count: int = 0
    core_wait_seconds: float = 0.0
    object_request_count: int = 0


def add_metrics(first: TaskMetrics, second: TaskMetrics) -> TaskMetrics:
    total = TaskMetrics(*map(sum, zip(msgspec.structs.astuple(first), msgspec.structs.astuple(second), strict=True)))
    return msgspec.structs.replace(total, peak_memory_bytes=max(first.peak_memory_bytes, second.peak_memory_bytes))


class Remainder(Record, frozen=True):
    """The last keys of a task, which an attempt has left to a new task."""

    key_range: KeyRange
    share: float
    """Of the task's bytes."""


class TaskResult(Record, frozen=True, omit_defaults=True):
    """The outcome of a successful attempt. All files that it names are fsynced."""

    metrics: TaskMetrics = TaskMetrics()
    input_row_counts: dict[str, int] = {}
    """By relation name: the delivered rows, and those of a scan that a deletion vector or sample omits."""
    output_row_count: int = 0
    snapshots: SnapshotBlock = SnapshotBlock()
    exchange_file: ExchangeFile | None = None
    """None if the task produced no rows."""
    histogram: KeyHistogram | None = None
    file_row_checksums: dict[int, RowSetChecksum] = {}
    """In a retained stage: the rows of exchange_file from each source file, by the file's first routing key."""
    output_files: tuple[OutputFile, ...] = ()
    """A task without rows writes one zero-row file if its key range starts at 0, and no file otherwise."""
    catalog_block: CatalogBlock | None = None
    step_metrics: bytes = b""
    """An array of STEP_METRICS_TYPE, parallel to Stage.steps."""
    hot_key_rows: dict[int, tuple[int, int]] | None = None
    """For the most frequent routing keys: their row count, and how many of those the hot key filter dropped."""
    further_exchanges: tuple[WrittenExchange, ...] = ()
    """For each of Stage.output_exchange_indexes after the first."""
    replaced_files_hash: int = 0
    """hash_checksums of the files that a compaction task has concatenated."""
    duration_fields: tuple[DurationField, ...] = ()
    """The used ones of the files in snapshots."""
    call_counts: dict[str, CallCounts] = {}
    """For each called function whose errors become NULL, by name."""
    remainder: Remainder | None = None
    """If set, all other fields describe only the prefix: the task's keys below these."""
    group_files: tuple[ExchangeFile, ...] = ()
    """What a group or a CopyTask wrote, in place of exchange_file."""
    pending_checks: tuple[PendingCheck, ...] = ()
    """The job cannot commit before they have passed."""
    passed_check_ids: tuple[str, ...] = ()
    """The attempt ids of the pending checks of the same set that this attempt has run."""

    @property
    def first_exchange_files(self) -> tuple[ExchangeFile, ...]:
        return (self.exchange_file,) if self.exchange_file else self.group_files

    @property
    def exchange_files(self) -> list[ExchangeFile]:
        return list(filter(None, (*self.first_exchange_files, *(item.file for item in self.further_exchanges))))

    @property
    def files(self) -> list[ExchangeFile | OutputFile]:
        return [*self.exchange_files, *self.output_files]
