"""Has the snapshot compare hive keys with stored columns in the files that a filter on those keys excludes."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import chain

from msgspec.structs import replace

from partita.ir.sampling import select_files
from partita.model.identifiers import fold_case
from partita.model.plan import FieldUsage, InputFile, PlannedJob, Source


def add_key_checks(
    job: PlannedJob, source: Source, listing: Sequence[InputFile], excluding_keys: Mapping[str, frozenset[str]]
) -> PlannedJob:
    """Appends sources that no stage scans, with the files of listing that are in excluding_keys."""
    if source.table_path or not excluding_keys:  # A table's log decides the values of its keys.
        return job
    # A call that states its columns reads no others.
    names = source.generated_column_names if source.has_detected_types else source.stored_key_names
    used_names = {fold_case(name) for name in names if source.field_usage.includes([name])}
    groups: dict[frozenset[str], list[int]] = defaultdict(list)
    for index, file in enumerate(listing):
        if keys := excluding_keys.get(file.path, frozenset()) & used_names:
            groups[keys].append(index)
    for keys, indexes in groups.items():
        check_source, files = select_files(source, listing, indexes)
        reads_rows = source.format == "json" or not keys.isdisjoint(map(fold_case, source.stored_key_names))
        check_source = replace(
            check_source,
            description=f"the excluded partitions of {source.description}",
            field_usage=FieldUsage(tuple((key,) for key in sorted(keys)), includes_unknown_columns=False),
            estimated_bytes=check_source.estimated_bytes if source.is_text and reads_rows else 0,
            estimated_row_count=0,
            is_fully_pruned=True,
            is_key_check=True,
            included_path=_choose_included_path(listing, excluding_keys),
        )
        plan = replace(job.plan, sources=(*job.plan.sources, check_source))
        # A file that is still being written must not fail the job, so the listing demands no version.
        job = replace(job, plan=plan, listings=(*job.listings, tuple(InputFile(file.path) for file in files)))
    return job


def _choose_included_path(listing: Sequence[InputFile], excluding_keys: Mapping[str, frozenset[str]]) -> str:
    """Prefers a file that is known to have bytes, because reading an empty one involves no storage server."""
    files = [file for file in listing if file.path not in excluding_keys]
    filled_files = (file for file in files if file.planned_version and file.planned_version.size_bytes)
    return next((file.path for file in chain(filled_files, files)), "")
