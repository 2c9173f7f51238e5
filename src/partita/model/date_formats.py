"""Compares the date formats of a source's files, because one file can disprove the guess for another."""

from collections.abc import Iterable

from partita.model.errors import DateFormatError
from partita.model.record import Record


class DateEvidence(Record, frozen=True):
    """What one CSV or JSON file shows about the format of a date or timestamp field."""

    path: str
    field_name: str
    option_name: str
    """The reader option that states the format."""
    fitting_formats: tuple[str, ...]
    """The formats that parse the most texts. For a timestamp they cover only the date."""
    applied_formats: tuple[str, ...]
    """Those of fitting_formats that agree with the values of the job's reader."""
    partial_formats: tuple[str, ...] = ()
    """The other formats that agree with those values and parse all texts but one or 5%, whose rows are dropped."""


def deduplicate_evidence(evidence: Iterable[DateEvidence]) -> tuple[DateEvidence, ...]:
    """Keeps the first of the items that differ only in path."""
    distinct_items: dict[object, DateEvidence] = {}
    for item in evidence:
        distinct_items.setdefault(
            (item.field_name, item.fitting_formats, item.applied_formats, item.partial_formats), item
        )
    return tuple(distinct_items.values())


def check_date_formats(evidence: Iterable[DateEvidence]) -> None:
    """Raises DateFormatError if the texts prove another format than the reader applies.

    Files that prove different formats decide nothing about an ambiguous one. If another file proves the format
    under which the reader drops some rows, those are invalid rows under ignore_errors.
    """
    evidence = deduplicate_evidence(evidence)
    for item in evidence:
        own_formats = set(item.fitting_formats)
        other_formats = [set(other.fitting_formats) for other in evidence if other.field_name == item.field_name]
        if any(other.intersection(item.partial_formats) for other in filter(own_formats.isdisjoint, other_formats)):
            continue
        formats = own_formats.intersection(*filter(own_formats.intersection, other_formats)) or own_formats
        if formats.isdisjoint(item.applied_formats):
            literals = " or ".join(f"'{date_format}'" for date_format in sorted(formats))
            raise DateFormatError(
                f'the dates in column "{item.field_name}" have the format {literals}, but DuckDB would guess another '
                f"for {item.path}, and change or drop them. Pass {item.option_name}, or read the column as VARCHAR "
                "and call strptime."
            )
