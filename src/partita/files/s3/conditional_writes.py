"""Decides whether a server may hold a Delta log, whose safety rests on uploads with If-None-Match, and on their abort.

A probe alone proves nothing: SeaweedFS passes it, but a paused request can replace the winner.
"""

import errno
import re
import time
from contextlib import suppress
from urllib.parse import urlsplit

from partita.files.s3 import client, revocable_requests
from partita.model.errors import PlanningError

_AMAZON_HOST = re.compile(r"(.+\.)?s3([.-].+)?\.amazonaws\.com(\.cn)?")
_RETRY_DELAYS_SECONDS = (0.1, 0.3, 1.0, 3.0)
_TIMEOUT_SECONDS = 30


def check_conditional_writes(probe_url: str) -> None:
    """probe_url is a key that no other process uses. Raises PlanningError and OSError."""
    endpoint = client.get_endpoint()
    client.write_object(probe_url, b"first")
    try:
        upload = revocable_requests.start_upload(probe_url, b"second")
        try:
            is_kept = not revocable_requests.complete_upload(upload, None)
        finally:
            revocable_requests.abort_upload(upload)
    finally:
        with suppress(OSError):
            client.delete_object(probe_url)
    is_amazon = not endpoint or _AMAZON_HOST.fullmatch(urlsplit(endpoint).hostname or "")
    if not is_amazon and (name := _read_server_name(endpoint)) != "MinIO":
        problem = f"its server, {name or 'which states no name'}, is not known to honor conditional writes"
    elif not is_kept:
        problem = "its server ignores If-None-Match"
    else:
        return
    raise PlanningError(
        f"cannot write a table to {endpoint or 'S3'}: {problem}, so two jobs could commit one version. "
        "Use Amazon S3, MinIO or a mounted file system."
    )


def _read_server_name(endpoint: str) -> str:
    """obstore does not expose the Server header. This request has no credentials, so it is usually refused."""
    import http.client
    import urllib.error
    import urllib.request

    for delay_seconds in _RETRY_DELAYS_SECONDS:
        with suppress(OSError, http.client.HTTPException):
            try:
                response = urllib.request.urlopen(
                    urllib.request.Request(endpoint, method="HEAD"), timeout=_TIMEOUT_SECONDS
                )
            except urllib.error.HTTPError as error:
                response = error
            with response:
                if response.status < 500 and response.status != 429:
                    return str(response.headers.get("Server", ""))
        time.sleep(delay_seconds)
    raise OSError(errno.EREMOTEIO, client.OUTAGE_TEXT, endpoint)
