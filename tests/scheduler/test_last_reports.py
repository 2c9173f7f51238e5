"""A worker whose lease has moved still reports its attempts to the earlier scheduler."""

from partita.model.assignment import Attempt, QueueState
from partita.model.job import TaskSplit
from partita.scheduler import events
from partita.scheduler.commands import ConfirmRecord
from partita.scheduler.config import SchedulerConfig
from partita.scheduler.scheduler import Scheduler
from tests.scheduler import plans
from tests.scheduler.fake_cluster import FakeCluster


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


def test_draining_worker_gets_attempts_only_once_its_lease_returns_and_only_for_its_free_slots(tmp_path):
    cluster = FakeCluster(tmp_path)
    cluster.submit_job(plans.build_scan_plan())
    ended, running = (Attempt("other", "task", 0, f"e1-{index}", 1, "submission") for index in range(2))
    cluster.send_event(events.WorkerJoined("worker", "host", 3, 1 << 30, (ended,), is_draining=True))
    assert not cluster.running
    cluster.send_event(events.LeaseReturned("worker", (running,), QueueState((), (running.attempt_id,))))
    cluster.run_to_set("stage0")
    assert len(cluster.running) == 2
