"""Restricts a source to the hive partitions that can satisfy a condition."""

from collections.abc import Mapping, Sequence

import msgspec

from partita.ir.engine import Engine
from partita.ir.quoting import quote_string
from partita.ir.sampling import select_files
from partita.model.errors import PlanningError
from partita.model.plan import InputFile, Source
from partita.sources.hive import get_hive_path, parse_partitions

_NULL_SPELLINGS = ("", "null", "__hive_default_partition__")
"""Whether these mean NULL depends on the type. Their partitions are kept, and the scan's own filter decides."""
_SAMPLE_FILE_COUNT = 3


def list_partition_columns(source: Source, listing: Sequence[InputFile]) -> list[str]:
    keys = (
        {key.lower() for key in parse_partitions(get_hive_path(listing[0]))}
        if "hive_types" in source.options
        else set()
    )
    return [name for name in source.generated_column_names if name.lower() in keys]


def select_partitions(
    engine: Engine,
    source: Source,
    listing: Sequence[InputFile],
    aliases: Mapping[str, str],
    condition: str,
) -> tuple[Source, tuple[InputFile, ...]]:
    """aliases maps the names in condition to partition columns. One file stays even if no partition matches."""
    directories = {get_hive_path(file).rpartition("/")[0] for file in listing}
    values = {directory: _read_values(directory, aliases) for directory in directories}
    candidates = [row for row in set(values.values()) if all(value.lower() not in _NULL_SPELLINGS for value in row)]
    types = {column.name: column.type for column in source.columns}
    columns = ", ".join(
        f"CAST(url_decode(texts[{index}]) AS {types[name]}) AS {alias}"
        for index, (alias, name) in enumerate(aliases.items(), start=1)
    )
    rows = f"unnest({quote_string(msgspec.json.encode(candidates).decode())}::JSON::VARCHAR[][]) AS t(texts)"
    try:
        sql = f"SELECT texts FROM (SELECT texts, {columns} FROM {rows}) WHERE ({condition}) IS NOT TRUE"
        excluded = {tuple(row) for (row,) in engine.run_statement(sql)}
    except PlanningError:
        excluded = set()  # The condition may fail only on rows that another one removes. A task finds that out.
    indexes = [
        index for index, file in enumerate(listing) if values[get_hive_path(file).rpartition("/")[0]] not in excluded
    ]
    source, files = select_files(source, listing, indexes or [0])
    return msgspec.structs.replace(
        source, sample_paths=tuple(file.path for file in files[:_SAMPLE_FILE_COUNT] if source.sample_paths)
    ), files


def _read_values(directory: str, aliases: Mapping[str, str]) -> tuple[str, ...]:
    partitions = {key.lower(): value for key, value in reversed(parse_partitions(f"{directory}/").items())}
    return tuple(partitions.get(name.lower(), "") for name in aliases.values())
