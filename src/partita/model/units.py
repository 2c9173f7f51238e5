"""Sizes and durations as users write and read them."""

import re

from partita.model.errors import UsageError

_QUANTITY = re.compile(r"\s*([0-9]+(?:\.[0-9]+)?)\s*([A-Za-z]*)\s*")
_SIZE_UNITS = {"": 1, "b": 1} | {
    f"{prefix}{suffix}": base**exponent
    for exponent, prefix in enumerate("kmgt", start=1)
    for suffix, base in (("b", 1000), ("ib", 1024), ("", 1000))
}
_DURATION_UNITS = {"": 1, "s": 1, "m": 60, "h": 3600, "d": 86400}
_MAX_SIZE_BYTES = (1 << 63) - 1


def parse_size(text: str) -> int:
    """As in DuckDB, MB is 1000^2 bytes and MiB is 1024^2."""
    match = _QUANTITY.fullmatch(text)
    if match is None or match[2].lower() not in _SIZE_UNITS:
        raise UsageError(f"invalid size {text!r}: write bytes, or a number with a unit such as 64MB or 2GiB")
    return int(min(float(match[1]) * _SIZE_UNITS[match[2].lower()], _MAX_SIZE_BYTES))


def parse_duration(text: str) -> float:
    """Returns seconds."""
    match = _QUANTITY.fullmatch(text)
    if match is None or match[2].lower() not in _DURATION_UNITS:
        raise UsageError(f"invalid duration {text!r}: write seconds, or a number with a unit such as 30m, 12h or 7d")
    return float(match[1]) * _DURATION_UNITS[match[2].lower()]


def convert_size(size: int | str | None) -> int | None:
    return parse_size(size) if isinstance(size, str) else size


def convert_duration(duration: float | str | None) -> float | None:
    return parse_duration(duration) if isinstance(duration, str) else duration


def format_size(size_bytes: float) -> str:
    for unit, scale in (("TB", 1e12), ("GB", 1e9), ("MB", 1e6), ("kB", 1e3)):
        if size_bytes >= scale:
            return f"{size_bytes / scale:.1f} {unit}"
    return f"{size_bytes:.0f} B"


def format_duration(seconds: float) -> str:
    if seconds < 60:
        return f"{seconds:.1f}s"
    minutes, whole_seconds = divmod(round(seconds), 60)
    return f"{minutes}m{whole_seconds:02}s" if minutes < 60 else f"{minutes // 60}h{minutes % 60:02}m"
