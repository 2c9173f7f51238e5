"""Requests to S3, configured by the AWS_* variables of this process. Each function takes a URL and raises OSError.

PermissionError stands for every refusal that only the user can repair, and EREMOTEIO for throttling and outages. The
errors of obstore can quote credentials, so only their HTTP status and S3 error code are kept.
"""

import errno
import functools
import math
import os
import re
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from typing import TYPE_CHECKING, Any, NamedTuple, ParamSpec, TypeVar

from partita.files.interface import VersionMismatchError
from partita.model.errors import PlanningError
from partita.model.object_version import ObjectVersion
from partita.model.paths import S3_PREFIX

if TYPE_CHECKING:
    from obstore import ObjectMeta
    from obstore.store import S3Store

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")
_PAGE_LENGTH = 1000
_MAX_RETRY_COUNT = 10
PART_BYTES = 16 << 20
_CONCURRENT_PART_COUNT = 3
_MAX_SMALL_BYTES = 64 << 10
REPLACEMENT_TEXT = "it was replaced by another object"
_CREDENTIAL_VARIABLES = (
    *("AWS_ACCESS_KEY_ID", "AWS_SKIP_SIGNATURE", "AWS_WEB_IDENTITY_TOKEN_FILE"),
    *("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI", "AWS_CONTAINER_CREDENTIALS_FULL_URI"),
)
_ENDPOINT_VARIABLES = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_ENDPOINT = re.compile(r"https?://(?:[\w.-]+|\[[\da-fA-F:.]+\])(?::(\d+))?(?:/[\w./:-]*)?", re.ASCII)
_REFUSALS = {
    # DeleteObjects states the error code of a key with status 200.
    r"code: 40[13] |\(code: AccessDenied\)|Code>(Expired|Invalid)Token<": (
        "access is denied. Check the AWS_* variables and the bucket policy"
    ),
    "redirect without LOCATION|Code>AuthorizationHeaderMalformed<": "the bucket is in another region. Set AWS_REGION",
    "Code>InvalidObjectState<": "the object is archived. Restore it",
    "InvalidCertificate": "the server's certificate is not trusted",
}
"""By a pattern of obstore's message."""
_INVALID_KEY = re.compile(r"empty path segment|illegal character sequence")
_PERMANENT_STATUS = re.compile(r"status code: (400|405|411|413|414|431|501) ")
_TRANSIENT_CODE = re.compile(
    r"<Code>([\w.]*(Throttl|SlowDown|TooManyRequests|Timeout|Internal|Unavailable)\w*|PriorRequestNotComplete"
    r"|(Request|Bandwidth)LimitExceeded|IncompleteBody|BadDigest|XAmzContentSHA256Mismatch|InvalidPart)<"
)
"""These can have the status 400, but result from a rate limit or an outage, as of a bucket's key service, from a slow
or damaged transfer, or from an upload's abort."""
_TIMEOUT = re.compile(r"TimedOut|TimeoutError")
_READ_TIMEOUT_SECONDS = 60
_MAX_RETRY_SECONDS = 50
_CLEANUP_SECONDS = 0.1
OUTAGE_TEXT = "the object store is unavailable"
_CAUSE = re.compile(
    r"(?<=status code: )\d+|(?<=<Code>)[\w.]+|(?<=\(code: )\w+|Connection re\w+|TimedOut|dns error|IncompleteBody"
)


class MissingBucketError(PermissionError):
    """The server at this process's endpoint has no such bucket."""


class _TruncatedResponseError(OSError):
    pass


class _InvalidKeyError(PermissionError):
    pass


class _UnexplainedRefusalError(PermissionError):
    pass


class _LastTimeout(threading.local):
    raised_at = -math.inf
    reason = ""


class ObjectInfo(NamedTuple):
    version: ObjectVersion
    """Its token is the ETag."""
    modified_at: int
    """In whole seconds, because only a listing has more digits."""


