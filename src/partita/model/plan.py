"""The physical plan: stages of DuckDB SQL connected by exchanges.

Every partitioned row has a *routing key*, an unsigned 32-bit integer, and every task covers a range of routing keys.
In a hash exchange the routing key is the top 32 bits of the key hash. In a scan it is the index of the row group among
all row groups of the source, in listing order.
"""

import posixpath
from collections.abc import Iterable, Sequence
from typing import ClassVar, Literal, cast

from msgspec.structs import replace

from partita.model.file_names import get_extension
from partita.model.functions import PythonFunction
from partita.model.identifiers import fold_case
from partita.model.ledger import Step
from partita.model.object_version import ObjectVersion
from partita.model.record import Record
from partita.model.state import ResultCache, Retention, StatePolicy
from partita.model.table import TableFile, TableOutput

Compression = Literal["none", "fast", "zstd"]
ROUTING_KEY_COUNT = 1 << 32
FALLBACK_PREFIX = "fallback-"
"""Of the names of a fallback plan's task sets, so that the two plans share no task record or layout."""
HOT_KEY_RELATION = "__partita_hot_rows"
POSITION_COLUMN = "__partita_position"
"""UBIGINT: (row group index in the source << 32) | row index in the row group. Unique within one scan."""
ROW_GROUP_ID_COLUMN = "__partita_row_group_id"
"""UBIGINT: FileSnapshot.version_id XOR the row group's index in the file. It is the same in every job."""
_POSITION_WIDTH = 8.0
_FOOTER_ENTRY_COST_BYTES = 2000
ROW_INDEX_COLUMN = "__partita_row_index"
PART_VARIABLES = ("__partita_part_index", "__partita_part_count")
"""The DuckDB variables that hold QueryTask.row_part."""
CONSTANT_MACRO_PREFIX = "__partita_constant_"
ROW_PART_INPUT = 999
"""In place of the index of a divided input: the parts read the same inputs, and a filter divides the rows."""


class KeyRange(Record, frozen=True, order=True, array_like=True):
    """The routing keys from start up to, but excluding, end."""

    start: int
    end: int

    def overlaps(self, other: "KeyRange") -> bool:
        return self.start < other.end and other.start < self.end


ALL_KEYS = KeyRange(0, ROUTING_KEY_COUNT)


class Column(Record, frozen=True):
    name: str
    type: str
    """DuckDB type as SQL text."""


class Bucketing(Record, frozen=True):
    """States that each file of a data set holds only rows whose hash of these columns lies in the file's key range."""

    columns: tuple[Column, ...]
    engine_version: str


class InputFile(Record, frozen=True, omit_defaults=True):
    """One entry of a source's listing. The size, hash and key range come from the manifest of a Partita output."""

    path: str
    size_bytes: int | None = None
    footer_hash: str | None = None
    key_range: KeyRange | None = None
    planned_version: ObjectVersion | None = None
    """From the time of the listing. With another version, rows may have moved to a file that the listing lacks."""
    table_file: TableFile | None = None
    occurrence: int = 0
    """The number of earlier entries of the listing that have this path."""
    entry_id: int | None = None
    """From the file's directory, in place of planned_version. The file must not be newer than Plan.watermark_ns."""
    attribute_hash: int | None = None
    """That of the ObjectMetadata of planned_version, unless the version is weak."""


def estimate_listing_bytes(files: Sequence[InputFile]) -> int:
    """Exact if every file has a planned version."""
    sizes = [file.planned_version.size_bytes for file in files if file.planned_version]
    return sum(sizes) * len(files) // max(len(sizes), 1)


