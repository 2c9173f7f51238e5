"""Reads the clock from which a file system takes the times of its files."""

import os
import tempfile
from collections.abc import Collection

from partita.files.interface import ObjectMetadata
from partita.files.posix.metadata import map_entries
from partita.files.posix.versions import build_metadata


def read_clock(directory: str) -> ObjectMetadata:
    """Returns the metadata of a file that this call creates in directory, and removes."""
    with tempfile.TemporaryFile(dir=directory) as file:
        return build_metadata(status := os.stat(file.fileno()), status)


def shares_clock(directories: Collection[str], clock_directory: str) -> bool:
    """Whether all directories are on the file system of clock_directory."""
    device = os.stat(clock_directory).st_dev
    return all(map_entries(lambda directory: os.stat(directory).st_dev == device, directories).values())
