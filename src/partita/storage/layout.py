"""Every name in the storage directory. See docs/internals/formats.md.

Each path component costs a round trip to the metadata service, so a job directory, which holds all intermediate files
and task records, is flat and lies directly in the storage directory.
"""

import os
import re
from collections.abc import Iterable

import xxhash

from partita.model import job
from partita.model.errors import UsageError
from partita.model.file_names import PARQUET_EXTENSION, TEXT_EXTENSIONS

SKIPPED_PREFIX = "_"
"""Of each file or directory with unpublished rows. PyArrow and Spark skip such a name."""
SECRET_PATH = "secret"
EPOCHS_DIRECTORY = "epochs"
ACTIVITY_PATH = f"{EPOCHS_DIRECTORY}/activity"
UNREACHABLE_PATH = f"{EPOCHS_DIRECTORY}/unreachable"
JOBS_DIRECTORY = "jobs"
TRASH_DIRECTORY = "trash"
SCRATCH_DIRECTORY = "scratch"
RESERVE_DIRECTORY = "reserve"
TOP_LEVEL_DIRECTORIES = (EPOCHS_DIRECTORY, JOBS_DIRECTORY, TRASH_DIRECTORY, SCRATCH_DIRECTORY, RESERVE_DIRECTORY)
STATE_DIRECTORY = "state"
JOB_INDEX_DIRECTORY = "job-index"
MANAGED_DIRECTORIES = (*TOP_LEVEL_DIRECTORIES, STATE_DIRECTORY, JOB_INDEX_DIRECTORY)
TOKEN_PATTERN = re.compile(r"[0-9a-f]{16}")
"""Of Storage.generate_token. Cleanup selects only names with a token, so it never removes another program's entry."""
SCRATCH_NAME_PATTERN = re.compile(
    rf"(submit|nonce|probe|health|_?result|verify)-{TOKEN_PATTERN.pattern}|retained-[0-9a-f]{{16}}-\d+"
)
NONCE_PREFIX = "nonce-"
SUBMIT_PREFIX = "submit-"
RESULT_PREFIX = f"{SCRATCH_DIRECTORY}/{SKIPPED_PREFIX}result-"
"""Temporary outputs, which the Python API reads and removes."""
RETAINED_PREFIX = f"{SCRATCH_DIRECTORY}/retained-"
"""Exchange files that Partita 0.4.0 kept for the next version of a Delta table."""
JOB_DIRECTORY_PREFIX = "work-"
COMMIT_DIRECTORY_PATH = "commit-directory"

# The directories of a local run.
LOCAL_STORAGE_PREFIX = ".partita-local-"
COMMIT_DIRECTORY_PREFIX = f"{LOCAL_STORAGE_PREFIX}commit-"

LOCK_PREFIX = ".partita-lock"
TICKET_PREFIX = ".partita-job-"
"""Of a directory in an ancestor of an output. It has the ticket of an unfinished run of a cluster's job."""
TICKET_NAME = "ticket-permit"
REPLACEMENT_MARKER_PREFIX = ".partita-replacing-"
"""Of a directory beside an output that --overwrite replaces. It has directories for the output and its members."""
FINISHED_MARKER_PREFIX = ".partita-finished-"
"""Of such a marker after its overwrite, if it holds another program's files."""
REPLACEMENT_GUARD_INFIX = ".partita-guard-"
"""In the name of a visible directory beside such an output, on whose invalid file the globs of other programs fail."""
REPLACEMENT_GUARD_NAME = "part-00000-the-output-beside-this-directory-is-being-replaced_train.parquet"

# In a job's record directory.
SPEC_NAME = "spec"
SUBMISSION_PREFIX = "submission-"
"""A link to the specification, whose name identifies the submission without a read."""
PLAN_NAME = "plan"
LISTINGS_NAME = "listings"
INPUT_RECORD_NAME = f"{LISTINGS_NAME}-record"
"""gc removes it with the listings."""
DECISION_PREFIX = "decision-"
STATUS_PREFIX = "status-"
LOG_PREFIX = "log-"
REQUEST_PREFIX = "request"
"""Of the records of a commit's requests to an object store."""
REVOKED_PREFIX = "revoked-"
"""Of an empty file that shows the removal of a ticket to clients that cannot reach it."""
UPLOADS_REMOVED_NAME = "uploads-removed"
"""Of an empty file that shows the cleanup of a job's uploads to a collection that cannot reach the object store."""
REMOVAL_MARKER_PREFIX = "_removal-"
"""Of an empty object among a job's uploads during their removal. It sorts before them, so a listing reads it first."""
HOT_KEY_VALUES_NAME = "hot-keys"
REPLACED_PREFIX = "replaced-"
"""Of a job's entry in the trash, and of a backup directory up to 0.6.0."""
BACKUP_PREFIX = f"{SKIPPED_PREFIX}{REPLACED_PREFIX}"
CLEANUP_PREFIX = "cleanup-"
TOMBSTONE_NAME = "partita-seal"
"""Not hidden: a reader that lists a replaced directory after its cleanup must get an error, not an empty table."""

