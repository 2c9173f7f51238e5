"""A burst of storage proofs, as when all workers connect to a new driver."""

import asyncio
from unittest import mock

from partita.control.messages import NonceRequest
from partita.driver import nonces
from partita.storage.cluster import create_nonce
from partita.storage.mount import initialize_storage
from partita.storage.posix import PosixStorage


def answer_requests(storage, names):
    async def gather_answers():
        service = nonces.NonceService(storage)
        return await asyncio.gather(*(service.answer_request(NonceRequest(name)) for name in names))

    with mock.patch.object(nonces, "NONCE_TIMEOUT_SECONDS", 60):
        return asyncio.run(gather_answers())


def test_simultaneous_requests_share_a_thread_and_get_their_own_answers(tmp_path):
    initialize_storage(str(tmp_path))
    storage = PosixStorage(str(tmp_path))
    names = [storage.generate_token() for _ in range(100)]
    for name in names[::2]:
        create_nonce(storage, name)
    with mock.patch.object(nonces, "start_daemon_call", wraps=nonces.start_daemon_call) as start_call:
        assert answer_requests(storage, names) == [True, False] * 50
    assert start_call.call_count == 1


def test_storage_error_is_no_evidence_of_another_directory(tmp_path):
    storage = PosixStorage(str(tmp_path / "unmounted"))
    assert answer_requests(storage, [storage.generate_token(), storage.generate_token()]) == [None, None]
