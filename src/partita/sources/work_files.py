"""Refuses a listing that includes the uncommitted or auxiliary files of a writer."""

import re
from collections.abc import Iterator

from partita.files.streams import read_size
from partita.model.errors import PlanningError
from partita.sources.listing import Expansion, align_glob, has_parquet_name, match_glob
from partita.storage.layout import GLOB_GUARD_NAME, UNPUBLISHED_DIRECTORY_PATTERN

HIDDEN_PREFIXES = ("_", ".")
"""Spark, Hive, Flink and PyArrow ignore such names, and keep unfinished attempts and metadata under them."""
UPLOAD_SUFFIXES = (".tmp", ".temp", ".part", ".partial", ".incomplete", ".inprogress", ".crdownload", "._COPYING_")
_SUSPECT_NAME = re.compile("/(?:[_.]|" + "|".join(f"(?<={re.escape(suffix)}/)" for suffix in UPLOAD_SUFFIXES) + ")")


def refuse_work_files(expansion: Expansion) -> None:
    """A name counts only if a wildcard matches its prefix or suffix, so a glob can still ask for such files."""
    refuse_unpublished_files(expansion)
    _refuse_table_files(expansion)
    if expansion.glob is None:
        return
    literal_length = re.split(r"[*?\[]", expansion.glob)[0].rfind("/") + 1
    for directory, names in expansion.names_by_directory.items():
        is_suspect = _SUSPECT_NAME.search(f"/{directory[literal_length:]}{'/'.join(names)}/")
        for path in sorted(directory + name for name in names) if is_suspect else ():
            is_suspect = _SUSPECT_NAME.search(f"/{path[literal_length:]}/")
            for name in _iterate_work_names(expansion.glob, path) if is_suspect else ():
                raise PlanningError(
                    f"{expansion.glob} matches {path}, but a name like {name} marks unfinished or auxiliary files of "
                    "a writer. Remove it, or narrow the glob: '[!_.]*.parquet' skips such names, "
                    "and 'part-*' selects a Partita output's files. "
                    "To read it, spell out its prefix or suffix in a path."
                )


def _iterate_work_names(glob: str, path: str) -> Iterator[str]:
    for component, name in zip(align_glob(glob, path), path.split("/"), strict=True):
        is_hidden = name.startswith(HIDDEN_PREFIXES) and not component.startswith(HIDDEN_PREFIXES)
        is_upload = name.endswith(UPLOAD_SUFFIXES) and component.endswith("*")
        if (is_hidden or is_upload) and "=" not in name and (name != "_SUCCESS" or read_size(path)):
            yield name


def _refuse_table_files(expansion: Expansion) -> None:
    """Only the log tells which files and rows belong to a table."""
    for table in expansion.table_directories:
        is_matched_by_name = has_parquet_name(table[:-1]) and match_glob(expansion.glob or "", table[:-1])
        if is_matched_by_name or any(directory.startswith(table) for directory in expansion.names_by_directory):
            raise PlanningError(
                f"{expansion.glob} matches files of the Delta table {table[:-1] or '.'}: "
                "read it with delta_scan, or narrow the glob"
            )


def refuse_unpublished_files(expansion: Expansion) -> None:
    """A ** glob descends into the storage directory of any cluster, where it would read uncommitted output."""
    for directory, names in expansion.names_by_directory.items():
        if UNPUBLISHED_DIRECTORY_PATTERN.search(directory) or GLOB_GUARD_NAME in names:
            raise PlanningError(
                f"input directory {directory[:-1]} holds working files of another job. "
                "Narrow the glob, so that it does not enter the storage directory."
            )
