"""Builds the SELECT that reads some row groups of a source, with each row's position if the stage asks for it."""

import itertools
from collections.abc import Sequence

from partita.duckdb_adapter.file_system import PATH_PREFIX_LENGTH
from partita.ir.quoting import quote_identifier
from partita.model.plan import POSITION_COLUMN, Source
from partita.model.task import FileSplit
from partita.sources.reader import format_reader_call

ROW_INDEX_BITS = 32
_VIRTUAL_COLUMNS = frozenset({"file_index", "file_row_number"})
_FILE_INDEX = "__partita_file_index"
_ROW_NUMBER = "__partita_row_number"


def build_scan_sql(source: Source, column_names: Sequence[str], splits: Sequence[FileSplit]) -> str:
    """The splits of a Parquet source have paths in the session's VirtualFileSystem."""
    splits = [split for split in splits if split.row_group_start < split.row_group_end]
    if not splits:
        types = {column.name: column.type for column in source.columns} | {POSITION_COLUMN: "UBIGINT"}
        nulls = ", ".join(f"CAST(NULL AS {types[name]}) AS {quote_identifier(name)}" for name in column_names)
        return f"SELECT {nulls} WHERE false"
    # A text file is one row group of unknown length, which its snapshot records as 0.
    full_row_count = max(count for split in splits for count in split.file.row_group_row_counts) or 1 << ROW_INDEX_BITS
    groups = _group_splits(source, splits, POSITION_COLUMN in column_names, full_row_count)
    return _build_union([_build_group_sql(source, column_names, group, full_row_count) for group in groups])


def list_partial_file_boundaries(splits: Sequence[FileSplit]) -> list[int]:
    """Returns the routing keys that separate each partly read file from its neighbours."""
    pairs = itertools.pairwise(splits)
    return [right.first_routing_key for left, right in pairs if not (_is_whole_file(left) and _is_whole_file(right))]


def _get_irregular_row_counts(split: FileSplit, full_row_count: int) -> tuple[int, ...]:
    """Returns the row counts of all row groups but the file's last, or () if each is full_row_count."""
    row_counts = split.file.row_group_row_counts[:-1]
    return () if row_counts.count(full_row_count) == len(row_counts) else row_counts


def _group_splits(
    source: Source, splits: Sequence[FileSplit], needs_positions: bool, full_row_count: int
) -> list[list[FileSplit]]:
    """Groups consecutive whole files that one reader call can serve."""
    # DuckDB renumbers file_index when a filter on a generated column removes files.
    has_file_index = _has_virtual_columns(source) and not source.generated_column_names

    def can_share_reader(first: FileSplit, second: FileSplit) -> bool:
        if not (_is_whole_file(first) and _is_whole_file(second)):
            return False
        first_layout, second_layout = (_get_irregular_row_counts(split, full_row_count) for split in (first, second))
        return not needs_positions or (has_file_index and first_layout == second_layout)

    groups = [[splits[0]]]
    for split in splits[1:]:
        if can_share_reader(groups[-1][0], split):
            groups[-1].append(split)
        else:
            groups.append([split])
    return groups


def _build_group_sql(
    source: Source, column_names: Sequence[str], group: Sequence[FileSplit], full_row_count: int
) -> str:
    first = group[0]
    row_starts = list(itertools.accumulate(first.file.row_group_row_counts, initial=0))
    expressions = dict(source.column_expressions)
    rows_sql = format_reader_call(source, [split.file.path for split in group])
    if POSITION_COLUMN in column_names or not _is_whole_file(first):
        expressions[POSITION_COLUMN] = _build_position_sql(group, row_starts, full_row_count)
        if _has_virtual_columns(source):
            rows_sql = f"(SELECT *, file_index AS {_FILE_INDEX}, file_row_number AS {_ROW_NUMBER} FROM {rows_sql})"
        else:
            # The group is one file and the connection has one thread, so the window counts rows in file order.
            rows_sql = f"(SELECT *, row_number() OVER () - 1 AS {_ROW_NUMBER} FROM {rows_sql})"
    if source.format == "parquet" and "filename" in source.options:
        name = quote_identifier(source.options["filename"][1:-1].replace("''", "'"))
        rows_sql = f"(SELECT * REPLACE (substr({name}, {PATH_PREFIX_LENGTH + 1}) AS {name}) FROM {rows_sql})"
    select_list = ", ".join(
        f"{expressions.get(name, quote_identifier(name))} AS {quote_identifier(name)}" for name in column_names
    )
    sql = f"SELECT {select_list} FROM {rows_sql}"
    if not _is_whole_file(first):
        start, end = row_starts[first.row_group_start], row_starts[first.row_group_end]
        sql += f" WHERE {_ROW_NUMBER} >= {start} AND {_ROW_NUMBER} < {end}"
    return sql


def _build_position_sql(group: Sequence[FileSplit], row_starts: Sequence[int], full_row_count: int) -> str:
    """No row group has more than full_row_count rows."""
    file_bases = [split.first_routing_key << ROW_INDEX_BITS for split in group]
    list_index = f"CAST({_FILE_INDEX} AS BIGINT) + 1" if len(group) > 1 else "1"
    if _get_irregular_row_counts(group[0], full_row_count):
        offset_sql = _build_row_group_offset_sql(row_starts, group[0].row_group_start, group[0].row_group_end)
    else:
        offset_sql = f"CAST({_ROW_NUMBER} // {full_row_count} * {(1 << ROW_INDEX_BITS) - full_row_count} AS UBIGINT)"
    return f"CAST({file_bases} AS UBIGINT[])[{list_index}] + {offset_sql} + CAST({_ROW_NUMBER} AS UBIGINT)"


def _build_row_group_offset_sql(row_starts: Sequence[int], start_index: int, end_index: int) -> str:
    """Returns a binary search for the amount that turns a row number into a position within the file."""
    if end_index - start_index == 1:
        return f"CAST({(start_index << ROW_INDEX_BITS) - row_starts[start_index]} AS UBIGINT)"
    middle_index = (start_index + end_index) // 2
    lower_sql = _build_row_group_offset_sql(row_starts, start_index, middle_index)
    upper_sql = _build_row_group_offset_sql(row_starts, middle_index, end_index)
    return f"CASE WHEN {_ROW_NUMBER} < {row_starts[middle_index]} THEN {lower_sql} ELSE {upper_sql} END"


def _build_union(selects: Sequence[str]) -> str:
    """Nests UNION ALL as a balanced tree, because a chain of a thousand exceeds DuckDB's expression depth limit."""
    if len(selects) == 1:
        return selects[0]
    middle_index = len(selects) // 2
    return f"({_build_union(selects[:middle_index])}) UNION ALL ({_build_union(selects[middle_index:])})"


def _is_whole_file(split: FileSplit) -> bool:
    return split.row_group_start == 0 and split.row_group_end == len(split.file.row_group_row_counts)


def _has_virtual_columns(source: Source) -> bool:
    """False for a text format, and if a stored or hive column hides one of _VIRTUAL_COLUMNS."""
    names = {column.name.lower() for column in source.columns}
    if "file_row_number" in source.options and "file_row_number" in source.generated_column_names:
        names.discard("file_row_number")
    return source.format == "parquet" and names.isdisjoint(_VIRTUAL_COLUMNS)
