"""A distributed recursion on the real scheduler and commit protocol, with a fault at each attempt in turn."""

import re
from collections import Counter
from pathlib import Path

import duckdb
import pytest
from msgspec.structs import replace

from partita.client.request import JobRequest
from partita.execution.exchange import reader
from partita.model import recursion
from partita.model.errors import PermanentTaskError
from partita.model.settings import JobSettings
from partita.optimizer.recursion import distribute_recursions, localize_recursions
from partita.scheduler import events
from partita.scheduler.graph.iterations import LoopSets
from partita.scheduler.graph.task_set import TaskSet
from tests.planner.tables import scale_sources
from tests.support.in_process_cluster import InProcessCluster
from tests.support.oracle import assert_matches_duckdb

COMPONENTS = re.findall(r"(?s)```sql\n(.*?)```", (Path(__file__).parents[2] / "docs/reference/scripts.md").read_text())[
    1
]
ENDLESS = """COPY (WITH RECURSIVE walk(n) AS (SELECT a FROM 'edges/*.parquet' UNION ALL SELECT n FROM walk) FROM walk)
    TO 'output' (FORMAT parquet)"""
SETTINGS = JobSettings(bucket_count=2, uses_state=False)


class FaultyCluster(InProcessCluster):
    """Injects one fault, at the attempt with this index."""

    def __init__(self, directory, fault=None, attempt_index=0):
        super().__init__(directory, attempt_index)
        self.task_ids = []
        self._fault, self._attempt_index = fault, attempt_index

    def _run_attempt(self, start):
        self.task_ids.append(start.assignment.attempt.task_id)
        super()._run_attempt(start)

    def _draw_fault(self):
        return self._fault if len(self.task_ids) - 1 == self._attempt_index else None


@pytest.fixture(autouse=True)
def write_edges(tmp_path, monkeypatch):
    """Paths of four nodes, which take four iterations. The planner takes them for a large input."""
    monkeypatch.chdir(tmp_path)
    Path("edges").mkdir()
    duckdb.execute("COPY (SELECT range AS a, range + 1 AS b FROM range(40) WHERE range % 4 < 3) TO 'edges/0.parquet'")
    monkeypatch.setattr(reader, "_TAIL_CACHE_BYTES", 0)  # A cached file would hide its loss.
    scale_sources(monkeypatch, lambda source: 10**9)


def run_components(cluster, name):
    script = COMPONENTS.replace("'output'", f"'{Path(name).absolute()}'")
    status = cluster.run_request(JobRequest(script, SETTINGS))
    assert assert_matches_duckdb(script, Path(name).absolute()) == 40
    return status


def test_search_for_unneeded_files_is_not_cubic_in_the_iterations(tmp_path, monkeypatch):
    """With UNION, each iteration reads all earlier ones."""
    calls, is_consumed = [], TaskSet.is_consumed
    monkeypatch.setattr(TaskSet, "is_consumed", lambda self, depth: calls.append(depth) or is_consumed(self, depth))
    anchor = "SELECT min(a) FROM 'edges/*.parquet' GROUP BY a % 2"
    query = f"WITH RECURSIVE t(n) AS ({anchor} UNION SELECT n + 2 FROM t WHERE n < 60) FROM t"
    script = f"COPY ({query}) TO '{tmp_path}/output' (FORMAT parquet)"
    monkeypatch.setattr(distribute_recursions, "_has_small_inputs", lambda root, context: False)
    status = FaultyCluster(tmp_path / "storage").run_request(JobRequest(script, SETTINGS))
    assert assert_matches_duckdb(script, tmp_path / "output") == 62
    assert any(stage.name.endswith("-iteration30") for stage in status.stages)
    assert len(calls) < 5 * 30**2


def test_iterations_read_the_invariant_exchange_without_writing_it_again(tmp_path):
    stages = run_components(FaultyCluster(tmp_path / "storage"), "output").stages
    later_stages = [stage for stage in stages if "-iteration" in stage.name]
    assert {stage.name.rpartition("-")[2] for stage in later_stages} == {"iteration2", "iteration3", "iteration4"}
    assert not [stage for stage in later_stages if "scan" in stage.description or "distinct" in stage.description]


@pytest.mark.parametrize("fault", ["takeover", "crash after commit", "lost file", "damaged file"])
def test_fault_at_any_attempt_leaves_the_result_exact(tmp_path, fault):
    run_components(cluster := FaultyCluster(tmp_path / "storage"), "output")
    for index in range(len(cluster.task_ids)):
        faulty_cluster = FaultyCluster(tmp_path / f"storage{index}", fault, index)
        run_components(faulty_cluster, f"output{index}")
        if fault == "takeover":
            assert set(Counter(faulty_cluster.task_ids).values()) == {1}, "a committed task ran again"


class SurvivingCluster(FaultyCluster):
    """Its workers keep their attempts across a takeover."""

    _attempts = ()

    def _start_scheduler(self):
        starts = list(self._attempts)
        super()._start_scheduler()
        self._attempts = starts
        for index, event in enumerate(list(self._events)):
            if isinstance(event, events.WorkerJoined):
                attempts = tuple(start.assignment.attempt for start in starts if start.worker_id == event.worker_id)
                self._events[index] = replace(event, running_attempts=attempts)


def test_new_driver_adopts_the_running_attempts_of_a_later_iteration(tmp_path):
    run_components(cluster := FaultyCluster(tmp_path / "storage"), "output")
    index = next(index for index, task_id in enumerate(cluster.task_ids) if "-iteration3" in task_id)
    run_components(cluster := SurvivingCluster(tmp_path / "storage2", "takeover", index), "output2")
    assert [task_id for task_id, count in Counter(cluster.task_ids).items() if count > 1] == []


def test_graph_is_rebuilt_if_a_recomputed_iteration_ends_the_recursion(tmp_path, monkeypatch):
    """Ties can make the recomputation of a lost file return no row. The later iterations then must not count."""
    count_rows, append_iteration = LoopSets.count_rows, LoopSets.append_iteration
    cluster, loops = FaultyCluster(tmp_path / "storage"), []

    def lose_files(loop):
        if loop not in loops:
            loops.append(loop)
        if len(loops) == 1 and len(loop.iterations) == 2:
            for path in Path(cluster.storage.directory).rglob("*.exchange"):
                path.unlink()
        return append_iteration(loop)

    def count_no_rows(loop, index):
        return 0 if loops == [loop] and index < len(loop.iterations) - 1 else count_rows(loop, index)

    monkeypatch.setattr(LoopSets, "append_iteration", lose_files)
    monkeypatch.setattr(LoopSets, "count_rows", count_no_rows)
    run_components(cluster, "output")
    assert len(loops) == 2


@pytest.mark.parametrize("row_count", [None, 10**9], ids=["one task", "distributed"])
def test_endless_recursion_fails_at_the_limit(tmp_path, monkeypatch, row_count):
    monkeypatch.undo()
    monkeypatch.chdir(tmp_path)
    scale_sources(monkeypatch, lambda source: row_count)
    monkeypatch.setattr(recursion, "MAX_ITERATION_COUNT", 5)
    monkeypatch.setattr(localize_recursions, "MAX_LOCAL_ITERATION_COUNT", 5)
    cluster = FaultyCluster(tmp_path / "storage")
    with pytest.raises(PermanentTaskError, match="the recursive CTE walk has not ended after 5 iterations"):
        cluster.run_request(JobRequest(ENDLESS, SETTINGS))
    assert not Path("output").exists()
    cluster.run_request(JobRequest(ENDLESS.replace("n FROM walk", "n + 10 FROM walk WHERE n < 40"), SETTINGS))
