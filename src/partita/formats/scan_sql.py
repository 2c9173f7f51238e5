"""Builds the SELECT that reads some row groups of a source, with each row's position if the stage asks for it."""

import itertools
from collections.abc import Mapping, Sequence

from partita.formats.file_format import FILE_NUMBER, ROW_NUMBER
from partita.formats.registry import get_format
from partita.ir.quoting import quote_identifier, quote_string, quote_string_list
from partita.model.errors import PermanentTaskError
from partita.model.plan import POSITION_COLUMN, ROW_GROUP_ID_COLUMN, Source
from partita.model.task import FileSnapshot, FileSplit

ROW_INDEX_BITS = 32
_ROW_NUMBER_BITS = 40
_MAX_LIST_LENGTH = 512
_GROUP_NUMBER = "__partita_row_group_number"


def build_scan_sql(
    source: Source, column_names: Sequence[str], splits: Sequence[FileSplit], version_ids: Mapping[int, int] = {}
) -> str:
    """The splits of a Parquet source have paths in the session's VirtualFileSystem.

    ROW_GROUP_ID_COLUMN needs version_ids, which has those of the real files by first routing key.
    """
    splits = [split for split in splits if split.row_group_start < split.row_group_end]
    if ROW_GROUP_ID_COLUMN in column_names and POSITION_COLUMN not in column_names:
        rows_sql = build_scan_sql(source, [*column_names, POSITION_COLUMN], splits, version_ids)
        return f"SELECT * EXCLUDE ({POSITION_COLUMN}) FROM ({rows_sql})"
    if not splits:
        types = {column.name: column.type for column in source.columns}
        types |= {POSITION_COLUMN: "UBIGINT", ROW_GROUP_ID_COLUMN: "UBIGINT"}
        nulls = ", ".join(f"CAST(NULL AS {types[name]}) AS {quote_identifier(name)}" for name in column_names)
        return f"SELECT {nulls} WHERE false"
    groups = _group_splits(source, splits, numbers_rows=POSITION_COLUMN in column_names or ROW_NUMBER in column_names)
    return _build_union([_build_group_sql(source, column_names, group, version_ids) for group in groups])


def check_row_counts(file: FileSnapshot) -> None:
    """Raises PermanentTaskError if two rows would have one position. A text file is checked while it is read."""
    if file.row_groups.row_count >> ROW_INDEX_BITS and max(file.row_group_row_counts) >> ROW_INDEX_BITS:
        raise PermanentTaskError(f"a row group of {file.path}{describe_row_limit()}")
    if file.row_groups.row_count >> _ROW_NUMBER_BITS:
        raise PermanentTaskError(f"{file.path}{describe_row_limit(_ROW_NUMBER_BITS)}")


def describe_row_limit(bit_count: int = ROW_INDEX_BITS) -> str:
    """Returns the text that follows a file's path in an error message."""
    return f" has {1 << bit_count:,} or more rows: divide it"


def list_partial_file_boundaries(splits: Sequence[FileSplit]) -> list[int]:
    """Returns the routing keys that separate each partly read file from its neighbours."""
    pairs = itertools.pairwise(splits)
    return [right.first_routing_key for left, right in pairs if not (is_whole_file(left) and is_whole_file(right))]


def _group_splits(source: Source, splits: Sequence[FileSplit], *, numbers_rows: bool) -> list[list[FileSplit]]:
    """Groups consecutive whole files, because the cost of a UNION ALL grows with the square of its branches."""
    groups = []
    for is_whole, run in itertools.groupby(splits, is_whole_file):
        if is_whole:
            groups += get_format(source.format).group_splits(source, list(run), numbers_rows=numbers_rows)
        else:
            groups += [[split] for split in run]
    return groups


def _build_group_sql(
    source: Source, column_names: Sequence[str], group: Sequence[FileSplit], version_ids: Mapping[int, int]
) -> str:
    first = group[0]
    row_starts = list(itertools.accumulate(first.file.row_group_row_counts, initial=0))
    numbers_rows = POSITION_COLUMN in column_names or ROW_NUMBER in column_names or not is_whole_file(first)
    rows_sql = get_format(source.format).format_scan(source, group, numbers_rows=numbers_rows)
    if POSITION_COLUMN in column_names:
        rows_sql = _add_text_positions(rows_sql, group) if source.is_text else _add_positions(rows_sql, group)
    if ROW_GROUP_ID_COLUMN in column_names:
        first_key = _format_lookup([split.first_routing_key for split in group], FILE_NUMBER, "UBIGINT")
        version_id = _format_lookup([version_ids[split.first_routing_key] for split in group], FILE_NUMBER, "UBIGINT")
        index = f"({POSITION_COLUMN} >> {ROW_INDEX_BITS}) - {first_key}"
        rows_sql = f"(SELECT *, xor({version_id}, {index}) AS {ROW_GROUP_ID_COLUMN} FROM {rows_sql})"
    select_list = ", ".join(
        f"{source.column_expressions.get(name, quote_identifier(name))} AS {quote_identifier(name)}"
        for name in column_names
    )
    sql = f"SELECT {select_list} FROM {rows_sql}"
    if not is_whole_file(first):
        start, end = row_starts[first.row_group_start], row_starts[first.row_group_end]
        sql += f" WHERE {ROW_NUMBER} >= {start} AND {ROW_NUMBER} < {end}"
    return sql


