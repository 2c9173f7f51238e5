"""Finds the input file and the column that made a task fail, by running its query again on fewer files."""

import dataclasses
import re
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import pyarrow as pa
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.failures import classify_error
from partita.execution.pipeline import Pipeline, open_pipeline
from partita.execution.scan.snapshot import open_version
from partita.execution.scan.source_input import SourceRelation
from partita.execution.stage_query import StageQuery
from partita.files.interface import VersionMismatchError
from partita.formats.scan_sql import describe_row_limit
from partita.ir.expressions import format_attribute_prefix
from partita.ir.quoting import quote_identifier, quote_string
from partita.model.errors import BadFileError, DeniedFileError, PartitaError, PermanentTaskError
from partita.model.plan import (
    ALL_KEYS,
    POSITION_COLUMN,
    ROW_GROUP_ID_COLUMN,
    BucketedInput,
    ExchangeInput,
    FetchInput,
    KeyRange,
    Plan,
    ScanInput,
)
from partita.model.task import FileSplit, QueryTask

_QUOTED_VALUE = re.compile(r"""(["'])(.*?)\1""")
_LOCATED_ERRORS = (BadFileError, DeniedFileError, VersionMismatchError)
_ATTRIBUTE_NAME = re.compile(r"(?<=column )([a-z0-9_]*)_\d+\b")


def diagnose_failure(error: PermanentTaskError, task: QueryTask, plan: Plan, context: TaskContext) -> PartitaError:
    """An error of the query itself keeps its type. A file that cannot be decoded gives a BadFileError."""
    if isinstance(error, _LOCATED_ERRORS) or describe_row_limit() in str(error):
        return error
    for stage_input in plan.stages[task.stage_index].inputs:
        if isinstance(stage_input, ExchangeInput) or plan.sources[stage_input.source_index].is_replaced_table:
            continue
        if located_error := _Diagnosis(task, stage_input, plan, context).locate_error():
            return located_error
    return type(error)(_restore_column_names(str(error), plan))


def check_suspect_file(task: QueryTask, plan: Plan, context: TaskContext) -> None:
    """Confirms the failure of the previous attempt, without the work that preceded it."""
    for stage_input in plan.stages[task.stage_index].inputs:
        for split in task.file_splits.get(stage_input.relation, ()):
            if split.file.path == task.suspect_path and not isinstance(stage_input, ExchangeInput):
                _Diagnosis(task, stage_input, plan, context).search_columns(split, ())


@dataclass(frozen=True)
class _Diagnosis:
    task: QueryTask
    stage_input: ScanInput | BucketedInput | FetchInput
    plan: Plan
    context: TaskContext

    def locate_error(self) -> PermanentTaskError | None:
        splits = tuple(self.task.file_splits[self.stage_input.relation])
        last_read = [split for split in splits if split.file.path == self.context.last_read_path][:1]
        for split in last_read:
            self.search_columns(split, ())
        if (failure := self._find_failing_split(last_read) or self._find_failing_split(splits)) is None:
            return None
        split, error = failure
        if isinstance(error, BadFileError):
            return error
        path, message = split.file.path, _restore_column_names(str(error), self.plan)
        quoted_values = [value for _, value in _QUOTED_VALUE.findall(message.partition("\n")[0])]
        suspect_names = self.search_columns(split, quoted_values)
        columns = f", column {' or '.join(map(quote_identifier, suspect_names))}" if suspect_names else ""
        return type(error)(f"{message}\nwhile reading {path}{columns}")

    def _find_failing_split(self, splits: Sequence[FileSplit]) -> tuple[FileSplit, PermanentTaskError] | None:
        while len(splits) > 1:
            first_half = splits[: len(splits) // 2]
            splits = first_half if self._run_query(first_half) else splits[len(first_half) :]
        error = self._run_query(splits) if splits else None
        return (splits[0], error) if error else None

    def _run_query(self, splits: Sequence[FileSplit]) -> PermanentTaskError | None:
        file_splits = dict.fromkeys(self.task.file_splits, ()) | {self.stage_input.relation: tuple(splits)}
        task = replace(self.task, file_splits=file_splits, prefix_policy="never")
        if not isinstance(self.stage_input, BucketedInput):
            first, last = splits[0], splits[-1]
            start, end = first.first_routing_key + first.row_group_start, last.first_routing_key + last.row_group_end
            task = replace(task, key_range=KeyRange(start, end))
        return self._catch_error(task, lambda pipeline: deque(StageQuery(pipeline).read_batches(), 0))

    def search_columns(self, split: FileSplit, values: Sequence[str]) -> list[str]:
        """Returns the columns that hold one of values.

        Raises BadFileError for a column that cannot be decoded without the job's functions and casts.
        """
        source, matching_names = self.plan.sources[self.stage_input.source_index], list[str]()
        if source.generator_name:  # The scan itself reports a bad file.
            return []

        def aggregate_column(name: str, aggregate_sql: str, pipeline: Pipeline) -> pa.Table:
            scan = ScanInput("probe", self.stage_input.source_index, (name,))
            cursor = pipeline.session.get_cursor("stage")
            SourceRelation(scan, [split], pipeline).define_scan_view(cursor, ALL_KEYS)
            return cursor.read_table(
                f"SELECT {aggregate_sql} FROM (SELECT {quote_identifier(name)} AS value FROM probe)"
            )

        def search_column(name: str, pipeline: Pipeline) -> None:
            is_match = f"list_contains([{', '.join(map(quote_string, values))}], concat(value)::VARCHAR)"
            if aggregate_column(name, f"bool_or({is_match}), max(hash(value))", pipeline)[0][0].as_py():
                matching_names.append(name)

        def decode_column(name: str, pipeline: Pipeline) -> None:
            # DuckDB's CSV reader applies a cast of the query itself, so only the structure of such a column counts.
            aggregate_column(name, "count(*)" if name in source.column_expressions else "max(hash(value))", pipeline)

        probe = dataclasses.replace(self, plan=replace(self.plan, functions=()))
        for name in self.stage_input.column_names:
            if name in (POSITION_COLUMN, ROW_GROUP_ID_COLUMN) or not probe._catch_error(
                self.task, partial(search_column, name)
            ):
                continue
            if isinstance(error := probe._catch_error(self.task, partial(decode_column, name)), _LOCATED_ERRORS):
                raise error
            if error:
                with open_version(split.file.path, split.file.version, self.context):
                    pass  # Raises if the cause is a missing permission or a change.
                defect = f'column "{name}": {error}' if source.has_row_groups else str(error)
                raise BadFileError({split.file.path: defect})
        return matching_names

    def _catch_error(self, task: QueryTask, function: Callable[[Pipeline], object]) -> PermanentTaskError | None:
        try:
            with open_pipeline(task, self.plan, self.context) as pipeline:
                function(pipeline)
        except Exception as cause:
            if not isinstance(error := classify_error(cause, self.context), PermanentTaskError):
                raise (error or cause) from None
            return error
        return None


def _restore_column_names(message: str, plan: Plan) -> str:
    columns = [column for sink in plan.sink.outputs for column in sink.columns]
    columns += [column for source in plan.sources for column in source.columns]
    names = {format_attribute_prefix(column.name): column.name for column in columns}
    return _ATTRIBUTE_NAME.sub(
        lambda match: match[0] if match[0] in names.values() else quote_identifier(names.get(match[1], match[1])),
        message,
    )
