"""Compares a log entry, as a reader decodes it, with what the job's tasks reported."""

import io
from collections.abc import Iterator, Sequence

from partita.model.errors import IntegrityError
from partita.model.table import REJECTED_DIRECTORY, TableFile
from partita.model.task import OutputFile
from partita.storage.delta.actions import decode_entry
from partita.storage.delta.schema import parse_partition_directory

_BLOCK_BYTES = 1 << 20
_Actions = Iterator[tuple[object, ...]]


def check_entry(
    entry: bytes, output_files: Sequence[OutputFile], compared: Sequence[TableFile], removed: Sequence[TableFile]
) -> None:
    """compared are the files that FileChange.file_index refers to, and removed those that the plan removes."""
    if _hash_actions(_decode_actions(entry)) != _hash_actions(_predict_actions(output_files, compared, removed)):
        raise IntegrityError("the table's log entry does not add and remove exactly the files that the tasks reported")


def _decode_actions(entry: bytes) -> _Actions:
    stream = io.BytesIO(entry)
    while lines := stream.readlines(_BLOCK_BYTES):
        content = decode_entry(b"".join(lines), includes_files=True)
        yield from ((action.path, action.deletion_vector) for action in content.removed_files)
        for file in content.added_files:
            old_file = file.deletion_vector and (file.log_path, file.deletion_vector.offset)
            yield old_file, file.size_bytes, file.live_row_count, file.partition_values


def _predict_actions(
    output_files: Sequence[OutputFile], compared: Sequence[TableFile], removed: Sequence[TableFile]
) -> _Actions:
    yield from ((file.log_path, file.deletion_vector) for file in removed if not file.is_rejected)
    for output in output_files:
        if output.row_count and not output.file_changes and output.partition_directory != REJECTED_DIRECTORY:
            yield None, output.size_bytes, output.row_count, parse_partition_directory(output.partition_directory)
        for change in output.file_changes:
            if not (file := compared[change.file_index]).is_rejected:
                yield file.log_path, file.deletion_vector
                if change.vector_offset is not None:
                    live_row_count = file.row_count - change.deleted_row_count
                    vector = (file.log_path, change.vector_offset) if change.deleted_row_count else None
                    yield vector, file.size_bytes, live_row_count, file.partition_values


def _hash_actions(actions: _Actions) -> int:
    return sum(hash(repr(action)) for action in actions)
