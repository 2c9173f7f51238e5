"""For a table in an object store, an attempt writes and checks its files on the local disk, then uploads them.

A file's key has its checksums, which are known only once it is complete.
"""

import errno
import shutil
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import xxhash
from msgspec.structs import replace

from partita.execution.context import TaskContext
from partita.execution.spill import build_disk_error, translate_spill_errors
from partita.files.s3 import client
from partita.files.streams import open_stream
from partita.model.errors import LocalDiskError, PermanentTaskError, StorageUnavailableError
from partita.model.plan import TableSink
from partita.model.task import CompactionTask, OutputFile, Task, TaskResult
from partita.storage.delta.entry import name_table_file
from partita.storage.delta.object_publish import derive_commit_id, get_version_url

_BUFFER_BYTES = 64 << 20
_MAX_THREAD_COUNT = 16


def run_and_upload(
    run_task: Callable[[], TaskResult], task: Task, sink: TableSink, submission_id: str, context: TaskContext
) -> TaskResult:
    """Returns once the object store has every output file of the result."""
    commit_id = derive_commit_id(submission_id)

    def transfer_files(transfer: Callable[[OutputFile, str, TaskContext], None], files: Sequence[OutputFile]) -> None:
        urls = [f"{get_version_url(sink, commit_id)}/{name_table_file(file, commit_id)}" for file in files]
        thread_count = min(1 + _BUFFER_BYTES // max((file.size_bytes for file in files), default=1), _MAX_THREAD_COUNT)
        try:
            with ThreadPoolExecutor(thread_count) as pool:
                list(pool.map(transfer, files, urls, [context] * len(files)))
        except OSError as error:
            if not str(error.filename).startswith(sink.path):
                raise build_disk_error(f"cannot use the spill directory {context.spill_directory}: {error}") from error
            error_type = PermanentTaskError if error.errno == errno.EACCES else StorageUnavailableError
            raise error_type(f"cannot write the table file {error.filename}: {error.strerror}") from error

    with translate_spill_errors(context.spill_directory):
        directory = tempfile.TemporaryDirectory(dir=context.spill_directory, ignore_cleanup_errors=True)
    with directory:
        context.upload_directory, started_at = Path(directory.name), time.monotonic()
        if isinstance(task, CompactionTask):
            transfer_files(_download_file, task.output_files)
        result = run_task()
        # The result may also have files of an earlier attempt.
        transfer_files(_upload_file, [file for file in result.output_files if file.path in context.allocated_paths])
    return replace(result, metrics=replace(result.metrics, wall_seconds=time.monotonic() - started_at))


def _download_file(file: OutputFile, url: str, context: TaskContext) -> None:
    """The compaction reports a missing or damaged file, so that its task runs again."""
    with suppress(FileNotFoundError), open_stream(url) as source, context.get_output_path(file.path).open("wb") as copy:
        shutil.copyfileobj(source, copy, client.PART_BYTES)


def _upload_file(file: OutputFile, url: str, context: TaskContext) -> None:
    def read_parts() -> Iterator[bytes]:
        checksum = xxhash.xxh3_64()
        with context.get_output_path(file.path).open("rb") as stream:
            while part := stream.read(client.PART_BYTES):
                checksum.update(part)
                context.counters.progress_bytes += len(part)
                yield part
        if checksum.hexdigest() != file.checksum:  # The upload is aborted.
            raise LocalDiskError(f"the copy of {url} in {context.spill_directory} does not match its checksum")

    client.write_object(url, b"".join(read_parts()) if file.size_bytes <= client.PART_BYTES else read_parts())
