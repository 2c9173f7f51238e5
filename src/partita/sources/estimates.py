"""Estimates a source's size and column statistics from a few footers, or from the first rows of a text file."""

import math
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from typing import TypeVar

import duckdb

from partita.duckdb_adapter.databases import use_threads
from partita.duckdb_adapter.error_texts import is_storage_fault
from partita.duckdb_adapter.reader_sql import format_function_call, format_path_list
from partita.ir.types import ScalarType, get_fixed_width
from partita.model import thresholds
from partita.model.identifiers import fold_case
from partita.model.plan import Column

_FOOTER_SAMPLE_SIZE = 3
_TEXT_SAMPLE_ROW_COUNT = 1000
_MAX_CHUNK_COUNT = 20_000
"""Of one footer. DuckDB takes 10 microseconds to list each column chunk."""
_TEXT_COMPRESSION_RATIO = 4
_COMPRESSED_EXTENSIONS = (".gz", ".zst", ".zstd")
_DEFAULT_VARIABLE_WIDTH = 32.0
_DEFAULT_FIXED_WIDTH = 8.0
_MAX_DICTIONARY_INDEX_BITS = 12
_PHYSICAL_WIDTHS = {"BOOLEAN": 1, "INT32": 4, "FLOAT": 4, "BYTE_ARRAY": 4, "FIXED_LEN_BYTE_ARRAY": 16}
_LEAF_STATISTICS_SQL = """
SELECT path_in_schema, min(type), sum(if(column_id = 0, row_group_num_rows, 0)), sum(num_values),
    sum(total_uncompressed_size), sum(num_values - coalesce(stats_null_count, 0)),
    bool_and(contains(encodings, 'DICTIONARY')), bool_or(contains(encodings, 'DELTA_BYTE_ARRAY')),
    avg(greatest(
        coalesce(strlen(stats_min_value), strlen(stats_min), omitted_length)
            + coalesce(strlen(stats_max_value), strlen(stats_max), omitted_length),
        CASE WHEN NOT (min_is_exact AND max_is_exact) THEN 2 * entry_length END
    )) / 2,
    1 + coalesce(
        max(TRY_CAST(stats_max_value AS HUGEINT)) FILTER (is_integer)
            - min(TRY_CAST(stats_min_value AS HUGEINT)) FILTER (is_integer),
        max(TRY_CAST(stats_max_value AS DATE)) FILTER (type = 'INT32') - min(TRY_CAST(stats_min_value AS DATE))
    ),
    2 * count(DISTINCT stats_min_value) > count(*) + 1, count(*), sum(total_compressed_size)
FROM (
    SELECT *,
        -- The bounds are text, and a DECIMAL has the physical type of an integer.
        type IN ('INT32', 'INT64') AND NOT contains(stats_max_value, '.') AS is_integer,
        -- PyArrow omits a longer bound from statistics that it otherwise writes.
        CASE WHEN stats_null_count < num_values THEN least(4096, total_uncompressed_size) END AS omitted_length,
        -- Other writers truncate it. Without a distinct count, n bits per value suggest 2**n dictionary entries.
        total_compressed_size - (data_page_offset - nullif(dictionary_page_offset, 0)) AS index_bytes,
        (total_uncompressed_size - index_bytes)
            / coalesce(nullif(stats_distinct_count, 0), 2 ** least(8 * index_bytes / num_values, 32)) AS entry_length
    FROM ({chunks})
)
GROUP BY path_in_schema ORDER BY path_in_schema ASC
"""

_Item = TypeVar("_Item")


@dataclass(frozen=True)
class SourceEstimate:
    size_bytes: int
    row_count: int
    column_widths: dict[str, float]
    distinct_counts: dict[str, float]
    member_widths: dict[str, dict[str, float]]
    sample_paths: tuple[str, ...]
    row_groups_per_file: float = 1.0


