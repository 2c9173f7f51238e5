"""Delta tables: their files, what a job plans to do with one, and what it changed. See docs/guide/delta-tables.md."""

from typing import Literal

from partita.model.errors import UsageError
from partita.model.record import Record

ORIGIN_FILE_COLUMN = "__partita_origin_file"
"""BIGINT in a data file, but not in the table's schema: a hash of the source file's path and version."""
ORIGIN_ROW_COLUMN = "__partita_origin_row"
"""Likewise: (row group index in the source file << 32) | row index in the row group."""
ORIGIN_COLUMNS = (ORIGIN_FILE_COLUMN, ORIGIN_ROW_COLUMN)

# Values of OutputFile.partition_directory for files without table rows. A hive directory has an equals sign.
REJECTED_DIRECTORY = "rejected"
CHANGES_DIRECTORY = "changes"

SMALL_FILE_BYTES = 2 << 20

TableStep = Literal["identify_files", "locate_rows", "find_added", "find_deleted", "update_files"]
TableOperation = Literal["create", "append", "rewrite", "refresh"]


class TableOptions(Record, frozen=True):
    append: bool = False
    full_refresh: bool = False
    purge_deleted: bool = False


def build_table_options(output_format: str, **flags: bool) -> TableOptions | None:
    """flags are the fields of TableOptions."""
    if output_format not in ("parquet", "delta"):
        raise UsageError(f"the output format is {output_format!r}: use parquet or delta")
    if output_format == "parquet" and (name := next(filter(flags.get, flags), None)):
        raise UsageError(f"--{name.replace('_', '-')} needs --output-format delta")
    return TableOptions(**flags) if output_format == "delta" else None


class DeletionVector(Record, frozen=True, rename="camel", omit_defaults=True, forbid_unknown_fields=False):
    """The descriptor of the Delta protocol."""

    storage_type: str
    path_or_inline_dv: str
    size_in_bytes: int
    cardinality: int
    offset: int | None = None


class TableFile(Record, frozen=True, array_like=True):
    log_path: str
    """As in the Delta log: a URI, usually relative to the table."""
    size_bytes: int
    row_count: int
    """Including deleted rows. 0 if the log does not state it."""
    partition_values: dict[str, str | None] = {}
    deletion_vector: DeletionVector | None = None
    is_rejected: bool = False
    """The file is not in the log. It has the origins of rows that were fetched and then failed a filter."""

    @property
    def deleted_row_count(self) -> int:
        return self.deletion_vector.cardinality if self.deletion_vector else 0

    @property
    def live_row_count(self) -> int:
        return self.row_count - self.deleted_row_count


class TableOutput(Record, frozen=True):
    """The version that a job will add to the table at the sink's path."""

    version: int
    operation: TableOperation
    previous_entry_hash: str
    """Of the log entry of version - 1, on which the plan rests."""
    previous_row_count: int
    definition_actions: str
    """The protocol and metaData lines of the log entry."""
    file_size_bytes: int
    note: str = ""
    """Why no row is reused."""
    row_signature: str = ""
    """Identifies how a source row becomes an output row. If set, the sink's last columns are ORIGIN_COLUMNS."""
    row_source_index: int = 0
    """The source that the origins refer to."""
    table_source_index: int | None = None
    """The source that lists the files of version - 1, unless all of them stay as they are."""
    selection_exchange_index: int | None = None
    """In a refresh: the exchange with the positions of all selected rows."""
    purge_deleted: bool = False


class FileChange(Record, frozen=True, array_like=True):
    """The new state of a file of the previous version."""

    file_index: int
    """In the listing of TableOutput.table_source_index."""
    deleted_row_count: int
    """Including the rows that earlier versions deleted."""
    vector_offset: int | None = None
    """Of the new deletion vector, in the file that reports this change. None removes the file from the table."""
    vector_size_bytes: int = 0


class TableChange(Record, frozen=True):
    """What one version did. row_count is reused_row_count + added_row_count."""

    version: int
    operation: TableOperation
    row_count: int
    reused_row_count: int
    added_row_count: int
    deleted_row_count: int
    rewritten_row_count: int
    """Reused rows that were copied to a new file."""
    note: str = ""

    def format_summary(self) -> str:
        counts = f"{self.reused_row_count:,} rows reused, {self.added_row_count:,} added"
        note = f" (nothing can be reused: {self.note})" if self.note else ""
        return f"version {self.version}: {counts}, {self.deleted_row_count:,} deleted{note}"


class TableIntent(Record, frozen=True):
    """The part of a commit intent that publishes a table version."""

    change: TableChange
    previous_entry_hash: str
    umask: int


class TableState(Record, frozen=True):
    """The part of a version's manifest that the next refresh needs."""

    change: TableChange
    entry_hash: str
    row_signature: str
    row_source_index: int
    rejected_files: tuple[TableFile, ...]