class RequestTotals:
    """Of this process. The retries of obstore are not counted."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._count = 0
        self.has_response = False

    def add_requests(self, count: int = 1) -> None:
        with self._lock:
            self._count += count

    def take_count(self) -> int:
        """Returns the number of requests since the previous call."""
        with self._lock:
            count, self._count = self._count, 0
        return count


request_totals = RequestTotals()
_client_process_ids: set[int] = set()
_last_timeout = _LastTimeout()


def _repeat_after_truncation(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """obstore continues the interrupted body of an object, but not that of any other response."""

    @functools.wraps(function)
    def repeat_call(*arguments: _Parameters.args, **options: _Parameters.kwargs) -> _Result:
        for _ in range(_MAX_RETRY_COUNT):
            with suppress(_TruncatedResponseError):
                return function(*arguments, **options)
        return function(*arguments, **options)

    return repeat_call


def get_endpoint() -> str:
    """Returns "" for Amazon S3's default."""
    return next(filter(None, map(os.environ.get, _ENDPOINT_VARIABLES)), "")


def read_info(url: str) -> ObjectInfo:
    try:
        with _send_request(url) as (client, key):
            return _convert_info(client.head(key))
    except _InvalidKeyError:
        if url.isprintable():  # A server may resolve '..'.
            raise
        from partita.files.s3 import any_keys

        return any_keys.read_info(url)
    except _UnexplainedRefusalError:
        read_latest(url, 0, 1)  # Unlike that of HEAD, its response has a body, which names the cause.
        raise OSError(errno.EREMOTEIO, _describe_outage("400"), url) from None  # The cause has ended.


def read_range(url: str, version: ObjectVersion, start: int, end: int) -> memoryview:
    """The range must be inside the object, and not empty. Raises VersionMismatchError."""
    with _send_request(url) as (client, key):
        response = client.get(key, options={"range": (start, end), "if_match": f'"{version.token}"'})
        actual, content = _convert_info(response.meta).version, memoryview(response.bytes())
    if actual != version:  # A server or a cache may ignore If-Match.
        raise VersionMismatchError(url, REPLACEMENT_TEXT)
    if len(content) != end - start:
        raise OSError(errno.EREMOTEIO, f"the response has {len(content)} bytes, expected {end - start}", url)
    return content


def read_latest(url: str, offset: int = 0, max_bytes: int | None = None) -> bytes:
    """Reads whichever version the object has. The result is cut short at its end."""
    with _send_request(url) as (client, key):
        if max_bytes is None:
            return bytes(client.get(key).bytes())[offset:]
        try:
            return bytes(client.get(key, options={"range": (offset, offset + max_bytes)}).bytes())
        except Exception as error:
            if "status code: 416 " not in str(error):
                raise
            return b""


def list_children(directory_url: str) -> tuple[dict[str, ObjectInfo], list[str]]:
    """Returns the objects by name, and the names of the common prefixes."""
    try:
        return _list_with_delimiter(directory_url)
    except _InvalidKeyError:
        from partita.files.s3 import any_keys

        return any_keys.list_children(directory_url)
    except _TruncatedResponseError:
        if (objects := _list_flat_directory(directory_url)) is None:
            raise
        return objects, []


def _list_flat_directory(directory_url: str) -> dict[str, ObjectInfo] | None:
    """Repeats only a truncated page, which needs a listing without a delimiter. Returns None at a subdirectory."""
    objects, previous_name = dict[str, ObjectInfo](), ""
    while page := {n: info for n, info in list_descendants(directory_url, previous_name).items() if n > previous_name}:
        if any("/" in name for name in page):
            return None
        try:  # obstore drops the final slash of a directory's marker.
            empties = {n: read_info(f"{directory_url.rstrip('/')}/{n}") for n in page if not page[n].version.size_bytes}
        except FileNotFoundError:
            return None
        objects |= page | empties
        previous_name = max(page)
    return objects


