"""Lets a submission wait for an outage of S3, as its job would."""

import functools
import logging
import time
from collections.abc import Callable
from typing import Concatenate, ParamSpec

from partita.client.request import JobRequest
from partita.client.watchdog import check_not_abandoned
from partita.control.threads import Result
from partita.files.s3 import client
from partita.model.errors import StorageUnavailableError
from partita.storage.posix import PosixStorage

_Parameters = ParamSpec("_Parameters")
_Submit = Callable[Concatenate[PosixStorage, JobRequest, _Parameters], Result]
_RETRY_SECONDS = 1.0
_logger = logging.getLogger(__name__)


def repeat_during_outage(submit: _Submit[_Parameters, Result]) -> _Submit[_Parameters, Result]:
    """A server that has never answered this process may have a wrong address, so its error is raised at once."""

    @functools.wraps(submit)
    def repeat_call(
        storage: PosixStorage, request: JobRequest, /, *arguments: _Parameters.args, **options: _Parameters.kwargs
    ) -> Result:
        deadline = None
        while True:
            try:
                return submit(storage, request, *arguments, **options)
            except StorageUnavailableError as error:
                if client.OUTAGE_TEXT not in str(error) or not client.request_totals.has_response:
                    raise
                if deadline is None:
                    deadline = time.monotonic() + request.stall_timeout_seconds
                    _logger.warning("warning: planning is stalled: %s", error)
                if time.monotonic() + _RETRY_SECONDS >= deadline:
                    raise
            time.sleep(_RETRY_SECONDS)
            check_not_abandoned()

    return repeat_call
