"""Requests to S3 that another process can keep from taking effect later. They raise the errors of files.s3.client.

A write is a multipart upload, which can be aborted. A deletion cannot, so its signature expires instead. obstore
exposes no upload id, so botocore sends these requests, with the same variables.
"""

import errno
import functools
import math
import os
import ssl
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from email.utils import parsedate_to_datetime
from typing import Any, NamedTuple

from partita.files.s3 import client
from partita.model.errors import PlanningError
from partita.model.object_version import ObjectVersion
from partita.model.record import Record

_TIMEOUT_SECONDS = 20
_MAX_ATTEMPT_COUNT = 3
_DEFAULT_REGION = "us-east-1"
_FILE_PROVIDER_NAMES = ("boto-config", "ec2-credentials-file")


class Upload(Record, frozen=True):
    url: str
    upload_id: str
    part_tag: str
    """The ETag of its only part."""


class SignedDeletion(NamedTuple):
    url: str
    signed_url: str
    """It has the access key, so it must enter no record and no message."""
    expires_at: float
    """Unix time on the server's clock."""


def start_upload(url: str, content: bytes) -> Upload:
    """The object is unchanged until complete_upload."""
    with send_request(url) as (botocore_client, location):
        upload_id = botocore_client.create_multipart_upload(**location)["UploadId"]
    try:
        with send_request(url) as (botocore_client, location):
            part = botocore_client.upload_part(**location, UploadId=upload_id, PartNumber=1, Body=content)
    except OSError as error:
        with suppress(OSError):
            abort_upload(Upload(url, upload_id, ""))
        raise _replace_absence(error) from None
    return Upload(url, upload_id, part["ETag"])


def complete_upload(upload: Upload, replaced_version: ObjectVersion | None) -> bool:
    """Returns False if the object does not have replaced_version, or exists although that is None.

    That may be due to this call's own request. After an error the upload may complete at any time until its abort.
    """
    condition = {"IfMatch": f'"{replaced_version.token}"'} if replaced_version else {"IfNoneMatch": "*"}
    parts = {"Parts": [{"PartNumber": 1, "ETag": upload.part_tag}]}
    try:
        with send_request(upload.url) as (botocore_client, location):
            botocore_client.complete_multipart_upload(
                **location, UploadId=upload.upload_id, MultipartUpload=parts, **condition
            )
    except FileExistsError:
        return False
    except OSError as error:
        raise _replace_absence(error) from None
    return True


def abort_upload(upload: Upload) -> None:
    """Afterwards the upload has completed, or never will."""
    with suppress(FileNotFoundError), send_request(upload.url) as (botocore_client, location):
        botocore_client.abort_multipart_upload(**location, UploadId=upload.upload_id)


def sign_deletion(url: str, valid_seconds: float) -> SignedDeletion:
    """The signature has this machine's time, which may be behind the server's."""
    valid_seconds = math.ceil(valid_seconds + max(read_server_time(url) - time.time(), 0))
    with send_request(url) as (botocore_client, location):
        signed_url = botocore_client.generate_presigned_url("delete_object", location, valid_seconds)
    return SignedDeletion(url, signed_url, time.time() + valid_seconds)


def send_deletion(deletion: SignedDeletion, version: ObjectVersion) -> None:
    """Amazon S3 deletes only that version, but MinIO any."""
    from botocore.awsrequest import AWSRequest
    from botocore.httpsession import URLLib3Session
    from botocore.utils import get_environ_proxies

    request = AWSRequest("DELETE", deletion.signed_url, {"If-Match": f'"{version.token}"'}).prepare()
    session = URLLib3Session(
        _find_ca_file() or True, proxies=get_environ_proxies(deletion.signed_url), timeout=_TIMEOUT_SECONDS
    )
    with suppress(FileExistsError, FileNotFoundError), send_request(deletion.url):
        if (status := session.send(request).status_code) >= 300:
            raise _build_error(deletion.url, status, "")


