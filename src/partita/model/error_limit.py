"""Limits the errors of a Python function that on_error="null" or TRY turns into NULL.

No exception shows whether the row or the environment caused it, so their number is limited instead. The limit holds for
each task, for the tasks of each worker, and for the job (journal/function-error-limit.md).
"""

from collections.abc import Iterable
from typing import TypeVar

from partita.model.record import Record

BASE_ERROR_COUNT = 10
"""Allowed in addition to max_error_share of the calls, so that a small task may have a few invalid rows."""

_Key = TypeVar("_Key")


class CallCounts(Record, frozen=True):
    """Of one function whose errors become NULL. An Arrow function counts one call for each row."""

    max_error_share: float
    call_count: int
    error_count: int
    has_value: bool
    """Whether a call returned a value other than NULL."""
    first_error: str
    retried_error_count: int = 0
    """Of a cached function, for arguments that gave NULL in an earlier job. The other counts omit these calls."""

    def __add__(self, other: "CallCounts") -> "CallCounts":
        return CallCounts(
            self.max_error_share,
            self.call_count + other.call_count,
            self.error_count + other.error_count,
            self.has_value or other.has_value,
            self.first_error or other.first_error,
            self.retried_error_count + other.retried_error_count,
        )

    def describe_excess(self, function_name: str, scope: str) -> str | None:
        """Returns the error message if error_count exceeds the limit. scope says which calls were counted."""
        if self.error_count <= BASE_ERROR_COUNT + self.max_error_share * self.call_count:
            return None
        return (
            f"error in function {function_name}\n{self.error_count:,} of its {self.call_count:,} calls {scope} failed, "
            f"which exceeds max_error_share={self.max_error_share:g}. If the rows are invalid, return None for them or "
            f"pass a larger max_error_share to create_function. The first error:\n{self.first_error}"
        )


def add_call_counts(totals: dict[_Key, CallCounts], key: _Key, counts: CallCounts) -> None:
    totals[key] = totals[key] + counts if key in totals else counts


def find_job_error(items: Iterable[tuple[tuple[str, str], CallCounts]]) -> str | None:
    """Returns why a job whose tasks are each within the limit must not commit. A key is (function name, worker id)."""
    job_totals: dict[str, CallCounts] = {}
    worker_totals: dict[tuple[str, str], CallCounts] = {}
    for key, counts in items:
        add_call_counts(job_totals, key[0], counts)
        add_call_counts(worker_totals, key, counts)
    for name, counts in job_totals.items():
        if counts.error_count and not counts.has_value:
            return f"error in function {name}\n{explain_missing_results(counts.first_error)}"
        if message := counts.describe_excess(name, "in the job"):
            return message
    for (name, worker_id), counts in worker_totals.items():
        if message := counts.describe_excess(name, f"on worker {worker_id}"):
            return message
    return None


def explain_missing_results(first_error: str) -> str:
    """Returns why a function fails although its errors are too few to exceed the limit."""
    return (
        "it raised errors and returned nothing but NULL, as it would without its model. Correct it and run a new job, "
        f"or return None for invalid rows. The first error:\n{first_error}"
    )
