"""What a task needs of a worker, and what a worker offers."""

import re
import sys
from collections.abc import Iterable

from partita.model.functions import PythonFunction
from partita.model.record import Record
from partita.model.resources import Resources

PYTHON_NAME = "Python"
"""Names the interpreter among the packages. No normalized package name has a capital letter."""
PYTHON_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"


class Environment(Record, frozen=True):
    """What a worker's executors can load."""

    versions: dict[str, str] = {}
    """By normalized package name or PYTHON_NAME."""
    outdated_names: frozenset[str] = frozenset()
    """Packages that executors import at their start, and that have been replaced on disk since."""
    resources: dict[str, int] = {}
    """The number of units of each named resource."""


class Requirements(Record, frozen=True, cache_hash=True):
    versions: tuple[tuple[str, str], ...] = ()
    """Sorted pairs of a key of Environment.versions and its value."""
    resources: Resources = ()

    def list_unmet(self, environment: Environment) -> list[str]:
        """Returns a description of each requirement that environment does not meet."""
        unmet = [
            f"the resource {name}={count} (it has {environment.resources.get(name, 'none')})"
            for name, count in self.resources
            if environment.resources.get(name, 0) < count
        ]
        for name, version in self.versions:
            if (installed_version := environment.versions.get(name)) != version:
                unmet.append(f"{name} {version} (it has {installed_version or 'none'})")
            elif name in environment.outdated_names:
                unmet.append(f"{name} {version} (it has loaded an earlier installation, so restart it)")
        return unmet


def collect_requirements(functions: Iterable[PythonFunction]) -> Requirements:
    """A task calls one function at a time, so its functions share their units."""
    versions: set[tuple[str, str]] = set()
    resources: set[tuple[str, int]] = set()
    for function in functions:
        versions |= {(PYTHON_NAME, function.python_version), *function.package_versions.items()}
        resources.update(function.resources)
    return Requirements(tuple(sorted(versions)), tuple(dict(sorted(resources)).items()))


def normalize_package_name(name: str) -> str:
    """Applies PEP 503."""
    return re.sub(r"[-_.]+", "-", name).lower()