@dataclass(frozen=True)
class _LeafStatistics:
    """The totals of one Parquet leaf column over the sampled footers."""

    path: str
    physical_type: str
    row_count: int
    """Of the row groups in which this is the first leaf, so that the sum over all leaves counts each row once."""
    value_count: int
    encoded_bytes: int
    non_null_count: int
    is_dictionary_encoded: bool
    is_prefix_encoded: bool
    mean_bound_length: float | None
    """The mean length of the row groups' minimum and maximum values."""
    integer_range: int | None
    is_clustered: bool
    """Most row groups have their own minimum, so their small dictionaries say nothing about the whole column."""
    row_group_count: int
    compressed_bytes: int

    def estimate_decoded_bytes(self) -> float:
        decoded_bytes: float = self.value_count * _PHYSICAL_WIDTHS.get(self.physical_type, _DEFAULT_FIXED_WIDTH)
        if self.physical_type == "BYTE_ARRAY" and (self.is_dictionary_encoded or self.is_prefix_encoded):
            # These encodings hide the length of the strings. The bounds serve as samples of them.
            decoded_bytes += self.non_null_count * (self.mean_bound_length or 0)
        return max(decoded_bytes, self.encoded_bytes)

    def estimate_distinct_count(self) -> float | None:
        if self.integer_range is not None:
            return float(self.integer_range)
        bits_per_value = 8 * self.encoded_bytes / max(self.non_null_count, 1)
        if self.is_dictionary_encoded and not self.is_clustered and bits_per_value < _MAX_DICTIONARY_INDEX_BITS:
            return 2**bits_per_value
        return None


def estimate_source(
    connection: duckdb.DuckDBPyConnection,
    file_format: str,
    sizes: Mapping[str, int],
    size_bytes: int,
    columns: Sequence[Column],
    options: Mapping[str, str] | None = None,
    *,
    skips_lost_files: bool = False,
) -> SourceEstimate:
    """sizes has some or all of the files by path, in listing order. size_bytes is the total of all files.

    With skips_lost_files, a storage fault is raised only if no sampled footer is readable.
    """
    widths = {column.name: _get_default_width(column) for column in columns}
    if not sizes:
        return SourceEstimate(0, 0, widths, {}, {}, ())
    # The largest file shows typical rows even if the others are empty. The first and last show a sorted key's range.
    candidates = dict.fromkeys([max(sizes, key=sizes.__getitem__), *_sample_evenly(list(sizes), _FOOTER_SAMPLE_SIZE)])
    sampled_paths = tuple(candidates) if file_format == "parquet" else ()
    footer_paths, leaves = _read_footers(connection, sampled_paths, skips_lost_files)
    if not footer_paths:
        ratio = _TEXT_COMPRESSION_RATIO if next(iter(sizes)).lower().endswith(_COMPRESSED_EXTENSIONS) else 1
        if file_format in ("csv", "json") and options and size_bytes * ratio >= thresholds.MIN_SAMPLED_INPUT_BYTES:
            rows = format_function_call(file_format, format_path_list([next(iter(candidates))]), options)
            lengths = _measure_value_lengths(connection, rows)
            widths |= {
                name: max(width, lengths.get(name, 0))
                for name, width in widths.items()
                if width == _DEFAULT_VARIABLE_WIDTH
            }
        return SourceEstimate(size_bytes, int(size_bytes * ratio / sum(widths.values())) + 1, widths, {}, {}, ())

    sampled_row_count = sum(leaf.row_count for leaf in leaves)
    member_widths = _sum_leaf_widths(leaves, widths.keys(), sampled_row_count)
    widths |= {name: sum(members.values()) for name, members in member_widths.items() if name in widths}
    struct_widths = {c.name: member_widths.get(c.name, {}) for c in columns if c.type.startswith("STRUCT")}
    sampled_bytes = file_bytes = sum(sizes[path] for path in footer_paths)
    if sum(leaf.row_group_count for leaf in leaves) >= _MAX_CHUNK_COUNT:
        sampled_bytes = sum(leaf.compressed_bytes for leaf in leaves) or file_bytes
    row_count = math.ceil(sampled_row_count * size_bytes / sampled_bytes)
    distinct_counts = {
        leaf.path: max(1.0, min(distinct_count, float(row_count)))
        for leaf in leaves
        if leaf.path in widths and (distinct_count := leaf.estimate_distinct_count()) is not None
    }
    row_groups_per_file = max((leaf.row_group_count for leaf in leaves), default=0) / len(footer_paths)
    row_groups_per_file *= file_bytes / sampled_bytes
    return SourceEstimate(
        size_bytes, row_count, widths, distinct_counts, struct_widths, footer_paths, row_groups_per_file
    )


