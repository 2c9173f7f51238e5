"""Finds the classes and functions of the main program that a function's files, such as a saved model, refer to."""

import re
import sys
from collections.abc import Sequence
from pathlib import Path
from types import FunctionType

_MAIN_MODULE_OPERANDS = (b"c__main__\n", b"\x8c\x08__main__")
"""Pickle's GLOBAL instruction, and the SHORT_BINUNICODE instruction that protocol 4 uses instead."""


def find_pickled_definitions(file_paths: Sequence[Path]) -> dict[str, object]:
    """Searches the bytes, because loading runs code, and joblib and PyTorch embed a pickle in other data."""
    definitions: dict[str, object] = {}
    for path in file_paths:
        try:
            data = path.read_bytes()
        except OSError:  # describe_function_file reports it.
            continue
        if any(operand in data for operand in _MAIN_MODULE_OPERANDS):
            for name, value in vars(sys.modules["__main__"]).copy().items():
                if _is_main_definition(value) and _has_operand(data, name.encode()):
                    definitions[name] = value
    return definitions


def _is_main_definition(value: object) -> bool:
    return isinstance(value, type | FunctionType) and value.__module__ == "__main__"


def _has_operand(data: bytes, name: bytes) -> bool:
    """A dot follows the name of a class that encloses the definition."""
    patterns = (rb"c__main__\n%s[\n.]", rb"(?s)\x8c.%s[\x94.]")
    return any(re.search(pattern % re.escape(name), data) for pattern in patterns)
