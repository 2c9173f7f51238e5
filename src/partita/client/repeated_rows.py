"""Finds out whether an append would add rows that an earlier append of its query has added."""

from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass

import duckdb

from partita.client.planning import PlannedRequest
from partita.duckdb_adapter.databases import borrow_database
from partita.duckdb_adapter.front_end import has_clock_call, has_file_variable
from partita.duckdb_adapter.script import Script
from partita.ir.operators import Aggregate, Join, Operator, Scan, SharedScan, TopK, Window
from partita.model.job import OutputManifest
from partita.model.plan import FileVersion, InputFile
from partita.planner.planner import open_logical_plan


def repeats_appended_rows(script: Script, planned: PlannedRequest, manifest: OutputManifest) -> bool:
    """manifest is that of the earlier append. False if anything can select other rows of the files that both read."""
    if planned.own_paths or has_clock_call(script) or has_file_variable(script):
        return False
    versions = {
        file.path: FileVersion(file.size_bytes, file.modified_ns) for item in manifest.inputs for file in item.files
    }
    common_paths = {
        file.path
        for file in planned.other_inputs
        if file.path in versions and (file.table_file or file.planned_version == versions[file.path])
    }
    if not (common_paths and any(file.row_count for file in manifest.files)):
        return False
    with open_logical_plan(script, planned.spec.settings) as (root, _, context):
        listings = dict(enumerate(context.listings))
        return _InputComparison(listings, context.shared, common_paths).repeats_rows(root)


@dataclass(frozen=True)
class _InputComparison:
    listings: Mapping[int, tuple[InputFile, ...]]
    shared_plans: Mapping[int, Operator]
    common_paths: set[str]

    def repeats_rows(self, operator: Operator) -> bool:
        """Whether operator returns some of the rows that it returned for the earlier append."""
        match operator:
            case Scan():
                files = (file for file in self.listings[operator.source_index] if file.path in self.common_paths)
                return any(operator.source.format != "parquet" or _may_have_rows(file.path) for file in files)
            case Join(kind="left" | "anti" | "mark"):
                return self._is_unchanged(operator.right) and self.repeats_rows(operator.left)
        if _combines_rows(operator) and not self._is_unchanged(operator):
            return False
        return all(map(self.repeats_rows, self._get_children(operator)))

    def _is_unchanged(self, operator: Operator) -> bool:
        """Whether operator reads no new file."""
        if isinstance(operator, Scan):
            return all(file.path in self.common_paths for file in self.listings[operator.source_index])
        return all(map(self._is_unchanged, self._get_children(operator)))

    def _get_children(self, operator: Operator) -> tuple[Operator, ...]:
        return (self.shared_plans[operator.shared_id],) if isinstance(operator, SharedScan) else operator.children


def _combines_rows(operator: Operator) -> bool:
    """Whether one new input row can change every result row. A deduplication keeps the rows of the other keys."""
    match operator:
        case Aggregate():
            return bool(operator.calls)
        case TopK():
            return not operator.keys
        case Join():
            return operator.kind == "full"
    return isinstance(operator, Window)


def _may_have_rows(parquet_path: str) -> bool:
    """An input directory may keep a file without rows, so that its glob always has a match."""
    with suppress(duckdb.Error), borrow_database() as connection:
        return connection.execute("SELECT num_rows FROM parquet_file_metadata(?)", [parquet_path]).fetchall() != [(0,)]
    return True
