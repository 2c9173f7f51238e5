"""The fields of a stored plan and its listings that outlive their format version. Decoding ignores all others.

Format version 1 lacks the fields that have a default.
"""

import msgspec

from partita.model.functions import PythonFunction
from partita.model.plan import Credentials, FileVersion


class CallSummary(msgspec.Struct, frozen=True):
    patterns: tuple[str, ...]
    """Absolute."""


class SourceSummary(msgspec.Struct, frozen=True):
    format: str
    description: str
    file_count: int
    call: CallSummary | None = None
    table_path: str = ""


class TableSummary(msgspec.Struct, frozen=True):
    version: int
    previous_entry_hash: str


class SinkSummary(msgspec.Struct, frozen=True):
    umask: int = 0
    table: TableSummary | None = None


class PlanSummary(msgspec.Struct, frozen=True):
    setup_statements: tuple[str, ...]
    sources: tuple[SourceSummary, ...]
    sink: SinkSummary
    functions: tuple[PythonFunction, ...] = ()
    submitter: Credentials | None = None


class ListedFile(msgspec.Struct, frozen=True):
    path: str
    planned_version: FileVersion | None = None

    def is_unchanged(self, version: FileVersion | None, submitted_at: float) -> bool:
        if self.planned_version is None:
            return version is not None and version.modified_ns <= submitted_at * 1e9
        return version == self.planned_version
