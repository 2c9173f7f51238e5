"""Predicts the operations that a job sends to MooseFS's master, by following its system calls.

Only _JOB is fitted, to a job of 50 tasks. benchmarks.metadata_operations compares the result with the master's counts.
"""

from collections import Counter
from typing import NamedTuple

CHUNK_BYTES = 64 << 20
_DIRECTORY_FILE_COUNT = 3000
_MAX_STATTED_FILE_COUNT = 1000
"""The client's sample of a large listing. It gets the versions of a small one from the listing itself."""

# FUSE looks a name up before it opens, creates, links or removes it. The master counts a create as an open too.
_LIST = Counter(lookup=2, readdir=2)
_READ = Counter(lookup=1, open=1)
_VERSION_CHECK = Counter(getattr=1)
_WRITE = Counter(lookup=1, create=1, open=1, write_chunk=1)
_INLINE_RECORD = Counter(lookup=2, symlink=1)
"""Includes the lookup before the task."""
_LINK = Counter(lookup=2, link=1)
_LARGE_RECORD = _WRITE + _LINK + _READ + Counter(lookup=2, unlink=1)
_PERMIT = Counter(lookup=1, rmdir=1)
_OUTPUT = _LINK + Counter(setattr=1)
_WRITTEN_CHUNK = Counter(write_chunk=1, read_chunk=1)
"""The task asks for the stored checksums."""
_REMOVAL = Counter(unlink=1)
_JOB = Counter(lookup=850, open=180, create=40, write_chunk=40, readdir=40, getattr=60)
"""Planning, the job's own records and its publication."""


class JobCounts(NamedTuple):
    listed_file_count: int
    task_count: int
    open_count: int
    created_file_count: int
    input_open_count: int
    """The part of open_count that scans and fetches make."""
    output_task_count: int
    output_file_count: int
    large_record_count: int
    """Of the tasks whose manifest exceeds 4 KB: snapshots, and producers with a dense histogram."""
    read_chunk_count: float = 0
    written_chunk_count: float = 0
    """These two omit the first chunk of each file."""


def predict_operations(job: JobCounts) -> dict[str, Counter[str]]:
    """Returns the master's counts for each cause. Idle nodes add about four operations a second each."""
    sample_count = _MAX_STATTED_FILE_COUNT * (job.listed_file_count > 20 * _MAX_STATTED_FILE_COUNT)
    causes = {
        "job": [(_JOB, 1)],
        "listing": [(_LIST, job.listed_file_count / _DIRECTORY_FILE_COUNT), (Counter(lookup=2), sample_count)],
        "reads": [(_READ, job.open_count), (_VERSION_CHECK, job.input_open_count)],
        "creates": [(_WRITE, job.created_file_count)],
        "records": [(_INLINE_RECORD, job.task_count - job.large_record_count), (_LARGE_RECORD, job.large_record_count)],
        "links": [(_PERMIT, job.output_task_count), (_OUTPUT, job.output_file_count)],
        "chunks": [(Counter(read_chunk=1), job.read_chunk_count), (_WRITTEN_CHUNK, job.written_chunk_count)],
        "deletions": [(_REMOVAL, job.task_count + job.created_file_count)],
    }
    return {
        cause: sum((Counter({name: round(n * count) for name, n in unit.items()}) for unit, count in terms), Counter())
        for cause, terms in causes.items()
    }
