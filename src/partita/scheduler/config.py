"""Limits and thresholds of the scheduler. See docs/internals/scheduling.md, and the journal entries that it links."""

from msgspec.structs import replace

from partita.model.memory import MAX_TASK_BYTES
from partita.model.record import Record

MEBIBYTE = 1 << 20
MAX_SCHEDULER_COUNT = 16
TASK_COST_LOOKUP_COUNT = 100
"""A task's opens, first read, fsync and commit take at most this many lookups' time (journal/machine-scaling.md)."""
_DECODED_BYTES_PER_SECOND = 128 * MEBIBYTE
_CHANGE_RATES = ((0.0004, 750), (0.00015, 3000))
"""The changes per second from each measured duration on. A longer one is mostly a queue, which does not last."""


class SchedulerConfig(Record, frozen=True):
    """Task sizes are in decoded bytes of the columns that a task reads."""

    is_storage_remote: bool = False
    lookup_seconds: float = 0.0
    changes_per_second: int | None = None
    """Of a metadata server that syncs each change serially, including the first open of each file on each mount."""
    min_bundled_task_count: int | None = None
    """If set, the readers of a stage with this many tasks open one bundle in place of the tasks' exchange files."""
    heartbeat_timeout_seconds: float = 10.0
    unresponsive_seconds: float = 2.5
    """A worker that is silent for this long gets no new task, and its attempts are duplicated."""
    history_poll_seconds: float = 5.0
    """How often a running job's decisions are read, to find a cancellation that came without a notification."""

    checkpoint_record_count: int = 500
    slots_per_batched_task: int = 40
    """A worker gets several tasks of a job at once: one for each of this many slots in the job's equal share."""

    min_leased_slot_count: int = 16_384
    """A smaller cluster has one scheduler, and a larger one up to one for each slots_per_scheduler."""
    slots_per_scheduler: int = 4000
    max_single_scheduler_job_count: int = 4
    min_own_scheduler_bytes: int = 1 << 36
    """A job with less input goes to a scheduler that already holds workers."""

    min_backoff_seconds: float = 0.1
    max_backoff_seconds: float = 5.0
    max_task_failures: int = 6
    max_task_input_failures: int = 3
    max_failure_delay_seconds: float = 10.0
    """Once its checks are due, a job with a failed task has this long to publish the runs of its complete scans."""
    max_task_worker_losses: int = 6
    """If the losses of other workers cannot explain them."""
    max_explained_worker_losses: int = 30
    max_set_worker_losses: int = 200
    """Since a set's latest commit. Tasks that all kill their workers would otherwise explain each other's losses."""
    max_task_recomputations: int = 6
    lost_file_seconds: float = 41.0
    """An intermediate file whose read has not succeeded for this long is recomputed, without waiting for an error."""
    file_check_seconds: float = 7.0
    """But only after the driver has tried the same read for this long, while its writes succeeded."""
    quarantine_failure_count: int = 3
    """Consecutive failed attempts after which a worker receives no tasks for a while."""
    min_quarantine_seconds: float = 2.0
    max_quarantine_seconds: float = 300.0

    min_speculation_seconds: float = 1.0
    max_task_seconds: float = 120.0
    """If the median task of a stage takes longer, its tasks are split."""
    min_large_wave_size: int = 128
    """From this many slots under changes_per_second, a fetch is one wave, and its prefetch yields to the key stages."""
    max_prefetched_task_count: int = 1 << 30
    """0 turns the prefetch of a fetch's input off."""
    min_prefix_task_seconds: float = 3.0
    """A task that is expected to be shorter commits no prefix."""

    min_task_bytes: int = MEBIBYTE
    """Below this size a task is not worth starting, even on an idle slot."""
    tail_task_bytes: int = 8 * MEBIBYTE
    """The last tasks of a stage are made smaller, but not smaller than this."""
    min_refresh_task_bytes: int = 20 * MEBIBYTE
    """Each task of a refresh leaves a file in the table. So it writes in one wave, or in tasks of the file size."""
    max_task_bytes: int = MAX_TASK_BYTES
    max_stage_task_count: int = 32_768
    """Tasks grow beyond max_task_bytes rather than exceed this count, rounded up to whole waves."""
    max_reader_task_count: int = 8192
    """The same for tasks that read an exchange, each of which opens hundreds of files."""
    max_grown_task_bytes: int = 5120 * MEBIBYTE
    """But not beyond this size, so that a failure loses little work."""

    min_merge_open_count: int = 10_000
    """An exchange that its consumers can read with fewer opens is never merged. A level's latency costs as much."""
    open_cost_bytes: int = MEBIBYTE // 2
    """What one open and its first reads cost the task itself. sizing/pricing.py adds the wait of all other slots."""
    opens_per_second: int = 12_000
    """What one metadata server sustains at most. storage_measurement.py lowers it for each job."""
    key_bytes_per_second: int = 64 * MEBIBYTE
    """What one task deduplicates or joins."""
    task_cost_open_count: int = 16
    """It prices the file and the manifest of one merge task as this many opens."""
    max_merge_fan_in: int = 256
    """The most files that a merge or compaction task reads. A group reads as many for each of its slots."""
    min_group_slot_count: int = 4
    """Smaller groups save too few opens."""
    max_group_slot_bytes: int = 2048 * MEBIBYTE
    """A group keeps up to this size for each of its slots on local disk, compressed like its exchange."""

    max_unmerged_run_file_count: int = 8
    """The files of more scan tasks are merged before they are retained, because each later reader would open all."""
    max_retained_scan_task_count: int = 512
    """A retained stage has more tasks only if they would exceed their size limit: its merge opens each file often."""
    max_state_bytes: int | None = 1 << 62
    """None is a share of the file system."""

    small_file_bytes: int = 8 * MEBIBYTE
    """Without FILE_SIZE_BYTES, an output directory is compacted only if its files average less than this."""
    max_uncompacted_file_count: int = 16
    """Nor is an output of so few files, which is not worth another step."""
    compacted_file_bytes: int = 64 * MEBIBYTE
    min_linking_task_count: int = 64
    """From this many tasks in a last stage, they link their own files into the output, so that the commit need not."""


def build_config(lookup_seconds: float, is_storage_remote: bool) -> SchedulerConfig:
    """On storage with high latency, a stage's last tasks grow until they compute for as long as they wait."""
    tail_task_bytes = round(lookup_seconds * TASK_COST_LOOKUP_COUNT * _DECODED_BYTES_PER_SECOND)
    tail_task_bytes = max(tail_task_bytes, SchedulerConfig().tail_task_bytes)
    return SchedulerConfig(is_storage_remote, lookup_seconds, tail_task_bytes=tail_task_bytes)


def apply_change_seconds(config: SchedulerConfig, change_seconds: float | None) -> SchedulerConfig:
    """There are few rates, because change_seconds varies fourfold on one server, and should change no layout."""
    rates = (rate for min_seconds, rate in _CHANGE_RATES if (change_seconds or 0) >= min_seconds)
    return replace(config, changes_per_second=next(rates, config.changes_per_second))


def compute_backoff_seconds(failure_count: int, config: SchedulerConfig) -> float:
    return min(config.min_backoff_seconds * 2.0 ** min(failure_count - 1, 32), config.max_backoff_seconds)