# In a job directory.
EXCHANGE_SUFFIX = ".exchange"
BUNDLE_SUFFIX = f".bundle{EXCHANGE_SUFFIX}"
TASK_SUFFIX = ".task"
ADAPTIVE_SUFFIX = ".adaptive"
MARKER_SUFFIX = ".marker"
CHECKPOINT_SUFFIX = ".checkpoint"
STAGING_PREFIX = f"{SKIPPED_PREFIX}output-"
RETRY_PERMIT_PREFIX = "retry-"
FENCE_SUFFIX = ".fence"
HOT_KEY_MARKER_SUFFIX = ".hot-key"

TEMPORARY_SUFFIX = ".tmp"
OUTPUT_MANIFEST_NAME = job.OUTPUT_MANIFEST_NAME
HIDDEN_SUFFIX = ".partita\\unpublished"
"""DuckDB takes a backslash for a separator, so its globs find nothing in a directory that has one in its name."""
GUARD_DIRECTORY = f"guard{HIDDEN_SUFFIX}"
GLOB_GUARD_STEM = "part-00000-exclude-the-partita-storage-directory-from-this-glob"
GLOB_GUARD_NAME = GLOB_GUARD_STEM + PARQUET_EXTENSION
"""A file beside unpublished files, so that a recursive glob fails instead of returning their rows."""
GLOB_GUARD_CONTENT = b"guard\n\xff\n"
"""Neither Parquet, JSON, UTF-8 nor a compressed stream. Polars skips an empty file."""
UNPUBLISHED_DIRECTORY_PATTERN = re.compile(rf"/{RESULT_PREFIX}[0-9a-f]{{16}}\b")

_MAX_AFFIX_BYTES = 110
_JOB_ID_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.:+-]{0,127}")


def is_valid_job_id(job_id: str) -> bool:
    return _JOB_ID_PATTERN.fullmatch(job_id) is not None


def validate_job_id(job_id: str) -> None:
    if not is_valid_job_id(job_id):
        raise UsageError(
            f"invalid job id {job_id!r}: use 1 to 128 letters, digits and _ . : + -, starting with a letter or digit"
        )


def is_managed_name(name: str) -> bool:
    """Return whether Partita reserves this name in the storage directory."""
    return name in MANAGED_DIRECTORIES or name.startswith(JOB_DIRECTORY_PREFIX)


def is_backup_name(name: str) -> bool:
    return name.startswith((BACKUP_PREFIX, REPLACED_PREFIX))


def get_record_directory(job_id: str) -> str:
    return f"{JOBS_DIRECTORY}/{job_id}"


def get_job_directory(job_id: str) -> str:
    return f"{JOB_DIRECTORY_PREFIX}{job_id}"


def get_epoch_path(epoch: int) -> str:
    return f"{EPOCHS_DIRECTORY}/{epoch}"


def format_record_name(subject: str, submission_id: str, generation: int, suffix: str) -> str:
    return f"{subject}.{submission_id}.{generation}{suffix}"


def parse_record_name(name: str) -> tuple[str, int]:
    subject, _, generation, _ = name.rsplit(".", 3)
    return subject, int(generation)


def format_link_permit_name(commit_id: str) -> str:
    """Attempts may link files into the commit's staging directory while the job directory has this subdirectory."""
    return f"link-permit-{commit_id}"


def format_guard_directory_name(output_name: str, commit_id: str) -> str:
    """It starts and ends like output_name, so that a pattern such as day=* or *.parquet matches both."""
    name = os.fsencode(output_name)
    prefix, suffix = (part.decode(errors="ignore") for part in (name[:_MAX_AFFIX_BYTES], name[-_MAX_AFFIX_BYTES:]))
    return f"{prefix}{REPLACEMENT_GUARD_INFIX}{commit_id}.{suffix}"


def list_text_guard_names(file_names: Iterable[str]) -> list[str]:
    """Names the guards that JSON and CSV files among file_names need beside GLOB_GUARD_NAME."""
    extensions = {extension for name in file_names for extension in TEXT_EXTENSIONS if name.endswith(extension)}
    return [GLOB_GUARD_STEM + extension for extension in sorted(extensions)]


def format_lock_name(output_name: str) -> str:
    return f"{LOCK_PREFIX}{format_marker_suffix(output_name)}{HIDDEN_SUFFIX}"


def format_marker_suffix(output_name: str) -> str:
    """Follows the commit id in the name of a replacement marker, which output_name itself could make too long."""
    return f"-{xxhash.xxh3_64_hexdigest(os.fsencode(output_name))}"
