"""The end of the name of a file that a refresh can reuse: its checksums, and the tag of its row layout.

The manifest has the same checksums, but a task could not afford to read the manifests of all versions.
"""

import re
from typing import NamedTuple

from partita.model.task import OutputFile
from partita.storage.delta.log import DATA_SUFFIX

_PATTERN = re.compile(rf"-([0-9a-f]{{16}})-([0-9a-f]{{16}})-(\w+){re.escape(DATA_SUFFIX)}\Z")


class FileSuffix(NamedTuple):
    checksum: str
    footer_hash: str
    tag: str


def format_file_suffix(file: OutputFile) -> str:
    return f"-{file.checksum}-{file.footer_hash}-{file.tag}{DATA_SUFFIX}" if file.tag else DATA_SUFFIX


def parse_file_suffix(log_path: str) -> FileSuffix:
    """All fields are empty for a file without row identities, or of another program."""
    return FileSuffix(*match.groups()) if (match := _PATTERN.search(log_path)) else FileSuffix("", "", "")
