"""The pool's periodic check of its running executors."""

from unittest import mock

from partita.worker.pool import ExecutorPool


def test_executor_that_the_failure_of_its_group_stops_is_not_checked():
    """Its descriptors are closed by then, and their numbers may belong to other files."""
    failing_executor, stopped_executor = (mock.Mock(**{"read_resident_bytes.return_value": 2}) for _ in range(2))
    pool = mock.Mock()
    pool._running = {executor: mock.Mock(memory_limit_bytes=1) for executor in (failing_executor, stopped_executor)}
    pool._replace_executor.side_effect = lambda *_: pool._running.clear()
    ExecutorPool._enforce_limits(pool)
    assert [call.args[0] for call in pool._replace_executor.call_args_list] == [failing_executor]
    stopped_executor.trim_log.assert_not_called()
