"""Builds the content of a version's directory, with its log entry, from the files that the job's tasks wrote."""

from collections.abc import Sequence

import xxhash
from msgspec.structs import replace

from partita.model.errors import CorruptRecordError, PlanningError
from partita.model.job import JobSpec
from partita.model.plan import TableSink, TableUpdate
from partita.model.table import (
    COMPARISON_STEP_NAME,
    REJECTED_DIRECTORY,
    DeletionVector,
    TableChange,
    TableFile,
    TableIntent,
    TableOutput,
    TableState,
)
from partita.model.task import OutputFile
from partita.storage.delta import deletion_vectors, log
from partita.storage.delta.entry_check import check_entry
from partita.storage.delta.entry_format import format_entry
from partita.storage.delta.file_suffix import format_file_suffix
from partita.storage.delta.identity import format_write_id
from partita.storage.delta.schema import parse_partition_directory
from partita.storage.staging import JobResult, StagedContent, format_file_stem


def arrange_version(result: JobResult, commit_id: str) -> StagedContent:
    spec, plan, output_files, row_ledger, inputs, *_ = result
    assert isinstance(plan.sink, TableSink)
    table = plan.sink.table
    compared_files, removed_files = (
        [item.table_file for item in (() if index is None else inputs[index].files) if item.table_file]
        for index in (table.table_source_index, table.removed_source_index)
    )
    version = _VersionBuilder(table, commit_id, compared_files, removed_files.copy())
    named_files = {version.add_output_file(file): file for file in output_files if file.row_count}
    if any(stage.strategy == TableUpdate() for stage in plan.stages):
        steps = (step for entry in row_ledger for step in entry.steps if step.name == COMPARISON_STEP_NAME)
        expected_count = sum(step.input_row_counts[0] for step in steps)
        if (row_count := sum(file.live_row_count for file in version.list_files())) != expected_count:
            reason = f"it accounts for {row_count} rows, but the query selected {expected_count}"
            raise CorruptRecordError(f"the refresh of {spec.output_path}", f"{reason}. Use --full-refresh.")
    change = version.summarize_change()
    if spec.settings.table and (limit := spec.settings.table.max_deleted_percent) is not None:
        _check_deleted_rows(spec.output_path, table, change, limit)
    entry = version.format_entry(spec)
    directory = log.get_commit_directory(table.version, commit_id)
    check_entry(entry, directory, named_files, compared_files, removed_files)
    rejected_files = tuple(file for file in version.list_files() if file.is_rejected)
    entry_hash = log.compute_entry_hash(entry)
    return StagedContent(
        named_files,
        {log.STAGED_ENTRY_NAME: entry},
        TableState(change, entry_hash, rejected_files, table.row_layout),
        TableIntent(change, table.previous_entry_hash, plan.sink.umask, format_write_id(spec), entry_hash),
    )


def name_table_file(file: OutputFile, commit_id: str) -> str:
    if file.file_changes:
        return deletion_vectors.format_file_name(_identify_vector_file(file, commit_id))
    kind = "rejected" if file.partition_directory == REJECTED_DIRECTORY else "part"
    return f"{kind}-{format_file_stem(file)}{format_file_suffix(file)}"


def _identify_vector_file(file: OutputFile, commit_id: str) -> bytes:
    return xxhash.xxh3_128_digest(f"{commit_id}/{file.path}".encode())


def _check_deleted_rows(table_path: str, table: TableOutput, change: TableChange, max_percent: float) -> None:
    """A version that reuses no row may have added each of them again, so only the decrease of their count is known."""
    previous_count = table.previous_row_count
    deleted_count = change.deleted_row_count if change.reused_row_count else previous_count - change.row_count
    if deleted_count * 100 > max_percent * previous_count:
        raise PlanningError(
            f"the {table.operation} would delete {deleted_count:,} of the {previous_count:,} rows of {table_path} "
            f"({deleted_count / previous_count:.2%}), and --max-deleted-rows is {max_percent:g}%. The table is "
            "unchanged. Check the inputs, or run a new job with a higher limit."
        )


class _VersionBuilder:
    def __init__(
        self, table: TableOutput, commit_id: str, compared_files: Sequence[TableFile], removed_files: list[TableFile]
    ) -> None:
        self._table = table
        self._commit_id = commit_id
        self._directory = log.get_commit_directory(table.version, commit_id)
        self._unchanged_files = dict(enumerate(compared_files))
        self._removed_files = removed_files
        self._added_files: list[TableFile] = []
        self._deleted_row_count = sum(file.live_row_count for file in removed_files)
        self._added_row_count = self._rewritten_row_count = 0

    def add_output_file(self, file: OutputFile) -> str:
        """Return the file's name in the version's directory."""
        if file.file_changes:
            return self._add_vector_file(file)
        is_rejected = file.partition_directory == REJECTED_DIRECTORY
        name = name_table_file(file, self._commit_id)
        values = parse_partition_directory(file.partition_directory)
        path = f"{self._directory}/{name}"
        self._added_files.append(TableFile(path, file.size_bytes, file.row_count, values, is_rejected=is_rejected))
        self._added_row_count += 0 if is_rejected else file.row_count
        return name

    def list_files(self) -> list[TableFile]:
        return [*self._unchanged_files.values(), *self._added_files]

    def summarize_change(self) -> TableChange:
        table = self._table
        reused_count = table.previous_row_count - self._deleted_row_count
        added_count = self._added_row_count - self._rewritten_row_count
        counts = (reused_count, added_count, self._deleted_row_count, self._rewritten_row_count)
        is_replaced = table.operation == "refresh" and not reused_count and self._deleted_row_count and added_count
        note = "every row has another input file or another value from other rows" if is_replaced else table.note
        return TableChange(table.version, table.operation, reused_count + added_count, *counts, note)

    def format_entry(self, spec: JobSpec) -> bytes:
        removed, added = ([f for f in files if not f.is_rejected] for files in (self._removed_files, self._added_files))
        return format_entry(spec, self._commit_id, self._table, removed, added)

    def _add_vector_file(self, file: OutputFile) -> str:
        file_id = _identify_vector_file(file, self._commit_id)
        location = deletion_vectors.encode_location(self._directory, file_id)
        for change in file.file_changes:
            old_file = self._unchanged_files.pop(change.file_index)
            self._removed_files.append(old_file)
            if (offset := change.vector_offset) is not None:
                vector = DeletionVector("u", location, change.vector_size_bytes, change.deleted_row_count, offset)
                self._added_files.append(replace(old_file, deletion_vector=vector if vector.cardinality else None))
            if not old_file.is_rejected:
                self._deleted_row_count += (
                    change.deleted_row_count + change.restored_row_count - old_file.deleted_row_count
                )
                self._added_row_count += change.restored_row_count
                self._rewritten_row_count += old_file.row_count - change.deleted_row_count if offset is None else 0
        return deletion_vectors.format_file_name(file_id)
