"""Finds the hive partition keys of a listing. DuckDB itself decodes the values and infers their types."""

import re
from collections.abc import Sequence
from urllib.parse import unquote

from partita.ir.quoting import quote_identifier, quote_string

_SPELLED_TYPES = ("DECIMAL(38, 15)", "TIMESTAMPTZ", "BOOLEAN")
_EXACT_TYPES = {"DATE": "TIMESTAMP"} | {
    f"{sign}{name}": "DECIMAL(38, 15)" for sign in ("", "U") for name in ("TINYINT", "SMALLINT", "INTEGER", "BIGINT")
}
"""For the stored types to which a cast would round the key, a type that holds both."""
_EXACT_TEXTS = {
    "BIGINT": re.compile(r"\s*[+-]?\d+\s*"),
    "DATE": re.compile(r"\s*\d{4}[^:]*|-?infinity"),
    "TIMESTAMP": re.compile(r"\s*\d{4}[\d/-]*([ T][\d:]+(\.\d{1,6}0*)?(Z| UTC|\+[0:]+)?)?\s*|-?infinity"),
}
"""By detected type, the texts of a key that keep their meaning. DuckDB also reads 0x1F as 31, and 26-01-02 as 0026."""
_SEPARATOR = re.compile(r"[/\\]")


class StoredKeyError(ValueError):
    """A file stores a column with the name of a hive key, and with another value."""


def parse_partitions(path: str) -> dict[str, str]:
    """Returns the key=value directories of a file's path. The first value of a repeated key counts."""
    partitions: dict[str, str] = {}
    for component in _SEPARATOR.split(path)[:-1]:
        key, _, value = component.partition("=")
        if key and component.count("=") == 1 and "?" not in component and "\n" not in component:
            partitions.setdefault(key, value)
    return partitions


def find_changed_value(key: str, detected_type: str, paths: Sequence[str]) -> str | None:
    """Returns a value of key that the cast to detected_type would change."""
    if (pattern := _EXACT_TEXTS.get(detected_type)) is None:
        return None
    values = (unquote(parse_partitions(path).get(key, "NULL")) for path in paths)
    texts = (value for value in values if value.upper() not in ("", "NULL", "__HIVE_DEFAULT_PARTITION__"))
    return next((text for text in texts if not pattern.fullmatch(text)), None)


def format_key_mismatch(key: str, escaped_value: str, stored_type: str) -> str:
    """Returns the condition that the stored column named key has a value, and another one than the directory's."""
    name, value = quote_identifier(key), quote_string(unquote(escaped_value))
    if escaped_value == "__HIVE_DEFAULT_PARTITION__":  # Hive also writes an empty string there.
        return f"{name}::VARCHAR != ''"
    # A text file has no types, and may spell month=01 as 1.
    equalities = [f"TRY_CAST({name} AS {item}) = TRY_CAST({value} AS {item})" for item in _SPELLED_TYPES]
    is_equal = " OR ".join(equalities)
    if stored_type != "VARCHAR":
        is_equal = f"{name} = TRY_CAST({value} AS {stored_type})"
    if exact_type := _EXACT_TYPES.get(stored_type):
        is_equal = f"{name} = TRY_CAST({value} AS {exact_type})"
    if stored_type in ("DATE", "VARCHAR") and re.fullmatch(r"\d{8}", escaped_value):
        is_equal += f" OR {name} = try_strptime({value}, '%Y%m%d')::DATE::{stored_type}"
    # The reader evaluates != on statistics and dictionaries, so equal text needs no cast.
    is_candidate = f"{name} != {value}" if stored_type == "VARCHAR" else f"{name} IS NOT NULL"
    return f"{is_candidate} AND ({is_equal}) IS NOT TRUE"


def select_representative_paths(paths: Sequence[str]) -> list[str]:
    """Returns the first path and each path that shows a new set of keys or a new value, in order."""
    seen: set[object] = set()
    representatives = []
    previous_directory = None
    for path in paths:
        directory = path.rpartition("/")[0]
        if directory == previous_directory:
            continue
        previous_directory = directory
        partitions = parse_partitions(path)
        features = {frozenset(partitions), *partitions.items()}
        if not features <= seen:
            seen |= features
            representatives.append(path)
    return representatives
