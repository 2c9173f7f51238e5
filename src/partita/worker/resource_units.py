"""Gives each attempt distinct units of the worker's named resources, such as GPUs."""

import argparse
import os
from collections.abc import Collection, Mapping, Sequence

from partita.model.errors import UsageError
from partita.model.resources import Resources, check_resources

Units = frozenset[tuple[str, int]]
"""Pairs of a resource's name and an index below its count."""
_GPU_NAME = "gpu"
_DEVICES_VARIABLE = "CUDA_VISIBLE_DEVICES"


def add_resource_option(parser: argparse.ArgumentParser, description: str) -> None:
    parser.add_argument("--resource", action="append", metavar="NAME=COUNT", help=description)


def parse_resources(texts: Sequence[str] | None) -> dict[str, int]:
    """Raises UsageError for an invalid value of --resource."""
    counts: dict[str, int] = {}
    for text in texts or ():
        name, _, count = text.partition("=")
        if name in counts or not (count.isascii() and count.isdigit()):
            raise UsageError(f"--resource is {text!r}: write NAME=COUNT, such as gpu=8, once for each name")
        counts[name] = int(count)
    return dict(check_resources(counts))


def format_resource_arguments(counts: Mapping[str, int]) -> list[str]:
    return [f"--resource={name}={count}" for name, count in counts.items()]


class ResourceUnits:
    def __init__(self, counts: Mapping[str, int]) -> None:
        self.counts = dict(counts)
        gpu_count, devices = counts.get(_GPU_NAME, 0), os.environ.get(_DEVICES_VARIABLE)
        self._devices = list(map(str, range(gpu_count))) if devices is None else list(filter(None, devices.split(",")))
        if len(self._devices) < gpu_count:
            raise UsageError(f"--resource is gpu={gpu_count}, but {_DEVICES_VARIABLE} is {devices!r}")

    def choose_units(self, resources: Resources, held_units: Units, preferred: Sequence[Units]) -> Units | None:
        """Returns the first of preferred that fits, or else the lowest free indexes, or None if too few are free."""
        names = sorted(name for name, count in resources for _ in range(count))
        for units in preferred:
            if sorted(name for name, _ in units) == names and units.isdisjoint(held_units):
                return units
        chosen = []
        for name, count in resources:
            units_of_name = ((name, index) for index in range(self.counts.get(name, 0)))
            chosen += [unit for unit in units_of_name if unit not in held_units][:count]
        return frozenset(chosen) if len(chosen) == len(names) else None

    def format_variables(self, units: Collection[tuple[str, int]]) -> dict[str, str]:
        """Returns the environment variables of an attempt that holds units. Without a GPU unit, it sees no device."""
        variables = {}
        for name in self.counts:
            indexes = sorted(index for unit_name, index in units if unit_name == name)
            variables[f"PARTITA_RESOURCE_{name.upper()}"] = ",".join(map(str, indexes))
            if name == _GPU_NAME:
                variables[_DEVICES_VARIABLE] = ",".join(self._devices[index] for index in indexes)
        return variables
