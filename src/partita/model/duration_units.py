"""Compares the units of a source's Arrow durations, which Parquet stores and DuckDB reads as plain integers."""

from collections.abc import Iterable

from partita.model.errors import DurationUnitError
from partita.model.record import Record


class DurationField(Record, frozen=True):
    path: str
    field_path: tuple[str, ...]
    """As in FieldUsage.paths."""
    unit: str
    """Several if field_path has several durations, such as the keys and values of a map."""


def deduplicate_durations(fields: Iterable[DurationField]) -> tuple[DurationField, ...]:
    """Keeps one of the fields that differ only in path."""
    return tuple({(field.field_path, field.unit): field for field in fields}.values())


def check_duration_units(fields: Iterable[DurationField]) -> None:
    first_fields: dict[tuple[str, ...], DurationField] = {}
    for field in fields:
        if field.unit != (first := first_fields.setdefault(field.field_path, field)).unit:
            raise DurationUnitError(
                f'column "{".".join(field.field_path)}" is a duration in {first.unit} in {first.path}, but in '
                f"{field.unit} in {field.path}, and DuckDB reads both as integers without a unit. "
                "Read the files of each unit with a separate reader, and scale their values."
            )
