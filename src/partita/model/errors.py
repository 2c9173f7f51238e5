"""Errors, named for what the caller should do next. Messages are shown to users without a traceback."""

from collections.abc import Mapping


class PartitaError(Exception):
    """Base class of all expected errors."""


class UsageError(PartitaError):
    """An argument or option is invalid (exit code 2)."""


class PlanningError(PartitaError):
    """The job is refused before any task runs: invalid SQL, bad input or an existing output (exit code 3)."""


class UnsupportedQueryError(PlanningError):
    """DuckDB accepts the query, but Partita cannot prove that a partitioned plan returns the same rows."""

    def __init__(self, construct: str, reason: str, rewrite: str) -> None:
        super().__init__(f"{construct} is not supported: {reason}. Instead, {rewrite}.")


class PermanentTaskError(PartitaError):
    """A retry would fail in the same way (an SQL error, for example), so the job fails."""


class OutputValueError(PermanentTaskError):
    """The output cannot store a value, whichever statement has computed it."""


class InputFileError(PermanentTaskError):
    """An input file is missing, changed or corrupt. A faulty mount can give that impression, so retries confirm it."""


class DeniedFileError(InputFileError):
    """Access to an input file is denied. That shows no defect, so a job never skips the file."""


class BadFileError(InputFileError):
    """Input files are missing, damaged or do not fit the schema. A job may skip them, up to its max_bad_files."""

    def __init__(self, defects: Mapping[str, str]) -> None:
        super().__init__("\n".join(f"input file {path} is unusable: {defect}" for path, defect in defects.items()))
        self.defects = defects
        """By path."""


class FunctionError(PartitaError):
    """A user's Python function raised on a row between two source positions."""

    def __init__(self, function_name: str, positions: tuple[int, int], details: str, is_out_of_memory: bool) -> None:
        super().__init__(f"function {function_name} failed\n{details}".encode(errors="backslashreplace").decode())
        self.function_name = function_name
        self.positions = positions
        self.details = details
        self.is_out_of_memory = is_out_of_memory


class IntegrityError(PartitaError):
    """Rows were lost, repeated or changed, so the job must fail rather than commit. A task is retried first."""

    def __str__(self) -> str:
        return f"integrity check failed: {super().__str__()}"


class ErrorLimitError(IntegrityError):
    """More calls of a Python function failed in a task than its max_error_share allows."""

    __str__ = PartitaError.__str__


class IterationLimitError(IntegrityError):
    """A recursion has not ended within MAX_ITERATION_COUNT."""

    __str__ = PartitaError.__str__


class DateFormatError(IntegrityError):
    """ignore_errors would drop a date of another format. No file is bad, so none may be skipped."""

    __str__ = PartitaError.__str__


class DurationUnitError(IntegrityError):
    """The files of one reader store a duration in different units. No file is bad, so none may be skipped."""

    __str__ = PartitaError.__str__


class SampleMismatchError(IntegrityError):
    """Sampled values are wrong. Committed tasks may hold more outside the sample, so the job ends without a retry."""


class TaskMemoryError(PartitaError):
    """The task exceeded its memory limit and must be split or given more memory."""


class IntermediateFileError(PartitaError):
    """A committed intermediate file is corrupt. Once that is confirmed, its producer runs again."""

    def __init__(self, path: str, reason: str) -> None:
        super().__init__(f"intermediate file {path} is unusable: {reason}")
        self.path = path


class StorageUnavailableError(PartitaError):
    """Storage returned an error that a later retry may not. The operation may have taken effect."""


class UnreadableFileError(StorageUnavailableError):
    """Reading an intermediate file failed. If the driver cannot read it either, its producer runs again."""

    def __init__(self, path: str, reason: str, byte_range: tuple[int, int] | None = None) -> None:
        super().__init__(f"cannot read intermediate file {path}: {reason}")
        self.path = path
        self.byte_range = byte_range


class LocalDiskError(PartitaError):
    """The worker's spill directory is full or faulty, so the task should run on another worker."""


class UnmetRequirementError(PartitaError):
    """The worker's packages differ from those that a task's functions need, so it should run on another worker."""


class SpillLimitError(LocalDiskError):
    """The spill directory's disk or quota is full, so a smaller task or one with more memory may succeed."""


class CorruptRecordError(PartitaError):
    """A stored record or an output manifest is damaged. Reading it again will not help."""

    def __init__(self, path: str, reason: str) -> None:
        super().__init__(f"{path} is corrupt: {reason}")


class FormatVersionError(PartitaError):
    """A stored record or an output manifest was written in an unknown format version."""


class EarlierReleaseError(UsageError):
    """An earlier release planned this unfinished job, so it cannot run."""

    def __init__(self, job_id: str) -> None:
        super().__init__(
            f"an earlier release of Partita submitted job {job_id}, and this release cannot continue it. "
            "Run the script as a new job, with another --job-id if it had one."
        )


class JobNotFoundError(UsageError):
    """The storage directory holds no job with this id."""

    def __init__(self, job_id: str) -> None:
        super().__init__(f"no job has the id {job_id!r} in this storage directory; `partita status` lists the jobs")