def read_server_time(url: str) -> float:
    """Returns Unix time, rounded down to a second. The object may be absent."""
    with send_request(url) as (botocore_client, location):
        try:
            response = botocore_client.head_object(**location)
        except botocore_client.exceptions.ClientError as error:
            if (response := error.response)["ResponseMetadata"]["HTTPStatusCode"] != 404:
                raise
    return parsedate_to_datetime(response["ResponseMetadata"]["HTTPHeaders"]["date"]).timestamp()


def _find_ca_file() -> str | None:
    """Returns SSL_CERT_FILE or the system's certificates, which obstore trusts. botocore has a bundle of its own."""
    return ssl.get_default_verify_paths().cafile


def _replace_absence(error: OSError) -> OSError:
    is_absent = isinstance(error, FileNotFoundError)
    return OSError(errno.EAGAIN, "the upload has ended, or its object is gone", error.filename) if is_absent else error


@contextmanager
def send_request(url: str) -> Iterator[tuple[Any, dict[str, str]]]:
    """Yields the client, and the arguments that name the object."""
    bucket, key = client.split_url(url)
    botocore_client = _create_client(os.getpid())
    from botocore.exceptions import BotoCoreError, ClientError

    client.start_request(url)
    try:
        yield botocore_client, {"Bucket": bucket, "Key": key}
    except ClientError as error:
        status, code = error.response["ResponseMetadata"]["HTTPStatusCode"], error.response["Error"].get("Code", "")
        raise _build_error(url, status, code) from None
    except BotoCoreError as error:
        raise client.translate_error(url, Exception(f"<Code>{type(error).__name__}</Code>")) from None


def _build_error(url: str, status: int, code: str) -> Exception:
    if status == 412 or code == "PreconditionFailed":
        return FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), url)
    if status == 404 and code in ("NoSuchUpload", "NoSuchKey", "404", ""):
        return FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), url)
    return client.translate_error(url, Exception(f"status code: {status} <Code>{code}</Code>"))


@functools.cache
def _create_client(process_id: int) -> Any:
    """Like obstore, it reads no profile and no file in ~/.aws, and asks for a role only without an access key."""
    try:
        import botocore.config
        import botocore.session
    except ImportError:
        raise PlanningError("a table in S3 needs botocore on every node: run pip install 'partita[s3]'") from None
    client.check_variables(endpoint := client.get_endpoint())
    fixed_values = {"profile": None, "config_file": os.devnull, "credentials_file": os.devnull}
    session = botocore.session.Session({name: (None, None, value, None) for name, value in fixed_values.items()})
    for name in _FILE_PROVIDER_NAMES:
        session.get_component("credential_provider").remove(name)
    is_unsigned = os.environ.get("AWS_SKIP_SIGNATURE", "").lower() == "true"
    config = botocore.config.Config(
        signature_version=botocore.UNSIGNED if is_unsigned else "s3v4",
        s3={"addressing_style": "path"},
        defaults_mode="legacy",
        connect_timeout=_TIMEOUT_SECONDS,
        read_timeout=_TIMEOUT_SECONDS,
        retries={"mode": "standard", "total_max_attempts": _MAX_ATTEMPT_COUNT},
        request_checksum_calculation="when_required",
    )
    region = os.environ.get("AWS_REGION") or os.environ.get("AWS_DEFAULT_REGION") or _DEFAULT_REGION

    def set_signing_region(request: Any, **_: object) -> None:
        request.context.setdefault("signing", {})["region"] = region

    if endpoint:  # region_name must be a host name, which a private server's region need not be.
        session.register("before-sign.s3", set_signing_region)
    try:
        return session.create_client(
            "s3",
            region_name=_DEFAULT_REGION if endpoint else region,
            endpoint_url=endpoint or None,
            aws_access_key_id=os.environ.get("AWS_ACCESS_KEY_ID") or None,
            aws_secret_access_key=os.environ.get("AWS_SECRET_ACCESS_KEY") or None,
            aws_session_token=os.environ.get("AWS_SESSION_TOKEN") or None,
            verify=_find_ca_file() or True,
            config=config,
        )
    except Exception as error:
        raise PlanningError(f"the AWS_* variables are incomplete or invalid ({type(error).__name__})") from None
