"""Python functions that a job's SQL calls. They are stored in the plan, so they are part of the job's identity."""

import os
from collections.abc import Iterable
from typing import Literal

import msgspec
import xxhash
from msgspec.structs import replace

from partita.model.record import Record
from partita.model.resources import Resources

SINGLE_ROW_SUFFIX = "_single_row"
"""Names the variant of a batch function that receives one row at a time, so that its results have a known order."""
POSITIONED_PREFIX = "__partita_positioned_"
"""Names the variant of a function that takes the row's source position before its other arguments."""
RETRIED_PREFIX = "__partita_retried_"
"""Names the variant of a cached function for the arguments that gave NULL before. Only the job's limit applies."""
DEFAULT_MAX_ERROR_SHARE = 0.1
FIRST_BATCH_ROW_COUNT = 4
"""With one row, a model's squeeze() would drop the batch dimension."""
MAX_BATCH_SIZE = 2048
"""DuckDB's vector size."""


class FunctionFile(Record, frozen=True):
    path: str
    """Absolute, on the submitting machine."""
    content_hash: str

    @property
    def name(self) -> str:
        return os.path.basename(self.path)


class PythonFunction(Record, frozen=True):
    name: str
    kind: Literal["scalar", "arrow", "batch", "generator"]
    """Kind "scalar" maps values to a value, "arrow" maps arrays to an array, "batch" a RecordBatch to any rows.

    A "generator" maps a file to rows, with the return type of a batch function. SQL cannot call it.
    """
    parameter_types: tuple[str, ...]
    """DuckDB types as SQL text. A batch function takes one STRUCT, the input row."""
    return_type: str
    """A batch function returns a list of STRUCTs, the output rows."""
    code: bytes
    """A pickle that loads as the function. It holds the source of the program's modules."""
    python_version: str
    """Major and minor version of the interpreter that can load code."""
    files: tuple[FunctionFile, ...] = ()
    timeout_seconds: float = 0.0
    """For one call. 0 for none."""
    on_error: Literal["raise", "null"] = "raise"
    max_error_share: float = DEFAULT_MAX_ERROR_SHARE
    """Limits the errors that on_error="null" or TRY turns into NULL. See partita.model.error_limit."""
    memory_bytes: int = 0
    """What the function holds in each executor, such as its model."""
    version: str = ""
    """The user changes it whenever anything that the function reads changes, apart from its code and files."""
    code_digest: str = ""
    """Unlike code, the same in every process. If it is empty, code itself identifies the function."""
    package_versions: dict[str, str] = {}
    """The installed distributions that the function uses: normalized name to version, sorted by name."""
    missing_modules: tuple[str, ...] = ()
    """The top-level modules that it may import and the submitter lacks. The first task fixes their versions."""
    resources: Resources = ()
    """What each task that calls it holds."""
    batch_size: int = 0
    """The most rows in one call of an Arrow function. 0 for MAX_BATCH_SIZE."""
    is_cached: bool = False
    """Its results are kept in retained state, by the digest of their arguments."""
    variable_digests: dict[str, str] = {}
    """For messages: those of the sent variables of modules that code_digest covers, by qualified name."""
    unreusable_reason: str = ""
    """If code_digest may not cover what workers import: a clause that follows the function's name, and a remedy."""

    @property
    def identity(self) -> str:
        """Equal if two submissions belong to the same job."""
        files = tuple(FunctionFile(*item) for item in sorted((file.name, file.content_hash) for file in self.files))
        code = b"" if self.code_digest else self.code
        portable = replace(self, code=code, files=files, variable_digests={}, unreusable_reason="")
        return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(portable))

    @property
    def result_identity(self) -> str:
        """Omits the options that change no result."""
        return replace(self, memory_bytes=0, max_error_share=0.0, resources=(), batch_size=0, is_cached=False).identity

    @property
    def reuse_identity(self) -> str | None:
        """Equal if a later job may reuse the function's results. None if no job may."""
        is_reusable = self.version and self.on_error == "raise" and not self.unreusable_reason
        return self.result_identity if is_reusable else None

    @property
    def file_directory(self) -> str:
        """Holds the copies of files, relative to the job directory. Other contents have another directory."""
        return f"function-files-{xxhash.xxh3_128_hexdigest(ascii(self.files).encode())}"


def explain_unreusable_results(functions: Iterable[PythonFunction]) -> str:
    """Returns why the results of these functions cannot be reused, or "" if they can."""
    for function in functions:
        if function.kind != "batch" and function.on_error == "null":
            return (
                f"the Python function {function.name} returns NULL after an error, which may be transient. "
                'Omit on_error="null", and return None for the errors that depend on the row'
            )
        if function.kind != "batch" and function.version and function.unreusable_reason:
            return f"the Python function {function.name} {function.unreusable_reason}"
        if function.kind != "batch" and function.reuse_identity is None:
            return (
                f'the Python function {function.name} has no version. Pass version="1" to create_function, '
                "and change it whenever a file, module or package that the function reads changes"
            )
    return ""
