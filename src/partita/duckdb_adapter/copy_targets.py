"""Checks that one rename can publish the targets of several COPY statements."""

import os
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress

from partita.model.errors import PlanningError, UnsupportedQueryError
from partita.model.job import OUTPUT_MANIFEST_NAME
from partita.model.paths import is_object_url


def find_common_directory(paths: Sequence[str]) -> str:
    """Returns the parent of all paths. It may exist, for --overwrite, only if it holds nothing else."""
    if repeated_paths := [path for path, count in Counter(paths).items() if count > 1]:
        raise PlanningError(f"two COPY statements write {repeated_paths[0]}: combine their queries with UNION ALL")
    if any(map(is_object_url, paths)):
        raise UnsupportedQueryError("Writing several outputs to S3", "they cannot appear together", "run one job each")
    directory, names = os.path.commonpath(paths), [os.path.basename(path) for path in paths]
    if OUTPUT_MANIFEST_NAME in names:
        raise PlanningError(f"the name {OUTPUT_MANIFEST_NAME} is reserved: choose another output path")
    if any(os.path.dirname(path) != directory for path in paths):
        raise _refuse_layout("Writing several outputs to different directories", directory, names)
    with suppress(OSError):  # Submission reports it.
        if other_names := set(os.listdir(directory)) - {OUTPUT_MANIFEST_NAME, *names}:
            construct = f"Writing several outputs to {directory}, which already holds {min(other_names)},"
            raise _refuse_layout(construct, directory, names)
    return directory


def _refuse_layout(construct: str, directory: str, names: Sequence[str]) -> UnsupportedQueryError:
    examples = " and ".join(f"'{os.path.join(directory, 'result', name)}'" for name in dict.fromkeys(names[:2]))
    return UnsupportedQueryError(
        construct,
        "they appear together by the rename of one directory",
        f"put all targets directly under one new directory, such as {examples}, or run each COPY as its own job",
    )
