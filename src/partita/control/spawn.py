"""Starts a module of this package as a child process. Imports little, because every run waits for it."""

import os
import subprocess
import sys
from collections.abc import Mapping, Sequence
from typing import Any


def build_module_command(module_name: str, arguments: Sequence[str]) -> list[str]:
    """-P keeps modules in the working directory from shadowing those that the child imports."""
    return [sys.executable, "-P", "-m", module_name, *arguments]


def start_module(
    module_name: str, arguments: Sequence[str], variables: Mapping[str, str], **options: Any
) -> subprocess.Popen[bytes]:
    """Runs `python -m module_name` with additional environment variables. options are those of subprocess.Popen."""
    return subprocess.Popen(build_module_command(module_name, arguments), env={**os.environ, **variables}, **options)