class FieldUsage(Record, frozen=True):
    """The parts of a source that can affect the job's result."""

    paths: tuple[tuple[str, ...], ...] | None = None
    """Each is the lower-case name of a column, then those of struct fields within it. None stands for everything."""
    includes_unknown_columns: bool = True
    """A star would also select a column that the schema lacks."""
    json_text_names: tuple[str, ...] = ()
    """The columns with a detected JSON type that the job converts to text, or compares with text."""
    json_extracted_names: tuple[str, ...] = ()
    """Those of json_text_names for which that text may be a member of the JSON value, as in value.key."""
    json_ordered_names: tuple[str, ...] = ()
    """The columns with such a type by which the job sorts, or takes a minimum or maximum."""
    json_written_names: tuple[str, ...] = ()
    """The columns with such a type, other than that of a map's values, which an output would declare."""

    @property
    def json_checked_names(self) -> set[str]:
        return {*self.json_text_names, *self.json_ordered_names, *self.json_written_names}

    def includes(self, path: Sequence[str]) -> bool:
        """Whether the column or struct field at path, or a part of it, can affect the result."""
        key = tuple(map(fold_case, path))
        if self.paths is None or key[:1] in self.paths:  # Ten times as fast as the loop.
            return True
        return any(used[: len(key)] == key[: len(used)] for used in self.paths)


class RefusedField(Record, frozen=True):
    """A column or struct field whose values have several readings. A query that uses it is refused."""

    path: tuple[str, ...]
    message: str
    """Names the field, the cause and the remedy."""


class RowGroupSample(Record, frozen=True):
    """Keeps threshold / ROUTING_KEY_COUNT of the row groups."""

    offset: int
    threshold: int

    def includes(self, routing_key: int) -> bool:
        """Multiples of the golden ratio spread the sample evenly over the listing."""
        return (routing_key * 0x9E3779B9 + self.offset) % ROUTING_KEY_COUNT < self.threshold


class FileSample(Record, frozen=True):
    """States that a job reads only some files of its largest input."""

    description: str
    file_count: int
    total_file_count: int
    size_bytes: int
    total_bytes: int


class SourceCall(Record, frozen=True):
    """The arguments from which a source can be resolved again, in any working directory."""

    function_name: str
    patterns: tuple[str, ...]
    options: dict[str, str]
    path_digest: str
    """Of the paths that the patterns matched."""


