"""Tells the next batch of a nightly write from the retry of an interrupted one."""

import os

from partita.client.job import JobClient
from partita.client.planning import PlannedRequest
from partita.client.repeated_rows import find_common_paths
from partita.duckdb_adapter.script import Script
from partita.ir.operators import Join, Operator, Scan
from partita.model.plan import InputFile
from partita.model.plan_summary import ListedVersion
from partita.planner.planner import open_logical_plan
from partita.storage.committer import get_committer
from partita.storage.interface import is_present, translate_storage_errors
from partita.storage.layout import LISTINGS_NAME
from partita.storage.output_path import open_mount


def is_new_batch(job: JobClient, script: Script, planned: PlannedRequest) -> bool:
    """True only if planned takes its rows from files that job has not read, in any version or under another name."""
    if not (planned.other_inputs and has_listings(job)):
        return False
    with open_logical_plan(script, planned.spec.settings) as (root, _, context):
        scans = [scan for plan in (root, *context.shared.values()) for scan in _list_row_scans(plan)]
        paths = {file.path for scan in scans for file in context.listings[scan.source_index]}
    files = [file for file in planned.other_inputs if file.path in paths]
    earlier_files = [file for _, listing in job.store.read_submitted_inputs() for file in listing]
    versions = {ListedVersion(item.size_bytes, item.modified_ns) for file in files if (item := file.planned_version)}
    return (
        bool(files)
        and not any(map(_has_generated_name, files))
        and {file.path for file in files}.isdisjoint(file.path for file in earlier_files)
        and versions.isdisjoint(file.planned_version for file in earlier_files)
    )


def may_repeat_resumed_job(job: JobClient, planned: PlannedRequest) -> bool:
    """Whether planned may have the input that job was resumed with. The retry digest lacks its replaced files."""
    replaced_files = job.store.read_existing_history().get_run_options(job.spec).replaced_files
    if not replaced_files:
        return False
    versions = {file.path: file.planned_version for file in planned.other_inputs}
    if any(versions.pop(path, None) != version for path, version in replaced_files.items()):
        return False
    if not has_listings(job):
        with open_mount(job.storage, job.spec.output_path) as location:
            write = get_committer(job.spec.settings).find_write(*location, job.spec.job_id)
        if not (write and write.manifest and write.manifest.inputs):
            return True
        return versions.keys() <= find_common_paths(planned, write.manifest) | write.manifest.skipped_files.keys()
    listed_files = {file.path: file for _, listing in job.store.read_submitted_inputs() for file in listing}
    return all(
        path in listed_files and (version is None or listed_files[path].is_unchanged(version, job.spec.submitted_at))
        for path, version in versions.items()
    )


@translate_storage_errors()
def has_listings(job: JobClient) -> bool:
    """gc removes the listings of a finished job."""
    with job.store.open_record_directory() as directory:
        return is_present(directory, LISTINGS_NAME)


def _list_row_scans(operator: Operator) -> list[Scan]:
    """Omits the scans that are only looked up. Either side of an inner join may be the batch."""
    if isinstance(operator, Scan):
        return [operator]
    if isinstance(operator, Join) and (operator.is_existence_test or operator.kind == "left"):
        return _list_row_scans(operator.left)
    return [scan for child in operator.children for scan in _list_row_scans(child)]


def _has_generated_name(file: InputFile) -> bool:
    """A repeated job of Partita, Spark or a Delta writer stores the same rows under new names."""
    return file.table_file is not None or os.path.basename(file.path).startswith("part-")
