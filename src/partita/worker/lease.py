"""Knows which scheduler holds a worker's slots, and which earlier ones still have attempts on it. It does no I/O."""

from collections.abc import Iterable

from partita.model.assignment import Attempt


class Lease:
    """It outlasts an epoch, because the next driver gives each job to the scheduler with the same index."""

    def __init__(self) -> None:
        self.scheduler_index = 0
        """Only this scheduler may start attempts. It counts those of the others as busy slots."""
        self._earlier_indexes: dict[str, int] = {}
        """By the id of each attempt that was running at a move."""

    def move_to(self, scheduler_index: int, attempts: Iterable[Attempt]) -> None:
        for attempt in attempts:
            self._earlier_indexes.setdefault(attempt.attempt_id, self.scheduler_index)
        self.scheduler_index = scheduler_index

    def end_attempt(self, attempt_id: str) -> int:
        """Returns the scheduler that gets the report. If that is not the holder, it must learn of the free slot."""
        return self._earlier_indexes.pop(attempt_id, self.scheduler_index)

    def needs_scheduler(self, scheduler_index: int) -> bool:
        return scheduler_index == self.scheduler_index or scheduler_index in self._earlier_indexes.values()

    def select_attempts(self, scheduler_index: int, attempts: Iterable[Attempt]) -> tuple[Attempt, ...]:
        """Returns those that the hello to this scheduler lists."""
        indexes = self._earlier_indexes
        return tuple(
            item for item in attempts if scheduler_index in (self.scheduler_index, indexes.get(item.attempt_id))
        )
