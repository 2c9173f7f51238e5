"""Answers the requests by which a peer checks that the driver serves its storage directory."""

import asyncio
from collections.abc import Callable
from concurrent.futures import Future

from partita.control.messages import NONCE_TIMEOUT_SECONDS, NonceRequest
from partita.control.threads import start_daemon_call
from partita.storage.cluster import create_nonce, has_nonce, remove_nonce
from partita.storage.interface import Storage

_NONCE_FUNCTIONS: dict[str, Callable[[Storage, str], bool | None]] = {
    "find": has_nonce,
    "create": create_nonce,
    "remove": remove_nonce,
}
_Batch = list[tuple[NonceRequest, Future[bool | None]]]


class NonceService:
    """The requests of one loop iteration share a thread. Starting one blocks the loop until it has got a core."""

    def __init__(self, storage: Storage) -> None:
        self._storage = storage
        self._batch: _Batch = []

    async def answer_request(self, request: NonceRequest) -> bool | None:
        """Returns None if storage fails or does not answer within NONCE_TIMEOUT_SECONDS."""
        if not self._batch:
            asyncio.get_running_loop().call_soon(self._start_batch)
        future: Future[bool | None] = Future()
        self._batch.append((request, future))
        try:
            return await asyncio.wait_for(asyncio.wrap_future(future), NONCE_TIMEOUT_SECONDS) is not False
        except OSError:  # Includes TimeoutError.
            return None

    def _start_batch(self) -> None:
        batch, self._batch = self._batch, []
        start_daemon_call(self._run_batch, batch)

    def _run_batch(self, batch: _Batch) -> None:
        for request, future in batch:
            if future.set_running_or_notify_cancel():
                try:
                    future.set_result(_NONCE_FUNCTIONS[request.action](self._storage, request.nonce))
                except Exception as error:
                    future.set_exception(error)