def _measure_value_lengths(connection: duckdb.DuckDBPyConnection, reader_call: str) -> dict[str, float]:
    """Returns the mean bytes of each column's text in the first rows, or nothing if they are invalid."""
    rows = f"(FROM {reader_call} LIMIT {_TEXT_SAMPLE_ROW_COUNT})"
    try:
        cursor = connection.execute(f"SELECT avg(coalesce(strlen(COLUMNS(*)::VARCHAR), 0)) FROM {rows}")
        return {item[0]: length or 0 for item, length in zip(cursor.description, cursor.fetchall()[0], strict=True)}
    except (duckdb.Error, UnicodeDecodeError) as error:
        if isinstance(error, duckdb.Error) and is_storage_fault(error):
            raise
        return {}


def _read_footers(
    connection: duckdb.DuckDBPyConnection, paths: tuple[str, ...], skips_lost_files: bool = False
) -> tuple[tuple[str, ...], list[_LeafStatistics]]:
    """Returns the paths whose statistics DuckDB can decode, and their totals.

    A job may never read the column with an invalid bound, and the snapshot stage reports every damaged file.
    """
    if not paths:
        return (), []
    chunks = (f"(FROM parquet_metadata({format_path_list([path])}) LIMIT {_MAX_CHUNK_COUNT})" for path in paths)
    try:
        with use_threads(connection, len(paths)):  # A footer takes DuckDB about 11 serial round trips.
            rows = connection.execute(_LEAF_STATISTICS_SQL.format(chunks=" UNION ALL ".join(chunks))).fetchall()
    except duckdb.Error as error:
        if is_storage_fault(error) and not skips_lost_files:
            raise
        usable_paths = tuple(
            path for path in paths if len(paths) > 1 and _has_usable_footer(connection, path, skips_lost_files)
        )
        if is_storage_fault(error) and usable_paths in ((), paths):
            raise
        return _read_footers(connection, usable_paths if usable_paths != paths else ())
    return paths, [_LeafStatistics(*row) for row in rows]


def _has_usable_footer(connection: duckdb.DuckDBPyConnection, path: str, skips_lost_files: bool) -> bool:
    try:
        return bool(_read_footers(connection, (path,))[0])
    except duckdb.Error:
        if not skips_lost_files:
            raise
        return False


def _sum_leaf_widths(
    leaves: Sequence[_LeafStatistics], column_names: Collection[str], row_count: int
) -> dict[str, dict[str, float]]:
    """Returns bytes per row by column and first-level member. A column that is not nested has the one member ''."""
    widths: dict[str, dict[str, float]] = {}
    names_by_key = {fold_case(name): name for name in column_names}
    for leaf in leaves if row_count else ():
        column_name, member_name, *_ = [leaf.path, ""] if leaf.path in column_names else [*leaf.path.split(", "), ""]
        members = widths.setdefault(names_by_key.get(fold_case(column_name), column_name), {})
        members[fold_case(member_name)] = (
            members.get(fold_case(member_name), 0) + leaf.estimate_decoded_bytes() / row_count
        )
    return widths


def _sample_evenly(items: Sequence[_Item], sample_size: int) -> Sequence[_Item]:
    if len(items) <= sample_size:
        return items
    return [items[index * (len(items) - 1) // (sample_size - 1)] for index in range(sample_size)]


def _get_default_width(column: Column) -> float:
    is_fixed = any(get_fixed_width(data_type) for data_type in ScalarType if data_type.value == column.type)
    return _DEFAULT_FIXED_WIDTH if is_fixed else _DEFAULT_VARIABLE_WIDTH
