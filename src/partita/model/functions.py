"""Python functions that a job's SQL calls. They are stored in the plan, so they are part of the job's identity."""

import os
from collections.abc import Iterable
from typing import Literal

import xxhash

from partita.model.record import Record

SINGLE_ROW_SUFFIX = "_single_row"
"""Names the variant of a batch function that receives one row at a time, so that its results have a known order."""
POSITIONED_PREFIX = "__partita_positioned_"
"""Names the variant of a function that takes the row's source position before its other arguments."""


class FunctionFile(Record, frozen=True):
    path: str
    """Absolute, on the submitting machine."""
    content_hash: str

    @property
    def name(self) -> str:
        return os.path.basename(self.path)


class PythonFunction(Record, frozen=True):
    name: str
    kind: Literal["scalar", "arrow", "batch"]
    """Kind "scalar" maps values to a value, "arrow" maps arrays to an array, "batch" a RecordBatch to any rows."""
    parameter_types: tuple[str, ...]
    """DuckDB types as SQL text. A batch function takes one STRUCT, the input row."""
    return_type: str
    """A batch function returns a list of STRUCTs, the output rows."""
    code: bytes
    """The function as serialized by cloudpickle."""
    python_version: str
    """Major and minor version of the interpreter that can load code."""
    files: tuple[FunctionFile, ...] = ()
    timeout_seconds: float = 0.0
    """For one call. 0 for none."""
    on_error: Literal["raise", "null"] = "raise"
    memory_bytes: int = 0
    """What the function holds in each executor, such as its model."""

    @property
    def file_directory(self) -> str:
        """Holds the copies of files, relative to the job directory. Other contents have another directory."""
        return f"function-files-{xxhash.xxh3_128_hexdigest(ascii(self.files).encode())}"


def sum_function_memory(functions: Iterable[PythonFunction], sql: str) -> int:
    """Returns the declared memory of the functions that a stage's SQL calls."""
    return sum(item.memory_bytes for item in functions if item.memory_bytes and f'{item.name}"(' in sql)