@_repeat_after_truncation
def _list_with_delimiter(directory_url: str) -> tuple[dict[str, ObjectInfo], list[str]]:
    with _send_request(directory_url) as (client, key):
        result, prefix = client.list_with_delimiter(key), f"{key}/".lstrip("/")
    request_totals.add_requests((len(result["objects"]) + len(result["common_prefixes"])) // _PAGE_LENGTH)
    items = (item for item in result["objects"] if item["path"].startswith(prefix))  # Not the directory's marker.
    objects = {item["path"][len(prefix) :]: _convert_info(item) for item in items}
    return objects, [path[len(prefix) :] for path in result["common_prefixes"]]


@_repeat_after_truncation
def list_descendants(directory_url: str, previous_name: str = "") -> dict[str, ObjectInfo]:
    """Returns one page of the objects whose relative keys sort after previous_name. An empty one may be a marker."""
    with suppress(_InvalidKeyError), _send_request(directory_url) as (client, key):
        prefix = f"{key}/".lstrip("/")
        pages = client.list(key, offset=prefix + previous_name if previous_name else None, chunk_size=_PAGE_LENGTH)
        return {item["path"][len(prefix) :]: _convert_info(item) for item in next(pages, ())}
    from partita.files.s3 import any_keys

    return any_keys.list_descendants(directory_url, previous_name)


def write_object(url: str, content: bytes | Iterator[bytes]) -> None:
    """The object appears whole or not at all. After an error it may exist, or appear at any later time."""
    with _send_request(url, is_upload=not isinstance(content, bytes) or len(content) > _MAX_SMALL_BYTES) as (
        client,
        key,
    ):
        if isinstance(content, bytes):
            client.put(key, content, use_multipart=False)
        else:
            client.put(key, _count_parts(content), chunk_size=PART_BYTES, max_concurrency=_CONCURRENT_PART_COUNT)


def _count_parts(parts: Iterator[bytes]) -> Iterator[bytes]:
    request_totals.add_requests()  # The completion of the upload.
    for part in parts:
        request_totals.add_requests()
        yield part


@_repeat_after_truncation
def delete_object(url: str) -> None:
    with _send_request(url) as (client, key):
        client.delete(key)


def split_url(url: str) -> tuple[str, str]:
    """Returns the bucket and the key."""
    bucket, _, key = url.removeprefix(S3_PREFIX).partition("/")
    if not re.fullmatch(r"[\w.-]+", bucket, re.ASCII):
        raise PlanningError("an s3:// URL must start with the name of one bucket, without wildcards or credentials")
    return bucket, key.rstrip("/")


@contextmanager
def _send_request(url: str, is_upload: bool = False) -> Iterator[tuple["S3Store", str]]:
    """Yields the client and the key. An upload has no read timeout, which would include the time of its transfer."""
    bucket, key = split_url(url)
    client = _create_client(bucket, os.getpid(), is_upload)
    from obstore.exceptions import BaseError

    start_request(url)
    try:
        yield client, key
    except (BaseError, OSError, ValueError) as error:
        request_totals.has_response |= "status code: " in str(error)
        raise translate_error(url, error) from None
    request_totals.has_response = True


def start_request(url: str) -> None:
    """Counts a request. One that cleans up after this thread's timeout fails at once, so that the error is reported."""
    if time.monotonic() - _last_timeout.raised_at < _CLEANUP_SECONDS:
        raise OSError(errno.EREMOTEIO, _last_timeout.reason, url)
    request_totals.add_requests()


def translate_error(url: str, error: Exception) -> Exception:
    """error is one of obstore, or has a message in its format."""
    from obstore.exceptions import PreconditionError

    if getattr(error, "errno", None):  # It is not obstore's.
        return error
    message = str(error)
    cause = ", ".join(dict.fromkeys(_CAUSE.findall(message))) or type(error).__name__
    if "Code>NoSuchBucket<" in message:
        return MissingBucketError(errno.EACCES, f"the bucket does not exist ({cause})", url)
    for pattern, reason in _REFUSALS.items():
        if re.search(pattern, message):
            return PermissionError(errno.EACCES, f"{reason} ({cause})", url)
    if _INVALID_KEY.search(message):
        reason = "its key has an empty component, '.', '..' or a control character. Rename or exclude it"
        return _InvalidKeyError(errno.EACCES, reason, url)
    if _PERMANENT_STATUS.search(message) and not _TRANSIENT_CODE.search(message):
        reason = f"the server refuses the request ({cause}). Check the URL, the AWS_* variables and the bucket's limits"
        return (_UnexplainedRefusalError if cause == "400" else PermissionError)(errno.EACCES, reason, url)
    if isinstance(error, FileNotFoundError) and "NoSuchUpload" not in message:
        return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), url)
    if isinstance(error, PreconditionError):
        return VersionMismatchError(url, REPLACEMENT_TEXT)
    error_type = _TruncatedResponseError if "kind: Body" in message else OSError
    reason = _describe_outage(cause)
    if _TIMEOUT.search(message):
        _last_timeout.raised_at, _last_timeout.reason = time.monotonic(), reason
    return error_type(errno.EREMOTEIO, reason, url)