class Source(Record, frozen=True):
    """One reader call with its resolved schema. Its listing is stored beside the plan, which stays small."""

    format: Literal["parquet", "csv", "json", "python", "table"]
    """A "table" lists the files of the Delta table that the job replaces. Each counts as one row group.

    A user's generator parses the files of "python".
    """
    description: str
    """The paths or globs as the user wrote them."""
    options: dict[str, str]
    """Named reader arguments as SQL text, including resolved ones that keep a subset of the files reading the same."""
    columns: tuple[Column, ...]
    """The columns that the call returns over the whole listing, including hive partition and generated columns."""
    file_count: int
    estimated_bytes: int
    """Size of the files on storage."""
    estimated_row_count: int
    estimated_column_widths: dict[str, float]
    """Mean decoded bytes per row, by column name."""
    bucketing: Bucketing | None = None
    estimated_distinct_counts: dict[str, float] = {}
    """By column name, where the footers give a hint."""
    estimated_member_widths: dict[str, dict[str, float]] = {}
    """By struct column and lower-case member name."""
    sample_paths: tuple[str, ...] = ()
    """A few Parquet files from which the optimizer may read rows."""
    generated_column_names: tuple[str, ...] = ()
    """The hive partition, filename and file_row_number columns, whose values do not come from the files."""
    stored_key_names: tuple[str, ...] = ()
    """The hive partition columns that the schema of the files has too."""
    column_expressions: dict[str, str] = {}
    """SQL over the reader's columns that replaces the column of that name."""
    has_detected_types: bool = True
    """False if the script states the types, and so asks for the casts."""
    field_usage: FieldUsage = FieldUsage()
    refused_fields: tuple[RefusedField, ...] = ()
    call: SourceCall | None = None
    expanded_paths: tuple[str, ...] | None = None
    """For glob() and the like in SET VARIABLE, the paths that replace its patterns. Such a source is in no plan."""
    table_path: str = ""
    """The Delta table that the files belong to."""
    table_version: int = 0
    has_explicit_version: bool = False
    """The call states table_version, so a later version of the table does not concern it."""
    row_groups_per_file: float = 1.0
    """An estimate."""
    row_group_sample: RowGroupSample | None = None
    file_sample: FileSample | None = None
    is_fully_pruned: bool = False
    """A filter excludes every listed file: the one that an empty scan keeps, or those of is_key_check."""
    is_key_check: bool = False
    """No stage scans the files. The snapshot only compares the hive keys in field_usage with their stored columns."""
    included_path: str = ""
    """With is_key_check, a file of the call that no filter excludes. Reading it tells lost blocks from an outage."""
    max_directory_entry_count: int = 0
    """The size of the largest directory that holds one of the files, as far as it is known."""
    excess_bucket_row_count: int = 0
    """Under bucketing, the average rows by which the fullest bucket exceeds the median one, in count or file size."""
    generator_identity: str = ""
    """PythonFunction.reuse_identity of the generator. Empty if no later job may reuse its rows."""
    dangling_paths: tuple[str, ...] = ()
    """The matching links without a target, absolute and in no listing. Planning fails unless filters exclude them."""

    @property
    def generator_name(self) -> str:
        """That of a PythonFunction for the format "python", and else empty."""
        return self.options.get("generator", "").strip('"')

    @property
    def is_text(self) -> bool:
        """Whether each file is one unit of a scan, with a row count that only reading it reveals."""
        return self.format in ("csv", "json", "python")

    @property
    def has_row_groups(self) -> bool:
        """Whether tasks divide the files at row groups, and can read single columns and rows by position."""
        return self.format == "parquet"

    @property
    def is_replaced_table(self) -> bool:
        return self.format == "table"

    @property
    def casts_text(self) -> bool:
        """Whether DuckDB's reader applies a query's cast of a column to the file's text, and not to the typed value."""
        return self.format == "csv"

    @property
    def skips_invalid_rows(self) -> bool:
        """Whether the reader drops a row with an invalid value in a column that it reads. That of JSON returns NULL."""
        return self.format == "csv" and self.options.get("ignore_errors", "false") not in ("false", "0")

    @property
    def footer_cost_bytes(self) -> float:
        """Parsing one file's footer takes as long as decoding this many bytes."""
        return self.row_groups_per_file * len(self.columns) * _FOOTER_ENTRY_COST_BYTES

    def estimate_row_width(self, column_names: Iterable[str]) -> float:
        """Returns decoded bytes. column_names may include POSITION_COLUMN."""
        return sum(self.estimated_column_widths.get(name, _POSITION_WIDTH) for name in column_names)


class PositionFilter(Record, frozen=True):
    """A condition that all rows of a stage's result meet. DuckDB skips the row groups that its statistics exclude."""

    column_names: tuple[str, ...]
    sql: str
    """Returns POSITION_COLUMN of the matching rows in order, from the scan's relation with only column_names."""


class ScanInput(Record, frozen=True, tag="scan"):
    """The source's row groups in the task's key range."""

    relation: str
    source_index: int
    column_names: tuple[str, ...]
    """Source columns, POSITION_COLUMN and ROW_GROUP_ID_COLUMN. Never empty."""
    position_filter: PositionFilter | None = None
    """Runs before the rows of a streamed scan are decoded."""
    null_tested_names: tuple[str, ...] = ()
    """The stage only tests whether these text columns are NULL, so they need no decoding if they have no NULLs."""
    is_streamed: bool = False
    """Whether DuckDB receives Arrow batches even if its own reader would fit in memory."""
    is_broadcast: ClassVar[bool] = False


class BucketedInput(Record, frozen=True, tag="bucketed"):
    """The rows of a bucketed source whose routing key is in the task's key range."""

    relation: str
    source_index: int
    column_names: tuple[str, ...]
    routing_key: str
    """UINTEGER SQL expression over the source's columns."""
    is_broadcast: ClassVar[bool] = False


class NarrowQuery(Record, frozen=True):
    """Selects and extends the rows of a relation by index, so that DuckDB never copies or sorts its other columns."""

    sql: str
    """Reads the relation with ROW_INDEX_COLUMN added. Returns that and columns for each kept row, in any order."""
    columns: tuple[Column, ...] = ()


