"""Decides who may read the web UI and the metrics."""

import base64
import hmac
import ipaddress
from collections.abc import Callable

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware


def create_access_middleware(listen_host: str, get_secret: Callable[[], bytes]) -> Middleware:
    """The secret is optional only for a loopback listener that the request also names as loopback.

    The Host check stops a web page that has rebound its own domain name to the loopback address. A reverse proxy may
    replace Host by the loopback address, so a request that is marked as forwarded needs the secret too.
    """
    is_loopback_listener = _is_loopback(listen_host)

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        is_forwarded = any(name in request.headers for name in (hdrs.FORWARDED, hdrs.X_FORWARDED_FOR))
        is_local = is_loopback_listener and not is_forwarded and _is_loopback(_get_request_host(request))
        secret = get_secret()  # Empty until the driver has read it from storage.
        if not (is_local or (secret and hmac.compare_digest(_get_password(request), secret))):
            raise web.HTTPUnauthorized(
                text="Use the content of the file `secret` in the storage directory as the password or bearer token.",
                headers={"WWW-Authenticate": 'Basic realm="Partita"'},
            )
        return await handler(request)

    return check_access


def _is_loopback(host: str) -> bool:
    try:
        return host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def _get_request_host(request: web.Request) -> str:
    try:
        return request.url.host or ""
    except ValueError:
        return ""


def _get_password(request: web.Request) -> bytes:
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    try:
        if scheme.lower() == "basic":
            return base64.b64decode(credentials, validate=True).partition(b":")[2]
        return credentials.encode("ascii") if scheme.lower() == "bearer" else b""
    except ValueError:
        return b""
