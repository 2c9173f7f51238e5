"""Records the directories of a job's input files as its submitter sees them."""

import os
from pathlib import PurePath

from msgspec.structs import replace

from partita.model.plan import InputFile, PlannedJob
from partita.sources.versions import read_file_statuses
from partita.storage.interface import translate_storage_errors


@translate_storage_errors()
def add_directory_statuses(job: PlannedJob) -> PlannedJob:
    """Sets InputFile.directories."""
    parents = {os.path.dirname(file.path) for listing in job.listings for file in listing if file.planned_version}
    ancestors = {parent: list(map(str, (PurePath(parent), *PurePath(parent).parents))) for parent in parents}
    paths = sorted(set().union(*ancestors.values()))
    statuses = dict(zip(paths, read_file_statuses([os.path.join(path, ".") for path in paths]), strict=True))

    def add_statuses(file: InputFile) -> InputFile:
        new_paths = ancestors.pop(os.path.dirname(file.path), ())
        directories = {path: status for path in new_paths if (status := statuses.pop(path, None))}
        return replace(file, directories=directories) if directories else file

    return replace(job, listings=tuple(tuple(map(add_statuses, listing)) for listing in job.listings))