class ExchangeInput(Record, frozen=True, tag="exchange"):
    """The exchange's rows in the task's key range, or all its rows if is_broadcast."""

    relation: str
    exchange_index: int
    is_broadcast: bool = False
    is_divisible: bool = False
    """The stage's result is the union of its results over any division of these rows, with other inputs repeated."""
    narrow_query: NarrowQuery | None = None
    """Runs first. The stage's SQL sees the rows that it keeps, with its columns after those of the exchange."""
    can_widen_output: bool = True
    """False if no variable-width output of the stage derives from these rows."""
    opaque_columns: tuple[tuple[int, str], ...] = ()
    """Pairs of an output index and the column whose values it holds. The stage sorts those, but never inspects them."""
    iterations: Literal["previous", "all"] | None = None
    """Set in the step of a recursion, which reads only the rows of these earlier iterations (recursion.py)."""
    is_required: bool = False
    """In such a step: the other partitioned inputs matter only at the routing keys of these rows."""
    constant_macros: tuple[tuple[str, str], ...] = ()
    """Pairs of a macro that the stage's SQL calls, and the VARCHAR column of this input's only row that it returns."""


class FetchInput(Record, frozen=True, tag="fetch"):
    """Late materialization: each row of a position exchange, extended by column_names of the source row it names."""

    relation: str
    source_index: int
    column_names: tuple[str, ...]
    exchange_index: int
    position_column: str = POSITION_COLUMN
    """The exchange's column that holds the position."""
    is_sparse: bool = False
    """The positions are those that a refresh adds, so most files have none."""
    is_broadcast: ClassVar[bool] = False


StageInput = ScanInput | BucketedInput | ExchangeInput | FetchInput


class HotKeyFilter(Record, frozen=True):
    """Lets a producer drop rows that every consumer would drop. It may apply to any subset of the rows, or none."""

    column_names: tuple[str, ...]
    sql: str
    """Returns the rows to keep, from HOT_KEY_RELATION with ROW_INDEX_COLUMN and column_names.

    It compares only rows that agree in the top 32 bits of ROW_INDEX_COLUMN.
    """
    row_count: int
    """About how many rows of one key are kept."""
    hash_column_name: str | None = None
    """The UINTEGER column that tells keys apart, if the routing key does not."""


class Exchange(Record, frozen=True):
    """Rows that one or more stages write to shared storage, sorted by routing key, and one or more stages read."""

    kind: Literal["hash", "range", "position", "single"]
    columns: tuple[Column, ...]
    routing_key: str
    """UINTEGER SQL expression over columns, never NULL. Constant 0 for kind "single"."""
    bucket_count: int
    """Resolution of the size histogram. The bucket of routing key k is k * bucket_count // key_count."""
    estimated_bytes: int
    hot_key_filter: HotKeyFilter | None = None
    compression: Compression = "none"
    run_compression: Compression = "none"
    """For the files that become a retained run."""
    key_count: int = ROUTING_KEY_COUNT
    """The buckets divide this many routing keys. Any greater key counts in the last bucket."""
    key_names: dict[str, str] = {}
    """For each column that the routing key hashes, its name in the user's SQL."""
    estimated_row_bytes: float = 0
    recursion_name: str = ""
    """Set if the exchange holds the rows of all iterations of this recursive CTE."""
    anchor_stage_count: int = 0
    """Of such an exchange: its first producers, which run only once."""
    has_block_fingerprints: bool = False
    """The ledger can then account for a block that a task skips because of ExchangeInput.is_required."""


class PlainSql(Record, frozen=True, tag="plain"):
    """Runs the stage's SQL as it is."""


class ColumnBypass(Record, frozen=True, tag="bypass"):
    """Runs a row-wise stage so that the columns that it only repeats are never copied through DuckDB."""

    query: NarrowQuery
    """Over the first input. Its columns are the other output columns."""
    passthrough_columns: dict[int, str]
    """Output column index to the input column from which the executor takes it by row index."""


class ExternalSort(Record, frozen=True, tag="sort"):
    """The stage's SQL ends in ORDER BY, which the executor takes over for rows that DuckDB cannot sort in memory."""

    unsorted_sql: str
    """Returns the rows in any order, after a BLOB column whose byte order is the required order."""


