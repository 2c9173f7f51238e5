"""Classifies the files below a directory that a reader has as its path. Each is data or auxiliary, or is refused."""

import os
import re
from collections.abc import Sequence

from partita.model.errors import PlanningError
from partita.model.paths import make_absolute_path
from partita.sources.listing import DATASET_METADATA_NAMES, Expansion, escape_glob
from partita.sources.versions import read_metadata
from partita.sources.work_files import HIDDEN_PREFIXES, UPLOAD_SUFFIXES

_FORMAT_SUFFIX = re.compile(r"\.[a-z]+(\.zstd?)?(\.gz)?\Z", re.IGNORECASE)
_AUXILIARY_NAME = re.compile(
    r"\A(readme|licen[cs]e|notice|changelog|(md5|sha\d+)sums)(\.txt)?\Z"
    r"|\Athumbs\.db\Z|\.(md|rst|html|pdf|bib|cff|png|jpe?g|gif|svg|webp|ya?ml|toml|ini|cfg|log)\Z"
    r"|\.(pyc?|pik|ipynb|sh|slurm|sbatch|sql|crc|md5|sha\d+|asc|sig|lock)\Z",
    re.IGNORECASE,
)
_METADATA_SUFFIXES = {"parquet": (".json", ".txt"), "csv": (".json",), "json": ()}
"""By the reader's format."""
_JSON_METADATA_NAMES = frozenset({"config.json", "manifest.json", "metadata.json"})


def check_directory_files(directory: str, file_format: str, expansion: Expansion) -> None:
    """Raises PlanningError unless the names show that expansion has every data file below directory, and no other."""
    root = os.path.join(escape_glob(directory), "**", "")
    for path in expansion.omitted_paths:
        if not _is_auxiliary(os.path.relpath(path, directory), file_format) and _has_content(path):
            raise PlanningError(
                f"the input directory {directory} has {path}, which lacks an extension of {file_format} files but may "
                f"hold rows. Remove it, or select every data file with a glob such as {root}*"
            )
    for path in _find_json_metadata(expansion.paths)[:1] if file_format == "json" else ():
        raise PlanningError(
            f"the input directory {directory} has {path}, which may describe the other files instead of holding rows. "
            f"Remove it, or select only the data files with a glob such as {root}*.jsonl*"
        )
    paths_by_stem: dict[str, str] = {}
    for path in expansion.paths:
        if (other_path := paths_by_stem.setdefault(_FORMAT_SUFFIX.sub("", path), path)) != path:
            raise PlanningError(
                f"the input directory has both {other_path} and {path}, which may hold the same rows: "
                "remove one, or select the files with a glob"
            )


def _is_auxiliary(relative_path: str, file_format: str) -> bool:
    names = relative_path.split("/")
    return (
        any(name.startswith(HIDDEN_PREFIXES) and "=" not in name for name in names)
        or names[-1] in DATASET_METADATA_NAMES
        or names[-1].endswith(UPLOAD_SUFFIXES)
        or names[-1].lower().endswith(_METADATA_SUFFIXES[file_format])
        or bool(_AUXILIARY_NAME.search(names[-1]))
    )


def _has_content(path: str) -> bool:
    metadata = read_metadata([make_absolute_path(path)], trusts_directories=True, skips_missing=True)
    return any(item.version.size_bytes for item in metadata.values())


def _find_json_metadata(paths: Sequence[str]) -> list[str]:
    """A plain .json file is data only among its kind, and not under a name that tools give their metadata."""
    plain_paths = [path for path in paths if path.lower().endswith(".json")]
    if len(plain_paths) < len(paths):
        return plain_paths
    return [path for path in plain_paths if os.path.basename(path) in _JSON_METADATA_NAMES]
