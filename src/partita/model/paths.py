"""The functions of os.path, for a path that may be the URL of an object. Such a URL is absolute."""

import os

S3_PREFIX = "s3://"


def is_object_url(path: str) -> bool:
    return path.startswith(S3_PREFIX)


def is_absolute_path(path: str) -> bool:
    return path.startswith(("/", S3_PREFIX))


def join_path(directory: str, path: str) -> str:
    return path if is_object_url(path) else os.path.join(directory, path)


def normalize_path(path: str) -> str:
    if is_object_url(path):
        return S3_PREFIX + os.path.normpath(path.removeprefix(S3_PREFIX))
    return os.path.normpath(path)


def make_absolute_path(path: str) -> str:
    return normalize_path(path) if is_object_url(path) else os.path.abspath(path)