class LimitedScan(Record, frozen=True, tag="limit"):
    """The scan may end after any of its leading files, once their tasks have written row_limit rows."""

    row_limit: int


class TableUpdate(Record, frozen=True, tag="table_update"):
    """The stage has no SQL. Its FetchInput names the stale rows of the sink's table, which it removes."""


Strategy = PlainSql | ColumnBypass | ExternalSort | LimitedScan | TableUpdate


class ExchangeOutput(Record, frozen=True, tag="exchange"):
    exchange_index: int


class SinkOutput(Record, frozen=True, tag="sink"):
    member_index: int = 0
    """In the outputs of the plan's sink."""


class FanOutTarget(Record, frozen=True):
    output: ExchangeOutput | SinkOutput
    column_names: tuple[str, ...]
    condition_name: str | None
    """A BOOLEAN column without NULLs that selects the rows."""
    routing_key_name: str = ""
    """The column that holds Exchange.routing_key. Only the stage's first exchange needs none."""


class FanOut(Record, frozen=True, tag="fan_out"):
    """Divides the result of a stage, which has these columns, among sink outputs and exchanges."""

    columns: tuple[Column, ...]
    targets: tuple[FanOutTarget, ...]


StageOutput = ExchangeOutput | SinkOutput | FanOut


class StoredRelation(Record, frozen=True):
    """The result of a query, which a task keeps on local disk with BLOB references in place of wide values."""

    name: str
    sql: str
    columns: tuple[Column, ...]
    """With the types of the values."""
    reference_names: tuple[str, ...]
    reference_list_names: tuple[str, ...] = ()
    """The lists whose elements are stored as references."""

    @property
    def stored_columns(self) -> tuple[Column, ...]:
        types = dict.fromkeys(self.reference_names, "BLOB") | dict.fromkeys(self.reference_list_names, "BLOB[]")
        return tuple(Column(c.name, types[c.name]) if c.name in types else c for c in self.columns)


class DividedStep(Record, frozen=True):
    """A window, top k, sort, join or aggregate that gets references to the wide values that it copies or compares."""

    inputs: tuple[StoredRelation, ...]
    """Their queries return values. They read the stage's inputs and the results of earlier steps."""
    ordered_names: tuple[str, ...]
    """The input columns, of type VARCHAR or BLOB, whose references must have the order and the ties of their values."""
    result: StoredRelation
    """Its query reads and returns references. The queries that follow get the values."""


class DividedSql(Record, frozen=True):
    """A stage's SQL as a sequence of queries, for wide rows that DuckDB cannot hold in memory."""

    steps: tuple[DividedStep, ...]
    sql: str
    """Replaces Stage.sql after the steps."""
    unsorted_sql: str | None
    """Replaces ExternalSort.unsorted_sql."""
    is_last_resort: bool
    """Whether Stage.sql can spill an oversized key range, so only a memory failure or a large broadcast selects sql."""


def is_table_label(label: str) -> bool:
    """Whether label names a statement that computes a table or a variable, and not a COPY."""
    return bool(label) and not label.startswith("COPY")


