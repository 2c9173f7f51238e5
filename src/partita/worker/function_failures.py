"""Names the function and the input rows of a call that failed or hangs."""

from partita.model.call_record import NO_POSITION
from partita.model.task import QueryTask, Task


def describe_call(function_name: str, positions: tuple[int, int], task: Task) -> str:
    """Rows count from 0, like DuckDB's file_row_number."""
    first, last = (_locate_row(position, task) for position in positions)
    if first is None or last is None:
        return f"function {function_name}"
    if first == last:
        return f"function {function_name} on row {first[1]} of {first[0]}"
    if first[0] == last[0]:
        return f"function {function_name} on rows {first[1]} to {last[1]} of {first[0]}"
    return f"function {function_name} on row {first[1]} of {first[0]} to row {last[1]} of {last[0]}"


def _locate_row(position: int, task: Task) -> tuple[str, int] | None:
    if position == NO_POSITION or not isinstance(task, QueryTask):
        return None
    routing_key, row_index = divmod(position, 1 << 32)
    for split in next(iter(task.file_splits.values()), ()):
        if split.row_group_start <= (group_index := routing_key - split.first_routing_key) < split.row_group_end:
            return split.file.path, sum(split.file.row_group_row_counts[:group_index]) + row_index
    return None
