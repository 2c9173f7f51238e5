"""The fields of a stored plan and its listings that outlive their release. Decoding ignores all others.

Format version 1 lacks the fields that have a default.
"""

import msgspec

from partita.model.functions import PythonFunction
from partita.model.plan import Column, Credentials, FileVersion


class CallSummary(msgspec.Struct, frozen=True):
    patterns: tuple[str, ...]
    """Absolute."""


class SourceSummary(msgspec.Struct, frozen=True):
    format: str
    description: str
    file_count: int
    columns: tuple[Column, ...]
    options: dict[str, str]
    schema_paths: tuple[str, ...] = ()
    call: CallSummary | None = None
    table_path: str = ""
    listed_ns: int = 0
    """Format version 3 recorded it in place of the versions of a large listing's files."""


class TableSummary(msgspec.Struct, frozen=True):
    version: int
    previous_entry_hash: str


class SinkSummary(msgspec.Struct, frozen=True):
    path: str
    columns: tuple[Column, ...] = ()
    members: tuple["SinkSummary", ...] = ()
    umask: int = 0
    table: TableSummary | None = None


class PlanSummary(msgspec.Struct, frozen=True):
    setup_statements: tuple[str, ...]
    sources: tuple[SourceSummary, ...]
    sink: SinkSummary
    functions: tuple[PythonFunction, ...] = ()
    submitter: Credentials | None = None


class ListedVersion(msgspec.Struct, frozen=True, array_like=True):
    size_bytes: int
    modified_ns: int


class ListedFile(msgspec.Struct, frozen=True):
    path: str
    planned_version: ListedVersion | None = None
    directory_inode: int = 0

    def is_unchanged(self, version: FileVersion | None, submitted_at: float) -> bool:
        if version is None:
            return False
        if self.planned_version is None:
            return version.modified_ns <= submitted_at * 1e9
        return self.planned_version == ListedVersion(version.size_bytes, version.modified_ns)