class Stage(Record, frozen=True):
    """One SELECT over named input relations, run by one or more tasks whose key ranges cover ALL_KEYS.

    Apart from broadcast inputs, a stage has one ScanInput, or one FetchInput, or any number of ExchangeInput and
    BucketedInput with the same routing. A stage that has only broadcast inputs, or none, runs as one task.
    """

    description: str
    inputs: tuple[StageInput, ...]
    sql: str
    """Returns the columns of output, in order."""
    output: StageOutput
    is_row_wise: bool = False
    """sql only filters and projects its one input, so it may run on each batch separately."""
    strategy: Strategy = PlainSql()
    """How a task computes the result of sql."""
    steps: tuple[Step, ...] = ()
    """What the ledger counts. The last ones are parallel to destinations."""
    retention: Retention | None = None
    divided_sql: DividedSql | None = None
    fallback_sql: DividedSql | None = None
    """Has references for all values of variable width, whatever their estimates. For repeated memory failures."""
    function_names: tuple[str, ...] = ()
    """The Python functions that the stage calls, in lower case."""
    statement_labels: tuple[str, ...] = ()
    """In a script with tables, the statements whose work the stage does."""
    fallible_statement_labels: tuple[str, ...] = ()
    """Those of statement_labels whose work in the stage can raise an error on some row."""
    result_cache: ResultCache | None = None
    has_unbounded_state: bool = False
    """DuckDB cannot spill the state of one of its operators, which has a partitioned form."""

    @property
    def has_part_filter(self) -> bool:
        return any(ROW_PART_INPUT in step.divided_inputs for step in self.steps)

    @property
    def destinations(self) -> list[ExchangeOutput | SinkOutput]:
        output = self.output
        return list(dict.fromkeys(item.output for item in output.targets)) if isinstance(output, FanOut) else [output]

    @property
    def output_exchange_indexes(self) -> list[int]:
        return [item.exchange_index for item in self.destinations if isinstance(item, ExchangeOutput)]

    @property
    def output_exchange_index(self) -> int | None:
        return next(iter(self.output_exchange_indexes), None)

    @property
    def writes_output(self) -> bool:
        return any(isinstance(item, SinkOutput) for item in self.destinations)

    @property
    def combines_rows(self) -> bool:
        """Unlike is_row_wise, this covers the narrow queries that precede sql."""
        return not self.is_row_wise or any(
            isinstance(item, ExchangeInput) and item.narrow_query for item in self.inputs
        )

    @property
    def row_limit(self) -> int | None:
        return self.strategy.row_limit if isinstance(self.strategy, LimitedScan) else None


class CsvFraming(Record, frozen=True):
    """What tells the end of a row in a CSV output from a line break in a value."""

    quote: str
    escape: str
    terminator: str
    """The last character of a row."""
    has_header: bool


class ParquetOptions(Record, frozen=True):
    """The supported options of COPY, with DuckDB's defaults."""

    compression: str = "snappy"
    compression_level: int | None = None
    row_group_size: int | None = None
    row_group_size_bytes: int | None = None
    file_size_bytes: int | None = None
    partition_by: tuple[str, ...] = ()
    write_partition_columns: bool = False
    text_page_bytes: int | None = None
    """No option of COPY. Long text gets pages of this size, with an offset index."""
    format: Literal["parquet", "json", "csv"] = "parquet"
    has_header: bool = False
    text_options: tuple[str, ...] = ()
    """The options of a JSON or CSV output that decide the bytes of a row, as SQL."""
    csv_framing: CsvFraming | None = None
    """None also if the options leave the end of a row ambiguous."""

    @property
    def extension(self) -> str:
        return get_extension(self.format, self.compression)


class _SinkFields(Record, frozen=True):
    path: str
    """Absolute path of the output directory."""
    columns: tuple[Column, ...]
    options: ParquetOptions
    bucketing: Bucketing | None = None
    is_ordered: bool = False
    """Rows keep the order of the stage's SQL, and file names sort in the order of the tasks' key ranges."""
    umask: int = 0
    """The submitter's: no file or directory of the output has these mode bits."""

    @property
    def name(self) -> str:
        return posixpath.basename(self.path)

    @property
    def outputs(self) -> "tuple[FileSink, ...]":
        """Indexed by member_index."""
        return self.members if isinstance(self, SinkGroup) else (cast("FileSink", self),)


class DirectorySink(_SinkFields, frozen=True, tag="directory"):
    """A directory of Parquet, JSON Lines or CSV files."""


class ShardedSink(_SinkFields, frozen=True, kw_only=True, tag="shards"):
    shard_count: int


class TableSink(_SinkFields, frozen=True, kw_only=True, tag="table"):
    table: TableOutput


class SinkGroup(_SinkFields, frozen=True, kw_only=True, tag="group"):
    """The outputs of a script with several COPY statements, directly under path. The group has no columns."""

    members: tuple[DirectorySink, ...]


FileSink = DirectorySink | ShardedSink | TableSink
Sink = FileSink | SinkGroup


class Credentials(Record, frozen=True):
    user_id: int
    group_ids: tuple[int, ...]


