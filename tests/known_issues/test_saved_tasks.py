"""Open bugs of the rule that a committed task does not run again."""

import itertools

import pytest

from partita.model.assignment import Assignment, Attempt
from partita.model.errors import StorageUnavailableError
from partita.model.job import TaskManifest
from partita.storage.job_store import JobStore
from partita.worker.assignment_queue import AssignmentQueue
from tests.simulation.client_cache import ClientCache
from tests.simulation.cluster import Cluster
from tests.simulation.faulty_storage import FaultyStorage
from tests.simulation.kernel import Violation
from tests.simulation.schedule import create_world
from tests.support.known_issues import mark_known_issue

HIDDEN_RECORD = mark_known_issue("a cached failed lookup and a cached listing hide the task record", raises=Violation)


@pytest.mark.parametrize(
    ("can_revalidate", "does_attempt_fail", "lookup_seconds", "listing_seconds"),
    [
        *itertools.product((True, False), (True, False), (30.0, 200.0), [0.0]),
        pytest.param(False, True, 30.0, 30.0, marks=HIDDEN_RECORD),
    ],
)
def test_retry_finds_the_record_that_another_mount_committed(
    monkeypatch, can_revalidate, does_attempt_fail, lookup_seconds, listing_seconds
):
    with create_world(0) as world:
        cluster, commit_task, winners = Cluster(world, worker_count=1), JobStore.commit_task, []
        cluster.checker.allows_recomputation = False
        (worker,) = cluster.workers
        worker.storage.mount.cache = cache = ClientCache(world.kernel, lambda kind: None)
        cache.can_revalidate = can_revalidate
        cache.timeouts = dict.fromkeys(cache.timeouts, 0.0) | {
            "negative entry": lookup_seconds,
            "listing": listing_seconds,
        }
        # The commit of another task on this mount would otherwise refresh the listing before the retry.
        monkeypatch.setattr(cache, "invalidate", lambda entry: cache._values.pop(entry, None))
        job_id = cluster.add_job("output", "payload")
        other_store = JobStore(FaultyStorage(world.service, worker.process), job_id)

        def commit_on_both_mounts(store, record):
            if isinstance(record, TaskManifest) and not winners:
                winners.append(record)
                store.count_saved_tasks()
                cluster.checker.check_task_winner(job_id, commit_task(other_store, record).winner)
                if does_attempt_fail:
                    raise StorageUnavailableError("injected")
            return commit_task(store, record)

        monkeypatch.setattr(JobStore, "commit_task", commit_on_both_mounts)
        cluster.wait_until_finished()
        assert winners and cluster.checker.get_last_decision(job_id)["type"] == "published"


def test_worker_recognizes_the_task_that_it_attempted_for_an_earlier_driver():
    started = []
    queue = AssignmentQueue(started.append)
    for attempt_id, task_id, generation in [("old-1", "a", 0), ("new-1", "b", 0), ("new-2", "a", 0), ("new-3", "a", 1)]:
        queue.add_assignment(Assignment(Attempt("job", task_id, generation, attempt_id), None, ""), 0)
    assert [assignment.is_repeated for assignment in started] == [False, False, True, False]
