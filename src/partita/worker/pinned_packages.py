"""Keeps one job from mixing builds of its functions' packages, or versions of one that its submitter lacks."""

import functools
import json
from collections.abc import Iterable

import xxhash

from partita.model.errors import PermanentTaskError
from partita.model.functions import PythonFunction
from partita.storage.job_store import JobStore
from partita.udf.packages import find_package_versions, hash_builds

_pinned_records: set[tuple[str, str]] = set()
"""The job directories and record names that this executor has compared."""


def pin_package_versions(store: JobStore, functions: Iterable[PythonFunction]) -> None:
    """Call it before a task's commit. The first task of each function records its packages, and the others compare."""
    for function in (item for item in functions if item.missing_modules or item.package_versions):
        record_name = f"packages-{xxhash.xxh3_64_hexdigest(function.name.encode())}"
        if (store.job_directory, record_name) in _pinned_records:
            continue
        packages = _describe_packages(function.missing_modules, tuple(function.package_versions.items()))
        pinned = json.loads(store.commit_adaptive_record(record_name, json.dumps(packages).encode()))
        if names := sorted({name for name, _ in pinned.items() ^ packages.items()}):
            first, second = (json.dumps({name: item.get(name) for name in names}) for item in (pinned, packages))
            raise PermanentTaskError(
                f"function {function.name} has run with the packages {first}, but a worker has {second}. "
                "Give all workers the same build. If you install a package where you submit the job, "
                "it runs only on workers with that version."
            )
        _pinned_records.add((store.job_directory, record_name))


@functools.cache
def _describe_packages(module_names: tuple[str, ...], versions: tuple[tuple[str, str], ...]) -> dict[str, str]:
    """An executor keeps the modules that it has imported, also after an upgrade."""
    all_versions = dict(versions) | find_package_versions(module_names)
    return {name: f"{all_versions[name]}, build {digest}" for name, digest in hash_builds(all_versions).items()}
