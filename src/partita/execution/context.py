"""The resources, file names and counters of one task attempt."""

import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from pathlib import Path

from partita.execution.io_buffers import BUFFER_BYTES
from partita.model.memory import MemoryBudget, divide_memory

_SORT_OVERHEAD_BYTES = 24 << 20
"""What DuckDB's external sort allocates outside its limit, however small that is."""


@dataclass(slots=True)
class TaskCounters:
    """Mutable totals of a running attempt. Another thread may read them at any time to report progress."""

    input_bytes: int = 0
    shuffle_read_bytes: int = 0
    shuffle_write_bytes: int = 0
    output_bytes: int = 0
    files_created: int = 0
    files_opened: int = 0
    progress_bytes: int = 0
    """Decoded bytes that have passed through the task. Increases for as long as the attempt makes progress."""
    expected_progress_bytes: int = 0
    """An estimate of the final value of progress_bytes."""
    expected_row_count: float = 0.0
    """Of the task's first exchange."""


def limit_progress(share: float) -> float:
    """Keeps rising toward 1 if the estimate of the total was too low."""
    return 0.9 * share if share <= 1 else 1 - 0.1 / share


@dataclass(slots=True)
class TaskContext:
    """What an executor gives to one attempt."""

    job_directory: Path
    file_prefix: str
    """Start of every file path that the attempt creates, relative to job_directory. Unique to the attempt."""
    memory_limit_bytes: int
    """Limit on the resident memory of the executor process."""
    spill_directory: Path
    """An existing local directory that no other running executor uses."""
    counters: TaskCounters = field(default_factory=TaskCounters)
    cache_directory: Path | None = None
    """The worker's read cache, if the attempt uses it."""
    is_cache_writable: bool = False
    counts_cache_hits: bool = False
    memory_failure_count: int = 0
    """The number of earlier attempts on these rows that ran out of memory. Each makes decoded batches smaller."""
    has_small_duckdb_limit: bool = False
    """DuckDB allocates memory beside its limit, for which the smallest tasks have no room. References need less."""
    has_repeated_map_keys: bool = False
    """Set when DuckDB has rejected such a map, before the task starts again on a slower path."""
    umask: int = 0
    """The mode bits that no file of the attempt may have."""
    is_prefix_requested: Callable[[], bool] = bool
    """Whether the attempt should end after its current query."""
    local_directory: Path | None = None
    """Set for a load of a group, which writes its exchange files there."""
    upload_directory: Path | None = None
    """A local directory that replaces job_directory for output files, which are then uploaded to an object store."""
    report_input_consumed: Callable[[], object] = bool
    """Called once only the writes, checks and commit of the result remain."""
    is_syncing: bool = field(default=False, init=False)
    """Every byte of the output or exchange files is written, and the attempt waits for their fsync and verification."""
    last_read_path: str | None = field(default=None, init=False)
    """The Parquet file that was decoded last, and so is the first suspect after an error."""
    read_times: dict[str, float] = field(default_factory=dict, init=False)
    """The value of time.monotonic after the latest read of each Parquet input file, by path."""
    allocated_paths: list[str] = field(default_factory=list, init=False)
    """Every result of allocate_file_path, so that the files of a failed attempt can be removed."""
    hot_key_values: dict[int, str] = field(default_factory=dict, init=False)
    """The value of each key in TaskResult.hot_key_rows."""
    buffer_permits: threading.Semaphore = field(init=False)
    """Shared by the attempt's instances of DurableFileWriter."""

    def __post_init__(self) -> None:
        self.buffer_permits = threading.Semaphore(self.budget.write_buffer_bytes // BUFFER_BYTES)

    @property
    def budget(self) -> MemoryBudget:
        budget = divide_memory(self.memory_limit_bytes)
        small_limit_bytes = min(budget.duckdb_bytes * 2 // 3, budget.duckdb_bytes - _SORT_OVERHEAD_BYTES)
        return replace(budget, duckdb_bytes=small_limit_bytes) if self.has_small_duckdb_limit else budget

    @property
    def progress(self) -> float:
        """The estimated share of the task that is done. The scheduler takes 1 to mean is_syncing."""
        if self.is_syncing:
            return 1.0
        if not self.counters.expected_progress_bytes:
            return 0.0
        return limit_progress(self.counters.progress_bytes / self.counters.expected_progress_bytes)

    @contextmanager
    def report_syncing(self) -> Iterator[None]:
        self.is_syncing = True
        try:
            yield
        finally:
            self.is_syncing = False

    def allocate_file_path(self, suffix: str, prefix: str = "") -> str:
        """Returns a new path relative to job_directory, such as "PREFIX-0.parquet", and counts the file as created.

        The parent directory of file_prefix exists before the attempt starts. An attempt never creates it, so that a
        late attempt cannot undo the job's cleanup.
        """
        self.counters.files_created += 1
        path = f"{prefix}{self.file_prefix}-{len(self.allocated_paths)}{suffix}"
        self.allocated_paths.append(path)
        return path

    def get_output_path(self, path: str) -> Path:
        return (self.upload_directory or self.job_directory) / path

    def get_local_path(self, index: int) -> Path:
        """An ExchangeFile is local if its path is absolute."""
        assert self.local_directory is not None
        return self.local_directory / f"{self.file_prefix}-{index}.exchange"