def _add_text_positions(rows_sql: str, group: Sequence[FileSplit]) -> str:
    """A text file is one row group of unknown length."""
    start = _format_lookup([split.first_routing_key << ROW_INDEX_BITS for split in group], FILE_NUMBER)
    path = f"{quote_string_list(split.file.path for split in group)}[{FILE_NUMBER}]"
    error = f"system.main.error({path} || {quote_string(describe_row_limit())})"
    position = f"CASE WHEN {ROW_NUMBER} < {(1 << ROW_INDEX_BITS) - 1} THEN {start} + {ROW_NUMBER} ELSE {error} END"
    return f"(SELECT *, CAST({position} AS UBIGINT) AS {POSITION_COLUMN} FROM {rows_sql})"


def _add_positions(rows_sql: str, group: Sequence[FileSplit]) -> str:
    """Finds each row's group by a division if the groups of every file are equally long, else by a binary search."""
    layouts = [split.file.row_group_row_counts for split in group]
    if all(set(counts[:-1]) <= {max(counts)} for counts in layouts):
        length = _format_lookup([max(counts) or 1 for counts in layouts], FILE_NUMBER)
        start = _format_lookup([split.first_routing_key << ROW_INDEX_BITS for split in group], FILE_NUMBER)
        position = f"{start} + {ROW_NUMBER} + {ROW_NUMBER} // {length} * ({1 << ROW_INDEX_BITS} - {length})"
    else:
        first_numbers, keys, starts = list[int](), list[int](), list[int]()
        for file_number, (split, counts) in enumerate(zip(group, layouts, strict=True), start=1):
            first_numbers.append(len(keys) + 1)
            keys += range(
                split.first_routing_key + split.row_group_start, split.first_routing_key + split.row_group_end
            )
            file_starts = itertools.accumulate(counts, initial=file_number << _ROW_NUMBER_BITS)
            starts += itertools.islice(file_starts, split.row_group_start, split.row_group_end)
        starts.append(1 << 62)  # Ends the search, also if empty row groups make all other starts equal.
        row = f"({FILE_NUMBER}::BIGINT * {1 << _ROW_NUMBER_BITS} + {ROW_NUMBER})"
        rows_sql = f"(SELECT *, {_format_lookup(first_numbers, FILE_NUMBER)} AS {_GROUP_NUMBER} FROM {rows_sql})"
        for bit in reversed(
            range(max(split.row_group_end - split.row_group_start - 1 for split in group).bit_length())
        ):
            candidate = f"{_GROUP_NUMBER} + {1 << bit}"
            if len(group) == 1:  # The search then starts at index 0, so this step meets only odd multiples of its size.
                number = f"(({_GROUP_NUMBER} - 1) >> {bit + 1}) + 1"
                start = _format_lookup([*starts[1 << bit :: 2 << bit], starts[-1]], number)
            else:
                start = _format_lookup(starts, candidate)
            choice = f"if({row} >= {start}, {candidate}, {_GROUP_NUMBER})"
            rows_sql = f"(SELECT * REPLACE ({choice} AS {_GROUP_NUMBER}) FROM {rows_sql})"
        shifts = [(key << ROW_INDEX_BITS) - start for key, start in zip(keys, starts, strict=False)]
        position = f"{row} + {_format_lookup(shifts, _GROUP_NUMBER)}"
    return f"(SELECT *, CAST({position} AS UBIGINT) AS {POSITION_COLUMN} FROM {rows_sql})"


def _format_lookup(values: list[int], number_sql: str, sql_type: str = "BIGINT") -> str:
    if len(set(values)) == 1:
        return f"CAST({values[0]} AS {sql_type})"
    return _format_list_lookup(values, 0, number_sql, sql_type)


def _format_list_lookup(values: list[int], skipped_count: int, number_sql: str, sql_type: str) -> str:
    """DuckDB copies a list constant for each vector, but not one in a branch of a CASE that no row takes."""
    if len(values) <= _MAX_LIST_LENGTH:
        return f"CAST('{values}' AS {sql_type}[])[{number_sql}{f' - {skipped_count}' if skipped_count else ''}]"
    middle = len(values) // 2
    lower = _format_list_lookup(values[:middle], skipped_count, number_sql, sql_type)
    upper = _format_list_lookup(values[middle:], skipped_count + middle, number_sql, sql_type)
    return f"CASE WHEN {number_sql} <= {skipped_count + middle} THEN {lower} ELSE {upper} END"


def _build_union(selects: Sequence[str]) -> str:
    """Nests UNION ALL as a balanced tree, because a chain of a thousand exceeds DuckDB's expression depth limit."""
    if len(selects) == 1:
        return selects[0]
    middle_index = len(selects) // 2
    return f"({_build_union(selects[:middle_index])}) UNION ALL ({_build_union(selects[middle_index:])})"


def is_whole_file(split: FileSplit) -> bool:
    return split.row_group_start == 0 and split.row_group_end == len(split.file.row_group_row_counts)
