"""Errors that only a client sees."""

from partita.model.errors import PartitaError, UsageError


class AmbiguousWriteError(UsageError):
    """An unnamed append or in-place update may be the retry of an earlier job, or a second write."""

    def __init__(self, job_id: str, reason: str) -> None:
        super().__init__(
            f"job {job_id} is an identical write, and {reason}, so it is unknown whether this request is its retry. "
            f"No second write was submitted. For a retry, pass --job-id {job_id} (job_id= in Python). "
            "That id only reports the earlier job: it writes nothing new, even if the input or code has changed. "
            "To write all rows of this request, including any that the earlier job wrote, pass a new job id."
        )
        self.job_id = job_id


class UnknownFunctionsError(UsageError):
    """The request names a committed job of 0.5.0 that has its script, and whose Python functions cannot be compared."""


class ChangedJobInputError(UsageError):
    """The request names an unfinished job, and would read other input than that job does."""

    def __init__(self, job_id: str) -> None:
        super().__init__(
            f"job id {job_id} belongs to a failed job whose input has changed since. Choose another --job-id. "
            "If only your umask is stricter than its submission's, repeat the command with that umask."
        )


class ClusterStartError(PartitaError):
    """A driver or worker on this machine did not start, or exited repeatedly."""


class OutcomeUnknownError(PartitaError):
    """Storage is unreachable, so the job may be running, committed or failed (exit code 5)."""
