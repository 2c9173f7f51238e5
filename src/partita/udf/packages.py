"""Finds the installed distributions on which a function depends."""

import base64
import csv
import functools
import hashlib
import importlib.metadata
import itertools
import os
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import suppress

import xxhash

from partita.model.requirements import normalize_package_name
from partita.udf.modules import find_module_spec

_REQUIREMENT_PATTERN = re.compile(r"([\w.-]+)[^;]*(;\s*python_(full_)?version\W+[\d.\"']+\s*)?")
"""Does not match a requirement of an extra or of another platform."""
_INSTALLER_PATTERN = re.compile(r"^\.\./|^bin/|\.dist-info/|\.pyc$|\.pth$")
"""The files whose content depends on the installer or on the location."""


def find_package_versions(module_names: Iterable[str]) -> dict[str, str]:
    """Returns, by normalized name, the distributions that provide the modules and those that these require."""
    pending = [item.name for item in _find_distributions(module_names)]
    versions = {}
    while pending:
        if (name := normalize_package_name(pending.pop())) in versions or name == "partita":
            continue
        with suppress(importlib.metadata.PackageNotFoundError):
            distribution = importlib.metadata.distribution(name)
            versions[name] = distribution.version
            pending += [match[1] for match in map(_REQUIREMENT_PATTERN.fullmatch, distribution.requires or ()) if match]
    return dict(sorted(versions.items()))


def list_entry_points(module_names: Iterable[str]) -> list[importlib.metadata.EntryPoint]:
    """Returns those of the distributions that provide the modules."""
    return [entry for distribution in _find_distributions(module_names) for entry in distribution.entry_points]


def _find_distributions(module_names: Iterable[str]) -> list[importlib.metadata.Distribution]:
    top_level_names = _select_top_level_names(module_names)
    distributions = importlib.metadata.distributions() if top_level_names else ()
    return [item for item in distributions if top_level_names & _list_top_level_names(item)]


def list_provided_modules(package_names: Iterable[str]) -> set[str]:
    """Returns the top-level modules of these installed distributions."""
    distributions = map(importlib.metadata.distribution, package_names)
    return {name for distribution in distributions for name in _list_top_level_names(distribution)}


def hash_builds(package_names: Iterable[str]) -> dict[str, str]:
    """Returns a digest of the files of each installed distribution, which tells two builds of one version apart."""
    digests = {}
    for name in package_names:
        for distribution in itertools.islice(importlib.metadata.distributions(name=name), 1):
            digests[name] = xxhash.xxh3_64_hexdigest(ascii(sorted(_list_file_hashes(distribution))).encode())
    return digests


def _list_file_hashes(distribution: importlib.metadata.Distribution) -> Iterator[tuple[str, str]]:
    """Takes them from RECORD, and reads only the files that were modified after it."""
    rows = list(csv.reader((distribution.read_text("RECORD") or "").splitlines()))
    directory = str(distribution.locate_file(""))
    record_names = [row[0] for row in rows if row and row[0].endswith(".dist-info/RECORD")]
    installed_ns = max((_read_version(f"{directory}/{name}")[0] for name in record_names), default=0)
    for name, content_hash, size in (row for row in rows if len(row) == 3 and not _INSTALLER_PATTERN.search(row[0])):
        version = _read_version(path := f"{directory}/{name}")
        is_recorded = version[0] <= installed_ns and str(version[1]) == size and content_hash.startswith("sha256=")
        yield name, content_hash if is_recorded else _hash_content(path, version)


def _read_version(path: str) -> tuple[int, int]:
    """Returns the modification time in nanoseconds and the size, or (0, -1) for an absent file."""
    with suppress(OSError):
        return (status := os.stat(path)).st_mtime_ns, status.st_size
    return 0, -1


@functools.cache
def _hash_content(path: str, version: tuple[int, int]) -> str:
    """Has the format of RECORD. version only keys the cache."""
    with suppress(OSError), open(path, "rb") as file:
        return f"sha256={base64.urlsafe_b64encode(hashlib.file_digest(file, 'sha256').digest()).decode().rstrip('=')}"
    return ""


def list_missing_modules(module_names: Iterable[str]) -> tuple[str, ...]:
    """Returns the top-level modules and members of namespaces that this process lacks. Workers may have them."""
    names = (name for name in module_names if _select_top_level_names([name]))
    return tuple(sorted(set(filter(None, map(_find_missing_module, names)))))


def _find_missing_module(module_name: str) -> str | None:
    """Several distributions share a package without code, such as google or nvidia. Imports nothing."""
    for name in itertools.accumulate(module_name.split("."), "{}.{}".format):
        if (spec := find_module_spec(name)) is None:
            return None if name in sys.modules else name
        if spec.submodule_search_locations is None or (spec.origin and _read_version(spec.origin)[1]):
            break
    return None


def _select_top_level_names(module_names: Iterable[str]) -> set[str]:
    return {name.partition(".")[0] for name in module_names} - sys.stdlib_module_names - {"partita"}


def _list_top_level_names(distribution: importlib.metadata.Distribution) -> set[str]:
    """importlib.metadata.packages_distributions takes seconds in a large environment, because it parses each path."""
    text = distribution.read_text("top_level.txt") or distribution.read_text("RECORD") or ""
    return set(re.findall(r"^\w+", text, re.MULTILINE))
