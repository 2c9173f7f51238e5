"""The read-only token, which every request for data must carry."""

import hmac
from collections.abc import Callable, Container

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware


def derive_token(secret: bytes) -> str:
    """All drivers of a storage directory derive the same token, and the token does not reveal the secret."""
    return hmac.digest(secret, b"partita web token", "sha256")[:16].hex()


def create_access_middleware(get_secret: Callable[[], bytes], public_paths: Container[str]) -> Middleware:
    """Sets no cookie, because a browser would send it to other users' ports on the same host too."""

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        secret = get_secret()  # Empty until the driver has read it from storage.
        token = _get_request_token(request)
        is_authorized = secret and token.isascii() and hmac.compare_digest(token, derive_token(secret))
        if not is_authorized and request.path not in public_paths:
            raise web.HTTPUnauthorized(
                text="The token is missing or wrong. Open the address that `partita status` prints.",
                headers={"WWW-Authenticate": 'Bearer realm="Partita"'},
            )
        return await handler(request)

    return check_access


def _get_request_token(request: web.Request) -> str:
    scheme, _, credentials = request.headers.get("Authorization", "").partition(" ")
    return request.query.get("token", credentials if scheme.lower() == "bearer" else "")
