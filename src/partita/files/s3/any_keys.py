"""Lists and describes keys that are no valid paths for obstore, which rejects a whole page for one of them."""

import errno
from typing import Any

from partita.files.s3.client import ObjectInfo
from partita.files.s3.revocable_requests import send_request
from partita.model.object_version import ObjectVersion

_INVALID_NAMES = ("", ".", "..")


def list_children(directory_url: str) -> tuple[dict[str, ObjectInfo], list[str]]:
    """Like client.list_children. A name of _INVALID_NAMES would lead to another directory, so it raises EACCES."""
    objects, names = dict[str, ObjectInfo](), list[str]()
    with send_request(directory_url) as (botocore_client, location):
        prefix = f"{location['Key']}/".lstrip("/")
        paginator = botocore_client.get_paginator("list_objects_v2")
        for page in paginator.paginate(Bucket=location["Bucket"], Prefix=prefix, Delimiter="/"):
            objects |= _convert_objects(page, prefix)
            names += [item["Prefix"][len(prefix) : -1] for item in page.get("CommonPrefixes", ())]
    for name in {*objects, *names}.intersection(_INVALID_NAMES):
        reason = f"it has the key or prefix {f'{prefix}{name}/'!r}, which no path can name. Rename or remove that"
        raise PermissionError(errno.EACCES, reason, directory_url)
    return objects, names


def list_descendants(directory_url: str, previous_name: str) -> dict[str, ObjectInfo]:
    """Like client.list_descendants."""
    with send_request(directory_url) as (botocore_client, location):
        prefix = f"{location['Key']}/".lstrip("/")
        start = prefix + previous_name
        page = botocore_client.list_objects_v2(Bucket=location["Bucket"], Prefix=prefix, StartAfter=start)
    return _convert_objects(page, prefix)


def read_info(url: str) -> ObjectInfo:
    with send_request(url) as (botocore_client, location):
        response = botocore_client.head_object(**location)
    return _convert_info(response | {"Size": response["ContentLength"]})


def _convert_info(item: Any) -> ObjectInfo:
    return ObjectInfo(ObjectVersion(item["Size"], item["ETag"].strip('"')), int(item["LastModified"].timestamp()))


def _convert_objects(page: Any, prefix: str) -> dict[str, ObjectInfo]:
    return {
        item["Key"][len(prefix) :]: _convert_info(item)
        for item in page.get("Contents", ())
        if item["Key"] != prefix  # The directory's marker.
    }
