"""Errors that only a client sees."""

from collections.abc import Sequence

from partita.model.errors import PartitaError, UsageError

_MAX_NAMED_PATH_COUNT = 10


class JobIdRequiredError(UsageError):
    """Running the request twice would apply it twice, so it needs an id that a retry repeats."""

    def __init__(self, operation: str) -> None:
        super().__init__(
            f"{operation} needs a job id, so that a retry cannot apply it twice. Give each write its own id, and "
            'repeat that id to retry it: for example --job-id "pages-$(date +%F)", or job_id="pages-2027-01-09" in '
            "Python. Nothing was written."
        )


class NewInputError(PartitaError):
    """The job id is committed, and its input now has files that the commit did not read (exit code 6)."""

    def __init__(self, job_id: str, commit_description: str, paths: Sequence[str], is_exact: bool = True) -> None:
        change = (
            f"its input now has {len(paths):,} new or replaced file(s) that the job did not read"
            if is_exact
            else "its input has changed since. The list of the files that it read no longer exists, so any of the "
            f"{len(paths):,} current file(s) may be new"
        )
        super().__init__(
            f"job id {job_id} is already committed as {commit_description}, but {change}:\n{format_paths(paths)}\n"
            "Nothing more was written. A file also counts as replaced after a chmod, a chown or a change of its hard "
            "links. If this is a retry, the job needs no further run. A new job id writes again, from all files that "
            "the script matches."
        )
        self.job_id = job_id
        self.paths = tuple(paths)


class ChangedJobInputError(UsageError):
    """The request names an unfinished job, and would read other input than that job does.

    table_path is that of the job's output, if that table has another version than the job was planned from.
    """

    def __init__(self, job_id: str, table_path: str = "") -> None:
        change = f"table {table_path} has received another version" if table_path else "input has changed"
        super().__init__(f"job id {job_id} belongs to a failed job whose {change} since. Choose another --job-id.")


class ClusterStartError(PartitaError):
    """A driver or worker on this machine did not start, or exited repeatedly."""


class OutcomeUnknownError(PartitaError):
    """Storage is unreachable, so the job may be running, committed or failed (exit code 5)."""


def format_paths(paths: Sequence[str]) -> str:
    lines = list(paths[:_MAX_NAMED_PATH_COUNT])
    if len(paths) > len(lines):
        lines.append(f"and {len(paths) - len(lines):,} more")
    return "\n".join(f"  {line}" for line in lines)
