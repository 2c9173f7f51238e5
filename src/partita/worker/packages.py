"""Reads the versions of the installed packages, which can change while a worker runs."""

import functools
import importlib.metadata
import os
import sys
from collections.abc import Collection
from contextlib import suppress

from partita.model.errors import UnmetRequirementError
from partita.model.requirements import PYTHON_NAME, PYTHON_VERSION, Environment, Requirements, normalize_package_name

_SEARCH_PATH = sys.path[0 if sys.flags.safe_path else 1 :]
"""That of a new executor, which lacks the directory of the main program. A function may change sys.path."""


def read_installation_times() -> tuple[int, ...]:
    """Returns a value that changes when a package is installed, upgraded or removed."""
    times = []
    for directory in _SEARCH_PATH:
        with suppress(OSError):  # sys.path has entries that do not exist.
            times.append(os.stat(directory).st_ctime_ns)
    return tuple(times)


def read_installed_versions() -> dict[str, str]:
    """Returns Environment.versions. Of two installations of a package, the one that an import finds counts."""
    versions = {PYTHON_NAME: PYTHON_VERSION}
    for distribution in importlib.metadata.distributions(path=_SEARCH_PATH):
        if (entry := _read_name_and_version(distribution)) is not None:
            versions.setdefault(*entry)
    return versions


def find_providing_packages(module_names: Collection[str]) -> set[str]:
    """Returns the normalized names of the packages that provide one of these top-level modules."""
    names_by_module = importlib.metadata.packages_distributions()
    return {normalize_package_name(name) for key in module_names for name in names_by_module.get(key, ()) if name}


def check_requirements(requirements: Requirements) -> None:
    """Raises UnmetRequirementError unless the packages on disk have the required versions now."""
    if requirements.versions and (unmet := _list_unmet(requirements, read_installation_times())):
        raise UnmetRequirementError(f"the worker lacks {', '.join(unmet)}, which the task's functions need")


@functools.lru_cache
def _list_unmet(requirements: Requirements, installation_times: tuple[int, ...]) -> list[str]:
    """installation_times only keys the cache."""
    versions = {PYTHON_NAME: PYTHON_VERSION}
    for name, _ in requirements.versions:
        for distribution in importlib.metadata.distributions(name=name, path=_SEARCH_PATH):
            if (entry := _read_name_and_version(distribution)) is not None:
                versions.setdefault(*entry)
    return requirements.list_unmet(Environment(versions, resources=dict(requirements.resources)))


def _read_name_and_version(distribution: importlib.metadata.Distribution) -> tuple[str, str] | None:
    """Returns None for metadata that an installer is writing, or has left incomplete."""
    with suppress(OSError, TypeError, UnicodeError):
        fields = distribution.metadata
        if "Name" in fields and "Version" in fields:
            return normalize_package_name(fields["Name"]), fields["Version"]
    return None
