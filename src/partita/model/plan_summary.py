"""The fields that a stored plan and its listings have in every format version. Decoding ignores all others."""

import msgspec

from partita.model.functions import PythonFunction


class SourceSummary(msgspec.Struct, frozen=True):
    description: str
    file_count: int


class PlanSummary(msgspec.Struct, frozen=True):
    setup_statements: tuple[str, ...]
    sources: tuple[SourceSummary, ...]
    functions: tuple[PythonFunction, ...] = ()


class ListedFile(msgspec.Struct, frozen=True):
    path: str