def _describe_outage(cause: str) -> str:
    endpoint = get_endpoint() or "Amazon S3"  # check_variables has refused one with credentials.
    return f"{os.strerror(errno.EREMOTEIO)}: {OUTAGE_TEXT} ({cause}) at {endpoint}"


@functools.cache
def _create_client(bucket: str, process_id: int, is_upload: bool = False) -> "S3Store":
    try:
        from obstore.store import S3Store
    except ImportError:
        raise PlanningError("s3:// paths need obstore on every node: run pip install 'partita[s3]'") from None
    if _client_process_ids - {process_id}:  # The threads of obstore are gone, so a request would hang.
        raise PlanningError("this process was forked after a request to S3, and can send none. Spawn it instead.")
    check_variables(endpoint := get_endpoint())
    # This overrides the environment, of whose endpoint variables obstore would take an empty one or the last one.
    config: Any = {"aws_endpoint_url_s3": endpoint} if endpoint else {}
    options: Any = {"allow_http": endpoint.startswith("http://"), "timeout": timedelta(seconds=120)}
    # About 6 s of backoff. After that, the scheduler stalls the job and repeats the task.
    retry_config: Any = {"max_retries": _MAX_RETRY_COUNT, "backoff": {"max_backoff": timedelta(seconds=3)}}
    if not is_upload:
        options["read_timeout"] = timedelta(seconds=_READ_TIMEOUT_SECONDS)
        retry_config["retry_timeout"] = timedelta(seconds=_MAX_RETRY_SECONDS)
    _client_process_ids.add(process_id)
    try:
        return S3Store(bucket, config=config, client_options=options, retry_config=retry_config)
    except Exception as error:
        raise PlanningError(f"the AWS_* variables are incomplete or invalid ({type(error).__name__})") from None


def check_variables(endpoint: str) -> None:
    """obstore panics on a value that it cannot put into a URL or a header."""
    has_credentials = any(map(os.environ.get, _CREDENTIAL_VARIABLES))
    if not has_credentials and os.environ.get("AWS_EC2_METADATA_DISABLED", "").lower() == "true":
        raise PlanningError("s3:// paths need AWS_ACCESS_KEY_ID, or AWS_SKIP_SIGNATURE=true for a public bucket")
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_REGION", "AWS_DEFAULT_REGION"):
        if not os.environ.get(name, "").isprintable():
            raise PlanningError(f"{name} contains a line break or another control character")
    match = _ENDPOINT.fullmatch(endpoint)
    if not (match and int(match[1] or 0) < 1 << 16) and any(name in os.environ for name in _ENDPOINT_VARIABLES):
        raise PlanningError(
            "AWS_ENDPOINT_URL must be unset, or have the form https://HOST[:PORT] or http://HOST[:PORT]"
        )


def _convert_info(item: "ObjectMeta") -> ObjectInfo:
    if not item["e_tag"]:
        raise PermissionError(errno.EACCES, "the server states no ETag, so a change would go unnoticed", item["path"])
    return ObjectInfo(ObjectVersion(item["size"], item["e_tag"].strip('"')), int(item["last_modified"].timestamp()))
