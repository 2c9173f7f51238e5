import selectors
import socket
from contextlib import ExitStack
from types import SimpleNamespace

from partita.driver.selector import WorkerThrottlingSelector


def test_client_is_reported_by_each_poll_and_workers_take_turns(monkeypatch):
    monkeypatch.setattr("partita.driver.selector._POLL_SECONDS", -1.0)
    with WorkerThrottlingSelector() as selector, ExitStack() as stack:
        client, *workers = (stack.enter_context(end).fileno() for _ in range(24) for end in socket.socketpair())
        for descriptor in (client, *workers):
            selector.register(descriptor, selectors.EVENT_WRITE)
        selector.worker_turns.update(dict.fromkeys(workers, 0))
        rounds = [{key.fd for key, _ in selector.select(0)} for _ in range(3)]
    assert all(client in descriptors and len(descriptors) == 17 for descriptors in rounds)
    assert set().union(*rounds) == {client, *workers}


def test_client_is_reported_by_the_next_poll_although_workers_still_wait(monkeypatch):
    with WorkerThrottlingSelector() as selector, ExitStack() as stack:
        client, *workers = (stack.enter_context(end).fileno() for _ in range(40) for end in socket.socketpair())
        for descriptor in (client, *workers):
            selector.register(descriptor, selectors.EVENT_WRITE)
        selector.worker_turns.update(dict.fromkeys(workers, 0))
        rounds = []
        for now in (1.0, 1.01, 1.051):
            monkeypatch.setattr("partita.driver.selector.time", SimpleNamespace(monotonic=lambda now=now: now))
            rounds.append({key.fd for key, _ in selector.select(0)})
    assert [client in descriptors for descriptors in rounds] == [True, False, True]
    assert len(set().union(*rounds)) == 1 + 3 * 16
