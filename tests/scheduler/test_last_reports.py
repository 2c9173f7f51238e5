"""A worker that leaves a scheduler stays registered until its last reports are read back."""

from partita.model.assignment import Attempt
from partita.model.job import TaskSplit
from partita.scheduler import events
from partita.scheduler.commands import ConfirmRecord
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.scheduler import Scheduler


def test_new_scheduler_awaits_the_confirmation_before_it_knows_the_cluster_size():
    scheduler, record = Scheduler("e2", SchedulerConfig()), TaskSplit("task", 0, b"")
    attempt = Attempt("job", "task", 0, "e1-0", 1, "submission")
    scheduler.handle(events.WorkerJoined("worker", "host", 1, 1 << 30, (attempt,)), 0)
    scheduler.handle(events.WorkerDraining("worker"), 0)
    commands = scheduler.handle(events.AttemptFinished("worker", attempt.attempt_id, record), 0)
    (confirmation,) = (command for command in commands if isinstance(command, ConfirmRecord))
    assert scheduler.is_confirming_last_reports("worker")
    scheduler.handle(events.RecordRead(confirmation, record), 0)
    assert not scheduler.is_confirming_last_reports("worker")