class Fallback(Record, frozen=True):
    """Other stages for the same sources, constants and sink, planned as if no filter removed a row."""

    exchanges: tuple[Exchange, ...]
    stages: tuple[Stage, ...]
    size_limits: dict[int, int]
    """By index of each avoided exchange of the first plan: the decoded bytes above which their estimate is invalid."""
    cost_bytes: int
    """Its additional reads cost as much as exchanging this many bytes."""
    bounds_state: bool = False
    """It replaces the stages with has_unbounded_state, so the job switches if one of them runs out of memory."""


class Plan(Record, frozen=True):
    """Stages are in topological order. Sources, exchanges and stages are referred to by index."""

    setup_statements: tuple[str, ...]
    """SET statements that a connection runs before any stage's SQL."""
    sources: tuple[Source, ...]
    exchanges: tuple[Exchange, ...]
    stages: tuple[Stage, ...]
    sink: Sink
    engine_version: str
    pins_clock: bool = False
    """The plan holds the time or a random seed, so planning the script again would give another job."""
    notes: tuple[str, ...] = ()
    """Optimizer decisions that explain prints."""
    functions: tuple[PythonFunction, ...] = ()
    try_function_names: tuple[str, ...] = ()
    """The Python functions that the user's query calls under TRY, in lower case."""
    submitter: Credentials | None = None
    """If set, the snapshot tasks check that this user may read each input file."""
    key_check_reader: Credentials | None = None
    """If set, the error of a key check quotes a file only if this user may read it."""
    state_policy: StatePolicy = "off"
    fallback: Fallback | None = None
    watermark_ns: int = 0
    """The moment of the listings on the storage directory's clock, if some of their files have no planned version."""
    directory_hashes: bytes = b""
    """Identify the directories above the listed files, as the client saw them."""

    def apply_fallback(self) -> "Plan":
        assert self.fallback is not None
        return replace(self, exchanges=self.fallback.exchanges, stages=self.fallback.stages, fallback=None)

    def select_for_task(self, task_id: str) -> "Plan":
        return self.apply_fallback() if task_id.startswith(FALLBACK_PREFIX) else self

    @property
    def uses_state(self) -> bool:
        return self.state_policy != "off"

    def list_functions(self, stage_index: int) -> list[PythonFunction]:
        """Returns the Python functions that the stage calls."""
        names = self.stages[stage_index].function_names
        return [function for function in self.functions if fold_case(function.name) in names]

    @property
    def kept_source_index(self) -> int | None:
        return self.sink.table.kept_source_index if isinstance(self.sink, TableSink) else None

    def has_fixed_tasks(self, stage_index: int) -> bool:
        """Whether the rows of shards may depend on the stage's task boundaries, so only its input may decide those.

        That holds if this or a later stage combines rows. The stage that writes the shards sorts by a total order.
        A stage that computes one of the script's tables, or cached results, is exempt.
        """
        if any(map(is_table_label, self.stages[stage_index].statement_labels)) or self.stages[stage_index].result_cache:
            return False
        stages = self.stages[stage_index:] if isinstance(self.sink, ShardedSink) else ()
        return any(stage.combines_rows and not stage.writes_output for stage in stages)

    def get_output_columns(self, output: StageOutput) -> tuple[Column, ...]:
        match output:
            case ExchangeOutput():
                return self.exchanges[output.exchange_index].columns
            case SinkOutput():
                return self.sink.outputs[output.member_index].columns
        return output.columns


class PlannedJob(Record, frozen=True):
    plan: Plan
    listings: tuple[tuple[InputFile, ...], ...]
    """The files of each source, in DuckDB's order."""
    variable_files: tuple[InputFile, ...] = ()
    """Those that SET VARIABLE has read or listed. They are not stored with the job."""
    variable_hashes: tuple[str, ...] = ()
    """Of the values of the variables that have read or listed files. They enter the job's fingerprint."""

    def omit_key_checks(self) -> "PlannedJob":
        """Returns the job without its last sources, those with is_key_check, whose files give no rows."""
        sources = tuple(source for source in self.plan.sources if not source.is_key_check)
        return replace(self, plan=replace(self.plan, sources=sources), listings=self.listings[: len(sources)])
