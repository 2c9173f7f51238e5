"""Finds out whether an append would add rows that an earlier append of its query has added."""

from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass

import duckdb

from partita.client.planning import PlannedRequest
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.front_end import has_clock_call, has_file_variable
from partita.duckdb_adapter.reader_sql import format_reader_call
from partita.duckdb_adapter.script import Script
from partita.ir.expressions import contains_python_call
from partita.ir.operators import Aggregate, Filter, Join, Operator, Scan, SharedScan, TopK, UnionAll, Unnest, Window
from partita.model.job import OutputManifest
from partita.model.plan import FileVersion, InputFile, Source
from partita.planner.planner import open_logical_plan


def repeats_appended_rows(script: Script, planned: PlannedRequest, manifest: OutputManifest) -> bool:
    """manifest is that of the earlier append. False if anything can select other rows of the files that both read."""
    if planned.own_paths or has_clock_call(script) or has_file_variable(script):
        return False
    common_paths = find_common_paths(planned, manifest)
    if not (common_paths and any(file.row_count for file in manifest.files)):
        return False
    with open_logical_plan(script, planned.spec.settings) as (root, _, context):
        listings = dict(enumerate(context.listings))
        return _InputComparison(listings, context.shared, common_paths).repeats_rows(root)


def find_common_paths(planned: PlannedRequest, manifest: OutputManifest) -> set[str]:
    """Returns the paths of planned.other_inputs that manifest lists with the same version."""
    versions = {
        file.path: FileVersion(file.size_bytes, file.modified_ns) for item in manifest.inputs for file in item.files
    }
    return {
        file.path
        for file in planned.other_inputs
        if file.path in versions and (file.table_file or file.planned_version == versions[file.path])
    }


@dataclass(frozen=True)
class _InputComparison:
    listings: Mapping[int, tuple[InputFile, ...]]
    shared_plans: Mapping[int, Operator]
    common_paths: set[str]

    def repeats_rows(self, operator: Operator) -> bool:
        """Whether operator returns some of the rows that it returned for the earlier append."""
        if isinstance(operator, Filter | Join | Unnest) and self._has_python_call(operator):
            return False  # The function can select rows by the clock or by a file.
        match operator:
            case Scan():
                files = (file for file in self.listings[operator.source_index] if file.path in self.common_paths)
                return any(_may_have_rows(operator.source, file.path) for file in files)
            case UnionAll() if branches := list(filter(self._list_scans, operator.branches)):
                return any(map(self.repeats_rows, branches))
            case Join() if operator.kind in ("left", "anti", "mark") or operator.asof_condition:
                return self._is_unchanged(operator.right) and self.repeats_rows(operator.left)
        if _combines_rows(operator) and not self._is_unchanged(operator):
            return False
        return all(map(self.repeats_rows, self._get_children(operator)))

    def _is_unchanged(self, operator: Operator) -> bool:
        """Whether operator reads no new file."""
        scans = self._list_scans(operator)
        return all(file.path in self.common_paths for scan in scans for file in self.listings[scan.source_index])

    def _has_python_call(self, operator: Operator) -> bool:
        return any(contains_python_call(value) for node in self._walk_plan(operator) for value in node.operands)

    def _list_scans(self, operator: Operator) -> list[Scan]:
        return [node for node in self._walk_plan(operator) if isinstance(node, Scan)]

    def _walk_plan(self, operator: Operator) -> Iterator[Operator]:
        yield operator
        for child in self._get_children(operator):
            yield from self._walk_plan(child)

    def _get_children(self, operator: Operator) -> tuple[Operator, ...]:
        return (self.shared_plans[operator.shared_id],) if isinstance(operator, SharedScan) else operator.children


def _combines_rows(operator: Operator) -> bool:
    """Whether new input rows can replace every result row. A deduplication without an order prefers no new row."""
    match operator:
        case Aggregate():
            return bool(operator.calls)
        case TopK():
            return not operator.keys or bool(operator.orders)
        case Join():
            return operator.kind == "full"
    return isinstance(operator, Window)


def _may_have_rows(source: Source, path: str) -> bool:
    """An input directory may keep a file without rows, so that its glob always has a match."""
    with suppress(duckdb.Error), borrow_database() as connection:
        if source.format in ("csv", "json"):
            return bool(connection.execute(f"SELECT 1 FROM {format_reader_call(source, [path])} LIMIT 1").fetchall())
        return connection.execute("SELECT num_rows FROM parquet_file_metadata(?)", [path]).fetchall() != [(0,)]
    return True
