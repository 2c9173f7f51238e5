"""Divides an executor's resident memory limit among DuckDB and the Arrow buffers around it."""

from dataclasses import dataclass

MIB = 1 << 20
MAX_TASK_BYTES = 512 * MIB
NOMINAL_TASK_MEMORY_BYTES = 1024 * MIB
"""The tasks of Plan.has_fixed_tasks are sized for this limit, and run as if they had it."""
MAX_BATCH_REDUCTION_COUNT = 3
"""The largest QueryTask.memory_failure_count."""
FALLBACK_FAILURE_COUNT = 2
"""The memory failures from which a task runs Stage.fallback_sql."""
DUCKDB_VECTOR_ROW_COUNT = 2048
_DUCKDB_SORT_ROW_COUNT = 122_880
_INTERPRETER_BYTES = 160 * MIB
"""Resident memory of an idle executor with an open connection."""


@dataclass(frozen=True, slots=True)
class MemoryBudget:
    """The shares add up to less than the limit, because DuckDB allocates some memory outside its own limit."""

    duckdb_bytes: int
    sort_bytes: int
    """Rows that are sorted in memory at once. Sorting holds a second copy of them."""
    query_input_bytes: int
    """Exchange rows that one execution of a stage's SQL receives, unless they share one routing key."""
    prefetch_bytes: int
    """Decoded blocks that one scan of an exchange reads ahead."""
    batch_bytes: int
    write_buffer_bytes: int
    """Encoded bytes that the files of a task may hold back, to write them without a pause."""

    @property
    def max_range_bytes(self) -> int:
        """A key range exceeds query_input_bytes by a few blocks. A larger one is a single key and must spill."""
        return self.query_input_bytes * 5 // 4

    def can_hold_sort_partition(self, row_bytes: float) -> bool:
        """Whether the rows that DuckDB's external sort merges at a time fit in memory, twice over and with slack."""
        return row_bytes * _DUCKDB_SORT_ROW_COUNT <= self.duckdb_bytes / 4

    def can_hold_vector(self, row_bytes: float, max_row_count: int = DUCKDB_VECTOR_ROW_COUNT) -> bool:
        """Whether DuckDB's unit of work, which has a fixed row count, fits in memory with rows of this size."""
        return row_bytes * min(max_row_count, DUCKDB_VECTOR_ROW_COUNT) <= 2 * self.prefetch_bytes


def compute_cache_bytes(slot_count: int, task_memory_bytes: int) -> int:
    """The size limit of a worker's read cache."""
    return slot_count * task_memory_bytes


def divide_memory(memory_limit_bytes: int) -> MemoryBudget:
    # A small limit needs more than the interpreter leaves, and relies on release_freed_memory.
    usable_bytes = max(memory_limit_bytes - _INTERPRETER_BYTES, min(96 * MIB, memory_limit_bytes - 142 * MIB), 48 * MIB)
    return MemoryBudget(
        duckdb_bytes=max(usable_bytes * 2 // 5, min(64 * MIB, usable_bytes)),
        sort_bytes=min(usable_bytes // 7, 1024 * MIB),
        query_input_bytes=min(usable_bytes // 8, 512 * MIB),
        prefetch_bytes=min(usable_bytes // 24, 64 * MIB),
        batch_bytes=min(usable_bytes // 64, 8 * MIB),
        write_buffer_bytes=min(usable_bytes // 13, 128 * MIB),
    )
