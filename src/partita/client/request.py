"""What a user asks for, before planning."""

import math
import re
from collections.abc import Sequence

import msgspec
import xxhash

from partita.client.errors import JobIdRequiredError
from partita.model.errors import UsageError
from partita.model.functions import PythonFunction
from partita.model.job import DEFAULT_STALL_TIMEOUT_SECONDS, MAX_BAD_FILE_COUNT, MAX_PRIORITY, RunSettings
from partita.model.record import Record
from partita.model.settings import MAX_BUCKET_COUNT, MAX_SHARD_COUNT, JobSettings
from partita.storage.layout import validate_job_id


class JobRequest(Record, frozen=True):
    script: str
    """The script text after variable substitution."""
    settings: JobSettings
    job_id: str | None = None
    overwrite: bool = False
    priority: int = 0
    stall_timeout_seconds: float = DEFAULT_STALL_TIMEOUT_SECONDS
    functions: tuple[PythonFunction, ...] = ()
    force: bool = False
    """Allows the job to replace another user's output, or to resume another user's job."""
    resume: bool = False
    """The user states that whatever the functions read, apart from their stored files, is unchanged."""
    max_bad_files: int = 0

    def __post_init__(self) -> None:
        if self.job_id is not None:
            validate_job_id(self.job_id)
        _check_range("the priority", self.priority, -MAX_PRIORITY, MAX_PRIORITY)
        _check_range("the stall timeout in seconds", self.stall_timeout_seconds, 1)
        _check_range("the bucket count", self.settings.bucket_count, 1, MAX_BUCKET_COUNT)
        _check_range("the task size in bytes", self.settings.task_size_bytes, 1)
        _check_range("the broadcast limit in bytes", self.settings.broadcast_limit_bytes, 0)
        check_max_bad_files(self.max_bad_files)
        _check_shards(self.settings)
        if (share := self.settings.sampled_file_share) is not None and not 0 < share <= 1:
            raise UsageError(f"the share of sampled files is {share:%}: it must be above 0% and at most 100%")
        if share and (self.settings.table or self.overwrite):
            raise UsageError("a sample must not replace a full result: give --sample-files a new output directory")
        if (table := self.settings.table) is not None:
            if table.append and (self.overwrite or table.full_refresh or table.purge_deleted):
                raise UsageError("--append cannot be combined with --overwrite, --full-refresh or --purge-deleted")
            _check_range("--max-deleted-rows, in percent,", table.max_deleted_percent, 0, 100)
            if self.settings.bucket_output_by:
                raise UsageError("a Delta table cannot be bucketed: omit --bucket-output-by")
        if self.settings.late_materialization not in ("auto", "on", "off"):
            raise UsageError(f"late materialization is {self.settings.late_materialization!r}: use auto, on or off")
        if self.settings.shuffle_compression not in ("auto", "none", "fast", "zstd"):
            raise UsageError(
                f"shuffle compression is {self.settings.shuffle_compression!r}: use auto, none, fast or zstd"
            )

    @property
    def may_reuse_saved_work(self) -> bool:
        """The results of a function with a version are reusable, unless TRY may have suppressed a transient error."""
        has_try = bool(self.functions and re.search(r"(?i)\btry\b", self.script))
        return self.resume or (all(function.reuse_identity for function in self.functions) and not has_try)

    @property
    def run_settings(self) -> RunSettings:
        return RunSettings(self.priority, self.stall_timeout_seconds, self.force)

    def compute_digest(self) -> str:
        """Identifies what the request writes. Outputs store it, so it must not change between releases."""
        script, functions = _renumber_generated_names(self.script, self.functions)
        settings, identities = self.settings, sorted(function.identity for function in functions)
        layout = (settings.bucket_output_by, settings.shard_count, settings.shuffle_seed)
        fields = (script, identities, settings.table and settings.table.append, settings.sampled_file_share, layout)
        return xxhash.xxh3_128_hexdigest(msgspec.msgpack.encode(fields))

    def check_append_has_job_id(self) -> None:
        if self.job_id is None and self.settings.table and self.settings.table.append:
            raise JobIdRequiredError("an append")

    def check_named_job_may_resume(self) -> None:
        if not self.may_reuse_saved_work:
            raise UsageError(
                f"job id {self.job_id} belongs to an unfinished job with Python functions, whose saved rows may come "
                "from an older model. Pass resume=True (--resume) if nothing that the functions read has changed, "
                "or choose another job id."
            )


def check_max_bad_files(max_bad_files: int) -> None:
    _check_range("the maximum number of bad files", max_bad_files, 0, MAX_BAD_FILE_COUNT)


def _renumber_generated_names(script: str, functions: Sequence[PythonFunction]) -> tuple[str, list[PythonFunction]]:
    """Numbers the batch functions, the generators and the datasets' views in the order of their first use.

    A session counts its map_batches calls to name them, so a repeated notebook cell has other names.
    """
    names = [function.name for function in functions if function.kind in ("batch", "generator")]
    if not names:
        return script, list(functions)
    names += re.findall(r"^CREATE VIEW (dataset_[0-9a-f]{16}) AS$", script, re.MULTILINE)
    pattern = re.compile(rf"\b(?:{'|'.join(map(re.escape, names))})\b")
    numbers = {name: f"\0{index}" for index, name in enumerate(dict.fromkeys(pattern.findall(script)))}
    renamed = [msgspec.structs.replace(item, name=numbers.get(item.name, item.name)) for item in functions]
    return pattern.sub(lambda match: numbers[match[0]], script), renamed


def _check_shards(settings: JobSettings) -> None:
    if not all(isinstance(value, int | None) for value in (settings.shard_count, settings.shuffle_seed)):
        raise UsageError("the shard count and the shuffle seed must be integers")
    _check_range("the shard count", settings.shard_count, 1, MAX_SHARD_COUNT)
    _check_range("the shuffle seed", settings.shuffle_seed, 0, 2**64 - 1)
    if settings.shuffle_seed is not None and not settings.shard_count:
        raise UsageError("--shuffle-seed applies to shards: add --shards")
    if settings.shard_count and (settings.table or settings.bucket_output_by):
        raise UsageError("--shards cannot be combined with --output-format delta or --bucket-output-by")


def _check_range(name: str, value: float | None, minimum: int, maximum: float = math.inf) -> None:
    if value is not None and not minimum <= value <= maximum:
        expected = f"at least {minimum}" if maximum == math.inf else f"from {minimum} to {maximum}"
        raise UsageError(f"{name} is {value}: it must be {expected}")
